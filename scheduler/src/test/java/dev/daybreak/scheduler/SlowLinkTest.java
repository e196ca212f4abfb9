package dev.daybreak.scheduler;

import static dev.daybreak.scheduler.core.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.protocol.ToLeader;
import dev.daybreak.protocol.ToWorker;
import dev.daybreak.testkit.KnownIssue;
import org.junit.jupiter.api.Test;

/** Pings and requests queue behind long orders on the link to a worker. */
class SlowLinkTest {
  private static void fallBehindFor(Rig rig, int seconds) {
    long ping = rig.sent("w0", ToWorker.Ping.class).getLast().number();
    rig.silent.add("w0");
    for (int second = 0; second < seconds; second++) {
      rig.pass(SECOND);
      rig.say("w0", new ToLeader.Heartbeat(++ping, rig.disk));
    }
  }

  @Test
  void theOnlyWorkerIsKeptWhilePingsReachItEverLater() {
    Rig rig = new Rig(1, 1);
    rig.submit("job", Rig.scan(0, 1));
    fallBehindFor(rig, 60);
    KnownIssue.shows(
        "slow-link-from-leader",
        "expected: UP",
        () -> assertThat(rig.stateOf("w0")).isEqualTo(PoolView.State.UP));
  }

  @Test
  void aJobDoesNotWaitForAWorkerThatIsEverFurtherBehindWhileAnotherIsIdle() {
    Rig rig = new Rig(2, 1);
    rig.submit("job", Rig.scan(0, 2));
    rig.hungDisks.add("w0");
    rig.finishAll();
    assertThat(rig.commands(Command.StageComplete.class)).isEmpty();
    fallBehindFor(rig, 20);
    rig.finishAll();
    assertThat(rig.commands(Command.StageComplete.class)).hasSize(1);
  }
}
