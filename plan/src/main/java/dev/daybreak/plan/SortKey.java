package dev.daybreak.plan;

/** One column of an ordering. */
public record SortKey(Symbol symbol, boolean descending, boolean nullsFirst) {
  public static SortKey ascending(Symbol symbol) {
    return new SortKey(symbol, false, false);
  }

  /** The same direction and place of nulls, for another column. */
  public SortKey on(Symbol other) {
    return new SortKey(other, descending, nullsFirst);
  }
}
