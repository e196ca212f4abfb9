package dev.daybreak.scheduler.replication;

import dev.daybreak.protocol.ToLeader;
import dev.daybreak.scheduler.Tuning;
import dev.daybreak.scheduler.core.State;
import dev.daybreak.scheduler.lineage.Runs;
import dev.daybreak.scheduler.lineage.StageState;
import dev.daybreak.scheduler.membership.Worker;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * Has runs made again where a few sound disks hold up a stage's readers and slots stand idle. A
 * stage is read no faster than its slowest holder reads, and the new runs are spread thin. See
 * journal/memory-window.md.
 *
 * <p>Invariant: a stage pays for that at most half of its own work, so its readers get on.
 */
public final class HotDisks {
  /** What a worker reported while its disk mostly read one stage. */
  private record Reading(long diskMicros, long sentBytes) {
    Reading plus(Reading other) {
      return new Reading(diskMicros + other.diskMicros, sentBytes + other.sentBytes);
    }
  }

  /** One holder's bytes of the stage, and for how much longer its disk would be reading them. */
  private record Backlog(Worker holder, long bytes, double micros) {}

  private final State state;
  private final Runs runs;
  private final Predicate<Worker> isFaulty;
  private final Map<StageState, Map<Worker, Reading>> readings = new LinkedHashMap<>();
  private long periodBeganAt;
  private long reviewedAt;
  private double idleSlotMicros;

  /** A faulty disk is left alone, since the waits for it are the evidence that names it. */
  public HotDisks(State state, Runs runs, Predicate<Worker> isFaulty) {
    this.state = state;
    this.runs = runs;
    this.isFaulty = isFaulty;
    periodBeganAt = state.now;
    reviewedAt = state.now;
  }

  public void reported(Worker worker, ToLeader.Transferred report) {
    if (report.diskStage() != null
        && report.diskBytes() > 0
        && state.jobs.find(report.diskStage()) instanceof StageState stage) {
      long sentBytes = Math.max(report.sentBytes(), report.diskBytes());
      readings
          .computeIfAbsent(stage, _ -> new LinkedHashMap<>())
          .merge(worker, new Reading(report.diskMicros(), sentBytes), Reading::plus);
    }
  }

  /** Call at each tick. */
  public void review() {
    int idleSlots = Math.max(0, state.pool.usableSlots - state.pool.running);
    idleSlotMicros += (double) idleSlots * (double) (state.now - reviewedAt);
    reviewedAt = state.now;
    long period = state.now - periodBeganAt;
    if (period >= Tuning.HITCH_MICROS) {
      readings.forEach(
          (stage, byHolder) -> {
            if (canBeRemade(stage)
                && byHolder.values().stream().anyMatch(each -> 2 * each.diskMicros > period)) {
              weigh(stage, backlogs(stage, byHolder), idleSlotMicros / (double) period);
            }
          });
      readings.clear();
      idleSlotMicros = 0;
      periodBeganAt = state.now;
    }
  }

  private static boolean canBeRemade(StageState stage) {
    return !stage.job.ended
        && stage.job.shared == null
        && stage.copies.checkpoint == null
        && stage.satisfied()
        && stage.inputs.stream().allMatch(in -> in.splits.coveredCount() == in.splits.count());
  }

  /** The longest first. */
  private static List<Backlog> backlogs(StageState stage, Map<Worker, Reading> byHolder) {
    double unread =
        stage.job.stages.values().stream()
            .filter(reader -> reader.inputs.contains(stage))
            .mapToDouble(
                reader -> (double) reader.splits.missingCost() / (double) reader.splits.totalCost())
            .max()
            .orElse(0);
    List<Backlog> backlogs = new ArrayList<>();
    byHolder.forEach(
        (holder, reading) -> {
          if (stage.holders.get(holder) instanceof StageState.Holding held) {
            double microsPerByte = (double) reading.diskMicros / (double) reading.sentBytes;
            backlogs.add(
                new Backlog(holder, held.bytes, unread * (double) held.bytes * microsPerByte));
          }
        });
    backlogs.sort(Comparator.comparingDouble(backlog -> -backlog.micros));
    return backlogs;
  }

  /** Gives up as many of the slowest holders' runs as saves the most slot time. */
  private void weigh(StageState stage, List<Backlog> backlogs, double idleSlots) {
    double bytes = 0;
    double bestMicros = 0;
    int best = 0;
    for (int count = 1; count <= backlogs.size(); count++) {
      bytes += (double) backlogs.get(count - 1).bytes;
      if (Tuning.FAR * count > state.pool.usable.size()
          || Tuning.MARGIN * (stage.copies.givenUpBytes + bytes) > (double) stage.madeBytes) {
        break;
      }
      double next = count < backlogs.size() ? backlogs.get(count).micros : 0;
      double savedMicros =
          (backlogs.getFirst().micros - next - Tuning.STUCK_MICROS) * idleSlots
              - Tuning.MARGIN * stage.totalMicros() * bytes / (double) stage.madeBytes;
      if (savedMicros > bestMicros) {
        bestMicros = savedMicros;
        best = count;
      }
    }
    List<Backlog> chosen = backlogs.subList(0, best);
    if (chosen.stream().map(Backlog::holder).noneMatch(isFaulty)) {
      for (Backlog backlog : chosen) {
        stage.copies.givenUpBytes += (double) backlog.bytes;
        runs.drop(
            backlog.holder,
            backlog.holder.runs.stream().filter(run -> run.stage == stage).toList());
      }
    }
  }
}
