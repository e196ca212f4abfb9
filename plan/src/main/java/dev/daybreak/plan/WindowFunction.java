package dev.daybreak.plan;

/**
 * What a window computes for each row. Counts and offsets among the arguments are integer literals.
 *
 * <p>A ROWS frame's offsets are integer literals. A RANGE frame with an offset needs exactly one
 * order key, and the offset is held as that key is: a number of its scale, days for a DATE, an
 * INTERVAL for a TIMESTAMP, TIME or INTERVAL.
 */
public enum WindowFunction {
  /** () BIGINT, as are the next two. */
  ROW_NUMBER,
  RANK,
  DENSE_RANK,
  /** () DOUBLE. */
  PERCENT_RANK,
  /** () DOUBLE. */
  CUME_DIST,
  /** (count) BIGINT. */
  NTILE,
  /** (T value, offset, T default) T. All three are given; the default may be a null literal. */
  LAG,
  /** As {@link #LAG}. */
  LEAD,
  /** (T) T, over the frame. */
  FIRST_VALUE,
  /** (T) T, over the frame. */
  LAST_VALUE,
  /** (T, position from 1) T, over the frame. */
  NTH_VALUE,
  /** The call's aggregate over the frame, with that aggregate's arguments and result type. */
  AGGREGATE
}
