package dev.daybreak.coordinator.leader;

import java.time.Duration;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/** A reading of both clocks. Only the monotonic one times anything; the other is for people. */
public record Moment(long micros, Instant wall) {
  Instant wallAt(long otherMicros) {
    return wall.plusMillis((otherMicros - micros) / 1000);
  }

  @Nullable Instant wallAtIfAny(@Nullable Long otherMicros) {
    return otherMicros == null ? null : wallAt(otherMicros);
  }

  long microsAt(Instant otherWall) {
    return micros + Duration.between(wall, otherWall).toMillis() * 1000;
  }
}
