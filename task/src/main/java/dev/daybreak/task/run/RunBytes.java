package dev.daybreak.task.run;

import java.io.IOException;

/** Where a run's blocks are kept: a file, or memory. Several threads may read at once. */
@FunctionalInterface
public interface RunBytes {
  /** Fills the start of the array with exactly {@code length} bytes, not yet verified. */
  void read(long offset, byte[] into, int length) throws IOException;
}
