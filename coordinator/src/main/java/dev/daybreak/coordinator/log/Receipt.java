package dev.daybreak.coordinator.log;

import org.jspecify.annotations.Nullable;

/**
 * What came of a request, for any later copy of it.
 *
 * @param request a digest of all that its copies share
 * @param caller the team whose token sent it; empty for an operator
 * @param refusal null if it took effect
 * @param seed of the token that it made, if it made one
 */
public record Receipt(
    String request, String caller, Verdict.@Nullable Refused refusal, @Nullable String seed) {}
