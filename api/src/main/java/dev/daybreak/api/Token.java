package dev.daybreak.api;

import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * A team's credential.
 *
 * @param secret shown once, when it is made; the cluster keeps only its digest
 */
public record Token(String id, String team, Instant createdAt, @Nullable String secret) {
  /** Asks for a new token. */
  public record Request(String team) {}
}
