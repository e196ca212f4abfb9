package dev.daybreak.scheduler;

import static dev.daybreak.scheduler.core.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.protocol.ToLeader;
import dev.daybreak.protocol.ToWorker;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class NewcomersTest {
  private static final int WORKERS = 40;

  private final Rig rig = new Rig(WORKERS, 1);

  @Test
  void nearTheEndAReplacementGreetsItsPeersAndGetsNoTask() {
    rig.submit("job", Rig.scan(0, 3 * WORKERS));
    join("new");
    rig.pass(SECOND);
    rig.finishAll();

    assertThat(rig.finished).hasSize(3 * WORKERS);
    assertThat(tasksOf("new")).isEmpty();
    assertThat(rig.sent("new", ToWorker.Peers.class))
        .singleElement()
        .matches(told -> told.workers().size() == WORKERS);

    rig.tell(new Event.JobEnded("job"));
    rig.submit("next", Rig.scan(0, 3 * WORKERS));
    assertThat(tasksOf("new")).isNotEmpty();
  }

  @Test
  void aLongBacklogUsesItAtOnce() {
    rig.submit("job", Rig.scan(0, 30 * WORKERS));
    join("new");
    assertThat(tasksOf("new")).isNotEmpty();
  }

  @Test
  void aPoolThatGrowsByMuchUsesThem() {
    rig.submit("job", Rig.scan(0, 3 * WORKERS));
    IntStream.range(0, WORKERS / 2).forEach(i -> join("new" + i));
    assertThat(IntStream.range(0, WORKERS / 2).filter(i -> tasksOf("new" + i).isEmpty()))
        .hasSizeLessThanOrEqualTo(WORKERS / 10);
  }

  @Test
  void workThatWaitsAsLongAsAColdStartUsesIt() {
    rig.submit("job", Rig.scan(0, 3 * WORKERS));
    join("new");
    rig.pass(3 * SECOND);
    assertThat(tasksOf("new")).isNotEmpty();
  }

  @Test
  void theNextLeaderHoldsItBackToo() {
    rig.submit("job", Rig.scan(0, 3 * WORKERS));
    join("new");
    rig.pass(SECOND);
    rig.replaceLeader(
        new Event.JobAdded("job", "team", null, true), Rig.stages("job", Rig.scan(0, 3 * WORKERS)));
    rig.tell(new Event.WorkerConnected("new"));
    rig.say("new", new ToLeader.Metered(2 * SECOND, 0, 0));
    IntStream.range(0, WORKERS).forEach(i -> rig.tell(new Event.WorkerConnected("w" + i)));
    rig.finishAll();

    assertThat(rig.finished).hasSize(3 * WORKERS);
    assertThat(tasksOf("new")).isEmpty();
  }

  private List<ToWorker.RunTask> tasksOf(String worker) {
    return rig.sent(worker, ToWorker.RunTask.class);
  }

  /** Registers a process that has never been pinged. */
  private void join(String worker) {
    rig.poolSize = 0;
    rig.start(worker);
  }
}
