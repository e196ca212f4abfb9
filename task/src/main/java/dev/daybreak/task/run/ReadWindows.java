package dev.daybreak.task.run;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import org.jspecify.annotations.Nullable;

/**
 * The stretches of files that one thread has read ahead of its {@link RunBlocks}. They outlast a
 * lane, so a disk sees long reads however few of a file's bytes each lane takes.
 */
public final class ReadWindows implements AutoCloseable {
  /** With blocks of up to 64 KiB, a full window is then 256 KiB or more. */
  public static final int WINDOW_BYTES = 320 << 10;

  private static final int LEAST_WINDOW_BYTES = 16 << 10;

  // Clearing a new array would cost more than filling it.
  private static final BlockingQueue<byte[]> SPARE_BUFFERS = new ArrayBlockingQueue<>(16);

  /** Some neighbouring blocks of a file. */
  static final class Window {
    final byte[] bytes;
    long start;
    private final List<Window> siblings;
    private int firstBlock;
    private int lastBlock;
    private int highestBucket;
    private int readers;
    private boolean spent;

    private Window(byte[] bytes, List<Window> siblings) {
      this.bytes = bytes;
      this.siblings = siblings;
    }
  }

  private final int mostWindows;
  private final int windowBytes;
  private final IdentityHashMap<RunBytes, List<Window>> byFile = new IdentityHashMap<>();
  private final Deque<byte[]> free = new ArrayDeque<>();
  private int windows;
  private int sweptBucket = -1;

  public ReadWindows(int mostWindows) {
    this(mostWindows, 1);
  }

  /**
   * Takes the memory of so many full windows. If more segments of files are read in turn, their
   * windows are shorter, since a segment without one is read a block at a time.
   */
  public ReadWindows(int fullWindows, long segments) {
    long bytes = (long) fullWindows * WINDOW_BYTES;
    windowBytes = Math.clamp(bytes / Math.max(1, segments), LEAST_WINDOW_BYTES, WINDOW_BYTES);
    mostWindows = (int) (bytes / windowBytes);
  }

  /** A window with the block, which the caller must release. Null if it should read it alone. */
  @Nullable Window acquire(RunBlocks.Part part, int block) throws IOException {
    if (!part.bytes().isOnDisk() || part.index().length(block) > windowBytes) {
      return null;
    }
    List<Window> own = byFile.computeIfAbsent(part.bytes(), _ -> new ArrayList<>());
    Window found = null;
    for (Window window : own) {
      if (window.firstBlock <= block && block <= window.lastBlock) {
        found = window;
        break;
      }
    }
    if (found == null) {
      if (!hasRoom(part.index().bucket(block))) {
        return null;
      }
      found = fill(part, block, own);
    }
    found.readers++;
    found.spent |= block == found.lastBlock;
    return found;
  }

  void release(Window window) {
    if (--window.readers == 0 && window.spent) {
      drop(window);
    }
  }

  @Override
  public void close() {
    byFile.values().forEach(own -> own.forEach(window -> free.add(window.bytes)));
    byFile.clear();
    for (byte[] bytes; (bytes = free.poll()) != null; ) {
      var _ = windowBytes == WINDOW_BYTES && SPARE_BUFFERS.offer(bytes);
    }
  }

  /**
   * Files are read in turn, so the oldest window is the next to be wanted. Only those that a lane
   * left unread give way.
   */
  private boolean hasRoom(int bucket) {
    if (windows == mostWindows && bucket != sweptBucket) {
      sweptBucket = bucket;
      byFile.values().stream()
          .flatMap(List::stream)
          .filter(window -> window.readers == 0 && window.highestBucket < bucket)
          .toList()
          .forEach(this::drop);
    }
    return windows < mostWindows;
  }

  private Window fill(RunBlocks.Part part, int block, List<Window> own) throws IOException {
    RunIndex index = part.index();
    long start = index.offset(block);
    int last = block;
    for (int next = block + 1;
        next < index.blocks()
            // A block with no rows of its own is one column, which may never be wanted.
            && index.rows(next) > 0
            && index.bucket(next) >= index.bucket(next - 1)
            && index.bucket(next) < part.toBucket()
            && index.offset(next + 1) - start <= windowBytes;
        next++) {
      last = part.runs().test(index.run(next)) ? next : last;
    }
    byte[] bytes =
        free.isEmpty() && windowBytes == WINDOW_BYTES ? SPARE_BUFFERS.poll() : free.poll();
    Window window = new Window(bytes != null ? bytes : new byte[windowBytes], own);
    int length = (int) (index.offset(last + 1) - start);
    part.bytes().read(start, ByteBuffer.wrap(window.bytes, 0, length));
    window.start = start;
    window.firstBlock = block;
    window.lastBlock = last;
    window.highestBucket = index.bucket(last);
    own.add(window);
    windows++;
    return window;
  }

  private void drop(Window window) {
    if (window.siblings.remove(window)) {
      windows--;
      free.push(window.bytes);
    }
  }
}
