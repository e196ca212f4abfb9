package dev.daybreak.engine.column;

/**
 * Doubles as columns hold them. There is one NaN, so equal values have equal bits, but for the two
 * zeros. Operators tell those apart, with -0.0 first, so the planner gives them keys with one zero.
 */
public final class Reals {
  private Reals() {}

  /** The canonical bits of a value. */
  public static long bits(double value) {
    return Double.doubleToLongBits(value);
  }

  /** The same bits, but those of 0.0 for -0.0. */
  public static long oneZero(long bits) {
    return bits == Long.MIN_VALUE ? 0 : bits;
  }

  public static double value(long bits) {
    return Double.longBitsToDouble(bits);
  }

  /** A long whose signed order is SQL's order of the values, with NaN last. Its own inverse. */
  public static long ordered(long bits) {
    return bits ^ ((bits >> 63) >>> 1);
  }
}
