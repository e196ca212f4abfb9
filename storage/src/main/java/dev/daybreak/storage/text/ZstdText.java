package dev.daybreak.storage.text;

import com.github.luben.zstd.RecyclingBufferPool;
import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdInputStreamNoFinalizer;
import dev.daybreak.engine.memory.TaskContext;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.storage.source.MalformedException;
import dev.daybreak.storage.store.NativeCode;
import java.io.IOException;
import java.io.InputStream;
import org.jspecify.annotations.Nullable;

/**
 * The text of a zstd file. Each frame's window is reserved before it is decoded.
 *
 * <p>A window takes memory only as text fills it, and one that was made from a pipe may be far
 * larger than its text. So one that could never fit is refused only when the text no longer does.
 */
final class ZstdText extends InputStream {
  /** The decoder's tables, and the blocks that it holds beside the window. */
  private static final long DECODER_BYTES = 640 << 10;

  private final ZstdFrames frames;
  private final ZstdWindows windows;
  private final @Nullable TaskContext task;
  private @Nullable Frame frame;
  private long frameTextBytes;

  private record Frame(InputStream decoder, ZstdWindows.Lease lease) {}

  ZstdText(InputStream stored, ZstdWindows windows, @Nullable TaskContext task) {
    NativeCode.requireZstd();
    frames = new ZstdFrames(stored);
    this.windows = windows;
    this.task = task;
  }

  @Override
  public int read() throws IOException {
    byte[] one = new byte[1];
    return read(one, 0, 1) < 0 ? -1 : one[0] & 0xFF;
  }

  @Override
  public int read(byte[] into, int at, int length) throws IOException {
    while (frame != null || frames.next()) {
      Frame current = frame != null ? frame : begin();
      int count = current.decoder.read(into, at, length);
      if (count >= 0) {
        frameTextBytes += count;
        requireWithin(current.lease);
        return count;
      }
      close();
    }
    return -1;
  }

  private Frame begin() throws IOException {
    long bytes = Math.min(frames.windowBytes(), windows.capacityBytes() - DECODER_BYTES);
    ZstdWindows.Lease lease = windows.take(bytes + DECODER_BYTES, task);
    var decoder = new ZstdInputStreamNoFinalizer(frames, RecyclingBufferPool.INSTANCE);
    frame = new Frame(decoder.setLongMax(Zstd.windowLogMax()), lease);
    frameTextBytes = 0;
    if (task != null) {
      task.closeAtEnd(this);
    }
    return frame;
  }

  private void requireWithin(ZstdWindows.Lease lease) {
    if (Math.min(frames.windowBytes(), frameTextBytes) + DECODER_BYTES > lease.bytes) {
      throw new MalformedException(
          ErrorCode.LIMIT_EXCEEDED,
          """
          its zstd window takes %d MiB, and this node has %d MiB for windows. \
          Compress it without --long or --ultra, or give the workers more --memory"""
              .formatted(frames.windowBytes() >> 20, windows.capacityBytes() >> 20));
    }
  }

  @Override
  public void close() throws IOException {
    Frame current = frame;
    frame = null;
    if (task != null) {
      task.forget(this);
    }
    if (current != null) {
      try (var _ = current.lease) {
        current.decoder.close();
      }
    }
  }
}
