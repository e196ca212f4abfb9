package dev.daybreak.sim.faults;

import static dev.daybreak.sim.Timeline.MILLI;
import static java.util.Objects.requireNonNull;

import dev.daybreak.api.Rates;
import dev.daybreak.coordinator.leader.BlockingCall;
import dev.daybreak.coordinator.leader.BlockingCalls;
import dev.daybreak.coordinator.leader.Effect;
import dev.daybreak.coordinator.leader.Input;
import dev.daybreak.coordinator.leader.LeaderCore;
import dev.daybreak.coordinator.leader.Moment;
import dev.daybreak.coordinator.leader.Reports;
import dev.daybreak.coordinator.log.Batch;
import dev.daybreak.coordinator.log.JobLog;
import dev.daybreak.coordinator.log.Verdict;
import dev.daybreak.coordinator.witness.Witness;
import dev.daybreak.coordinator.witness.WitnessSession;
import dev.daybreak.protocol.ToWorker;
import dev.daybreak.scheduler.Event;
import dev.daybreak.storage.store.ObjectStore;
import dev.daybreak.storage.store.StoreException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** One term of one coordinator: the real leader and witness, with their effects simulated. */
final class Leadership {
  private static final long TICK = 100 * MILLI;

  final long epoch;
  private final World world;
  private final SimCoordinator host;
  private final Life life;
  private final Consensus.Term term;

  /** What this coordinator has applied, which stops growing when it is deposed. */
  private final JobLog replica;

  private final BlockingCalls calls;
  private final WitnessSession witnessSession;
  private final List<Input> inputs = new ArrayList<>();
  private final Map<Long, Consumer<Verdict>> requests = new HashMap<>();
  private @Nullable LeaderCore core;
  private long lastRequest;
  private boolean stepDue;

  Leadership(World world, SimCoordinator host, Consensus.Term term) {
    this.world = world;
    this.host = host;
    this.term = term;
    life = host.life;
    epoch = term.epoch();
    replica = term.inherited();
    ObjectStore store = world.store.from(host.name);
    calls =
        new BlockingCalls(store, world.consensus.stateUrl(), new RecipePlanning(world), _ -> {});
    Optional.ofNullable(world.scripts).ifPresent(calls::with);
    var witness = new Witness(store, world.consensus.stateUrl());
    witnessSession =
        new WitnessSession(
            witness,
            term.marking(),
            epoch,
            this::moment,
            version -> new WitnessSession.Evidence(replica.since(version), term.marks()));
  }

  void begin() {
    testify(
        () -> {
          JobLog log = JobLog.of(replica.since(0));
          world.promises.tookOver(term, log);
          core = new LeaderCore(host.name, epoch, log, world.tuning, Rates.UNKNOWN, moment());
          host.connectedWorkers().forEach(worker -> hear(new Event.WorkerConnected(worker)));
          tick();
        });
  }

  private void after(long micros, Runnable action) {
    life.after(
        micros,
        () -> {
          if (host.leadership() == this) {
            action.run();
          }
        });
  }

  private void tick() {
    boolean supported = term.isLatest() && term.hasMajority();
    if (!supported && world.chance(0.1)) {
      host.resign(this, "it has no majority");
      return;
    }
    step();
    after(TICK, this::tick);
  }

  private Moment moment() {
    long now = world.time.now();
    return new Moment(now, Clients.wallAt(now).plus(host.clockError));
  }

  void hear(Event event) {
    take(new Input.FromPool(event));
  }

  /** Passes on a client's request. A leader that is not ready, or that falls, never answers. */
  void request(LongFunction<Input> request, Consumer<Verdict> answer) {
    requests.put(++lastRequest, answer);
    take(request.apply(lastRequest));
  }

  private void take(Input input) {
    if (core == null) {
      return;
    }
    inputs.add(input);
    if (!stepDue) {
      stepDue = true;
      after(world.between(10, 2 * MILLI), this::step);
    }
  }

  private void step() {
    stepDue = false;
    List<Input> batch = List.copyOf(inputs);
    inputs.clear();
    batch.forEach(input -> world.trace(host.name, input));
    for (Effect effect : requireNonNull(core).step(moment(), batch)) {
      perform(effect);
    }
  }

  @Nullable Reports reports() {
    return core == null ? null : core.reports();
  }

  private void perform(Effect effect) {
    if (!(effect instanceof Effect.Send)) {
      world.trace(host.name, effect);
    }
    switch (effect) {
      case Effect.Send(String worker, List<ToWorker> messages) -> {
        messages.forEach(message -> world.promises.sending(replica, worker, message));
        host.send(worker, epoch, messages);
      }
      case Effect.PollLinks() -> after(world.latency(), () -> hear(new Event.LinksPolled()));
      case Effect.Append(Batch batch) -> world.time.after(world.latency(), () -> append(batch));
      case Effect.Testify() -> testify(() -> {});
      case Effect.Run(BlockingCall call) -> run(call);
      case Effect.Answer(long request, Verdict verdict) ->
          requireNonNull(requests.remove(request), "A request was answered twice").accept(verdict);
      case Effect.Finished(String job) -> {
        Reports reports = requireNonNull(reports());
        world.promises.reported(reports.status(reports.log().get(job)));
      }
      case Effect.HandOver(String reason, _, _) -> host.resign(this, reason);
      case Effect.Note _ -> {}
    }
  }

  private void append(Batch batch) {
    switch (term.append(batch)) {
      case COMMITTED -> {
        replica.apply(batch);
        after(world.latency(), () -> take(new Input.Appended()));
      }
      case NOT_YET -> world.time.after(TICK, () -> append(batch));
      case NEVER -> {}
    }
  }

  private void testify(Runnable then) {
    after(
        3 * world.latency() + world.store.delayMicros,
        () -> {
          WitnessSession.Standing standing;
          try {
            standing = witnessSession.testify();
          } catch (StoreException e) {
            retryTestimony(then);
            return;
          }
          if (standing == WitnessSession.Standing.UNSOUND) {
            term.unsound();
            return;
          }
          if (standing == WitnessSession.Standing.DEPOSED) {
            host.resign(this, "a later leader has testified");
            return;
          }
          if (world.restores != null) {
            witnessSession.markPruning().ifPresent(this::prune);
          }
          long version = witnessSession.last().position().version();
          after(
              world.latency() + world.store.delayMicros,
              () -> {
                then.run();
                take(new Input.Witnessed(version));
              });
        });
  }

  private void prune(Runnable pruning) {
    life.after(world.latency(), () -> Store.late(pruning));
  }

  private void retryTestimony(Runnable then) {
    if (world.chance(0.03)) {
      host.resign(this, "it cannot reach the store");
    } else {
      after(TICK, () -> testify(then));
    }
  }

  /** A call's thread goes on after its leader has been deposed, for as long as the process. */
  private void run(BlockingCall call) {
    life.after(
        2 * world.latency() + world.store.delayMicros,
        () -> {
          BlockingCall.Result result = calls.run(call);
          world.promises.rethrow();
          after(
              world.latency() + world.store.delayMicros,
              () -> take(new Input.CallDone(call, result)));
        });
  }
}
