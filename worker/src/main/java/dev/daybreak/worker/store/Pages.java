package dev.daybreak.worker.store;

import static dev.daybreak.worker.store.PagePool.PAGE_BYTES;

import java.io.IOException;
import java.nio.ByteBuffer;

/** A file in memory. One thread writes it, and afterwards any may read. */
final class Pages {
  private final PagePool pool;
  private final ByteBuffer[] pages;
  private long size;
  private volatile boolean freed;

  Pages(PagePool pool, ByteBuffer[] pages) {
    this.pool = pool;
    this.pages = pages;
  }

  void append(ByteBuffer bytes) {
    while (bytes.hasRemaining()) {
      int at = (int) (size % PAGE_BYTES);
      int count = Math.min(PAGE_BYTES - at, bytes.remaining());
      pages[(int) (size / PAGE_BYTES)].put(at, bytes, bytes.position(), count);
      bytes.position(bytes.position() + count);
      size += count;
    }
  }

  /** Fills the rest of a buffer. A read that races with {@link #free} fails its checksum. */
  void read(long offset, ByteBuffer into) throws IOException {
    if (freed) {
      throw new IOException("its memory has been freed");
    }
    for (long next = offset; into.hasRemaining(); ) {
      int at = (int) (next % PAGE_BYTES);
      int count = Math.min(PAGE_BYTES - at, into.remaining());
      into.put(into.position(), pages[(int) (next / PAGE_BYTES)], at, count);
      into.position(into.position() + count);
      next += count;
    }
  }

  void free() {
    freed = true;
    pool.giveBack(pages);
  }
}
