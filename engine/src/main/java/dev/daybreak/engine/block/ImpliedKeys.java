package dev.daybreak.engine.block;

import dev.daybreak.engine.column.Batch;
import dev.daybreak.engine.column.LongColumn;
import dev.daybreak.engine.hash.ReversibleHash;
import dev.daybreak.plan.stage.StageSummary;

/** Takes from a writer's keys the bits that their buckets imply. */
final class ImpliedKeys {
  private final long[] shortened = new long[Batch.MAX_ROWS];
  private final int mostBits;
  private int bits = -1;
  private long least = Long.MAX_VALUE;
  private long greatest = Long.MIN_VALUE;

  ImpliedKeys(int allBuckets) {
    mostBits = Math.min(ReversibleHash.BITS, Integer.numberOfTrailingZeros(allBuckets));
  }

  /** How many bits each key lacks. The first batch decides that. */
  int bits() {
    return Math.max(0, bits);
  }

  /** The column lasts until the next call. */
  LongColumn shorten(LongColumn keys, int rows) {
    long[] values = keys.values();
    long min = least;
    long max = greatest;
    for (int row = 0; row < rows; row++) {
      min = Math.min(min, values[row]);
      max = Math.max(max, values[row]);
    }
    least = min;
    greatest = max;
    if (bits < 0) {
      // The bits that go are from the top of the reversible ones, which small keys do not use.
      bits = (max - min) >>> ReversibleHash.BITS == 0 ? 0 : mostBits;
    }
    if (bits == 0) {
      return keys;
    }
    ReversibleHash.shorten(values, rows, bits, shortened);
    return new LongColumn(shortened, keys.nulls());
  }

  /** Of the whole keys. */
  StageSummary.Bounds bounds() {
    return new StageSummary.Bounds(least, greatest);
  }
}
