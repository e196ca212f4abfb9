package dev.daybreak.storage.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.engine.memory.Billing.Haste;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class ThrottlesTest {
  private static final long SECOND = 1_000_000_000;

  private final Throttles throttles = new Throttles(Duration.ofSeconds(20));

  @Test
  void onlyAServedRepeatShortensThePause() {
    refuseOften();
    throttles.served("s3://bucket/table/file", false);
    assertThat(throttles.pause.nanosFor(Haste.YIELDING)).isGreaterThan(25 * SECOND);
    throttles.served("s3://bucket/table/file", true);
    assertThat(throttles.pause.nanosFor(Haste.YIELDING)).isLessThan(7 * SECOND);
  }

  @Test
  void anEagerCallPausesBriefly() {
    refuseOften();
    assertThat(throttles.pause.nanosFor(Haste.EAGER)).isLessThan(SECOND / 2);
  }

  @Test
  void repeatsThatAreRefusedInAnyFolderLengthenItAndFirstRefusalsDoNot() throws Exception {
    long first = throttles.pause.nanosFor(Haste.YIELDING);
    assertThat(throttles.awaitRepeat("s3://bucket/a/file", false, System.nanoTime())).isTrue();
    assertThat(throttles.pause.nanosFor(Haste.YIELDING)).isEqualTo(first);

    assertThat(throttles.awaitRepeat("s3://bucket/a/file", true, System.nanoTime())).isTrue();
    assertThat(throttles.awaitRepeat("s3://bucket/b/file", true, System.nanoTime())).isTrue();
    assertThat(throttles.pause.nanosFor(Haste.YIELDING)).isEqualTo(4 * first);
  }

  @Test
  void refusingEveryOtherRepeatLengthensItOnlyForThoseThatYield() {
    assertThat(afterEveryOtherIsRefused(Haste.EAGER)).isLessThan(SECOND / 100);
    assertThat(afterEveryOtherIsRefused(Haste.YIELDING)).isGreaterThan(10 * SECOND);
  }

  private static long afterEveryOtherIsRefused(Haste haste) {
    var pause = new Throttles.Pause();
    for (int i = 0; i < 20; i++) {
      pause.refused(true, haste);
      pause.repeatWasServed(haste);
    }
    return pause.nanosFor(haste);
  }

  @Test
  void timeSpentYieldingDoesNotCountTowardsGivingUp() {
    long anHourAgo = System.nanoTime() - 3600 * SECOND;
    assertThat(refusedLine().isHopeless(Haste.EAGER, anHourAgo, 20 * SECOND)).isTrue();
    Throttles.Line line = refusedLine();
    assertThat(line.isHopeless(Haste.YIELDING, anHourAgo, 20 * SECOND)).isFalse();
    assertThat(line.isHopeless(Haste.EAGER, anHourAgo, 20 * SECOND)).isFalse();
  }

  @Test
  void aReadThatNoTaskAwaitsIsGivenUp() {
    Throttles.Line line = refusedLine();
    assertThat(line.isHopeless(Haste.UNAWAITED, System.nanoTime(), 20 * SECOND)).isFalse();
    assertThat(line.isHopeless(Haste.UNAWAITED, System.nanoTime() - 121 * SECOND, 20 * SECOND))
        .isTrue();
  }

  private void refuseOften() {
    for (int i = 0; i < 20; i++) {
      throttles.pause.refused(true, Haste.YIELDING);
    }
  }

  private static Throttles.Line refusedLine() {
    var line = new Throttles.Line();
    line.refused();
    return line;
  }
}
