package dev.daybreak.scheduler.blame;

import dev.daybreak.protocol.RunId;
import dev.daybreak.scheduler.Command;
import dev.daybreak.scheduler.LeaderHandoff;
import dev.daybreak.scheduler.Tuning;
import dev.daybreak.scheduler.core.Micros;
import dev.daybreak.scheduler.core.State;
import dev.daybreak.scheduler.lineage.Attempt;
import dev.daybreak.scheduler.lineage.Attempts;
import dev.daybreak.scheduler.lineage.StageState;
import dev.daybreak.scheduler.membership.Member;
import dev.daybreak.scheduler.membership.Worker;
import dev.daybreak.scheduler.reporting.LossCosts;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Connects the end of a worker's process with the splits that it was running.
 *
 * <p>Invariant: only a crash that the worker itself reports, or has warned of, is charged to a
 * split. A worker that just vanishes may have been killed from outside, so its splits are only run
 * with more care.
 */
public final class Crashes {

  /**
   * A worker's last session, and the tasks that it may have been running.
   *
   * @param alone whether it held one split and nothing else
   * @param suspected whether they have been noted as present at a death
   * @param excessBytes the memory that it took beyond its limit
   */
  private record Loss(
      long incarnation,
      List<Attempt> present,
      boolean alone,
      boolean suspected,
      long excessBytes,
      long atMicros) {}

  private final State state;
  private final Attempts attempts;
  private final Blame blame;
  private final Map<Member, Loss> losses = new HashMap<>();
  private final List<LeaderHandoff.Crash> reported = new ArrayList<>();

  public Crashes(State state, Attempts attempts, Blame blame) {
    this.state = state;
    this.attempts = attempts;
    this.blame = blame;
  }

  public void inherit(List<LeaderHandoff.Crash> crashes) {
    reported.addAll(crashes);
  }

  /** Applies what earlier leaders learnt of a stage. */
  public void stageAdded(StageState stage) {
    reported.stream()
        .filter(crash -> crash.task().stage().equals(stage.id))
        .forEach(crash -> charge(stage, crash, false));
  }

  /** Call before the worker's attempts are removed, as with the next two. */
  public void sessionEnded(Worker worker) {
    losses.putIfAbsent(worker.member, lossOf(worker, false));
  }

  public void linkReplaced(Worker worker) {
    // A crash is reported on a new link, so its splits are not handed on the moment that opens.
    presentOn(worker).forEach(attempt -> attempt.job().pause(state.now + Tuning.CROSSING_MICROS));
  }

  /**
   * A process that dies closes its sockets at once. One that was silent first was paused or cut
   * off, or lost its machine.
   */
  public void linkClosed(Worker worker) {
    if (worker.member.leaving || state.ping - worker.lastPingAnswered > Tuning.PINGS_IN_FLIGHT) {
      return;
    }
    Loss loss = lossOf(worker, true);
    for (Attempt attempt : loss.present) {
      Suspects suspects = attempt.stage.suspects;
      if (suspects.anyIsolated(attempt.range)) {
        // If it is the cause after all, the workers have ever longer to come back.
        int deaths = suspects.deathsSinceIsolation(attempt.range.start());
        attempt
            .job()
            .pause(state.now + Micros.backOff(Tuning.STUCK_MICROS, deaths, Tuning.RETURN_MICROS));
      }
      suspects.presentAtCrash(attempt.range);
    }
    losses.put(worker.member, loss);
  }

  /** Call once the worker's link has closed, and its session has ended. */
  public void vanished(Member member) {
    if (losses.get(member) instanceof Loss loss && loss.excessBytes > 0) {
      reported(
          member,
          "it ended while it took %d MiB or more beyond its memory, as when the kernel kills it"
              .formatted(loss.excessBytes >> 20));
    }
  }

  public void registered(Worker worker) {
    if (losses.get(worker.member) instanceof Loss last && last.incarnation != worker.incarnation) {
      vanished(worker.member);
    }
    Loss loss = losses.remove(worker.member);
    if (loss != null && loss.suspected && loss.incarnation == worker.incarnation) {
      loss.present.forEach(attempt -> attempt.stage.suspects.absolve(attempt.range));
    }
  }

  /** Call once the worker's session has ended. */
  public void reported(Member member, String cause) {
    Loss loss = losses.remove(member);
    List<Attempt> present = loss == null ? List.of() : loss.present;
    boolean alone = loss != null && loss.alone;
    // Their cost has been told with the session's end.
    LossCosts jobs = new LossCosts();
    present.forEach(attempt -> jobs.add(attempt.job(), 0, 0));
    state.outbox.add(
        new Command.Notice(
            Command.Notice.Kind.LOST, member.name, "crashed: " + cause, jobs.byJob()));
    for (Attempt attempt : present) {
      StageState stage = attempt.stage;
      if (!stage.job.ended) {
        var crash =
            new LeaderHandoff.Crash(new RunId(stage.id, attempt.range), member.name, alone, cause);
        reported.add(crash);
        charge(stage, crash, state.pool.live.size() == 1);
        stage.attempts.stream()
            .filter(other -> !other.alone && other.range.overlaps(attempt.range))
            .toList()
            .forEach(attempts::cancel);
      }
    }
  }

  public void succeeded(Attempt attempt) {
    reported.removeIf(
        crash ->
            crash.task().stage().equals(attempt.stage.id)
                && attempt.range.contains(crash.task().range()));
  }

  public void forgetOld() {
    // A worker that runs out of heap can be silent for long before it says so.
    losses.values().removeIf(loss -> state.now - loss.atMicros > Tuning.MEMORY_MICROS);
    reported.removeIf(crash -> state.jobs.find(crash.task().stage().job()) == null);
  }

  public List<LeaderHandoff.Crash> reported() {
    return List.copyOf(reported);
  }

  private void charge(StageState stage, LeaderHandoff.Crash crash, boolean lastWorkerLeft) {
    stage.suspects.isolate(crash.task().range());
    if (crash.alone()) {
      blame.crashedAlone(stage, crash, lastWorkerLeft);
    }
  }

  /** A task can bring its worker down before the news that it has started gets out. */
  private static List<Attempt> presentOn(Worker worker) {
    return worker.attempts.stream()
        .filter(attempt -> attempt.started || (!attempt.blocked && worker.running < worker.slots))
        .toList();
  }

  private Loss lossOf(Worker worker, boolean suspected) {
    // With any other task on the worker, the last news of which one was running may be stale.
    boolean alone =
        worker.attempts.size() == 1 && worker.attempts.iterator().next().range.size() == 1;
    long excessBytes = worker.member.leaving ? 0 : worker.excessBytes;
    return new Loss(
        worker.incarnation, presentOn(worker), alone, suspected, excessBytes, state.now);
  }
}
