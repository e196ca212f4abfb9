package dev.daybreak.scheduler;

import static dev.daybreak.scheduler.core.Micros.MILLI;
import static dev.daybreak.scheduler.core.Micros.SECOND;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.Node;
import dev.daybreak.plan.OutputFormat;
import dev.daybreak.plan.stage.PackedSummary;
import dev.daybreak.plan.stage.Program;
import dev.daybreak.plan.stage.Sink;
import dev.daybreak.plan.stage.Slice;
import dev.daybreak.plan.stage.Split;
import dev.daybreak.plan.stage.Stage;
import dev.daybreak.plan.stage.StageSummary;
import dev.daybreak.protocol.Peer;
import dev.daybreak.protocol.Range;
import dev.daybreak.protocol.RunId;
import dev.daybreak.protocol.StageId;
import dev.daybreak.protocol.ToLeader;
import dev.daybreak.protocol.ToWorker;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.function.ToLongBiFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A scheduler with workers that do only what a test tells them, but answer pings and summaries. */
final class Rig {
  static final long SPLIT_MICROS = SECOND;
  private static final Node NOTHING = new Node.Values(List.of(), List.of());

  /** A task that a worker holds. */
  record Held(String worker, ToWorker.RunTask order) {
    int stage() {
      return order.run().stage().stage();
    }

    String job() {
      return order.run().stage().job();
    }

    Range range() {
      return order.run().range();
    }
  }

  final List<Held> tasks = new ArrayList<>();
  final List<Held> finished = new ArrayList<>();
  final List<Command> commands = new ArrayList<>();
  final Map<String, List<ToWorker>> received = new TreeMap<>();
  final Map<String, Set<RunId>> disks = new TreeMap<>();
  final Map<String, String> racks = new HashMap<>();
  final Set<String> spot = new HashSet<>();
  final Set<String> silent = new HashSet<>();
  final Set<String> hungDisks = new HashSet<>();
  final Set<Long> started = new HashSet<>();
  ToLeader.Disk disk = new ToLeader.Disk(0, 1L << 40);

  /** What a probe shows, by its reader and its holder. */
  ToLongBiFunction<String, String> probedSpeeds = (_, _) -> 1L << 30;

  boolean linksStalled;
  Scheduler scheduler;
  long now;
  int poolSize;

  private final Tuning tuning;
  private final int slots;
  private final Map<String, Long> incarnations = new HashMap<>();
  private long term = 1;

  Rig(int workers, int slots) {
    this(workers, slots, Tuning.DEFAULT.withLossRate(0));
  }

  Rig(int workers, int slots, Tuning tuning) {
    this.tuning = tuning;
    this.slots = slots;
    scheduler = new Scheduler(term, tuning, now);
    IntStream.range(0, workers).forEach(i -> start("w" + i));
    pass(SECOND);
  }

  static Stage scan(int id, int splits) {
    return stage(id, splits, _ -> List.of());
  }

  /** A stage that uploads one part. */
  static Stage upload() {
    return upload(1, false);
  }

  static Stage upload(int parts, boolean encoded) {
    var layout = new Sink.Layout(OutputFormat.CSV, List.of(), List.of());
    var program = new Program(NOTHING, new Sink.Upload(layout, encoded, null), Map.of());
    return new Stage(0, "", program, scan(0, parts).splits(), 1, 0);
  }

  /** A stage in which split i reads bucket i of all of another. */
  static Stage shuffle(int id, int splits, Stage input) {
    int producers = input.splits().size();
    return stage(
        id, splits, i -> List.of(new Slice(0, input.id(), i, i + 1, 0, producers, false, 1)));
  }

  static Stage stage(int id, int splits, IntFunction<List<Slice>> slices) {
    List<Split> work =
        IntStream.range(0, splits)
            .mapToObj(i -> new Split(List.of(), slices.apply(i), 1, SPLIT_MICROS, null))
            .toList();
    return withSplits(id, work, 1);
  }

  static Stage withSplits(int id, List<Split> splits, int maxRange) {
    return new Stage(
        id, "", new Program(NOTHING, new Sink.Hash(List.of(), 64), Map.of()), splits, maxRange, 0);
  }

  /** Adds stages, of which only the last is wanted. */
  static Event.StagesAdded stages(String job, Stage... stages) {
    return new Event.StagesAdded(
        job,
        Stream.of(stages).map(stage -> new Event.LoggedStage(stage, "digest")).toList(),
        List.of(stages[stages.length - 1].id()),
        0);
  }

  void submit(String job, Stage first) {
    tell(new Event.JobAdded(job, "team", null, false), stages(job, first));
  }

  void start(String worker) {
    incarnations.merge(worker, 1L, Long::sum);
    disks.putIfAbsent(worker, new LinkedHashSet<>());
    tell(new Event.WorkerConnected(worker));
  }

  /** Kills a worker's process, and leaves its disk. */
  void kill(String worker) {
    tasks.removeIf(task -> task.worker.equals(worker));
    tell(new Event.WorkerDisconnected(worker));
  }

  /** The worker crashes, and says so on a new link. */
  void crash(String worker) {
    tasks.removeIf(task -> task.worker.equals(worker));
    silent.add(worker);
    tell(new Event.WorkerDisconnected(worker), new Event.WorkerConnected(worker));
    say(worker, new ToLeader.Crashed("no heap"));
    tell(new Event.WorkerDisconnected(worker));
    silent.remove(worker);
  }

  void replaceLeader(Event... jobs) {
    scheduler = new Scheduler(++term, tuning, now);
    tell(jobs);
  }

  void pass(long micros) {
    for (long end = now + micros; now < end; ) {
      now += 100 * MILLI;
      tell();
    }
  }

  void say(String worker, ToLeader message) {
    tell(new Event.Received(worker, message));
  }

  void begin(Held task) {
    started.add(task.order.task());
    say(task.worker, new ToLeader.TaskStarted(task.order.task()));
  }

  void finish(Held task) {
    finish(task, 1000);
  }

  void finish(Held task, long bytes) {
    tasks.remove(task);
    finished.add(task);
    disks.get(task.worker).add(task.order.run());
    long micros = task.order.splits().stream().mapToLong(Split::costMicros).sum();
    say(task.worker, new ToLeader.TaskFinished(task.order.task(), micros, 0, bytes));
  }

  void fail(Held task, ErrorCode code) {
    fail(task, code, "the cause");
  }

  void fail(Held task, ErrorCode code, String message) {
    tasks.remove(task);
    say(task.worker, new ToLeader.TaskFailed(task.order.task(), code, message, 1));
  }

  void complain(Held task, int stage, Range lacked, String... unreachable) {
    StageId id = new StageId(task.job(), stage, "digest");
    say(
        task.worker,
        new ToLeader.InputsMissing(task.order.task(), id, List.of(lacked), List.of(unreachable)));
  }

  /** Finishes tasks, oldest first, for as long as there is one that passes the test. */
  void finishWhile(Predicate<Held> wanted) {
    Optional<Held> next = tasks.stream().filter(wanted).findFirst();
    while (next.isPresent()) {
      finish(next.get());
      next = tasks.stream().filter(wanted).findFirst();
    }
  }

  /** Every 100 ms for so long, acts on each task that is held. */
  void forEachTask(int seconds, Consumer<Held> action) {
    for (int step = 0; step < 10 * seconds; step++) {
      List.copyOf(tasks).stream().filter(tasks::contains).forEach(action);
      pass(100 * MILLI);
    }
  }

  /** Fails the task for a disk that these jobs fill. */
  void refuse(Held task, Map<String, Long> bytes) {
    say(task.worker, new ToLeader.DiskFull(bytes));
    fail(task, ErrorCode.DISK_FULL);
  }

  void finishAll() {
    finishWhile(_ -> true);
  }

  List<Held> on(String worker) {
    return tasks.stream().filter(task -> task.worker.equals(worker)).toList();
  }

  <T> List<T> commands(Class<T> type) {
    return commands.stream().filter(type::isInstance).map(type::cast).toList();
  }

  <T> List<T> sent(String worker, Class<T> type) {
    return received.getOrDefault(worker, List.of()).stream()
        .filter(type::isInstance)
        .map(type::cast)
        .toList();
  }

  PoolView.State stateOf(String worker) {
    return scheduler.pool().workers().stream()
        .filter(view -> view.peer().name().equals(worker))
        .findAny()
        .orElseThrow()
        .state();
  }

  void tell(Event... events) {
    List<Event> next = List.of(events);
    do {
      List<Event> answers = new ArrayList<>();
      for (Command command : scheduler.step(now, next)) {
        commands.add(command);
        if (command instanceof Command.PollLinks && !linksStalled) {
          answers.add(new Event.LinksPolled());
        }
        if (command instanceof Command.Send(String worker, List<ToWorker> messages)
            && !silent.contains(worker)) {
          received.computeIfAbsent(worker, _ -> new ArrayList<>()).addAll(messages);
          messages.forEach(
              m -> obey(worker, m, answer -> answers.add(new Event.Received(worker, answer))));
        }
      }
      next = answers;
    } while (!next.isEmpty());
  }

  private void obey(String worker, ToWorker message, Consumer<ToLeader> answer) {
    switch (message) {
      case ToWorker.Lead _ -> answer.accept(inventory(worker));
      case ToWorker.Ping ping -> {
        poolSize = ping.poolSize();
        answer.accept(new ToLeader.Heartbeat(ping.number(), disk));
      }
      case ToWorker.RunTask order -> tasks.add(new Held(worker, order));
      case ToWorker.TakeBack(long task) when !started.contains(task) -> giveBack(task, answer);
      case ToWorker.CancelTask(long task) -> giveBack(task, answer);
      case ToWorker.Summarize order when !hungDisks.contains(worker) -> {
        List<Range> ranges = new ArrayList<>(order.ranges());
        List<String> without = new ArrayList<>();
        for (ToWorker.Summarize.Share share : order.others()) {
          String peer = share.holder().name();
          if (silent.contains(peer) || hungDisks.contains(peer)) {
            without.add(peer);
          } else {
            ranges.addAll(share.ranges());
          }
        }
        answer.accept(new ToLeader.Summarized(order.request(), summaryOf(ranges), without));
      }
      case ToWorker.CopyRuns order -> {
        disks.get(worker).addAll(order.runs());
        answer.accept(new ToLeader.RunsCopied(order.request(), order.runs()));
      }
      case ToWorker.Probe order -> {
        long speed = probedSpeeds.applyAsLong(worker, order.from().name());
        answer.accept(new ToLeader.Probed(order.request(), speed, speed));
      }
      case ToWorker.DropRuns(List<RunId> runs) -> runs.forEach(disks.get(worker)::remove);
      case ToWorker.DropJob(String job) -> {
        disks.get(worker).removeIf(run -> run.stage().job().equals(job));
        tasks.removeIf(task -> task.worker.equals(worker) && task.job().equals(job));
      }
      default -> {}
    }
  }

  /** It counts one row for each split. */
  static PackedSummary summaryOf(List<Range> ranges) {
    long splits = ranges.stream().mapToLong(Range::size).sum();
    return PackedSummary.of(StageSummary.of(new long[] {splits}, new long[1]), 1);
  }

  private void giveBack(long id, Consumer<ToLeader> answer) {
    if (tasks.removeIf(task -> task.order.task() == id)) {
      answer.accept(new ToLeader.TaskReturned(id, 0));
    }
  }

  ToLeader.Register inventory(String worker) {
    Set<RunId> runs = disks.get(worker);
    return new ToLeader.Register(
        new Peer(worker, worker, 1, racks.get(worker), spot.contains(worker)),
        incarnations.get(worker),
        slots,
        1L << 30,
        disk,
        poolSize,
        runs.stream().map(run -> run.stage().job()).distinct().toList(),
        runs.stream()
            .map(
                run ->
                    new ToLeader.HeldRuns(
                        run.stage(), List.of(new ToLeader.HeldRun(run.range(), 1000))))
            .toList(),
        on(worker).stream()
            .map(
                t ->
                    new ToLeader.HeldTask(
                        t.order.task(),
                        t.order.run(),
                        started.contains(t.order.task()),
                        t.order.kind()))
            .toList(),
        on(worker).stream().map(task -> task.order.run().stage()).distinct().toList());
  }
}
