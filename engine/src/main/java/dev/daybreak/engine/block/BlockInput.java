package dev.daybreak.engine.block;

import dev.daybreak.engine.column.Bytes;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** A place in a block that is being read. A whole word can be loaded from any of its bytes. */
final class BlockInput {
  private byte[] bytes = {};
  private byte[] padded = {};
  private int at;
  private int end;

  void open(ByteBuffer block) {
    bytes = block.array();
    at = block.arrayOffset() + block.position();
    end = at + block.remaining();
    if (bytes[at] == BlockFormat.DENSE_VERSION && end > bytes.length - BlockFormat.PADDING) {
      padded = Bytes.withRoom(padded, end - at);
      System.arraycopy(bytes, at, padded, 0, end - at);
      bytes = padded;
      end -= at;
      at = 0;
    }
  }

  byte[] bytes() {
    return bytes;
  }

  int position() {
    return at;
  }

  int remaining() {
    return end - at;
  }

  /** Passes over some bytes, and returns where they start. */
  int take(int length) {
    at += length;
    return at - length;
  }

  int peek() {
    return bytes[at];
  }

  boolean isNext(byte[] known, int length) {
    return Arrays.equals(known, 0, known.length, bytes, at, at + length);
  }

  /** Up to four bytes. */
  int unsigned(int width) {
    return (int) Bytes.getShortWord(bytes, take(width), width);
  }

  /** Up to eight bytes. Any above them are those that follow. */
  long word(int width) {
    return Bytes.getLong(bytes, take(width));
  }

  long varint() {
    long value = 0;
    for (int shift = 0; ; shift += 7) {
      int next = bytes[at++];
      value |= (next & 0x7FL) << shift;
      if (next >= 0) {
        return value;
      }
    }
  }
}
