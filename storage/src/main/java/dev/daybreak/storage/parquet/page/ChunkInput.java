package dev.daybreak.storage.parquet.page;

import dev.daybreak.plan.table.PinnedFile;
import dev.daybreak.storage.source.MalformedException;
import dev.daybreak.storage.store.ObjectStore;
import org.jspecify.annotations.Nullable;

/** The stored bytes of a column chunk: all at hand, or read through a window as they are used. */
public final class ChunkInput {
  private record Origin(ObjectStore store, PinnedFile file, Buffer buffer, Windows windows) {}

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
      ObjectStore store,
      PinnedFile file,
      long offset,
      long length,
      Buffer buffer,
      Windows windows) {
    return new ChunkInput(
        new Origin(store, file, buffer, windows), Bytes.EMPTY, offset, offset + length);
  }

  long remaining() {
    return window.length() + end - windowEnd;
  }

  /** At least so many of the next bytes. They stay as they are until the next call. */
  Bytes peek(long length) {
    requireWithin(length);
    if (origin != null && length > window.length()) {
      long size = Math.min(remaining(), length + origin.windows.aheadBytes);
      Bytes longer = extended(origin, origin.buffer, size);
      windowEnd += longer.length() - window.length();
      window = longer;
    }
    return window;
  }

  /** Like {@link #peek}, but the next call for any column of the scan may overwrite them. */
  Bytes borrow(long length) {
    requireWithin(length);
    return origin != null
            && origin.windows.areCut()
            && length > Math.max(window.length(), origin.windows.aheadBytes)
        ? extended(origin, origin.windows.shared, length)
        : peek(length);
  }

  /** The window and what follows it, in the buffer. */
  private Bytes extended(Origin from, Buffer buffer, long size) {
    byte[] array = buffer.ensure(size);
    int kept = window.length();
    System.arraycopy(window.array(), window.start(), array, 0, kept);
    from.store.read(from.file.url(), from.file.etag(), windowEnd, array, kept, (int) size - kept);
    return new Bytes(array, 0, (int) size);
  }

  private void requireWithin(long length) {
    MalformedException.require(
        length >= 0 && length <= remaining(), "a page passes the end of its column chunk");
  }

  void skip(int length) {
    requireWithin(length);
    windowEnd += Math.max(0, length - window.length());
    window = window.after(Math.min(length, window.length()));
  }
}
