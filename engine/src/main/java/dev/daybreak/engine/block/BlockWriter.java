package dev.daybreak.engine.block;

import dev.daybreak.engine.column.Batch;
import dev.daybreak.engine.memory.Reservation;
import dev.daybreak.engine.memory.TaskContext;
import dev.daybreak.plan.Type;
import dev.daybreak.plan.stage.StageSummary;
import java.util.Arrays;
import java.util.List;

/**
 * Sorts rows into buckets and encodes them as blocks. Rows keep their order within a bucket.
 *
 * <p>Each row is copied once, straight to its bucket's stretch of each column's {@link Lane}. A
 * bucket becomes a block when its stretch is full, so a hot bucket does not shorten the others'
 * blocks. Stretches start short, grow with the input, and shrink when the pool wants memory back.
 */
public final class BlockWriter implements AutoCloseable {
  private static final int MIN_BLOCK_ROWS = 8;
  private static final int FIRST_CELLS = 1 << 12;
  private static final int GROWTH = 4;

  /** Blocks are as long as this many cells in all allow, but no shorter than the next figure. */
  private static final int WANTED_CELLS = 1 << 19;

  private static final int WANTED_BLOCK_ROWS = 512;
  private static final int MAX_TEXT_BYTES_PER_BUCKET = 1 << 18;

  private final Lane[] lanes;
  private final BlockSink sink;
  private final Reservation memory;
  private final boolean hasText;
  private final BlockOutput out = new BlockOutput();
  private final int[] fills;
  private final int[] cellOfRow = new int[Batch.MAX_ROWS];
  private int blockRows;
  private int maxBlockRows;
  private int stride;
  private long rowsWritten;

  public BlockWriter(List<Type> types, int buckets, BlockSink sink, TaskContext task) {
    this.lanes = new Lane[types.size()];
    Arrays.setAll(lanes, i -> types.get(i).bytes() ? new StringLane(buckets) : new NumberLane());
    this.sink = sink;
    this.memory = task.newReservation();
    this.hasText = types.stream().anyMatch(Type::bytes);
    this.fills = new int[buckets];
    this.maxBlockRows =
        Math.clamp(
            WANTED_CELLS / buckets / Math.max(1, lanes.length), WANTED_BLOCK_ROWS, Batch.MAX_ROWS);
    setBlockRows(Math.clamp(FIRST_CELLS / buckets, MIN_BLOCK_ROWS, maxBlockRows));
  }

  /** Adds each row to the bucket that {@code buckets} gives for it. */
  public void write(Batch batch, int[] buckets) {
    int rows = batch.rows();
    rowsWritten += rows;
    growIfDue();
    for (int i = 0; i < lanes.length; i++) {
      if (!lanes[i].accept(batch.column(i), rows)) {
        flush();
        lanes[i].changeForm();
        lanes[i].accept(batch.column(i), rows);
      }
    }
    for (int from = 0; from < rows; ) {
      int to = assignCells(buckets, from, rows);
      for (Lane lane : lanes) {
        lane.scatter(from, to, buckets, cellOfRow);
      }
      if (fills[buckets[to - 1]] == blockRows) {
        flush(buckets[to - 1]);
      }
      from = to;
    }
    if (hasText) {
      flushLongText(buckets, rows);
    }
    if (!memory.tryResize(retainedBytes())) {
      shrink();
    }
  }

  /** Encodes every waiting row. */
  public void flush() {
    for (int bucket = 0; bucket < fills.length; bucket++) {
      if (fills[bucket] > 0) {
        flush(bucket);
      }
    }
  }

  /** No encoded value of a column that is held in a long lies outside these. */
  public StageSummary.Bounds bounds(int column) {
    return lanes[column] instanceof NumberLane lane ? lane.bounds() : StageSummary.Bounds.UNKNOWN;
  }

  /** Frees the memory. Rows that were not flushed are dropped. */
  @Override
  public void close() {
    memory.close();
  }

  /** Gives cells to rows up to the first that fills its bucket, and returns the row after it. */
  private int assignCells(int[] buckets, int from, int rows) {
    int last = blockRows - 1;
    for (int row = from; row < rows; row++) {
      int bucket = buckets[row];
      int fill = fills[bucket]++;
      cellOfRow[row] = bucket * stride + fill;
      if (fill == last) {
        return row + 1;
      }
    }
    return rows;
  }

  private void flush(int bucket) {
    int rows = fills[bucket];
    out.begin(rows, lanes.length);
    for (Lane lane : lanes) {
      lane.encode(bucket, bucket * stride, rows, out);
    }
    fills[bucket] = 0;
    out.end(bucket, rows, sink);
  }

  /** Looks at a few rows' buckets only: one that grows fast is soon among them. */
  private void flushLongText(int[] buckets, int rows) {
    for (int row = 0; row < Math.min(rows, 16); row++) {
      for (Lane lane : lanes) {
        if (lane.textBytes(buckets[row]) > MAX_TEXT_BYTES_PER_BUCKET) {
          flush(buckets[row]);
        }
      }
    }
  }

  private void growIfDue() {
    if (blockRows < maxBlockRows && 2 * rowsWritten >= (long) fills.length * blockRows) {
      int grown = Math.min(maxBlockRows, blockRows * GROWTH);
      if (memory.tryResize(retainedBytes() + 8L * lanes.length * fills.length * grown)) {
        setBlockRows(grown);
      } else {
        maxBlockRows = blockRows;
      }
    }
  }

  private void shrink() {
    flush();
    for (Lane lane : lanes) {
      lane.trim();
    }
    if (blockRows > MIN_BLOCK_ROWS && !memory.tryResize(retainedBytes())) {
      maxBlockRows = Math.max(MIN_BLOCK_ROWS, blockRows / 2);
      setBlockRows(maxBlockRows);
    }
    memory.resize(retainedBytes());
  }

  private void setBlockRows(int rows) {
    // An extra cache line keeps the buckets' cursors from falling in the same cache sets.
    int newStride = rows >= 64 ? rows + 8 : rows;
    for (Lane lane : lanes) {
      lane.restride(fills, stride, newStride);
    }
    blockRows = rows;
    stride = newStride;
  }

  private long retainedBytes() {
    long bytes = out.retainedBytes();
    for (Lane lane : lanes) {
      bytes += lane.retainedBytes();
    }
    return bytes;
  }
}
