package dev.daybreak.engine.expr;

import dev.daybreak.engine.column.Batch;
import dev.daybreak.engine.column.Column;
import dev.daybreak.engine.column.LongColumn;
import dev.daybreak.plan.Call;
import dev.daybreak.plan.Function;
import java.util.Arrays;

/** AND or OR. Each argument sees only the rows that those before it left undecided. */
final class Connective implements Evaluator {
  private final Branch[] branches;

  /** The value of an argument that decides the result. */
  private final int decisive;

  private int[] open = {};
  private long[] values = {};
  private boolean[] nulls = {};

  Connective(Call call, Compiler compiler) {
    branches = call.args().stream().map(arg -> new Branch(arg, compiler)).toArray(Branch[]::new);
    decisive = call.function() == Function.OR ? 1 : 0;
  }

  @Override
  public Column evaluate(Batch batch) {
    int rows = batch.rows();
    if (open.length < rows) {
      open = new int[Batch.capacity(rows)];
      values = new long[open.length];
      nulls = new boolean[open.length];
    }
    Branch.selectAll(open, rows);
    Arrays.fill(nulls, 0, rows, false);
    int count = rows;
    boolean anyNull = false;
    for (int i = 0; i < branches.length && count > 0; i++) {
      Column column = branches[i].evaluate(batch, open, count);
      anyNull |= column.nulls() != null;
      count = keepUndecided((LongColumn) column, branches[i].coversBatch(batch, count), count);
    }
    Arrays.fill(values, 0, rows, decisive);
    for (int i = 0; i < count; i++) {
      values[open[i]] = decisive ^ 1;
    }
    for (int row = 0; anyNull && row < rows; row++) {
      nulls[row] &= values[row] != decisive;
      values[row] &= nulls[row] ? 0 : 1;
    }
    return new LongColumn(values, anyNull ? nulls : null);
  }

  private int keepUndecided(LongColumn column, boolean sameRows, int count) {
    long[] truth = column.values();
    boolean[] isNull = column.nulls();
    int kept = 0;
    for (int i = 0; i < count; i++) {
      int row = open[i];
      int at = sameRows ? row : i;
      int undecided = (int) truth[at] ^ decisive;
      if (isNull != null) {
        nulls[row] |= isNull[at];
        undecided |= isNull[at] ? 1 : 0;
      }
      open[kept] = row;
      kept += undecided;
    }
    return kept;
  }
}
