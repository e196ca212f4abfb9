package dev.daybreak.engine.join;

import dev.daybreak.engine.column.Batch;
import dev.daybreak.engine.column.Column;
import dev.daybreak.engine.column.Columns;
import dev.daybreak.engine.expr.Predicate;
import dev.daybreak.engine.hash.KeyTable;
import dev.daybreak.plan.Exprs;
import dev.daybreak.plan.Node;
import dev.daybreak.plan.Symbol;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds the pairs that one left batch makes with a table, a batch of them at a time. */
final class Matcher {
  final int[] leftRows = new int[Batch.MAX_ROWS];
  final int[] rightRows = new int[Batch.MAX_ROWS];

  /** For each left row, the id of its key in the table, or -1. */
  final int[] keyIds = new int[Batch.MAX_ROWS];

  private final JoinTable table;
  private final List<Node.Join.Key> keys;
  private final int[] keyPositions;
  private final KeyTable.Finder finder;
  private final @Nullable Residual residual;
  private int rows;
  private int nextRow;
  private int doneOfRow;

  /** The condition beyond the keys, with just the columns that it reads. */
  private static final class Residual {
    final PairColumns columns;
    final Predicate predicate;
    final int[] passed = new int[Batch.MAX_ROWS];

    Residual(Node.Join join) {
      List<Symbol> used = List.copyOf(Exprs.symbols(join.residual()));
      columns = new PairColumns(join, used);
      predicate = Predicate.of(join.residual(), used);
    }
  }

  Matcher(Node.Join join, JoinTable table) {
    this.table = table;
    this.keys = join.keys();
    this.keyPositions = Columns.positions(join.leftKeys(), join.left().outputs());
    this.finder = table.keys.newFinder();
    this.residual = join.residual().isEmpty() ? null : new Residual(join);
  }

  /** Looks up a batch's keys. */
  void start(Batch left) {
    rows = left.rows();
    nextRow = 0;
    doneOfRow = 0;
    Column[] keyColumns = Columns.pick(left.columns(), keyPositions);
    finder.find(keyColumns, rows, keyIds);
    for (int key = 0; key < keyColumns.length; key++) {
      boolean[] nulls = keys.get(key).nullsMatch() ? null : keyColumns[key].nulls();
      for (int row = 0; nulls != null && row < rows; row++) {
        keyIds[row] = nulls[row] ? -1 : keyIds[row];
      }
    }
  }

  boolean hasMore() {
    return nextRow < rows;
  }

  /**
   * Puts the next pairs in {@link #leftRows} and {@link #rightRows}, and returns their number,
   * which may be zero.
   *
   * @param settled left rows whose further pairs nobody needs
   */
  int nextPairs(Batch left, boolean @Nullable [] settled) {
    int count = table.unique() ? uniquePairs() : manyPairs(settled);
    if (residual == null || count == 0) {
      return count;
    }
    Batch candidates = residual.columns.pairs(left, leftRows, table, rightRows, count);
    int[] passed = residual.passed;
    int kept = residual.predicate.select(candidates, passed);
    for (int i = 0; i < kept; i++) {
      leftRows[i] = leftRows[passed[i]];
      rightRows[i] = rightRows[passed[i]];
    }
    return kept;
  }

  private int uniquePairs() {
    int count = 0;
    for (int row = 0; row < rows; row++) {
      leftRows[count] = row;
      rightRows[count] = keyIds[row];
      count += ~keyIds[row] >>> 31;
    }
    nextRow = rows;
    return count;
  }

  private int manyPairs(boolean @Nullable [] settled) {
    int[] firstOfKey = table.firstOfKey;
    int[] rowsByKey = table.rowsByKey;
    int count = 0;
    for (int row = nextRow; row < rows; row++, doneOfRow = 0) {
      int key = keyIds[row];
      if (key < 0 || (settled != null && settled[row])) {
        continue;
      }
      int from = firstOfKey[key] + doneOfRow;
      int wanted = firstOfKey[key + 1] - from;
      int taken = Math.min(wanted, Batch.MAX_ROWS - count);
      for (int i = 0; i < taken; i++) {
        leftRows[count + i] = row;
        rightRows[count + i] = rowsByKey[from + i];
      }
      count += taken;
      if (taken < wanted) {
        nextRow = row;
        doneOfRow += taken;
        return count;
      }
    }
    nextRow = rows;
    return count;
  }
}
