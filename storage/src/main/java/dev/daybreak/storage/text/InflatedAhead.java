package dev.daybreak.storage.text;

import dev.daybreak.engine.memory.Billing;
import dev.daybreak.engine.memory.TaskContext;
import dev.daybreak.storage.source.BackgroundReads;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;

/**
 * Inflates the next block of a text on a second thread, while the task parses this one. A large
 * gzip file cannot be cut, so its one task is often all that a job waits for.
 */
final class InflatedAhead extends InputStream {
  private static final int BLOCK_BYTES = 256 << 10;

  /** Not those of {@link BackgroundReads}, since these wait for them. A task has at most one. */
  private static final Executor THREADS =
      Billing.through(
          Executors.newCachedThreadPool(Thread.ofPlatform().name("inflater").daemon().factory()));

  private final InputStream text;
  private final TaskContext task;
  private ByteBuffer block = ByteBuffer.allocate(BLOCK_BYTES).limit(0);
  private CompletableFuture<ByteBuffer> next;
  private boolean ended;

  /** Takes a stream that touches nothing of the task's. */
  InflatedAhead(InputStream text, TaskContext task) {
    this.text = text;
    this.task = task;
    next = fill(ByteBuffer.allocate(BLOCK_BYTES));
  }

  private CompletableFuture<ByteBuffer> fill(ByteBuffer spare) {
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            return spare.clear().limit(text.readNBytes(spare.array(), 0, BLOCK_BYTES));
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        },
        THREADS);
  }

  private boolean hasByte() throws IOException {
    if (!block.hasRemaining() && !ended) {
      ByteBuffer spare = block;
      try {
        block = BackgroundReads.await(next, task);
      } catch (UncheckedIOException e) {
        throw e.getCause();
      }
      ended = block.limit() < BLOCK_BYTES;
      next = ended ? next : fill(spare);
    }
    return block.hasRemaining();
  }

  @Override
  public int read() throws IOException {
    return hasByte() ? block.get() & 0xFF : -1;
  }

  @Override
  public int read(byte[] into, int at, int length) throws IOException {
    if (length == 0 || !hasByte()) {
      return length == 0 ? 0 : -1;
    }
    int count = Math.min(length, block.remaining());
    block.get(into, at, count);
    return count;
  }

  /** The stream is closed once no thread reads it. */
  @Override
  public void close() {
    var _ =
        next.whenComplete(
            (_, _) -> {
              try {
                text.close();
              } catch (IOException e) {
                throw new UncheckedIOException(e);
              }
            });
  }
}
