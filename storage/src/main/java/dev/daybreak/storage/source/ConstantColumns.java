package dev.daybreak.storage.source;

import dev.daybreak.engine.column.Batch;
import dev.daybreak.engine.column.Column;
import dev.daybreak.engine.column.Columns;
import dev.daybreak.engine.column.Gatherer;
import dev.daybreak.engine.expr.Constants;
import dev.daybreak.plan.Literal;
import java.util.List;

/** Columns that a file does not hold: partition values, and nulls for those that it lacks. */
public final class ConstantColumns {
  private static final int[] FIRST_ROW = new int[Batch.MAX_ROWS];

  private ConstantColumns() {}

  /** A whole batch of one value. */
  public static Column of(Literal value) {
    if (value instanceof Literal.Null) {
      return Columns.nulls(value.type());
    }
    Column single = Constants.column(value.type(), List.of(value));
    return new Gatherer().gather(single, FIRST_ROW, Batch.MAX_ROWS);
  }
}
