package dev.daybreak.sql.scalar;

import dev.daybreak.plan.AggregateFunction;
import dev.daybreak.plan.Call;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Exprs;
import dev.daybreak.plan.Function;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.Type;
import dev.daybreak.sql.syntax.Invocation;
import dev.daybreak.sql.syntax.Names;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The aggregate functions, in terms of the few kernels. */
public final class Aggregates {
  private static final BigDecimal HALF = new BigDecimal("0.5");
  private static final Set<String> ALWAYS_DISTINCT =
      Set.of("approx_count_distinct", "approx_distinct");
  private static final Set<String> SEE_ORDER =
      Set.of(
          "list",
          "array_agg",
          "collect_list",
          "string_agg",
          "group_concat",
          "listagg",
          "first",
          "last",
          "any_value",
          "arbitrary",
          "arg_min",
          "argmin",
          "min_by",
          "arg_max",
          "argmax",
          "max_by",
          "mode");
  private static final Map<String, Definition> DEFINITIONS = new HashMap<>();

  interface Definition {
    Expr apply(Arguments args, Accumulator group);
  }

  static {
    define(
        "list,array_agg",
        1,
        1,
        (args, group) -> Nested.collected(args.get(0), List.of(), null, group));
    define(
        "collect_list,collect_set",
        1,
        1,
        (args, group) -> ForeignListFunctions.collected(args.get(0), List.of(), null, group));
    define("count", 0, Functions.MANY, Aggregates::countWhereAllKnown);
    define(String.join(",", ALWAYS_DISTINCT), 1, 2, (args, group) -> count(args.get(0), group));
    define(
        Invocation.COUNT_ROWS,
        1,
        Functions.MANY,
        (args, group) -> group.aggregate(AggregateFunction.COUNT, args.all()));
    define(
        "sum",
        1,
        1,
        (args, group) ->
            args.get(0).type().interval()
                ? fromMicros(
                    IntervalTypes.sum(args.get(0).type(), args.get(0).type()),
                    sum(micros(args), group))
                : sum(summable(args), group));
    define(
        "avg,mean,favg",
        1,
        1,
        (args, group) ->
            args.get(0).type().interval()
                ? fromMicros(
                    IntervalTypes.scaled(args.get(0).type()),
                    Functions.call("//", sum(micros(args), group), count(micros(args), group)))
                : average(summable(args), group));
    define(
        "geomean,geometric_mean",
        1,
        1,
        (args, group) -> Functions.call("exp", average(Functions.call("ln", args.get(0)), group)));
    define("fsum,kahan_sum,sumkahan", 1, 1, (args, group) -> sum(args.real(0), group));
    Statistics.define();
    define("min", 1, 1, (args, group) -> extreme(args.get(0), false, group));
    define(
        "any_value,arbitrary",
        1,
        1,
        (args, group) -> group.choose(AggregateFunction.ARG_MIN, args.all()));
    define(
        "first,last,percentile_cont,percentile_disc",
        1,
        1,
        (args, _) -> {
          throw new JobException(
              ErrorCode.NOT_SUPPORTED,
              args.function()
                  + " needs an ORDER BY of its own, because a table's rows have no order. If any row will do, use any_value.");
        });
    define("max", 1, 1, (args, group) -> extreme(args.get(0), true, group));
    define("bool_and,every", 1, 1, (args, group) -> min(args.condition(0), group));
    define(
        "bool_or,some,any",
        1,
        1,
        (args, group) -> group.aggregate(AggregateFunction.MAX, List.of(args.condition(0))));
    define(
        "count_if,countif",
        1,
        1,
        (args, group) -> sum(Coercion.to(Type.INTEGER, args.condition(0)), group));
    define(
        "arg_min,argmin,min_by",
        2,
        2,
        (args, group) -> group.choose(AggregateFunction.ARG_MIN, valueAndKey(args)));
    define(
        "arg_max,argmax,max_by",
        2,
        2,
        (args, group) -> group.choose(AggregateFunction.ARG_MAX, valueAndKey(args)));
    define(
        "mode",
        1,
        1,
        (args, group) ->
            group.aggregate(
                AggregateFunction.ARG_MAX,
                List.of(args.get(0), group.countAmong(args.all(), args.get(0)))));
    for (AggregateFunction bits :
        EnumSet.range(AggregateFunction.BIT_AND, AggregateFunction.BIT_XOR)) {
      define(
          Names.fold(bits.name()),
          1,
          1,
          (args, group) -> group.aggregate(bits, List.of(args.integer(0))));
    }
    define("var_samp,variance", 1, 1, statistic(AggregateFunction.VAR_SAMP));
    define("var_pop", 1, 1, statistic(AggregateFunction.VAR_POP));
    define(
        "stddev_samp,stddev,std",
        1,
        1,
        (args, group) ->
            Functions.call("sqrt", statistic(AggregateFunction.VAR_SAMP).apply(args, group)));
    define(
        "stddev_pop",
        1,
        1,
        (args, group) ->
            Functions.call("sqrt", statistic(AggregateFunction.VAR_POP).apply(args, group)));
    define("covar_samp", 2, 2, statistic(AggregateFunction.COVAR_SAMP));
    define("covar_pop", 2, 2, statistic(AggregateFunction.COVAR_POP));
    define("corr", 2, 2, statistic(AggregateFunction.CORR));
    define(
        "string_agg,group_concat,listagg",
        1,
        2,
        (args, group) ->
            group.choose(AggregateFunction.STRING_AGG, textAndSeparator(args.get(0), args)));
    define(
        "median",
        1,
        1,
        (args, group) ->
            Coercion.isNumber(args.get(0).type()) || Quantiles.isTime(args.get(0).type())
                ? Quantiles.continuous(args.get(0), HALF, group)
                : Quantiles.discrete(args.get(0), HALF, false, group));
    define(
        "quantile_cont",
        2,
        2,
        (args, group) ->
            Quantiles.continuous(
                Quantiles.isTime(args.get(0).type()) ? args.get(0) : args.number(0),
                Quantiles.fraction(args),
                group));
    define(
        "quantile_disc,quantile,approx_quantile,approx_percentile",
        2,
        2,
        (args, group) -> Quantiles.discrete(args.get(0), Quantiles.fraction(args), false, group));
    // Spark's is a double, even of decimals.
    define(
        "percentile",
        2,
        2,
        (args, group) -> Quantiles.continuous(args.real(0), Quantiles.fraction(args), group));
    // Spark's third argument is the accuracy.
    define(
        "percentile_approx",
        2,
        3,
        (args, group) -> Quantiles.discrete(args.get(0), Quantiles.fraction(args), false, group));
  }

  private Aggregates() {}

  public static Set<String> names() {
    return Collections.unmodifiableSet(DEFINITIONS.keySet());
  }

  /** Whether a call takes each of its values only once. */
  public static boolean isDistinct(Invocation call) {
    // These are made of several kernels, which would each find other values distinct.
    if (call.distinct() && call.name().matches("regr_.*|weighted_avg|wavg")) {
      throw new JobException(
          ErrorCode.NOT_SUPPORTED,
          "DISTINCT is not supported in %s. Use a subquery.".formatted(call.name()));
    }
    return call.distinct()
        || ALWAYS_DISTINCT.contains(call.name())
        || call.name().equals("collect_set");
  }

  /** Whether a function's result shows the order of its rows. */
  public static boolean seesOrder(String name) {
    return SEE_ORDER.contains(name);
  }

  /**
   * Calls one of {@link #names}.
   *
   * @param order the order of the rows, on which most results do not depend. It may be empty.
   * @param filter rows for which it is not true get a null first argument, which every function
   *     skips
   */
  public static Expr call(
      String name,
      List<Expr> args,
      List<Ordering> order,
      @Nullable Expr filter,
      Accumulator group) {
    // A list keeps its nulls, so its filter must not make any.
    if (args.size() == 1 && name.matches("list|array_agg|collect_list|collect_set")) {
      return name.startsWith("collect")
          ? ForeignListFunctions.collected(args.getFirst(), order, filter, group)
          : Nested.collected(args.getFirst(), order, filter, group);
    }
    Expr result =
        order.isEmpty()
            ? call(name, args, filter, group)
            : new OrderedAggregates(name, order, filter, group).call(args);
    // A function that picks one of its values does not give a NULL a type.
    return !args.isEmpty()
            && Literals.isKeywordNull(args.getFirst())
            && result.type().equals(Literals.NULL.type())
            && !name.startsWith("bit")
        ? Literals.NULL
        : result;
  }

  static Expr call(String name, List<Expr> args, @Nullable Expr filter, Accumulator group) {
    List<Expr> filtered = new ArrayList<>(args);
    if (name.equals(Invocation.COUNT_ROWS)) {
      // A row counts even if its values are null.
      filtered.addFirst(Exprs.TRUE);
    }
    if (filter != null && !args.isEmpty()) {
      filtered.set(0, Build.onlyIf(filter, filtered.getFirst()));
    } else if (filter != null && name.equals("count")) {
      filtered.add(Build.onlyIf(filter, Exprs.TRUE));
    }
    return Objects.requireNonNull(DEFINITIONS.get(name))
        .apply(new Arguments(name, filtered), group);
  }

  static void define(String names, int minArgs, int maxArgs, Definition definition) {
    for (String name : names.split(",", -1)) {
      DEFINITIONS.put(
          name,
          (args, group) -> {
            args.expect(minArgs, maxArgs);
            return definition.apply(args, group);
          });
    }
  }

  /** The kernel looks for nulls in its first argument only. DISTINCT looks at all of them. */
  private static Expr countWhereAllKnown(Arguments args, Accumulator group) {
    List<Expr> values = new ArrayList<>(args.all());
    if (values.size() > 1) {
      Expr known = Exprs.connect(Function.AND, values.stream().map(Build::isNotNull).toList());
      values.set(0, Build.onlyIf(known, values.getFirst()));
    }
    return group.aggregate(AggregateFunction.COUNT, values);
  }

  private static Expr micros(Arguments args) {
    return Intervals.reinterpret(Type.BIGINT, args.get(0));
  }

  private static Expr fromMicros(Type type, Expr micros) {
    return Intervals.reinterpret(type, Coercion.to(Type.BIGINT, micros));
  }

  private static Expr summable(Arguments args) {
    return args.get(0).type().equals(Type.BOOLEAN)
        ? Coercion.to(Type.INTEGER, args.get(0))
        : args.number(0);
  }

  static Expr sum(Expr value, Accumulator group) {
    return group.aggregate(AggregateFunction.SUM, List.of(value));
  }

  static Expr count(Expr value, Accumulator group) {
    return group.aggregate(AggregateFunction.COUNT, List.of(value));
  }

  private static Expr extreme(Expr value, boolean greatest, Accumulator group) {
    return value.type().nested()
        ? group.aggregate(
            greatest ? AggregateFunction.ARG_MAX : AggregateFunction.ARG_MIN,
            List.of(value, NestedCoercion.sortKey(value)))
        : group.aggregate(greatest ? AggregateFunction.MAX : AggregateFunction.MIN, List.of(value));
  }

  private static List<Expr> valueAndKey(Arguments args) {
    return List.of(args.get(0), NestedCoercion.sortKey(args.get(1)));
  }

  static Expr min(Expr value, Accumulator group) {
    return group.aggregate(AggregateFunction.MIN, List.of(value));
  }

  static Expr average(Expr value, Accumulator group) {
    return value.type().floating()
        ? Arithmetic.divide(sum(value, group), count(value, group))
        : Call.of(Function.MEAN, Type.DOUBLE, sum(value, group), count(value, group));
  }

  static Definition statistic(AggregateFunction kernel) {
    return (args, group) ->
        group.aggregate(kernel, IntStream.range(0, args.size()).mapToObj(args::real).toList());
  }

  /** The first two arguments of STRING_AGG. */
  static List<Expr> textAndSeparator(Expr value, Arguments args) {
    return List.of(
        Coercion.to(Type.VARCHAR, value),
        Literal.of(args.size() == 1 ? "," : Literals.text(args.get(1), "The separator")));
  }
}
