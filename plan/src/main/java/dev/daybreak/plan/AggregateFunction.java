package dev.daybreak.plan;

/** The aggregate kernels. Each skips rows whose argument is null, and none depends on row order. */
public enum AggregateFunction {
  /** Of no argument, counts rows. */
  COUNT,
  /** DECIMAL(38, s) for integers and decimals, DOUBLE for floating point. */
  SUM,
  /** As {@link #SUM} of decimals, but null past 38 digits. */
  TRY_SUM,
  MIN,
  MAX,
  /** Of an integer, as are the next two. */
  BIT_AND,
  BIT_OR,
  BIT_XOR,
  /** Of a DOUBLE, from exact sums, rounded once. Null for fewer than two rows. */
  VAR_SAMP,
  VAR_POP,
  /** Of two DOUBLEs, over the rows that have both. Null for fewer than two rows. */
  COVAR_SAMP,
  COVAR_POP,
  /** NaN if either argument is constant. */
  CORR,
  /**
   * Of a value and a key, the value with the least key; of several, the least. Any further
   * arguments break ties before the value does, with nulls last.
   */
  ARG_MIN,
  /** The value with the greatest key; of several, the greatest. */
  ARG_MAX,
  /**
   * Of a VARCHAR, a constant separator and any sort keys: the values joined in ascending order of
   * the keys, with null keys last, and then of themselves.
   */
  STRING_AGG,
  /** As {@link #STRING_AGG}, with the keys descending, or the values if there is no key. */
  STRING_AGG_DESC;

  /** Whether this is either form of STRING_AGG. */
  public boolean joinsStrings() {
    return this == STRING_AGG || this == STRING_AGG_DESC;
  }
}
