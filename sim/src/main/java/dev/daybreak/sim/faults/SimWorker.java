package dev.daybreak.sim.faults;

import static dev.daybreak.sim.Timeline.MILLI;
import static dev.daybreak.sim.Timeline.SECOND;
import static java.util.Objects.requireNonNull;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.stage.KeySketch;
import dev.daybreak.plan.stage.PackedSummary;
import dev.daybreak.plan.stage.Sink;
import dev.daybreak.plan.stage.Split;
import dev.daybreak.plan.stage.StageSummary;
import dev.daybreak.protocol.Peer;
import dev.daybreak.protocol.Priorities;
import dev.daybreak.protocol.RunId;
import dev.daybreak.protocol.TaskKind;
import dev.daybreak.protocol.ToLeader;
import dev.daybreak.protocol.ToWorker;
import dev.daybreak.storage.store.StoreException;
import dev.daybreak.worker.control.Command;
import dev.daybreak.worker.control.Event;
import dev.daybreak.worker.control.WorkerControl;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** A worker machine: the real control logic, with a simulated disk, slots and sockets. */
final class SimWorker {
  private static final long RECONNECT = 300 * MILLI;

  /** Every probe finds these, so that combining pays. */
  private static final KeySketch SAME_KEYS = sketchOf(new SplittableRandom(0).longs(100).toArray());

  final String name;
  final int slots;
  final Map<Long, SimFile> disk = new TreeMap<>();
  final Map<Long, Command.Start> running = new LinkedHashMap<>();
  final Map<SimCoordinator, Link> links = new LinkedHashMap<>();
  Life life;
  WorkerControl control;
  boolean powered = true;
  int slowness = 1;
  boolean staleKeys;
  @Nullable ErrorCode diskFault;

  private final World world;
  private final @Nullable String rack;
  private final long diskBytes;
  private final Transfers transfers;
  private final Set<Long> lending = new HashSet<>();

  /** The stand-ins that began in a slot that was lent and free, and give it back on demand. */
  private final Set<Long> inLentSlots = new HashSet<>();

  private boolean crashed;
  private long incarnation;
  private long linksOpened;
  private long newestEpoch;

  SimWorker(World world, String name, @Nullable String rack, int slots, long diskBytes) {
    this.world = world;
    this.name = name;
    this.rack = rack;
    this.slots = slots;
    this.diskBytes = diskBytes;
    transfers = new Transfers(world, this);
    life = new Life(world.time);
    life.end();
    control = newControl();
  }

  private static KeySketch sketchOf(long[] hashes) {
    var sketch = new KeySketch.Builder();
    sketch.add(hashes, hashes.length);
    return sketch.build();
  }

  private WorkerControl newControl() {
    var peer = new Peer(name, name, 1, rack);
    return new WorkerControl(
        new WorkerControl.Identity(peer, ++incarnation, slots, 1L << 30, diskBytes));
  }

  void start() {
    if (life.alive()) {
      return;
    }
    world.trace(name, "starts");
    life = new Life(world.time);
    control = newControl();
    crashed = false;
    powered = true;
    newestEpoch = 0;
    disk.values().removeIf(file -> file.run == null);
    for (Map.Entry<Long, SimFile> entry : List.copyOf(disk.entrySet())) {
      SimFile file = entry.getValue();
      RunId run = new RunId(file.stage, requireNonNull(file.run));
      handle(new Event.Recovered(entry.getKey(), run, file.bytes));
    }
    life.after(world.latency(), this::connect);
    life.every(RECONNECT, this::connect);
  }

  /** A machine that loses power closes no sockets. */
  void kill(boolean powerLost) {
    life.end();
    powered = !powerLost;
    running.clear();
    if (!powerLost) {
      links.values().forEach(Link::close);
    }
    links.clear();
  }

  /** SIGTERM, and SIGKILL after the grace time. */
  void terminate(long graceMicros) {
    if (!crashed) {
      life.after(0, () -> handle(new Event.StopAsked()));
      life.after(graceMicros, this::exit);
    }
  }

  private void exit() {
    kill(false);
    world.time.after(world.between(100 * MILLI, 10 * SECOND), this::start);
  }

  /** Another process takes the worker's place for a moment, to tell any leader that asks. */
  private void crash() {
    kill(false);
    Life reporter = new Life(world.time);
    life = reporter;
    control = newControl();
    crashed = true;
    life.after(world.between(MILLI, SECOND), this::connect);
    world.time.after(
        2 * SECOND,
        () -> {
          if (reporter.alive()) {
            kill(false);
          }
          world.time.after(world.between(100 * MILLI, 10 * SECOND), this::start);
        });
  }

  private void connect() {
    List.copyOf(links.values()).forEach(Link::probe);
    for (SimCoordinator coordinator : world.coordinators) {
      if (!links.containsKey(coordinator)
          && coordinator.life.running()
          && world.network.connects(name, coordinator.name)) {
        links.put(coordinator, new Link(world, ++linksOpened, this, coordinator));
      }
    }
  }

  void received(Link link, long epoch, ToWorker message) {
    if (links.get(link.coordinator) != link) {
      return;
    }
    if (crashed) {
      link.toLeader(new ToLeader.Crashed("its task killed it"));
      return;
    }
    newestEpoch = Math.max(newestEpoch, epoch);
    var event = new Event.Received(link.number, message);
    world.trace(name, event);
    List<Command> commands = control.step(event);
    world.promises.require(
        epoch == newestEpoch || commands.stream().allMatch(SimWorker::onlyRefuses),
        "%s obeyed a deposed leader",
        name);
    commands.forEach(this::execute);
  }

  private static boolean onlyRefuses(Command command) {
    return command instanceof Command.Send(_, ToLeader.Outranked _);
  }

  void closed(Link link) {
    links.remove(link.coordinator, link);
    handle(new Event.LinkClosed(link.number));
  }

  void handle(Event event) {
    world.trace(name, event);
    control.step(event).forEach(this::execute);
  }

  @Nullable SimFile serve(RunId run) {
    OptionalLong number = control.fileOf(run);
    SimFile file = number.isPresent() ? disk.get(number.getAsLong()) : null;
    if (number.isPresent() && file == null) {
      handle(new Event.FileLost(number.getAsLong()));
    }
    return file;
  }

  private void execute(Command command) {
    switch (command) {
      case Command.Send(long number, ToLeader message) ->
          links.values().stream()
              .filter(link -> link.number == number)
              .forEach(link -> link.toLeader(message));
      case Command.ListRuns list -> transfers.list(list);
      case Command.Fetch fetch -> transfers.fetch(fetch);
      case Command.Copy copy -> transfers.copy(copy);
      case Command.Probe(ToWorker.Probe order) -> transfers.probe(order);
      case Command.Start start -> begin(start);
      case Command.Fold fold ->
          life.after(slowness * world.between(MILLI, 300 * MILLI), () -> fold(fold));
      case Command.SetPriority(long task, int priority) ->
          running.computeIfPresent(
              task, (_, old) -> new Command.Start(old.work(), priority, old.file(), old.inputs()));
      case Command.Cancel(long task) ->
          life.after(world.latency(), () -> stop(task, ErrorCode.CANCELLED, 0));
      case Command.Summarize order -> life.after(world.latency(), () -> summarize(order));
      case Command.AskSummary ask -> transfers.summarize(ask);
      case Command.MergeSummaries merge ->
          life.after(world.latency(), () -> handle(merge.answer()));
      case Command.Delete(long file) -> {
        world.promises.deleting(this, file);
        disk.remove(file);
      }
      case Command.Disconnect _,
          Command.Prefetch _,
          Command.YieldStore _,
          Command.ReleaseJob _ -> {}
      case Command.Stop() -> life.after(world.latency(), this::exit);
    }
  }

  private void begin(Command.Start start) {
    inLentSlots.retainAll(running.keySet());
    if (start.work().kind() == TaskKind.STAND_IN
        && slotsOf(_ -> true) >= slots
        && slotsOf(task -> !lending.contains(task)) < slots) {
      inLentSlots.add(start.work().task());
    }
    running.put(start.work().task(), start);
    world.promises.started(this, start);
    var computation = new Computation(world, start, disk, world.store.from(name));
    long cost = start.work().splits().stream().mapToLong(Split::costMicros).sum();
    long micros = (long) (slowness * (cost + MILLI) * world.random.nextDouble(0.7, 1.4));
    micros += usesStore(start) ? world.store.delayMicros : 0;
    if (computation.flaw() == Recipe.Flaw.KILLS_WORKER) {
      micros = world.between(1, micros);
    }
    long taken = micros;
    if (world.chance(0.2)) {
      long task = start.work().task();
      life.after(micros / 4, () -> lend(task, true));
      life.after(micros * 3 / 4, () -> lend(task, false));
    }
    life.after(
        micros / start.work().kind().slotsOf(slots), () -> finish(start, computation, taken));
  }

  /** The task waits for the store, or has stopped waiting. */
  private void lend(long task, boolean lent) {
    if (running.containsKey(task)) {
      if (lent) {
        lending.add(task);
      } else {
        lending.remove(task);
      }
      handle(new Event.SlotLent(task, lent));
      if (lent && running.containsKey(task)) {
        handle(new Event.TaskStalled(task));
      }
    }
  }

  /** The tasks that want a slot, and would not give way to one of this priority. */
  long computingBeside(int priority) {
    return running.values().stream()
        .filter(other -> !lending.contains(other.work().task()))
        .filter(other -> !inLentSlots.contains(other.work().task()))
        .filter(other -> !Priorities.displaces(priority, other.priority()))
        .count();
  }

  /** Those that the chosen of its started tasks take. */
  private int slotsOf(LongPredicate chosen) {
    return running.values().stream()
        .filter(task -> chosen.test(task.work().task()))
        .mapToInt(task -> task.work().kind().slotsOf(slots))
        .sum();
  }

  private void finish(Command.Start start, Computation computation, long micros) {
    long task = start.work().task();
    if (!running.containsKey(task)) {
      return;
    }
    switch (computation.flaw()) {
      case BAD_DATA -> stop(task, ErrorCode.BAD_DATA, micros);
      case THROWS -> stop(task, ErrorCode.INTERNAL_ERROR, micros);
      case KILLS_WORKER -> {
        world.trace(name, "is killed by its task");
        crash();
      }
      case NONE -> {
        if (storeFault(start) instanceof ErrorCode fault) {
          stop(task, fault, micros);
        } else if (diskFault != null) {
          stop(task, diskFault, micros);
        } else {
          seal(start, computation, micros);
        }
      }
    }
  }

  private static boolean usesStore(Command.Start start) {
    return start.inputs().isEmpty() || start.work().program().sink() instanceof Sink.Upload;
  }

  private @Nullable ErrorCode storeFault(Command.Start start) {
    boolean shared = world.tableOf(start.work().program()) != null;
    int job = shared ? -1 : Recipe.numberIn(start.work().run().stage().job());
    boolean scans = start.inputs().isEmpty();
    if (!usesStore(start)) {
      return null;
    }
    if (staleKeys || (scans && world.denied.contains(job))) {
      return ErrorCode.ACCESS_DENIED;
    }
    return world.throttled.contains(job) ? ErrorCode.STORE_UNAVAILABLE : null;
  }

  private void seal(Command.Start start, Computation computation, long micros) {
    long task = start.work().task();
    SimFile run;
    try {
      run = computation.run();
    } catch (Computation.UnreadableFile e) {
      handle(new Event.FileLost(e.file));
      stop(task, ErrorCode.CORRUPT_RUN, micros);
      return;
    } catch (StoreException e) {
      boolean gone = e.kind() == StoreException.Kind.UPLOAD_GONE;
      stop(task, gone ? ErrorCode.UPLOAD_GONE : ErrorCode.STORE_UNAVAILABLE, micros);
      return;
    }
    running.remove(task);
    disk.put(start.file(), run);
    world.promises.sealed(start.work());
    if (start.work().kind() == TaskKind.PROBE) {
      handle(new Event.KeysSeen(task, SAME_KEYS));
    }
    handle(new Event.TaskSealed(task, run.bytes, micros, 0));
  }

  private void stop(long task, ErrorCode code, long micros) {
    if (running.remove(task) != null) {
      handle(new Event.TaskStopped(task, code, "simulated " + code, micros));
    }
  }

  /** Sizes are nominal here. At this one an owner folds every few runs, and fills up with more. */
  static long inMemory(SimFile file) {
    return file.rows.size() * (32L << 20);
  }

  /** As in a real fold, the first run gets the rows of them all. */
  private void fold(Command.Fold fold) {
    SimFile output = new SimFile(fold.stage(), null);
    long[] sums = new long[Recipe.KEYS];
    for (Command.Source source : fold.sources()) {
      SimFile input = disk.get(source.file());
      if (input == null || input.corrupt || diskFault != null) {
        handle(new Event.FoldFailed(fold.file()));
        return;
      }
      Recipe.add(
          requireNonNull(input.rows.get(source.range())), fold.fromBucket(), fold.toBucket(), sums);
      output.rows.put(source.range(), output.rows.isEmpty() ? sums : new long[Recipe.KEYS]);
    }
    disk.put(fold.file(), output);
    world.promises.folds++;
    handle(new Event.Folded(fold.file(), inMemory(output) / output.rows.size(), 0, MILLI, 0));
  }

  private void summarize(Command.Summarize order) {
    List<StageSummary> parts = new ArrayList<>();
    for (long number : order.files()) {
      SimFile file = disk.get(number);
      if (file == null || file.corrupt) {
        handle(new Event.SummaryFailed(order.request(), number));
        return;
      }
      parts.add(file.summary());
    }
    handle(
        new Event.Summarized(
            order.request(), PackedSummary.of(StageSummary.merge(parts), order.samples())));
  }
}
