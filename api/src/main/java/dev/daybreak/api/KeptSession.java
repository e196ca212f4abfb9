package dev.daybreak.api;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Text that the pool keeps for a client who cannot keep its own session.
 *
 * @param content null if there is none
 * @param version in a reply, null if there is none, or if a write has found another version. In a
 *     request, the one to replace, or null to create it
 */
public record KeptSession(@Nullable String content, @Nullable String version) {
  /** After its last write. */
  public static final Duration KEPT_FOR = Duration.ofHours(48);

  public static final int MAX_OF_TEAM = 2000;
}
