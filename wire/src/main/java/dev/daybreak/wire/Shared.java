package dev.daybreak.wire;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import org.jspecify.annotations.Nullable;

/** A message for many links. It is encoded once, and they all send those bytes. Thread-safe. */
public final class Shared<T> {
  private final T message;
  private byte @Nullable [] frame;

  public Shared(T message) {
    this.message = message;
  }

  synchronized ByteBuf frame(ByteBufAllocator allocator) {
    if (frame == null) {
      ByteBuf encoded = Frames.encode(allocator, message);
      try {
        frame = ByteBufUtil.getBytes(encoded);
      } finally {
        encoded.release();
      }
    }
    return Unpooled.wrappedBuffer(frame);
  }
}
