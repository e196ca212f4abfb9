package dev.daybreak.api;

import org.jspecify.annotations.Nullable;

/**
 * A value that is bound to a placeholder, and never becomes part of the SQL's text.
 *
 * @param type a SQL type; by default VARCHAR
 * @param value as a cast from VARCHAR would read it
 */
public record Parameter(@Nullable String type, @Nullable String value) {}
