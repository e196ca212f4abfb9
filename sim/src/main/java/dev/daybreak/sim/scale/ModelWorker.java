package dev.daybreak.sim.scale;

import static dev.daybreak.sim.Timeline.MILLI;
import static dev.daybreak.sim.Timeline.SECOND;
import static java.util.Objects.requireNonNull;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.stage.StageSummary;
import dev.daybreak.protocol.Peer;
import dev.daybreak.protocol.Priorities;
import dev.daybreak.protocol.Range;
import dev.daybreak.protocol.RunId;
import dev.daybreak.protocol.StageId;
import dev.daybreak.protocol.ToLeader;
import dev.daybreak.protocol.ToWorker;
import dev.daybreak.scheduler.Tuning;
import dev.daybreak.sim.Timeline;
import dev.daybreak.sim.scale.JobSpec.Input;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A worker reduced to its queues: slots, cores, a link each way, a disk, and the runs that it
 * holds. It speaks the real protocol, but a task's fetches are one {@link ModelTransfer}.
 */
final class ModelWorker {
  private static final long TASK_OVERHEAD = MILLI;
  private static final long BUCKET_BYTES = 3;
  private static final long SAMPLE_BYTES = 20;
  private static final long SAMPLES_PER_RUN = 256;

  private static final class Task {
    final ToWorker.RunTask order;
    final ModelStage stage;
    int priority;
    boolean gathered;
    boolean lacking;
    boolean started;

    /** The time of a core that it still needed when it last took a slot. */
    double neededMicros;

    ModelCores.@Nullable Work work;
    long heldMicros;
    long tookSlotAt;

    /** Its latest: a fetch of its inputs, the reading back of those, or an upload. */
    ModelTransfer transfer;

    /** For each input, the part that it has yet to fetch. */
    final Map<Input, Double> unfetched = new LinkedHashMap<>();

    final ModelDisk.Holding fetched;

    Task(ToWorker.RunTask order, ModelStage stage, ModelWorker worker) {
      transfer = new ModelTransfer(worker.pool, worker, Priorities.isUrgent(order.priority()));
      fetched = new ModelDisk.Holding(worker, null);
      this.order = order;
      this.priority = order.priority();
      this.stage = stage;
      stage.job.inputs(stage.number).forEach(input -> unfetched.put(input, 1.0));
    }

    double bytesOf(Input input) {
      return (double) input.bytes() * range().size() / stage.spec.splits();
    }

    Range range() {
      return order.run().range();
    }
  }

  final Peer peer;
  final int place;

  /** Whether a grey fault strikes its place at any time. */
  final boolean mayAil;

  final ModelHealth health;
  final ModelQueue receiving;
  final ModelQueue sending;
  final ModelDisk disk;
  final ModelTraffic traffic;
  boolean alive = true;
  private final ModelPool pool;
  private final Timeline time;
  private final Scenario scenario;
  private final Hardware hardware;
  private final ModelCores cores;
  private final Map<Long, Task> tasks = new LinkedHashMap<>();
  private final Map<StageId, Set<Range>> runs = new LinkedHashMap<>();
  private final Set<Task> inSlots = new LinkedHashSet<>();
  private final Set<ModelTransfer> copies = new LinkedHashSet<>();

  /**
   * The holders of each stage that the leader has named, and that have not failed since. To save
   * memory this has only those that {@link #mayAil}, and any other is asked whether named or not.
   */
  private final Map<StageId, Set<ModelWorker>> named = new LinkedHashMap<>();

  /** Those that have failed, until they are named again. */
  private final Map<StageId, Set<String>> unreachable = new LinkedHashMap<>();

  private int poolSize;

  ModelWorker(ModelPool pool, String name, int place) {
    this.pool = pool;
    time = pool.time;
    scenario = pool.scenario;
    hardware = scenario.hardware();
    cores = new ModelCores(time, hardware.cpu().at(place));
    receiving = new ModelQueue(time);
    sending = new ModelQueue(time);
    traffic = new ModelTraffic(time);
    disk = new ModelDisk(pool, traffic);
    peer = new Peer(name, name, 1, "r" + place / Scenario.RACK_SIZE);
    this.place = place;
    mayAil = scenario.greyFaults().stream().anyMatch(fault -> fault.strikesWorker(place));
    health = new ModelHealth(time, cores, hardware.linkRate());
  }

  void receive(ToWorker message) {
    switch (message) {
      case ToWorker.Linked _,
          ToWorker.KnownPeers _,
          ToWorker.Numbered _,
          ToWorker.ReadFooters _,
          ToWorker.Peers _,
          ToWorker.YieldStore _,
          ToWorker.Own _,
          ToWorker.TakeIn _,
          ToWorker.Disown _ -> {}
      case ToWorker.Lead _ -> register();
      case ToWorker.Ping ping -> {
        poolSize = ping.poolSize();
        tell(new ToLeader.Heartbeat(ping.number(), disk.report()));
        traffic.take(health.sending.isOn()).ifPresent(this::tell);
        tellWhomTasksAwait();
        if (health.runShare < 1) {
          tell(new ToLeader.Stopped((long) ((1 - health.runShare) * Tuning.PING_MICROS)));
        }
      }
      case ToWorker.RunTask order -> accept(order);
      case ToWorker.Holders told -> {
        learn(told);
        gatherWhatLacked();
      }
      case ToWorker.PeersLost(List<String> lost) ->
          lost.forEach(name -> forgetHolder(pool.worker(name)));
      case ToWorker.SetPriority(long id, int priority) -> {
        if (tasks.get(id) instanceof Task task) {
          task.priority = priority;
          startWhatFits();
        }
      }
      case ToWorker.TakeBack(long id) -> giveBack(id, false);
      case ToWorker.CancelTask(long id) -> giveBack(id, true);
      case ToWorker.Summarize order -> summarize(order);
      case ToWorker.CopyRuns order -> copy(order);
      case ToWorker.Probe order -> probe(order);
      case ToWorker.DropRuns(List<RunId> dropped) -> dropped.forEach(this::drop);
      case ToWorker.DropJob(String job) -> dropJob(job);
      case ToWorker.DefineStage _, ToWorker.MayStop _ -> {}
    }
  }

  private void tellWhomTasksAwait() {
    List<List<String>> waits =
        tasks.values().stream()
            .filter(
                task ->
                    !task.started
                        && !task.gathered
                        && time.now() - task.transfer.since >= Tuning.PING_MICROS)
            .map(task -> task.transfer.awaitedHolders())
            .filter(holders -> !holders.isEmpty())
            .toList();
    if (!waits.isEmpty()) {
      boolean many = waits.getFirst().size() > ToLeader.Awaiting.MOST_HOLDERS;
      tell(
          new ToLeader.Awaiting(
              Math.min(scenario.slots(), waits.size()), many ? List.of() : waits.getFirst()));
    }
  }

  private void tell(ToLeader message) {
    pool.leader.receive(peer.name(), message, 0);
  }

  /** The answer is empty, and is charged as a real one of a sampled stage. */
  private void summarize(ToWorker.Summarize order) {
    long samples =
        samples(order.ranges(), order.samples())
            + order.others().stream()
                .mapToLong(each -> samples(each.ranges(), each.samples()))
                .sum();
    var answer =
        new ToLeader.Summarized(order.request(), StageSummary.of(new long[0], new long[0]));
    pool.leader.receive(
        peer.name(), answer, BUCKET_BYTES * JobSpec.BUCKETS + SAMPLE_BYTES * samples);
  }

  private static long samples(List<Range> runs, int quota) {
    return Math.min(quota, SAMPLES_PER_RUN * runs.size());
  }

  private void after(long micros, Runnable action) {
    time.after(micros, ifAlive(action));
  }

  private Runnable ifAlive(Runnable action) {
    return () -> {
      if (alive) {
        action.run();
      }
    };
  }

  private void register() {
    List<ToLeader.HeldRuns> held = new ArrayList<>();
    runs.forEach(
        (id, ranges) ->
            held.add(
                new ToLeader.HeldRuns(
                    id,
                    ranges.stream()
                        .map(r -> new ToLeader.HeldRun(r, pool.stage(id).bytes(r)))
                        .toList())));
    List<ToLeader.HeldTask> underWay =
        tasks.values().stream()
            .map(t -> new ToLeader.HeldTask(t.order.task(), t.order.run(), t.started))
            .toList();
    List<String> jobs = runs.keySet().stream().map(StageId::job).distinct().toList();
    tell(
        new ToLeader.Register(
            peer,
            1,
            scenario.slots(),
            hardware.poolBytes(),
            disk.report(),
            poolSize,
            jobs,
            held,
            underWay,
            List.of()));
    tell(new ToLeader.Cores(hardware.cpu().cores()));
    gatherWhatLacked();
  }

  private void accept(ToWorker.RunTask order) {
    Task task = new Task(order, pool.stage(order.run().stage()), this);
    tasks.put(order.task(), task);
    ModelTransfer transfer = task.transfer;
    long scanned = task.stage.spec.splitScanBytes() * task.range().size();
    transfer.download(Long.hashCode(order.task()), (double) scanned);
    gather(task, transfer);
  }

  private ModelTransfer transferFor(Task task) {
    task.transfer = new ModelTransfer(pool, this, Priorities.isUrgent(task.priority));
    return task.transfer;
  }

  private void learn(ToWorker.Holders told) {
    if (scenario.greyFaults().isEmpty()) {
      return;
    }
    for (Peer each : told.holders()) {
      ModelWorker holder = pool.worker(each.name());
      if (holder.mayAil) {
        named.computeIfAbsent(told.stage(), _ -> new LinkedHashSet<>()).add(holder);
        unreachable(told.stage()).remove(each.name());
      }
    }
  }

  private Set<String> unreachable(StageId stage) {
    return unreachable.computeIfAbsent(stage, _ -> new LinkedHashSet<>());
  }

  boolean asks(ModelWorker holder, StageId stage) {
    return !holder.mayAil || holder == this || named.getOrDefault(stage, Set.of()).contains(holder);
  }

  boolean asksAllOf(ModelStage stage) {
    return scenario.greyFaults().isEmpty()
        || stage.holdings.keySet().stream().allMatch(holder -> asks(holder, stage.id));
  }

  void stopAsking(ModelWorker holder, StageId stage) {
    if (named.get(stage) instanceof Set<ModelWorker> holders && holders.remove(holder)) {
      unreachable(stage).add(holder.peer.name());
    }
  }

  private void forgetHolder(ModelWorker holder) {
    named.values().forEach(holders -> holders.remove(holder));
    giveUpOn(holder);
  }

  /** Fails the fetches from it that a grey fault is holding up. */
  void giveUpOn(ModelWorker holder) {
    if (holder.mayAil || mayAil) {
      transfers().forEach(transfer -> transfer.giveUpOn(holder));
    }
  }

  private List<ModelTransfer> transfers() {
    return Stream.concat(tasks.values().stream().map(task -> task.transfer), copies.stream())
        .toList();
  }

  private void gatherWhatLacked() {
    tasks.values().stream()
        .filter(task -> task.lacking)
        .toList()
        .forEach(task -> gather(task, transferFor(task)));
  }

  private void gather(Task task, ModelTransfer transfer) {
    task.lacking = false;
    ModelStage stage = task.stage;
    task.unfetched.replaceAll(
        (input, part) -> {
          ModelStage from = pool.stage(stage.job, input.stage());
          Range read = stage.job.producers(stage.number, task.range(), input);
          double lost = Math.min(part, partOf(from.gaps(read, this), read));
          double bytes = (part - lost) * task.bytesOf(input);
          if (input.inPlace()) {
            transfer.fromHolders(from, read, bytes);
          } else {
            transfer.fromAll(from, bytes);
          }
          return lost;
        });
    await(transfer, () -> gathered(task, transfer));
  }

  /** What is lost before the fetch ends is taken to be still unfetched. */
  private void gathered(Task task, ModelTransfer transfer) {
    if (!tasks.containsKey(task.order.task())) {
      return;
    }
    if (!disk.hasRoomFor(transfer.peerBytes())) {
      failForRoom(task, transfer.peerBytes());
      return;
    }
    disk.addFetched(task.fetched, transfer.peerBytes());
    boolean othersHaveIt = false;
    for (Input input : List.copyOf(task.unfetched.keySet())) {
      ModelStage from = pool.stage(task.stage.job, input.stage());
      Range read = task.stage.job.producers(task.stage.number, task.range(), input);
      List<Range> gaps = from.gaps(read, this);
      double failedBytes =
          transfer.failed.stream()
              .filter(fetch -> fetch.stage() == from)
              .mapToDouble(ModelTransfer.Fetch::bytes)
              .sum();
      double unfetched =
          task.unfetched.getOrDefault(input, 0.0)
              + (failedBytes == 0 ? 0 : failedBytes / task.bytesOf(input));
      if (!gaps.isEmpty()) {
        task.unfetched.put(input, Math.max(unfetched, partOf(gaps, read)));
        List<String> silent = new ArrayList<>(from.deadHolders);
        silent.addAll(unreachable.getOrDefault(from.id, Set.of()));
        tell(new ToLeader.InputsMissing(task.order.task(), from.id, gaps, silent));
      } else if (failedBytes > 0) {
        task.unfetched.put(input, unfetched);
        othersHaveIt = true;
      } else {
        task.unfetched.remove(input);
      }
    }
    if (othersHaveIt) {
      gather(task, transferFor(task));
      return;
    }
    task.gathered = task.unfetched.isEmpty();
    task.lacking = !task.gathered;
    startWhatFits();
  }

  private void failForRoom(Task task, double refusedBytes) {
    Map<String, Long> byJob = new TreeMap<>(Map.of(task.stage.id.job(), (long) refusedBytes));
    runs.forEach(
        (id, held) ->
            held.forEach(run -> byJob.merge(id.job(), pool.stage(id).bytes(run), Long::sum)));
    tasks.values().forEach(t -> byJob.merge(t.stage.id.job(), (long) t.fetched.bytes, Long::sum));
    remove(task);
    tell(new ToLeader.DiskFull(byJob));
    tell(
        new ToLeader.TaskFailed(
            task.order.task(), ErrorCode.DISK_FULL, "The disk is full.", task.heldMicros));
    startWhatFits();
  }

  private static double partOf(List<Range> gaps, Range all) {
    return gaps.stream().mapToDouble(Range::size).sum() / all.size();
  }

  private void startWhatFits() {
    while (true) {
      Task best = null;
      for (Task task : tasks.values()) {
        if (task.gathered && !inSlots.contains(task) && (best == null || precedes(task, best))) {
          best = task;
        }
      }
      if (best == null || (inSlots.size() == scenario.slots() && !pauseOneFor(best))) {
        return;
      }
      takeSlot(best);
    }
  }

  /** A paused task goes on before any but an urgent one starts. */
  private static boolean precedes(Task task, Task other) {
    if (task.started == other.started) {
      return task.priority < other.priority;
    }
    return task.started
        ? !Priorities.displaces(other.priority, task.priority)
        : Priorities.displaces(task.priority, other.priority);
  }

  private boolean pauseOneFor(Task urgent) {
    if (!Priorities.isUrgent(urgent.priority)) {
      return false;
    }
    Task last = Collections.max(inSlots, Comparator.comparingInt(task -> task.priority));
    boolean displaces = Priorities.displaces(urgent.priority, last.priority);
    if (displaces) {
      leaveSlot(last);
      tell(new ToLeader.TaskPaused(last.order.task(), true));
    }
    return displaces;
  }

  private void takeSlot(Task task) {
    if (task.started) {
      tell(new ToLeader.TaskPaused(task.order.task(), false));
    }
    if (!task.started) {
      start(task);
    }
    inSlots.add(task);
    task.tookSlotAt = time.now();
    task.work =
        spend(
            task.neededMicros,
            !Priorities.isOfShortJob(task.priority),
            () -> task.transfer.afterLegs(() -> computed(task)));
  }

  private void leaveSlot(Task task) {
    if (inSlots.remove(task)) {
      task.heldMicros += time.now() - task.tookSlotAt;
      task.neededMicros = cores.stop(requireNonNull(task.work));
    }
  }

  private void start(Task task) {
    task.started = true;
    tell(new ToLeader.TaskStarted(task.order.task()));
    transferFor(task).readBack(task.fetched);
    ModelStage stage = task.stage;
    Range range = task.range();
    double micros = TASK_OVERHEAD;
    for (int split = range.start(); split < range.end(); split++) {
      micros += stage.spec.micros(split) * scenario.luck(stage.job.id(), stage.number, split);
    }
    task.neededMicros = micros * hardware.cpu().runtime();
    pool.tally.cpuMicros += task.neededMicros;
  }

  /** A task keeps its slot while it waits for the disk, but not while it waits for the store. */
  private void computed(Task task) {
    task.gathered = false;
    long diskMicros =
        Math.max(
            disk.microsUntilRoom(), task.transfer.since + task.transfer.waitMicros() - time.now());
    long uploaded = task.stage.spec.splitUploadBytes() * task.range().size();
    if (uploaded > 0) {
      leaveSlot(task);
      ModelTransfer transfer = transferFor(task);
      transfer.upload(task.stage.job.id().hashCode(), (double) uploaded);
      await(transfer, () -> finish(task));
      startWhatFits();
    } else if (diskMicros > 0) {
      after(diskMicros, () -> finish(task));
    } else {
      finish(task);
    }
  }

  /** Its bytes are paid for on this worker's cores while they move. */
  private void await(ModelTransfer transfer, Runnable done) {
    Runnable then = () -> transfer.afterLegs(done);
    long arrives = time.now() + transfer.waitMicros();
    pool.tally.cpuMicros += transfer.coreMicros();
    if (transfer.coreMicros() == 0) {
      after(transfer.waitMicros(), then);
    } else {
      spend(transfer.coreMicros(), false, () -> after(arrives - time.now(), then));
    }
  }

  private ModelCores.Work spend(double micros, boolean nicely, Runnable then) {
    return cores.spend(micros, nicely, ifAlive(then));
  }

  private void finish(Task task) {
    if (!tasks.containsKey(task.order.task())) {
      return;
    }
    RunId run = task.order.run();
    if (!disk.hasRoomFor((double) task.stage.bytes(run.range()))) {
      failForRoom(task, (double) task.stage.bytes(run.range()));
      return;
    }
    remove(task);
    hold(run);
    long freshMicros = task.stage.done(run.range());
    if (freshMicros > 0) {
      pool.tally.progress(time.now(), freshMicros);
    }
    pool.tally.tasks++;
    pool.tally.splits += run.range().size();
    tell(
        new ToLeader.TaskFinished(
            task.order.task(), task.heldMicros, 0, task.stage.bytes(run.range())));
    startWhatFits();
  }

  private void remove(Task task) {
    leaveSlot(task);
    task.transfer.cancel();
    disk.remove(task.fetched, task.fetched.bytes);
    tasks.remove(task.order.task());
  }

  private void giveBack(long id, boolean evenIfStarted) {
    Task task = tasks.get(id);
    if (task != null && (evenIfStarted || !task.started)) {
      remove(task);
      tell(new ToLeader.TaskReturned(id, task.heldMicros));
      startWhatFits();
    }
  }

  private void copy(ToWorker.CopyRuns order) {
    ModelWorker from = pool.worker(order.from().name());
    var transfer = new ModelTransfer(pool, this, false);
    for (RunId run : order.runs()) {
      ModelStage stage = pool.stage(run.stage());
      if (stage.holdings.get(from) instanceof ModelDisk.Holding holding) {
        transfer.copy(stage, holding, (double) stage.bytes(run.range()));
      }
    }
    pool.tally.copiedBytes += (long) transfer.peerBytes();
    copies.add(transfer);
    await(
        transfer,
        () -> {
          copies.remove(transfer);
          boolean stored = transfer.failed.isEmpty() && disk.hasRoomFor(transfer.peerBytes());
          List<RunId> copied =
              stored ? order.runs().stream().filter(from::holds).toList() : List.of();
          copied.forEach(this::hold);
          tell(new ToLeader.RunsCopied(order.request(), copied));
        });
  }

  /** It shows what grey faults leave of the hardware. Its bytes hold up no others. */
  private void probe(ToWorker.Probe order) {
    ModelWorker from = pool.worker(order.from().name());
    if (!from.alive || from.health.cutFrom.contains(place)) {
      after(ModelTransfer.SILENCE, () -> tell(new ToLeader.Probed(order.request(), 0, 0)));
      return;
    }
    double diskSpeed = Math.min(hardware.disk().rate(), from.health.diskReads.rate());
    double linkSpeed =
        Math.min(
            hardware.linkRate(), Math.min(from.health.sending.rate(), health.receiving.rate()));
    after(
        (long) (ToWorker.Probe.BYTES * (1 / diskSpeed + 1 / linkSpeed) * SECOND),
        () -> tell(new ToLeader.Probed(order.request(), (long) diskSpeed, (long) linkSpeed)));
  }

  Set<Range> runsOf(StageId stage) {
    return runs.getOrDefault(stage, Set.of());
  }

  boolean holds(RunId run) {
    return alive && runsOf(run.stage()).contains(run.range());
  }

  private void hold(RunId run) {
    if (runs.computeIfAbsent(run.stage(), _ -> new LinkedHashSet<>()).add(run.range())) {
      pool.stage(run.stage()).count(this, run.range(), 1);
      pool.tally.hold(pool.stage(run.stage()).bytes(run.range()));
    }
  }

  private void drop(RunId run) {
    if (holds(run)) {
      requireNonNull(runs.get(run.stage())).remove(run.range());
      pool.stage(run.stage()).count(this, run.range(), -1);
      pool.tally.hold(-pool.stage(run.stage()).bytes(run.range()));
    }
  }

  private void dropJob(String job) {
    runs.keySet().stream().filter(stage -> stage.job().equals(job)).toList().forEach(this::forget);
    tasks.values().stream()
        .filter(task -> task.stage.id.job().equals(job))
        .toList()
        .forEach(task -> giveBack(task.order.task(), true));
  }

  private void forget(StageId id) {
    requireNonNull(runs.remove(id)).forEach(range -> pool.stage(id).count(this, range, -1));
  }

  void die() {
    alive = false;
    transfers().forEach(ModelTransfer::cancel);
    tasks.values().forEach(task -> disk.remove(task.fetched, task.fetched.bytes));
    for (StageId id : List.copyOf(runs.keySet())) {
      pool.stage(id).deadHolders.add(peer.name());
      forget(id);
    }
  }
}
