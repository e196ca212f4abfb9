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
  private boolean spread;

  Repeated(Literal literal) {
    spread = literal instanceof Literal.Null;
    column =
        spread ? Columns.nulls(literal.type()) : Constants.column(literal.type(), List.of(literal));
    if (column instanceof StringColumn text
        && text.nulls() == null
        && literal.type().equals(Type.VARCHAR)) {
      column = new DictionaryColumn(new Dictionary(text, 1), FIRST_ROW, null);
      spread = true;
    }
  }

  @Override
  public Column evaluate(Batch batch) {
    if (!spread && batch.rows() > 1) {
      column = new Gatherer().gather(column, FIRST_ROW, Batch.MAX_ROWS);
      spread = true;
    }
    return column;
  }
}
