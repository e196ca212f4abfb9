package dev.daybreak.sql.syntax;

import org.jspecify.annotations.Nullable;

/**
 * Where a statement was written, which decides what it means.
 *
 * @param text with its variables filled in
 * @param spark null in DuckDB's dialect
 * @param namespace where a table with a bare name is looked for in the catalog, if anywhere
 */
public record Origin(SqlText text, @Nullable SparkSettings spark, @Nullable String namespace) {}
