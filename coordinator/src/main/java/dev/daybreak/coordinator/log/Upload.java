package dev.daybreak.coordinator.log;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the log knows of a job's current attempt at its output.
 *
 * @param id null until an upload is open
 * @param etags empty until it is decided to publish this attempt
 * @param committing whether that has been decided of any attempt
 * @param replaces the ETag that the key must have; null if it must be free
 */
public record Upload(
    int attempt,
    @Nullable String id,
    List<String> etags,
    boolean committing,
    @Nullable String replaces) {

  /** Whether some leader, even a deposed one, may publish this attempt at any moment. */
  public boolean publishable() {
    return !etags.isEmpty();
  }
}
