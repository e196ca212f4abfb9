package dev.daybreak.sql.syntax;

import dev.daybreak.engine.spark.SparkTimes;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import java.time.DateTimeException;
import java.time.ZoneId;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;

/** The settings of a script that change its answers. */
public record SparkSettings(boolean ansi, ZoneId zone, boolean lastKeyWins, boolean legacyTimes) {
  static final String ZONE = "spark.sql.session.timeZone";
  private static final String ANSI = "spark.sql.ansi.enabled";
  private static final String REPEATED_KEYS = "spark.sql.mapKeyDedupPolicy";
  private static final String TIME_PARSER = "spark.sql.legacy.timeParserPolicy";

  /** Other names are those of variables, or configure Spark's machines. */
  private static final Pattern MAY_CHANGE_ANSWERS =
      Pattern.compile(
          "spark\\.((sql|wap|datasource)\\..*|databricks\\.delta\\.(schema|replaceWhere)\\..*)");

  private static final Pattern ONLY_TUNE =
      Pattern.compile(
          "spark\\.sql\\.((adaptive|cbo|codegen|exchange|inMemoryColumnarStorage|join|objectHashAggregate|optimizer|shuffle|statistics|ui|windowExec)\\..*"
              + "|autoBroadcastJoinThreshold|broadcastTimeout|constraintPropagation\\.enabled|debug\\.maxToStringFields"
              + "|(execution|planChangeLog|sources\\.(bucketing|v2\\.bucketing))\\..*|hive\\.(convertMetastore.*|metastorePartitionPruning|manageFilesourcePartitions)"
              + "|legacy\\.(createHiveTableByDefault|allowNonEmptyLocationInCTAS)|catalogImplementation|warehouse\\.dir"
              + "|(repl|pyspark|connect|session\\.localRelation[^.]*)(\\..*)?"
              + "|streaming\\..*|maxConcurrentOutputFileWriters|analyzer\\.(failAmbiguousSelfJoin|maxIterations)"
              + "|sources\\.(commitProtocolClass|outputCommitterClass|parallelPartitionDiscovery\\..*)|parquet\\.(output\\.committer\\.class|fs\\.optimized\\..*)"
              + "|datetime\\.java8API\\.enabled|orc\\.impl|iceberg\\.handle-timestamp-without-timezone|(csv|sources)\\.compression.*|pivotMaxValues|subexpressionElimination\\..*"
              + "|iceberg\\.(vectorization\\.enabled|planning\\.preserve-data-grouping|distribution-mode|compression-.*|advisory-partition-size)|parquet\\.writeLegacyFormat|maxPlanStringLength"
              + "|(bucketing|dynamicPartitionPruning|inMemoryTableScanStatistics|limit|skewJoin|sort|sortMergeJoinExec|thriftServer|tungsten)\\..*"
              + "|defaultSizeInBytes|defaultCacheStorageLevel|leafNodeDefaultParallelism|maxMetadataStringLength|requireAllClusterKeysFor.*|sources\\.fileCompressionFactor"
              + "|(parquet|orc)\\.(aggregatePushdown|block\\.size|cacheMetadata|columnarReaderBatchSize|enableNestedColumnVectorizedReader|recordLevelFilter\\.enabled)"
              + "|avro\\.(compression\\.codec|deflate\\.level)|hive\\.filesourcePartitionFileCacheSize|catalog\\.\\w+\\.cache(-enabled|\\..*)"
              + "|iceberg\\.(aggregate-push-down\\.enabled|check-(nullability|ordering)|executor-cache\\..*|locality\\.enabled)"
              + "|files\\.(maxPartitionBytes|maxRecordsPerFile|openCostInBytes|m..PartitionNum)"
              + "|(parquet|orc)\\.(compression\\.codec|enableVectorizedReader|filterPushdown))");

  /**
   * By name, a pattern of the values that Daybreak behaves by. Under EXCEPTION, Spark either fails
   * or answers as under CORRECTED.
   */
  private static final Map<String, String> FOLLOWED =
      Map.ofEntries(
          Map.entry("spark.sql.ansi.doubleQuotedIdentifiers", "false"),
          Map.entry("spark.databricks.delta.schema.autoMerge.enabled", "false"),
          Map.entry("spark.sql.caseSensitive", "false"),
          Map.entry("spark.sql.crossJoin.enabled", "true"),
          Map.entry("spark.sql.cteRecursionLevelLimit", "100"),
          Map.entry("spark.sql.decimalOperations.allowPrecisionLoss", "true"),
          Map.entry("spark.sql.files.ignoreCorruptFiles", "false"),
          Map.entry("spark.sql.files.ignoreMissingFiles", "false"),
          Map.entry("spark.sql.groupByAliases", "true"),
          Map.entry("spark.sql.groupByOrdinal", "true"),
          Map.entry("spark.sql.jsonGenerator.ignoreNullFields", "true"),
          Map.entry("spark.sql.legacy.sizeOfNull", "true"),
          Map.entry("spark.sql.ansi.enforceReservedKeywords", "false"),
          Map.entry("spark.sql.avro.datetimeRebaseModeInRead", "CORRECTED|EXCEPTION"),
          Map.entry("spark.sql.avro.datetimeRebaseModeInWrite", "CORRECTED|EXCEPTION"),
          Map.entry("spark.sql.columnNameOfCorruptRecord", "(?-i:_corrupt_record)"),
          Map.entry("spark.sql.lateralColumnAlias.enableImplicitResolution", "true"),
          Map.entry("spark.sql.legacy.allowNegativeScaleOfDecimal", "false"),
          Map.entry("spark.sql.legacy.ctePrecedencePolicy", "CORRECTED"),
          Map.entry("spark.sql.orc.mergeSchema", "true|false"),
          Map.entry("spark.sql.parquet.binaryAsString", "false"),
          Map.entry("spark.sql.parquet.inferTimestampNTZ.enabled", "true"),
          Map.entry("spark.sql.parquet.int96AsTimestamp", "true"),
          Map.entry("spark.sql.retainGroupColumns", "true"),
          Map.entry("spark.sql.runSQLOnFiles", "true"),
          Map.entry("spark.sql.selfJoinAutoResolveAmbiguity", "true"),
          Map.entry("spark.sql.orderByOrdinal", "true"),
          Map.entry("spark.sql.parquet.mergeSchema", "true|false"),
          Map.entry("spark.sql.parquet.outputTimestampType", "INT96|TIMESTAMP_MICROS"),
          Map.entry("spark.sql.parquet.datetimeRebaseModeInRead", "CORRECTED|EXCEPTION"),
          Map.entry("spark.sql.parquet.int96RebaseModeInRead", "CORRECTED|EXCEPTION"),
          // Spark marks a file that it writes under LEGACY, and reads the same values back.
          Map.entry("spark.sql.parquet.datetimeRebaseModeInWrite", "CORRECTED|EXCEPTION|LEGACY"),
          Map.entry("spark.sql.parquet.int96RebaseModeInWrite", "CORRECTED|EXCEPTION|LEGACY"),
          Map.entry("spark.sql.csv.parser.columnPruning.enabled", "true"),
          Map.entry("spark.sql.sources.default", "parquet"),
          Map.entry("spark.sql.sources.partitionColumnTypeInference.enabled", "true"),
          Map.entry("spark.sql.timestampType", "TIMESTAMP_LTZ"),
          Map.entry("spark.sql.parser.escapedStringLiterals", "false"),
          Map.entry("spark.sql.parser.quotedRegexColumnNames", "false"),
          Map.entry("spark.sql.variable.substitute", "true"));

  public SparkSettings(boolean ansi, ZoneId zone) {
    this(ansi, zone, false, false);
  }

  /** Refuses a name that is no zone's. */
  public static ZoneId zoneNamed(String name) {
    try {
      return SparkTimes.zone(name);
    } catch (DateTimeException _) {
      throw new JobException(
          ErrorCode.INVALID_ARGUMENT, "There is no time zone \"%s\".".formatted(name));
    }
  }

  /** Refuses a setting that could change an answer, and is not followed. */
  public SparkSettings with(String name, String value) {
    if (name.equals(ANSI)) {
      if (!value.matches("(?i)true|false")) {
        throw new JobException(ErrorCode.INVALID_ARGUMENT, ANSI + " is true or false.");
      }
      return new SparkSettings(Boolean.parseBoolean(value), zone, lastKeyWins, legacyTimes);
    }
    if (name.equals(REPEATED_KEYS) && value.matches("(?i)EXCEPTION|LAST_WIN")) {
      return new SparkSettings(ansi, zone, value.matches("(?i)LAST_WIN"), legacyTimes);
    }
    if (name.equals(TIME_PARSER) && value.matches("(?i)CORRECTED|EXCEPTION|LEGACY")) {
      return new SparkSettings(ansi, zone, lastKeyWins, value.matches("(?i)LEGACY"));
    }
    if (name.equals(ZONE)) {
      return new SparkSettings(ansi, zoneNamed(value), lastKeyWins, legacyTimes);
    }
    if (name.equals(WriteSettings.OVERWRITE_MODE) || name.equals(WriteSettings.ASSIGNMENT)) {
      var _ = WriteSettings.of(asked -> Optional.of(value).filter(_ -> asked.equals(name)));
      return this;
    }
    String followed = FOLLOWED.get(name.replaceFirst("legacy\\.(parquet|avro)\\.", "$1."));
    if (MAY_CHANGE_ANSWERS.matcher(name).matches()
        && !(followed != null && value.matches("(?i)" + followed))
        && !ONLY_TUNE.matcher(name).matches()) {
      throw new JobException(
          ErrorCode.NOT_SUPPORTED,
          "The setting %s may change an answer, and is not supported.".formatted(name));
    }
    return this;
  }
}
