package dev.daybreak.scheduler.disks;

import dev.daybreak.scheduler.Tuning;
import dev.daybreak.scheduler.lineage.Attempt;
import dev.daybreak.scheduler.lineage.Job;
import dev.daybreak.scheduler.membership.Worker;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What full disks have shown of one job, and where it may therefore add to them. */
public final class DiskAccess {
  static final long NO_TURN = Long.MAX_VALUE;

  /** So many tasks on one worker, which those with a later id than this have kept to. */
  private record Narrowed(int mostTasks, long sinceId) {}

  /** Set by {@link DiskTurns}. An earlier turn goes before a later one. */
  long turn = NO_TURN;

  public boolean waitsForTurn;

  /** Set by {@link MemoryWindow}. It holds back the job's scans. */
  public boolean waitsForMemory;

  /** The workers whose memory it needs to keep its runs off slow disks, or 0. */
  public double leastWorkers;

  /** The turns that it has lost because the store held it up. */
  int turnsLost;

  /** For how long its turn has waited on the leader, since it last had more to do than upload. */
  long unusedTurnMicros;

  /** The workers whose disks it may not add to, and until when. */
  final Map<Worker, Long> fullUntil = new HashMap<>();

  /**
   * Since it last got on: its failures, the first, and when it first was all that filled a disk.
   */
  int failures;

  private long failingSince;

  @Nullable Long aloneSince;

  /** The disks that were surely too small for even one more of its splits. */
  final Set<Worker> exhausted = new HashSet<>();

  private final Job job;
  private final Map<Worker, Narrowed> narrowed = new HashMap<>();

  public DiskAccess(Job job) {
    this.job = job;
  }

  public boolean admits(Worker worker, long now) {
    return (fullUntil.isEmpty() || fullUntil.getOrDefault(worker, now) <= now)
        && !(narrowed.get(worker) instanceof Narrowed limit && tasksOn(worker) >= limit.mostTasks);
  }

  /** Whether it runs one split at a time there. */
  public boolean isNarrowest(Worker worker) {
    return narrowed.get(worker) instanceof Narrowed limit && limit.mostTasks == 1;
  }

  /**
   * Halves its tasks on the worker of one that failed, since each has spills and inputs. Returns
   * false if that one was already the only one.
   */
  boolean tryNarrow(Attempt failed, long newId) {
    Worker worker = failed.worker;
    Narrowed limit = narrowed.get(worker);
    if (limit != null && failed.id < limit.sinceId) {
      return true;
    }
    if (isNarrowest(worker)) {
      return false;
    }
    int tasks = limit == null ? Math.min(worker.slots, tasksOn(worker) + 1) : limit.mostTasks;
    narrowed.put(worker, new Narrowed(Math.max(1, tasks / 2), newId));
    return true;
  }

  void failed(long now) {
    if (failures++ == 0) {
      failingSince = now;
    }
  }

  /** Whether room has not come by itself, as it does when other jobs get on. Ask at a failure. */
  boolean isStuck(long now) {
    return now - failingSince >= Tuning.STALE_MICROS;
  }

  /** The next stage has other needs. */
  public void widen() {
    narrowed.clear();
  }

  /** It has done a split for the first time, or has been set back for others. */
  public void progressed(long now) {
    failures = 0;
    aloneSince = null;
    exhausted.clear();
    fullUntil.values().removeIf(until -> until <= now);
  }

  /** What the worker has refused says nothing of the room that it has now. */
  private void foundRoomOn(Worker worker) {
    fullUntil.remove(worker);
    exhausted.remove(worker);
  }

  /** A repair is no progress, but shows that its worker has room. */
  public void finishedOn(Worker worker, long now) {
    if (fullUntil.getOrDefault(worker, now) <= now) {
      foundRoomOn(worker);
    }
  }

  public void forget(Worker worker) {
    foundRoomOn(worker);
    narrowed.remove(worker);
  }

  /** One that waits for lost inputs must not keep out their repair. */
  private int tasksOn(Worker worker) {
    return (int) worker.attempts.stream().filter(a -> a.job() == job && !a.blocked).count();
  }
}
