package dev.daybreak.engine.expr;

import dev.daybreak.engine.column.Column;
import dev.daybreak.engine.column.Gatherer;
import dev.daybreak.engine.column.Int128;
import dev.daybreak.engine.column.LongColumn;
import dev.daybreak.engine.column.Reals;
import dev.daybreak.engine.column.StringColumn;
import dev.daybreak.engine.column.ValueOrder;
import dev.daybreak.engine.nested.NestedReader;
import dev.daybreak.plan.Function;
import dev.daybreak.plan.Type;
import java.util.Arrays;

/** The comparisons. Each is "equal" or "less", with its arguments swapped or its result negated. */
final class Comparison implements Kernel {
  private final Type type;
  private final boolean equality;
  private final boolean nullsMatch;
  private final int leftArg;
  private final long negate;
  private final LongResult result = new LongResult();
  private final Gatherer leftFlattener = new Gatherer();
  private final Gatherer rightFlattener = new Gatherer();

  Comparison(Function function, Type type) {
    this.type = type;
    nullsMatch = function == Function.NOT_DISTINCT;
    equality = nullsMatch || function == Function.EQUAL || function == Function.NOT_EQUAL;
    leftArg = function == Function.GREATER || function == Function.LESS_EQUAL ? 1 : 0;
    negate =
        switch (function) {
          case NOT_EQUAL, LESS_EQUAL, GREATER_EQUAL -> 1;
          default -> 0;
        };
  }

  @Override
  public LongColumn apply(Column[] args, int rows) {
    Column left = args[leftArg];
    Column right = args[1 - leftArg];
    long[] out = result.values(rows);
    if (type.bytes()) {
      strings(leftFlattener.flatten(left, rows), rightFlattener.flatten(right, rows), out, rows);
    } else if (!(left instanceof LongColumn a && right instanceof LongColumn b)) {
      wide(left, right, out, rows);
    } else if (equality && type.floating()) {
      equalReals(a.values(), b.values(), out, rows, negate);
    } else if (equality) {
      equal(a.values(), b.values(), out, rows, negate);
    } else if (type.floating()) {
      lessReals(a.values(), b.values(), out, rows, negate);
    } else {
      less(a.values(), b.values(), out, rows, negate);
    }
    if (!nullsMatch) {
      return result.finish(args, rows);
    }
    // Two nulls hold the same blank, so they already count as equal.
    for (int row = 0; (left.nulls() != null || right.nulls() != null) && row < rows; row++) {
      out[row] &= left.isNull(row) == right.isNull(row) ? 1 : 0;
    }
    return new LongColumn(out, null);
  }

  private static void equal(long[] left, long[] right, long[] out, int rows, long negate) {
    for (int row = 0; row < rows; row++) {
      long differs = left[row] ^ right[row];
      out[row] = (~(differs | -differs) >>> 63) ^ negate;
    }
  }

  private static void less(long[] left, long[] right, long[] out, int rows, long negate) {
    for (int row = 0; row < rows; row++) {
      out[row] = ValueOrder.less(left[row], right[row]) ^ negate;
    }
  }

  private static void lessReals(long[] left, long[] right, long[] out, int rows, long negate) {
    for (int row = 0; row < rows; row++) {
      long a = Reals.ordered(Reals.oneZero(left[row]));
      out[row] = ValueOrder.less(a, Reals.ordered(Reals.oneZero(right[row]))) ^ negate;
    }
  }

  private static void equalReals(long[] left, long[] right, long[] out, int rows, long negate) {
    for (int row = 0; row < rows; row++) {
      out[row] = (Reals.oneZero(left[row]) == Reals.oneZero(right[row]) ? 1 : 0) ^ negate;
    }
  }

  private void wide(Column left, Column right, long[] out, int rows) {
    for (int row = 0; row < rows; row++) {
      int order =
          Int128.compare(
              Int128.high(left, row),
              Int128.low(left, row),
              Int128.high(right, row),
              Int128.low(right, row));
      out[row] = ((equality ? order == 0 : order < 0) ? 1 : 0) ^ negate;
    }
  }

  private void strings(StringColumn left, StringColumn right, long[] out, int rows) {
    boolean twoZeros = type.hasTwoZeros();
    byte[] a = left.bytes();
    byte[] b = right.bytes();
    for (int row = 0; row < rows; row++) {
      int aFrom = left.starts()[row];
      int aTo = aFrom + left.lengths()[row];
      int bFrom = right.starts()[row];
      int bTo = bFrom + right.lengths()[row];
      boolean holds;
      if (twoZeros) {
        int order = NestedReader.compare(a, aFrom, aTo, b, bFrom, bTo);
        holds = equality ? order == 0 : order < 0;
      } else {
        holds =
            equality
                ? Arrays.equals(a, aFrom, aTo, b, bFrom, bTo)
                : Arrays.compareUnsigned(a, aFrom, aTo, b, bFrom, bTo) < 0;
      }
      out[row] = (holds ? 1 : 0) ^ negate;
    }
  }
}
