package dev.daybreak.worker;

import dev.daybreak.engine.block.BlockSink;
import dev.daybreak.engine.block.BlockSource;
import dev.daybreak.engine.memory.TaskContext;
import dev.daybreak.plan.Use;
import dev.daybreak.plan.stage.KeySketch;
import dev.daybreak.plan.stage.Slice;
import dev.daybreak.plan.stage.Split;
import dev.daybreak.plan.stage.StageSummary;
import dev.daybreak.protocol.Peer;
import dev.daybreak.protocol.Range;
import dev.daybreak.protocol.RunId;
import dev.daybreak.protocol.StageId;
import dev.daybreak.protocol.ToLeader;
import dev.daybreak.protocol.ToWorker;
import dev.daybreak.task.Inputs;
import dev.daybreak.task.TaskSlots;
import dev.daybreak.wire.NodeCredentials;
import dev.daybreak.wire.Transport;
import dev.daybreak.worker.control.Command;
import dev.daybreak.worker.control.Event;
import dev.daybreak.worker.control.WorkerControl;
import dev.daybreak.worker.store.FileStore;
import dev.daybreak.worker.store.RunDraft;
import dev.daybreak.worker.transfer.Broadcasts;
import dev.daybreak.worker.transfer.DiskWork;
import dev.daybreak.worker.transfer.PeerServer;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;

/**
 * Measures what exchanges cost one worker of a large pool, at full size, with TLS and no operators.
 *
 * <p>One real worker fetches its share from every peer. The peers have the real control logic,
 * store and server, hold only that share, and have one thread between them. So that thread does
 * what one worker does to serve a whole pool. {@code scripts/exchange-cost} runs it.
 */
final class ExchangeCost implements Computation, AutoCloseable {
  private static final StageSummary EMPTY = StageSummary.of(new long[1], new long[1]);

  /** One worker's part of some jobs, each of one exchange. It is the same in a pool of any size. */
  record Load(int jobs, int atOnce, int runs, int tasks, int buckets, long bytes) {
    static Load named(String name, int peers) {
      return switch (name) {
        case "single" -> new Load(48, 1, 1, 1, 2, 2 << 20);
        case "small" -> new Load(48, 4, 1, 1, 2, 2 << 20);
        case "night" -> new Load(12, 4, 8, 4, 16, 48 << 20);
        case "totals" -> new Load(1, 1, 52, 8, 8 * Math.ceilDiv(2048, peers), 640 << 20);
        default -> throw new IllegalArgumentException("Choose single, small, night or totals");
      };
    }
  }

  private final class Holder {
    final ControlHost host =
        new ControlHost(new Lease(System::nanoTime), Throwable::printStackTrace);
    final FileStore store;
    final Peer peer;
    Command.Start started;

    Holder(String name) {
      store = new FileStore(dir.resolve(name), "cluster", 1 << 30);
      var acceptor = PeerServer.acceptor(host, store, new Broadcasts(), reading);
      peer =
          new Peer(name, "127.0.0.1", serving.listen(TestPool.ANY_PORT, acceptor).getPort(), null);
      var identity = new WorkerControl.Identity(peer, 1, 1, 1 << 30, Long.MAX_VALUE);
      host.start(new WorkerControl(identity), store.ledger(), this::execute);
      hear(new ToWorker.Lead(1));
    }

    void execute(Command command) {
      switch (command) {
        case Command.Start start -> started = start;
        case Command.Delete(long file) -> store.delete(file);
        default -> {}
      }
    }

    void hear(ToWorker order) {
      host.post(new Event.Received(1, order));
    }

    void produce(RunId run) {
      hear(Orders.produce(++lastTask, run, 0, false));
      try (RunDraft draft = store.newRun(started.file())) {
        for (int bucket = 0; bucket < load.buckets; bucket++) {
          draft.append(bucket, 1, block, 0, block.length);
        }
        host.post(
            new Event.TaskSealed(lastTask, store.seal(started.file(), draft, run, EMPTY), 1, 0));
      }
    }
  }

  private final Path dir;
  private final Load load;
  private final byte[] block;
  private final TestPool pool;
  private final TestPool.Node subject;
  private final Transport serving;
  private final DiskWork reading = new DiskWork("read", 4);
  private final List<Holder> holders = new ArrayList<>();
  private final LongAdder bytesRead = new LongAdder();
  private long lastTask;
  private Use used = Use.NONE;

  ExchangeCost(Path dir, int peers, Load load) throws InterruptedException {
    this.dir = dir;
    this.load = load;
    block = new byte[(int) (load.bytes / peers / load.runs / load.buckets)];
    var credentials = NodeCredentials.create(dir.resolve("keys"), List.of("localhost"));
    pool = new TestPool(dir, credentials);
    pool.computation = this;
    pool.poolBytes = 1 << 30;
    pool.blockBytes = 1 << 30;
    subject = pool.start("subject");
    serving = new Transport(credentials, "serve", 1);
    while (holders.size() < peers) {
      holders.add(new Holder("holder" + holders.size()));
    }
  }

  /** Arguments: an empty folder, the load's name, and the number of peers. */
  public static void main(String[] args) throws InterruptedException {
    int peers = Integer.parseInt(args[2]);
    try (var cost = new ExchangeCost(Path.of(args[0]), peers, Load.named(args[1], peers))) {
      for (int round = 1; round <= 3; round++) {
        double fetching = cpuS("(fetch|store|subject)-.*");
        double serving = cpuS("(serve|read)-.*");
        Use used = cost.round();
        fetching = cpuS("(fetch|store|subject)-.*") - fetching;
        serving = cpuS("(serve|read)-.*") - serving;
        System.out.printf(
            "%s, %d peers, round %d: %d MB, %d requests, %d blocks; fetching %.2f, serving %.2f, in all %.3f CPU s%n",
            args[1],
            peers,
            round,
            used.peerBytes() / 1_000_000,
            used.peerRequests(),
            used.peerBlocks(),
            fetching,
            serving,
            fetching + serving);
      }
    }
  }

  /** Runs the load once, and returns what the worker was charged. */
  Use round() throws InterruptedException {
    used = Use.NONE;
    for (int left = load.jobs; left > 0; left -= load.atOnce) {
      List<StageId> stages = new ArrayList<>();
      while (stages.size() < Math.min(left, load.atOnce)) {
        stages.add(produce());
      }
      stages.forEach(this::consume);
      for (int task = 0; task < stages.size() * load.tasks; task++) {
        subject
            .next(ToLeader.TaskFinished.class)
            .charges()
            .forEach(charge -> used = used.plus(charge.use()));
      }
      for (StageId stage : stages) {
        subject.send(new ToWorker.DropJob(stage.job()));
        holders.forEach(holder -> holder.hear(new ToWorker.DropJob(stage.job())));
      }
    }
    long written = (long) load.jobs * holders.size() * load.runs * load.buckets * block.length;
    if (bytesRead.sumThenReset() != written) {
      throw new AssertionError("The tasks did not read what the holders wrote");
    }
    return used;
  }

  private StageId produce() {
    var stage = new StageId("j%016x".formatted(lastTask), 0, "0123456789abcdef");
    holders.forEach(holder -> holder.hear(Orders.define(stage)));
    for (int split = 0; split < holders.size() * load.runs; split++) {
      holders.get(split % holders.size()).produce(new RunId(stage, new Range(split, split + 1)));
    }
    return stage;
  }

  private void consume(StageId input) {
    var stage = new StageId(input.job(), 1, input.digest());
    subject.send(
        Orders.define(stage, input),
        new ToWorker.Holders(input, holders.stream().map(holder -> holder.peer).toList()));
    int width = load.buckets / load.tasks;
    int splits = holders.size() * load.runs;
    for (int task = 0; task < load.tasks; task++) {
      var slice =
          new Slice(
              0, 0, task * width, (task + 1) * width, 0, splits, false, load.bytes / load.tasks);
      var split = new Split(List.of(), List.of(slice), 1, 1, null);
      var run = new RunId(stage, new Range(task, task + 1));
      subject.send(new ToWorker.RunTask(++lastTask, run, List.of(split), 0, false));
    }
  }

  private static double cpuS(String threadNames) {
    return Thread.getAllStackTraces().keySet().stream()
        .filter(thread -> thread.getName().matches(threadNames))
        .mapToDouble(
            thread -> ManagementFactory.getThreadMXBean().getThreadCpuTime(thread.threadId()) / 1e9)
        .sum();
  }

  @Override
  public StageSummary run(
      Command.Work work,
      TaskContext context,
      Inputs inputs,
      BlockSink output,
      TaskSlots slots,
      Consumer<KeySketch> keys) {
    Slice slice = work.splits().getFirst().slices().getFirst();
    for (int bucket = slice.fromBucket(); bucket < slice.toBucket(); bucket++) {
      try (BlockSource blocks = inputs.open(slice.withBuckets(bucket, bucket + 1))) {
        for (ByteBuffer next; (next = blocks.next()) != null; ) {
          bytesRead.add(next.remaining());
        }
      }
    }
    return EMPTY;
  }

  @Override
  public void prefetch(Command.Work work) {}

  @Override
  public void release(String job) {}

  @Override
  public void close() {
    pool.close();
    serving.close();
    reading.close();
    holders.forEach(holder -> holder.store.close());
  }
}
