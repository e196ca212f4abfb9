package dev.daybreak.engine.block;

/**
 * Where a writer's blocks go, which decides what it does to shorten them.
 *
 * @param byteNanos the CPU time that each byte of a block will take to move
 * @param key the one column by which the rows are routed, or -1
 * @param reversible whether that is by its {@link dev.daybreak.engine.hash.ReversibleHash}
 * @param firstBucket the exchange's bucket that is the writer's first
 * @param allBuckets those of the exchange
 */
public record Shipping(
    double byteNanos, Words words, int key, boolean reversible, int firstBucket, int allBuckets) {
  /** The most that may be done to the rows' packed words. */
  public enum Words {
    PLAIN,
    DENSE,
    /** A bucket's rows may also change their order. */
    SORTED
  }

  /** For blocks that stay on their worker. */
  public static final Shipping NONE = ofText(0);

  /** Dense words save a row about two bytes, in about this many nanoseconds each. */
  private static final double DENSE_BYTE_NANOS = 3;

  public static Shipping inOrder(double byteNanos) {
    return new Shipping(byteNanos, Words.DENSE, -1, false, 0, 1);
  }

  /** For blocks whose numbers must be quick to read, since they are read many times. */
  static Shipping ofText(double byteNanos) {
    return new Shipping(byteNanos, Words.PLAIN, -1, false, 0, 1);
  }

  /** The column that lacks the bits which its bucket implies, or -1. */
  int impliedKey() {
    return reversible ? key : -1;
  }

  boolean isDense() {
    return words != Words.PLAIN && byteNanos > DENSE_BYTE_NANOS;
  }
}
