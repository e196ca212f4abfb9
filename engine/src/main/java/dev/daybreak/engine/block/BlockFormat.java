package dev.daybreak.engine.block;

/**
 * The layout of a block. All of it is little-endian.
 *
 * <pre>
 * block      = version:u8 rows:u16 columns:u16 column* padding:7
 * column     = form:u8 [nulls: a bit a row, if form has HAS_NULLS] values
 * NARROW     = integers
 * WIDE       = integers(low words) integers(high words)
 * TEXT       = integers(lengths) bytes
 * DICTIONARY = entries:u16 encodedBytes:u32 integers(lengths) bytes integers(codes)
 * integers   = bits:u8 least:i64 (value - least, in that many bits)*
 * </pre>
 *
 * A constant column takes zero bits a row. The padding lets a reader load whole words.
 */
final class BlockFormat {
  static final int VERSION = 1;
  static final int PADDING = 7;

  static final int NARROW = 0;
  static final int WIDE = 1;
  static final int TEXT = 2;
  static final int DICTIONARY = 3;
  static final int HAS_NULLS = 0x80;

  /** Wider values could straddle nine bytes, so they take all 64 bits. */
  static final int MAX_PACKED_BITS = 56;

  private BlockFormat() {}
}
