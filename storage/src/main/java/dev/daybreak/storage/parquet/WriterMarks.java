package dev.daybreak.storage.parquet;

import static dev.daybreak.storage.parquet.page.Thrift.required;

import dev.daybreak.plan.Type;
import dev.daybreak.plan.table.CountUnit;
import dev.daybreak.storage.parquet.page.FileColumn;
import dev.daybreak.storage.parquet.page.LegacyCalendar;
import dev.daybreak.storage.parquet.page.Storage;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.FileMetaData;
import org.jspecify.annotations.Nullable;

/** What a footer says of how its writer meant its columns, beyond their types. */
final class WriterMarks {
  private static final String PREFIX = "org.apache.spark.";
  private static final String INTERVAL = "interval ";

  private final Map<String, String> marks = new HashMap<>();
  private final boolean bySpark;
  private final boolean byDuckDb;
  private final boolean byDaybreak;
  private final boolean byFastparquet;
  private boolean hivesLegacyDates;
  private @Nullable String hivesZone;
  private Map<String, CountUnit> units = Map.of();
  private Set<String> wideIntegers = Set.of();
  private @Nullable RangeIndex index;
  private final Set<String> sparksIntervals;
  private final Set<String> hiders = new HashSet<>();
  private final boolean annotatesText;

  WriterMarks(FileMetaData metadata) {
    if (metadata.isSetKey_value_metadata()) {
      for (var entry : required(metadata.getKey_value_metadata())) {
        String key = required(entry.getKey());
        hivesLegacyDates |= key.equals("writer.date.proleptic") && "false".equals(entry.getValue());
        hivesZone = key.equals("writer.time.zone") ? entry.getValue() : hivesZone;
        if (key.equals("ARROW:schema") && metadata.getSchemaSize() > 0) {
          int columns = required(metadata.getSchema()).getFirst().getNum_children();
          units = ArrowFields.unitsIn(String.valueOf(entry.getValue()), columns);
          wideIntegers = ArrowFields.wideIntegersIn(String.valueOf(entry.getValue()), columns);
          if (metadata.getSchemaSize() > columns + 1) {
            hiders.addAll(ArrowFields.hidersIn(String.valueOf(entry.getValue()), columns));
          }
        }
        index = key.equals("pandas") ? RangeIndex.in(String.valueOf(entry.getValue())) : index;
        if (key.startsWith(PREFIX)) {
          marks.put(key.substring(PREFIX.length()), String.valueOf(entry.getValue()));
        }
      }
    }
    String writer = String.valueOf(metadata.getCreated_by());
    byDuckDb = writer.startsWith("DuckDB");
    byDaybreak = writer.startsWith("daybreak ");
    byFastparquet = writer.startsWith("fastparquet");
    // The oldest releases left their schema, but not their version.
    bySpark =
        marks.containsKey("version")
            || marks.containsKey("legacyDateTime")
            || marks.containsKey("legacyINT96")
            || (marks.containsKey("sql.parquet.row.metadata") && writer.startsWith("parquet-mr"));
    String sparksSchema = marks.getOrDefault("sql.parquet.row.metadata", "");
    sparksIntervals = intervalsIn(sparksSchema);
    if (sparksSchema.contains(INTERVAL)) {
      hiders.addAll(FooterJson.columnsHolding(sparksSchema, INTERVAL));
    }
    annotatesText =
        byDaybreak
            || byDuckDb
            || marks.containsKey("version")
            || writer.startsWith("parquet-cpp-arrow");
  }

  private static Set<String> intervalsIn(String sparksSchema) {
    if (!sparksSchema.contains(INTERVAL)) {
      return Set.of();
    }
    return FooterJson.namedObjects(sparksSchema, "fields").stream()
        .filter(field -> field.getOrDefault("type", "").startsWith(INTERVAL))
        .map(field -> field.getOrDefault("name", ""))
        .collect(Collectors.toSet());
  }

  boolean isSparksInterval(String column) {
    return sparksIntervals.contains(column);
  }

  /** Whether a nested column holds what Parquet's own types would misread, such as a duration. */
  boolean hidesTypesIn(String column) {
    return hiders.contains(column);
  }

  /** Whether the writer marks every string as one, so that bytes without a mark are binary. */
  boolean annotatesText() {
    return annotatesText;
  }

  boolean bySpark() {
    return bySpark;
  }

  boolean byFastparquet() {
    return byFastparquet;
  }

  @Nullable RangeIndex index() {
    return index;
  }

  boolean isWideInteger(String column) {
    return wideIntegers.contains(column);
  }

  /** What a column counts, if Arrow wrote it as a duration or a period. */
  @Nullable CountUnit unitOf(String column) {
    return units.get(column);
  }

  /** Hive's timestamps have no zone, yet it stores them as the instants that they were in this. */
  @Nullable String hivesZone() {
    return bySpark ? null : hivesZone;
  }

  /**
   * Whether a chunk's outermost nanoseconds stand for infinity. For pandas they are times, and
   * Daybreak marks a chunk that holds them as such by calling its maximum exact.
   */
  boolean hasInfinities(FileColumn column, ColumnMetaData chunk) {
    return column.type().nanos()
        && (byDuckDb
            || (byDaybreak
                && !(chunk.isSetStatistics()
                    && required(chunk.getStatistics()).isIs_max_value_exact())));
  }

  /** The calendar of a column, or null for the Gregorian. Spark never moves a TIMESTAMP_NTZ. */
  @Nullable LegacyCalendar calendarOf(Type type, Storage storage) {
    if (hivesLegacyDates && type.equals(Type.DATE)) {
      return new LegacyCalendar("UTC");
    }
    if (!bySpark || !(type.equals(Type.DATE) || type.equals(Type.TIMESTAMPTZ))) {
      return null;
    }
    // Spark too compares versions as text.
    String version = marks.getOrDefault("version", "");
    boolean legacy =
        storage == Storage.INT96
            ? version.compareTo("3.1.0") < 0 || marks.containsKey("legacyINT96")
            : version.compareTo("3.0.0") < 0 || marks.containsKey("legacyDateTime");
    return legacy ? new LegacyCalendar(marks.getOrDefault("timeZone", "UTC")) : null;
  }
}
