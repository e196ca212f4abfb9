package dev.daybreak.sql.syntax;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import java.time.DateTimeException;
import java.time.ZoneId;
import java.util.Optional;
import java.util.regex.Pattern;

/** The settings of a script that change its answers. */
public record SparkSettings(boolean ansi, ZoneId zone) {
  static final String ZONE = "spark.sql.session.timeZone";
  private static final String ANSI = "spark.sql.ansi.enabled";

  /** Other names are those of variables, or configure Spark's machines. */
  private static final Pattern MAY_CHANGE_ANSWERS =
      Pattern.compile("spark\\.(sql|wap|datasource)\\..*");

  private static final Pattern ONLY_TUNE =
      Pattern.compile(
          "spark\\.sql\\.((adaptive|cbo|codegen|exchange|inMemoryColumnarStorage|join|objectHashAggregate|optimizer|shuffle|statistics|ui|windowExec)\\..*"
              + "|autoBroadcastJoinThreshold|broadcastTimeout"
              + "|files\\.(maxPartitionBytes|maxRecordsPerFile|openCostInBytes|m..PartitionNum)"
              + "|(parquet|orc)\\.(compression\\.codec|enableVectorizedReader|filterPushdown))");

  /** Refuses a setting that could change an answer, and is not followed. */
  public SparkSettings with(String name, String value) {
    if (name.equals(ANSI)) {
      if (!value.matches("(?i)true|false")) {
        throw new JobException(ErrorCode.INVALID_ARGUMENT, ANSI + " is true or false.");
      }
      return new SparkSettings(Boolean.parseBoolean(value), zone);
    }
    if (name.equals(ZONE)) {
      try {
        return new SparkSettings(ansi, ZoneId.of(value, ZoneId.SHORT_IDS).normalized());
      } catch (DateTimeException _) {
        throw new JobException(
            ErrorCode.INVALID_ARGUMENT, "There is no time zone \"%s\".".formatted(value));
      }
    }
    if (name.equals(WriteSettings.OVERWRITE_MODE) || name.equals(WriteSettings.ASSIGNMENT)) {
      var _ = WriteSettings.of(asked -> Optional.of(value).filter(_ -> asked.equals(name)));
      return this;
    }
    if (MAY_CHANGE_ANSWERS.matcher(name).matches() && !ONLY_TUNE.matcher(name).matches()) {
      throw new JobException(
          ErrorCode.NOT_SUPPORTED,
          "The setting %s may change an answer, and is not supported.".formatted(name));
    }
    return this;
  }
}
