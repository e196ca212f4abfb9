package dev.daybreak.storage.text;

/**
 * Tests eight bytes of text at once, as a little-endian long. A loop over a short field's bytes
 * would mispredict its end.
 */
final class EightBytes {
  static final long ONES = 0x0101010101010101L;

  /** The top bit of each byte, which is where a test puts its result. */
  private static final long TOPS = ONES << 7;

  private EightBytes() {}

  /** Marks each byte that has this value. */
  static long equal(long word, int value) {
    long differences = word ^ ((value & 0xFF) * ONES);
    return ~(((differences & ~TOPS) + ~TOPS) | differences) & TOPS;
  }

  /** One bit for each byte's mark. */
  static long bits(long marks) {
    return (marks * 0x0002040810204081L) >>> 56;
  }

  /** Marks each byte that is over 9. */
  static long overNine(long word) {
    return (((word & ~TOPS) + 0x76 * ONES) | word) & TOPS;
  }

  /** The number whose digits these bytes are, each from 0 to 9. */
  static long number(long digits) {
    long pairs = (digits * 10 + (digits >>> 8)) & 0x00FF00FF00FF00FFL;
    long quads = (pairs * 100 + (pairs >>> 16)) & 0x0000FFFF0000FFFFL;
    return (quads * 10_000 + (quads >>> 32)) & 0xFFFFFFFFL;
  }
}
