package dev.daybreak.api;

import static java.util.Objects.requireNonNullElse;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Carries what some statements have set over to a session that others have changed meanwhile.
 *
 * @param after the session of their outcome
 * @param touched from the same outcome
 * @param current null for a new session
 * @param kept what the outcomes of later requests have touched, which stays as in {@code current}
 */
public record SessionMerge(
    String after,
    List<String> touched,
    @Nullable String current,
    List<String> kept,
    @Nullable String team) {
  public SessionMerge {
    kept = requireNonNullElse(kept, List.of());
  }
}
