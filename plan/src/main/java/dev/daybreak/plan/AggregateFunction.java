package dev.daybreak.plan;

/** The aggregate kernels. Each skips rows whose argument is null, and none depends on row order. */
public enum AggregateFunction {
  /** Of no argument, counts rows. */
  COUNT,
  /** DECIMAL(38, s) for integers and decimals, DOUBLE for floating point. */
  SUM,
  MIN,
  MAX
}
