package dev.daybreak.engine.hash;

import dev.daybreak.engine.aggregate.Aggregation;
import dev.daybreak.engine.block.BlockDecoder;
import dev.daybreak.engine.block.BlockSink;
import dev.daybreak.engine.column.Batch;
import dev.daybreak.engine.column.BatchStream;
import dev.daybreak.engine.column.Column;
import dev.daybreak.engine.column.LongColumn;
import dev.daybreak.engine.column.RandomRows;
import dev.daybreak.engine.exchange.ExchangeWriter;
import dev.daybreak.engine.join.Joins;
import dev.daybreak.engine.memory.MemoryPool;
import dev.daybreak.engine.memory.TaskContext;
import dev.daybreak.plan.AggregateCall;
import dev.daybreak.plan.AggregateFunction;
import dev.daybreak.plan.JoinKind;
import dev.daybreak.plan.Node;
import dev.daybreak.plan.Nodes;
import dev.daybreak.plan.Symbol;
import dev.daybreak.plan.Type;
import dev.daybreak.plan.stage.Sink;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Random;

/**
 * Prints the CPU time a row of the exchange, aggregation and joins, on skewed keys that are already
 * in memory. It is run by hand; an argument picks the cases whose names contain it.
 */
public final class OperatorTimings {
  private static final int ROWS = 1 << 21;
  private static final int ROUNDS = 9;
  private static final Type MONEY = Type.decimal(12, 2);

  private final RandomRows data = new RandomRows(System.nanoTime());
  private final MemoryPool pool = new MemoryPool(2L << 30, 1);
  private final TaskContext task = pool.openTask(Path.of(System.getProperty("java.io.tmpdir")));
  private final String only;

  private OperatorTimings(String only) {
    this.only = only;
  }

  public static void main(String[] args) {
    OperatorTimings timings = new OperatorTimings(args.length == 0 ? "" : args[0]);
    for (Type key : List.of(Type.BIGINT, Type.VARCHAR)) {
      for (int buckets : new int[] {32, 256, 1024}) {
        timings.exchange(key, buckets);
      }
      for (int keys : new int[] {160_000, 1_200_000, 5_000_000}) {
        timings.aggregate(key, keys, ROWS, true);
      }
      timings.aggregate(key, 8000, 1 << 16, false);
      timings.aggregate(key, 40_000, 1 << 16, false);
      timings.aggregate(key, 1_200_000, ROWS, false);
      timings.join(key, 8000, 1 << 16);
      timings.join(key, 1 << 15, 1 << 15);
      timings.join(key, 160_000, ROWS);
      timings.join(key, 1_200_000, ROWS);
    }
  }

  /** A key and two numbers. Skewed keys follow a power law, and a tenth are one hot key. */
  private List<Batch> table(Type keyType, int rows, int keys, boolean skewed) {
    Random random = data.random;
    List<Batch> batches = new ArrayList<>();
    for (int from = 0; from < rows; from += Batch.MAX_ROWS) {
      int count = Math.min(Batch.MAX_ROWS, rows - from);
      List<Object> values = new ArrayList<>();
      for (int row = from; row < from + count; row++) {
        double draw = random.nextDouble() * random.nextDouble() * random.nextDouble();
        long rank = !skewed ? row : random.nextInt(10) == 0 ? keys - 1 : (long) (draw * keys);
        long id = 100_000_000_000_000L + rank * 2654435761L % 4294967311L * 1000 + rank % 997;
        values.add(keyType.bytes() ? "LF" + id + "X" : BigInteger.valueOf(id));
      }
      Column[] columns = {
        RandomRows.column(keyType, values, false),
        new LongColumn(random.longs(count, 0, 10_000).toArray(), null),
        new LongColumn(random.longs(count, 1, 400).toArray(), null)
      };
      batches.add(new Batch(count, columns));
    }
    return batches;
  }

  private List<Symbol> layout(Type keyType) {
    return data.symbols(List.of(keyType, MONEY, Type.INTEGER));
  }

  private void exchange(Type keyType, int buckets) {
    String name = "exchange %s, %d buckets".formatted(keyType, buckets);
    if (!name.contains(only)) {
      return;
    }
    List<Batch> rows = table(keyType, ROWS, 5_000_000, true);
    List<Symbol> layout = layout(keyType);
    Sink sink = new Sink.Hash(layout.subList(0, 1), buckets);
    time(
        name + ", write",
        ROWS,
        () -> ExchangeWriter.write(stream(rows), layout, sink, (_, _, _, _, _) -> {}, task));
    List<ByteBuffer> blocks = new ArrayList<>();
    BlockSink kept =
        (_, _, bytes, at, length) ->
            blocks.add(ByteBuffer.wrap(Arrays.copyOfRange(bytes, at, at + length)));
    ExchangeWriter.write(stream(rows), layout, sink, kept, task);
    BlockDecoder decoder = new BlockDecoder(layout.size());
    time(name + ", read", ROWS, () -> blocks.forEach(decoder::decode));
  }

  private void aggregate(Type keyType, int keys, int rowCount, boolean partial) {
    String name =
        "%s aggregate %s, %d rows of %d keys"
            .formatted(partial ? "partial" : "final", keyType, rowCount, keys);
    if (!name.contains(only)) {
      return;
    }
    List<Batch> rows = table(keyType, rowCount, keys, true);
    List<Symbol> layout = layout(keyType);
    var step = partial ? AggregateCall.Step.VALUES_TO_STATE : AggregateCall.Step.VALUES_TO_RESULT;
    List<AggregateCall> calls =
        List.of(
            new AggregateCall(
                data.symbol(Type.BIGINT),
                AggregateFunction.COUNT,
                List.of(),
                List.of(),
                false,
                step),
            new AggregateCall(
                data.symbol(Type.decimal(38, 2)),
                AggregateFunction.SUM,
                layout.subList(1, 2),
                List.of(MONEY),
                false,
                step));
    var node = new Node.Aggregate(RandomRows.leaf(layout), layout.subList(0, 1), calls, partial);
    long out = drain(Aggregation.open(node, stream(rows), task));
    time(
        name + ", %d%% out".formatted(100 * out / rowCount),
        rowCount,
        () -> drain(Aggregation.open(node, stream(rows), task)));
  }

  private void join(Type keyType, int rightRows, int leftRows) {
    String name = "join %s, %d rows with %d".formatted(keyType, leftRows, rightRows);
    if (!name.contains(only)) {
      return;
    }
    List<Batch> left = table(keyType, leftRows, rightRows, true);
    List<Batch> right = table(keyType, rightRows, rightRows, false);
    List<Symbol> lefts = layout(keyType);
    List<Symbol> rights = layout(keyType);
    var node =
        new Node.Join(
            JoinKind.INNER,
            RandomRows.leaf(lefts),
            RandomRows.leaf(rights),
            List.of(new Node.Join.Key(lefts.getFirst(), rights.getFirst(), false)),
            List.of(),
            Nodes.concat(lefts.subList(1, 3), rights.subList(1, 3)));
    time(
        name,
        leftRows + rightRows,
        () -> drain(Joins.open(node, stream(left), stream(right), task)));
  }

  private static void time(String name, int rows, Runnable work) {
    var clock = java.lang.management.ManagementFactory.getThreadMXBean();
    int repeats = Math.max(1, 2 * ROWS / rows);
    double[] nanosPerRow = new double[ROUNDS];
    for (int round = 0; round < ROUNDS; round++) {
      long start = clock.getCurrentThreadCpuTime();
      for (int i = 0; i < repeats; i++) {
        work.run();
      }
      nanosPerRow[round] = (clock.getCurrentThreadCpuTime() - start) / (double) repeats / rows;
    }
    Arrays.sort(nanosPerRow);
    System.out.printf("%5.1f ns  %s%n", nanosPerRow[ROUNDS / 2], name);
  }

  private static long drain(BatchStream stream) {
    long rows = 0;
    try (stream) {
      for (Batch batch = stream.next(); batch != null; batch = stream.next()) {
        rows += batch.rows();
      }
    }
    return rows;
  }

  private static BatchStream stream(List<Batch> batches) {
    Iterator<Batch> each = batches.iterator();
    return new BatchStream() {
      @Override
      public Batch next() {
        return each.hasNext() ? each.next() : null;
      }

      @Override
      public void close() {}
    };
  }
}
