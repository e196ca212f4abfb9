package dev.daybreak.sql.scalar;

import dev.daybreak.plan.AggregateFunction;
import dev.daybreak.plan.Call;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Exprs;
import dev.daybreak.plan.Function;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.Nodes;
import dev.daybreak.plan.Type;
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
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The aggregate functions, in terms of the few kernels. Those that need a group's values in order
 * rank its rows first, and then pick by rank, so they spill as a window does.
 */
public final class Aggregates {
  private static final Map<String, Definition> DEFINITIONS = new HashMap<>();

  private interface Definition {
    Expr apply(Arguments args, Accumulator group);
  }

  static {
    define(
        "count,approx_count_distinct",
        0,
        1,
        (args, group) -> group.aggregate(AggregateFunction.COUNT, args.all()));
    define("sum,fsum", 1, 1, (args, group) -> sum(summable(args), group));
    define("avg,mean,favg", 1, 1, (args, group) -> average(summable(args), group));
    define("min,any_value", 1, 1, (args, group) -> min(args.get(0), group));
    define(
        "first,last,percentile_cont,percentile_disc",
        1,
        1,
        (args, _) -> {
          throw new JobException(
              ErrorCode.NOT_SUPPORTED,
              args.function()
                  + " needs an ORDER BY of its own, because a table's rows have no order.");
        });
    define("max", 1, 1, (args, group) -> group.aggregate(AggregateFunction.MAX, args.all()));
    define("bool_and,every", 1, 1, (args, group) -> min(args.condition(0), group));
    define(
        "bool_or",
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
        (args, group) -> group.aggregate(AggregateFunction.ARG_MIN, args.all()));
    define(
        "arg_max,argmax,max_by",
        2,
        2,
        (args, group) -> group.aggregate(AggregateFunction.ARG_MAX, args.all()));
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
        "stddev_samp,stddev",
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
            join(args.get(0), args.size() == 1 ? Literal.of(",") : args.get(1), null, group));
    define(
        "median",
        1,
        1,
        (args, group) ->
            Coercion.isNumber(args.get(0).type()) || Intervals.isInstant(args.get(0).type())
                ? continuousQuantile(args.get(0), 0.5, group)
                : discreteQuantile(args.get(0), new BigDecimal("0.5"), group));
    define(
        "quantile_cont",
        2,
        2,
        (args, group) ->
            continuousQuantile(
                Intervals.isInstant(args.get(0).type()) ? args.get(0) : args.number(0),
                fraction(args).doubleValue(),
                group));
    define(
        "quantile_disc,quantile",
        2,
        2,
        (args, group) -> discreteQuantile(args.get(0), fraction(args), group));
  }

  private Aggregates() {}

  public static Set<String> names() {
    return Collections.unmodifiableSet(DEFINITIONS.keySet());
  }

  /**
   * Calls one of {@link #names}.
   *
   * @param filter rows for which it is not true get a null first argument, which every function
   *     skips
   */
  public static Expr call(String name, List<Expr> args, @Nullable Expr filter, Accumulator group) {
    List<Expr> filtered = new ArrayList<>(args);
    if (filter != null && !args.isEmpty()) {
      filtered.set(0, Build.onlyIf(filter, args.getFirst()));
    } else if (filter != null && name.equals("count")) {
      filtered.add(Build.onlyIf(filter, Exprs.TRUE));
    }
    return Objects.requireNonNull(DEFINITIONS.get(name))
        .apply(new Arguments(name, filtered), group);
  }

  /** Calls one of {@link #names} with an ORDER BY of its own, which most of them ignore. */
  public static Expr callInOrder(
      String name,
      List<Expr> args,
      List<Ordering> order,
      @Nullable Expr filter,
      Accumulator group) {
    return switch (name) {
      case "string_agg", "group_concat", "listagg" -> joinInOrder(args, order, filter, group);
      case "first", "last", "any_value" -> {
        new Arguments(name, args).expect(1, 1);
        Expr rank = group.rank(order);
        Expr counted = filter == null ? rank : Build.onlyIf(filter, rank);
        // The kernel skips null values, and first and last do not.
        AggregateFunction end =
            name.equals("last") ? AggregateFunction.ARG_MAX : AggregateFunction.ARG_MIN;
        Expr value = group.aggregate(end, List.of(args.getFirst(), counted));
        yield name.equals("any_value")
            ? value
            : Build.onlyIf(
                group.aggregate(end, List.of(Build.isNotNull(args.getFirst()), counted)), value);
      }
      case "percentile_cont", "percentile_disc" -> {
        if (order.size() > 1 || order.getFirst().descending()) {
          throw new JobException(ErrorCode.NOT_SUPPORTED, name + " takes one ascending key.");
        }
        yield call(
            name.replace("percentile", "quantile"),
            Nodes.concat(List.of(order.getFirst().value()), args),
            filter,
            group);
      }
      case "mode" ->
          call(name, args.isEmpty() ? List.of(order.getFirst().value()) : args, filter, group);
      default -> call(name, args, filter, group);
    };
  }

  private static void define(String names, int minArgs, int maxArgs, Definition definition) {
    for (String name : names.split(",", -1)) {
      DEFINITIONS.put(
          name,
          (args, group) -> {
            args.expect(minArgs, maxArgs);
            return definition.apply(args, group);
          });
    }
  }

  private static Expr summable(Arguments args) {
    return args.get(0).type().equals(Type.BOOLEAN)
        ? Coercion.to(Type.INTEGER, args.get(0))
        : args.number(0);
  }

  private static Expr sum(Expr value, Accumulator group) {
    return group.aggregate(AggregateFunction.SUM, List.of(value));
  }

  private static Expr count(Expr value, Accumulator group) {
    return group.aggregate(AggregateFunction.COUNT, List.of(value));
  }

  private static Expr min(Expr value, Accumulator group) {
    return group.aggregate(AggregateFunction.MIN, List.of(value));
  }

  private static Expr average(Expr value, Accumulator group) {
    return value.type().floating()
        ? Arithmetic.divide(sum(value, group), count(value, group))
        : Call.of(Function.MEAN, Type.DOUBLE, sum(value, group), count(value, group));
  }

  private static Definition statistic(AggregateFunction kernel) {
    return (args, group) ->
        group.aggregate(kernel, IntStream.range(0, args.size()).mapToObj(args::real).toList());
  }

  /**
   * STRING_AGG with an ORDER BY. Any order but one key with nulls last is first turned into a rank.
   */
  private static Expr joinInOrder(
      List<Expr> args, List<Ordering> order, @Nullable Expr filter, Accumulator group) {
    new Arguments("string_agg", args).expect(1, 2);
    Ordering key = order.getFirst();
    boolean byValue =
        order.size() == 1
            && key.value().equals(args.getFirst())
            && key.value().type().equals(Type.VARCHAR);
    Expr value = filter == null ? args.getFirst() : Build.onlyIf(filter, args.getFirst());
    if (byValue) {
      key = new Ordering(value, key.descending(), false);
    } else if (order.size() > 1 || key.nullsFirst()) {
      key =
          new Ordering(
              group.rank(Nodes.concat(order, List.of(new Ordering(value, false, false)))),
              false,
              false);
    }
    return join(value, args.size() == 1 ? Literal.of(",") : args.get(1), key, group);
  }

  private static Expr join(Expr value, Expr separator, @Nullable Ordering key, Accumulator group) {
    List<Expr> args =
        new ArrayList<>(
            List.of(
                Coercion.to(Type.VARCHAR, value),
                Literal.of(Literals.text(separator, "The separator"))));
    if (key != null && !key.value().equals(args.getFirst())) {
      args.add(key.value());
    }
    return group.aggregate(
        key != null && key.descending()
            ? AggregateFunction.STRING_AGG_DESC
            : AggregateFunction.STRING_AGG,
        args);
  }

  private static BigDecimal fraction(Arguments args) {
    if (Literals.constant(args.real(1), args.describe(1)) instanceof Literal.Real real
        && real.value() >= 0
        && real.value() <= 1) {
      return BigDecimal.valueOf(real.value());
    }
    throw new JobException(
        ErrorCode.INVALID_ARGUMENT, args.describe(1) + " must be between 0 and 1.");
  }

  private static Expr discreteQuantile(Expr value, BigDecimal fraction, Accumulator group) {
    Expr place =
        Functions.call(
            "ceil",
            Arithmetic.multiply(group.countAmong(List.of(), value), Literals.exact(fraction)));
    return valueAt(Functions.call("greatest", place, Build.bigint(1)), value, group);
  }

  private static Expr continuousQuantile(Expr value, double fraction, Accumulator group) {
    if (Intervals.isInstant(value.type())) {
      Expr micros = Intervals.reinterpret(Type.BIGINT, Coercion.to(Type.TIMESTAMP, value));
      return Intervals.reinterpret(
          Type.TIMESTAMP, Coercion.to(Type.BIGINT, continuousQuantile(micros, fraction, group)));
    }
    UnaryOperator<Expr> placeAmong =
        count ->
            Arithmetic.multiply(Arithmetic.subtract(count, Build.bigint(1)), Build.real(fraction));
    Expr rowsPlace = placeAmong.apply(group.countAmong(List.of(), value));
    Expr low =
        valueAt(Arithmetic.add(Functions.call("floor", rowsPlace), Build.bigint(1)), value, group);
    Expr high =
        valueAt(Arithmetic.add(Functions.call("ceil", rowsPlace), Build.bigint(1)), value, group);
    Expr place = placeAmong.apply(count(value, group));
    Expr share = Arithmetic.subtract(place, Functions.call("floor", place));
    Type type = Coercion.isWhole(value.type()) ? Type.DOUBLE : value.type();
    Expr between =
        type.floating()
            ? Arithmetic.add(
                Arithmetic.multiply(low, Arithmetic.subtract(Build.real(1), share)),
                Arithmetic.multiply(high, share))
            : interpolateDecimals(low, high, share);
    return Build.ifElse(
        Comparisons.equal(low, high), Coercion.to(type, low), Coercion.to(type, between));
  }

  /** Rounded down to the values' scale. */
  private static Expr interpolateDecimals(Expr low, Expr high, Expr share) {
    int scale = low.type().scale();
    Expr gap = Arithmetic.subtract(Coercion.to(Type.decimal(Type.MAX_PRECISION, scale), high), low);
    Expr part = Arithmetic.multiply(gap, Coercion.to(Type.decimal(7, 6), share));
    return Arithmetic.add(low, Functions.call("trunc", part, Build.bigint(scale)));
  }

  private static Expr valueAt(Expr place, Expr value, Accumulator group) {
    Expr rank = group.rank(List.of(new Ordering(value, false, false)));
    return min(Build.onlyIf(Comparisons.equal(rank, place), value), group);
  }
}
