package dev.daybreak.worker.store;

import static dev.daybreak.worker.store.PagePool.PAGE_BYTES;

import dev.daybreak.task.run.RunBytes;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** A file in memory. One thread writes it, and afterwards any may read. */
final class Pages implements RunBytes {
  private final PagePool pool;
  private final List<ByteBuffer> pages = new ArrayList<>();
  private long size;

  Pages(PagePool pool) {
    this.pool = pool;
  }

  long size() {
    return size;
  }

  /** Makes room to append this many bytes, or returns false if memory is short. */
  boolean reserve(long bytes) {
    long lacking = Math.ceilDiv(size + bytes, PAGE_BYTES) - pages.size();
    return lacking <= 0 || pool.grow(pages, lacking);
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
  public void read(long offset, byte[] into, int length) {
    read(offset, ByteBuffer.wrap(into, 0, length));
  }

  /** Fills the rest of a buffer. */
  void read(long offset, ByteBuffer into) {
    for (long next = offset; into.hasRemaining(); ) {
      int at = (int) (next % PAGE_BYTES);
      int count = Math.min(PAGE_BYTES - at, into.remaining());
      into.put(into.position(), pages.get((int) (next / PAGE_BYTES)), at, count);
      into.position(into.position() + count);
      next += count;
    }
  }

  /** Views of its first bytes, in order. */
  ByteBuffer[] views(long bytes) {
    ByteBuffer[] views = new ByteBuffer[(int) Math.ceilDiv(bytes, PAGE_BYTES)];
    Arrays.setAll(
        views,
        i -> pages.get(i).slice(0, (int) Math.min(PAGE_BYTES, bytes - (long) i * PAGE_BYTES)));
    return views;
  }

  /** Gives the memory back, and leaves this empty. */
  void free() {
    pool.giveBack(pages);
    pages.clear();
    size = 0;
  }
}
