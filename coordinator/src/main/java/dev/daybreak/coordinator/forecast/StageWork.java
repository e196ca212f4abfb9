package dev.daybreak.coordinator.forecast;

import dev.daybreak.api.Account;
import dev.daybreak.api.StageProfile;
import dev.daybreak.api.StageTail;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a stage has used so far, and when.
 *
 * @param shared its name, if other jobs may share it
 * @param donePart of its splits
 * @param begunPart the same, with one for each running task
 * @param milestones when parts of it were done. A brief stage has none
 */
public record StageWork(
    int id,
    List<Integer> inputs,
    @Nullable String shared,
    double donePart,
    double begunPart,
    double slotS,
    double cpuS,
    double maxTaskS,
    @Nullable Instant startedAt,
    @Nullable Instant finishedAt,
    List<StageTail.Done> milestones) {

  private static final double DOMINANT_PART = 0.25;

  public static StageWork of(StageProfile stage) {
    double splits = Math.max(1, stage.splits());
    return new StageWork(
        stage.id(),
        stage.inputs(),
        stage.shared(),
        Math.min(1, stage.splitsDone() / splits),
        Math.min(1, (stage.splitsDone() + stage.tasksRunning()) / splits),
        stage.slotS(),
        stage.account() instanceof Account account ? account.cpuS() : 0,
        stage.maxTaskS(),
        stage.startedAt(),
        stage.finishedAt(),
        stage.tail() instanceof StageTail tail ? tail.done() : List.of());
  }

  /** Whether one task took so much of it that the count of finished splits says little. */
  public boolean isDominated() {
    return maxTaskS > DOMINANT_PART * slotS;
  }
}
