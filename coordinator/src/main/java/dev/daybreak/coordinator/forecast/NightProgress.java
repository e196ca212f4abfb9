package dev.daybreak.coordinator.forecast;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToDoubleFunction;

/** Adds up how much of a past night's work is done tonight, and what that has taken. */
final class NightProgress {
  /** A stage of that night. A shared one is there once, whoever names it. */
  private static final class Stage {
    final StageWork then;

    /** The part that is done of the same stage tonight. */
    double timed;

    /** The part that the least advanced of its jobs has no more need of. */
    double passed = 1;

    double growth = 1;
    boolean isSubmitted;

    Stage(StageWork then) {
      this.then = then;
    }

    double leftS() {
      return (1 - Math.max(timed, passed)) * then.slotS();
    }
  }

  private final List<Stage> stages = new ArrayList<>();
  private final Map<String, Stage> shared = new HashMap<>();
  private final Set<String> sharedTonight = new HashSet<>();
  private double slotS;
  private double cpuS;
  private double foreignS;

  /** Takes in a job that has yet to be submitted tonight. */
  void expect(PastNight.Job job) {
    job.stages().values().forEach(then -> stageOf(then).passed = 0);
  }

  void add(PastNight.Job job, PastNight.Rerun run) {
    // Tonight's plan may lack a stage. It counts as done once one that read it has begun.
    Set<Integer> passed = new HashSet<>();
    double earlierS = job.stages().values().stream().mapToDouble(StageWork::slotS).sum();
    for (var entry : job.stages().reversed().entrySet()) {
      StageWork then = entry.getValue();
      earlierS -= then.slotS();
      double done;
      if (run.ended()) {
        done = 1;
      } else if (run.stages().get(entry.getKey()) instanceof StageWork now) {
        done = partDone(then, now);
      } else {
        done = passed.contains(then.id()) ? 1 : partOf(then, run.unplacedS() - earlierS);
      }
      if (done > 0) {
        passed.addAll(then.inputs());
      }
      Stage stage = stageOf(then);
      stage.passed = Math.min(stage.passed, done);
      stage.timed = Math.max(stage.timed, run.stages().containsKey(entry.getKey()) ? done : 0);
      stage.growth = run.growth();
      stage.isSubmitted = true;
    }
    run.stages().forEach((key, now) -> spend(now, !job.stages().containsKey(key)));
  }

  /** Slot time shows how far the running tasks have got. */
  private static double partDone(StageWork then, StageWork now) {
    double least = now.donePart() < 1 && then.isDominated() ? 0 : now.donePart();
    return Math.max(least, Math.min(now.begunPart(), partOf(then, now.slotS())));
  }

  private static double partOf(StageWork then, double slotS) {
    return slotS <= 0 ? 0 : Math.min(1, slotS / then.slotS());
  }

  private void spend(StageWork now, boolean isForeign) {
    if (now.shared() != null && !sharedTonight.add(now.shared())) {
      return;
    }
    if (isForeign) {
      foreignS += now.slotS();
    } else {
      slotS += now.slotS();
      cpuS += now.cpuS();
    }
  }

  private Stage stageOf(StageWork then) {
    var stage = new Stage(then);
    if (then.shared() != null && shared.putIfAbsent(then.shared(), stage) instanceof Stage known) {
      return known;
    }
    stages.add(stage);
    return stage;
  }

  private double sum(ToDoubleFunction<Stage> figure) {
    return stages.stream().mapToDouble(figure).sum();
  }

  /** The slot time of all these jobs in that night. */
  double wholeS() {
    return sum(stage -> stage.then.slotS());
  }

  /** The part of {@link #wholeS} that is not done tonight. */
  double leftS() {
    return sum(Stage::leftS);
  }

  /** Tonight's slot time in stages that that night did not have. */
  double foreignS() {
    return foreignS;
  }

  double comingPart() {
    return sum(stage -> stage.isSubmitted ? 0 : stage.leftS()) / (leftS() + 1);
  }

  /**
   * How many times as long the rest will take tonight. A full pool goes by its slot time. One that
   * mostly waits for barriers and fetches goes by CPU time, since a task that holds its slot for
   * longer there, as for a slow store, keeps nobody out.
   *
   * @param busyPart of that night's slots
   */
  double scale(double busyPart) {
    double growth = (sum(stage -> stage.growth * stage.leftS()) + 1) / (leftS() + 1);
    double fullness = Math.max(0, 2 * busyPart - 1);
    return growth
        * (fullness * pace(slotS, StageWork::slotS) + (1 - fullness) * pace(cpuS, StageWork::cpuS));
  }

  private double pace(double tookS, ToDoubleFunction<StageWork> time) {
    var pace = new NightPace();
    pace.add(
        null, tookS, sum(stage -> stage.timed * stage.growth * time.applyAsDouble(stage.then)));
    return pace.factorFor(sum(stage -> time.applyAsDouble(stage.then)));
  }
}
