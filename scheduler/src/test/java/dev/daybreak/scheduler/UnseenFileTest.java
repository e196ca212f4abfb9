package dev.daybreak.scheduler;

import static dev.daybreak.scheduler.core.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.protocol.ToLeader;
import dev.daybreak.scheduler.Rig.Held;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

/** A local file that a worker does not find has been deleted, or lies on a mount that it lacks. */
class UnseenFileTest {
  private final Rig rig = new Rig(3, 2);

  private void scan(Predicate<Held> unseen) {
    rig.submit("job", Rig.scan(0, 20));
    for (int step = 0; step < 30; step++) {
      for (Held task : List.copyOf(rig.tasks)) {
        if (rig.tasks.contains(task) && unseen.test(task)) {
          rig.tasks.remove(task);
          String message = "/lake/a.csv was deleted. " + JobException.UNSEEN_HERE;
          rig.say(
              task.worker(),
              new ToLeader.TaskFailed(task.order().task(), ErrorCode.INPUT_CHANGED, message, 1));
        } else if (rig.tasks.contains(task)) {
          rig.finish(task);
        }
      }
      rig.pass(SECOND / 10);
    }
  }

  @Test
  void oneWorkersWordFailsNoJob() {
    scan(task -> task.worker().equals("w1"));
    assertThat(rig.commands(Command.StageFailed.class)).isEmpty();
    assertThat(rig.commands(Command.StageComplete.class)).hasSize(1);
  }

  @Test
  void aFileThatNoWorkerFindsHasChanged() {
    scan(task -> task.range().start() == 0);
    assertThat(rig.commands(Command.StageFailed.class))
        .singleElement()
        .satisfies(failed -> assertThat(failed.code()).isEqualTo(ErrorCode.INPUT_CHANGED));
  }
}
