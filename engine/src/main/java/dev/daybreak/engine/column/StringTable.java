package dev.daybreak.engine.column;

import org.jspecify.annotations.Nullable;

/**
 * Numbers distinct strings from zero, in order of arrival. Strings go in and are looked up through
 * a {@link StringCoder}; once nothing is added, any number of threads may look them up.
 */
public final class StringTable {
  /** The id of a string that is not in the table. */
  public static final int ABSENT = -1;

  /** A table this small is worth passing on as a dictionary. */
  public static final int MAX_DICTIONARY_SIZE = 2048;

  private static final int MAX_DICTIONARY_BYTES = 1 << 17;
  private static final long TAG = 0xFFFFFFFF00000000L;

  private final StringHeap strings = new StringHeap();

  // A slot is zero, or the top half of a hash above id + 1. At most half are in use.
  private long[] slots = new long[16];
  private @Nullable Dictionary dictionary;

  public int size() {
    return strings.size();
  }

  public long retainedBytes() {
    return strings.retainedBytes() + 8L * slots.length;
  }

  /** The strings, by id. */
  public StringColumn strings() {
    return strings.view(null);
  }

  public boolean fitsDictionary() {
    return size() <= MAX_DICTIONARY_SIZE && strings.usedBytes() <= MAX_DICTIONARY_BYTES;
  }

  /** The strings of a table that is not empty: the same object until one is added. */
  public Dictionary dictionary() {
    if (dictionary == null || dictionary.size() != size()) {
      dictionary = new Dictionary(strings(), size());
    }
    return dictionary;
  }

  /** Makes room for more strings, whose lengths add up to {@code moreBytes}. */
  public void reserve(int moreStrings, long moreBytes) {
    strings.reserve(moreStrings, moreBytes);
    reserveSlots(size() + moreStrings);
  }

  void insert(StringColumn column, int count, long[] hashes, int[] ids) {
    byte[] bytes = column.bytes();
    int[] starts = column.starts();
    int[] lengths = column.lengths();
    guess(column, count, hashes, ids);
    for (int row = 0; row < count; row++) {
      if (ids[row] < 0 || !strings.holds(ids[row], bytes, starts[row], lengths[row])) {
        ids[row] = insert(hashes[row], bytes, starts[row], lengths[row]);
      }
    }
  }

  void find(StringColumn column, int count, long[] hashes, int[] ids) {
    byte[] bytes = column.bytes();
    int[] starts = column.starts();
    int[] lengths = column.lengths();
    guess(column, count, hashes, ids);
    for (int row = 0; row < count; row++) {
      if (ids[row] < 0 || !strings.holds(ids[row], bytes, starts[row], lengths[row])) {
        ids[row] = (int) slots[slotOf(hashes[row], bytes, starts[row], lengths[row])] - 1;
      }
    }
  }

  /** Reads each row's first slot in a loop with no branch, so that the cache misses overlap. */
  private void guess(StringColumn column, int count, long[] hashes, int[] ids) {
    byte[] bytes = column.bytes();
    int[] starts = column.starts();
    int[] lengths = column.lengths();
    for (int row = 0; row < count; row++) {
      hashes[row] = Bytes.hash(bytes, starts[row], lengths[row]) & TAG;
    }
    long[] table = slots;
    int mask = table.length - 1;
    for (int row = 0; row < count; row++) {
      long slot = table[(int) (hashes[row] >>> 32) & mask];
      long tagDifference = (slot ^ hashes[row]) >>> 32;
      ids[row] = ((int) slot - 1) | (int) (-tagDifference >> 63);
    }
  }

  private int insert(long tag, byte[] bytes, int start, int length) {
    int at = slotOf(tag, bytes, start, length);
    if (slots[at] != 0) {
      return (int) slots[at] - 1;
    }
    int id = strings.add(bytes, start, length);
    slots[at] = tag | (id + 1);
    reserveSlots(id + 1);
    return id;
  }

  /** The slot that holds the string, or else the empty one where it belongs. */
  private int slotOf(long tag, byte[] bytes, int start, int length) {
    int mask = slots.length - 1;
    int at = (int) (tag >>> 32) & mask;
    for (long slot = slots[at]; slot != 0; slot = slots[at]) {
      if ((slot & TAG) == tag && strings.holds((int) slot - 1, bytes, start, length)) {
        break;
      }
      at = (at + 1) & mask;
    }
    return at;
  }

  private void reserveSlots(int size) {
    if (2L * size > slots.length) {
      grow(Integer.highestOneBit(size) * 4);
    }
  }

  private void grow(int capacity) {
    long[] grown = new long[capacity];
    int mask = capacity - 1;
    for (long slot : slots) {
      if (slot != 0) {
        int at = (int) (slot >>> 32) & mask;
        while (grown[at] != 0) {
          at = (at + 1) & mask;
        }
        grown[at] = slot;
      }
    }
    slots = grown;
  }
}
