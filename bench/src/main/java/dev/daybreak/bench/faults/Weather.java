package dev.daybreak.bench.faults;

import java.io.IOException;

/** Whatever injects a night's faults. */
interface Weather {
  /** Injects some faults, and returns when they are healed. */
  void round() throws IOException, InterruptedException;
}
