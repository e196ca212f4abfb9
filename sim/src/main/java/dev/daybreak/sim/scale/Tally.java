package dev.daybreak.sim.scale;

import static java.util.Objects.requireNonNull;

import dev.daybreak.scheduler.Command;
import dev.daybreak.scheduler.SlotTime;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** What a modelled night measured. Times are simulated, but for the scheduler's own. */
final class Tally {
  final Map<String, Long> finishedMicros = new LinkedHashMap<>();

  /** By job, why it failed. It has finished too. */
  final Map<String, String> failures = new LinkedHashMap<>();

  /** The jobs that had not ended when time ran out. */
  int unfinished;

  long makespanMicros;
  long networkBytes;
  long peerRequests;
  long copiedBytes;
  double diskBytes;
  double cpuMicros;

  /** Runs count until they are deleted one by one, even if their job or machine has gone. */
  long mostHeldBytes;

  /** The most that the live workers had at once, of runs and fetched blocks. */
  double peakDiskBytes;

  /** The longest time in which no split was done for the first time. */
  long longestStallMicros;

  /** The planned time of the splits that have been done, each counted once. */
  long doneMicros;

  private long progressedAt;
  private double usedDiskBytes;
  private long heldBytes;
  long tasks;
  long splits;
  long messages;
  long holdersNamed;
  long summaryBytes;
  long schedulerNanos;
  long longestStepNanos;
  SlotTime slotTime = SlotTime.NONE;
  long starvedMicros;

  /** For each loss, the number of jobs that lost a task or a needed run. */
  final List<Integer> jobsTouched = new ArrayList<>();

  /** For each leader's death, the time until the next task was handed out. */
  final List<Long> failoverMicros = new ArrayList<>();

  /** By the time at which it was made, the forecast of the night's end. */
  final NavigableMap<Long, Long> forecasts = new TreeMap<>();

  /** What the pool's timeline said, but for workers that joined. */
  final List<Noticed> notices = new ArrayList<>();

  record Noticed(long micros, int place, Command.Notice notice) {}

  void useDisk(double bytes) {
    usedDiskBytes += bytes;
    peakDiskBytes = Math.max(peakDiskBytes, usedDiskBytes);
  }

  void progress(long now, long workMicros) {
    longestStallMicros = Math.max(longestStallMicros, now - progressedAt);
    progressedAt = now;
    doneMicros += workMicros;
  }

  boolean allSucceeded() {
    return unfinished == 0 && failures.isEmpty();
  }

  void hold(long bytes) {
    heldBytes += bytes;
    mostHeldBytes = Math.max(mostHeldBytes, heldBytes);
  }

  long latency(JobSpec job) {
    return requireNonNull(finishedMicros.get(job.id())) - job.submitMicros();
  }
}
