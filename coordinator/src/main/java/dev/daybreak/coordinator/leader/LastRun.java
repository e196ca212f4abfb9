package dev.daybreak.coordinator.leader;

import static java.util.Objects.requireNonNullElse;

import dev.daybreak.api.JobProfile;
import dev.daybreak.api.StageProfile;
import dev.daybreak.coordinator.forecast.Demand;
import dev.daybreak.coordinator.log.Blob;
import dev.daybreak.coordinator.log.Ending;
import dev.daybreak.coordinator.log.Entry;
import dev.daybreak.coordinator.log.LoggedJob;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What a job took when it last succeeded, as the ground for a forecast. */
record LastRun(List<Stage> stages, double slotS, Ending.Conditions conditions) {
  /** A task sets its stage's time if it took this many times a slot's fair part of the stage. */
  private static final double LOPSIDED = 1.5;

  /**
   * One of its stages.
   *
   * @param leastS what it would have taken with any number of slots
   * @param shared its name, if other jobs may have shared it
   */
  record Stage(
      int id, List<Integer> inputs, double slotS, double leastS, @Nullable String shared) {}

  static LastRun of(LoggedJob job, Ending end) {
    if (end.conditions() instanceof Ending.Conditions conditions
        && end.profile() instanceof Blob profile) {
      List<Stage> stages =
          profile.decode(JobProfile.class).stages().stream()
              .map(stage -> of(stage, conditions.slots()))
              .toList();
      if (!stages.isEmpty()) {
        return new LastRun(stages, stages.stream().mapToDouble(Stage::slotS).sum(), conditions);
      }
    }
    // An older release ran it, or its profile was too large to keep.
    Duration took = Duration.between(requireNonNullElse(job.startedAt(), end.at()), end.at());
    var whole = new Stage(0, List.of(), end.slotS().used(), took.toMillis() / 1e3, null);
    return new LastRun(List.of(whole), whole.slotS(), new Ending.Conditions(1, 1, Map.of()));
  }

  private static Stage of(StageProfile stage, int slots) {
    double split = stage.slotS() / Math.max(1, stage.splits());
    boolean lopsided = stage.maxTaskS() > LOPSIDED * stage.slotS() / slots;
    double least = lopsided ? Math.max(split, stage.maxTaskS()) : split;
    return new Stage(stage.id(), stage.inputs(), stage.slotS(), least, stage.shared());
  }

  Stream<String> sharedStages() {
    return stages.stream().flatMap(stage -> Stream.ofNullable(stage.shared()));
  }

  /**
   * How many times as large the input is today. A table whose size is not known counts as it was.
   *
   * @param mayGrow whether jobs that have yet to end may add to it
   */
  double growth(Map<String, Long> tableBytes, boolean mayGrow) {
    double then = 1;
    double today = 1;
    for (var table : conditions.tableBytes().entrySet()) {
      long was = table.getValue();
      long is = tableBytes.getOrDefault(table.getKey(), was);
      then += (double) was;
      today += (double) (mayGrow ? Math.max(was, is) : is);
    }
    return today / then;
  }

  /**
   * What a job like it has left; null once it has used more slot time than was expected.
   *
   * @param soFar today's stages, by id
   * @param readers how many unfinished jobs had each shared stage
   */
  @Nullable Demand left(double growth, Map<Integer, Entry.Stage> soFar, Map<String, Long> readers) {
    double usedS = soFar.values().stream().mapToDouble(stage -> stage.slotS().used()).sum();
    if (usedS > 0 && usedS >= growth * slotS) {
      return null;
    }
    // Today's plan may differ. Time that fits no stage of the same id is taken off the earliest.
    double unmatchedS = usedS - stages.stream().mapToDouble(s -> usedS(s, growth, soFar)).sum();
    List<Demand.Stage> left = new ArrayList<>();
    double workS = 0;
    for (Stage stage : stages) {
      double openS = growth * stage.slotS() - usedS(stage, growth, soFar);
      double takenS = Math.min(openS, unmatchedS);
      unmatchedS -= takenS;
      openS -= takenS;
      double longestS = soFar.get(stage.id()) instanceof Entry.Stage run ? run.maxTaskS() : 0;
      double leastS = openS > 0 || usedS == 0 ? growth * stage.leastS() - longestS : 0;
      double poolS = openS * conditions.overhead();
      left.add(new Demand.Stage(stage.id(), stage.inputs(), poolS, leastS));
      workS += stage.shared() == null ? poolS : poolS / readers.getOrDefault(stage.shared(), 1L);
    }
    return new Demand(workS, left);
  }

  private static double usedS(Stage stage, double growth, Map<Integer, Entry.Stage> soFar) {
    return soFar.get(stage.id()) instanceof Entry.Stage today
        ? Math.min(today.slotS().used(), growth * stage.slotS())
        : 0;
  }
}
