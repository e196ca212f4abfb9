package dev.daybreak.coordinator.leader;

import static java.util.Objects.requireNonNullElse;

import dev.daybreak.api.Account;
import dev.daybreak.api.JobProfile;
import dev.daybreak.api.PoolEvent;
import dev.daybreak.api.SlotSeconds;
import dev.daybreak.api.StageProfile;
import dev.daybreak.coordinator.log.Entry;
import dev.daybreak.coordinator.log.Ledger;
import dev.daybreak.scheduler.JobView;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** What one job has used and lost: what earlier leaders logged, plus what this one has seen. */
final class JobFigures {
  private static final int MAX_REDOS_KEPT = 200;
  private static final double ROUNDING_S = 1e-7;

  private final String job;
  private final Map<Integer, Entry.Stage> inherited;
  private final List<JobProfile.Redo> redone = new ArrayList<>();

  /** By stage, the most slot time that has been sent to the log, from which clients are told. */
  private final Map<Integer, Double> shownS = new HashMap<>();

  private final double earlierSlotWaitS;
  private Entry.@Nullable Standing standing;

  /**
   * A new leader weighs the stages anew, but only a loss may take back what the last one showed.
   */
  private double leastProgress;

  JobFigures(String job, Ledger ledger) {
    this.job = job;
    inherited = ledger.stagesOf(job);
    standing = ledger.standingOf(job);
    earlierSlotWaitS = standing == null ? 0 : standing.slotWaitS();
    leastProgress = standing == null ? 0 : standing.progress();
  }

  /** How the job stood under the last leader; null once this one has timed it. */
  Entry.@Nullable Standing inheritedStanding(@Nullable JobView view) {
    if (view != null && !view.guessed()) {
      standing = null;
    }
    return standing;
  }

  double slotWaitS(@Nullable JobView view) {
    return earlierSlotWaitS + (view == null ? 0 : Pool.seconds(view.slotWaitMicros()));
  }

  double progress(@Nullable JobView view) {
    double seen = Math.max(leastProgress, view == null ? 0 : view.progress());
    return inheritedStanding(view) instanceof Entry.Standing earlier ? earlier.progress() : seen;
  }

  /** The stages as they are to be logged now. */
  List<Entry.Stage> toLog(@Nullable Staging plan, @Nullable JobView view, Moment now) {
    List<Entry.Stage> stages = List.copyOf(stages(plan, view, false, now).values());
    stages.forEach(stage -> shownS.merge(stage.id(), stage.slotS().used(), Math::max));
    return stages;
  }

  void noteLoss(PoolEvent loss, PoolEvent.Cost cost, boolean inherited) {
    if (!inherited) {
      leastProgress = 0;
    }
    String text =
        cost.tasks() == 0 && cost.slotS() == 0
            ? loss.text()
            : String.format(
                Locale.ROOT,
                "%s was lost, and with it %d of this job's tasks and %.1f s of its slot time.",
                loss.node(),
                cost.tasks(),
                cost.slotS());
    if (redone.size() < MAX_REDOS_KEPT) {
      redone.add(new JobProfile.Redo(loss.at(), loss.node(), text));
    }
  }

  List<JobProfile.Redo> redone() {
    return List.copyOf(redone);
  }

  /**
   * By outline, the stages of which anything is known.
   *
   * @param cutShort whether the running tasks' time is to be thrown away
   */
  Map<Integer, Entry.Stage> stages(
      @Nullable Staging plan, @Nullable JobView view, boolean cutShort, Moment now) {
    Map<Integer, Entry.Stage> stages = new TreeMap<>(inherited);
    if (plan != null) {
      // A stage's last second is logged with the next step, and may not have reached the ledger.
      plan.inherited().forEach((id, stage) -> stages.put(id, atLeast(stages.get(id), stage)));
      for (JobView.StageView stage : view == null ? List.<JobView.StageView>of() : view.stages()) {
        int id = plan.outlineOf(stage.id());
        stages.merge(id, seen(id, plan.isShared(id), stage, cutShort, now), JobFigures::sum);
      }
    }
    stages.replaceAll((_, stage) -> noLessThanShown(stage));
    return stages;
  }

  /** A task may report less than it was seen to hold, and a counter must not fall. */
  private Entry.Stage noLessThanShown(Entry.Stage stage) {
    double lackS = shownS.getOrDefault(stage.id(), 0.0) - stage.slotS().used();
    return lackS < ROUNDING_S
        ? stage
        : new Entry.Stage(
            job,
            stage.id(),
            stage.shared(),
            stage.splitsMade(),
            stage.splitsRedone(),
            stage.startedAt(),
            stage.finishedAt(),
            stage.slotS().plus(new SlotSeconds(lackS, 0, 0, 0, 0)),
            stage.medianTaskS(),
            stage.maxTaskS(),
            stage.account());
  }

  SlotSeconds slotS(@Nullable Staging plan, @Nullable JobView view, boolean cutShort, Moment now) {
    return slotS(stages(plan, view, cutShort, now));
  }

  /** A shared stage's time is no one job's. */
  static SlotSeconds slotS(Map<Integer, Entry.Stage> stages) {
    return stages.values().stream()
        .filter(stage -> !stage.shared())
        .map(Entry.Stage::slotS)
        .reduce(SlotSeconds.NONE, SlotSeconds::plus);
  }

  private Entry.Stage seen(
      int id, boolean shared, JobView.StageView stage, boolean cutShort, Moment now) {
    double running = Pool.seconds(stage.runningMicros());
    // This leader cannot tell what was lost before it came, but no split is done first twice.
    int earlier = inherited.get(id) instanceof Entry.Stage logged ? logged.splitsMade() : 0;
    int again =
        Math.clamp((long) earlier + stage.splitsMade() - stage.splits(), 0, stage.splitsMade());
    double againS =
        Pool.seconds(stage.slotTime().useful())
            * ((double) again / Math.max(1, stage.splitsMade()));
    return new Entry.Stage(
        job,
        id,
        shared,
        stage.splitsMade() - again,
        stage.splitsRedone() + again,
        now.wallAtIfAny(stage.startedMicros()),
        now.wallAtIfAny(stage.finishedMicros()),
        Pool.seconds(stage.slotTime())
            .plus(new SlotSeconds(-againS, againS, 0, 0, 0))
            .plus(new SlotSeconds(cutShort ? 0 : running, 0, cutShort ? running : 0, 0, 0)),
        Pool.seconds(stage.medianTaskMicros()),
        Pool.seconds(stage.maxTaskMicros()),
        Account.of(stage.use()));
  }

  private Entry.Stage atLeast(Entry.@Nullable Stage logged, StageProfile finished) {
    SlotSeconds time = logged == null ? SlotSeconds.NONE : logged.slotS();
    if (logged != null && logged.finishedAt() != null && time.used() >= finished.slotS()) {
      return logged;
    }
    return new Entry.Stage(
        job,
        finished.id(),
        finished.shared() != null,
        logged == null ? 0 : logged.splitsMade(),
        finished.splitsRedone(),
        finished.startedAt(),
        finished.finishedAt(),
        time.plus(new SlotSeconds(Math.max(0, finished.slotS() - time.used()), 0, 0, 0, 0)),
        finished.medianTaskS(),
        finished.maxTaskS(),
        requireNonNullElse(finished.account(), Account.NONE));
  }

  private static Entry.Stage sum(Entry.Stage first, Entry.Stage then) {
    // Medians do not add up, so it is that of the larger part.
    boolean thenIsLarger = then.medianTaskS() > 0 && then.slotS().used() > first.slotS().used();
    return new Entry.Stage(
        first.job(),
        first.id(),
        first.shared(),
        first.splitsMade() + then.splitsMade(),
        first.splitsRedone() + then.splitsRedone(),
        first.startedAt() == null ? then.startedAt() : first.startedAt(),
        first.finishedAt() == null ? then.finishedAt() : first.finishedAt(),
        first.slotS().plus(then.slotS()),
        thenIsLarger || first.medianTaskS() == 0 ? then.medianTaskS() : first.medianTaskS(),
        Math.max(first.maxTaskS(), then.maxTaskS()),
        first.account().plus(then.account()));
  }
}
