package dev.daybreak.storage.source;

import dev.daybreak.engine.memory.TaskContext;
import dev.daybreak.plan.table.PinnedFile;
import dev.daybreak.storage.store.ObjectStore;
import java.io.InputStream;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A pinned file's bytes, for a library that seeks in a stream. */
public final class PinnedInput extends InputStream {
  private static final int BLOCK_BYTES = 1 << 20;

  private final ObjectStore store;
  private final PinnedFile file;
  private final @Nullable TaskContext task;
  private byte[] block = {};
  private long blockStart;
  private long position;

  public PinnedInput(ObjectStore store, PinnedFile file, @Nullable TaskContext task) {
    this.store = store;
    this.file = file;
    this.task = task;
  }

  public long size() {
    return file.size();
  }

  public long position() {
    return position;
  }

  public void seek(long offset) {
    position = offset;
  }

  @Override
  public int read() {
    return fill() ? block[(int) (position++ - blockStart)] & 0xFF : -1;
  }

  @Override
  public int read(byte[] into, int at, int length) {
    if (length == 0 || !fill()) {
      return length == 0 ? 0 : -1;
    }
    int from = (int) (position - blockStart);
    int count = Math.min(length, block.length - from);
    System.arraycopy(block, from, into, at, count);
    position += count;
    return count;
  }

  /** Fetches just these bytes, and leaves the position alone. */
  public void readAt(long offset, byte[] into, int at, int length) {
    MalformedException.require(offset >= 0 && length <= size() - offset, "it ends too early");
    Supplier<Integer> read =
        () -> {
          store.read(file.url(), file.etag(), offset, into, at, length);
          return length;
        };
    var _ = task == null ? read.get() : task.slot().lendDuring(read);
  }

  private boolean fill() {
    if (position >= size()) {
      return false;
    }
    if (position < blockStart || position >= blockStart + block.length) {
      // A header is short, and the rows after it may not be wanted.
      byte[] next =
          new byte
              [(int) Math.min(position == 0 ? BLOCK_BYTES / 16 : BLOCK_BYTES, size() - position)];
      readAt(position, next, 0, next.length);
      block = next;
      blockStart = position;
    }
    return true;
  }
}
