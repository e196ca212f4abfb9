package dev.daybreak.storage.parquet.page;

/**
 * The highest levels of a column's entries.
 *
 * @param definition how many optional or repeated fields lead to it. A value has this level, and a
 *     lower one says which of them is null or empty
 * @param repetition how many repeated fields lead to it. An entry's level says which list it
 *     continues, and 0 begins a row
 */
public record Levels(int definition, int repetition) {
  public static final Levels ROOT = new Levels(0, 0);

  /** Of a column that is not nested. */
  public static Levels of(FileColumn column) {
    return column.optional() ? ROOT.optional() : ROOT;
  }

  /** Of an optional field within this one. */
  public Levels optional() {
    return new Levels(definition + 1, repetition);
  }

  /** Of a repeated field within this one. */
  public Levels repeated() {
    return new Levels(definition + 1, repetition + 1);
  }

  /** The bits in which levels up to this one are stored. */
  public static int widthOf(int highest) {
    return Integer.SIZE - Integer.numberOfLeadingZeros(highest);
  }
}
