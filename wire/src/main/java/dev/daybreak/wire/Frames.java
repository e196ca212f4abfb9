package dev.daybreak.wire;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufInputStream;
import io.netty.buffer.ByteBufOutputStream;
import io.netty.handler.codec.CorruptedFrameException;
import io.netty.handler.codec.TooLongFrameException;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** A message on the wire: its length, its CRC32C and its {@link Codec} bytes. */
public final class Frames {
  /** No larger message is sent or read. */
  public static final int MAX_MESSAGE_BYTES = 64 << 20;

  private static final int HEADER_BYTES = 2 * Integer.BYTES;

  private Frames() {}

  public static ByteBuf encode(ByteBufAllocator allocator, Object message) {
    ByteBuf frame = allocator.ioBuffer();
    return append(frame, () -> Codec.encode(message, new ByteBufOutputStream(frame)));
  }

  /** Frames what the body writes to the buffer, and returns that. A failure releases it. */
  public static ByteBuf append(ByteBuf out, Runnable body) {
    int start = out.writerIndex();
    try {
      out.writeZero(HEADER_BYTES);
      body.run();
      int length = checkedLength(out.writerIndex() - start - HEADER_BYTES);
      return out.setInt(start, length)
          .setInt(start + Integer.BYTES, checksum(out, start + HEADER_BYTES, length))
          .retain();
    } finally {
      out.release();
    }
  }

  /** An empty frame, which shows that the sender lives and which readers skip. */
  public static ByteBuf ping(ByteBufAllocator allocator) {
    return allocator.ioBuffer(HEADER_BYTES).writeZero(HEADER_BYTES);
  }

  /** Takes the next message from the buffer, or returns null if it has not all arrived. */
  public static <T> @Nullable T decode(ByteBuf in, Class<T> type) {
    ByteBuf body = next(in);
    return body == null ? null : Codec.decode(new ByteBufInputStream(body), type);
  }

  /** The same, as verified bytes that last as long as the buffer's. */
  public static @Nullable ByteBuf next(ByteBuf in) {
    while (in.readableBytes() >= HEADER_BYTES && in.getLong(in.readerIndex()) == 0) {
      in.skipBytes(HEADER_BYTES);
    }
    if (in.readableBytes() < HEADER_BYTES) {
      return null;
    }
    int start = in.readerIndex();
    int length = checkedLength(in.getInt(start));
    if (in.readableBytes() < HEADER_BYTES + length) {
      return null;
    }
    if (in.getInt(start + Integer.BYTES) != checksum(in, start + HEADER_BYTES, length)) {
      throw new CorruptedFrameException("A message fails its checksum");
    }
    return in.skipBytes(HEADER_BYTES).readSlice(length);
  }

  private static int checkedLength(int length) {
    if (length < 0 || length > MAX_MESSAGE_BYTES) {
      throw new TooLongFrameException(
          "A message of %s bytes is over the limit of %d MiB"
              .formatted(Integer.toUnsignedString(length), MAX_MESSAGE_BYTES >> 20));
    }
    return length;
  }

  private static int checksum(ByteBuf buffer, int start, int length) {
    CRC32C crc = new CRC32C();
    crc.update(buffer.nioBuffer(start, length));
    return (int) crc.getValue();
  }
}
