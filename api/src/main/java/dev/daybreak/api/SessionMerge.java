package dev.daybreak.api;

import org.jspecify.annotations.Nullable;

/**
 * Carries what some statements have changed over to a session that others have changed meanwhile.
 *
 * @param before the session that the statements were sent with; null for a new one
 * @param after the session of their outcome
 */
public record SessionMerge(
    @Nullable String before, String after, String current, @Nullable String team) {}
