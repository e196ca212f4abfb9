package dev.daybreak.sql.scalar;

import static dev.daybreak.sql.scalar.Aggregates.average;
import static dev.daybreak.sql.scalar.Aggregates.count;
import static dev.daybreak.sql.scalar.Aggregates.statistic;
import static dev.daybreak.sql.scalar.Aggregates.sum;
import static dev.daybreak.sql.scalar.Functions.call;

import dev.daybreak.plan.AggregateFunction;
import dev.daybreak.plan.Expr;
import java.util.List;

/** The aggregates that are formulas over sums and variances. */
final class Statistics {
  private Statistics() {}

  static void define() {
    defineRegressions();
    Aggregates.define(
        "sem",
        1,
        1,
        (args, group) ->
            call(
                "sqrt",
                call(
                    "/",
                    statistic(AggregateFunction.VAR_POP).apply(args, group),
                    count(args.get(0), group))));
    Aggregates.define(
        "weighted_avg,wavg",
        2,
        2,
        (args, group) ->
            call(
                "/",
                sum(call("*", args.number(0), args.number(1)), group),
                sum(Build.onlyIf(Build.isNotNull(args.get(0)), args.number(1)), group)));
  }

  /** Each takes (y, x), and skips the rows in which either is null. */
  private static void defineRegressions() {
    Aggregates.define("regr_count", 2, 2, (args, group) -> count(paired(args, 0), group));
    Aggregates.define("regr_avgy", 2, 2, (args, group) -> average(paired(args, 0), group));
    Aggregates.define("regr_avgx", 2, 2, (args, group) -> average(paired(args, 1), group));
    Aggregates.define("regr_slope", 2, 2, Statistics::slope);
    Aggregates.define("regr_syy", 2, 2, (args, group) -> squares(args, 0, group));
    Aggregates.define("regr_sxx", 2, 2, (args, group) -> squares(args, 1, group));
    Aggregates.define(
        "regr_sxy",
        2,
        2,
        (args, group) ->
            call(
                "*",
                statistic(AggregateFunction.COVAR_POP).apply(args, group),
                count(paired(args, 0), group)));
    Aggregates.define("regr_r2", 2, 2, Statistics::determination);
    Aggregates.define(
        "regr_intercept",
        2,
        2,
        (args, group) ->
            Build.onlyIf(
                Build.not(call("isnan", slope(args, group))),
                Arithmetic.subtract(
                    average(paired(args, 0), group),
                    Arithmetic.multiply(slope(args, group), average(paired(args, 1), group)))));
  }

  private static Expr slope(Arguments args, Accumulator group) {
    return Arithmetic.divide(
        statistic(AggregateFunction.COVAR_POP).apply(args, group), variance(args, 1, group));
  }

  private static Expr variance(Arguments args, int index, Accumulator group) {
    return group.aggregate(AggregateFunction.VAR_POP, List.of(paired(args, index)));
  }

  private static Expr paired(Arguments args, int index) {
    return Build.onlyIf(Build.isNotNull(args.get(1 - index)), args.real(index));
  }

  private static Expr squares(Arguments args, int index, Accumulator group) {
    return call("*", variance(args, index, group), count(paired(args, index), group));
  }

  /** Null if x is constant, and otherwise 1 if y is. */
  private static Expr determination(Arguments args, Accumulator group) {
    Expr correlation = statistic(AggregateFunction.CORR).apply(args, group);
    return Build.onlyIf(
        call("<>", variance(args, 1, group), Build.real(0)),
        Build.ifElse(
            call("=", variance(args, 0, group), Build.real(0)),
            Build.real(1),
            call("*", correlation, correlation)));
  }
}
