package dev.daybreak.engine.aggregate;

import dev.daybreak.engine.column.Column;
import dev.daybreak.engine.column.LongColumn;
import dev.daybreak.plan.AggregateFunction;
import java.util.Arrays;

/** BIT_AND, BIT_OR or BIT_XOR. An AND is held as the OR of the complements. */
final class Bitwise implements Accumulator {
  private final long flip;
  private final boolean exclusive;
  private final Scratch scratch = new Scratch();
  private long[] bits = {};
  private boolean[] seen = {};

  Bitwise(AggregateFunction function) {
    flip = function == AggregateFunction.BIT_AND ? -1 : 0;
    exclusive = function == AggregateFunction.BIT_XOR;
  }

  @Override
  public void ensureCapacity(int groups) {
    if (bits.length < groups) {
      bits = Arrays.copyOf(bits, groups);
      seen = Arrays.copyOf(seen, groups);
    }
  }

  @Override
  public void addValues(int[] groups, Column[] args, int count) {
    addStates(groups, args[0], count);
  }

  @Override
  public void addStates(int[] groups, Column states, int count) {
    LongColumn column = (LongColumn) states;
    for (int row = 0; row < count; row++) {
      if (!column.isNull(row)) {
        add(groups[row], column.values()[row] ^ flip);
      }
    }
  }

  private void add(int group, long value) {
    bits[group] = exclusive ? bits[group] ^ value : bits[group] | value;
    seen[group] = true;
  }

  @Override
  public void combine(int[] targets, int[] sources, int count) {
    for (int i = 0; i < count; i++) {
      if (seen[sources[i]]) {
        add(targets[i], bits[sources[i]]);
      }
    }
  }

  @Override
  public void clear(int fromGroup, int toGroup) {
    Arrays.fill(bits, fromGroup, toGroup, 0);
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
      values[i] = seen[fromGroup + i] ? bits[fromGroup + i] ^ flip : 0;
    }
    return new LongColumn(values, scratch.unseen(seen, fromGroup, count));
  }

  @Override
  public long retainedBytes() {
    return 9L * bits.length;
  }
}
