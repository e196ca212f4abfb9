package dev.daybreak.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.engine.block.BlockReader;
import dev.daybreak.engine.block.BlockSink;
import dev.daybreak.engine.column.Batch;
import dev.daybreak.engine.column.LongColumn;
import dev.daybreak.engine.memory.MemoryPool;
import dev.daybreak.engine.memory.TaskContext;
import dev.daybreak.plan.AggregateCall;
import dev.daybreak.plan.AggregateFunction;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.Node;
import dev.daybreak.plan.Symbol;
import dev.daybreak.plan.Type;
import dev.daybreak.plan.stage.KeySketch;
import dev.daybreak.plan.stage.Program;
import dev.daybreak.plan.stage.Sink;
import dev.daybreak.plan.stage.Slice;
import dev.daybreak.plan.stage.StageSummary;
import dev.daybreak.protocol.Range;
import dev.daybreak.protocol.ToLeader;
import dev.daybreak.protocol.ToWorker;
import dev.daybreak.storage.store.ObjectStores;
import dev.daybreak.task.Inputs;
import dev.daybreak.task.TaskSlots;
import dev.daybreak.task.run.RunBlocks;
import dev.daybreak.wire.NodeCredentials;
import dev.daybreak.worker.control.Command;
import dev.daybreak.worker.store.FileStore;
import dev.daybreak.worker.store.HeldRuns;
import dev.daybreak.worker.store.Kind;
import dev.daybreak.worker.store.RunDraft;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A real owner takes in partial counts from a real holder, and folds them as they come. */
@Timeout(30)
final class FoldTest implements Computation {
  private static final int KEYS = 40_000;
  private static final int SPLITS = 30;
  private static final Symbol KEY = new Symbol(0, "key", Type.BIGINT);

  @TempDir Path dir;
  private final Computation sql =
      new SqlComputation(new MemoryPool(64 << 20, 2), ObjectStores.fromEnvironment());
  private final Map<Long, Long> counts = new ConcurrentHashMap<>();
  private volatile int rowsRead;

  @Test
  void aFoldOnDiskIsReadWithItsRunsAndIsGoneAfterARestart() {
    List<Range> runs = List.of(new Range(2, 4), new Range(7, 8));
    try (FileStore store = new FileStore(dir, "cluster", 0);
        RunDraft draft = store.newFold(1)) {
      draft.append(3, 1, new byte[100], 0, 100);
      assertThat(store.sealFold(1, draft, Kind.fetched(Orders.PRODUCER, 0, 4), runs).diskBytes())
          .isEqualTo(100);
      store.dropIndexes();
      try (HeldRuns held = new HeldRuns(store)) {
        assertThat(runs).allMatch(run -> held.add(1, run));
        var blocks =
            new RunBlocks(held.groups().stream().map(group -> group.part(0, 4)).toList(), 0, 4);
        assertThat(blocks.next().remaining()).isEqualTo(100);
        assertThat(blocks.next()).isNull();
      }
    }
    try (FileStore store = new FileStore(dir, "cluster", 0)) {
      assertThat(store.recover()).isEmpty();
    }
  }

  @Test
  void everyRowCountsOnce() throws InterruptedException {
    try (TestPool pool =
        new TestPool(dir, NodeCredentials.create(dir.resolve("keys"), List.of()))) {
      pool.computation = this;
      pool.poolBytes = 16 << 20;
      pool.blockBytes = 16 << 20;
      TestPool.Node holder = pool.start("holder");
      TestPool.Node owner = pool.start("owner");
      var define = new ToWorker.DefineStage(Orders.PRODUCER, counting(), Map.of());
      holder.send(define);
      owner.send(define, new ToWorker.Own(Orders.PRODUCER, 0, SPLITS));
      long bytes = 0;
      for (int split = 0; split < SPLITS; split++) {
        holder.send(Orders.produce(split, split, split + 1));
        bytes += holder.next(ToLeader.TaskFinished.class).bytes();
        if (split % 8 == 7) {
          owner.send(
              new ToWorker.TakeIn(
                  Orders.PRODUCER, 0, List.of(new ToWorker.TakeIn.Offer(holder.peer, bytes))));
          owner.next(ToLeader.Folded.class);
        }
      }
      owner.learnOf(holder);
      owner.finish(Orders.consume(100, 0, Orders.BUCKETS, SPLITS));
    }
    assertThat(counts).hasSize(KEYS);
    assertThat(counts.values()).containsOnly((long) SPLITS);
    assertThat(rowsRead).as("one fold, and the runs that came after it").isEqualTo(7 * KEYS);
  }

  /** Each split counts one row of every key. */
  private static Program counting() {
    List<List<Literal>> rows =
        new SplittableRandom(1)
            .longs(KEYS)
            .mapToObj(key -> List.of(Literal.of(Type.BIGINT, key)))
            .toList();
    var count =
        new AggregateCall(
            new Symbol(1, "count", Type.BIGINT),
            AggregateFunction.COUNT,
            List.of(),
            List.of(),
            false,
            AggregateCall.Step.VALUES_TO_STATE);
    Node root =
        new Node.Aggregate(new Node.Values(List.of(KEY), rows), List.of(KEY), List.of(count), true);
    return new Program(root, new Sink.Hash(List.of(KEY), Orders.BUCKETS).ownedBy(1), Map.of());
  }

  @Override
  public StageSummary run(
      Command.Work work,
      TaskContext context,
      Inputs inputs,
      BlockSink output,
      TaskSlots slots,
      Consumer<KeySketch> keys) {
    if (work.run().stage().equals(Orders.PRODUCER)) {
      return sql.run(work, context, inputs, output, slots, keys);
    }
    Slice slice = work.splits().getFirst().slices().getFirst();
    int read = 0;
    try (var rows =
        new BlockReader(List.of(Type.BIGINT, Type.BIGINT), inputs.open(slice), context)) {
      for (Batch batch; (batch = rows.next()) != null; read += batch.rows()) {
        for (int row = 0; row < batch.rows(); row++) {
          counts.merge(
              ((LongColumn) batch.column(0)).values()[row],
              ((LongColumn) batch.column(1)).values()[row],
              Long::sum);
        }
      }
    }
    rowsRead = read;
    return StageSummary.of(new long[Orders.BUCKETS], new long[Orders.BUCKETS]);
  }

  @Override
  public void prefetch(Command.Work work) {}

  @Override
  public void release(String job) {}
}
