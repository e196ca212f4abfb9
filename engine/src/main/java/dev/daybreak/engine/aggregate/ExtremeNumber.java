package dev.daybreak.engine.aggregate;

import dev.daybreak.engine.column.Column;
import dev.daybreak.engine.column.LongColumn;
import dev.daybreak.engine.column.WideColumn;
import dev.daybreak.engine.hash.KeyRuns;
import dev.daybreak.engine.memory.Heap;
import dev.daybreak.plan.Type;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * MIN or MAX of fixed-width values. Each value is held as a rank, of which the greatest wins: a
 * double's bits are put in order, and for MIN all bits are flipped.
 *
 * <p>A rank above the least shows that its group has a value. So until a wide value comes, groups
 * are marked as seen only when they are read, or when a value has the least rank.
 */
final class ExtremeNumber extends WordAccumulator {
  private static final long LEAST = Long.MIN_VALUE;

  private final long flip;
  private final long negativeFlip;

  // Set once a wide value has come. The ranks are then its unsigned low words.
  private long @Nullable [] highRanks;

  ExtremeNumber(boolean max, Type type) {
    super(LEAST);
    flip = max ? 0 : -1;
    negativeFlip = type.floating() ? Long.MAX_VALUE : 0;
  }

  @Override
  public void ensureCapacity(int groups) {
    super.ensureCapacity(groups);
    if (highRanks != null && highRanks.length < groups) {
      highRanks = Heap.copyOf(highRanks, groups);
    }
  }

  @Override
  public void addStates(int[] groups, Column states, int count) {
    if (highRanks != null || !(states instanceof LongColumn(var values, var nulls))) {
      addWide(groups, states, count);
      return;
    }
    if (Accumulator.oneGroup(groups, count)) {
      addToOne(groups[0], values, nulls, count);
      return;
    }
    long[] best = words;
    boolean anyLeast = false;
    for (int row = 0; row < count; row++) {
      if (nulls == null || !nulls[row]) {
        long rank = ordered(values[row]) ^ flip;
        best[groups[row]] = Math.max(best[groups[row]], rank);
        anyLeast |= rank == LEAST;
      }
    }
    if (anyLeast) {
      Scratch.markSeen(seen, groups, nulls, count);
    }
  }

  @Override
  public boolean addRuns(KeyRuns runs, Column[] args, boolean states) {
    if (highRanks != null
        || !(args[0] instanceof LongColumn(var values, var nulls))
        || nulls != null) {
      return false;
    }
    int[] starts = runs.starts();
    int[] groups = runs.ids();
    for (int run = 0; run < runs.count(); run++) {
      long best = words[groups[run]];
      for (int row = starts[run]; row < starts[run + 1]; row++) {
        best = Math.max(best, ordered(values[row]) ^ flip);
      }
      words[groups[run]] = best;
      seen[groups[run]] = true;
    }
    return true;
  }

  private void addToOne(int group, long[] values, boolean @Nullable [] nulls, int count) {
    long best = words[group];
    for (int row = 0; row < count; row++) {
      long rank = ordered(values[row]) ^ flip;
      if (rank > best && (nulls == null || !nulls[row])) {
        best = rank;
      }
    }
    words[group] = best;
    seen[group] = seen[group] || Count.valuesAmong(nulls, count) > 0;
  }

  private void markRanked(int fromGroup, int toGroup) {
    for (int group = fromGroup; highRanks == null && group < toGroup; group++) {
      seen[group] |= words[group] != LEAST;
    }
  }

  private void addWide(int[] groups, Column column, int count) {
    if (highRanks == null) {
      markRanked(0, words.length);
      highRanks = new long[words.length];
      Arrays.setAll(highRanks, group -> words[group] >> 63);
    }
    long[] low = column instanceof WideColumn wide ? wide.low() : ((LongColumn) column).values();
    for (int row = 0; row < count; row++) {
      if (!column.isNull(row)) {
        long high = column instanceof WideColumn wide ? wide.high()[row] : low[row] >> 63;
        offerWide(highRanks, groups[row], high ^ flip, low[row] ^ flip);
      }
    }
  }

  private void offerWide(long[] highs, int group, long high, long low) {
    if (!seen[group]
        || high > highs[group]
        || (high == highs[group] && Long.compareUnsigned(low, words[group]) > 0)) {
      highs[group] = high;
      words[group] = low;
      seen[group] = true;
    }
  }

  /** Its own inverse. */
  private long ordered(long value) {
    return value ^ ((value >> 63) & negativeFlip);
  }

  @Override
  public void combine(int[] targets, int[] sources, int count) {
    for (int i = 0; i < count; i++) {
      int source = sources[i];
      if (highRanks == null) {
        words[targets[i]] = Math.max(words[targets[i]], words[source]);
        seen[targets[i]] |= seen[source];
      } else if (seen[source]) {
        offerWide(highRanks, targets[i], highRanks[source], words[source]);
      }
    }
  }

  @Override
  public Column results(int fromGroup, int count) {
    markRanked(fromGroup, fromGroup + count);
    long[] values = scratch.values(count);
    for (int i = 0; i < count; i++) {
      values[i] = seen[fromGroup + i] ? ordered(words[fromGroup + i] ^ flip) : 0;
    }
    boolean[] nulls = scratch.unseen(seen, fromGroup, count);
    if (highRanks == null) {
      return new LongColumn(values, nulls);
    }
    long[] high = scratch.high(count);
    long excess = 0;
    for (int i = 0; i < count; i++) {
      high[i] = seen[fromGroup + i] ? highRanks[fromGroup + i] ^ flip : 0;
      excess |= high[i] ^ (values[i] >> 63);
    }
    return excess == 0 ? new LongColumn(values, nulls) : new WideColumn(high, values, nulls);
  }

  @Override
  public long retainedBytes() {
    return super.retainedBytes() + (highRanks == null ? 0 : 8L * highRanks.length);
  }
}
