package dev.daybreak.storage.parquet.page;

import dev.daybreak.plan.table.PinnedFile;
import dev.daybreak.storage.source.MalformedException;
import dev.daybreak.storage.store.ObjectStore;
import org.jspecify.annotations.Nullable;

/** The stored bytes of a column chunk: all at hand, or read through a window as they are used. */
public final class ChunkInput {
  private static final int WINDOW_BYTES = 1 << 20;

  private record Origin(ObjectStore store, PinnedFile file, Buffer buffer) {}

  private final @Nullable Origin origin;
  private final long end;
  private long windowEnd;
  private Bytes window;

  private ChunkInput(@Nullable Origin origin, Bytes window, long windowEnd, long end) {
    this.origin = origin;
    this.window = window;
    this.windowEnd = windowEnd;
    this.end = end;
  }

  public static ChunkInput of(Bytes whole) {
    return new ChunkInput(null, whole, 0, 0);
  }

  public static ChunkInput streaming(
      ObjectStore store, PinnedFile file, long offset, long length, Buffer buffer) {
    return new ChunkInput(new Origin(store, file, buffer), Bytes.EMPTY, offset, offset + length);
  }

  long remaining() {
    return window.length() + end - windowEnd;
  }

  /** At least so many of the next bytes. They stay as they are until the next call. */
  Bytes peek(long length) {
    MalformedException.require(
        length >= 0 && length <= remaining(), "a page passes the end of its column chunk");
    if (origin != null && length > window.length()) {
      long size = Math.min(remaining(), length + WINDOW_BYTES);
      byte[] array = origin.buffer.ensure(size);
      int kept = window.length();
      System.arraycopy(window.array(), window.start(), array, 0, kept);
      int more = (int) size - kept;
      origin.store.read(origin.file.url(), origin.file.etag(), windowEnd, array, kept, more);
      windowEnd += more;
      window = new Bytes(array, 0, (int) size);
    }
    return window;
  }

  void skip(int length) {
    MalformedException.require(
        length >= 0 && length <= remaining(), "a page passes the end of its column chunk");
    windowEnd += Math.max(0, length - window.length());
    window = window.after(Math.min(length, window.length()));
  }
}
