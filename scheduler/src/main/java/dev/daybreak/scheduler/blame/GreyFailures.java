package dev.daybreak.scheduler.blame;

import static dev.daybreak.scheduler.blame.Symptom.PERIOD_MICROS;

import dev.daybreak.protocol.ToLeader;
import dev.daybreak.scheduler.Tuning;
import dev.daybreak.scheduler.core.State;
import dev.daybreak.scheduler.lineage.AbandonedRuns;
import dev.daybreak.scheduler.membership.Worker;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Finds the workers that answer pings but do under a quarter of what the others do, whether by
 * their disk, link or processor. One that has three strikes is named and gets no work, until the
 * symptom has gone and probes of its disk and its link have passed. Its runs are made elsewhere if
 * that is sooner than waiting for them.
 *
 * <p>Invariant: load is not failure. Each symptom is measured against the other workers, so a fault
 * that most of them share is held against none.
 */
public final class GreyFailures {
  public final PeerWaits peerWaits;
  public final SlowTasks slowTasks = new SlowTasks();
  private final State state;
  private final Quarantine quarantine;
  private final AbandonedRuns abandoned;
  private final Probes probes;
  private final Map<Worker, Long> stoppedMicros = new LinkedHashMap<>();

  /** What its symptoms have earned each, less one for each period since that had none. */
  private final Map<Worker, Integer> strikes = new HashMap<>();

  /** Those that stand aside and have yet to pass their probes, and since when. */
  private final Map<Worker, Long> unproven = new LinkedHashMap<>();

  private long periodBeganAtPing;
  private int partner;

  public GreyFailures(State state, Quarantine quarantine, AbandonedRuns abandoned, Probes probes) {
    this.probes = probes;
    this.state = state;
    this.quarantine = quarantine;
    this.abandoned = abandoned;
    peerWaits = new PeerWaits(state);
  }

  public void reported(Worker worker, ToLeader.Stopped report) {
    stoppedMicros.merge(worker, report.micros(), Long::sum);
  }

  public boolean keepsOut(Worker worker) {
    return strikes.containsKey(worker) || unproven.containsKey(worker);
  }

  /** Call at each tick. */
  public void review() {
    // A machine that is merely modest, or a probe that is wrong, must not cost a worker for good.
    unproven
        .entrySet()
        .removeIf(
            entry ->
                !entry.getKey().live
                    || !entry.getKey().member.quarantined
                    || state.now - entry.getValue() > Tuning.MEMORY_MICROS);
    unproven.keySet().stream().filter(probes::isDue).forEach(this::probe);
    if ((state.ping - periodBeganAtPing) * Tuning.PING_MICROS < PERIOD_MICROS) {
      return;
    }
    periodBeganAtPing = state.ping;
    // A stopped process is also slow to send and to compute, so the cause is put first.
    List<Symptom> symptoms = new ArrayList<>(takeStops());
    symptoms.addAll(peerWaits.takeSymptoms());
    symptoms.addAll(slowTasks.symptoms());
    Map<Worker, Integer> earned = new HashMap<>();
    symptoms.forEach(symptom -> earned.merge(symptom.worker(), symptom.strikes(), Math::max));
    earned.forEach((worker, count) -> strikes.merge(worker, count + 1, Integer::sum));
    strikes.replaceAll((_, count) -> Math.min(count - 1, Tuning.STRIKES));
    strikes.entrySet().removeIf(entry -> entry.getValue() == 0 || !entry.getKey().live);
    for (Symptom symptom : symptoms) {
      if (strikes.getOrDefault(symptom.worker(), 0) == Tuning.STRIKES) {
        standAside(symptom);
      }
    }
  }

  /**
   * It must first receive, which also shows what another disk can do, and then send from its own.
   * Partners take turns, as one may be busy.
   */
  private void probe(Worker worker) {
    if (state.pool.usable.isEmpty()) {
      return;
    }
    Worker other = state.pool.usable.get(Math.floorMod(partner++, state.pool.usable.size()));
    Consumer<ToLeader.Probed> onSent =
        answer -> {
          if (isFastEnough(worker, Math.min(answer.diskSpeed(), answer.linkSpeed()))) {
            unproven.remove(worker);
          }
        };
    probes.send(
        worker,
        worker,
        other,
        answer -> {
          if (isFastEnough(worker, answer.linkSpeed())) {
            probes.send(worker, other, worker, onSent);
          }
        });
  }

  private boolean isFastEnough(Worker worker, long bytesPerSecond) {
    return (double) bytesPerSecond > peerWaits.leastSpeedBeside(worker);
  }

  private List<Symptom> takeStops() {
    List<Symptom> stops = new ArrayList<>();
    stoppedMicros.forEach(
        (worker, micros) -> {
          if (Tuning.FAR * (double) (PERIOD_MICROS - micros) < PERIOD_MICROS) {
            stops.add(
                new Symptom(worker, "its process is stopped for most of the time", 0, 1, false));
          }
        });
    stoppedMicros.clear();
    return 2 * stops.size() > state.pool.live.size() ? List.of() : stops;
  }

  private void standAside(Symptom symptom) {
    Worker worker = symptom.worker();
    if (symptom.needsWork()) {
      quarantine.impose(worker, symptom.text(), Tuning.RETURN_MICROS);
    } else {
      quarantine.imposeUntilWell(worker, symptom.text());
      unproven.put(worker, state.now);
    }
    slowTasks.forget(worker);
    if (!worker.usable()
        && symptom.waitMicros() > 0
        && symptom.waitMicros() >= AbandonedRuns.remakeMicros(worker)) {
      abandoned.abandon(worker);
    }
  }
}
