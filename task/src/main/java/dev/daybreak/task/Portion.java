package dev.daybreak.task;

import dev.daybreak.plan.stage.Split;
import org.jspecify.annotations.Nullable;

/** Counts off the rows, or bytes, of a stream that are one split's. */
final class Portion {
  private final boolean whole;
  private long toSkip;
  private long toTake;

  /** Null stands for the whole stream. */
  Portion(Split.@Nullable Rows wanted) {
    whole = wanted == null;
    toSkip = wanted == null ? 0 : wanted.skip();
    toTake = wanted == null ? Long.MAX_VALUE : wanted.take();
  }

  boolean wantsMore() {
    return toTake > 0;
  }

  /** How many of the next so many come before the portion. */
  int skip(int available) {
    int count = (int) Math.min(toSkip, available);
    toSkip -= count;
    return count;
  }

  /** How many of those left after skipping are in it. */
  int take(int available) {
    int count = (int) Math.min(toTake, available);
    toTake -= count;
    return count;
  }

  void requireComplete() {
    if (!whole && wantsMore()) {
      throw new IllegalStateException("The input of a split of the output is " + toTake + " short");
    }
  }
}
