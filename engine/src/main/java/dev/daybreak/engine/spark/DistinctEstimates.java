package dev.daybreak.engine.spark;

import com.clearspring.analytics.stream.cardinality.HyperLogLogPlus;
import dev.daybreak.engine.nested.NestedReader;

/**
 * Spark's {@code approx_count_distinct}, which is HyperLogLog++ and depends on no order of rows.
 *
 * <p>A hash's first bits choose a register, and its rank is the place of the next 1. A mark holds
 * both, so a group has few distinct marks however many values it has.
 */
final class DistinctEstimates {
  private static final int RANKS = Long.SIZE;

  private DistinctEstimates() {}

  static void define(SparkKernels kernels) {
    kernels.define("distinct mark", args -> mark(args.whole(0), args.integer(1)));
    kernels.define("distinct estimate", DistinctEstimates::estimate);
  }

  private static long mark(long hash, int bits) {
    int rank = Long.numberOfLeadingZeros((hash << bits) | (1L << (bits - 1))) + 1;
    return (hash >>> (Long.SIZE - bits)) * RANKS + rank;
  }

  /** Of an array of marks, and the bits that choose a register. */
  private static long estimate(Args args) {
    int bits = args.integer(1);
    byte[] ranks = new byte[1 << bits];
    double registers = ranks.length;
    double empty = registers;
    double inverses = registers;
    for (NestedReader marks = args.nested(0).enter(); marks.hasNext(); ) {
      int mark = (int) marks.readLong();
      int before = ranks[mark / RANKS];
      if (mark % RANKS > before) {
        ranks[mark / RANKS] = (byte) (mark % RANKS);
        empty -= before == 0 ? 1 : 0;
        inverses += Math.scalb(1.0, -(mark % RANKS)) - Math.scalb(1.0, -before);
      }
    }
    // Spark goes by the empty registers for longer than the library does.
    if (empty > 0 && alpha(bits) * registers / inverses <= 2.5) {
      return Math.round(registers * StrictMath.log(registers / empty));
    }
    var sketch = new HyperLogLogPlus(bits);
    for (int i = 0; i < ranks.length; i++) {
      if (ranks[i] > 0) {
        sketch.offerHashed(
            ((long) i << (Long.SIZE - bits)) | ((1L << (Long.SIZE - bits)) >>> ranks[i]));
      }
    }
    return sketch.cardinality();
  }

  private static double alpha(int bits) {
    return switch (bits) {
      case 4 -> 0.673;
      case 5 -> 0.697;
      case 6 -> 0.709;
      default -> 0.7213 / (1 + 1.079 / (1 << bits));
    };
  }
}
