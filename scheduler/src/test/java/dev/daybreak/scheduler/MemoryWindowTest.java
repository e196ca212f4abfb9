package dev.daybreak.scheduler;

import static dev.daybreak.scheduler.core.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.plan.stage.Slice;
import dev.daybreak.plan.stage.Split;
import dev.daybreak.plan.stage.Stage;
import dev.daybreak.protocol.ToLeader;
import dev.daybreak.protocol.ToWorker;
import dev.daybreak.scheduler.Rig.Held;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Four workers have a GB of memory each, and more slots than the jobs have splits. */
class MemoryWindowTest {
  private static final long MB = 1_000_000;

  private final Rig rig = new Rig(4, 8);

  @Test
  void onSlowDisksAJobWaitsUntilItsRunsFitTheMemory() {
    disksRead(10 * MB);
    submit("first", 2000 * MB);
    submit("second", 2000 * MB);

    assertThat(jobsAtWork()).containsExactly("first");
    assertThat(rig.scheduler.job("second").orElseThrow().toString())
        .contains("memory for its runs");

    rig.tell(new Event.JobEnded("first"));
    rig.pass(SECOND);
    assertThat(jobsAtWork()).contains("second");
  }

  @Test
  void disksAreProbedBeforeTheFirstJobsOverflowTheMemory() {
    rig.probedSpeeds = (_, _) -> 10 * MB;
    submit("first", 3000 * MB);
    assertThat(rig.sent("w0", ToWorker.Probe.class)).isEmpty();
    submit("second", 3000 * MB);
    submit("third", 3000 * MB);

    assertThat(jobsAtWork()).doesNotContain("third");
  }

  @Test
  void aScanThatJoinsASmallStageWaitsLikeAnyOther() {
    disksRead(10 * MB);
    submit("first", 3000 * MB);
    Stage small = Rig.scan(0, 1);
    rig.submit("second", small);
    rig.finishWhile(task -> task.job().equals("second"));
    List<Slice> copied = Rig.shuffle(1, 1, small).splits().getFirst().slices();
    var split = new Split(List.of(new Split.TablePart(0, List.of())), copied, 1, SECOND, null);
    rig.tell(Rig.stages("second", new Stage(1, "", small.program(), List.of(split), 1, 2000 * MB)));
    rig.pass(SECOND);

    assertThat(jobsAtWork()).containsExactly("first");
  }

  @Test
  void thoseThatFitTogetherRunTogether() {
    disksRead(10 * MB);
    submit("first", 1000 * MB);
    submit("second", 1000 * MB);

    assertThat(jobsAtWork()).containsExactly("first", "second");
  }

  @Test
  void onFastDisksNoneWaits() {
    disksRead(100_000 * MB);
    submit("first", 2000 * MB);
    submit("second", 2000 * MB);

    assertThat(jobsAtWork()).containsExactly("first", "second");
  }

  @Test
  void oneThatIsLargerThanTheMemoryRunsAlone() {
    disksRead(10 * MB);
    submit("first", 5000 * MB);
    submit("second", 5000 * MB);

    assertThat(jobsAtWork()).containsExactly("first");
  }

  @Test
  void thoseThatAreFarLargerDoNotWait() {
    disksRead(10 * MB);
    submit("first", 50_000 * MB);
    submit("second", 50_000 * MB);

    assertThat(jobsAtWork()).containsExactly("first", "second");
  }

  @Test
  void aJobThatIsStuckHoldsUpNoOtherForLong() {
    disksRead(10 * MB);
    submit("first", 2000 * MB);
    submit("second", 2000 * MB);
    rig.pass(30 * SECOND);

    assertThat(jobsAtWork()).contains("second");
  }

  private void disksRead(long bytesPerSecond) {
    var read = new ToLeader.Transferred(SECOND, bytesPerSecond, 0, bytesPerSecond, SECOND);
    rig.disks.keySet().forEach(worker -> rig.say(worker, read));
  }

  private void submit(String job, long outputBytes) {
    Stage scan = Rig.scan(0, 4);
    rig.submit(job, new Stage(0, "", scan.program(), scan.splits(), 1, outputBytes));
    rig.pass(SECOND / 2);
  }

  private List<String> jobsAtWork() {
    return rig.tasks.stream().map(Held::job).distinct().toList();
  }
}
