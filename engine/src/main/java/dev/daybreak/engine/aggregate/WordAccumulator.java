package dev.daybreak.engine.aggregate;

import dev.daybreak.engine.column.Column;
import dev.daybreak.engine.memory.Heap;
import java.util.Arrays;

/** An aggregate whose arguments, states and results are all alike, and held as a long a group. */
abstract class WordAccumulator implements Accumulator {
  final Scratch scratch = new Scratch();
  long[] words = {};
  boolean[] seen = {};

  private final long emptyWord;

  WordAccumulator(long emptyWord) {
    this.emptyWord = emptyWord;
  }

  @Override
  public void ensureCapacity(int groups) {
    int old = words.length;
    if (old < groups) {
      words = Heap.copyOf(words, groups);
      seen = Arrays.copyOf(seen, groups);
      clear(old, groups);
    }
  }

  @Override
  public final void addValues(int[] groups, Column[] args, int count) {
    addStates(groups, args[0], count);
  }

  @Override
  public final void clear(int fromGroup, int toGroup) {
    Arrays.fill(words, fromGroup, toGroup, emptyWord);
    Arrays.fill(seen, fromGroup, toGroup, false);
  }

  @Override
  public final Column states(int fromGroup, int count) {
    return results(fromGroup, count);
  }

  @Override
  public final Column statesOfRows(Column[] args, int count) {
    return args[0];
  }

  @Override
  public long retainedBytes() {
    return 9L * words.length;
  }
}
