package dev.daybreak.sql.syntax;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import org.jspecify.annotations.Nullable;

/** Whose SQL a text is written in. */
public enum Language {
  DUCKDB,
  SPARK;

  /** The one that a job names as its dialect, if it names any. */
  public static Language named(@Nullable String dialect) {
    return switch (dialect == null ? "duckdb" : Names.fold(dialect)) {
      case "duckdb" -> DUCKDB;
      case "spark" -> SPARK;
      default ->
          throw new JobException(
              ErrorCode.INVALID_ARGUMENT,
              "There is no dialect \"%s\". Give duckdb or spark.".formatted(dialect));
    };
  }
}
