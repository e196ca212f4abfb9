package dev.daybreak.engine.aggregate;

import dev.daybreak.engine.column.BatchGatherer;
import dev.daybreak.engine.column.Column;
import dev.daybreak.engine.memory.Heap;
import dev.daybreak.engine.sort.Abbreviator;
import dev.daybreak.engine.sort.RowOrder;
import dev.daybreak.plan.SortKey;
import dev.daybreak.plan.Symbol;
import dev.daybreak.plan.Type;
import java.util.Arrays;
import java.util.List;

/** ARG_MIN or ARG_MAX: the extreme of the {@link KeyedValues}. */
final class ValueAtExtreme implements Accumulator {
  private final ExtremeString extremes;
  private final KeyedValues codec;
  private final Abbreviator abbreviator;
  private final BatchGatherer gatherer;
  private int[] picked = {};
  private int[] pickedGroups = {};

  /**
   * The abbreviated key of some row of each group. A row beyond it cannot win, so is not encoded.
   */
  private long[] bars = {};

  ValueAtExtreme(boolean max, List<Type> argTypes) {
    gatherer = new BatchGatherer(argTypes.size());
    extremes = new ExtremeString(max);
    codec = new KeyedValues(argTypes.subList(1, argTypes.size()), false, argTypes.getFirst());
    Symbol key = new Symbol(0, "key", argTypes.get(1));
    abbreviator = new Abbreviator(RowOrder.of(List.of(new SortKey(key, max, false)), List.of(key)));
  }

  @Override
  public void ensureCapacity(int groups) {
    extremes.ensureCapacity(groups);
    int old = bars.length;
    if (old < groups) {
      bars = Heap.copyOf(bars, groups);
      Arrays.fill(bars, old, groups, Long.MAX_VALUE);
    }
  }

  @Override
  public void addValues(int[] groups, Column[] args, int count) {
    long[] words = abbreviator.abbreviate(new Column[] {args[1]}, count);
    boolean[] nulls = args[0].nulls();
    for (int row = 0; row < count; row++) {
      long word = nulls != null && nulls[row] ? Long.MAX_VALUE : words[row];
      bars[groups[row]] = Math.min(bars[groups[row]], word);
    }
    int kept = pickAtBars(groups, words, count);
    Column[] contenders = gatherer.gather(args, picked, kept).columns();
    extremes.addStates(pickedGroups, statesOfRows(contenders, kept), kept);
  }

  private int pickAtBars(int[] groups, long[] words, int count) {
    if (picked.length < count) {
      picked = new int[count];
      pickedGroups = new int[count];
    }
    int kept = 0;
    for (int row = 0; row < count; row++) {
      picked[kept] = row;
      pickedGroups[kept] = groups[row];
      kept += words[row] == bars[groups[row]] ? 1 : 0;
    }
    return kept;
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
    Arrays.fill(bars, fromGroup, toGroup, Long.MAX_VALUE);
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
    return codec.encode(args, false, count);
  }

  @Override
  public boolean textMayGrow() {
    return extremes.textMayGrow();
  }

  @Override
  public long retainedBytes() {
    return extremes.retainedBytes() + 8L * bars.length;
  }
}
