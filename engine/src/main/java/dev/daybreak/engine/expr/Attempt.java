package dev.daybreak.engine.expr;

import dev.daybreak.engine.column.Batch;
import dev.daybreak.engine.column.Column;
import dev.daybreak.plan.Call;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.Failures;
import dev.daybreak.plan.JobException;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.Set;

/** TRY. A batch that fails is halved until the rows that fail stand alone. */
final class Attempt implements Evaluator {
  private static final Set<ErrorCode> CAUSED_BY_VALUES =
      EnumSet.of(ErrorCode.OVERFLOW, ErrorCode.BAD_CAST, ErrorCode.INVALID_ARGUMENT);

  private final Branch branch;
  private final Result result;
  private final boolean hidesObjections;

  Attempt(Call call, Compiler compiler) {
    branch = new Branch(call.args().getFirst(), compiler);
    hidesObjections = Failures.hidesObjections(call);
    result = new Result(call.type());
    compiler.workspace().watch(result);
  }

  @Override
  public Column evaluate(Batch batch) {
    result.start(batch.rows());
    fill(batch, 0, batch.rows());
    return result.finish();
  }

  private void fill(Batch batch, int from, int count) {
    int[] rows = Arrays.copyOfRange(Batch.ALL_ROWS, from, from + count);
    try {
      result.scatter(
          branch.evaluate(batch, rows, count), rows, count, branch.coversBatch(batch, count));
    } catch (JobException e) {
      if (!CAUSED_BY_VALUES.contains(e.code())
          && !(hidesObjections && e.code() == ErrorCode.NOT_SUPPORTED)) {
        throw e;
      }
      if (count == 1) {
        result.at(from).setNull();
      } else {
        fill(batch, from, count / 2);
        fill(batch, from + count / 2, count - count / 2);
      }
    }
  }
}
