package dev.daybreak.worker.store;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Direct memory in equal pages. It grows up to a limit and never shrinks: memory that is new to the
 * process costs more to touch than the copy into it.
 */
final class PagePool {
  static final int PAGE_BYTES = 16 << 10;
  private static final int PAGES_PER_SLAB = 64;

  /** A page that holds several short files. It is free once they all are. */
  static final class SharedPage {
    private final ByteBuffer page;
    private int usedBytes;
    private int files;

    private SharedPage(ByteBuffer page) {
      this.page = page;
    }
  }

  /** One file's part of a shared page. */
  record Part(SharedPage of, ByteBuffer bytes) {}

  private final Deque<ByteBuffer> free = new ArrayDeque<>();
  private final long limitBytes;
  private long slabsLeft;
  private @Nullable SharedPage filling;

  PagePool(long limitBytes) {
    slabsLeft = limitBytes / (PAGE_BYTES * PAGES_PER_SLAB);
    this.limitBytes = slabsLeft * PAGE_BYTES * PAGES_PER_SLAB;
    // A process that takes its whole heap from the system at the start takes this too.
    var jvm = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
    boolean eager = Boolean.parseBoolean(jvm.getVMOption("AlwaysPreTouch").getValue());
    while (eager && slabsLeft > 0) {
      addSlab();
    }
  }

  long limitBytes() {
    return limitBytes;
  }

  synchronized long freeBytes() {
    return (free.size() + slabsLeft * PAGES_PER_SLAB) * PAGE_BYTES;
  }

  /** Adds pages to a list, unless fewer bytes than the spare ones would then be free. */
  synchronized boolean grow(List<ByteBuffer> pages, long count, long spareBytes) {
    if (count * PAGE_BYTES + spareBytes > freeBytes()) {
      return false;
    }
    while (free.size() < count) {
      addSlab();
    }
    for (int page = 0; page < count; page++) {
      pages.add(free.removeFirst());
    }
    return true;
  }

  /** Room for a file of at most a page, on the same terms. */
  synchronized @Nullable Part share(int bytes, long spareBytes) {
    if (filling == null || filling.usedBytes + bytes > PAGE_BYTES) {
      List<ByteBuffer> taken = new ArrayList<>(1);
      if (!grow(taken, 1, spareBytes)) {
        return null;
      }
      filling = new SharedPage(taken.getFirst());
    }
    Part part = new Part(filling, filling.page.slice(filling.usedBytes, bytes));
    filling.usedBytes += bytes;
    filling.files++;
    return part;
  }

  synchronized void giveBack(Part part) {
    if (--part.of.files == 0) {
      free.addFirst(part.of.page);
      filling = part.of.equals(filling) ? null : filling;
    }
  }

  private void addSlab() {
    slabsLeft--;
    ByteBuffer slab = ByteBuffer.allocateDirect(PAGE_BYTES * PAGES_PER_SLAB);
    for (int page = 0; page < PAGES_PER_SLAB; page++) {
      free.addLast(slab.slice(page * PAGE_BYTES, PAGE_BYTES));
    }
  }

  synchronized void giveBack(List<ByteBuffer> pages) {
    pages.reversed().forEach(free::addFirst);
  }
}
