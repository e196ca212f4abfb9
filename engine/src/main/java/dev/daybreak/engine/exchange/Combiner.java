package dev.daybreak.engine.exchange;

import dev.daybreak.engine.block.BlockSink;
import dev.daybreak.engine.block.BlockWriter;
import dev.daybreak.engine.column.Batch;
import dev.daybreak.engine.column.BatchStream;
import dev.daybreak.engine.column.Columns;
import dev.daybreak.engine.column.StreamSequence;
import dev.daybreak.engine.hash.KeyHash;
import dev.daybreak.engine.memory.TaskContext;
import dev.daybreak.plan.Node;
import dev.daybreak.plan.Type;
import dev.daybreak.plan.stage.Sink;
import dev.daybreak.plan.stage.StageSummary;
import java.util.ArrayList;
import java.util.List;

/**
 * Combines what several threads' partial aggregates, or partial tops, give, and writes one run.
 *
 * <p>Rows wait packed, in partitions whose keys fit a cache, at a fifth of what a hash table would
 * take. A partition is merged when memory is short, and written out early if even its merged rows
 * do not fit. So every row reaches the run exactly once, in some group of its key.
 */
public final class Combiner implements AutoCloseable {
  private static final int MOST_PARTITIONS = 1024;
  private static final int LEAST_SECTIONS = 16;

  private final Node root;
  private final List<Type> types;
  private final StateMerger merger;
  private final Sink.Hash sink;
  private final BlockSink run;
  private final int partitions;
  private final int sections;
  private final KeyStates states;
  private final List<StageSummary> written = new ArrayList<>();

  /** The owner is charged for the waiting rows. The run is called by one thread at a time. */
  public Combiner(Node root, Sink.Hash sink, int threads, BlockSink run, TaskContext owner) {
    this.root = root;
    this.run = run;
    types = Columns.types(root.outputs());
    merger = new StateMerger(root);
    partitions = Math.min(sink.buckets(), MOST_PARTITIONS);
    sections = Math.min(partitions, Math.max(LEAST_SECTIONS, Integer.highestOneBit(8 * threads)));
    // Each section is sampled by itself.
    this.sink = sink.sampling(sink.sampled(), Math.ceilDiv(sink.samples(), sections));
    states = new KeyStates(partitions, sections, owner);
  }

  /** Takes in all of one thread's output of the root, which the caller closes. */
  public void absorb(BatchStream rows, TaskContext task) {
    KeyHash hash =
        KeyHash.routing(Columns.positions(sink.keys(), root.outputs()), sink.reversible());
    task.routeReversibly(sink.reversible());
    int[] partitionOfRow = new int[Batch.MAX_ROWS];
    BlockSink fresh = (at, _, bytes, offset, length) -> states.addFresh(at, bytes, offset, length);
    try (var writer = new BlockWriter(types, partitions, fresh, task)) {
      for (Batch batch = rows.next(); batch != null; batch = rows.next()) {
        KeyHash.toBuckets(hash.hash(batch), batch.rows(), partitions, partitionOfRow);
        writer.write(batch, partitionOfRow);
        for (KeyStates.Chore chore; (chore = states.nextChore()) != null; ) {
          switch (chore) {
            case KeyStates.Merge merge -> merge(merge, task);
            case KeyStates.Emit emit -> emit(emit, task);
          }
        }
      }
      writer.flush();
    }
  }

  /** Writes sections until none is left. Threads call it once every {@link #absorb} has ended. */
  public void finish(TaskContext task) {
    for (KeyStates.Emit emit; (emit = states.nextToFinish()) != null; ) {
      emit(emit, task);
    }
  }

  /** Of the whole run, once every {@link #finish} has ended. */
  public synchronized StageSummary summary() {
    return written.getFirst();
  }

  @Override
  public void close() {
    states.close();
  }

  private void merge(KeyStates.Merge merge, TaskContext task) {

    BlockSink kept =
        (_, _, bytes, offset, length) -> states.addMerged(merge.partition(), bytes, offset, length);
    merger.rewrite(merge.blocks(), kept, task);
  }

  private void emit(KeyStates.Emit emit, TaskContext task) {
    List<PagedBlocks> blocks = emit.partitions();
    int buckets = sink.buckets() / sections;
    int first = emit.section() * buckets;
    try (var groups =
        new StreamSequence(blocks.size(), i -> merger.merged(blocks.get(i), task), () -> {})) {
      record(
          ExchangeWriter.write(
              groups, root.outputs(), sink, first, first + buckets, this::append, task));
    }
  }

  private synchronized void append(int bucket, int rows, byte[] bytes, int offset, int length) {
    run.append(bucket, rows, bytes, offset, length);
  }

  private synchronized void record(StageSummary summary) {
    written.add(summary);
    StageSummary all = StageSummary.merge(written);
    written.clear();
    written.add(all);
  }
}
