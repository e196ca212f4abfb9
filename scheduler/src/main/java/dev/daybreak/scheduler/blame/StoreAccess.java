package dev.daybreak.scheduler.blame;

import dev.daybreak.plan.JobException;
import dev.daybreak.scheduler.Tuning;
import dev.daybreak.scheduler.lineage.Attempt;
import dev.daybreak.scheduler.lineage.Splits;
import dev.daybreak.scheduler.lineage.StageState;
import dev.daybreak.scheduler.membership.Worker;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What the store has lately answered one job's tasks, and so where and how widely it may run. */
public final class StoreAccess {
  /** A failure whose splits no worker has done since. */
  record Fault(Attempt attempt, boolean denied, String message, long atMicros) {
    /** Keys that the store does not know say nothing of what the job may read. */
    boolean deniesTheJob() {
      return denied && !attempt.worker.member.badKeys && !message.contains(JobException.BAD_KEYS);
    }
  }

  /** One for each worker at most. */
  final Map<Worker, Fault> faults = new LinkedHashMap<>();

  /** The workers that have failed since there were last no faults. */
  final Set<Worker> failedOn = new HashSet<>();

  /** Those that the store did not serve, and that stand back until others have had a try. */
  final Set<Worker> passedOver = new HashSet<>();

  /** Those whose try showed nothing, since they failed in another way, and when they first did. */
  final Map<Worker, Long> unable = new HashMap<>();

  /** By worker: when the store last gave it no answer, and since when it has given it none. */
  private final Map<Worker, Long> lastUnserved = new HashMap<>();

  private final Map<Worker, Long> firstUnserved = new HashMap<>();

  public int mostTasks = Integer.MAX_VALUE;
  long lastFailure;

  /** When the store first gave no answer, unless it has served the job since. */
  @Nullable Long unservedSince;

  /** The last failure, unless the store has served the job since. */
  @Nullable Fault lastFault;

  /**
   * What the store said, if that may still hold the job up. A denial comes at once, so one that the
   * job's running tasks have not met is over.
   */
  public @Nullable String trouble(boolean running) {
    return lastFault == null || (lastFault.denied && running) ? null : lastFault.message;
  }

  /** Whether the store has failed all of its tries for so long that others should not wait. */
  public boolean isHeldUp() {
    return unservedSince != null && lastFailure - unservedSince >= Tuning.RETURN_MICROS;
  }

  void unserved(Worker worker, long now) {
    firstUnserved.putIfAbsent(worker, now);
    lastUnserved.put(worker, now);
  }

  void served(Worker worker) {
    firstUnserved.remove(worker);
  }

  /** Whether the store has failed a try of the worker's, and served it none since. */
  public boolean isUnserved(Worker worker) {
    return firstUnserved.containsKey(worker);
  }

  /**
   * Whether the store has for long failed all of the worker's tries and none of the other's, and
   * has done so since that time too.
   */
  public boolean isCutOff(Worker worker, Worker other, long lately) {
    if (!(firstUnserved.get(worker) instanceof Long first)) {
      return false;
    }
    long last = lastUnserved.getOrDefault(worker, first);
    long since = Math.max(first, lastUnserved.getOrDefault(other, first));
    return last >= lately && last - since >= Tuning.RETURN_MICROS;
  }

  public boolean admits(Worker worker) {
    return faults.isEmpty() || !(passedOver.contains(worker) || isDenied(worker));
  }

  public void forget(Worker worker) {
    faults.remove(worker);
    firstUnserved.remove(worker);
    lastUnserved.remove(worker);
  }

  /** Call once there are no faults. */
  void clear() {
    failedOn.clear();
    passedOver.clear();
    unable.clear();
    lastFault = null;
    unservedSince = null;
  }

  public boolean isDenied(Worker worker) {
    return faults.get(worker) instanceof Fault fault && fault.denied;
  }

  /** A pending split that has failed. It goes first, since it shows whose fault that was. */
  public int failedSplit(StageState stage) {
    for (Fault fault : faults.values()) {
      if (fault.attempt.stage == stage) {
        for (int split = fault.attempt.range.start(); split < fault.attempt.range.end(); split++) {
          if (stage.splits.pending(split)) {
            return split;
          }
        }
      }
    }
    return Splits.NONE;
  }
}
