package dev.daybreak.sql.scalar;

import dev.daybreak.engine.text.Civil;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.Type;
import java.math.BigInteger;

/**
 * The values of {@code range} or {@code generate_series}, whose arguments are constants.
 *
 * @param closed whether the stop is among them
 */
public record Series(Expr start, Expr stop, Expr step, boolean closed) {
  private static final int SHORTEST_MONTH_DAYS = 28;

  public static Series of(Arguments args) {
    args.expect(1, 3);
    boolean closed = !args.function().equals("range");
    if (args.size() == 3 && args.get(2).type().interval()) {
      Series series = new Series(args.timestamp(0), args.timestamp(1), args.get(2), closed);
      // DuckDB steps from each value to the next, so a 31st would become a 28th and stay one.
      if (Intervals.hasMonths(series.step)
          && (!Intervals.isZero(Intervals.withoutMonths(series.step))
              || Literals.whole(Functions.call("day", series.start), "The start")
                  > SHORTEST_MONTH_DAYS)) {
        throw new JobException(
            ErrorCode.NOT_SUPPORTED,
            "A series of months must step by whole months, from a day up to the 28th.");
      }
      return series;
    }
    return new Series(
        Build.bigint(args.size() == 1 ? 0 : args.constantWhole(0)),
        Build.bigint(args.constantWhole(args.size() == 1 ? 0 : 1)),
        Build.bigint(args.size() == 3 ? args.constantWhole(2) : 1),
        closed);
  }

  /** No position from this one on has a value. */
  public long mostValues() {
    if (stepLength() == 0) {
      throw new JobException(ErrorCode.INVALID_ARGUMENT, "The step of a series must not be 0.");
    }
    BigInteger span =
        BigInteger.valueOf(number(stop, "The end of a series"))
            .subtract(BigInteger.valueOf(number(start, "The start of a series")));
    return span.signum() == -Long.signum(stepLength())
        ? 0
        : span.divide(BigInteger.valueOf(stepLength()))
                .min(BigInteger.valueOf(Integer.MAX_VALUE))
                .longValue()
            + 1;
  }

  public Expr valueAt(Expr position) {
    return Arithmetic.add(start, Arithmetic.multiply(step, position));
  }

  public Expr includes(Expr value) {
    return Functions.call((stepLength() > 0 ? "<" : ">") + (closed ? "=" : ""), value, stop);
  }

  private long stepLength() {
    return Intervals.hasMonths(step)
        ? number(
            Intervals.scaled(Intervals.monthsOf(step), SHORTEST_MONTH_DAYS * Civil.MICROS_PER_DAY),
            "The step")
        : number(step, "The step");
  }

  private static long number(Expr value, String what) {
    return Literals.whole(Intervals.reinterpret(Type.BIGINT, value), what);
  }
}
