package dev.daybreak.engine.sort;

import dev.daybreak.engine.column.Batch;
import dev.daybreak.engine.column.Column;
import dev.daybreak.engine.column.Columns;
import dev.daybreak.engine.column.ValueOrder;
import dev.daybreak.engine.expr.Constants;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.SortKey;
import dev.daybreak.plan.Symbol;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/** Finds each row's range among ascending bounds: the number of bounds that are not after it. */
public final class RangeFinder {
  private final int[] positions;
  private final RowOrder order;
  private final Abbreviator abbreviator;
  private final Column[] bounds;
  private final long[] boundWords;

  public RangeFinder(List<SortKey> keys, List<Symbol> layout, List<List<Literal>> values) {
    List<Symbol> symbols = keys.stream().map(SortKey::symbol).toList();
    positions = Columns.positions(symbols, layout);
    order = RowOrder.of(keys, symbols);
    abbreviator = new Abbreviator(order);
    bounds = new Column[keys.size()];
    Arrays.setAll(
        bounds,
        i -> Constants.column(symbols.get(i).type(), values.stream().map(v -> v.get(i)).toList()));
    boundWords = Arrays.copyOf(abbreviator.abbreviate(bounds, values.size()), values.size());
  }

  /** The order of lists that have a value for each key. */
  public static Comparator<List<Literal>> comparator(List<SortKey> keys) {
    return (left, right) -> {
      for (int i = 0; i < keys.size(); i++) {
        Literal a = left.get(i);
        Literal b = right.get(i);
        int order = Constants.compare(a, b);
        if (order != 0) {
          boolean anyNull = a instanceof Literal.Null || b instanceof Literal.Null;
          return (anyNull ? keys.get(i).nullsFirst() : keys.get(i).descending()) ? -order : order;
        }
      }
      return 0;
    };
  }

  public void find(Batch batch, int[] ranges) {
    int rows = batch.rows();
    Arrays.fill(ranges, 0, rows, 0);
    if (boundWords.length == 0) {
      return;
    }
    Column[] keys = Columns.pick(batch.columns(), positions);
    long[] words = abbreviator.abbreviate(keys, rows);
    // All rows take each step of the search together, so that none waits for a load or a branch.
    for (int span = boundWords.length + 1; span > 1; span -= span / 2) {
      int half = span / 2;
      for (int row = 0; row < rows; row++) {
        int range = ranges[row];
        ranges[row] =
            range + (half & ((int) ValueOrder.less(words[row], boundWords[range + half - 1]) - 1));
      }
    }
    for (int row = 0; row < rows; row++) {
      if (ranges[row] > 0 && boundWords[ranges[row] - 1] == words[row]) {
        ranges[row] = settleTie(keys, row, words[row], ranges[row]);
      }
    }
  }

  /** Searches the bounds before {@code end}, the last of which abbreviates as the row does. */
  private int settleTie(Column[] keys, int row, long word, int end) {
    int from = 0;
    int to = end;
    while (from < to) {
      int middle = (from + to) >>> 1;
      if (boundWords[middle] < word || order.compare(bounds, middle, keys, row) <= 0) {
        from = middle + 1;
      } else {
        to = middle;
      }
    }
    return from;
  }
}
