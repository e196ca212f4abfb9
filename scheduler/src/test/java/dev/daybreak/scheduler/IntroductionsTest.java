package dev.daybreak.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.protocol.ToWorker;
import dev.daybreak.scheduler.core.Micros;
import org.junit.jupiter.api.Test;

class IntroductionsTest {
  private final Rig rig = new Rig(3, 1);

  @Test
  void anIdlePoolIsIntroducedOnceItHasSettledAndBeforeItsConnectionsClose() {
    rig.pass(Micros.MINUTE);
    assertThat(rig.sent("w0", ToWorker.Peers.class))
        .singleElement()
        .matches(told -> told.workers().size() == 3);
    rig.pass(5 * Micros.MINUTE);
    assertThat(rig.sent("w0", ToWorker.Peers.class)).hasSize(2);
  }

  @Test
  void aBusyOneIsNot() {
    rig.submit("job", Rig.scan(0, 3));
    rig.pass(10 * Micros.SECOND);
    assertThat(rig.sent("w0", ToWorker.Peers.class)).isEmpty();
    rig.tell(new Event.JobEnded("job"));
    rig.pass(Micros.SECOND);
    assertThat(rig.sent("w0", ToWorker.Peers.class)).hasSize(1);
  }
}
