package dev.daybreak.scheduler.disks;

import dev.daybreak.scheduler.Tuning;
import dev.daybreak.scheduler.core.State;
import dev.daybreak.scheduler.lineage.Attempts;
import dev.daybreak.scheduler.lineage.Job;
import dev.daybreak.scheduler.lineage.StageState;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Has jobs take turns when the disks cannot hold them all.
 *
 * <p>Invariant: a job keeps its turn against all that get one later, however ranks change. So the
 * first always gets on, and two jobs never undo each other's work by turns. Only a job that the
 * store or the leader keeps from getting on loses its turn.
 */
public final class DiskTurns {
  private static final Comparator<Job> ORDER =
      Comparator.<Job>comparingLong(job -> job.disk.turn).thenComparing(Job.BY_RANK);

  private static final Comparator<Job> NEXT =
      Comparator.<Job>comparingInt(job -> job.disk.turnsLost).thenComparing(Job.BY_RANK);

  private final State state;
  private final Attempts attempts;
  private final SequencedSet<Job> waiting = new LinkedHashSet<>();
  private final Set<Job> going = new LinkedHashSet<>();
  private int width = 1;
  private long lastTurn;
  private long roomySince;
  private long reviewedAt;

  /** The turns in a row that have not gone to the job that has waited longest. */
  private int overtakings;

  public DiskTurns(State state, Attempts attempts) {
    this.state = state;
    this.attempts = attempts;
  }

  /**
   * Of the jobs that fill one disk, lets the first half go on and has the rest wait. Returns
   * whether any has to.
   *
   * @param bystander one that wants room there and has too little of it to be worth stopping
   */
  boolean tryContend(Set<Job> jobs, Set<Job> bystander) {
    List<Job> ordered = jobs.stream().filter(DiskTurns::takesTurns).sorted(ORDER).toList();
    int kept = Math.ceilDiv(ordered.size(), 2);
    List<Job> losers = ordered.stream().skip(kept).filter(job -> !bystander.contains(job)).toList();
    if (losers.isEmpty()) {
      return false;
    }
    ordered.subList(0, kept).forEach(this::letGo);
    losers.forEach(this::stop);
    width = going.size();
    roomySince = state.now;
    return true;
  }

  public void ended(Job job) {
    waiting.remove(job);
    going.remove(job);
    fillTurns();
  }

  /** Call now and then, as it looks at all that every job holds. */
  void review() {
    going.forEach(job -> timeUnusedTurn(job, state.now - reviewedAt));
    reviewedAt = state.now;
    if (waiting.isEmpty()) {
      return;
    }
    for (Job job : List.copyOf(going)) {
      if (job.store.isHeldUp() || job.disk.unusedTurnMicros >= Tuning.RETURN_MICROS) {
        letNextGo();
        stop(job);
        job.disk.turnsLost++;
        // The disks are no roomier for that, though those that have a turn now hold less.
        roomySince = state.now;
        break;
      }
    }
    double capacity = state.pool.live.stream().mapToDouble(w -> w.disk.capacityBytes()).sum();
    for (Job job : state.jobs.all()) {
      if (takesTurns(job)
          && !going.contains(job)
          && !job.disk.waitsForTurn
          && job.heldBytes > Tuning.LIGHT_OF_DISKS * capacity) {
        holdBack(job);
      }
    }
    // Twice as many get a turn once it has seemed for a while that they would fit.
    if (going.stream().mapToDouble(job -> job.heldBytes).sum() > Tuning.TIGHT_DISK / 2 * capacity) {
      roomySince = state.now;
    } else if (state.now - roomySince >= Tuning.RETURN_MICROS) {
      roomySince = state.now;
      width *= 2;
    }
    fillTurns();
  }

  /**
   * A job with no work left waits for the leader to plan, to open its upload or to commit. One
   * whose commit keeps failing uploads again in between, so that is no sign that it gets on.
   */
  private static void timeUnusedTurn(Job job, long micros) {
    List<StageState> unfinished =
        Stream.concat(job.stages.values().stream(), job.borrowedWanted.stream().map(job::stage))
            .filter(stage -> !stage.satisfied() || !stage.isRepair())
            .toList();
    if (unfinished.isEmpty()) {
      job.disk.unusedTurnMicros += micros;
    } else if (unfinished.stream().noneMatch(stage -> stage.plan.uploads())) {
      job.disk.unusedTurnMicros = 0;
    }
  }

  /** A shared stage ends only after its readers, so they could wait for each other for ever. */
  private static boolean takesTurns(Job job) {
    return job.shared == null;
  }

  private void fillTurns() {
    while (going.size() < width && !waiting.isEmpty()) {
      letNextGo();
      roomySince = state.now;
    }
  }

  /** By rank alone, a stream of short jobs would keep a long one waiting for ever. */
  private void letNextGo() {
    Job oldest = waiting.getFirst();
    Job next = overtakings < Tuning.STRIKES ? Collections.min(waiting, NEXT) : oldest;
    overtakings = next == oldest ? 0 : overtakings + 1;
    letGo(next);
  }

  private void letGo(Job job) {
    waiting.remove(job);
    job.disk.waitsForTurn = false;
    if (going.add(job)) {
      job.disk.turn = ++lastTurn;
    }
  }

  private void stop(Job job) {
    holdBack(job);
    job.stages.values().forEach(stage -> List.copyOf(stage.attempts).forEach(attempts::cancel));
  }

  private void holdBack(Job job) {
    going.remove(job);
    waiting.add(job);
    job.disk.waitsForTurn = true;
    job.disk.turn = DiskAccess.NO_TURN;
    job.disk.unusedTurnMicros = 0;
    job.disk.progressed(state.now);
    job.disk.widen();
  }
}
