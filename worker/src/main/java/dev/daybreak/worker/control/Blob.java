package dev.daybreak.worker.control;

import dev.daybreak.protocol.Range;
import org.jspecify.annotations.Nullable;

/** One file, present or on its way. It lives while anything refers to it. */
final class Blob {
  final long file;
  final StageState stage;

  /** Set if the file is a whole run, rather than some buckets of several. */
  final @Nullable Range run;

  /** Set if the file comes from a peer. */
  final @Nullable Holder source;

  /** Whether it is a run that was made here, and of which no peer has asked for a copy. */
  boolean sole;

  /** Whether the rows of its runs have been combined, so that it counts for all of them or none. */
  boolean folded;

  /** Of the blocks that a fetch or a fold put in it. */
  long bytes;

  boolean present;
  long diskBytes;
  int references;

  Blob(long file, StageState stage, @Nullable Range run, @Nullable Holder source) {
    this.file = file;
    this.stage = stage;
    this.run = run;
    this.source = source;
  }
}
