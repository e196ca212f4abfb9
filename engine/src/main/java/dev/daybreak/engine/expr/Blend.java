package dev.daybreak.engine.expr;

import dev.daybreak.engine.column.Batch;
import dev.daybreak.engine.column.Column;
import dev.daybreak.engine.column.LongColumn;
import dev.daybreak.plan.Call;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Exprs;
import dev.daybreak.plan.Function;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A CASE with one condition between two {@linkplain Branch#isCheap cheap} numbers, as in {@code
 * sum(CASE WHEN late THEN amount END)}. It masks whole columns, and lists no rows.
 */
final class Blend implements Evaluator {
  private static final boolean[] NO_NULLS = new boolean[Batch.MAX_ROWS];
  private static final boolean[] BOOLEANS = {false, true};

  /** All must hold. A null holds zero and counts as false, so nobody need look for one. */
  private final Evaluator[] tests;

  private final Evaluator ifTrue;
  private final Evaluator otherwise;
  private long[] values = {};
  private boolean[] nulls = {};

  Blend(Call call, Compiler compiler) {
    Expr condition = call.args().getFirst();
    List<Expr> parts = Exprs.operands(Function.AND, condition);
    tests =
        (parts.stream().skip(1).allMatch(Branch::isCheap) ? parts : List.of(condition))
            .stream().map(compiler::compile).toArray(Evaluator[]::new);
    ifTrue = compiler.compile(call.args().get(1));
    otherwise = compiler.compile(call.args().get(2));
  }

  static boolean suits(Call call) {
    return call.args().size() == 3
        && !call.type().bytes()
        && !call.type().wide()
        && call.args().stream().skip(1).allMatch(Branch::isCheap);
  }

  @Override
  public Column evaluate(Batch batch) {
    int rows = batch.rows();
    if (values.length < rows) {
      values = new long[Batch.capacity(rows)];
      nulls = new boolean[values.length];
    }
    long[] truth = LongResult.longs(tests[0].evaluate(batch));
    for (int i = 1; i < tests.length; i++) {
      both(truth, LongResult.longs(tests[i].evaluate(batch)), rows, values);
      truth = values;
    }
    var first = (LongColumn) ifTrue.evaluate(batch);
    var second = (LongColumn) otherwise.evaluate(batch);
    boolean[] isNull = chooseNulls(truth, first.nulls(), second.nulls(), rows);
    choose(truth, first.values(), second.values(), rows, values);
    return new LongColumn(values, isNull);
  }

  private static void both(long[] first, long[] second, int rows, long[] out) {
    for (int row = 0; row < rows; row++) {
      out[row] = first[row] & second[row];
    }
  }

  private static void choose(long[] truth, long[] first, long[] second, int rows, long[] out) {
    for (int row = 0; row < rows; row++) {
      out[row] = second[row] ^ ((first[row] ^ second[row]) & -truth[row]);
    }
  }

  /** Neither loop has a branch, and the second is vectorised. */
  private boolean @Nullable [] chooseNulls(
      long[] truth, boolean @Nullable [] ofFirst, boolean @Nullable [] ofSecond, int rows) {
    if (ofFirst == null && ofSecond == null) {
      return null;
    }
    boolean[] first = Objects.requireNonNullElse(ofFirst, NO_NULLS);
    boolean[] second = Objects.requireNonNullElse(ofSecond, NO_NULLS);
    boolean[] out = nulls;
    for (int row = 0; row < rows; row++) {
      out[row] = BOOLEANS[(int) truth[row] & 1];
    }
    for (int row = 0; row < rows; row++) {
      out[row] = second[row] ^ ((first[row] ^ second[row]) & out[row]);
    }
    return Arrays.equals(out, 0, rows, NO_NULLS, 0, rows) ? null : out;
  }
}
