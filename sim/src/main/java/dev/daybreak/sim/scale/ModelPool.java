package dev.daybreak.sim.scale;

import static dev.daybreak.sim.Timeline.HOUR;
import static java.util.Objects.requireNonNull;

import dev.daybreak.protocol.StageId;
import dev.daybreak.scheduler.Event;
import dev.daybreak.scheduler.lineage.SharedStages;
import dev.daybreak.sim.Timeline;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Runs a scenario. */
final class ModelPool {
  /** One way, between any two machines. */
  static final long LATENCY = 400;

  /** One of the store's servers. */
  record Server(ModelQueue queue, ModelThrottle throttle) {}

  final Timeline time = new Timeline();
  final Tally tally = new Tally();
  final Scenario scenario;
  final ModelLeader leader;
  private final Map<String, ModelWorker> byName = new HashMap<>();
  private final List<ModelWorker> places = new ArrayList<>();
  private final Map<StageId, ModelStage> stages = new HashMap<>();
  private final List<Server> servers;

  private ModelPool(Scenario scenario) {
    this.scenario = scenario;
    servers =
        Stream.generate(() -> new Server(new ModelQueue(time), new ModelThrottle(time)))
            .limit(scenario.hardware().store().servers())
            .toList();
    leader = new ModelLeader(this);
  }

  static Tally run(Scenario scenario) {
    Tally tally = attempt(scenario, 48 * HOUR);
    if (!tally.allSucceeded()) {
      throw new IllegalStateException(
          "After 48 hours %d jobs had not ended, and these had failed: %s"
              .formatted(tally.unfinished, tally.failures));
    }
    return tally;
  }

  /** Jobs may fail, or be unfinished when the time is up. */
  static Tally attempt(Scenario scenario, long limitMicros) {
    return new ModelPool(scenario).runFor(limitMicros);
  }

  private Tally runFor(long limitMicros) {
    for (int place = 0; place < scenario.workers(); place++) {
      places.add(newWorker(place));
    }
    for (JobSpec job : scenario.jobs()) {
      time.after(job.submitMicros(), () -> leader.submit(job));
    }
    scenario.losses().forEach(loss -> time.after(loss.micros(), () -> lose(loss)));
    scenario.leaderDeaths().forEach(micros -> time.after(micros, leader::die));
    leader.start();
    scenario.greyFaults().forEach(this::schedule);
    time.runUntil(limitMicros, () -> tally.finishedMicros.size() == scenario.jobs().size());
    tally.unfinished = scenario.jobs().size() - tally.finishedMicros.size();
    tally.progress(time.now(), 0);
    leader.closeAccounts();
    tally.makespanMicros = time.now();
    return tally;
  }

  /** How the names of the workers at a place begin. */
  static String nameAt(int place) {
    return "w%05d-".formatted(place);
  }

  private ModelWorker newWorker(int place) {
    var worker = new ModelWorker(this, nameAt(place) + byName.size(), place);
    byName.put(worker.peer.name(), worker);
    return worker;
  }

  private void lose(Scenario.Loss loss) {
    ModelWorker victim = places.get(loss.place());
    if (!victim.alive) {
      return;
    }
    victim.die();
    workers().forEach(worker -> worker.giveUpOn(victim));
    if (!loss.silent()) {
      leader.hear(new Event.WorkerDisconnected(victim.peer.name()));
    }
    time.after(
        loss.replacedAfterMicros(),
        () -> {
          ModelWorker fresh = newWorker(loss.place());
          places.set(loss.place(), fresh);
          leader.hear(new Event.WorkerConnected(fresh.peer.name()));
        });
  }

  private void schedule(GreyFault fault) {
    for (int place : fault.places()) {
      if (fault.symptom() instanceof GreyFault.SlowStore(double share)) {
        ModelThrottle throttle = servers.get(place).throttle;
        double rate = share * scenario.hardware().store().readRate();
        time.after(fault.fromMicros(), () -> throttle.limitTo(rate));
        time.after(fault.untilMicros(), () -> throttle.limitTo(Double.POSITIVE_INFINITY));
      } else {
        time.after(fault.fromMicros(), () -> places.get(place).health.suffer(fault.symptom()));
        time.after(fault.untilMicros(), () -> places.get(place).health.recover());
      }
    }
  }

  /** The store's server that holds this object. */
  Server server(int object) {
    return servers.get(Math.floorMod(object, servers.size()));
  }

  List<ModelWorker> workers() {
    return places.stream().filter(worker -> worker.alive).toList();
  }

  ModelWorker worker(String name) {
    return requireNonNull(byName.get(name));
  }

  ModelStage stage(StageId id) {
    return requireNonNull(stages.get(id));
  }

  ModelStage stage(JobSpec job, int number) {
    StageId id =
        job.stages().get(number).digest() instanceof String digest
            ? SharedStages.idOf(digest)
            : new StageId(job.id(), number, "");
    return stages.computeIfAbsent(id, _ -> new ModelStage(id, job, number));
  }
}
