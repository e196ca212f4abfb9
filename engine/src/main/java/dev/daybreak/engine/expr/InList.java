package dev.daybreak.engine.expr;

import dev.daybreak.engine.column.Batch;
import dev.daybreak.engine.column.Column;
import dev.daybreak.engine.column.DictionaryColumn;
import dev.daybreak.engine.column.Gatherer;
import dev.daybreak.engine.column.LongColumn;
import dev.daybreak.engine.column.ValueOrder;
import dev.daybreak.plan.Call;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.Zeros;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * IN over a sorted list of literals: one pass for each if they are few, a bit for each value
 * between the ends if those are close, and otherwise a binary search.
 */
final class InList implements Kernel {
  private static final int MAX_PASSES = 16;
  private static final int MAX_BITS_PER_MEMBER = 512;

  private final Column list;
  private final Kernel zeros;
  private final int size;
  private final boolean hasNull;
  private final LongResult result = new LongResult();
  private final Gatherer flattener = new Gatherer();
  private long[] bits = {};
  private boolean[] unknown = {};

  private InList(Call call) {
    List<Literal> all =
        IntStream.range(1, call.args().size())
            .mapToObj(i -> Zeros.asOne(Constants.argument(call, i)))
            .map(member -> member instanceof Literal plain ? plain : Constants.evaluate(member))
            .toList();
    zeros = OneZero.kernel(call.args().getFirst().type());
    List<Literal> sorted =
        all.stream().filter(v -> !(v instanceof Literal.Null)).sorted(Constants::compare).toList();
    size = sorted.size();
    hasNull = size < all.size();
    list = Constants.column(call.args().getLast().type(), sorted);
    if (list instanceof LongColumn longs) {
      // Doubles are looked up by their bits.
      Arrays.sort(longs.values(), 0, size);
      markMembers(longs.values());
    }
  }

  /** The last bit is beyond the last member, and stands for all values outside the list's ends. */
  private void markMembers(long[] members) {
    long span = size == 0 ? -1 : members[size - 1] - members[0];
    if (size > MAX_PASSES && span >= 0 && span < (long) MAX_BITS_PER_MEMBER * size) {
      bits = new long[(int) ((span + 1) / Long.SIZE) + 1];
      for (int i = 0; i < size; i++) {
        long bit = members[i] - members[0];
        bits[(int) (bit >>> 6)] |= 1L << bit;
      }
    }
  }

  static Kernel kernel(Call call) {
    return new InList(call);
  }

  @Override
  public Column apply(Column[] args, int rows) {
    long[] found = result.values(rows);
    Column sought = zeros.apply(new Column[] {args[0]}, rows);
    Column input = sought instanceof DictionaryColumn ? flattener.flatten(sought, rows) : sought;
    if (input instanceof LongColumn longs && list instanceof LongColumn members && size > 0) {
      findLongs(longs.values(), members.values(), found, rows);
    } else {
      for (int row = 0; row < rows; row++) {
        found[row] = contains(input, row) ? 1 : 0;
      }
    }
    LongColumn column = result.finish(args, rows);
    if (!hasNull) {
      return column;
    }
    if (unknown.length < rows) {
      unknown = new boolean[Batch.capacity(rows)];
    }
    for (int row = 0; row < rows; row++) {
      unknown[row] = found[row] == 0;
    }
    return new LongColumn(found, unknown);
  }

  private void findLongs(long[] values, long[] members, long[] found, int rows) {
    if (bits.length > 0) {
      long lastBit = (long) Long.SIZE * bits.length - 1;
      for (int row = 0; row < rows; row++) {
        long offset = values[row] - members[0];
        long outside = (offset | (lastBit - offset)) >> 63;
        long bit = (offset & ~outside) | (lastBit & outside);
        found[row] = (bits[(int) (bit >>> 6)] >>> bit) & 1;
      }
      return;
    }
    Arrays.fill(found, 0, rows, 0);
    if (size <= MAX_PASSES) {
      for (int i = 0; i < size; i++) {
        long member = members[i];
        for (int row = 0; row < rows; row++) {
          long differs = values[row] ^ member;
          found[row] |= ~(differs | -differs) >>> 63;
        }
      }
      return;
    }
    // All rows take each step of the search together, so that none waits for a load or a branch.
    for (int span = size; span > 1; span -= span / 2) {
      int half = span / 2;
      for (int row = 0; row < rows; row++) {
        found[row] += half & (ValueOrder.less(values[row], members[(int) found[row] + half]) - 1);
      }
    }
    for (int row = 0; row < rows; row++) {
      found[row] = members[(int) found[row]] == values[row] ? 1 : 0;
    }
  }

  private boolean contains(Column input, int row) {
    int from = 0;
    int to = size;
    while (from < to) {
      int middle = (from + to) >>> 1;
      int order = ValueOrder.compare(input, row, list, middle, false);
      if (order == 0) {
        return true;
      }
      from = order > 0 ? middle + 1 : from;
      to = order < 0 ? middle : to;
    }
    return false;
  }
}
