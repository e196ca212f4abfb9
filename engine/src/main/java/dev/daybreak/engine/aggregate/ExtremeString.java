package dev.daybreak.engine.aggregate;

import dev.daybreak.engine.column.Batch;
import dev.daybreak.engine.column.Column;
import dev.daybreak.engine.column.DictionaryColumn;
import dev.daybreak.engine.column.Gatherer;
import dev.daybreak.engine.column.LongTextSplitter;
import dev.daybreak.engine.column.StringColumn;
import dev.daybreak.engine.column.StringHeap;
import dev.daybreak.engine.memory.Heap;
import java.util.Arrays;

/** MIN or MAX of strings. Winners are appended to a heap, which is compacted when it doubles. */
final class ExtremeString implements Accumulator {
  private static final int MIN_HEAP_BYTES = 1 << 16;

  /** In a larger dictionary, few entries come twice in a batch. */
  private static final int MAX_ENTRIES = 512;

  private final int wantedSign;
  private final Scratch scratch = new Scratch();
  private final Gatherer gatherer = new Gatherer();
  private final Gatherer winners = new Gatherer();
  private StringHeap heap = newHeap();
  private long compactAtBytes = MIN_HEAP_BYTES;
  private int[] picked = {};
  private boolean backwards;

  // Position zero, which holds the empty string, means that the group has no value.
  private int[] positions = {};

  ExtremeString(boolean max) {
    wantedSign = max ? 1 : -1;
  }

  @Override
  public void ensureCapacity(int groups) {
    positions = positions.length < groups ? Heap.copyOf(positions, groups) : positions;
  }

  @Override
  public void addValues(int[] groups, Column[] args, int count) {
    addStates(groups, args[0], count);
  }

  @Override
  public void addStates(int[] groups, Column states, int count) {
    if (states instanceof DictionaryColumn coded && coded.dictionary().size() <= MAX_ENTRIES) {
      addCoded(groups, coded, count);
      return;
    }
    StringColumn column = gatherer.flatten(states, count);
    int held = heap.size();
    if (held > Batch.MAX_ROWS) {
      prefetchWinners(groups, count);
    }
    // Input that rises towards the extreme is read backwards, or every row would win and be copied.
    for (int i = 0; i < count; i++) {
      int row = backwards ? count - 1 - i : i;
      if (!column.isNull(row)) {
        offer(groups[row], column.bytes(), column.starts()[row], column.lengths()[row]);
      }
    }
    backwards ^= heap.size() - held > count / 2;
    compactIfDue();
  }

  /** Gathering brings text into the cache. */
  private void prefetchWinners(int[] groups, int count) {
    picked = picked.length < count ? new int[Batch.capacity(count)] : picked;
    for (int row = 0; row < count; row++) {
      picked[row] = positions[groups[row]];
    }
    winners.gather(heap.view(null), picked, count);
  }

  /** Offers an entry again only if it has met another group since. */
  private void addCoded(int[] groups, DictionaryColumn column, int count) {
    StringColumn entries = column.dictionary().values();
    int[] lastGroups = new int[column.dictionary().size()];
    Arrays.fill(lastGroups, -1);
    for (int row = 0; row < count; row++) {
      int code = column.codes()[row];
      if (lastGroups[code] != groups[row] && !column.isNull(row)) {
        lastGroups[code] = groups[row];
        offer(groups[row], entries.bytes(), entries.starts()[code], entries.lengths()[code]);
      }
    }
    compactIfDue();
  }

  void offer(int group, byte[] bytes, int start, int length) {
    if (beats(bytes, start, length, positions[group])) {
      positions[group] = heap.add(bytes, start, length);
    }
  }

  private boolean beats(byte[] bytes, int start, int length, int position) {
    return position == 0 || wantedSign * heap.compareTo(position, bytes, start, length) < 0;
  }

  @Override
  public void combine(int[] targets, int[] sources, int count) {
    StringColumn held = heap.view(null);
    for (int i = 0; i < count; i++) {
      int source = positions[sources[i]];
      if (source != 0
          && beats(
              held.bytes(), held.starts()[source], held.lengths()[source], positions[targets[i]])) {
        positions[targets[i]] = source;
      }
    }
  }

  @Override
  public void clear(int fromGroup, int toGroup) {
    Arrays.fill(positions, fromGroup, toGroup, 0);
  }

  @Override
  public Column states(int fromGroup, int count) {
    return results(fromGroup, count);
  }

  @Override
  public StringColumn results(int fromGroup, int count) {
    picked = picked.length < count ? new int[count] : picked;
    System.arraycopy(positions, fromGroup, picked, 0, count);
    boolean[] nulls = scratch.nulls(count);
    boolean anyNull = false;
    for (int i = 0; i < count; i++) {
      nulls[i] = picked[i] == 0;
      anyNull |= nulls[i];
    }
    StringColumn views = (StringColumn) gatherer.gather(heap.view(null), picked, count);
    return new StringColumn(views.bytes(), views.starts(), views.lengths(), anyNull ? nulls : null);
  }

  @Override
  public Column statesOfRows(Column[] args, int count) {
    return args[0];
  }

  @Override
  public boolean textMayGrow() {
    return LongTextSplitter.mayNotFit(heap.freeBytes());
  }

  @Override
  public long retainedBytes() {
    return heap.retainedBytes() + 4L * positions.length;
  }

  private void compactIfDue() {
    if (heap.usedBytes() + 8L * heap.size() < compactAtBytes + 16L * positions.length) {
      return;
    }
    StringColumn old = heap.view(null);
    int[] moved = new int[heap.size()];
    heap = newHeap();
    for (int group = 0; group < positions.length; group++) {
      int position = positions[group];
      if (position != 0 && moved[position] == 0) {
        moved[position] = heap.add(old.bytes(), old.starts()[position], old.lengths()[position]);
      }
      positions[group] = moved[position];
    }
    compactAtBytes = Math.max(MIN_HEAP_BYTES, 2L * heap.usedBytes());
  }

  private static StringHeap newHeap() {
    StringHeap heap = new StringHeap();
    heap.add(new byte[0], 0, 0);
    return heap;
  }
}
