package dev.daybreak.sql;

import dev.daybreak.plan.table.TableSpec;
import dev.daybreak.sql.syntax.Language;
import dev.daybreak.sql.syntax.Script;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Map;

/**
 * What a query sees besides its tables. It is pinned at submission.
 *
 * @param parameters the value of each {@code $name}, which is typed as a string literal would be
 */
public record Environment(
    Instant now, ZoneId zone, Map<String, String> parameters, Language language) {
  /** The parameter from which random values follow. A pool gives it the job's id. */
  public static final String SEED = "daybreak_seed";

  /** The parameter that {@code current_user} gives. A pool sets it to the job's team. */
  public static final String USER = "daybreak_user";

  public static final String DEFAULT_USER = "default";

  /** In DuckDB's dialect. */
  public Environment(Instant now, ZoneId zone, Map<String, String> parameters) {
    this(now, zone, parameters, Language.DUCKDB);
  }

  /** In UTC, without parameters. */
  /** A pattern may print the zone, and Spark's default has a name. */
  public Environment {
    zone = zone.equals(ZoneOffset.UTC) ? ZoneId.of("UTC") : zone;
  }

  public static Environment at(Instant now) {
    return new Environment(now, ZoneOffset.UTC, Map.of());
  }

  public String seed() {
    return parameters.getOrDefault(SEED, now.toString());
  }

  public String user() {
    return parameters.getOrDefault(USER, DEFAULT_USER);
  }

  /** Reads the text of a job that has an output. */
  public Script parse(String sql) {
    return Script.parse(sql, language, zone, parameters);
  }

  /** The table as this dialect reads its files. */
  public TableSpec reading(TableSpec table) {
    return language == Language.SPARK ? table.forSpark() : table;
  }
}
