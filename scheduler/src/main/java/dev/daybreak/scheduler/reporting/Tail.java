package dev.daybreak.scheduler.reporting;

import static java.util.Objects.requireNonNull;

import dev.daybreak.plan.stage.Slice;
import dev.daybreak.protocol.ToLeader;
import dev.daybreak.scheduler.TailView;
import dev.daybreak.scheduler.lineage.Attempt;
import dev.daybreak.scheduler.lineage.StageState;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/** Keeps a stage's {@link TailView}, until the stage is complete for the first time. */
final class Tail {
  private static final int WORKERS = 5;

  private final List<Long> doneMicros = new ArrayList<>();
  private final Deque<TailView.Task> last = new ArrayDeque<>();

  /** Call before the task's run is recorded, with the number of its splits that have no other. */
  void finished(Attempt attempt, ToLeader.TaskFinished report, int newSplits, long now) {
    if (newSplits == 0 || isComplete()) {
      return;
    }
    StageState stage = attempt.stage;
    long origin = requireNonNull(stage.stats.startedMicros);
    long percent = 100L * (stage.splits.coveredCount() + newSplits) / stage.splits.count();
    while (!isComplete() && percent >= TailView.PERCENTS.get(doneMicros.size())) {
      doneMicros.add(now - origin);
    }
    last.removeIf(task -> task.worker().equals(attempt.worker.name()));
    if (last.size() == WORKERS) {
      last.removeLast();
    }
    TaskStats stats = attempt.stats;
    last.addFirst(
        new TailView.Task(
            attempt.worker.name(),
            attempt.range.start(),
            attempt.range.size(),
            stats.atOwner,
            stats.assignedMicros - origin,
            attempt.sinceMicros - origin,
            now - origin,
            stats.inputMicros,
            report.slotMicros(),
            report.waitMicros(),
            inputBytes(attempt),
            report.bytes(),
            attempt.worker.slowness.factor(),
            stats.workerCpuMicros,
            stats.heartbeatGapMicros));
  }

  TailView view() {
    return new TailView(List.copyOf(doneMicros), List.copyOf(last));
  }

  private boolean isComplete() {
    return doneMicros.size() == TailView.PERCENTS.size();
  }

  private static long inputBytes(Attempt attempt) {
    return attempt.stage.plan.splits().subList(attempt.range.start(), attempt.range.end()).stream()
        .flatMap(split -> split.slices().stream())
        .filter(slice -> !slice.whole())
        .mapToLong(Slice::bytes)
        .sum();
  }
}
