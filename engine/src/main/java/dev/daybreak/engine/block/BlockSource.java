package dev.daybreak.engine.block;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Gives blocks whose checksums have been verified. One run's bucket comes in the order written. */
public interface BlockSource extends AutoCloseable {
  /** The next block, or null at the end. It has a backing array, and lasts until the next call. */
  @Nullable ByteBuffer next();

  @Override
  void close();
}
