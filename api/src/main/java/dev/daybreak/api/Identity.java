package dev.daybreak.api;

import org.jspecify.annotations.Nullable;

/**
 * Whom a token stands for.
 *
 * @param team null for an operator, who may act for any team
 */
public record Identity(@Nullable String team) {}
