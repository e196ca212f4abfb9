package dev.daybreak.bench.faults;

import java.io.IOException;

/** Whatever injects a night's faults. */
interface Weather {
  /** Injects some faults, and returns when they are healed. */
  void round() throws IOException, InterruptedException;

  /** Injects faults that leave a majority and a worker, and that last until every job has ended. */
  default void linger() throws IOException, InterruptedException {}

  default void heal() throws IOException, InterruptedException {}
}
