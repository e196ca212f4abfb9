package dev.daybreak.storage.parquet.page;

import java.util.regex.Pattern;

/** Which of its statistics a writer gets right. */
public record StatisticsTrust(boolean any, boolean countOfNoNulls, boolean decimalBytes) {
  /**
   * Releases of Polars have had false bounds of integers, decimals and floats, and null counts that
   * are multiplied by the pages. Its files do not say which release wrote them.
   */
  private static final Pattern POLARS = Pattern.compile("Polars|Arrow2 ");

  /** Arrow before 6.0 counted no nulls in a categorical column. */
  private static final Pattern MISSES_NULLS =
      Pattern.compile("parquet-cpp version|parquet-cpp-arrow version [0-5]\\.");

  /** Others, such as Arrow before 4.0, have compared a decimal's bytes in the wrong way. */
  private static final Pattern ORDERS_DECIMALS =
      Pattern.compile("parquet-mr|parquet-cpp-arrow|DuckDB|daybreak ");

  /** Of the writer that signs its files so. */
  public static StatisticsTrust of(String createdBy) {
    boolean any = !POLARS.matcher(createdBy).lookingAt();
    return new StatisticsTrust(
        any,
        any && !MISSES_NULLS.matcher(createdBy).lookingAt(),
        ORDERS_DECIMALS.matcher(createdBy).lookingAt());
  }

  boolean boundsOf(FileColumn column) {
    return column.storage() == Storage.DECIMAL_BYTES ? decimalBytes : any;
  }
}
