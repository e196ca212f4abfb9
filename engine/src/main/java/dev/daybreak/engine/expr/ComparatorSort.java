package dev.daybreak.engine.expr;

import dev.daybreak.engine.column.Batch;
import dev.daybreak.engine.column.Column;
import dev.daybreak.engine.nested.NestedReader;
import dev.daybreak.engine.nested.NestedWriter;
import dev.daybreak.plan.Call;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;

/** SORT_WITH. Each comparison depends on the last, so the lambda runs on one pair at a time. */
final class ComparatorSort implements Evaluator {
  private final Evaluator source;
  private final Closure comparator;
  private final Result left;
  private final Result right;
  private final Result result;
  private final Elements items = new Elements();
  private final NestedReader reader = new NestedReader();
  private final NestedWriter writer = new NestedWriter();
  private final int[] current = new int[1];

  ComparatorSort(Call call, Compiler compiler) {
    source = compiler.compile(call.args().getFirst());
    comparator = new Closure(call.args().getLast(), compiler);
    left = compiler.workspace().result(call.type().element());
    right = compiler.workspace().result(call.type().element());
    result = compiler.workspace().result(call.type());
  }

  @Override
  public Column evaluate(Batch batch) {
    Column arrays = source.evaluate(batch);
    result.start(batch.rows());
    for (int row = 0; row < batch.rows(); row++) {
      if (arrays.isNull(row)) {
        result.at(row).setNull();
        continue;
      }
      current[0] = row;
      items.of(reader.at(arrays, row)).sort((a, b) -> compare(batch, a, b));
      writer.into(result.at(row).beginText()).open();
      for (int rank = 0; rank < items.size(); rank++) {
        items.write(items.ranked(rank), writer);
      }
      writer.close();
      result.endText();
    }
    return result.finish();
  }

  private int compare(Batch batch, int a, int b) {
    Column sign = comparator.apply(batch, current, 1, element(a, left), element(b, right));
    if (sign.isNull(0)) {
      throw new JobException(
          ErrorCode.INVALID_ARGUMENT,
          "The comparator of a sort gave null. Give it a case for null elements.");
    }
    return Long.signum(LongResult.longs(sign)[0]);
  }

  private Column element(int position, Result column) {
    column.start(1);
    column.at(0).set(items.at(position, reader));
    return column.finish(reader.bytes());
  }
}
