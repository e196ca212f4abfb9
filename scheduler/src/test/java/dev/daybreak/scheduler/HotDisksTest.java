package dev.daybreak.scheduler;

import static dev.daybreak.scheduler.core.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.plan.stage.Stage;
import dev.daybreak.protocol.StageId;
import dev.daybreak.protocol.ToLeader;
import dev.daybreak.scheduler.Rig.Held;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Eight workers have each scanned 500 MB in a second, and their disks read 50 MB a second. */
class HotDisksTest {
  private static final long MB = 1_000_000;

  private final Rig rig = new Rig(8, 1);

  @BeforeEach
  void scan() {
    Stage scan = Rig.scan(0, 8);
    rig.submit("job", scan);
    List.copyOf(rig.tasks).forEach(task -> rig.finish(task, 500 * MB));
    rig.tell(Rig.stages("job", Rig.shuffle(1, 64, scan)));
  }

  @Test
  void theRunsOfOneDiskThatAllWaitForAreMadeAgain() {
    readFromDisks(List.of("w0"));

    assertThat(rig.disks.get("w0")).isEmpty();
    assertThat(rig.tasks).filteredOn(task -> task.stage() == 0).hasSize(1);
    assertThat(rig.stateOf("w0")).isEqualTo(PoolView.State.UP);
  }

  @Test
  void disksThatAreAllBusyAreWaitedFor() {
    readFromDisks(List.copyOf(rig.disks.keySet()));

    assertThat(rig.tasks).extracting(Held::stage).containsOnly(1);
  }

  @Test
  void soIsOneWhileNoSlotIsIdle() {
    rig.disks.keySet().forEach(worker -> rig.begin(rig.on(worker).getFirst()));
    readFromDisks(List.of("w0"));

    assertThat(rig.disks.get("w0")).hasSize(1);
  }

  private void readFromDisks(List<String> workers) {
    var stage = new StageId("job", 0, "digest");
    var read = new ToLeader.Transferred(SECOND / 2, 25 * MB, 0, 25 * MB, SECOND / 2, stage);
    for (int ping = 0; ping < 8; ping++) {
      workers.forEach(worker -> rig.say(worker, read));
      rig.pass(SECOND / 2);
    }
  }
}
