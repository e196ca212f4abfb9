package dev.daybreak.coordinator.leader;

import dev.daybreak.coordinator.log.Blob;
import dev.daybreak.coordinator.log.LoggedJob;
import dev.daybreak.plan.ErrorCode;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Counts the plans that the leader holds against a budget. A job's plan is loaded only when there
 * is room for it, and until then it is a record in the log.
 *
 * <p>Large plans take turns in three quarters of the budget, and one team's in half of that, so
 * small jobs and other teams still find room.
 *
 * <p>A plan can outgrow the room that it was given, as a recursive one does with each level. Once
 * such growth comes to a quarter of the budget, only one large plan at a time gets further steps.
 */
final class PlanMemory {
  static final long DEFAULT_BYTES = Runtime.getRuntime().maxMemory() / 3;

  // Bytes of heap for each encoded byte. A query of 300,000 files is 38 MB encoded and 64 MB in the
  // heap, and the step that scans them 49 MB and 144 MB.
  private static final int OF_QUERY = 2;
  private static final int OF_STEP = 3;
  private static final int OF_QUERY_WITH_ITS_STEPS = 6;

  private final long budget;
  private final long largeRoom;
  private final long largeFrom;
  private final Consumer<JobRun> wake;
  private final Map<JobRun, Long> held = new HashMap<>();
  private final Map<JobRun, Long> waiting = new LinkedHashMap<>();
  private final Map<String, Long> largeByTeam = new HashMap<>();
  private final Map<JobRun, Long> growth = new HashMap<>();
  private final Set<JobRun> paused = new LinkedHashSet<>();
  private @Nullable JobRun growing;
  private long total;

  PlanMemory(long budget, Consumer<JobRun> wake) {
    this.budget = budget;
    this.wake = wake;
    largeRoom = budget / 4 * 3;
    largeFrom = budget / 256;
  }

  /**
   * Whether the job may hold its plan as it is now logged. If not, it is woken when it may, or when
   * it has been failed for being too large.
   */
  boolean hold(JobRun run, Blob query) {
    LoggedJob job = run.logged();
    long steps = job.steps().stream().mapToLong(Blob::plainBytes).sum();
    long bytes =
        Math.max(
            OF_QUERY_WITH_ITS_STEPS * query.plainBytes(),
            OF_QUERY * query.plainBytes() + OF_STEP * steps);
    if (bytes > largeRoom && !job.upload().publishable()) {
      run.fail(
          ErrorCode.LIMIT_EXCEEDED,
          "This job's plan needs %d MiB in the leader, which has room for %d. Merge its files, or split it into jobs."
              .formatted(bytes >> 20, largeRoom >> 20));
      wake.accept(run);
      return false;
    }
    if (bytes > OF_QUERY_WITH_ITS_STEPS * query.plainBytes()) {
      growth.put(run, bytes - OF_QUERY_WITH_ITS_STEPS * query.plainBytes());
    }
    // Workers may be running a job that has steps, so it cannot wait.
    if (held.containsKey(run) || !job.steps().isEmpty()) {
      count(run, bytes);
    } else if (waiting.put(run, bytes) == null) {
      fill();
    }
    return held.containsKey(run);
  }

  /** Whether the job may have another step made. If not, it is woken when it may. */
  boolean mayGrow(JobRun run) {
    boolean needsTurn =
        growth.containsKey(run)
            && held.getOrDefault(run, 0L) >= largeFrom
            && growth.values().stream().mapToLong(Long::longValue).sum() > budget / 4;
    if (needsTurn && growing == null) {
      growing = run;
    }
    if (needsTurn && !run.equals(growing)) {
      paused.add(run);
      return false;
    }
    paused.remove(run);
    return true;
  }

  void release(JobRun run) {
    paused.remove(run);
    if (growth.remove(run) != null) {
      growing = run.equals(growing) ? null : growing;
      paused.forEach(wake);
    }
    waiting.remove(run);
    count(run, 0);
    held.remove(run);
    fill();
  }

  boolean keepsWaiting(JobRun run) {
    return waiting.containsKey(run) || paused.contains(run);
  }

  private void fill() {
    boolean largeWaits = false;
    Set<String> teamsWaiting = new HashSet<>();
    for (Map.Entry<JobRun, Long> next : List.copyOf(waiting.entrySet())) {
      JobRun run = next.getKey();
      long bytes = next.getValue();
      boolean fits = total + bytes <= budget;
      if (bytes >= largeFrom) {
        String team = run.logged().team();
        long ofTeam = largeByTeam.getOrDefault(team, 0L);
        if (teamsWaiting.contains(team) || (ofTeam > 0 && ofTeam + bytes > largeRoom / 2)) {
          teamsWaiting.add(team);
          continue;
        }
        // Later ones do not pass it, or it might never find room.
        long large = largeByTeam.values().stream().mapToLong(Long::longValue).sum();
        fits = fits && !largeWaits && large + bytes <= largeRoom;
        largeWaits = !fits;
      }
      if (fits) {
        waiting.remove(run);
        count(run, bytes);
        wake.accept(run);
      }
    }
  }

  private void count(JobRun run, long bytes) {
    long before = held.getOrDefault(run, 0L);
    held.put(run, bytes);
    total += bytes - before;
    largeByTeam.merge(run.logged().team(), ifLarge(bytes) - ifLarge(before), Long::sum);
  }

  private long ifLarge(long bytes) {
    return bytes >= largeFrom ? bytes : 0;
  }
}
