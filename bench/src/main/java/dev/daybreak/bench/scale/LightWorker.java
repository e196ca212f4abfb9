package dev.daybreak.bench.scale;

import dev.daybreak.bench.scale.MadeUpSummaries.Run;
import dev.daybreak.plan.stage.Sink;
import dev.daybreak.plan.stage.Split;
import dev.daybreak.plan.stage.StageSummary;
import dev.daybreak.protocol.Peer;
import dev.daybreak.protocol.Range;
import dev.daybreak.protocol.RunId;
import dev.daybreak.protocol.StageId;
import dev.daybreak.protocol.ToLeader;
import dev.daybreak.protocol.ToWorker;
import dev.daybreak.storage.store.ObjectStore;
import dev.daybreak.wire.Transport;
import dev.daybreak.worker.LeaderLinks;
import dev.daybreak.worker.control.Command;
import dev.daybreak.worker.control.Event;
import dev.daybreak.worker.control.WorkerControl;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;

/**
 * The real control logic on real links, with no engine and no blocks. A task takes its time on a
 * timer, and its summary is made up. Workers ask each other for summaries within this process.
 */
final class LightWorker {
  private static final long MEMORY_BYTES = 16L << 30;

  /**
   * What all light workers share.
   *
   * @param sleeps whether a task takes as long as its splits are said to cost, or no time
   * @param chores makes and merges summaries
   * @param workers by name
   */
  record World(
      Transport transport,
      ObjectStore store,
      int slots,
      boolean sleeps,
      Executor chores,
      Map<String, LightWorker> workers) {}

  /** What all light workers have done. */
  static final class Totals {
    final LongAdder tasks = new LongAdder();
    final LongAdder splits = new LongAdder();
    final LongAdder messages = new LongAdder();
    final LongAdder summaries = new LongAdder();
    final LongAdder falseSilences = new LongAdder();
    final LongAdder sessions = new LongAdder();
    volatile long termOfLastOrder;
  }

  private final String name;
  private final World world;
  private final Totals totals;
  private final WorkerControl control;
  private final LeaderLinks links = new LeaderLinks(this::post);
  private final Deque<Event> events = new ArrayDeque<>();
  private final Map<Long, Run> files = new HashMap<>();
  private long term;
  private boolean lost;

  LightWorker(String name, World world, Totals totals) {
    this.name = name;
    this.world = world;
    this.totals = totals;
    Peer peer = new Peer(name, "127.0.0.1", 0);
    control =
        new WorkerControl(
            new WorkerControl.Identity(peer, 1, world.slots, MEMORY_BYTES, Long.MAX_VALUE));
  }

  void connect(List<InetSocketAddress> coordinators) {
    coordinators.forEach(at -> world.transport.keepConnected(name, at, ToWorker.class, links));
  }

  synchronized boolean isEmpty() {
    return lost || (control.isEmpty() && files.isEmpty());
  }

  /** It falls silent for good, as a machine does that has lost its power. */
  synchronized void lose() {
    lost = true;
  }

  private synchronized void post(Event event) {
    if (lost) {
      return;
    }
    events.add(event instanceof Event.Received received ? observe(received) : event);
    while (!events.isEmpty()) {
      control.step(events.remove()).forEach(this::execute);
    }
  }

  /** Counts a message, and takes out slices and holders, so that no task gathers anything. */
  private Event observe(Event.Received received) {
    totals.messages.increment();
    if (received.message() instanceof ToWorker.Lead lead) {
      totals.falseSilences.add(lead.term() == term ? 1 : 0);
      term = lead.term();
      totals.sessions.increment();
    }
    if (received.message() instanceof ToWorker.Holders holders) {
      return new Event.Received(received.link(), new ToWorker.Holders(holders.stage(), List.of()));
    }
    if (!(received.message() instanceof ToWorker.RunTask task)) {
      return received;
    }
    if (term > totals.termOfLastOrder) {
      totals.termOfLastOrder = term;
    }
    List<Split> splits =
        task.splits().stream()
            .map(split -> new Split(List.of(), List.of(), 1, split.costMicros(), null))
            .toList();
    return new Event.Received(
        received.link(),
        new ToWorker.RunTask(
            task.task(), task.run(), splits, task.priority(), task.alone(), task.kind()));
  }

  private void execute(Command command) {
    switch (command) {
      case Command.Send send -> {
        totals.messages.increment();
        totals.summaries.add(send.message() instanceof ToLeader.Summarized ? 1 : 0);
        links.send(send);
      }
      case Command.Start start -> start(start);
      case Command.Summarize(long request, List<Long> ids, int samples) -> {
        List<Run> runs = ids.stream().map(id -> Objects.requireNonNull(files.get(id))).toList();
        chore(() -> new Event.Summarized(request, MadeUpSummaries.of(runs, samples)));
      }
      case Command.AskSummary ask -> chore(() -> askPeer(ask));
      case Command.MergeSummaries merge -> chore(merge::answer);
      case Command.Delete(long file) -> files.remove(file);
      case Command.ListRuns list -> events.add(new Event.Listed(list.request(), List.of()));
      case Command.Fetch fetch -> events.add(new Event.FetchFailed(fetch.file()));
      case Command.Copy copy -> events.add(new Event.FetchFailed(copy.file()));
      case Command.Probe(ToWorker.Probe order) ->
          events.add(new Event.Probed(new ToLeader.Probed(order.request(), 0, 0)));
      case Command.Fold fold -> events.add(new Event.FoldFailed(fold.file()));
      case Command.Cancel _,
          Command.SetPriority _,
          Command.Disconnect _,
          Command.Prefetch _,
          Command.YieldStore _,
          Command.ReleaseJob _,
          Command.Stop _ -> {}
    }
  }

  private void start(Command.Start start) {
    long micros =
        world.sleeps ? start.work().splits().stream().mapToLong(Split::costMicros).sum() : 0;
    if (start.work().program().sink() instanceof Sink.Upload upload
        && upload.target() instanceof Sink.Target target) {
      Thread.startVirtualThread(() -> post(seal(start, 0, List.of(upload(target)))));
    } else if (micros == 0) {
      events.add(seal(start, 0, List.of()));
    } else {
      Runnable finish = () -> post(seal(start, micros, List.of()));
      var _ = world.transport.executor().schedule(finish, micros, TimeUnit.MICROSECONDS);
    }
  }

  private StageSummary.Result upload(Sink.Target target) {
    List<ByteBuffer> content = List.of(ByteBuffer.wrap(new byte[] {'\n'}));
    return new StageSummary.Result(
        0, 1, world.store.uploadPart(target.url(), target.uploadId(), 1, content));
  }

  private synchronized Event seal(
      Command.Start start, long micros, List<StageSummary.Result> results) {
    Command.Work work = start.work();
    int splits = work.splits().size();
    int buckets = work.program().sink().buckets();
    files.put(start.file(), new Run(buckets, work.run().range(), results));
    totals.tasks.increment();
    totals.splits.add(splits);
    // The leader learns what splits cost, and would cut tasks that take no time differently.
    long reported = Math.max(micros, work.splits().stream().mapToLong(Split::costMicros).sum());
    return new Event.TaskSealed(work.task(), splits, reported, 0);
  }

  private void chore(Supplier<Event> work) {
    world.chores.execute(() -> post(work.get()));
  }

  private Event askPeer(Command.AskSummary ask) {
    LightWorker peer = Objects.requireNonNull(world.workers.get(ask.share().holder().name()));
    List<Run> runs = peer.offered(ask.stage(), ask.share().ranges());
    return runs.size() < ask.share().ranges().size()
        ? new Event.SummaryRefused(ask.request())
        : new Event.Summarized(ask.request(), MadeUpSummaries.of(runs, ask.share().samples()));
  }

  private synchronized List<Run> offered(StageId stage, List<Range> ranges) {
    return lost
        ? List.of()
        : ranges.stream()
            .flatMapToLong(range -> control.fileOf(new RunId(stage, range)).stream())
            .mapToObj(file -> Objects.requireNonNull(files.get(file)))
            .toList();
  }
}
