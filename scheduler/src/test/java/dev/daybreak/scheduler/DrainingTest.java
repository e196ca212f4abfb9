package dev.daybreak.scheduler;

import static dev.daybreak.scheduler.core.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.protocol.ToLeader;
import dev.daybreak.protocol.ToWorker;
import dev.daybreak.scheduler.Rig.Held;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class DrainingTest {
  private static final Event INHERITED = new Event.JobAdded("job", "team", null, true);
  private static final Event SCAN = Rig.stages("job", Rig.scan(0, 4));

  @Test
  void aLeavingWorkerMayStopOnceItsTasksHaveEndedAndItsRunsAreCopied() {
    Rig rig = new Rig(2, 1);
    rig.submit("job", Rig.scan(0, 20));
    Held task = rig.on("w0").getFirst();
    rig.begin(task);
    rig.say("w0", new ToLeader.Leaving());
    rig.pass(SECOND);
    assertThat(rig.on("w0")).containsExactly(task);
    assertThat(rig.sent("w0", ToWorker.MayStop.class)).isEmpty();

    rig.finish(task);
    rig.pass(SECOND);
    assertThat(rig.disks.get("w1")).contains(task.order().run());
    assertThat(rig.sent("w0", ToWorker.MayStop.class)).isNotEmpty();
  }

  @Test
  void theLastWorkerKeepsItsRunsForASuccessorAndSaysWhoseTheyAre() {
    Rig rig = new Rig(1, 1);
    rig.submit("job", Rig.scan(0, 20));
    Held task = rig.on("w0").getFirst();
    rig.begin(task);
    rig.say("w0", new ToLeader.Leaving());
    rig.finish(task);
    rig.pass(3 * SECOND);
    assertThat(rig.sent("w0", ToWorker.MayStop.class)).isEmpty();
    assertThat(rig.scheduler.pool().workers().getFirst().reason()).contains("data of job job");

    rig.start("w1");
    rig.pass(SECOND);
    assertThat(rig.disks.get("w1")).contains(task.order().run());
    assertThat(rig.sent("w0", ToWorker.MayStop.class)).isNotEmpty();
  }

  @Test
  void onlyAnOperatorsDrainOutlastsARestart() {
    Rig rig = new Rig(2, 1);
    rig.tell(new Event.Drain("w1", true));
    for (String worker : List.of("w0", "w1")) {
      rig.say(worker, new ToLeader.Leaving());
      rig.kill(worker);
      rig.start(worker);
    }
    rig.pass(SECOND);

    assertThat(rig.stateOf("w0")).isEqualTo(PoolView.State.UP);
    assertThat(rig.stateOf("w1")).isEqualTo(PoolView.State.DRAINED);
  }

  @Test
  void aWorkerIsNotDrainedWhileItHoldsRunsOfAJobWhosePlanIsUnread() {
    Rig rig = withRunsOnW0(1);
    rig.replaceLeader(new Event.Drain("w0", true), new Event.JobsLoading(Set.of("job")));
    rig.tell(new Event.WorkerConnected("w0"));
    rig.pass(15 * SECOND);
    rig.now += SECOND;
    rig.tell(INHERITED, SCAN, new Event.JobsLoading(Set.of()));
    rig.pass(SECOND);
    assertThat(notices(rig)).doesNotContain(Command.Notice.Kind.DRAINED);

    rig.start("w1");
    rig.pass(5 * SECOND);
    assertThat(rig.stateOf("w0")).isEqualTo(PoolView.State.DRAINED);
    assertThat(rig.disks.get("w1")).containsAll(rig.disks.get("w0"));
  }

  @Test
  void aWorkerIsNotDrainedWhileANewLeaderWaitsForTheOthers() {
    Rig rig = withRunsOnW0(2);
    rig.replaceLeader(new Event.Drain("w0", true), INHERITED, SCAN);
    rig.tell(new Event.WorkerConnected("w0"));
    rig.pass(5 * SECOND);
    assertThat(notices(rig)).doesNotContain(Command.Notice.Kind.DRAINED);
  }

  @Test
  void aWorkerThatDiesWithRunsOfAnUnreadPlanHasNotStoppedAfterADrain() {
    Rig rig = withRunsOnW0(1);
    rig.replaceLeader(new Event.Drain("w0", true), new Event.JobsLoading(Set.of("job")));
    rig.tell(new Event.WorkerConnected("w0"));
    rig.kill("w0");
    assertThat(notices(rig)).endsWith(Command.Notice.Kind.LOST);
    assertThat(rig.commands(Command.Notice.class).getLast().jobs()).containsExactly("job");
  }

  @Test
  void anUnreadPlanHoldsUpNoWorkerThatLacksItsRuns() {
    Rig rig = withRunsOnW0(1);
    rig.replaceLeader(new Event.Drain("w1", true), new Event.JobsLoading(Set.of("job")));
    rig.start("w1");
    rig.pass(SECOND);
    assertThat(rig.stateOf("w1")).isEqualTo(PoolView.State.DRAINED);
  }

  private static Rig withRunsOnW0(int workers) {
    Rig rig = new Rig(workers, 1);
    rig.tell(new Event.JobAdded("job", "team", null, false), SCAN);
    rig.finishAll();
    assertThat(rig.disks.get("w0")).isNotEmpty();
    return rig;
  }

  private static List<Command.Notice.Kind> notices(Rig rig) {
    return rig.commands(Command.Notice.class).stream().map(Command.Notice::kind).toList();
  }
}
