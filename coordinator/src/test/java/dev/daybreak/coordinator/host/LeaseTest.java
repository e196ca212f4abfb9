package dev.daybreak.coordinator.host;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.daybreak.coordinator.leader.Moment;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LeaseTest {
  private volatile long micros;
  private volatile Instant wall = Instant.EPOCH;
  private volatile Runnable append = () -> {};
  private final Lease lease = new Lease(this::now, () -> append.run());

  private Moment now() {
    return new Moment(micros, wall);
  }

  private void depose() {
    append =
        () -> {
          throw new NotLeading();
        };
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aLeaderThatHasSleptByEitherClockMustCommitAgain(boolean monotonic) {
    lease.committed(now());
    depose();
    assertThat(lease.pending(now())).isNull();
    micros += monotonic ? Lease.LENGTH.toNanos() / 1000 : 0;
    wall = monotonic ? wall : wall.plus(Lease.LENGTH);
    assertThatThrownBy(lease.pending(now())::join).hasCauseInstanceOf(NotLeading.class);
    assertThat(lease.pending(now())).isNotNull();
  }

  @Test
  void aLogThatIsSlowerThanTheLeaseStillServesThoseWhoAskedBefore() {
    append = () -> micros += 3 * Lease.LENGTH.toNanos() / 1000;
    Moment asked = now();
    lease.pending(asked).join();
    assertThat(lease.pending(asked)).isNull();
    assertThat(lease.pending(now())).isNotNull();
  }

  @Test
  void aNewLeaderWaitsOutAWholeLease() {
    assertThat(lease.leftOfPredecessor()).isGreaterThan(Lease.LENGTH);
    micros += 2 * Lease.LENGTH.toNanos() / 1000;
    assertThat(lease.leftOfPredecessor()).isZero();
  }
}
