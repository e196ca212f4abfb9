package dev.daybreak.plan.table;

import com.fasterxml.jackson.annotation.JsonInclude;
import org.jspecify.annotations.Nullable;

/**
 * Why a column that is read as text may have been meant as numbers or dates. A query may copy it or
 * take it apart, and is refused if its answer depends on which was meant. Or why a declared column
 * may be in no file, which only a scan can tell.
 *
 * @param reason whole sentences, which name the column, the file, the value and what to declare
 * @param shape for {@link Extent#SPELLING}: that of all values, with each digit as a 9
 */
public record Doubt(
    Extent extent,
    String reason,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String shape) {
  public Doubt(Extent extent, String reason) {
    this(extent, reason, null);
  }

  /** What would differ. Each includes those before it. */
  public enum Extent {
    /** Whether any record has the column, which is declared but was not in the sample. */
    PRESENCE,
    /** How it compares with a date or a time that is written in another way. */
    SPELLING,
    /** Which of two values is the greater. */
    ORDER,
    /** Which values are null. */
    NULLS,
    /** Which values are equal. */
    VALUES,
    /** Which number a value is, although a cast would take it for one. */
    READING,
    /** Whether JSON text is a list or a struct. Of the others, this includes only its order. */
    NESTING
  }

  /** Whether a use that depends on this is in doubt. */
  public boolean covers(Extent needed) {
    return extent == Extent.NESTING
        ? needed == Extent.ORDER || needed == Extent.NESTING
        : extent.compareTo(needed) >= 0;
  }

  /** Whether it is about the column's type, and not its presence. */
  public boolean concernsType() {
    return extent != Extent.PRESENCE;
  }
}
