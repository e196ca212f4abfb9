package dev.daybreak.plan.table;

/**
 * Why a column that is read as text may have been meant as numbers or dates. A query may copy it or
 * take it apart, and is refused if its answer depends on which was meant. Or why a declared column
 * may be in no file, which only a scan can tell.
 *
 * @param reason whole sentences, which name the column, the file, the value and what to declare
 */
public record Doubt(Extent extent, String reason) {
  /** What would differ. Each includes those before it. */
  public enum Extent {
    /** Whether any record has the column, which is declared but was not in the sample. */
    PRESENCE,
    /** Which of two values is the greater. */
    ORDER,
    /** Which values are null, or equal. */
    VALUES,
    /** Which number a value is, although a cast would take it for one. */
    READING
  }

  /** Whether it is about the column's type, and not its presence. */
  public boolean concernsType() {
    return extent != Extent.PRESENCE;
  }
}
