package dev.daybreak.engine.aggregate;

import dev.daybreak.engine.column.Column;
import dev.daybreak.engine.column.LongColumn;
import dev.daybreak.engine.hash.KeyRuns;
import dev.daybreak.engine.memory.Heap;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** COUNT, of rows or of values that are not null. */
final class Count implements Accumulator {
  private final Scratch scratch = new Scratch();
  private long[] counts = {};

  @Override
  public void ensureCapacity(int groups) {
    counts = counts.length < groups ? Heap.copyOf(counts, groups) : counts;
  }

  @Override
  public void addValues(int[] groups, Column[] args, int count) {
    long[] totals = counts;
    boolean[] nulls = args.length == 0 ? null : args[0].nulls();
    if (Accumulator.oneGroup(groups, count)) {
      totals[groups[0]] += valuesAmong(nulls, count);
    } else if (nulls == null) {
      for (int row = 0; row < count; row++) {
        totals[groups[row]]++;
      }
    } else {
      for (int row = 0; row < count; row++) {
        totals[groups[row]] += nulls[row] ? 0 : 1;
      }
    }
  }

  @Override
  public boolean addRuns(KeyRuns runs, Column[] args, boolean states) {
    if (states || (args.length > 0 && args[0].nulls() != null)) {
      return false;
    }
    int[] starts = runs.starts();
    int[] groups = runs.ids();
    for (int run = 0; run < runs.count(); run++) {
      counts[groups[run]] += starts[run + 1] - starts[run];
    }
    return true;
  }

  /** How many of the first rows are not null. */
  static int valuesAmong(boolean @Nullable [] nulls, int count) {
    int values = count;
    for (int row = 0; nulls != null && row < count; row++) {
      values -= nulls[row] ? 1 : 0;
    }
    return values;
  }

  @Override
  public void addStates(int[] groups, Column states, int count) {
    long[] totals = counts;
    long[] values = ((LongColumn) states).values();
    for (int row = 0; row < count; row++) {
      totals[groups[row]] += values[row];
    }
  }

  @Override
  public void combine(int[] targets, int[] sources, int count) {
    for (int i = 0; i < count; i++) {
      counts[targets[i]] += counts[sources[i]];
    }
  }

  @Override
  public void clear(int fromGroup, int toGroup) {
    Arrays.fill(counts, fromGroup, toGroup, 0);
  }

  @Override
  public Column states(int fromGroup, int count) {
    return results(fromGroup, count);
  }

  @Override
  public Column results(int fromGroup, int count) {
    long[] values = scratch.values(count);
    System.arraycopy(counts, fromGroup, values, 0, count);
    return new LongColumn(values, null);
  }

  @Override
  public Column statesOfRows(Column[] args, int count) {
    long[] values = scratch.values(count);
    Arrays.fill(values, 0, count, 1);
    boolean[] nulls = args.length == 0 ? null : args[0].nulls();
    for (int row = 0; nulls != null && row < count; row++) {
      values[row] = nulls[row] ? 0 : 1;
    }
    return new LongColumn(values, null);
  }

  @Override
  public long retainedBytes() {
    return 8L * counts.length;
  }
}
