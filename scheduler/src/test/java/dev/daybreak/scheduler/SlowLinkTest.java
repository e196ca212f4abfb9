package dev.daybreak.scheduler;

import static dev.daybreak.scheduler.core.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.protocol.ToLeader;
import dev.daybreak.protocol.ToWorker;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Pings and requests queue behind long orders on the link to a worker. */
class SlowLinkTest {
  private final Rig rig = new Rig(1, 1);

  @BeforeEach
  void submit() {
    rig.submit("job", Rig.scan(0, 1));
  }

  private void receiveFor(int seconds) {
    rig.silent.add("w0");
    for (int second = 0; second < seconds; second++) {
      rig.pass(SECOND);
      rig.say("w0", new ToLeader.Receiving());
    }
  }

  @Test
  void aWorkerIsKeptWhileAnOrderArrivesAndGivenUpAsSoonAsEverWhenThatStops() {
    receiveFor(60);
    assertThat(rig.stateOf("w0")).isEqualTo(PoolView.State.UP);
    rig.pass(4 * SECOND);
    assertThat(rig.stateOf("w0")).isEqualTo(PoolView.State.SUSPECT);
  }

  @Test
  void aWorkerIsKeptWhilePingsReachItEverLater() {
    long ping = rig.sent("w0", ToWorker.Ping.class).getLast().number();
    rig.silent.add("w0");
    for (int second = 0; second < 60; second++) {
      rig.pass(SECOND);
      rig.say("w0", new ToLeader.Heartbeat(++ping, rig.disk));
    }
    assertThat(rig.stateOf("w0")).isEqualTo(PoolView.State.UP);
  }

  @Test
  void theTimeForASummaryCountsFromWhenItsRequestArrives() {
    rig.hungDisks.add("w0");
    rig.finishAll();
    receiveFor(60);
    rig.silent.clear();
    rig.pass(25 * SECOND);
    assertThat(rig.stateOf("w0")).isEqualTo(PoolView.State.UP);
    assertThat(rig.sent("w0", ToWorker.DropRuns.class)).isEmpty();

    // Orders that come after it excuse nothing.
    for (int second = 0; second < 7; second++) {
      rig.say("w0", new ToLeader.Receiving());
      rig.pass(SECOND);
    }
    assertThat(rig.sent("w0", ToWorker.DropRuns.class)).isNotEmpty();
  }
}
