package dev.daybreak.sql.scalar.spark;

import dev.daybreak.engine.expr.Constants;
import dev.daybreak.plan.AggregateFunction;
import dev.daybreak.plan.Call;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Exprs;
import dev.daybreak.plan.Function;
import dev.daybreak.plan.Lambdas;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.NestedExprs;
import dev.daybreak.plan.Nodes;
import dev.daybreak.plan.Type;
import dev.daybreak.plan.Zeros;
import dev.daybreak.sql.scalar.Accumulator;
import dev.daybreak.sql.scalar.Aggregates;
import dev.daybreak.sql.scalar.Arguments;
import dev.daybreak.sql.scalar.Arithmetic;
import dev.daybreak.sql.scalar.Build;
import dev.daybreak.sql.scalar.Coercion;
import dev.daybreak.sql.scalar.Dialect;
import dev.daybreak.sql.scalar.Literals;
import dev.daybreak.sql.scalar.Ordering;
import dev.daybreak.sql.scalar.Quantiles;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Spark's aggregates. Where the order of rows is open, each gives the answer of one possible order.
 */
final class SparkAggregates {
  private static final int MORE_DIGITS_OF_SUM = 10;
  private static final int MORE_DIGITS_OF_MEAN = 4;
  private static final int DIGITS_OF_DOUBLE = 15;
  private static final int MOST_REGISTER_BITS = 23;
  private static final Map<String, Entry> ENTRIES = new HashMap<>();

  /** The rows that one call takes. */
  record Rows(List<Ordering> order, @Nullable Expr filter, Accumulator group) {
    /** An aggregate of DuckDB's dialect, for arguments on which it agrees with Spark's. */
    Expr shared(String name, Expr... args) {
      return Aggregates.call(name, List.of(args), order, filter, group);
    }

    Expr counted(Expr value) {
      return filter == null ? value : Build.onlyIf(filter, value);
    }
  }

  interface Definition {
    Expr apply(SparkCall call, Rows rows);
  }

  private record Entry(Signature signature, Definition definition) {}

  static {
    Definition shared = (c, rows) -> rows.shared(c.name(), c.all().toArray(Expr[]::new));
    define("count", "any*", shared);
    define("collect_list,collect_set", "any", shared);
    define("bool_and,bool_or,every,some,any", "boolean", shared);
    define("bit_and,bit_or,bit_xor", "integer", shared);
    define("var_samp,variance,var_pop,stddev,stddev_samp,std,stddev_pop", "double", shared);
    define(
        "covar_samp,covar_pop,regr_count,regr_sxx,regr_sxy,regr_syy,regr_r2",
        "double double",
        shared);
    define(
        "regr_slope",
        "double double",
        (c, rows) ->
            Build.onlyIf(
                c.call("<>", rows.shared("regr_sxx", c.get(0), c.get(1)), SparkCall.ZERO),
                shared.apply(c, rows)));
    define("regr_intercept", "double double", SparkAggregates::intercept);
    define(
        "regr_avgx,regr_avgy",
        "number number",
        (c, rows) -> {
          int own = c.name().endsWith("y") ? 0 : 1;
          return call(
              c.session(),
              "avg",
              List.of(Build.onlyIf(Build.isNotNull(c.get(1 - own)), c.get(own))),
              rows);
        });
    define("skewness", "double", (c, rows) -> standardMoment(3, c, rows));
    define(
        "kurtosis", "double", (c, rows) -> c.call("-", standardMoment(4, c, rows), Build.real(3)));
    define("corr", "double double", SparkAggregates::correlation);
    // Sorted first, so that the rounding does not depend on the order of rows.
    define(
        SparkDialect.PRODUCT,
        "double",
        (c, rows) ->
            Dialect.DUCKDB.call(
                "list_product",
                List.of(c.call("sort_array", rows.shared("collect_list", c.get(0))))));
    define("array_agg", "any", (c, rows) -> rows.shared("collect_list", c.get(0)));
    define(
        "listagg,string_agg",
        "bytes bytes?",
        (c, rows) -> {
          boolean binary = c.type(0).equals(Type.BINARY);
          String asText = binary ? "hex" : "string";
          Expr separator = c.call("nvl", c.call(asText, c.or(1, Literal.of(""))), Literal.of(""));
          Expr joined =
              rows.shared("listagg", binary ? c.call(asText, c.get(0)) : c.get(0), separator);
          return binary ? c.call("unhex", joined) : joined;
        });
    define(
        "count_if",
        "boolean",
        (c, rows) -> rows.shared("count", Build.onlyIf(c.get(0), Exprs.TRUE)));
    define(
        "approx_count_distinct",
        "any double?",
        (c, rows) -> estimateDistinct(c, mark -> rows.shared("collect_set", mark.apply(c.get(0)))));
    define(
        "mode",
        "any? boolean?",
        (c, rows) -> {
          if (c.size() == 0) {
            return shared.apply(c, rows);
          }
          SparkTypes.requireOrder(c.type(0));
          // Spark takes the least of tied values if it is asked to choose, and otherwise any.
          return new Rows(List.of(new Ordering(c.get(0), false, false)), rows.filter, rows.group)
              .shared("mode", c.get(0));
        });
    define("sum,try_sum", "number", SparkAggregates::sum);
    define("avg,mean,try_avg", "number", SparkAggregates::mean);
    define("min", "any", (c, rows) -> extreme(AggregateFunction.MIN, c, rows));
    define("max", "any", (c, rows) -> extreme(AggregateFunction.MAX, c, rows));
    define("min_by,max_by", "any any", SparkAggregates::atExtreme);
    define("first,first_value,last,last_value,any_value", "any boolean?", SparkAggregates::end);
    BitmapFunctions.defineAggregates();
    VariantFunctions.defineAggregates();
    define("median", "double", (c, rows) -> rows.shared("median", c.get(0)));
    define(
        "percentile",
        "double any integer?",
        (c, rows) ->
            c.size() == 3
                ? weighted(c, rows)
                : quantiles(c, rows, fraction -> rows.shared("quantile_cont", c.get(0), fraction)));
    define(
        "percentile_approx,approx_percentile",
        "any any integer?",
        (c, rows) -> {
          Expr value =
              c.type(0).moment() || c.type(0).interval()
                  ? c.get(0)
                  : Signature.of("number any*").bind(c.session(), c.args()).get(0);
          return quantiles(c, rows, fraction -> approximate(c, value, fraction, rows));
        });
    define("percentile_cont,percentile_disc", "any", SparkAggregates::withinGroup);
  }

  private SparkAggregates() {}

  static Set<String> names() {
    return Collections.unmodifiableSet(ENTRIES.keySet());
  }

  static Expr call(SparkDialect session, String name, List<Expr> args, Rows rows) {
    if (!args.isEmpty()
        && args.getFirst().type().interval()
        && name.matches("(try_)?(sum|avg)|mean")) {
      Expr micros = session.to(Type.decimal(20, 0), TimeArithmetic.micros(args.getFirst()));
      Expr result =
          session.call(
              "round",
              call(
                  session,
                  name,
                  Nodes.concat(List.of(micros), args.subList(1, args.size())),
                  rows));
      return Call.of(
          Function.REINTERPRET,
          name.endsWith("sum") ? args.getFirst().type() : Type.DAY_AND_TIME_INTERVAL,
          Coercion.to(Type.BIGINT, result));
    }
    if (!args.isEmpty()
        && args.getFirst().type().interval()
        && name.matches("median|percentile")
        && !args.getLast().type().nested()) {
      Expr between =
          call(
              session,
              name,
              Nodes.concat(
                  List.of(TimeArithmetic.micros(args.getFirst())), args.subList(1, args.size())),
              rows);
      return Call.of(
          Function.REINTERPRET, Type.DAY_AND_TIME_INTERVAL, session.to(Type.BIGINT, between));
    }
    if (args.size() == 1
        && args.getFirst().type().zoned()
        && name.matches("(try_)?(sum|avg)|mean")) {
      return call(session, name, List.of(session.to(Type.DOUBLE, args.getFirst())), rows);
    }
    Entry entry = Objects.requireNonNull(ENTRIES.get(name), name);
    return entry.definition.apply(entry.signature.bind(session, new Arguments(name, args)), rows);
  }

  static void define(String names, String signature, Definition definition) {
    for (String name : names.split(",", -1)) {
      ENTRIES.put(name, new Entry(Signature.of(signature), definition));
    }
  }

  /** Takes what collects a function of each value into an array. */
  static Expr estimateDistinct(
      SparkCall c, java.util.function.Function<UnaryOperator<Expr>, Expr> collect) {
    double error =
        Literals.constant(c.or(1, Build.real(0.05)), c.args().describe(1))
                instanceof Literal.Real real
            ? real.value()
            : 0;
    double bits = Math.ceil(2 * StrictMath.log(1.106 / error) / StrictMath.log(2));
    if (!(bits >= 4 && bits <= MOST_REGISTER_BITS)) {
      throw c.unsupported("with an error below 0.0004 or above 0.39");
    }
    Expr registerBits = Build.bigint((long) bits);
    Expr marks =
        collect.apply(
            each ->
                Lambdas.let(
                    each,
                    value ->
                        Build.onlyIf(
                            Build.isNotNull(value),
                            SparkCall.kernel(
                                false,
                                "distinct mark",
                                Type.INTEGER,
                                c.call("xxhash64", value),
                                registerBits))));
    return SparkCall.kernel(false, "distinct estimate", Type.BIGINT, marks, registerBits);
  }

  private static Expr sum(SparkCall c, Rows rows) {
    Type type = c.type(0);
    return narrowed(
        c,
        total(c, rows),
        type.integral()
            ? Type.BIGINT
            : type.floating()
                ? Type.DOUBLE
                : SparkTypes.bounded(type.precision() + MORE_DIGITS_OF_SUM, type.scale()));
  }

  /** Unless the call is strict, a sum of over 38 digits is null. */
  private static Expr total(SparkCall c, Rows rows) {
    Type type = c.type(0);
    if (c.strict()
        || !type.heldAsDecimal()
        || type.precision() + MORE_DIGITS_OF_SUM <= Type.MAX_PRECISION) {
      return rows.shared("sum", c.get(0));
    }
    return rows.group.aggregate(AggregateFunction.TRY_SUM, List.of(rows.counted(c.get(0))));
  }

  private static Expr mean(SparkCall c, Rows rows) {
    Type type = c.type(0);
    if (!type.heldAsDecimal()) {
      return rows.shared("avg", c.get(0));
    }
    Type result =
        SparkTypes.bounded(
            type.precision() + MORE_DIGITS_OF_MEAN, type.scale() + MORE_DIGITS_OF_MEAN);
    if (result.precision() <= DIGITS_OF_DOUBLE) {
      // Spark divides such digits as doubles, twice. So a mean that ends in exactly 5 may round
      // down.
      Expr digits = rows.shared("avg", Call.of(Function.REINTERPRET, Type.BIGINT, c.get(0)));
      return c.to(result, Arithmetic.divide(digits, Build.real(StrictMath.pow(10, type.scale()))));
    }
    Expr mean = Call.of(Function.QUOTIENT, result, total(c, rows), rows.shared("count", c.get(0)));
    return c.strict() ? mean : Call.of(Function.TRY, result, mean);
  }

  private static Expr narrowed(SparkCall c, Expr value, Type type) {
    return c.session()
        .cast(c.name().startsWith("try_") ? Function.TRY_CAST : Function.CAST, value, type);
  }

  private static Expr intercept(SparkCall c, Rows rows) {
    return Arithmetic.subtract(
        rows.shared("regr_avgy", c.get(0), c.get(1)),
        Arithmetic.multiply(
            call(c.session(), "regr_slope", c.all(), rows),
            rows.shared("regr_avgx", c.get(0), c.get(1))));
  }

  private static Expr correlation(SparkCall c, Rows rows) {
    Expr first = rows.shared("var_pop", Build.onlyIf(Build.isNotNull(c.get(1)), c.get(0)));
    Expr second = rows.shared("var_pop", Build.onlyIf(Build.isNotNull(c.get(0)), c.get(1)));
    return Build.onlyIf(
        Build.and(c.call("<>", first, SparkCall.ZERO), c.call("<>", second, SparkCall.ZERO)),
        rows.shared("corr", c.get(0), c.get(1)));
  }

  /** The mean is taken off first, since sums of raw powers would cancel. */
  private static Expr standardMoment(int power, SparkCall c, Rows rows) {
    Expr deviation = c.call("-", c.get(0), rows.group.meanOfGroup(rows.counted(c.get(0))));
    Expr variance = rows.shared("var_pop", c.get(0));
    return Build.onlyIf(
        c.call("<>", variance, SparkCall.ZERO),
        Arithmetic.divide(
            rows.shared("avg", c.call("pow", deviation, Build.real(power))),
            c.call("pow", variance, Build.real(power / 2.0))));
  }

  private static Expr extreme(AggregateFunction end, SparkCall c, Rows rows) {
    SparkTypes.requireOrder(c.type(0));
    Expr found = rows.group.aggregate(end, List.of(rows.counted(c.get(0))));
    return c.get(0) instanceof Literal && Literals.isUntypedNull(c.get(0))
        ? Call.of(Function.REINTERPRET, Type.UNTYPED, found)
        : found;
  }

  /**
   * The kernels skip null values, so each is put in a struct. A key is taken as its bytes, which
   * have nulls first.
   */
  private static Expr atExtreme(SparkCall c, Rows rows) {
    SparkTypes.requireOrder(c.type(1));
    Expr key =
        c.type(1).nested()
            ? Call.of(Function.REINTERPRET, Type.BINARY, Zeros.asOne(c.get(1)))
            : c.get(1);
    return NestedExprs.field(rows.shared(c.name(), SparkCall.packed(List.of(c.get(0))), key), 0);
  }

  private static Expr end(SparkCall c, Rows rows) {
    boolean skipsNulls =
        Literals.constant(c.or(1, Exprs.FALSE), c.args().describe(1)).equals(Exprs.TRUE);
    Expr value = skipsNulls ? c.get(0) : SparkCall.packed(List.of(c.get(0)));
    List<Ordering> order =
        c.name().startsWith("last")
            ? rows.order.stream()
                .map(key -> new Ordering(key.value(), !key.descending(), !key.nullsFirst()))
                .toList()
            : rows.order;
    Expr chosen =
        order.isEmpty()
            ? rows.shared(c.name().startsWith("last") ? "max_by" : "min_by", value, Exprs.TRUE)
            : new Rows(order, rows.filter, rows.group).shared("any_value", value);
    return skipsNulls ? chosen : NestedExprs.field(chosen, 0);
  }

  private static Expr withinGroup(SparkCall c, Rows rows) {
    if (rows.order.size() != 1) {
      throw c.unsupported("without WITHIN GROUP (ORDER BY one value)");
    }
    Expr value = rows.order.getFirst().value();
    boolean lengths = value.type().interval();
    var key =
        new Ordering(
            c.to(Type.DOUBLE, lengths ? TimeArithmetic.micros(value) : value),
            rows.order.getFirst().descending(),
            false);
    Expr found =
        c.name().endsWith("disc")
            ? discrete(c, key, c.get(0), rows)
            : new Rows(List.of(key), rows.filter, rows.group).shared(c.name(), c.get(0));
    return lengths
        ? Call.of(Function.REINTERPRET, Type.DAY_AND_TIME_INTERVAL, c.to(Type.BIGINT, found))
        : found;
  }

  /** Spark's summary drops its least value if the next is NaN. */
  private static Expr approximate(SparkCall c, Expr value, Expr fraction, Rows rows) {
    Expr found = discrete(c, new Ordering(value, false, false), fraction, rows);
    if (!value.type().floating()) {
      return found;
    }
    Expr numbers = rows.shared("count", Build.onlyIf(Build.not(c.call("isnan", value)), value));
    return Build.ifElse(c.call("=", numbers, SparkCall.ONE), rows.shared("max", value), found);
  }

  /** Spark rounds a product of doubles up, so 0.07 of 100 rows is the eighth. */
  private static Expr discrete(SparkCall c, Ordering key, Expr fraction, Rows rows) {
    Expr value = rows.counted(key.value());
    double share =
        Quantiles.fraction(new Arguments(c.name(), List.of(value, fraction))).doubleValue();
    var places = rows.group.placesOfPeers(value, key.by(value));
    Expr place =
        Call.of(Function.CEIL, Type.DOUBLE, Arithmetic.multiply(places.count(), Build.real(share)));
    Expr wanted = c.call("greatest", place, Build.real(1));
    Expr isThere =
        Build.and(c.call("<=", places.first(), wanted), c.call(">=", places.last(), wanted));
    return rows.group.aggregate(AggregateFunction.MIN, List.of(Build.onlyIf(isThere, value)));
  }

  /** Each value counts as often as the third argument says. */
  private static Expr weighted(SparkCall c, Rows rows) {
    Expr times =
        Build.onlyIf(
            Build.isNotNull(rows.counted(c.get(0))),
            Build.unless(
                c.call("<", c.get(2), SparkCall.ZERO),
                "A frequency of percentile is negative.",
                c.get(2)));
    Expr value = Build.onlyIf(c.call(">", times, SparkCall.ZERO), c.get(0));
    Expr total = c.to(Type.BIGINT, rows.group.sumUpTo(List.of(), times));
    Expr soFar =
        c.to(Type.BIGINT, rows.group.sumUpTo(List.of(new Ordering(value, false, false)), times));
    Expr count = rows.group.aggregate(AggregateFunction.MAX, List.of(total));
    return Build.onlyIf(
        c.call(">", count, SparkCall.ZERO),
        forFractions(
            c,
            c.get(1),
            fraction ->
                between(
                    c,
                    count,
                    fraction,
                    place ->
                        rows.group.aggregate(
                            AggregateFunction.MIN,
                            List.of(
                                Build.onlyIf(c.call(">", soFar, place.apply(total)), value))))));
  }

  /**
   * The point at a fraction of so many values.
   *
   * @param valueAt takes what gives a value's place, from 0, for a number of values
   */
  static Expr between(
      SparkCall c,
      Expr count,
      Expr fraction,
      java.util.function.Function<UnaryOperator<Expr>, Expr> valueAt) {
    UnaryOperator<Expr> place = values -> c.call("*", c.call("-", values, SparkCall.ONE), fraction);
    Expr share = c.call("%", place.apply(count), SparkCall.ONE);
    return Lambdas.let(
        valueAt.apply(values -> c.call("floor", place.apply(values))),
        valueAt.apply(values -> c.call("ceil", place.apply(values))),
        (low, high) ->
            Build.ifElse(
                c.call("=", low, high),
                low,
                Arithmetic.add(
                    c.call("*", low, c.call("-", SparkCall.ONE, share)),
                    c.call("*", high, share))));
  }

  private static Expr quantiles(SparkCall c, Rows rows, UnaryOperator<Expr> quantile) {
    Expr found = forFractions(c, c.get(1), quantile);
    return c.type(1).nested()
        ? Build.onlyIf(c.call(">", rows.shared("count", c.get(0)), SparkCall.ZERO), found)
        : found;
  }

  /** Takes a constant fraction, or an array of them. */
  static Expr forFractions(SparkCall c, Expr fractions, UnaryOperator<Expr> ofConstant) {
    UnaryOperator<Expr> quantile =
        fraction ->
            ofConstant.apply(
                Build.real(
                    Quantiles.fraction(
                            new Arguments(c.name(), List.of(c.get(0), Constants.fold(fraction))))
                        .doubleValue()));
    if (!fractions.type().nested()) {
      return quantile.apply(fractions);
    }
    long count = Literals.whole(c.call("array_size", fractions), c.args().describe(1));
    return c.session()
        .call(
            "array",
            LongStream.range(0, count)
                .mapToObj(i -> quantile.apply(NestedExprs.element(fractions, Build.bigint(i))))
                .toList());
  }
}
