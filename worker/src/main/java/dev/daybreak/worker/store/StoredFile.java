package dev.daybreak.worker.store;

import dev.daybreak.protocol.Range;
import dev.daybreak.protocol.RunId;
import java.util.Collections;
import java.util.List;

/**
 * What a file's number stands for: a whole run, or what one fetch brought.
 *
 * @param runs in order
 */
record StoredFile(Kind kind, List<Range> runs, long bytes, Backing backing) {
  /** Owners leave a run's own worker its share, which is read only once the stage has ended. */
  private static final double NEARLY_ALL = 0.9;

  static StoredFile ofRun(RunId run, long bytes, Backing backing) {
    return new StoredFile(Kind.runsOf(run.stage()), List.of(run.range()), bytes, backing);
  }

  StoredFile movedTo(Backing other) {
    return new StoredFile(kind, runs, bytes, other);
  }

  /** Whether it is in memory, and only a repair is likely to want it again. */
  boolean wasReadOnce() {
    return backing instanceof MemoryBacking memory
        && memory.readBytes() <= bytes
        && (double) memory.readBytes() >= NEARLY_ALL * (double) bytes;
  }

  boolean has(Range run) {
    return Collections.binarySearch(runs, run) >= 0;
  }
}
