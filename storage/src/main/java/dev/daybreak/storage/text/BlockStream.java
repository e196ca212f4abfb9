package dev.daybreak.storage.text;

import dev.daybreak.engine.memory.TaskContext;
import dev.daybreak.plan.table.PinnedFile;
import dev.daybreak.storage.source.BackgroundReads;
import dev.daybreak.storage.store.ObjectStore;
import java.io.InputStream;
import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** A file's stored bytes from some offset on, fetched a few blocks ahead of the reader. */
final class BlockStream extends InputStream {
  static final int BLOCKS_AHEAD = 4;

  /** Past the expected end only the rest of a record is usually wanted. */
  private static final int OVERRUN_BYTES = 64 << 10;

  private final ObjectStore store;
  private final PinnedFile file;
  private final long expectedEnd;
  private final int blockBytes;
  private final Executor reads;
  private @Nullable TaskContext task;
  private final ArrayDeque<CompletableFuture<byte[]>> ahead = new ArrayDeque<>();
  private long requested;
  private long delivered;
  private int overrunBytes = OVERRUN_BYTES;
  private byte[] block = {};
  private int used;

  /** Starts to fetch at once. Beyond {@code expectedEnd}, bytes are fetched only on demand. */
  BlockStream(TextFile text, long start, long expectedEnd, int blockBytes) {
    this.store = text.store();
    this.file = text.file();
    this.reads = text.reads();
    this.task = text.task();
    this.expectedEnd = Math.min(file.size(), expectedEnd + OVERRUN_BYTES);
    this.blockBytes = blockBytes;
    requested = start;
    fetchAhead();
  }

  /** How many bytes have been read from this stream. */
  long delivered() {
    return delivered;
  }

  /** Says that another thread than the task's reads on, which has no slot to lend as it waits. */
  void leaveTask() {
    task = null;
  }

  long fileSize() {
    return file.size();
  }

  private void fetchAhead() {
    while (ahead.size() < BLOCKS_AHEAD && requested < expectedEnd) {
      fetch((int) Math.min(blockBytes, expectedEnd - requested));
    }
  }

  private void fetch(int length) {
    long offset = requested;
    requested += length;
    ahead.addLast(
        CompletableFuture.supplyAsync(
            () -> {
              byte[] bytes = new byte[length];
              store.read(file.url(), file.etag(), offset, bytes, 0, length);
              return bytes;
            },
            reads));
  }

  private boolean hasByte() {
    if (used < block.length) {
      return true;
    }
    if (ahead.isEmpty()) {
      if (requested >= file.size()) {
        return false;
      }
      overrunBytes = Math.min(blockBytes, overrunBytes * 4);
      fetch((int) Math.min(overrunBytes, file.size() - requested));
    }
    block = BackgroundReads.await(ahead.removeFirst(), task);
    used = 0;
    fetchAhead();
    return true;
  }

  @Override
  public int read() {
    if (!hasByte()) {
      return -1;
    }
    delivered++;
    return block[used++] & 0xFF;
  }

  @Override
  public int read(byte[] into, int at, int length) {
    if (length == 0 || !hasByte()) {
      return length == 0 ? 0 : -1;
    }
    int count = Math.min(length, block.length - used);
    System.arraycopy(block, used, into, at, count);
    used += count;
    delivered += count;
    return count;
  }
}
