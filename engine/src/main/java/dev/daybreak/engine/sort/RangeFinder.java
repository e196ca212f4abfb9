package dev.daybreak.engine.sort;

import dev.daybreak.engine.column.Batch;
import dev.daybreak.engine.column.Column;
import dev.daybreak.engine.column.Columns;
import dev.daybreak.engine.column.LongColumn;
import dev.daybreak.engine.column.ValueOrder;
import dev.daybreak.engine.expr.Constants;
import dev.daybreak.plan.Interrupts;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.SortKey;
import dev.daybreak.plan.Symbol;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/** Finds each row's range among ascending bounds: the number of bounds that are not after it. */
public final class RangeFinder {
  private static final int CELL_BITS = 11;

  private final int[] positions;
  private final RowOrder order;
  private final Abbreviator abbreviator;
  private final Column[] bounds;
  private final long[] boundWords;

  // The words from the first bound to the last are cut into equal cells. A row's search starts at
  // the first bound of its cell, and looks at as many as the fullest cell has.
  private final int cellShift;
  private final int[] firstOfCell = new int[1 << CELL_BITS];
  private final int mostInCell;

  /** Whether the key is one long, so that equal words mean equal keys unless one is null. */
  private final boolean wordIsKey;

  /** A bound may lack its last keys, which then count as null. Those that all lack are ignored. */
  public RangeFinder(List<SortKey> allKeys, List<Symbol> layout, List<List<Literal>> values) {
    List<SortKey> keys = allKeys.subList(0, values.stream().mapToInt(List::size).max().orElse(1));
    List<Symbol> symbols = keys.stream().map(SortKey::symbol).toList();
    positions = Columns.positions(symbols, layout);
    order = RowOrder.of(keys, symbols);
    abbreviator = new Abbreviator(order);
    bounds = new Column[keys.size()];
    Arrays.setAll(
        bounds,
        i ->
            Constants.column(
                symbols.get(i).type(), values.stream().map(v -> valueAt(v, keys, i)).toList()));
    boundWords = Arrays.copyOf(abbreviator.abbreviate(bounds, values.size()), values.size());
    wordIsKey = keys.size() == 1 && bounds[0] instanceof LongColumn && bounds[0].nulls() == null;
    long width = values.isEmpty() ? 0 : boundWords[boundWords.length - 1] - boundWords[0];
    cellShift = Math.max(0, Long.SIZE - Long.numberOfLeadingZeros(width) - CELL_BITS);
    int[] inCell = new int[firstOfCell.length];
    for (long word : boundWords) {
      inCell[cellOf(word)]++;
    }
    mostInCell = Arrays.stream(inCell).max().orElseThrow();
    for (int cell = 0, before = 0; cell < inCell.length; before += inCell[cell++]) {
      firstOfCell[cell] = Math.min(before, boundWords.length - mostInCell);
    }
  }

  private static Literal valueAt(List<Literal> bound, List<SortKey> keys, int key) {
    return key < bound.size() ? bound.get(key) : new Literal.Null(keys.get(key).symbol().type());
  }

  private int cellOf(long word) {
    long within = Math.min(Math.max(word, boundWords[0]), boundWords[boundWords.length - 1]);
    return (int) ((within - boundWords[0]) >>> cellShift);
  }

  /** The order of bounds. */
  public static Comparator<List<Literal>> comparator(List<SortKey> keys) {
    return (left, right) -> {
      Interrupts.check();
      for (int i = 0; i < Math.max(left.size(), right.size()); i++) {
        Literal a = valueAt(left, keys, i);
        Literal b = valueAt(right, keys, i);
        int order =
            a instanceof Literal.Real x && b instanceof Literal.Real y
                ? Double.compare(x.value(), y.value()) // As rows are sorted: -0.0 is before 0.0.
                : Constants.compare(a, b);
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
    if (boundWords.length == 0) {
      Arrays.fill(ranges, 0, rows, 0);
      return;
    }
    Column[] keys = Columns.pick(batch.columns(), positions);
    long[] words = abbreviator.abbreviate(keys, rows);
    for (int row = 0; row < rows; row++) {
      ranges[row] = firstOfCell[cellOf(words[row])];
    }
    // All rows take each step of the search together, so that none waits for a load or a branch.
    for (int span = mostInCell + 1; span > 1; span -= span / 2) {
      int half = span / 2;
      for (int row = 0; row < rows; row++) {
        int range = ranges[row];
        ranges[row] =
            range + (half & ((int) ValueOrder.less(words[row], boundWords[range + half - 1]) - 1));
      }
    }
    boolean exact = wordIsKey && keys[0] instanceof LongColumn && keys[0].nulls() == null;
    for (int row = 0; !exact && row < rows; row++) {
      if (ranges[row] > 0 && boundWords[ranges[row] - 1] == words[row]) {
        ranges[row] = settleTie(keys, row, words[row], ranges[row], row == 0 ? 0 : ranges[row - 1]);
      }
    }
  }

  /**
   * Searches the bounds before {@code end}, the last of which abbreviates as the row does. Like
   * rows come together, so it first tries the two bounds of the last row's range.
   */
  private int settleTie(Column[] keys, int row, long word, int end, int last) {
    int from = 0;
    int to = end;
    for (int guess = last - 1; from < to; guess++) {
      int middle = guess <= last && guess >= from && guess < to ? guess : (from + to) >>> 1;
      if (boundWords[middle] < word || order.compare(bounds, middle, keys, row) <= 0) {
        from = middle + 1;
      } else {
        to = middle;
      }
    }
    return from;
  }
}
