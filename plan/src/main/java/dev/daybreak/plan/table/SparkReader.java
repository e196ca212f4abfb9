package dev.daybreak.plan.table;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Marks a table that a statement defines by its path. Its files are found and read by the rules of
 * Spark's reader, and nothing is guessed of their headers or delimiters.
 *
 * @param options Spark's, by their names in lower case. They have been checked
 * @param morePaths those after the table's first
 * @param byLines whether each line goes through from_csv or from_json, which take all options, and
 *     not through the quicker readers
 */
public record SparkReader(Map<String, String> options, List<String> morePaths, boolean byLines) {
  public static final String CORRUPT_COLUMN = "columnnameofcorruptrecord";

  /** Makes CSV Hive's delimited text. Its characters part fields, items, and keys from values. */
  public static final String HIVE_SEPARATORS = "daybreak.separators";

  /** Has the keys of JSON match in any case, as they do for Hive. */
  public static final String ANY_CASE = "daybreak.anycase";

  /**
   * For a job that infers types. The header of CSV is a row too, and JSON's one column is the line.
   */
  public static final String FOR_TYPES = "daybreak.fortypes";

  /** Says that the columns of JSON were inferred from every line, and so fit each that is JSON. */
  public static final String INFERRED = "daybreak.inferred";

  /** What becomes of a record that does not fit its columns. */
  public enum Mode {
    FAILFAST,
    PERMISSIVE,
    DROPMALFORMED
  }

  public @Nullable String option(String name) {
    return options.get(name);
  }

  public boolean flag(String name) {
    return Boolean.parseBoolean(options.get(name));
  }

  public boolean isHiveText() {
    return options.containsKey(HIVE_SEPARATORS);
  }

  public Mode mode() {
    return Mode.valueOf(options.getOrDefault("mode", Mode.FAILFAST.name()));
  }

  /** Whether a record that does not fit leaves the job running. */
  public boolean isLenient() {
    return mode() != Mode.FAILFAST;
  }

  public String corruptColumn() {
    return options.getOrDefault(CORRUPT_COLUMN, "_corrupt_record");
  }
}
