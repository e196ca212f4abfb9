package dev.daybreak.plan;

/** The aggregate kernels. Each skips rows whose argument is null, and none depends on row order. */
public enum AggregateFunction {
  /** Of no argument, counts rows. */
  COUNT,
  /** DECIMAL(38, s) for integers and decimals, DOUBLE for floating point. */
  SUM,
  MIN,
  MAX,
  /**
   * Of two DOUBLEs, the sum of (x - mean x) * (y - mean y), exact and rounded once. Variance,
   * covariance and correlation follow from it.
   */
  CO_MOMENT,
  /** Of a VARCHAR and a constant separator, the values joined in ascending order. */
  STRING_AGG
}
