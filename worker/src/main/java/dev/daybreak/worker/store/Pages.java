package dev.daybreak.worker.store;

import static dev.daybreak.worker.store.PagePool.PAGE_BYTES;

import dev.daybreak.task.run.RunBytes;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A file in memory. One thread writes it, and afterwards any may read. */
final class Pages implements RunBytes {
  private final PagePool pool;
  private final List<ByteBuffer> pages = new ArrayList<>();
  private long size;
  private PagePool.@Nullable Part part;

  Pages(PagePool pool) {
    this.pool = pool;
  }

  long size() {
    return size;
  }

  boolean hasRoomFor(long bytes) {
    return size + bytes <= (long) pages.size() * PAGE_BYTES;
  }

  /** Makes room to append this many bytes, unless the pool would not keep its spare ones. */
  boolean reserve(long bytes, long spareBytes) {
    return hasRoomFor(bytes)
        || pool.grow(pages, Math.ceilDiv(size + bytes, PAGE_BYTES) - pages.size(), spareBytes);
  }

  /**
   * As {@link #reserve}, for all that an empty file will ever hold. A task may fetch a few bytes
   * from each of a thousand peers, so short files share pages.
   */
  boolean reserveWhole(long bytes, long spareBytes) {
    if (bytes == 0 || bytes > PAGE_BYTES / 2) {
      return reserve(bytes, spareBytes);
    }
    part = pool.share((int) bytes, spareBytes);
    return part != null && pages.add(part.bytes());
  }

  void append(ByteBuffer bytes) {
    while (bytes.hasRemaining()) {
      int at = (int) (size % PAGE_BYTES);
      int count = Math.min(PAGE_BYTES - at, bytes.remaining());
      pages.get((int) (size / PAGE_BYTES)).put(at, bytes, bytes.position(), count);
      bytes.position(bytes.position() + count);
      size += count;
    }
  }

  @Override
  public void read(long offset, ByteBuffer into) {
    for (long next = offset; into.hasRemaining(); ) {
      int at = (int) (next % PAGE_BYTES);
      int count = Math.min(PAGE_BYTES - at, into.remaining());
      into.put(into.position(), pages.get((int) (next / PAGE_BYTES)), at, count);
      into.position(into.position() + count);
      next += count;
    }
  }

  /** Gives the memory back, and leaves this empty. */
  void free() {
    if (part == null) {
      pool.giveBack(pages);
    } else {
      pool.giveBack(part);
      part = null;
    }
    pages.clear();
    size = 0;
  }
}
