package dev.daybreak.scheduler;

import static dev.daybreak.scheduler.core.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.plan.Use;
import dev.daybreak.protocol.ToLeader;
import dev.daybreak.protocol.ToWorker;
import dev.daybreak.scheduler.Rig.Held;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SlowStoreCopiesTest {
  @ParameterizedTest
  @CsvSource({"0,false", "30,true"})
  void aRunIsPricedByItsWaitForTheStoreToo(long waitSeconds, boolean copied) {
    Rig rig = new Rig(4, 1, Tuning.DEFAULT.withLossRate(20));

    assertThat(copiesFirstRun(rig, 16, waitSeconds)).isEqualTo(copied);
  }

  @Test
  void theFirstRunIsNotPricedByTheWaitsOfAllThatHaveBegun() {
    Rig rig = new Rig(40, 1, Tuning.DEFAULT.withLossRate(20));

    assertThat(copiesFirstRun(rig, 400, 40)).isFalse();
  }

  private static boolean copiesFirstRun(Rig rig, int splits, long waitSeconds) {
    rig.submit("job", Rig.scan(0, splits));
    rig.pass(SECOND);
    Held task = rig.tasks.getFirst();
    Use use = Use.cpu(SECOND).plus(Use.storeWait(waitSeconds * SECOND));
    var charges = List.of(new ToLeader.Charge("job", 0, false, use));
    rig.say(
        task.worker(),
        new ToLeader.TaskFinished(task.order().task(), SECOND, 0, 100_000_000, charges));
    return rig.disks.keySet().stream()
        .anyMatch(w -> !rig.sent(w, ToWorker.CopyRuns.class).isEmpty());
  }
}
