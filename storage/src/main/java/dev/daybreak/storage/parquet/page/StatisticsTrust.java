package dev.daybreak.storage.parquet.page;

import java.util.regex.Pattern;

/** Which of its statistics a writer gets right. */
public record StatisticsTrust(boolean any, boolean countOfNoNulls, boolean decimalBytes) {
  /**
   * No other writer is believed. Polars has had false bounds and null counts, and fastparquet gives
   * a categorical column's first and last category for its bounds.
   */
  private static final Pattern SOUND =
      Pattern.compile("parquet-mr|parquet-cpp|parquet-rs|impala |DuckDB|daybreak ");

  /** Arrow before 6.0 counted no nulls in a categorical column. */
  private static final Pattern MISSES_NULLS =
      Pattern.compile("parquet-cpp version|parquet-cpp-arrow version [0-5]\\.");

  /** Others, such as Arrow before 4.0, have compared a decimal's bytes in the wrong way. */
  private static final Pattern ORDERS_DECIMALS =
      Pattern.compile("parquet-mr|parquet-cpp-arrow|DuckDB|daybreak ");

  /** Of the writer that signs its files so. */
  public static StatisticsTrust of(String createdBy) {
    boolean any = SOUND.matcher(createdBy).lookingAt();
    return new StatisticsTrust(
        any,
        any && !MISSES_NULLS.matcher(createdBy).lookingAt(),
        ORDERS_DECIMALS.matcher(createdBy).lookingAt());
  }

  boolean boundsOf(FileColumn column) {
    return column.storage() == Storage.DECIMAL_BYTES ? decimalBytes : any;
  }
}
