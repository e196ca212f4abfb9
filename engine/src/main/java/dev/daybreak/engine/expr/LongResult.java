package dev.daybreak.engine.expr;

import dev.daybreak.engine.column.Batch;
import dev.daybreak.engine.column.Column;
import dev.daybreak.engine.column.LongColumn;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/** The arrays of a kernel that computes a long for every row, and blanks the null rows after. */
final class LongResult {
  private long[] values = {};
  private boolean[] nulls = {};

  /** The values of a column that is known to hold longs. */
  static long[] longs(Column column) {
    return ((LongColumn) column).values();
  }

  /** The array to fill. */
  long[] values(int rows) {
    if (values.length < rows) {
      values = new long[Batch.capacity(rows)];
    }
    return values;
  }

  /** The filled array, null wherever an argument is. */
  LongColumn finish(Column[] args, int rows) {
    boolean[] isNull = anyNull(args, rows);
    if (isNull != null) {
      long[] filled = values;
      for (int row = 0; row < rows; row++) {
        filled[row] &= (isNull[row] ? 1 : 0) - 1;
      }
    }
    return new LongColumn(values, isNull);
  }

  /** A kernel for a function that cannot fail on zero, which is what a null row holds. */
  Kernel unary(LongUnaryOperator function) {
    return (args, rows) -> {
      long[] input = longs(args[args.length - 1]);
      long[] output = values(rows);
      for (int row = 0; row < rows; row++) {
        output[row] = function.applyAsLong(input[row]);
      }
      return finish(args, rows);
    };
  }

  /** The rows in which some argument is null. It may be an argument's own array. */
  @SuppressWarnings("ShortCircuitBoolean") // The loop has no branch.
  boolean @Nullable [] anyNull(Column[] args, int rows) {
    boolean[] union = null;
    for (Column arg : args) {
      boolean[] more = arg.nulls();
      if (union != null && more != null) {
        boolean[] both = nulls.length < rows ? new boolean[Batch.capacity(rows)] : nulls;
        for (int row = 0; row < rows; row++) {
          both[row] = union[row] | more[row];
        }
        nulls = both;
        union = both;
      } else if (more != null) {
        union = more;
      }
    }
    return union;
  }
}
