package dev.daybreak.plan;

/** What a window computes for each row. */
public enum WindowFunction {
  ROW_NUMBER,
  RANK,
  DENSE_RANK,
  PERCENT_RANK,
  CUME_DIST,
  NTILE,
  /** Arguments: the value, the offset and the default. */
  LAG,
  LEAD,
  FIRST_VALUE,
  LAST_VALUE,
  NTH_VALUE,
  /** The call's aggregate over the frame. */
  AGGREGATE
}
