package dev.daybreak.storage.parquet.page;

import dev.daybreak.plan.Type;
import dev.daybreak.plan.table.CountUnit;
import org.jspecify.annotations.Nullable;

/**
 * A top-level column of one Parquet file.
 *
 * @param width a PLAIN value's bytes, or {@link #VARIABLE}; a boolean takes a bit whatever this is
 * @param calendar that of its dates or timestamps, or null for the Gregorian
 * @param zone from which its writer moved times of day to UTC, if it did
 * @param infinities whether the two outermost counts of nanoseconds stand for infinity
 * @param missingTimes whether the least count is what pandas has for a missing time, NaT
 * @param unit what its integers count, if they are durations
 */
public record FileColumn(
    String name,
    Type type,
    Storage storage,
    int width,
    boolean optional,
    @Nullable LegacyCalendar calendar,
    @Nullable String zone,
    boolean infinities,
    boolean missingTimes,
    @Nullable CountUnit unit,
    @Nullable Integer fieldId) {
  /** Each value has its length before it. */
  public static final int VARIABLE = -1;

  public FileColumn withType(Type other) {
    return new FileColumn(
        name,
        other,
        storage,
        width,
        optional,
        calendar,
        zone,
        infinities,
        missingTimes,
        unit,
        fieldId);
  }

  /** To Spark, INT96 is an instant whoever wrote it, and an unsigned long has 20 digits. */
  public Type sparksType() {
    return switch (storage) {
      case INT96 -> Type.timestamp(true, type.nanos());
      case UINT64 -> Type.decimal(20, 0);
      default -> type;
    };
  }

  /** With its times left in UTC, to which its writer moved them. */
  public FileColumn inUtc() {
    return new FileColumn(
        name,
        type,
        storage,
        width,
        optional,
        calendar,
        null,
        infinities,
        missingTimes,
        unit,
        fieldId);
  }

  public FileColumn withStorage(Storage other) {
    return new FileColumn(
        name,
        type,
        other,
        width,
        optional,
        calendar,
        zone,
        infinities,
        missingTimes,
        unit,
        fieldId);
  }

  public FileColumn withInfinities(boolean other) {
    return new FileColumn(
        name, type, storage, width, optional, calendar, zone, other, missingTimes, unit, fieldId);
  }

  public FileColumn withName(String other) {
    return new FileColumn(
        other,
        type,
        storage,
        width,
        optional,
        calendar,
        zone,
        infinities,
        missingTimes,
        unit,
        fieldId);
  }
}
