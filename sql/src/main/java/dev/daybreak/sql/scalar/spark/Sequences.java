package dev.daybreak.sql.scalar.spark;

import static dev.daybreak.sql.scalar.spark.SparkCall.ZERO;

import dev.daybreak.engine.expr.Constants;
import dev.daybreak.engine.text.Civil;
import dev.daybreak.plan.Call;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Function;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.Lambdas;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.NestedExprs;
import dev.daybreak.plan.Type;
import dev.daybreak.sql.scalar.Arithmetic;
import dev.daybreak.sql.scalar.Build;
import dev.daybreak.sql.scalar.Functions;
import dev.daybreak.sql.scalar.Intervals;
import java.util.List;

/** Spark's sequence, of integers, dates or timestamps. */
final class Sequences {
  private static final long SHORTEST_MONTH = 28 * Civil.MICROS_PER_DAY;

  private Sequences() {}

  static Expr of(SparkCall c) {
    List<Expr> ends = c.session().unify(c.type(0).moment() ? c.all().subList(0, 2) : c.all());
    Type type = ends.getFirst().type();
    if (type.moment() ? c.size() > 2 && !c.type(2).interval() : !type.integral()) {
      throw new JobException(
          ErrorCode.TYPE_MISMATCH, "sequence takes integers, or times and an interval.");
    }
    boolean inDays = type.equals(Type.DATE) && (c.size() == 2 || isWholeDays(c.get(2)));
    return Lambdas.let(
        ends.get(0),
        ends.get(1),
        (start, stop) -> {
          Expr sign = Build.ifElse(c.call("<=", start, stop), Build.bigint(1), Build.bigint(-1));
          Expr step = c.or(2, type.moment() ? Functions.call("to_days", List.of(sign)) : sign);
          return Lambdas.let(
              size(c, step),
              Arithmetic.subtract(size(c, stop), size(c, start)),
              (stride, span) -> {
                Expr valid =
                    Build.or(
                        type.equals(Type.DATE)
                            ? Build.and(c.call("=", span, ZERO), c.call("!=", stride, ZERO))
                            : c.call("=", span, ZERO),
                        c.call(
                            ">", c.call("*", c.call("sign", span), c.call("sign", stride)), ZERO));
                Expr steps =
                    Build.ifElse(
                        c.call("=", stride, ZERO),
                        span,
                        Call.of(Function.INTEGER_DIVIDE, Type.BIGINT, span, stride));
                Expr values =
                    inDays
                        ? days(c, start, stride, steps)
                        : type.moment()
                            ? times(c, start, stop, step, steps)
                            : NestedExprs.transform(
                                positions(steps),
                                i ->
                                    c.to(
                                        type,
                                        Arithmetic.add(start, Arithmetic.multiply(stride, i))));
                return Build.unless(
                    Build.not(valid),
                    "A sequence that falls needs a negative step, and one that rises a positive one.",
                    values);
              });
        });
  }

  private static boolean isWholeDays(Expr step) {
    return step.type().equals(Type.DAY_INTERVAL)
        && Constants.fold(Intervals.monthsOf(step)) instanceof Literal.Exact months
        && months.value().signum() == 0;
  }

  private static Expr days(SparkCall c, Expr start, Expr stride, Expr steps) {
    return Lambdas.let(
        Call.of(Function.INTEGER_DIVIDE, Type.BIGINT, stride, Build.bigint(Civil.MICROS_PER_DAY)),
        days ->
            NestedExprs.transform(
                positions(steps),
                i -> c.call("date_add", start, c.to(Type.INTEGER, Arithmetic.multiply(days, i)))));
  }

  /** Months and a zone's days differ in length, so more times are made than may be in range. */
  private static Expr times(SparkCall c, Expr start, Expr stop, Expr step, Expr steps) {
    Expr spare =
        Build.ifElse(c.call("=", start, stop), steps, Arithmetic.add(steps, Build.bigint(1)));
    Expr candidates = NestedExprs.transform(positions(spare), i -> after(c, start, step, i));
    return c.to(
        Type.array(start.type()),
        NestedExprs.filter(
            candidates,
            (time, _) ->
                c.call(
                    "between",
                    time,
                    c.call("least", start, stop),
                    c.call("greatest", start, stop))));
  }

  /**
   * Only a step's own days follow the clock. Its hours are elapsed time, even once they add up to a
   * day.
   */
  private static Expr after(SparkCall c, Expr start, Expr step, Expr count) {
    if (step.type().equals(Type.DAY_INTERVAL)) {
      return c.call("+", start, Arithmetic.multiply(step, count));
    }
    Expr hours =
        Call.of(
            Function.MODULO,
            Type.INTERVAL,
            TimeArithmetic.micros(Intervals.withoutMonths(step)),
            Build.bigint(Civil.MICROS_PER_DAY));
    return Arithmetic.add(
        c.call("+", start, Arithmetic.multiply(Arithmetic.subtract(step, hours), count)),
        Arithmetic.multiply(hours, count));
  }

  private static Expr positions(Expr steps) {
    return NestedExprs.range(Arithmetic.add(steps, Build.bigint(1)));
  }

  /** An end or a step as a BIGINT. */
  private static Expr size(SparkCall c, Expr value) {
    if (value.type().interval()) {
      return Arithmetic.add(
          TimeArithmetic.micros(Intervals.withoutMonths(value)),
          Arithmetic.multiply(Intervals.monthsOf(value), Build.bigint(SHORTEST_MONTH)));
    }
    return value.type().moment()
        ? TimeArithmetic.micros(c.to(value.type().inMicros(), value))
        : c.to(Type.BIGINT, value);
  }
}
