package dev.daybreak.engine.exchange;

import dev.daybreak.engine.block.BlockSource;
import dev.daybreak.engine.memory.Heap;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * Blocks that are written, and then read once. They lie in pages that are used again, since the
 * collector would copy every block that waited in an array of its own. Used by one thread at a
 * time.
 */
final class PagedBlocks implements BlockSource {
  /** The pages of several lists. Thread-safe. */
  static final class Pages {
    private static final int MOST_SPARE = 256;

    final int pageBytes;
    private final Deque<byte[]> spare = new ArrayDeque<>();
    private long taken;

    Pages(int pageBytes) {
      this.pageBytes = pageBytes;
    }

    /** Those that are in use, and the most that may be spare. */
    synchronized long retainedBytes() {
      return (taken + MOST_SPARE) * pageBytes;
    }

    private synchronized byte[] take() {
      taken++;
      return spare.isEmpty() ? new byte[pageBytes] : spare.pop();
    }

    private synchronized void giveBack(byte[] page) {
      taken--;
      if (spare.size() < MOST_SPARE) {
        spare.push(page);
      }
    }
  }

  private final Pages source;
  private final Deque<byte[]> pages = new ArrayDeque<>();
  private final ByteBuffer header = ByteBuffer.allocate(Integer.BYTES);
  private byte[] block = {};
  private long written;
  private long read;

  PagedBlocks(Pages source) {
    this.source = source;
  }

  void add(byte[] bytes, int offset, int length) {
    write(header.putInt(0, length).array(), 0, Integer.BYTES);
    write(bytes, offset, length);
  }

  @Override
  public @Nullable ByteBuffer next() {
    if (read == written) {
      return null;
    }
    read(header.array(), Integer.BYTES);
    int length = header.getInt(0);
    block = block.length < length ? Heap.newBytes(length + length / 4) : block;
    read(block, length);
    return ByteBuffer.wrap(block, 0, length);
  }

  @Override
  public void close() {
    pages.forEach(source::giveBack);
    pages.clear();
    read = written;
  }

  private void write(byte[] bytes, int offset, int length) {
    for (int done = 0; done < length; ) {
      int at = (int) (written % source.pageBytes);
      if (at == 0) {
        pages.add(source.take());
      }
      int count = Math.min(length - done, source.pageBytes - at);
      System.arraycopy(bytes, offset + done, pages.getLast(), at, count);
      done += count;
      written += count;
    }
  }

  private void read(byte[] bytes, int length) {
    for (int done = 0; done < length; ) {
      int at = (int) (read % source.pageBytes);
      int count = Math.min(length - done, source.pageBytes - at);
      System.arraycopy(pages.getFirst(), at, bytes, done, count);
      done += count;
      read += count;
      if (at + count == source.pageBytes) {
        source.giveBack(pages.removeFirst());
      }
    }
  }
}
