package dev.daybreak.engine.column;

import org.jspecify.annotations.Nullable;

/**
 * An operator's output, pulled by one thread. Closing it closes its inputs and frees its memory.
 */
public interface BatchStream extends AutoCloseable {
  /**
   * The next rows, or null at the end. The batch is only lent: the next call may overwrite its
   * arrays, so whoever keeps rows copies them.
   */
  @Nullable Batch next();

  @Override
  void close();
}
