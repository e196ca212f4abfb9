package dev.daybreak.engine.aggregate;

import dev.daybreak.engine.column.Column;
import dev.daybreak.plan.Type;

/** ARG_MIN or ARG_MAX: the extreme of the {@link KeyedValues}. */
final class ValueAtExtreme implements Accumulator {
  private final ExtremeString extremes;
  private final KeyedValues codec;

  ValueAtExtreme(boolean max, Type valueType, Type keyType) {
    extremes = new ExtremeString(max);
    codec = new KeyedValues(keyType, false, valueType);
  }

  @Override
  public void ensureCapacity(int groups) {
    extremes.ensureCapacity(groups);
  }

  @Override
  public void addValues(int[] groups, Column[] args, int count) {
    extremes.addStates(groups, statesOfRows(args, count), count);
  }

  @Override
  public void addStates(int[] groups, Column states, int count) {
    extremes.addStates(groups, states, count);
  }

  @Override
  public void combine(int[] targets, int[] sources, int count) {
    extremes.combine(targets, sources, count);
  }

  @Override
  public void clear(int fromGroup, int toGroup) {
    extremes.clear(fromGroup, toGroup);
  }

  @Override
  public Column states(int fromGroup, int count) {
    return extremes.states(fromGroup, count);
  }

  @Override
  public Column results(int fromGroup, int count) {
    return codec.values(extremes.results(fromGroup, count), count);
  }

  @Override
  public Column statesOfRows(Column[] args, int count) {
    return codec.encode(args[1], false, args[0], count);
  }

  @Override
  public long retainedBytes() {
    return extremes.retainedBytes();
  }
}
