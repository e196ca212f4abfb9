package dev.daybreak.scheduler;

import static dev.daybreak.scheduler.core.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.stage.Stage;
import dev.daybreak.protocol.Range;
import dev.daybreak.protocol.ToLeader;
import dev.daybreak.protocol.ToWorker;
import dev.daybreak.scheduler.Rig.Held;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DiskTurnsTest {
  /** What the rig's workers say that their disks hold. */
  private static final long DISK = 1L << 40;

  @Test
  void aJobThatWaitsGetsNoTaskWhateverItsRankUntilTheOtherHasEnded() {
    Rig rig = new Rig(1, 4);
    rig.submit("short", Rig.scan(0, 2));
    rig.submit("long", Rig.scan(0, 40));
    refuse(rig, "long", Map.of("short", DISK / 2, "long", DISK / 2));
    rig.tell(new Event.DeadlineSet("long", rig.now + 12 * SECOND));
    rig.pass(SECOND);

    assertThat(rig.tasks).extracting(Held::job).containsOnly("short");
    assertThat(rig.scheduler.job("long").orElseThrow().waitingFor()).contains("its turn");
    rig.tell(new Event.JobEnded("short"));
    assertThat(rig.tasks).extracting(Held::job).containsOnly("long");
  }

  @Test
  void aJobIsNotFailedForADiskThatAnothersSpillsFill() {
    Rig rig = new Rig(1, 4);
    rig.submit("hog", Rig.scan(0, 1));
    rig.begin(rig.tasks.getFirst());
    rig.submit("innocent", Rig.scan(0, 1));
    for (int second = 0; second < 200; second++) {
      refuse(rig, "innocent", Map.of("hog", DISK, "innocent", 1L));
      rig.pass(SECOND);
    }

    assertThat(rig.commands(Command.StageFailed.class)).isEmpty();
  }

  @Test
  void aJobThatFillsEveryDiskFailsThoughShorterOnesKeepComing() {
    Rig rig = new Rig(2, 4);
    rig.submit("hog", Rig.scan(0, 100));
    for (int second = 0; second < 30; second++) {
      rig.submit("short" + second, Rig.scan(0, 1));
      refuse(rig, "hog", Map.of("hog", DISK, "short" + second, 1000L));
      rig.finishWhile(task -> !task.job().equals("hog"));
      rig.pass(SECOND);
    }

    assertThat(rig.commands(Command.StageFailed.class))
        .extracting(Command.StageFailed::job)
        .containsExactly("hog");
  }

  @Test
  void aJobIsNotFailedWhileTheDiskThatItNeedsIsRestarting() {
    Rig rig = new Rig(2, 1);
    rig.submit("job", Rig.scan(0, 4));
    rig.kill("w1");
    for (int second = 0; second < 20; second++) {
      refuse(rig, "job", Map.of("job", DISK));
      rig.pass(SECOND);
    }
    rig.start("w1");
    rig.finishWhile(task -> task.worker().equals("w1"));

    assertThat(rig.commands(Command.StageFailed.class)).isEmpty();
  }

  /** The others have long been full, and the last is wiped just after it has refused a task too. */
  @ParameterizedTest
  @ValueSource(strings = {"w1", "another-name"})
  void aJobWaitsForTheReplacementOfAWipedWorker(String replacement) {
    Rig rig = new Rig(2, 1);
    rig.submit("job", Rig.scan(0, 4));
    rig.forEachTask(55, task -> rig.refuse(task, Map.of()));
    rig.kill("w1");
    rig.forEachTask(180, task -> rig.refuse(task, Map.of()));

    rig.start(replacement);
    rig.forEachTask(
        40,
        task -> {
          if (task.worker().equals(replacement)) {
            rig.finish(task);
          } else {
            rig.refuse(task, Map.of());
          }
        });

    assertThat(rig.commands(Command.StageFailed.class)).isEmpty();
    assertThat(rig.commands(Command.StageComplete.class)).hasSize(1);
  }

  /**
   * The disks hold two stages, and a loss needs the first again beside the second and the third.
   */
  @Test
  void aRepairThatDoesNotFitBesideLaterStagesMakesThemAgainToo() {
    Rig rig = new Rig(2, 1);
    Stage scan = Rig.scan(0, 4);
    Stage second = Rig.shuffle(1, 4, scan);
    Stage third = Rig.shuffle(2, 4, second);
    rig.submit("job", scan);
    rig.finishAll();
    rig.tell(Rig.stages("job", second));
    rig.finishAll();
    rig.tell(Rig.stages("job", third));
    rig.finish(rig.on("w0").getFirst());
    rig.kill("w1");
    rig.disks.remove("w1");
    rig.start("w1");
    Set<Held> complained = new HashSet<>();

    rig.forEachTask(
        180,
        task -> {
          if (task.stage() == 0
              && rig.disks.get("w0").stream().anyMatch(run -> run.stage().stage() == 2)) {
            rig.refuse(task, Map.of());
          } else if ((task.stage() == 0
              || rig.disks.values().stream()
                      .flatMap(Set::stream)
                      .filter(run -> run.stage().stage() == task.stage() - 1)
                      .distinct()
                      .count()
                  == 4)) {
            rig.finish(task);
          } else if (complained.add(task)) {
            rig.complain(task, task.stage() - 1, new Range(0, 4));
          }
        });

    assertThat(rig.commands(Command.StageFailed.class)).isEmpty();
    assertThat(rig.commands(Command.StageComplete.class)).hasSize(3);
  }

  @Test
  void aJobWhoseTasksFitOnlyOneAtATimeRunsThemSo() {
    Rig rig = new Rig(1, 4);
    rig.submit("job", Rig.scan(0, 20));
    for (int step = 0; step < 100; step++) {
      if (rig.tasks.size() > 1) {
        refuse(rig, "job", Map.of("job", DISK));
      } else {
        List.copyOf(rig.tasks).forEach(rig::finish);
      }
      rig.pass(SECOND / 10);
    }

    assertThat(rig.commands(Command.StageFailed.class)).isEmpty();
    assertThat(rig.commands(Command.StageComplete.class)).hasSize(1);
  }

  @Test
  void fullDisksDoNotLoseTheInputOfTheTaskThatMetThem() {
    Rig rig = new Rig(1, 1);
    var scan = Rig.scan(0, 2);
    rig.submit("job", scan);
    rig.finishAll();
    rig.tell(Rig.stages("job", scan, Rig.shuffle(1, 1, scan)));
    rig.begin(rig.tasks.getFirst());
    rig.tell(Rig.stages("job", scan, Rig.shuffle(1, 1, scan)));
    refuse(rig, "job", Map.of("job", DISK));

    assertThat(rig.sent("w0", ToWorker.DropRuns.class)).isEmpty();
  }

  /** Each holds too little to be stopped at first, and none can go on. */
  @ParameterizedTest
  @ValueSource(ints = {7, 2})
  void smallJobsThatAreStuckBesideALargeOneMakeWayForIt(int percent) {
    Rig rig = new Rig(1, 8);
    giveTurn(rig, "large", Rig.scan(0, 3));
    rig.finish(rig.tasks.getFirst(), DISK / 100 * (100 - 2 * percent));
    for (String job : List.of("a", "b")) {
      rig.submit(job, Rig.scan(0, 2));
      rig.finish(rig.tasks.getLast(), DISK / 100 * percent);
    }
    rig.forEachTask(
        120,
        task -> {
          if (rig.disks.get("w0").stream().allMatch(run -> run.stage().job().equals(task.job()))) {
            rig.finish(task);
            rig.commands(Command.StageComplete.class)
                .forEach(complete -> rig.tell(new Event.JobEnded(complete.job())));
          } else if (task.job().equals("large") || percent > 2) {
            rig.refuse(task, Map.of());
          }
        });

    assertThat(rig.commands(Command.StageFailed.class)).isEmpty();
    assertThat(rig.commands(Command.StageComplete.class))
        .extracting(Command.StageComplete::job)
        .containsExactly("large", "a", "b");
  }

  /** Its upload cannot be opened or completed, say. */
  @ParameterizedTest
  @ValueSource(longs = {DISK / 2, 1})
  void aJobThatOnlyWaitsForTheLeaderLosesItsTurn(long otherBytes) {
    Rig rig = new Rig(1, 4);
    giveTurn(rig, "stuck", Rig.scan(0, 1));
    rig.finish(rig.tasks.getFirst(), DISK / 2);
    rig.submit("other", Rig.scan(0, 4));
    Consumer<Held> needsRoom =
        task -> {
          if (rig.disks.get("w0").stream().anyMatch(run -> run.stage().job().equals("stuck"))) {
            rig.refuse(task, Map.of("other", otherBytes));
          } else {
            rig.finish(task);
          }
        };
    rig.forEachTask(25, needsRoom);
    assertThat(rig.finished).hasSize(1);

    rig.forEachTask(15, needsRoom);
    assertThat(rig.commands(Command.StageComplete.class))
        .extracting(Command.StageComplete::job)
        .containsExactly("stuck", "other");
  }

  @Test
  void aJobWhoseUploadsAreDroppedOneAfterAnotherLosesItsTurn() {
    Rig rig = new Rig(1, 4);
    Stage upload = Rig.upload();
    giveTurn(rig, "stuck", upload);
    rig.submit("other", Rig.scan(0, 40));
    refuse(rig, "other", Map.of("stuck", DISK / 2, "other", DISK / 2));
    for (int id = 1; id < 9; id++) {
      rig.tasks.stream()
          .filter(task -> task.job().equals("stuck"))
          .toList()
          .forEach(task -> rig.finish(task, DISK / 2));
      rig.pass(5 * SECOND);
      rig.tell(Rig.stages("stuck", new Stage(id, "", upload.program(), upload.splits(), 1, 0)));
    }
    assertThat(rig.tasks).extracting(Held::job).containsOnly("other");
  }

  @Test
  void aJobKeepsItsTurnThroughManyShortWaitsForItsNextStage() {
    Rig rig = new Rig(1, 4);
    giveTurn(rig, "deep", Rig.scan(0, 1));
    rig.submit("other", Rig.scan(0, 40));
    refuse(rig, "other", Map.of("deep", DISK / 2, "other", DISK / 2));
    for (int id = 1; id < 9; id++) {
      rig.finish(rig.tasks.getFirst(), DISK / 2);
      rig.pass(20 * SECOND);
      rig.tell(Rig.stages("deep", Rig.scan(id, 1)));
      rig.pass(SECOND);
    }
    assertThat(rig.tasks).extracting(Held::job).containsOnly("deep");
  }

  @Test
  void aJobGetsItsTurnThoughShorterOnesKeepComing() {
    Rig rig = new Rig(1, 4);
    giveTurn(rig, "short0", Rig.scan(0, 1));
    rig.submit("long", Rig.scan(0, 40));
    refuse(rig, "long", Map.of("short0", DISK / 2, "long", DISK / 2));
    for (int i = 1; i <= Tuning.STRIKES + 1; i++) {
      String last = "short" + (i - 1);
      rig.submit("short" + i, Rig.scan(0, 1));
      refuse(rig, "short" + i, Map.of(last, DISK / 2, "short" + i, DISK / 2));
      rig.pass(SECOND);
      assertThat(rig.tasks).extracting(Held::job).containsOnly(last);
      rig.tell(new Event.JobEnded(last));
    }
    assertThat(rig.tasks).extracting(Held::job).containsOnly("long");
  }

  /** Submits a job, which wins a turn from one that then ends. */
  private static void giveTurn(Rig rig, String job, Stage stage) {
    rig.submit(job, stage);
    rig.submit("loser", Rig.scan(0, 40));
    refuse(rig, "loser", Map.of(job, DISK / 2, "loser", DISK / 2));
    assertThat(rig.scheduler.job("loser").orElseThrow().waitingFor()).contains("its turn");
    rig.tell(new Event.JobEnded("loser"));
  }

  private static void refuse(Rig rig, String job, Map<String, Long> bytes) {
    for (Held task : List.copyOf(rig.tasks)) {
      if (task.job().equals(job) && rig.tasks.contains(task)) {
        rig.say(task.worker(), new ToLeader.DiskFull(bytes));
        rig.fail(task, ErrorCode.DISK_FULL);
      }
    }
  }
}
