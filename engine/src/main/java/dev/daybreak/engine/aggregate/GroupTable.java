package dev.daybreak.engine.aggregate;

import dev.daybreak.engine.column.Batch;
import dev.daybreak.engine.column.Column;
import dev.daybreak.engine.column.Columns;
import dev.daybreak.engine.hash.KeyRuns;
import dev.daybreak.engine.hash.KeyTable;
import org.jspecify.annotations.Nullable;

/** Groups in memory: their keys, and each call's state. */
final class GroupTable {
  /** While an array doubles, the old and the new one take three times the old one's size. */
  private static final int GROWING_FACTOR = 3;

  private static final long LONG_TEXT_BYTES = 1024;
  private static final long MAX_CHEAP_CAPACITY = 1 << 15;
  private static final long MAX_ROOM_PER_GROUP = 8;

  private final AggregateShape shape;
  private final KeyTable keys;
  private final Accumulator[] accumulators;
  private final int[] groups = new int[Batch.MAX_ROWS];
  private int emitted;

  GroupTable(AggregateShape shape) {
    this.shape = shape;
    this.keys = new KeyTable(shape.keyTypes);
    this.accumulators = shape.newAccumulators();
  }

  int size() {
    return keys.size();
  }

  /** Whether it has so much more room than groups that clearing it costs more than a new one. */
  boolean isOversized() {
    return keys.capacity() > Math.max(MAX_CHEAP_CAPACITY, MAX_ROOM_PER_GROUP * keys.size());
  }

  long retainedBytes() {
    long bytes = keys.retainedBytes();
    for (Accumulator accumulator : accumulators) {
      bytes += accumulator.retainedBytes();
    }
    return bytes;
  }

  /** The most that the table may take while it adds another batch. */
  long peakBytesOfNextBatch() {
    boolean mayGrow =
        keys.size() + Batch.MAX_ROWS > keys.capacity() || holdsLongText() || textMayGrow();
    return retainedBytes() * (mayGrow ? GROWING_FACTOR : 1);
  }

  private boolean textMayGrow() {
    boolean mayGrow = keys.textMayGrow();
    for (Accumulator accumulator : accumulators) {
      mayGrow |= accumulator.textMayGrow();
    }
    return mayGrow;
  }

  /** Whether its arrays may double in any batch, however few groups that adds. */
  boolean holdsLongText() {
    return shape.hasText && retainedBytes() > LONG_TEXT_BYTES * keys.capacity();
  }

  /** Returns each row's group, in an array that the next call reuses. */
  int[] add(Batch batch) {
    if (shape.keyPositions.length > 0) {
      addKeys(Columns.pick(batch.columns(), shape.keyPositions), batch.rows());
    } else if (keys.size() == 0) {
      addOnlyGroup();
    }
    addToGroups(batch, groups);
    return groups;
  }

  /**
   * The same, for a caller that needs no row's group.
   *
   * @param together a key by which all rows so far are {@linkplain BatchStream#keepsTogether kept
   *     together}, or -1
   */
  void absorb(Batch batch, int together) {
    if (shape.keyPositions.length == 0) {
      add(batch);
      return;
    }
    Column[] keyColumns = Columns.pick(batch.columns(), shape.keyPositions);
    KeyRuns runs = null;
    if (together >= 0 && keyColumns.length > 1) {
      keys.insertTogether(keyColumns, together, batch.rows(), groups);
    } else {
      runs = keys.insertRuns(keyColumns, batch.rows(), groups);
    }
    boolean groupsKnown = runs == null;
    for (int call = 0; call < accumulators.length; call++) {
      accumulators[call].ensureCapacity(keys.capacity());
      Column[] args = Columns.pick(batch.columns(), shape.argPositions[call]);
      if (runs != null && accumulators[call].addRuns(runs, args, shape.readsStates(call))) {
        continue;
      }
      if (runs != null && !groupsKnown) {
        runs.spread(groups);
        groupsKnown = true;
      }
      addToGroups(call, args, groups, batch.rows());
    }
  }

  /** Forgets all groups, but keeps the arrays. */
  void clear() {
    for (Accumulator accumulator : accumulators) {
      accumulator.clear(0, keys.size());
    }
    keys.clear();
    emitted = 0;
  }

  /** Makes the one group of an aggregation without keys. */
  void addOnlyGroup() {
    addKeys(new Column[0], 1);
  }

  /** Makes empty groups for those of the keys that are new. */
  void addKeys(Column[] keyColumns, int count) {
    keys.insert(keyColumns, count, groups);
    for (Accumulator accumulator : accumulators) {
      accumulator.ensureCapacity(keys.capacity());
    }
  }

  /** Adds rows whose groups are known. */
  void addToGroups(Batch batch, int[] groupOfRow) {
    for (int call = 0; call < accumulators.length; call++) {
      Column[] args = Columns.pick(batch.columns(), shape.argPositions[call]);
      addToGroups(call, args, groupOfRow, batch.rows());
    }
  }

  private void addToGroups(int call, Column[] args, int[] groupOfRow, int count) {
    if (shape.readsStates(call)) {
      accumulators[call].addStates(groupOfRow, args[0], count);
    } else {
      accumulators[call].addValues(groupOfRow, args, count);
    }
  }

  KeyTable.Finder newFinder() {
    return keys.newFinder();
  }

  /** The next groups as the aggregation's output, or null when all have been given. */
  @Nullable Batch nextOutput() {
    return next(false);
  }

  /** As {@link #nextOutput}, but with the state of every call. */
  @Nullable Batch nextStates() {
    return next(true);
  }

  private @Nullable Batch next(boolean allStates) {
    int count =
        Math.min(
            Batch.rowsFor(shape.keyPositions.length + accumulators.length), keys.size() - emitted);
    if (count == 0) {
      return null;
    }
    int keyCount = shape.keyPositions.length;
    Column[] columns = shape.newOutput(keys.keys(emitted, count));
    for (int call = 0; call < accumulators.length; call++) {
      columns[keyCount + call] =
          allStates || shape.calls.get(call).step().writesStates()
              ? accumulators[call].states(emitted, count)
              : accumulators[call].results(emitted, count);
    }
    emitted += count;
    return new Batch(count, columns);
  }
}
