package dev.daybreak.engine.sort;

import dev.daybreak.engine.column.Batch;
import dev.daybreak.engine.column.BatchGatherer;
import dev.daybreak.engine.column.BatchStream;
import dev.daybreak.engine.column.Column;
import dev.daybreak.engine.column.Columns;
import dev.daybreak.engine.column.LongColumn;
import dev.daybreak.engine.column.LongTextSplitter;
import dev.daybreak.engine.column.StringColumn;
import dev.daybreak.engine.hash.KeyTable;
import dev.daybreak.engine.memory.Heap;
import dev.daybreak.engine.memory.Reservation;
import dev.daybreak.engine.memory.TaskContext;
import dev.daybreak.engine.spill.SpillFile;
import dev.daybreak.plan.Type;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Sorts any number of rows: in memory while the pool allows, and otherwise by merging runs. */
public final class Sorter implements AutoCloseable {
  private static final int MIN_FAN_IN = 4;
  private static final int MAX_FAN_IN = 128;
  private static final long MIN_FORESEEN_BYTES = 8 << 20;

  /** Each run keeps a file open. */
  private static final int MAX_RUNS = 256;

  private final List<Type> types;
  private final RowOrder order;
  private final int groupKeys;
  private final TaskContext task;
  private final Reservation memory;
  private final Object owner;
  private final List<SpillFile> runs = new ArrayList<>();
  private SortSpace space;
  private @Nullable BatchStream merge;
  private long rowCount;
  private int fanIn = MIN_FAN_IN;

  /** How many of the rows may be copied at once: fewer than a batch if they are very long. */
  private int batchRows;

  /**
   * An empty sorter.
   *
   * @param owner the same object for all of a task's sorts that differ only in their rows
   * @param groupKeys how many of the order's first keys only have to bring equal values together
   */
  public Sorter(Object owner, List<Type> types, RowOrder order, int groupKeys, TaskContext task) {
    this.types = types;
    this.order = order;
    this.groupKeys = groupKeys;
    this.task = task;
    memory = task.newReservation();
    this.owner = owner;
    batchRows = Batch.rowsFor(types.size());
    space = task.takeSpare(owner, SortSpace.class, this::newSpace);
    memory.resize(space.retainedBytes());
  }

  /** Reads all that is left of a stream, and sorts it with the rows added so far. */
  public SortedRows sort(BatchStream input) {
    for (Batch batch = input.next(); batch != null; batch = input.next()) {
      add(batch);
    }
    return sort();
  }

  /** Sorts the rows added so far. */
  public SortedRows sort() {
    if (runs.isEmpty()) {
      Column[] columns = space.rows.columns();
      int[] sorted = groupKeys == 0 ? space.sort(order, columns) : sortByGroupNumbers(columns);
      memory.resize(space.retainedBytes() + (long) Integer.BYTES * sorted.length);
      return new SortedRows.InMemory(columns, sorted);
    }
    spill();
    for (int most = grantedFanIn(); runs.size() > most; most = grantedFanIn()) {
      mergeShortestRuns(Math.min(most, runs.size() - most + 1));
    }
    merge = new RunMerge(runs, types, order, batchRows, task);
    return new SortedRows.Merged(merge, rowCount, batchRows);
  }

  /** Rearranges one column of what it has sorted, to which the order then no longer applies. */
  public void moveInOrder(SortedRows.InMemory sorted, int column) {
    Permutation.apply(sorted.order(), sorted.columns()[column], space.scratch());
  }

  public void add(Batch batch) {
    // Large arrays are not doubled first and refused after.
    if (space.rows.retainedBytes() > MIN_FORESEEN_BYTES
        && !mayGrowBy(space.rows.growthFor(batch))) {
      makeRoom();
    }
    space.rows.append(batch);
    rowCount += batch.rows();
    if (!memory.tryResize(space.bytesToSort())) {
      makeRoom();
    }
  }

  /** The pool counts what is kept, but the heap must hold a doubled array beside the old one. */
  private boolean mayGrowBy(long bytes) {
    return memory.tryResize(space.bytesToSort() + bytes)
        && (bytes == 0 || Heap.couldTake(2 * bytes));
  }

  private SortSpace newSpace() {
    return new SortSpace(types, task.pool().arrays());
  }

  private void makeRoom() {
    spill();
    if (runs.size() >= MAX_RUNS) {
      mergeShortestRuns(grantedFanIn());
    }
  }

  @Override
  public void close() {
    if (merge != null) {
      merge.close();
    }
    runs.forEach(SpillFile::close);
    runs.clear();
    memory.close();
    if (space.rows.rowCount() > 0) {
      space.rows.clear();
      task.keepSpare(owner, space, space.retainedBytes());
      space = newSpace();
    }
  }

  /** A group's number has fewer bits than its key, which leaves room for the order within it. */
  private int[] sortByGroupNumbers(Column[] columns) {
    int count = space.rows.rowCount();
    int[] positions = IntStream.range(0, groupKeys).map(i -> order.key(i).position()).toArray();
    Column[] keys = Columns.pick(columns, positions);
    KeyTable table = space.groups(Arrays.stream(positions).mapToObj(types::get).toList());
    BatchGatherer slicer = new BatchGatherer(groupKeys);
    int[] ids = new int[Batch.MAX_ROWS];
    long[] numbers = space.groupNumbers();
    for (int from = 0; from < count; from += Batch.MAX_ROWS) {
      int rows = Math.min(Batch.MAX_ROWS, count - from);
      table.insert(slicer.slice(keys, from, rows).columns(), rows, ids);
      for (int i = 0; i < rows; i++) {
        numbers[from + i] = ids[i];
      }
      if (!memory.tryResize(space.bytesToSort())) {
        return space.sort(order, columns);
      }
    }
    if (groupKeys == 1 && keys[0] instanceof StringColumn text) {
      shareText(text, numbers, count, table.size());
    }
    Column[] numbered = Columns.concat(columns, new LongColumn(numbers, null));
    return space.sort(order.withGroupNumbers(groupKeys, columns.length), numbered);
  }

  /** A group's rows show one copy of its key, so later operators see at once that they agree. */
  private static void shareText(StringColumn text, long[] groups, int rows, int count) {
    int[] startOfGroup = new int[count];
    int[] starts = text.starts();
    for (int row = 0; row < rows; row++) {
      startOfGroup[(int) groups[row]] = starts[row];
    }
    for (int row = 0; row < rows; row++) {
      starts[row] = startOfGroup[(int) groups[row]];
    }
  }

  private void spill() {
    int count = space.rows.rowCount();
    if (count > 0) {
      Column[] columns = space.rows.columns();
      long heldBytes = space.rows.retainedBytes();
      // Rows that share their text here may each have a copy when they are read back.
      long textBytes =
          Arrays.stream(columns).mapToLong(each -> LongTextSplitter.textBytes(each, count)).sum();
      long rowBytes = 1 + Math.max(heldBytes, textBytes) / count;
      batchRows = Math.clamp(LongTextSplitter.MAX_BATCH_BYTES / rowBytes, 1, batchRows);
      // A merge holds about two batches of each run, in the memory that one run took.
      fanIn = Math.clamp(heldBytes / rowBytes / (2L * batchRows), fanIn, MAX_FAN_IN);
      writeRun(new SortedRows.InMemory(columns, space.sort(order, columns)).stream());
    }
    space.release();
    space = newSpace();
    memory.resize(0);
  }

  /** How many runs the pool has room to merge at once. Two must be, whatever it has. */
  private int grantedFanIn() {
    long bytesPerRun = RunMerge.bytesPerRun(runs);
    int count = Math.min(fanIn, runs.size());
    while (count > 2 && !memory.tryResize(count * bytesPerRun)) {
      count = count * 3 / 4;
    }
    memory.resize(0);
    return count;
  }

  private void mergeShortestRuns(int count) {
    runs.sort(Comparator.comparingLong(SpillFile::rowCount));
    writeRun(new RunMerge(runs.subList(0, count), types, order, batchRows, task));
    runs.subList(0, count).forEach(SpillFile::close);
    runs.subList(0, count).clear();
  }

  private void writeRun(BatchStream sorted) {
    SpillFile run = new SpillFile(task, types);
    runs.add(run);
    try (sorted) {
      for (Batch batch = sorted.next(); batch != null; batch = sorted.next()) {
        run.write(batch);
      }
    }
    run.finish();
  }
}
