package dev.daybreak.engine.expr;

import dev.daybreak.engine.column.Bounds;
import dev.daybreak.engine.column.Column;
import dev.daybreak.engine.column.LongColumn;
import dev.daybreak.engine.text.Civil;
import dev.daybreak.plan.Call;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.Function;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.Type;
import java.util.Arrays;
import java.util.List;

/**
 * Keeps infinite dates and timestamps from a kernel, which would take them for far-off ones. As in
 * DuckDB, one that is moved or truncated stays infinite, and its parts are null.
 */
record FiniteTimes(Call call, Kernel kernel) implements Kernel {
  static Kernel only(Call call, Kernel kernel) {
    return call.args().stream().anyMatch(arg -> isMoment(arg.type()))
        ? new FiniteTimes(call, kernel)
        : kernel;
  }

  private static boolean isMoment(Type type) {
    return type.moment() && !type.nanos();
  }

  @Override
  public Column apply(Column[] args, int rows) {
    for (int i = 0; i < args.length; i++) {
      Type type = call.args().get(i).type();
      if (isMoment(type) && anyInfinite(type.kind(), LongResult.longs(args[i]), rows)) {
        return withInfinite(i, args, rows);
      }
    }
    return kernel.apply(args, rows);
  }

  private Column withInfinite(int index, Column[] args, int rows) {
    Type type = call.args().get(index).type();
    boolean stays = call.type().moment() && call.function() != Function.LAST_DAY;
    if (!stays && (call.function() == Function.SUBTRACT || call.function() == Function.CAST)) {
      throw new JobException(
          ErrorCode.INVALID_ARGUMENT,
          "%s does not take an infinite %s. Filter such rows out, or use try() for a null."
              .formatted(call.function(), type));
    }
    long[] times = LongResult.longs(args[index]);
    long[] finite = Arrays.copyOf(times, rows);
    boolean[] hidden = copyOfNulls(args[index], rows);
    for (int row = 0; row < rows; row++) {
      if (Civil.isInfinite(type.kind(), times[row])) {
        finite[row] = 0;
        hidden[row] = true;
      }
    }
    Column[] others = args.clone();
    others[index] = new LongColumn(finite, hidden);
    Column result = apply(others, rows);
    if (!stays) {
      return result;
    }
    long[] values = Arrays.copyOf(LongResult.longs(result), rows);
    boolean[] nulls = copyOfNulls(result, rows);
    boolean[] given = new LongResult().anyNull(args, rows);
    for (int row = 0; row < rows; row++) {
      if (hidden[row] && (given == null || !given[row])) {
        values[row] = Long.signum(times[row]) * Civil.infinity(call.type().kind());
        nulls[row] = false;
      }
    }
    return new LongColumn(values, nulls);
  }

  private static boolean[] copyOfNulls(Column column, int rows) {
    return column.nulls() instanceof boolean[] nulls
        ? Arrays.copyOf(nulls, rows)
        : new boolean[rows];
  }

  private static boolean anyInfinite(Type.Kind kind, long[] values, int rows) {
    long usual = Math.min(Civil.infinity(kind) - 1, 1L << 61);
    return !new Bounds(-usual, usual).containsAll(values, rows)
        && Arrays.stream(values, 0, rows).anyMatch(value -> Civil.isInfinite(kind, value));
  }

  @Override
  public List<Result> results() {
    return kernel.results();
  }
}
