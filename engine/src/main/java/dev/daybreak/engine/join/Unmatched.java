package dev.daybreak.engine.join;

/**
 * The places, in a table's rows by key, of the rows that one probe has not matched. Where a right
 * row needs only one match, the others are passed over in about constant time.
 */
final class Unmatched {
  static final int BYTES_PER_ROW = Integer.BYTES;

  private final int[] rowsByKey;
  private final boolean[] matched;

  /** For the place of a matched row, a later one before which all are matched; or 0. */
  private final int[] jumps;

  /** The marks are by row, and the caller goes on setting them. */
  Unmatched(JoinTable table, boolean[] matched) {
    this.matched = matched;
    rowsByKey = table.rowsByKey;
    jumps = new int[table.rowCount];
  }

  /** The first such place from this one on, or the end if there is none before it. */
  int first(int from, int end) {
    int found = from;
    while (found < end && matched[rowsByKey[found]]) {
      found = after(found);
    }
    for (int place = from; place < found; ) {
      int next = after(place);
      jumps[place] = found;
      place = next;
    }
    return Math.min(found, end);
  }

  private int after(int place) {
    return Math.max(place + 1, jumps[place]);
  }
}
