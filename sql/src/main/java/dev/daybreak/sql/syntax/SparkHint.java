package dev.daybreak.sql.syntax;

import dev.daybreak.plan.JobException;
import dev.daybreak.sql.SqlException;
import java.util.Map;
import java.util.function.Supplier;

/** Tells a user who has sent Spark's SQL in DuckDB's dialect that there is another. */
public final class SparkHint {
  public static final String TEXT = "If this is Spark's SQL, give --dialect spark.";

  private SparkHint() {}

  public static SqlException addedTo(SqlException refusal) {
    return new SqlException(
        refusal.code(),
        refusal.getMessage() + "\n" + TEXT,
        refusal.line(),
        refusal.column(),
        refusal.suggestions());
  }

  /** Reads a text. A refusal has the hint if only Spark's syntax allows the text. */
  static <T> T reading(
      SqlText text, Language language, Map<String, String> parameters, Supplier<T> reader) {
    try {
      return reader.get();
    } catch (SqlException refusal) {
      throw language == Language.DUCKDB
              && parses(text, Language.SPARK, Map.of())
              && !parses(text, Language.DUCKDB, parameters)
          ? addedTo(refusal)
          : refusal;
    }
  }

  private static boolean parses(SqlText text, Language language, Map<String, String> parameters) {
    try {
      return !Parser.script(text, language, parameters).isEmpty();
    } catch (JobException _) {
      return false;
    }
  }
}
