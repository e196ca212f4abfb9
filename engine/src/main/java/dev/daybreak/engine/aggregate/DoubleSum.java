package dev.daybreak.engine.aggregate;

import dev.daybreak.engine.column.Column;
import dev.daybreak.engine.column.Gatherer;
import dev.daybreak.engine.column.LongColumn;
import dev.daybreak.engine.column.StringColumn;

/** SUM of floating-point values: exact, and rounded once. */
final class DoubleSum implements Accumulator {
  /** Covers values from 2^-64 to 2^32 times a group's first. */
  private static final int WINDOW_DIGITS = 6;

  private final ExactSums sums = new ExactSums(WINDOW_DIGITS);
  private final ExactValue incoming = new ExactValue();
  private final Scratch scratch = new Scratch();
  private final StateWriter writer = new StateWriter();
  private final Gatherer gatherer = new Gatherer();

  @Override
  public void ensureCapacity(int groups) {
    sums.ensureCapacity(groups);
  }

  @Override
  public void addValues(int[] groups, Column[] args, int count) {
    long[] bits = ((LongColumn) args[0]).values();
    boolean[] nulls = args[0].nulls();
    for (int row = 0; row < count; row++) {
      if (nulls == null || !nulls[row]) {
        sums.add(groups[row], Double.longBitsToDouble(bits[row]));
      }
    }
  }

  @Override
  public void addStates(int[] groups, Column states, int count) {
    StringColumn column = gatherer.flatten(states, count);
    for (int row = 0; row < count; row++) {
      if (!column.isNull(row)) {
        incoming.read(column.bytes(), column.starts()[row]);
        sums.add(groups[row], incoming);
      }
    }
  }

  @Override
  public void combine(int[] targets, int[] sources, int count) {
    for (int i = 0; i < count; i++) {
      sums.add(targets[i], sums.get(sources[i]));
    }
  }

  @Override
  public void clear(int fromGroup, int toGroup) {
    sums.clear(fromGroup, toGroup);
  }

  @Override
  public Column states(int fromGroup, int count) {
    writer.begin(count);
    for (int i = 0; i < count; i++) {
      sums.get(fromGroup + i).write(writer);
      writer.endRow();
    }
    return writer.column(null);
  }

  @Override
  public Column results(int fromGroup, int count) {
    long[] values = scratch.values(count);
    boolean[] nulls = scratch.nulls(count);
    boolean anyNull = false;
    for (int i = 0; i < count; i++) {
      ExactValue sum = sums.get(fromGroup + i);
      nulls[i] = !sum.seen();
      anyNull |= nulls[i];
      values[i] = Double.doubleToLongBits(sum.round());
    }
    return new LongColumn(values, anyNull ? nulls : null);
  }

  @Override
  public long retainedBytes() {
    return sums.retainedBytes();
  }
}
