package dev.daybreak.engine.hash;

/**
 * Routes rows by one number so that their bucket gives some bits of that number back, and a block
 * need not hold them. The hash's top bits are the number's lowest, permuted and then flipped by a
 * hash of its others, as in one round of a Feistel network. No table is laid out by it.
 */
public final class ReversibleHash {
  /** The most bits that a bucket can give back. */
  public static final int BITS = 14;

  private static final int TO_TOP = Long.SIZE - BITS;
  private static final long LOW = (1 << BITS) - 1;

  /** Its low bits are the golden ratio's share of their range, which spreads small keys evenly. */
  private static final long PERMUTE = 10_125;

  /** The inverse of {@link #PERMUTE} in the low bits. */
  private static final long UNPERMUTE = 13125;

  private static final long HALF = 0xFFFF_FFFFL;

  private ReversibleHash() {}

  // Each loop here is short enough for the compiler to turn into vector instructions.
  static void hash(long[] values, int rows, long[] hashes) {
    for (int row = 0; row < rows; row++) {
      hashes[row] = mix(values[row] >> BITS);
    }
    addLowBits(values, rows, hashes);
  }

  /** A value that fits a long hashes as that long does. */
  static void hashWide(long[] high, long[] low, int rows, long[] hashes) {
    for (int row = 0; row < rows; row++) {
      hashes[row] = mix((low[row] >> BITS) + KeyHash.mix(high[row] ^ (low[row] >> 63)));
    }
    addLowBits(low, rows, hashes);
  }

  /** Leaves out of each value what the top bits of its hash imply. */
  public static void shorten(long[] values, int rows, int bits, long[] shortened) {
    int left = BITS - bits;
    long mask = LOW >>> bits;
    for (int row = 0; row < rows; row++) {
      shortened[row] = (values[row] >> BITS) << left | (values[row] & mask);
    }
  }

  /** Undoes {@link #shorten}, for values whose hashes have these top bits. */
  public static void restore(long[] shortened, int rows, int bits, long top, long[] values) {
    int left = BITS - bits;
    for (int row = 0; row < rows; row++) {
      values[row] = mix(shortened[row] >> left);
    }
    // The low bits that were kept give those of the product, and the bucket gives the others.
    long mask = LOW >>> bits;
    long known = top << left;
    for (int row = 0; row < rows; row++) {
      long flipped = (values[row] >>> (Integer.SIZE - BITS) ^ known) & ~mask;
      values[row] = flipped | ((shortened[row] & LOW) * PERMUTE & mask);
    }
    for (int row = 0; row < rows; row++) {
      values[row] = (shortened[row] >> left) << BITS | ((values[row] & LOW) * UNPERMUTE & LOW);
    }
  }

  /** A hash's low half is for whoever needs more of it than a bucket. */
  private static void addLowBits(long[] values, int rows, long[] flips) {
    for (int row = 0; row < rows; row++) {
      long product = (values[row] & LOW) * PERMUTE;
      flips[row] =
          (flips[row] << Integer.SIZE ^ product << TO_TOP) | (flips[row] >>> BITS ^ product);
    }
  }

  /** Gives 32 bits. Each product is of two halves, which vector units make in one step. */
  private static long mix(long value) {
    long sum = (value & HALF) * 0x9E37_79B1L + (value >>> Integer.SIZE) * 0x85EB_CA6BL;
    return ((sum ^ sum >>> 23) & HALF) * 0xC2B2_AE35L & HALF;
  }
}
