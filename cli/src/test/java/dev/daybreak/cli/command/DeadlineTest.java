package dev.daybreak.cli.command;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.ZonedDateTime;
import org.junit.jupiter.api.Test;

class DeadlineTest {
  // Clocks in Berlin go forward during this night.
  private static final ZonedDateTime EVENING =
      ZonedDateTime.parse("2026-03-28T22:00+01:00[Europe/Berlin]");

  @Test
  void aTimeOfDayIsItsNextOccurrence() {
    assertThat(SubmitCommand.deadline("06:00", EVENING)).isEqualTo("2026-03-29T04:00:00Z");
    assertThat(SubmitCommand.deadline("6:00", EVENING)).isEqualTo("2026-03-29T04:00:00Z");
    assertThat(SubmitCommand.deadline("23:30", EVENING)).isEqualTo("2026-03-28T22:30:00Z");
  }

  @Test
  void anInstantIsTakenAsItIs() {
    assertThat(SubmitCommand.deadline("2026-01-31T06:00Z", EVENING))
        .isEqualTo("2026-01-31T06:00:00Z");
  }

  @Test
  void anythingElseIsRefusedWithAnExample() {
    assertThatThrownBy(() -> SubmitCommand.deadline("6am", EVENING)).hasMessageContaining("06:00");
  }
}
