package dev.daybreak.engine.aggregate;

import dev.daybreak.engine.column.Column;
import dev.daybreak.engine.column.LongColumn;
import dev.daybreak.plan.AggregateFunction;

/** BIT_AND, BIT_OR or BIT_XOR. An AND is held as the OR of the complements. */
final class Bitwise extends WordAccumulator {
  private final long flip;
  private final boolean exclusive;

  Bitwise(AggregateFunction function) {
    super(0);
    flip = function == AggregateFunction.BIT_AND ? -1 : 0;
    exclusive = function == AggregateFunction.BIT_XOR;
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
    words[group] = exclusive ? words[group] ^ value : words[group] | value;
    seen[group] = true;
  }

  @Override
  public void combine(int[] targets, int[] sources, int count) {
    for (int i = 0; i < count; i++) {
      if (seen[sources[i]]) {
        add(targets[i], words[sources[i]]);
      }
    }
  }

  @Override
  public Column results(int fromGroup, int count) {
    long[] values = scratch.values(count);
    for (int i = 0; i < count; i++) {
      values[i] = seen[fromGroup + i] ? words[fromGroup + i] ^ flip : 0;
    }
    return new LongColumn(values, scratch.unseen(seen, fromGroup, count));
  }
}
