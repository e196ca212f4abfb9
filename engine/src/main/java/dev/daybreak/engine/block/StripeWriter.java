package dev.daybreak.engine.block;

import dev.daybreak.engine.column.Batch;
import dev.daybreak.engine.column.Column;
import dev.daybreak.engine.column.Gatherer;
import dev.daybreak.engine.column.LongColumn;
import dev.daybreak.engine.column.LongTextSplitter;
import dev.daybreak.engine.hash.Clusters;
import dev.daybreak.engine.memory.Reservation;
import dev.daybreak.engine.memory.TaskContext;
import dev.daybreak.engine.pack.FieldRanges;
import dev.daybreak.plan.Type;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.IntUnaryOperator;

/** Writes rows in the {@link StripeFormat}. */
public final class StripeWriter implements AutoCloseable {
  /** Each column takes a writer and a block of its own. */
  public static final int MAX_COLUMNS = 64;

  /** A reader holds the columns that it wants of one stripe. */
  private static final long WANTED_STRIPE_BYTES = 2 << 20;

  private static final int[] FIRST_BUCKET = new int[Batch.MAX_ROWS];

  private final int keyColumn;
  private final BlockSink sink;
  private final Reservation memory;
  private final BlockWriter[] writers;
  private final BlockOutput[] parts;
  private final BlockOutput head = new BlockOutput();
  private final Gatherer gatherer = new Gatherer();
  private final int[] picked = new int[Batch.MAX_ROWS];
  private final long[] runLengths = new long[Batch.MAX_ROWS];

  /** A stretch of the order, and the keys that have rows in it. Ends are exclusive. */
  private record Cut(int fromRow, int toRow, int fromKey, int toKey) {}

  public StripeWriter(List<Type> types, int keyColumn, BlockSink sink, TaskContext task) {
    this.keyColumn = keyColumn;
    this.sink = sink;
    memory = task.newReservation();
    writers = new BlockWriter[types.size()];
    parts = new BlockOutput[types.size()];
    for (int column = 0; column < parts.length; column++) {
      BlockOutput part = new BlockOutput();
      Type type = types.get(column);
      parts[column] = part;
      writers[column] =
          new BlockWriter(
              column == keyColumn ? List.of(type, Type.BIGINT) : List.of(type),
              1,
              (_, _, bytes, offset, length) -> {
                part.putUnsigned(length, Integer.BYTES);
                part.putBytes(bytes, offset, length);
              },
              task,
              Shipping.ofText(task.pool().sentByteNanos()));
    }
  }

  /**
   * Adds rows to a bucket.
   *
   * @param columns asked for one at a time, so that each stays in the cache while it is ordered
   * @param bytes about what the rows take in blocks
   * @param whole whether these are all that the bucket will have, in any run
   */
  public void write(
      int bucket, IntFunction<Column> columns, Clusters clusters, long bytes, boolean whole) {
    int rows = clusters.order().length;
    int batchRows =
        Math.clamp(LongTextSplitter.MAX_BATCH_BYTES / (1 + bytes / rows), 1, Batch.MAX_ROWS);
    List<Cut> batches = batches(clusters, batchRows);
    int stripes = Math.clamp(Math.ceilDiv(bytes, WANTED_STRIPE_BYTES), 1, batches.size());
    List<List<Cut>> cuts = new ArrayList<>();
    for (long stripe = 0; stripe < stripes; stripe++) {
      cuts.add(
          batches.subList(
              (int) (batches.size() * stripe / stripes),
              (int) (batches.size() * (stripe + 1) / stripes)));
    }
    int[][] offsets = new int[parts.length][];
    Arrays.setAll(offsets, column -> encode(column, columns.apply(column), clusters, cuts));
    memory.resize(Arrays.stream(parts).mapToLong(part -> part.bytes().length).sum());
    for (int stripe = 0; stripe < stripes; stripe++) {
      append(bucket, cuts.get(stripe), whole, offsets, stripe);
    }
  }

  @Override
  public void close() {
    Arrays.stream(writers).forEach(BlockWriter::close);
    memory.close();
  }

  /** A batch ends where a key does, unless that would leave it half empty. */
  private static List<Cut> batches(Clusters clusters, int batchRows) {
    int[] starts = clusters.starts();
    int rows = clusters.order().length;
    List<Cut> batches = new ArrayList<>();
    for (int from = 0, key = 0; from < rows; ) {
      int to = Math.min(rows, from + batchRows);
      int found = Arrays.binarySearch(starts, key, starts.length, to);
      int nextKey = found >= 0 ? found : -found - 2;
      to = starts[nextKey] - from > batchRows / 2 ? starts[nextKey] : to;
      batches.add(new Cut(from, to, key, starts[nextKey] == to ? nextKey : nextKey + 1));
      from = to;
      key = nextKey;
    }
    return batches;
  }

  /** Returns where each stripe starts in the column's part, and where the last ends. */
  private int[] encode(int column, Column source, Clusters clusters, List<List<Cut>> stripes) {
    FieldRanges range = new FieldRanges(1);
    if (column != keyColumn && source instanceof LongColumn numbers) {
      range.include(0, numbers.values(), clusters.order().length);
    }
    BlockOutput part = parts[column];
    part.clear();
    int[] offsets = new int[stripes.size() + 1];
    for (int stripe = 0; stripe < stripes.size(); stripe++) {
      List<Cut> batches = stripes.get(stripe);
      if (source instanceof LongColumn numbers
          && NumberCells.suits(range.least(0), range.greatest(0))) {
        int from = batches.getFirst().fromRow;
        int to = batches.getLast().toRow;
        NumberCells.write(
            numbers, range.least(0), range.greatest(0), clusters.order(), from, to, part);
      } else {
        encodeBlocks(column, source, clusters, batches);
      }
      offsets[stripe + 1] = part.size();
    }
    return offsets;
  }

  private void encodeBlocks(int column, Column source, Clusters clusters, List<Cut> batches) {
    parts[column].putUnsigned(StripeFormat.BLOCKS, 1);
    for (Cut cut : batches) {
      writers[column].write(
          column == keyColumn ? runs(source, clusters, cut) : values(source, clusters, cut),
          FIRST_BUCKET);
      writers[column].flush();
    }
  }

  private Batch values(Column column, Clusters clusters, Cut cut) {
    int rows = cut.toRow - cut.fromRow;
    System.arraycopy(clusters.order(), cut.fromRow, picked, 0, rows);
    return new Batch(rows, new Column[] {gatherer.gather(column, picked, rows)});
  }

  private Batch runs(Column keys, Clusters clusters, Cut cut) {
    int[] starts = clusters.starts();
    int runs = cut.toKey - cut.fromKey;
    for (int run = 0; run < runs; run++) {
      int key = cut.fromKey + run;
      picked[run] = clusters.order()[starts[key]];
      runLengths[run] = Math.min(starts[key + 1], cut.toRow) - Math.max(starts[key], cut.fromRow);
    }
    return new Batch(
        runs, new Column[] {gatherer.gather(keys, picked, runs), new LongColumn(runLengths, null)});
  }

  private void append(int bucket, List<Cut> batches, boolean whole, int[][] offsets, int stripe) {
    IntUnaryOperator length = column -> offsets[column][stripe + 1] - offsets[column][stripe];
    head.clear();
    head.putUnsigned(StripeFormat.KIND, 1);
    head.putUnsigned(whole ? 1 : 0, 1);
    head.putUnsigned(keyColumn, 1);
    head.putUnsigned(batches.size(), Integer.BYTES);
    for (Cut cut : batches) {
      head.putUnsigned(cut.toRow - cut.fromRow, 2);
      head.putUnsigned(cut.toKey - cut.fromKey, 2);
    }
    for (int column = 0; column < parts.length; column++) {
      head.putUnsigned(length.applyAsInt(column), Integer.BYTES);
    }
    head.putBytes(
        parts[keyColumn].bytes(), offsets[keyColumn][stripe], length.applyAsInt(keyColumn));
    int rows = batches.getLast().toRow - batches.getFirst().fromRow;
    sink.append(bucket, rows, head.bytes(), 0, head.size());
    for (int column = 0; column < parts.length; column++) {
      if (column != keyColumn) {
        sink.append(
            bucket, 0, parts[column].bytes(), offsets[column][stripe], length.applyAsInt(column));
      }
    }
  }
}
