package dev.daybreak.engine.expr;

import dev.daybreak.engine.column.Batch;
import dev.daybreak.engine.column.Column;
import dev.daybreak.engine.column.LongColumn;
import dev.daybreak.engine.memory.Effort;
import dev.daybreak.engine.nested.NestedReader;
import dev.daybreak.engine.nested.NestedWriter;
import dev.daybreak.plan.Call;
import dev.daybreak.plan.Function;
import dev.daybreak.plan.Type;

/** TRANSFORM or FILTER. The lambda runs on full batches of elements, whichever rows they are of. */
final class EachElement implements Evaluator {
  private final Evaluator source;
  private final Closure lambda;
  private final boolean filters;
  private final Type made;
  private final Workspace workspace;
  private final Result elements;
  private final Result result;
  private final NestedReader reader = new NestedReader();
  private final NestedWriter writer = new NestedWriter();

  // For each element that waits: its row, its position, and where its bytes are.
  private int[] rows = {};
  private long[] positions = {};
  private int[] starts = {};
  private int[] ends = {};

  /** The row whose array is being written. */
  private int openRow;

  EachElement(Call call, Compiler compiler) {
    source = compiler.compile(call.args().getFirst());
    lambda = new Closure(call.args().getLast(), compiler);
    filters = call.function() == Function.FILTER;
    made = call.type().element();
    workspace = compiler.workspace();
    elements = workspace.result(call.args().getFirst().type().element());
    result = workspace.result(call.type());
  }

  @Override
  public Column evaluate(Batch batch) {
    Column arrays = source.evaluate(batch);
    if (rows.length == 0) {
      rows = new int[workspace.batchRows()];
      positions = new long[rows.length];
      starts = new int[rows.length];
      ends = new int[rows.length];
    }
    result.start(batch.rows());
    elements.start(rows.length);
    openRow = -1;
    int count = 0;
    for (int row = 0; row < batch.rows(); row++) {
      if (arrays.isNull(row)) {
        continue;
      }
      reader.at(arrays, row).enter();
      for (int position = 0; reader.hasNext(); position++) {
        rows[count] = row;
        positions[count] = position;
        starts[count] = reader.position();
        elements.at(count).set(reader);
        ends[count] = reader.position();
        if (++count == rows.length) {
          flush(batch, arrays, count);
          count = 0;
        }
      }
    }
    if (count > 0) {
      flush(batch, arrays, count);
    }
    advance(arrays, batch.rows() - 1);
    closeRow(arrays);
    return result.finish();
  }

  private void flush(Batch batch, Column arrays, int count) {
    Effort.check();
    Column values =
        lambda.apply(
            batch, rows, count, elements.finish(reader.bytes()), new LongColumn(positions, null));
    for (int i = 0; i < count; i++) {
      advance(arrays, rows[i]);
      if (!filters) {
        writer.add(made, values, i);
      } else if (LongResult.longs(values)[i] != 0) {
        writer.addEncoded(reader.bytes(), starts[i], ends[i]);
      }
    }
    elements.start(rows.length);
  }

  private void advance(Column arrays, int row) {
    while (openRow < row) {
      closeRow(arrays);
      if (arrays.isNull(++openRow)) {
        result.at(openRow).setNull();
      } else {
        writer.into(result.at(openRow).beginText()).open();
      }
    }
  }

  private void closeRow(Column arrays) {
    if (openRow >= 0 && !arrays.isNull(openRow)) {
      writer.close();
      result.endText();
    }
  }
}
