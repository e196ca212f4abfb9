package dev.daybreak.storage.text;

import java.io.ByteArrayInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;

/** Gives a zstd file's bytes a frame at a time, and tells the window that each needs (RFC 8878). */
final class ZstdFrames extends InputStream {
  private static final long MAGIC = 0xFD2FB528L;
  private static final long SKIPPABLE_MAGIC = 0x184D2A50L;
  private static final int MAX_HEADER_BYTES = 18;
  private static final int[] ID_BYTES = {0, 1, 2, 4};
  private static final int[] SIZE_BYTES = {0, 2, 4, 8};
  private static final int BLOCK_HEADER_BYTES = 3;
  private static final int REPEATED_BYTE_BLOCK = 1;

  private final InputStream stored;

  // The last header has been read ahead, and is given before the bytes that it announces.
  private final byte[] header = new byte[MAX_HEADER_BYTES];
  private int headerBytes;
  private InputStream ahead = InputStream.nullInputStream();
  private long bodyBytes;

  private boolean lastBlock = true;
  private int checksumBytes;
  private long windowBytes;

  ZstdFrames(InputStream stored) {
    this.stored = stored;
  }

  /** Moves on from a frame that has been read to its end. False at the end of the file. */
  boolean next() throws IOException {
    while (true) {
      int first = stored.read();
      if (first < 0) {
        return false;
      }
      header[0] = (byte) first;
      headerBytes = 1;
      long magic = first | number(3) << Byte.SIZE;
      if (magic == MAGIC) {
        readFrameHeader();
        return true;
      }
      if ((magic & ~0xFL) != SKIPPABLE_MAGIC) {
        throw new IOException("Unknown frame descriptor");
      }
      stored.skipNBytes(number(4));
    }
  }

  /** The most text that the decoder keeps of the current frame. */
  long windowBytes() {
    return windowBytes;
  }

  private void readFrameHeader() throws IOException {
    int flags = (int) number(1);
    boolean oneSegment = (flags & 0x20) != 0;
    windowBytes = Long.MAX_VALUE;
    if (!oneSegment) {
      int descriptor = (int) number(1);
      windowBytes = (8L + (descriptor & 7)) << (7 + (descriptor >> 3));
    }
    var _ = number(ID_BYTES[flags & 3]);
    int sizeBytes = Math.max(SIZE_BYTES[flags >> 6], oneSegment ? 1 : 0);
    long size = number(sizeBytes) + (sizeBytes == 2 ? 256 : 0);
    if (sizeBytes > 0 && size >= 0) {
      windowBytes = Math.min(windowBytes, size);
    }
    checksumBytes = flags & 4;
    lastBlock = false;
    ahead = new ByteArrayInputStream(header, 0, headerBytes);
  }

  private void readBlockHeader() throws IOException {
    headerBytes = 0;
    int block = (int) number(BLOCK_HEADER_BYTES);
    lastBlock = (block & 1) != 0;
    bodyBytes = (block >> 1 & 3) == REPEATED_BYTE_BLOCK ? 1 : block >> 3;
    bodyBytes += lastBlock ? checksumBytes : 0;
    ahead = new ByteArrayInputStream(header, 0, headerBytes);
  }

  private long number(int bytes) throws IOException {
    long number = 0;
    for (int i = 0; i < bytes; i++) {
      int next = present(stored.read());
      header[headerBytes++] = (byte) next;
      number |= (long) next << (Byte.SIZE * i);
    }
    return number;
  }

  private static int present(int read) throws EOFException {
    if (read < 0) {
      throw new EOFException("Truncated source");
    }
    return read;
  }

  @Override
  public int read() throws IOException {
    byte[] one = new byte[1];
    return read(one, 0, 1) < 0 ? -1 : one[0] & 0xFF;
  }

  @Override
  public int read(byte[] into, int at, int length) throws IOException {
    if (ahead.available() == 0 && bodyBytes == 0 && !lastBlock) {
      readBlockHeader();
    }
    if (ahead.available() > 0 || bodyBytes == 0) {
      return ahead.read(into, at, length);
    }
    int count = present(stored.read(into, at, (int) Math.min(length, bodyBytes)));
    bodyBytes -= count;
    return count;
  }
}
