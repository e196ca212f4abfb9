package dev.daybreak.api;

import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One page of a job's result.
 *
 * @param rows each value as the text that a CSV output has for it, so that no digit is lost
 * @param next the {@code from} of the next page; null on the last
 */
public record Rows(List<Column> columns, List<List<@Nullable String>> rows, @Nullable Long next) {
  /** The output of a job whose result is fetched as rows, or as a CSV file. */
  public static final String OUTPUT = "rows:";

  /** The output of a job whose result is fetched as a Parquet file. */
  public static final String PARQUET_OUTPUT = "rows:parquet";

  /** As {@link #PARQUET_OUTPUT}, with each duration as a struct of its microseconds. */
  public static final String ARROW_OUTPUT = "rows:arrow";

  /**
   * As {@link #OUTPUT}, with the text that Spark's clients expect: nested values in JSON, bytes in
   * Base64, and times in the session's zone.
   */
  public static final String SPARK_OUTPUT = "rows:spark";

  public static final long MAX_BYTES = 256 << 20;

  /** Beyond this, a team's oldest results expire early. */
  public static final long MAX_BYTES_OF_TEAM = 1 << 30;

  public static final Duration KEPT_FOR = Duration.ofHours(1);

  /** A column's name, and its SQL type. */
  public record Column(String name, String type) {}

  /**
   * One piece of the result's file.
   *
   * @param data in Base64
   * @param next the {@code from} of the next piece; null on the last
   * @param size of the whole file, in bytes
   */
  public record Piece(String data, @Nullable Long next, long size) {}
}
