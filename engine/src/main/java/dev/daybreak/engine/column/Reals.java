package dev.daybreak.engine.column;

/** Doubles as columns hold them. There is one NaN and one zero, so equal values have equal bits. */
public final class Reals {
  private Reals() {}

  /** The canonical bits of a value. */
  public static long bits(double value) {
    return Double.doubleToLongBits(value + 0.0);
  }

  public static double value(long bits) {
    return Double.longBitsToDouble(bits);
  }

  /** A long whose signed order is SQL's order of the values, with NaN last. Its own inverse. */
  public static long ordered(long bits) {
    return bits ^ ((bits >> 63) >>> 1);
  }
}
