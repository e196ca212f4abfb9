package dev.daybreak.engine.column;

import dev.daybreak.engine.memory.Heap;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Numbers distinct strings from zero, in order of arrival. Strings go in and are looked up through
 * a {@link StringCoder}; once nothing is added, any number of threads may look them up.
 *
 * <p>Each string has an entry: its three {@link StringWords}, its id, and then its text unless the
 * words hold it all. So a short string is found with two loads from memory and no loop. A batch
 * makes those loads in passes without branches, so that their cache misses overlap.
 */
public final class StringTable {
  /** The id of a string that is not in the table. */
  public static final int ABSENT = -1;

  /** A table this small is worth passing on as a dictionary. */
  public static final int MAX_DICTIONARY_SIZE = 2048;

  private static final int MAX_DICTIONARY_BYTES = 1 << 18;

  /** One operator may show the next a larger dictionary, since that copies nothing. */
  public static final int MAX_SHOWN_SIZE = 1 << 16;

  private static final int MAX_SHOWN_BYTES = 1 << 21;

  private static final int MAX_FORESEEN_BYTES = 1 << 26;
  private static final int CACHED_BYTES = 1 << 18;

  /** So many rows' entries stay in a core's first cache. */
  private static final int PREFETCHED_ROWS = 64;

  private static final int ID_AT = 3 * Long.BYTES;
  private static final int ENTRY_BYTES = ID_AT + Long.BYTES;

  // A slot is the offset of an entry, or zero: there lies an entry that matches no string.
  // The bits that no offset needs hold the top of the hash, so a probe seldom loads a wrong entry.
  private int[] slots = new int[16];
  private byte[] entries = new byte[2 * ENTRY_BYTES];
  private int offsetMask = 2 * ENTRY_BYTES - 1;
  private int usedBytes = ENTRY_BYTES;
  private int[] starts = {};
  private int[] lengths = {};
  private int size;
  private @Nullable Dictionary dictionary;

  public StringTable() {
    Bytes.putLong(entries, 2 * Long.BYTES, StringWords.NO_STRING);
    Bytes.putLong(entries, ID_AT, ABSENT);
  }

  public int size() {
    return size;
  }

  /** How many strings fit before the table grows. */
  public int capacity() {
    return starts.length;
  }

  public long retainedBytes() {
    return entries.length + 4L * slots.length + 8L * starts.length;
  }

  /** Whether one more batch of long strings could double the array that holds them. */
  public boolean textMayGrow() {
    return usedBytes > (size + 1L) * ENTRY_BYTES
        && LongTextSplitter.mayNotFit(entries.length - usedBytes);
  }

  /** The strings, by id. Later inserts do not change what it shows. */
  public StringColumn strings() {
    return new StringColumn(entries, starts, lengths, null);
  }

  public boolean fitsDictionary() {
    return size <= MAX_DICTIONARY_SIZE && usedBytes <= MAX_DICTIONARY_BYTES;
  }

  public boolean fitsShownDictionary() {
    return size <= MAX_SHOWN_SIZE && usedBytes <= MAX_SHOWN_BYTES;
  }

  /** The strings of a table that is not empty: the same object until one is added. */
  public Dictionary dictionary() {
    if (dictionary == null || dictionary.size() != size) {
      dictionary = new Dictionary(strings(), size);
    }
    return dictionary;
  }

  /** Forgets all strings. Earlier views are spoilt, but no dictionary is. */
  public void clear() {
    if (dictionary != null) {
      entries = entries.clone();
      starts = starts.clone();
      lengths = lengths.clone();
      dictionary = null;
    }
    Arrays.fill(slots, 0);
    usedBytes = ENTRY_BYTES;
    size = 0;
  }

  /** Makes room in an empty table for the first rows of a column, were they all to differ. */
  public void reserve(StringColumn column, int rows) {
    long bytes = usedBytes + (long) rows * ENTRY_BYTES;
    for (int row = 0; row < rows; row++) {
      bytes += column.lengths()[row] > StringWords.MAX_SHORT_BYTES ? column.lengths()[row] : 0;
    }
    reserveBytes(Math.min(bytes, MAX_FORESEEN_BYTES));
    reserve(rows);
  }

  /** Makes room for this many short strings in all. */
  public void reserve(int wanted) {
    if (wanted <= starts.length) {
      return;
    }
    int capacity = Math.max(wanted, starts.length * (starts.length < 1 << 14 ? 4 : 2));
    starts = Heap.copyOf(starts, capacity);
    lengths = Heap.copyOf(lengths, capacity);
    reserveBytes(usedBytes + (long) (capacity - size) * ENTRY_BYTES);
    slots = Heap.newInts(Integer.highestOneBit(2 * capacity - 1) * (capacity > 1 << 13 ? 2 : 4));
    for (int id = 0; id < size; id++) {
      int entry = lengths[id] > StringWords.MAX_SHORT_BYTES ? starts[id] - ENTRY_BYTES : starts[id];
      int hash = StringWords.hash(word(entry, 0), word(entry, 1), word(entry, 2));
      int slot = firstSlot(hash);
      while (slots[slot] != 0) {
        slot = (slot + 1) & (slots.length - 1);
      }
      slots[slot] = (hash & ~offsetMask) | entry;
    }
  }

  private void reserveBytes(long bytes) {
    entries = Bytes.withRoom(entries, bytes);
    int taken = (-1 >>> Integer.numberOfLeadingZeros(entries.length - 1)) & ~offsetMask;
    for (int slot = 0; taken != 0 && slot < slots.length; slot++) {
      slots[slot] &= ~taken;
    }
    offsetMask |= taken;
  }

  void insert(StringColumn column, int count, StringWords words, int[] ids) {
    int unsettled = firstProbe(column, count, words, ids, 1);
    reserve(size + unsettled);
    for (int i = 0; i < unsettled; i++) {
      int row = words.rows[i];
      int slot = slotOf(column, words, row);
      if (slots[slot] == 0) {
        int entry = append(column, words, row);
        slots[slot] = (words.hashes[row] & ~offsetMask) | entry;
      }
      ids[row] = idOf(slots[slot] & offsetMask);
    }
  }

  void find(StringColumn column, int count, StringWords words, int[] ids) {
    int unsettled = firstProbe(column, count, words, ids, 0);
    for (int i = 0; i < unsettled; i++) {
      ids[words.rows[i]] = idOf(slots[slotOf(column, words, words.rows[i])] & offsetMask);
    }
  }

  /**
   * Tries the first entry that each row's hash suits, and lists the rows that this does not settle.
   *
   * @param whenAbsent 1 if a row that has no such entry is unsettled, or else 0
   */
  private int firstProbe(
      StringColumn column, int count, StringWords words, int[] ids, int whenAbsent) {
    boolean anyLong = words.load(column, count);
    int[] found = words.rows;
    loadSlots(words.hashes, count, found);
    int displaced = listDisplaced(words.hashes, count, found, ids);
    for (int i = 0; i < displaced; i++) {
      int hash = words.hashes[ids[i]];
      found[ids[i]] = slots[nextSuitable(hash, hash + 1)] & offsetMask;
    }
    loadIds(found, count, ids);
    if (!anyLong) {
      return listUnlike(words, count, ids, whenAbsent);
    }
    int unsettled = 0;
    for (int row = 0; row < count; row++) {
      if (row % PREFETCHED_ROWS == 0 && usedBytes > CACHED_BYTES) {
        words.prefetched = touch(found, column, row, Math.min(count, row + PREFETCHED_ROWS));
      }
      int entry = found[row];
      found[unsettled] = row;
      unsettled += entry == 0 ? whenAbsent : holds(entry, column, words, row) ? 0 : 1;
    }
    return unsettled;
  }

  private void loadSlots(int[] hashes, int count, int[] found) {
    int[] table = slots;
    for (int row = 0; row < count; row++) {
      found[row] = table[hashes[row] & (table.length - 1)];
    }
  }

  /** Turns slots into entries, and lists the rows whose slot has another hash. */
  private int listDisplaced(int[] hashes, int count, int[] found, int[] rows) {
    int mask = offsetMask;
    int displaced = 0;
    for (int row = 0; row < count; row++) {
      int entry = found[row] & mask;
      int other = (found[row] ^ hashes[row]) & ~mask;
      found[row] = entry;
      rows[displaced] = row;
      displaced += (-entry & (other | -other)) >>> 31;
    }
    return displaced;
  }

  private void loadIds(int[] found, int count, int[] ids) {
    for (int row = 0; row < count; row++) {
      ids[row] = idOf(found[row]);
    }
  }

  /** Replaces the entries that were found for short strings with the list of unsettled rows. */
  private int listUnlike(StringWords words, int count, int[] ids, int whenAbsent) {
    int[] found = words.rows;
    int unsettled = 0;
    for (int row = 0; row < count; row++) {
      long doubt = difference(found[row], words, row);
      int absent = ids[row] >>> 31;
      found[unsettled] = row;
      unsettled += (absent & whenAbsent) | ((int) ((doubt | -doubt) >>> 63) & ~absent);
    }
    return unsettled;
  }

  /** Loads the text that some rows will be compared with, so that the misses overlap. */
  private int touch(int[] found, StringColumn column, int from, int to) {
    int[] wanted = column.lengths();
    int sum = 0;
    for (int row = from; row < to; row++) {
      int entry = found[row];
      int last = entry + Math.min(ENTRY_BYTES + wanted[row], usedBytes - entry) - 1;
      sum += entries[entry] + entries[(entry + last) >>> 1] + entries[last];
    }
    return sum;
  }

  /** The first slot, from a given one on, that is empty or has the top of this hash. */
  private int nextSuitable(int hash, int from) {
    int slot = firstSlot(from);
    while (slots[slot] != 0 && ((slots[slot] ^ hash) & ~offsetMask) != 0) {
      slot = firstSlot(slot + 1);
    }
    return slot;
  }

  /** The slot that holds the string, or else the empty one where it belongs. */
  private int slotOf(StringColumn column, StringWords words, int row) {
    int hash = words.hashes[row];
    for (int slot = hash; ; slot++) {
      slot = nextSuitable(hash, slot);
      if (slots[slot] == 0 || holds(slots[slot] & offsetMask, column, words, row)) {
        return slot;
      }
    }
  }

  private boolean holds(int entry, StringColumn column, StringWords words, int row) {
    if (difference(entry, words, row) != 0) {
      return false;
    }
    int length = column.lengths()[row];
    int text = entry + ENTRY_BYTES;
    int start = column.starts()[row];
    return length <= StringWords.MAX_SHORT_BYTES
        || Arrays.equals(entries, text, text + length, column.bytes(), start, start + length);
  }

  private int append(StringColumn column, StringWords words, int row) {
    int entry = usedBytes;
    int length = column.lengths()[row];
    int textBytes = length > StringWords.MAX_SHORT_BYTES ? length : 0;
    if (entries.length - entry - ENTRY_BYTES < textBytes) {
      reserveBytes((long) entry + ENTRY_BYTES + textBytes);
    }
    Bytes.putLong(entries, entry, words.first[row]);
    Bytes.putLong(entries, entry + 8, words.second[row]);
    Bytes.putLong(entries, entry + 16, words.third[row]);
    Bytes.putLong(entries, entry + ID_AT, size);
    starts[size] = entry;
    if (textBytes > 0) {
      starts[size] += ENTRY_BYTES;
      System.arraycopy(column.bytes(), column.starts()[row], entries, starts[size], length);
    }
    lengths[size++] = length;
    usedBytes += ENTRY_BYTES + textBytes;
    return entry;
  }

  private long difference(int entry, StringWords words, int row) {
    return (word(entry, 0) ^ words.first[row])
        | (word(entry, 1) ^ words.second[row])
        | (word(entry, 2) ^ words.third[row]);
  }

  private int firstSlot(int hash) {
    return hash & (slots.length - 1);
  }

  private long word(int entry, int index) {
    return Bytes.getLong(entries, entry + index * Long.BYTES);
  }

  private int idOf(int entry) {
    return (int) Bytes.getLong(entries, entry + ID_AT);
  }
}
