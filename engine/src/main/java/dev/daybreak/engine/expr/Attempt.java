package dev.daybreak.engine.expr;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.daybreak.engine.column.Batch;
import dev.daybreak.engine.column.Column;
import dev.daybreak.plan.Call;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.Failures;
import dev.daybreak.plan.Function;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.ValueTooLargeException;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.Set;

/** TRY and FAULT. A batch that fails is cut into parts until the rows that fail stand alone. */
final class Attempt implements Evaluator {
  private static final Set<ErrorCode> CAUSED_BY_VALUES =
      EnumSet.of(ErrorCode.OVERFLOW, ErrorCode.BAD_CAST, ErrorCode.INVALID_ARGUMENT);

  /** With so many, a bad row throws about once, however many others are bad. */
  private static final int PARTS = 32;

  private final Branch branch;
  private final Result result;
  private final boolean givesFault;
  private final boolean hidesObjections;

  Attempt(Call call, Compiler compiler) {
    branch = new Branch(call.args().getFirst(), compiler);
    givesFault = call.function() == Function.FAULT;
    hidesObjections = givesFault || Failures.hidesObjections(call);
    result = new Result(call.type());
    compiler.workspace().watch(result);
  }

  /** RAISE, of what a FAULT wrote. */
  static void raise(Row row, Result out) {
    if (!row.isNull(0)) {
      String[] fault = row.text(0).toString().split(" ", 2);
      throw new JobException(ErrorCode.valueOf(fault[0]), fault[1]);
    }
    out.set(true);
  }

  @Override
  public Column evaluate(Batch batch) {
    result.start(batch.rows());
    fill(batch, 0, batch.rows());
    return result.finish();
  }

  private void fill(Batch batch, int from, int count) {
    int[] rows = Arrays.copyOfRange(Batch.ALL_ROWS, from, from + count);
    Column values;
    try {
      values = branch.evaluate(batch, rows, count);
    } catch (JobException e) {
      fillAfter(e, batch, from, count);
      return;
    }
    if (givesFault) {
      for (int row : rows) {
        result.at(row).setNull();
      }
    } else {
      result.scatter(values, rows, count, branch.coversBatch(batch, count));
    }
  }

  private void fillAfter(JobException e, Batch batch, int from, int count) {
    boolean objects = e.code() == ErrorCode.NOT_SUPPORTED || e instanceof ValueTooLargeException;
    if (!CAUSED_BY_VALUES.contains(e.code()) && !(hidesObjections && objects)) {
      throw e;
    }
    if (count == 1 && givesFault) {
      result.at(from).set((e.code().name() + " " + e.getMessage()).getBytes(UTF_8));
    } else if (count == 1) {
      result.at(from).setNull();
    } else {
      int part = Math.ceilDiv(count, PARTS);
      for (int done = 0; done < count; done += part) {
        fill(batch, from + done, Math.min(part, count - done));
      }
    }
  }
}
