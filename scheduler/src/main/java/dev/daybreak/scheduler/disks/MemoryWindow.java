package dev.daybreak.scheduler.disks;

import static dev.daybreak.scheduler.core.Micros.SECOND;

import dev.daybreak.scheduler.Tuning;
import dev.daybreak.scheduler.blame.PeerSpeed;
import dev.daybreak.scheduler.blame.Probes;
import dev.daybreak.scheduler.core.State;
import dev.daybreak.scheduler.lineage.Job;
import dev.daybreak.scheduler.lineage.StageState;
import dev.daybreak.scheduler.sharing.Tier;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Keeps runs in memory where the disks are slower than the cores. A job <i>outruns the disks</i> if
 * reading its runs back would take longer than computing them. Such jobs begin in order of rank
 * while their runs fit the workers' memory together, each on many workers. One that is far too
 * large for that would gain nothing, and is left alone.
 *
 * <p>A shared exchange that would not fit is given up, since its readers can take turns alone.
 *
 * <p>Otherwise every slot that waits for a disk would begin another job, whose runs push out more.
 * See journal/memory-window.md.
 *
 * <p>Invariant: a job waits only for jobs that are getting on, and never for a far larger one that
 * ranks after it.
 */
public final class MemoryWindow {
  /** A job that has been let in. */
  private static final class Entry {
    double bytes;
    long usefulMicros;
    long gotOnAt;
  }

  private final State state;
  private final Probes probes;
  private final Map<Job, Entry> entries = new LinkedHashMap<>();

  public MemoryWindow(State state, Probes probes) {
    this.probes = probes;
    this.state = state;
  }

  /** Call once the jobs have new ranks. Returns those that have begun or ceased to wait. */
  public List<Job> review() {
    List<Job> changed = new ArrayList<>();
    double diskRate =
        PeerSpeed.usualDisk(state.pool.usable.stream().map(worker -> worker.peerSpeed))
            * state.pool.usable.size();
    double memoryBytes = state.pool.usable.stream().mapToDouble(worker -> worker.memoryBytes).sum();
    if (Double.isInfinite(diskRate)
        && state.jobs.all().stream().mapToDouble(MemoryWindow::bytes).sum() > memoryBytes) {
      state.pool.usable.stream().limit(Tuning.SAMPLES).forEach(probes::timeDisk);
    }
    entries.keySet().removeIf(job -> job.ended);
    entries.forEach(this::update);
    boolean isShut = false;
    for (Job job : state.jobs.all().stream().sorted(Job.BY_RANK).toList()) {
      double bytes = bytes(job);
      boolean outruns =
          bytes * SECOND * state.pool.slots() > computeMicros(job) * diskRate
              && bytes <= Tuning.MARGIN * memoryBytes;
      if (job.shared != null) {
        // Its rows are held twice, as scanned and as gathered, and cannot wait for a turn.
        if (outruns && isScanning(job) && 2 * bytes > Tuning.CONFINED_MEMORY * memoryBytes) {
          var _ = state.shared.tryGiveWay(List.of(job));
        }
        continue;
      }
      job.disk.leastWorkers =
          outruns ? state.pool.usable.size() * bytes / (Tuning.MINOR * memoryBytes) : 0;
      boolean asks = outruns && job.standing.tier != Tier.DEADLINE && !entries.containsKey(job);
      isShut = isShut || (asks && !fits(job, bytes, memoryBytes));
      if (asks && !isShut) {
        var entry = new Entry();
        entry.bytes = bytes;
        entry.gotOnAt = state.now;
        entries.put(job, entry);
      }
      if (job.disk.waitsForMemory != (asks && isShut)) {
        job.disk.waitsForMemory = asks && isShut;
        changed.add(job);
      }
    }
    return changed;
  }

  private static boolean isScanning(Job job) {
    return job.stages.values().stream().anyMatch(stage -> stage.isScan() && !stage.isRepair());
  }

  private void update(Job job, Entry entry) {
    entry.bytes = bytes(job);
    if (entry.usefulMicros != job.stats.slotTime.useful()) {
      entry.usefulMicros = job.stats.slotTime.useful();
      entry.gotOnAt = state.now;
    }
  }

  /** One that is too large begins once little else is there, but for far larger, later jobs. */
  private boolean fits(Job job, double bytes, double memoryBytes) {
    double allBytes = 0;
    double rivalBytes = 0;
    for (Map.Entry<Job, Entry> other : entries.entrySet()) {
      Entry entry = other.getValue();
      if (state.now - entry.gotOnAt < Tuning.RETURN_MICROS) {
        allBytes += entry.bytes;
        boolean isRival =
            other.getKey().standing.rank < job.standing.rank || entry.bytes < Tuning.FAR * bytes;
        rivalBytes += isRival ? entry.bytes : 0;
      }
    }
    return rivalBytes <= Tuning.MINOR * memoryBytes
        || allBytes + bytes <= Tuning.CONFINED_MEMORY * memoryBytes;
  }

  /**
   * Its slot time, if it did not wait for disks. Tasks that do hold their slots, so by slot time
   * alone a pool that thrashes would find that no job outruns them.
   */
  private static double computeMicros(Job job) {
    double cpuMicros = (double) job.laterCostMicros;
    for (StageState stage : job.stages.values()) {
      long cost = stage.splits.totalCost();
      cpuMicros += stage.cpu.isKnown() ? stage.cpu.micros(cost) : (double) cost;
    }
    return Math.min(job.sizeMicros(), Tuning.MARGIN * cpuMicros);
  }

  /** Of the runs that it holds or is making. */
  private static double bytes(Job job) {
    return job.stages.values().stream()
        .filter(stage -> !stage.satisfied() || !stage.runs.isEmpty())
        .mapToDouble(stage -> stage.expectedBytes())
        .sum();
  }
}
