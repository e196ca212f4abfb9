package dev.daybreak.engine.block;

/** One way to write the text that a column has in a block. */
interface TextEncoder {
  /** How far past its text an encoder may read. */
  int SLACK_BYTES = 1024;

  /** What {@link BlockFormat} calls it. */
  int method();

  /** The CPU time that a byte of text takes, to encode and later to decode. */
  double nanosPerByte();

  /**
   * Appends the encoded text, or returns false if it does not suit, having appended anything.
   *
   * @param text the rows' strings, one after another, and then {@link #SLACK_BYTES} of any bytes
   */
  boolean encode(byte[] text, int bytes, int[] lengths, int rows, BlockOutput out);
}
