package dev.daybreak.api;

import org.jspecify.annotations.Nullable;

/**
 * Cancels whatever is submitted under a key, even if that has yet to arrive.
 *
 * @param team as in the {@link Submission}
 */
public record Cancellation(String key, @Nullable String team) {}
