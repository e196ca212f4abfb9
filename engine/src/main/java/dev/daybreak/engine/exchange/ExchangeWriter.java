package dev.daybreak.engine.exchange;

import dev.daybreak.engine.block.BlockSink;
import dev.daybreak.engine.block.BlockWriter;
import dev.daybreak.engine.block.Shipping;
import dev.daybreak.engine.block.StripeWriter;
import dev.daybreak.engine.column.Batch;
import dev.daybreak.engine.column.BatchStream;
import dev.daybreak.engine.column.Columns;
import dev.daybreak.engine.hash.KeyHash;
import dev.daybreak.engine.memory.TaskContext;
import dev.daybreak.engine.sort.RangeFinder;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.Symbol;
import dev.daybreak.plan.Type;
import dev.daybreak.plan.stage.Sink;
import dev.daybreak.plan.stage.StageSummary;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;

/** Writes a stream to the buckets of a run. A {@link BlockReader} reads them back. */
public final class ExchangeWriter {
  private ExchangeWriter() {}

  /** Chooses each row's bucket, and notes what the planner should know of the rows. */
  private interface Router {
    void route(Batch batch, int[] buckets);
  }

  /** Counts what reaches each bucket, in the arrays that the summary shows. */
  private static final class Tally implements BlockSink {
    final long[] rows;
    final long[] bytes;
    private final BlockSink blocks;

    Tally(int buckets, BlockSink blocks) {
      rows = new long[buckets];
      bytes = new long[buckets];
      this.blocks = blocks;
    }

    @Override
    public void append(int bucket, int count, byte[] block, int offset, int length) {
      rows[bucket] += count;
      bytes[bucket] += length;
      blocks.append(bucket, count, block, offset, length);
    }
  }

  /**
   * Writes all of a stream, which the caller closes, for a sink that any split may write any bucket
   * of. Rows keep their order within a bucket, unless they are hashed.
   */
  public static StageSummary write(
      BatchStream rows, List<Symbol> layout, Sink sink, BlockSink blocks, TaskContext task) {
    return sink instanceof Sink.Sample sample
        ? sample(rows, new RowSampler(sample.sampled(), sample.samples(), layout))
        : write(rows, layout, sink, 0, sink.buckets(), blocks, task);
  }

  private static StageSummary sample(BatchStream rows, RowSampler sampler) {
    for (Batch batch = rows.next(); batch != null; batch = rows.next()) {
      sampler.observe(batch);
    }
    return new StageSummary(
        new long[1], new long[1], List.of(), sampler.samples(), List.of(), List.of());
  }

  /** The same for rows that all belong in a range of the sink's buckets. */
  static StageSummary write(
      BatchStream rows,
      List<Symbol> layout,
      Sink sink,
      int firstBucket,
      int endBucket,
      BlockSink blocks,
      TaskContext task) {
    Tally tally = new Tally(sink.buckets(), blocks);
    return write(rows, layout, sink, 0, firstBucket, endBucket, tally, false, tally, task);
  }

  /** The same for one split of a Refine sink, but each key's rows are brought together. */
  public static StageSummary refine(
      BatchStream rows,
      List<Symbol> layout,
      Sink.Refine sink,
      int split,
      BlockSink blocks,
      TaskContext task) {
    Sink byHash = sink.asHash();
    Tally tally = new Tally(sink.buckets(), blocks);
    int first = sink.starts().get(split);
    if (sink.keys().size() > 1 || layout.size() > StripeWriter.MAX_COLUMNS) {
      return write(rows, layout, byHash, split, first, sink.end(split), tally, false, tally, task);
    }
    boolean alone = Collections.frequency(sink.starts(), first) == 1;
    int key = layout.indexOf(sink.keys().getFirst());
    try (Clusterer clusterer = new Clusterer(Columns.types(layout), key, alone, tally, task)) {
      StageSummary summary =
          write(rows, layout, byHash, split, first, sink.end(split), clusterer, true, tally, task);
      clusterer.finish();
      return summary;
    }
  }

  /** Writes the rows of a task, which has one split if they are to stay where they are. */
  public static StageSummary count(
      BatchStream rows,
      List<Symbol> layout,
      Sink.Counted sink,
      int split,
      BlockSink blocks,
      TaskContext task) {
    var counts = new PartitionCounts(rows, Columns.positions(sink.partition(), layout));
    if (sink.by() instanceof Sink.Sample trial) {
      StageSummary run = write(counts, layout, trial, blocks, task);
      return counts.addTo(run, List.of(Literal.of(Type.BIGINT, split)));
    }
    Tally tally = new Tally(sink.buckets(), blocks);
    StageSummary run =
        sink.by() instanceof Sink.Refine kept
            ? write(
                counts,
                layout,
                kept.asHash(),
                split,
                kept.starts().get(split),
                kept.end(split),
                tally,
                true,
                tally,
                task)
            : write(counts, layout, sink.by(), split, 0, sink.buckets(), tally, false, tally, task);
    return counts.addTo(run, List.of());
  }

  /** Rows that {@code stay} on their worker are not worth compressing. */
  private static StageSummary write(
      BatchStream rows,
      List<Symbol> layout,
      Sink sink,
      int split,
      int firstBucket,
      int endBucket,
      BlockSink blocks,
      boolean stay,
      Tally tally,
      TaskContext task) {
    BlockSink shifted =
        (nth, count, bytes, offset, length) ->
            blocks.append(firstBucket + nth, count, bytes, offset, length);
    HotKeys hotKeys = new HotKeys(sink instanceof Sink.Hash hash ? hash.keys() : List.of(), layout);
    RowSampler sampler =
        switch (sink) {
          case Sink.Single single -> new RowSampler(single.sampled(), single.samples(), layout);
          case Sink.Hash hash -> new RowSampler(hash.sampled(), hash.samples(), layout);
          default -> new RowSampler(List.of(), 0, layout);
        };
    task.routeReversibly(sink instanceof Sink.Hash hash && hash.reversible());
    Router router = router(sink, split, layout, hotKeys, sampler);
    int[] buckets = new int[Batch.MAX_ROWS];
    // The planner sizes an output by the bytes of its sampled rows, which seldom leave their
    // worker.
    boolean plain = stay || (sink instanceof Sink.Single single && single.samples() > 0);
    Shipping shipping = plain ? Shipping.NONE : shipping(sink, layout, firstBucket, task);
    try (var writer =
        new BlockWriter(Columns.types(layout), endBucket - firstBucket, shifted, task, shipping)) {
      writer.takeOver(layout);
      for (Batch batch = rows.next(); batch != null; batch = rows.next()) {
        router.route(batch, buckets);
        for (int row = 0; firstBucket > 0 && row < batch.rows(); row++) {
          buckets[row] -= firstBucket;
        }
        writer.write(batch, buckets);
      }
      writer.flush();
      writer.handOver();

      List<StageSummary.Bounds> bounds =
          IntStream.range(0, layout.size()).mapToObj(writer::bounds).toList();
      return new StageSummary(
          tally.rows, tally.bytes, bounds, sampler.samples(), hotKeys.hottest(), List.of());
    }
  }

  private static Shipping shipping(
      Sink sink, List<Symbol> layout, int firstBucket, TaskContext task) {
    double byteNanos = task.pool().sentByteNanos();
    if (!(sink instanceof Sink.Hash hash)) {
      return Shipping.inOrder(byteNanos);
    }
    int key = -1;
    if (hash.keys().size() == 1) {
      Type type = hash.keys().getFirst().type();
      key =
          type.bytes() || type.wide() || type.nanos() ? -1 : layout.indexOf(hash.keys().getFirst());
    }
    return new Shipping(
        byteNanos, Shipping.Words.SORTED, key, hash.reversible(), firstBucket, hash.buckets());
  }

  private static Router router(
      Sink sink, int split, List<Symbol> layout, HotKeys hotKeys, RowSampler sampler) {
    return switch (sink) {
      case Sink.Hash by -> {
        KeyHash hash = KeyHash.routing(Columns.positions(by.keys(), layout), by.reversible());
        int count = by.buckets();
        yield (batch, buckets) -> {
          long[] hashes = hash.hash(batch);
          hotKeys.observe(batch, hashes);
          sampler.observe(batch);
          KeyHash.toBuckets(hashes, batch.rows(), count, buckets);
        };
      }
      case Sink.Range(var order, var bounds) -> new RangeFinder(order, layout, bounds)::find;
      case Sink.Single _ -> (batch, _) -> sampler.observe(batch);
      case Sink.ByPartition by -> new PartitionRouter(by, layout, split)::route;
      case Sink.Refine _,
          Sink.Counted _,
          Sink.Sample _,
          Sink.Store _,
          Sink.Encode _,
          Sink.Upload _ ->
          throw new IllegalArgumentException("Not an exchange: " + sink);
    };
  }
}
