package dev.daybreak.engine.hash;

import dev.daybreak.engine.column.Batch;
import dev.daybreak.engine.pack.Packing;
import java.util.Arrays;

/**
 * Numbers distinct {@linkplain Packing packed} keys in order of arrival.
 *
 * <p>Keys with few bits index an array directly. Others go in a linear-probing table that is probed
 * in passes: first without branches, which settles most rows and overlaps their cache misses, and
 * then one by one for the rows that are left.
 */
final class PackedKeyIndex {
  private static final long ODD = 0x9E3779B97F4A7C15L;
  private static final int MIN_SLOTS = 64;

  /** Keys of this many bits are always worth an array; more bits need more keys. */
  private static final int SMALL_BITS = 12;

  private static final int MEDIUM_BITS = 18;
  private static final int MAX_DIRECT_BITS = 29;
  private static final int MAX_DIRECT_SLOTS_PER_KEY = 16;

  /** A table that fits a core's cache can afford to be emptier. */
  private static final int MAX_SPARSE_SLOTS = 1 << 16;

  private final int words;
  private final long possibleKeys;

  // A slot holds a place, which is id + 1, or else zero. Place zero of the keys is never used.
  private int[] slots = {};
  private long[] keys = {};
  private int size;
  private int capacity;
  private int shift;
  private boolean direct;

  PackedKeyIndex(Packing packing, int expectedKeys) {
    words = packing.words();
    possibleKeys =
        words == 1 && packing.bits(0) <= MAX_DIRECT_BITS ? 1L << packing.bits(0) : Long.MAX_VALUE;
    reserve(expectedKeys);
  }

  int size() {
    return size;
  }

  int capacity() {
    return capacity;
  }

  long retainedBytes() {
    return 4L * slots.length + 8L * keys.length;
  }

  void clear() {
    if (size > 0) {
      Arrays.fill(slots, 0);
      size = 0;
    }
  }

  /** Copies out the keys with ids {@code from} to {@code from + count}. */
  void load(int from, int count, long[][] target) {
    if (words == 1) {
      System.arraycopy(keys, from + 1, target[0], 0, count);
      return;
    }
    for (int word = 0; word < words; word++) {
      for (int row = 0; row < count; row++) {
        target[word][row] = keys[(from + 1 + row) * words + word];
      }
    }
  }

  /** Gives each row's id, adding the keys that are new. {@code left} is scratch. */
  void insert(long[][] packed, int count, int[] ids, int[] left) {
    reserve(size + count);
    if (direct) {
      insertDirect(packed[0], count, ids);
      return;
    }
    int unsettled = firstProbe(packed, count, ids, left, 1);
    if (words == 1) {
      insertWords(packed[0], left, unsettled, ids);
      return;
    }
    for (int i = 0; i < unsettled; i++) {
      int row = left[i];
      int slot = slotOf(packed, row);
      if (slots[slot] == 0) {
        slots[slot] = ++size;
        for (int word = 0; word < words; word++) {
          keys[size * words + word] = packed[word][row];
        }
      }
      ids[row] = slots[slot] - 1;
    }
  }

  /** Gives each row's id, or -1. It changes nothing, so many threads may call it. */
  void find(long[][] packed, int count, int[] ids, int[] left) {
    int[] table = slots;
    long[] first = packed[0];
    if (direct) {
      int mask = table.length - 1;
      for (int row = 0; row < count; row++) {
        ids[row] = table[(int) first[row] & mask] - 1;
      }
      return;
    }
    int unsettled = firstProbe(packed, count, ids, left, 0);
    for (int i = 0; i < unsettled; i++) {
      int row = left[i];
      ids[row] = table[words == 1 ? slotOf(first[row]) : slotOf(packed, row)] - 1;
    }
  }

  private void reserve(int keyCount) {
    int wanted = (int) Math.min(keyCount, possibleKeys);
    if (wanted <= capacity) {
      return;
    }
    capacity =
        Math.clamp(possibleKeys, wanted, Math.max(wanted, capacity * (capacity < 1 << 15 ? 4 : 2)));
    keys = Arrays.copyOf(keys, (capacity + 1) * words);
    if (direct) {
      return;
    }
    direct =
        possibleKeys <= 1 << SMALL_BITS
            || (possibleKeys <= 1 << MEDIUM_BITS && capacity > Batch.MAX_ROWS)
            || possibleKeys <= (long) capacity * MAX_DIRECT_SLOTS_PER_KEY;
    int halfFull = Math.max(MIN_SLOTS, Integer.highestOneBit(2 * capacity - 1) * 2);
    int sparse = Math.clamp(MAX_SPARSE_SLOTS, halfFull, (int) Math.min(1 << 30, 4L * halfFull));
    slots = new int[direct ? (int) possibleKeys : sparse];
    shift = Long.numberOfLeadingZeros(slots.length - 1L);
    for (int place = 1; place <= size; place++) {
      slots[direct ? (int) keys[place] : emptySlotFor(place)] = place;
    }
  }

  private void insertDirect(long[] packed, int count, int[] ids) {
    int[] table = slots;
    for (int row = 0; row < count; row++) {
      int place = table[(int) packed[row]];
      if (place == 0) {
        place = ++size;
        table[(int) packed[row]] = place;
        keys[place] = packed[row];
      }
      ids[row] = place - 1;
    }
  }

  /**
   * Tries each row's first slot, and lists the rows that this does not settle.
   *
   * @param whenEmpty 1 if an empty slot leaves a row unsettled, or else 0
   */
  private int firstProbe(long[][] packed, int count, int[] ids, int[] left, int whenEmpty) {
    if (words == 1) {
      homesOf(packed[0], count, shift, left);
    } else {
      for (int row = 0; row < count; row++) {
        left[row] = homeOf(packed, row);
      }
    }
    int[] table = slots;
    for (int row = 0; row < count; row++) {
      ids[row] = table[left[row]] - 1;
    }
    Arrays.fill(left, 0, count, 0);
    for (int word = 0; word < words; word++) {
      markDifferent(packed[word], word, count, ids, left);
    }
    int unsettled = 0;
    for (int row = 0; row < count; row++) {
      int empty = ids[row] >>> 31;
      int differs = left[row];
      left[unsettled] = row;
      unsettled += (empty & whenEmpty) | (differs & ~empty);
    }
    return unsettled;
  }

  private static void homesOf(long[] packed, int count, int shift, int[] homes) {
    for (int row = 0; row < count; row++) {
      homes[row] = (int) (hash(packed[row]) >>> shift);
    }
  }

  /** Kept apart from the listing of rows, whose stores would each wait for one of these loads. */
  private void markDifferent(long[] packed, int word, int count, int[] ids, int[] marks) {
    long[] stored = keys;
    int stride = words;
    for (int row = 0; row < count; row++) {
      long difference = stored[(ids[row] + 1) * stride + word] ^ packed[row];
      marks[row] |= (int) ((difference | -difference) >>> 63);
    }
  }

  private void insertWords(long[] packed, int[] rows, int count, int[] ids) {
    for (int i = 0; i < count; i++) {
      long key = packed[rows[i]];
      int slot = slotOf(key);
      int place = slots[slot];
      if (place == 0) {
        place = ++size;
        slots[slot] = place;
        keys[place] = key;
      }
      ids[rows[i]] = place - 1;
    }
  }

  /** The slot that holds the key, or else the empty one where it belongs. */
  private int slotOf(long key) {
    int[] table = slots;
    int slot = (int) (hash(key) >>> shift);
    while (table[slot] != 0 && keys[table[slot]] != key) {
      slot = (slot + 1) & (table.length - 1);
    }
    return slot;
  }

  private int slotOf(long[][] packed, int row) {
    int slot = homeOf(packed, row);
    while (slots[slot] != 0 && !holds(slots[slot], packed, row)) {
      slot = (slot + 1) & (slots.length - 1);
    }
    return slot;
  }

  private boolean holds(int place, long[][] packed, int row) {
    long difference = keys[place * words] ^ packed[0][row];
    difference |= keys[place * words + 1] ^ packed[1][row];
    for (int word = 2; word < words; word++) {
      difference |= keys[place * words + word] ^ packed[word][row];
    }
    return difference == 0;
  }

  private int homeOf(long[][] packed, int row) {
    long hash = hash(hash(packed[0][row]) ^ packed[1][row]);
    for (int word = 2; word < words; word++) {
      hash = hash(hash ^ packed[word][row]);
    }
    return (int) (hash >>> shift);
  }

  private int emptySlotFor(int place) {
    long hash = hash(keys[place * words]);
    for (int word = 1; word < words; word++) {
      hash = hash(hash ^ keys[place * words + word]);
    }
    int slot = (int) (hash >>> shift);
    while (slots[slot] != 0) {
      slot = (slot + 1) & (slots.length - 1);
    }
    return slot;
  }

  /** Unrelated to {@link KeyHash}, whose top bits are the same for all keys of a bucket. */
  private static long hash(long key) {
    long product = key * ODD;
    return (product ^ (product >>> 32)) * ODD;
  }
}
