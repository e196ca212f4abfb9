package dev.daybreak.scheduler.disks;

import dev.daybreak.scheduler.Tuning;

/**
 * Remembers how much disk the pool has when none of its workers is away. It goes by bytes, since a
 * replacement may have another name, and a large pool always lacks one worker or another.
 */
final class WholePool {
  private double presentBytes;
  private double wholeBytes;
  private long lastWholeMicros;

  void measured(double bytes, long now) {
    presentBytes = bytes;
    if (bytes >= wholeBytes || now - lastWholeMicros >= Tuning.MEMORY_MICROS) {
      wholeBytes = bytes;
      lastWholeMicros = now;
    }
  }

  /** False from a loss or a drain until its room is replaced, or is no longer waited for. */
  boolean isPresent() {
    return presentBytes >= (1 - Tuning.NEGLIGIBLE) * wholeBytes;
  }
}
