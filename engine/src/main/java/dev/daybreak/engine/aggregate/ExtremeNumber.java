package dev.daybreak.engine.aggregate;

import dev.daybreak.engine.column.Column;
import dev.daybreak.engine.column.LongColumn;
import dev.daybreak.engine.column.WideColumn;
import dev.daybreak.plan.Type;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * MIN or MAX of fixed-width values. Each value is held as a rank, of which the greatest wins: a
 * double's bits are put in order, and for MIN all bits are flipped.
 */
final class ExtremeNumber implements Accumulator {
  private final long flip;
  private final long negativeFlip;
  private final Scratch scratch = new Scratch();
  private long[] ranks = {};
  private boolean[] seen = {};

  // Set once a wide value has come. The ranks are then its unsigned low words.
  private long @Nullable [] highRanks;

  ExtremeNumber(boolean max, Type type) {
    flip = max ? 0 : -1;
    negativeFlip = type.floating() ? Long.MAX_VALUE : 0;
  }

  @Override
  public void ensureCapacity(int groups) {
    int old = ranks.length;
    if (old < groups) {
      ranks = Arrays.copyOf(ranks, groups);
      seen = Arrays.copyOf(seen, groups);
      highRanks = highRanks == null ? null : Arrays.copyOf(highRanks, groups);
      clear(old, groups);
    }
  }

  @Override
  public void addValues(int[] groups, Column[] args, int count) {
    addStates(groups, args[0], count);
  }

  @Override
  public void addStates(int[] groups, Column states, int count) {
    if (highRanks != null || !(states instanceof LongColumn(var values, var nulls))) {
      addWide(groups, states, count);
      return;
    }
    long[] best = ranks;
    for (int row = 0; row < count; row++) {
      long rank = nulls != null && nulls[row] ? Long.MIN_VALUE : ordered(values[row]) ^ flip;
      best[groups[row]] = Math.max(best[groups[row]], rank);
    }
    Scratch.markSeen(seen, groups, nulls, count);
  }

  private void addWide(int[] groups, Column column, int count) {
    if (highRanks == null) {
      highRanks = new long[ranks.length];
      Arrays.setAll(highRanks, group -> ranks[group] >> 63);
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
        || (high == highs[group] && Long.compareUnsigned(low, ranks[group]) > 0)) {
      highs[group] = high;
      ranks[group] = low;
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
        ranks[targets[i]] = Math.max(ranks[targets[i]], ranks[source]);
        seen[targets[i]] |= seen[source];
      } else if (seen[source]) {
        offerWide(highRanks, targets[i], highRanks[source], ranks[source]);
      }
    }
  }

  @Override
  public void clear(int fromGroup, int toGroup) {
    Arrays.fill(ranks, fromGroup, toGroup, Long.MIN_VALUE);
    Arrays.fill(seen, fromGroup, toGroup, false);
  }

  @Override
  public Column states(int fromGroup, int count) {
    return results(fromGroup, count);
  }

  @Override
  public Column results(int fromGroup, int count) {
    long[] values = scratch.values(count);
    for (int i = 0; i < count; i++) {
      values[i] = seen[fromGroup + i] ? ordered(ranks[fromGroup + i] ^ flip) : 0;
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
  public Column statesOfRows(Column[] args, int count) {
    return args[0];
  }

  @Override
  public long retainedBytes() {
    return (highRanks == null ? 9L : 17L) * ranks.length;
  }
}
