package dev.daybreak.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.protocol.ToLeader;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Runs that are made again do not count as written. */
class WrittenBytesTest {
  private final Rig rig = new Rig(1, 1);

  private long writtenAfterOneTask(Set<Integer> counted) {
    rig.tell(
        new Event.JobAdded("a", "team", null, false, counted), Rig.stages("a", Rig.scan(0, 1)));
    Rig.Held task = rig.tasks.getFirst();
    rig.begin(task);
    rig.say(task.worker(), new ToLeader.Writing(Map.of("a", 70L)));
    long unsealed = rig.scheduler.job("a").orElseThrow().writtenBytes();
    rig.finish(task, 100);
    return unsealed + rig.scheduler.job("a").orElseThrow().writtenBytes();
  }

  @Test
  void aNewStageCounts() {
    assertThat(writtenAfterOneTask(Set.of())).isEqualTo(170);
  }

  @Test
  void oneThatAnEarlierLeaderCountedDoesNot() {
    assertThat(writtenAfterOneTask(Set.of(0))).isZero();
  }
}
