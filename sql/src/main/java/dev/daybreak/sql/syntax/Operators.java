package dev.daybreak.sql.syntax;

/** The functions that special syntax calls. */
public final class Operators {
  /** {@code [a, b]}. */
  public static final String LIST = "list_value";

  /** {@code x[i]}. */
  public static final String SUBSCRIPT = "list_extract";

  /** {@code x[a:b]}. An end that is left out is 1, or -1. */
  public static final String SLICE = "list_slice";

  /** <code>{a: 1}</code>, whose arguments are named. */
  public static final String STRUCT = "struct_pack";

  /** {@code INTERVAL amount [unit]}. */
  public static final String INTERVAL_FUNCTION = "$interval";

  /** {@code value AT TIME ZONE zone}. */
  public static final String AT_TIME_ZONE = "at time zone";

  private Operators() {}
}
