package dev.daybreak.worker.store;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * Direct memory in equal pages. It grows up to a limit and never shrinks: memory that is new to the
 * process costs more to touch than the copy into it.
 */
final class PagePool {
  static final int PAGE_BYTES = 16 << 10;
  private static final int PAGES_PER_SLAB = 64;

  private final Deque<ByteBuffer> free = new ArrayDeque<>();
  private long slabsLeft;

  PagePool(long limitBytes) {
    slabsLeft = limitBytes / (PAGE_BYTES * PAGES_PER_SLAB);
  }

  /** Room for this many bytes, or null if that is over half of what is left. */
  synchronized @Nullable Pages take(long bytes) {
    long count = Math.ceilDiv(bytes, PAGE_BYTES);
    if (2 * count > free.size() + slabsLeft * PAGES_PER_SLAB) {
      return null;
    }
    for (; free.size() < count; slabsLeft--) {
      ByteBuffer slab = ByteBuffer.allocateDirect(PAGE_BYTES * PAGES_PER_SLAB);
      for (int page = 0; page < PAGES_PER_SLAB; page++) {
        free.addLast(slab.slice(page * PAGE_BYTES, PAGE_BYTES));
      }
    }
    ByteBuffer[] pages = new ByteBuffer[(int) count];
    for (int page = 0; page < pages.length; page++) {
      pages[page] = free.removeFirst();
    }
    return new Pages(this, pages);
  }

  synchronized void giveBack(ByteBuffer[] pages) {
    for (int page = pages.length - 1; page >= 0; page--) {
      free.addFirst(pages[page]);
    }
  }
}
