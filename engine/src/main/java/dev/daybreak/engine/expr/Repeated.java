package dev.daybreak.engine.expr;

import dev.daybreak.engine.column.Batch;
import dev.daybreak.engine.column.Column;
import dev.daybreak.engine.column.Columns;
import dev.daybreak.engine.column.Dictionary;
import dev.daybreak.engine.column.DictionaryColumn;
import dev.daybreak.engine.column.Gatherer;
import dev.daybreak.engine.column.StringColumn;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.Type;
import java.util.List;

/** A literal in every row. A string is a dictionary of one entry. */
final class Repeated implements Evaluator {
  private static final int[] FIRST_ROW = new int[Batch.MAX_ROWS];

  private Column column;

  /** How many rows the column has. */
  private int length = Batch.MAX_ROWS;

  Repeated(Literal literal) {
    if (literal instanceof Literal.Null) {
      column = Columns.nulls(literal.type());
      return;
    }
    column = Constants.column(literal.type(), List.of(literal));
    if (column instanceof StringColumn text && literal.type().equals(Type.VARCHAR)) {
      column = new DictionaryColumn(new Dictionary(text, 1), FIRST_ROW, null);
    } else {
      length = 1;
    }
  }

  @Override
  public Column evaluate(Batch batch) {
    if (length < batch.rows()) {
      length = Batch.capacity(batch.rows());
      column = new Gatherer().gather(column, FIRST_ROW, length);
    }
    return column;
  }
}
