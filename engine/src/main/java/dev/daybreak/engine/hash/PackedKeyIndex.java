package dev.daybreak.engine.hash;

import dev.daybreak.engine.column.Batch;
import java.util.Arrays;

/**
 * Numbers distinct keys, each of a fixed number of words, in order of arrival.
 *
 * <p>Keys with few bits index an array directly. Others go in a linear-probing table that is probed
 * in two passes: one without branches, which settles most rows and overlaps their cache misses, and
 * one for the rows that are left.
 */
final class PackedKeyIndex {
  private static final long ODD = 0x9E3779B97F4A7C15L;
  private static final int MIN_SLOTS = 64;

  /** Keys of this many bits are always worth an array; more bits need more keys. */
  private static final int SMALL_BITS = 12;

  private static final int MEDIUM_BITS = 18;
  private static final int MAX_DIRECT_SLOTS_PER_KEY = 16;

  private final int words;
  private final int bits;

  // A slot holds id + 1, or zero. Key id is at place id + 1, so an empty slot also names a place.
  private int[] slots = {};
  private long[] keys;
  private int size;
  private int capacity;
  private int shift;
  private boolean direct;

  PackedKeyIndex(KeyLayout layout) {
    words = layout.words();
    bits = layout.bits();
    keys = new long[words];
  }

  int size() {
    return size;
  }

  int capacity() {
    return capacity;
  }

  /** The keys; that with id {@code i} is row {@code i + 1}. */
  long[] keys() {
    return keys;
  }

  long retainedBytes() {
    return 4L * slots.length + 8L * keys.length;
  }

  /** Makes room for this many keys in all. */
  void reserve(int wanted) {
    if (wanted <= capacity) {
      return;
    }
    capacity = Math.max(wanted, capacity * (capacity < 1 << 15 ? 4 : 2));
    if (bits < Integer.SIZE - 2) {
      capacity = Math.min(capacity, Math.max(wanted, (1 << bits) + Batch.MAX_ROWS));
    }
    keys = Arrays.copyOf(keys, (capacity + 1) * words);
    if (direct) {
      return;
    }
    direct =
        bits <= SMALL_BITS
            || (bits <= MEDIUM_BITS && capacity > Batch.MAX_ROWS)
            || (bits < Integer.SIZE - 2
                && 1L << bits <= (long) capacity * MAX_DIRECT_SLOTS_PER_KEY);
    int slotCount =
        direct ? 1 << bits : Math.max(MIN_SLOTS, Integer.highestOneBit(2 * capacity - 1) * 2);
    // A table that fits the nearest cache can afford to be emptier.
    slots = new int[direct || slotCount > 1 << 14 ? slotCount : 4 * slotCount];
    shift = Long.numberOfLeadingZeros(slots.length - 1L);
    for (int place = 1; place <= size; place++) {
      slots[direct ? (int) keys[place] : emptySlotFor(place)] = place;
    }
  }

  /** Gives each row's id, adding the keys that are new. {@code left} is scratch. */
  void insert(long[] packed, int count, int[] ids, int[] left) {
    reserve(size + count);
    if (direct) {
      insertDirect(packed, count, ids);
    } else if (words == 1) {
      insertWords(packed, left, firstProbe(packed, count, ids, left, true), ids);
    } else {
      int unsettled = firstProbeOfMany(packed, count, ids, left, true);
      for (int i = 0; i < unsettled; i++) {
        int row = left[i];
        int slot = slotOfMany(packed, row);
        if (slots[slot] == 0) {
          slots[slot] = ++size;
          for (int word = 0; word < words; word++) {
            keys[size * words + word] = packed[row * words + word];
          }
        }
        ids[row] = slots[slot] - 1;
      }
    }
  }

  /** Gives each row's id, or -1. It changes nothing, so many threads may call it. */
  void find(long[] packed, int count, int[] ids, int[] left) {
    int[] table = slots;
    if (direct) {
      int mask = table.length - 1;
      for (int row = 0; row < count; row++) {
        ids[row] = table[(int) packed[row] & mask] - 1;
      }
    } else if (words == 1) {
      int unsettled = firstProbe(packed, count, ids, left, false);
      for (int i = 0; i < unsettled; i++) {
        ids[left[i]] = table[slotOf(packed[left[i]])] - 1;
      }
    } else {
      int unsettled = firstProbeOfMany(packed, count, ids, left, false);
      for (int i = 0; i < unsettled; i++) {
        ids[left[i]] = table[slotOfMany(packed, left[i])] - 1;
      }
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

  /** Tries each row's first slot, and lists the rows that this does not settle. */
  private int firstProbe(long[] packed, int count, int[] ids, int[] left, boolean inserting) {
    int[] table = slots;
    long[] stored = keys;
    int tableShift = shift;
    for (int row = 0; row < count; row++) {
      ids[row] = table[(int) (hash(packed[row]) >>> tableShift)] - 1;
    }
    int whenEmpty = inserting ? 1 : 0;
    int unsettled = 0;
    for (int row = 0; row < count; row++) {
      left[unsettled] = row;
      unsettled += unsettled(ids[row], stored[ids[row] + 1] ^ packed[row], whenEmpty);
    }
    return unsettled;
  }

  private int firstProbeOfMany(long[] packed, int count, int[] ids, int[] left, boolean inserting) {
    for (int row = 0; row < count; row++) {
      ids[row] = slots[homeOf(packed, row)] - 1;
    }
    int whenEmpty = inserting ? 1 : 0;
    int unsettled = 0;
    for (int row = 0; row < count; row++) {
      left[unsettled] = row;
      unsettled += unsettled(ids[row], difference(ids[row] + 1, packed, row), whenEmpty);
    }
    return unsettled;
  }

  /** {@code id < 0 ? whenEmpty : difference != 0 ? 1 : 0}, without a branch. */
  private static int unsettled(int id, long difference, int whenEmpty) {
    int empty = id >>> 31;
    int differs = (int) ((difference | -difference) >>> 63);
    return (empty & whenEmpty) | (differs & ~empty);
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

  private int slotOfMany(long[] packed, int row) {
    int slot = homeOf(packed, row);
    while (slots[slot] != 0 && difference(slots[slot], packed, row) != 0) {
      slot = (slot + 1) & (slots.length - 1);
    }
    return slot;
  }

  private int emptySlotFor(int place) {
    int slot = homeOf(keys, place);
    while (slots[slot] != 0) {
      slot = (slot + 1) & (slots.length - 1);
    }
    return slot;
  }

  private long difference(int place, long[] packed, int row) {
    long difference = keys[place * words] ^ packed[row * words];
    for (int word = 1; word < words; word++) {
      difference |= keys[place * words + word] ^ packed[row * words + word];
    }
    return difference;
  }

  private int homeOf(long[] packed, int row) {
    long hash = hash(packed[row * words]);
    for (int word = 1; word < words; word++) {
      hash = hash(hash ^ packed[row * words + word]);
    }
    return (int) (hash >>> shift);
  }

  /** Unrelated to {@link KeyHash}, whose top bits are the same for all keys of a bucket. */
  private static long hash(long key) {
    long product = key * ODD;
    return (product ^ (product >>> 32)) * ODD;
  }
}
