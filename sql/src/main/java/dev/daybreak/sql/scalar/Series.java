package dev.daybreak.sql.scalar;

import dev.daybreak.engine.text.Civil;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.Type;
import java.util.List;

/**
 * The values of {@code range} or {@code generate_series}, whose step is a constant.
 *
 * @param closed whether the stop is among them
 * @param type that of the values
 */
public record Series(Expr start, Expr stop, Expr step, boolean closed, Type type) {
  private static final int SHORTEST_MONTH_DAYS = 28;

  private Series(Expr start, Expr stop, Expr step, boolean closed) {
    this(start, stop, step, closed, start.type());
  }

  public static Series of(Arguments args) {
    return args.function().equals("sequence") ? sequence(args) : stepped(args);
  }

  /** Trino's and Spark's, which keep dates as dates, and are never empty. */
  private static Series sequence(Arguments args) {
    args.expect(2, 3);
    Series series = stepped(args);
    boolean ofDates =
        args.get(0).type().equals(Type.DATE) && series.stepLength() % Civil.MICROS_PER_DAY == 0;
    return new Series(
        Build.unless(
            Build.not(series.includes(series.start)),
            "A sequence that falls needs a negative step, and one that rises a positive one.",
            series.start),
        series.stop,
        series.step,
        true,
        ofDates ? Type.DATE : series.type);
  }

  private static Series stepped(Arguments args) {
    args.expect(1, 3);
    boolean closed = !args.function().equals("range");
    if (args.size() == 3 && args.get(2).type().interval()) {
      List<Expr> ends = Coercion.unify(List.of(args.timestamp(0), args.timestamp(1)));
      return new Series(steppable(ends.get(0), args.get(2)), ends.get(1), args.get(2), closed);
    }
    return new Series(
        args.size() == 1 ? Build.bigint(0) : Coercion.to(Type.BIGINT, args.integer(0)),
        Coercion.to(Type.BIGINT, args.integer(args.size() == 1 ? 0 : 1)),
        Build.bigint(args.size() == 3 ? args.constantWhole(2) : 1),
        closed);
  }

  /** DuckDB steps from each value to the next, so a 31st would become a 28th and stay one. */
  private static Expr steppable(Expr start, Expr step) {
    if (!Intervals.hasMonths(step)) {
      return start;
    }
    String rule = "A series of months must step by whole months, from a day up to the 28th.";
    if (!Intervals.isZero(Intervals.withoutMonths(step))) {
      throw new JobException(ErrorCode.NOT_SUPPORTED, rule);
    }
    return Build.unless(
        Functions.call(">", Functions.call("day", start), Build.bigint(SHORTEST_MONTH_DAYS)),
        rule,
        start);
  }

  /** No position from this one on has a value. It may be negative, or null. */
  public Expr mostValues() {
    if (stepLength() == 0) {
      throw new JobException(ErrorCode.INVALID_ARGUMENT, "The step of a series must not be 0.");
    }
    Expr span =
        Arithmetic.subtract(
            Intervals.reinterpret(Type.BIGINT, stop), Intervals.reinterpret(Type.BIGINT, start));
    Expr last = closed ? span : Arithmetic.subtract(span, Build.bigint(Long.signum(stepLength())));
    return Arithmetic.add(Functions.call("//", last, Build.bigint(stepLength())), Build.bigint(1));
  }

  public Expr valueAt(Expr position) {
    return Coercion.to(type, Arithmetic.add(start, Arithmetic.multiply(step, position)));
  }

  public boolean falls() {
    return stepLength() < 0;
  }

  public Expr includes(Expr value) {
    return Functions.call((falls() ? ">" : "<") + (closed ? "=" : ""), value, stop);
  }

  private long stepLength() {
    return Intervals.hasMonths(step)
        ? number(
            Intervals.scaled(Intervals.monthsOf(step), SHORTEST_MONTH_DAYS * Civil.MICROS_PER_DAY))
        : number(step);
  }

  private static long number(Expr value) {
    return Literals.whole(Intervals.reinterpret(Type.BIGINT, value), "The step of a series");
  }
}
