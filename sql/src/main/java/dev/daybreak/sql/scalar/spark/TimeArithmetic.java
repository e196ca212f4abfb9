package dev.daybreak.sql.scalar.spark;

import static dev.daybreak.sql.scalar.spark.SparkCall.ZERO;
import static dev.daybreak.sql.scalar.spark.SparkCall.kernel;

import com.google.common.base.Splitter;
import dev.daybreak.engine.text.Civil;
import dev.daybreak.plan.Call;
import dev.daybreak.plan.DatePart;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Exprs;
import dev.daybreak.plan.Function;
import dev.daybreak.plan.IntervalFields;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.Lambdas;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.NestedExprs;
import dev.daybreak.plan.Nodes;
import dev.daybreak.plan.Type;
import dev.daybreak.sql.scalar.Arguments;
import dev.daybreak.sql.scalar.Arithmetic;
import dev.daybreak.sql.scalar.Build;
import dev.daybreak.sql.scalar.Functions;
import dev.daybreak.sql.scalar.Intervals;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Spark's intervals, and its sums and differences of times. A day is one of the session's calendar,
 * and an hour is 60 minutes.
 */
final class TimeArithmetic {
  /**
   * Spark's plain INTERVAL, which keeps months, days and hours apart. Here it always has months.
   */
  static final Type CALENDAR = Type.TIME_INTERVAL;

  private static final Literal DAY = Build.bigint(Civil.MICROS_PER_DAY);
  private static final List<String> FIELDS =
      List.of("YEAR", "MONTH", "DAY", "HOUR", "MINUTE", "SECOND");

  private TimeArithmetic() {}

  static void define(SparkFunctions functions) {
    functions.define("$interval", "any string?", TimeArithmetic::interval);
    functions.define(
        "date_add,dateadd",
        "any any any?",
        c ->
            c.size() == 3
                ? c.session().call("timestampadd", c.all())
                : Signature.of("date integer")
                    .bind(c.session(), c.args())
                    .plain(Function.ADD, Type.DATE));
    functions.define("date_sub", "date integer", c -> c.plain(Function.SUBTRACT, Type.DATE));
    functions.define(
        "datediff,date_diff",
        "any any any?",
        c ->
            c.size() == 3
                ? c.session().call("timestampdiff", c.all())
                : Signature.of("date date")
                    .bind(c.session(), c.args())
                    .plain(Function.SUBTRACT, Type.INTEGER));
    functions.define("add_months", "date int", c -> c.plain(Function.ADD_MONTHS, Type.DATE));
    functions.define(
        "months_between",
        "instant instant boolean?",
        c ->
            kernel(
                false,
                c.name(),
                Type.DOUBLE,
                c.get(0),
                c.get(1),
                c.or(2, Exprs.TRUE),
                c.session().zoneName()));
    functions.define(
        "timestampadd",
        "string bigint timestamp",
        c -> {
          Expr interval = Functions.call("$interval", List.of(c.get(1), Literal.of(unit(c))));
          // Unlike in an INTERVAL, 24 hours are no day here.
          return unit(c).matches("HOUR|MINUTE|.*SECOND")
              ? Arithmetic.add(c.get(2), interval)
              : shifted(c.session(), c.get(2), interval);
        });
    functions.define(
        "timestampdiff",
        "string instant instant",
        c -> {
          boolean quarters = unit(c).equals("QUARTER");
          String unit = quarters ? "MONTHS" : unit(c).replaceAll("(?<=.)SECOND", "") + "S";
          Expr count =
              kernel(
                  true,
                  c.name(),
                  Type.BIGINT,
                  Literal.of(unit),
                  c.session().local(c.get(1)),
                  c.session().local(c.get(2)));
          return quarters ? c.call("div", count, Build.bigint(3)) : count;
        });
    functions.define(SparkDialect.ADD_WORDS, "timestamp string", TimeArithmetic::plusWords);
    functions.define("cast to years", "integer", c -> amount(c, 0, "year"));
    functions.define("cast to months", "integer", c -> amount(c, 0, "month"));
    functions.define(
        "make_ym_interval",
        "int? int?",
        c -> Arithmetic.add(amount(c, 0, "year"), amount(c, 1, "month")));
    functions.define(
        "make_interval",
        "int? int? int? int? any*",
        c -> {
          boolean timed = c.size() > 4 && !c.from(4).stream().allMatch(ZERO::equals);
          // Its 24 hours would be taken for a day, which they are only where clocks never change.
          if (timed && !c.session().zone().getRules().isFixedOffset()) {
            throw c.unsupported(
                "with hours, minutes or seconds in this zone. Add a make_dt_interval");
          }
          Expr dates =
              Stream.of(
                      amount(c, 0, "year"),
                      amount(c, 1, "month"),
                      amount(c, 2, "week"),
                      amount(c, 3, "day"))
                  .reduce(Arithmetic::add)
                  .orElseThrow();
          return timed
              ? Intervals.withMonths(
                  Call.of(
                      Function.ADD,
                      CALENDAR,
                      Intervals.withoutMonths(dates),
                      c.session().call("make_dt_interval", Nodes.concat(List.of(ZERO), c.from(4)))),
                  Intervals.monthsOf(dates))
              : dates;
        });
    functions.define("make_dt_interval", "int? int? int? number?", TimeArithmetic::makeInterval);
  }

  /** An operator of which an operand is a time or an interval. */
  static Expr apply(Function operator, SparkCall c) {
    boolean swaps =
        operator == Function.ADD
            ? !c.type(0).moment() && (c.type(1).moment() || c.type(1).string())
            : operator == Function.MULTIPLY && !c.type(0).interval();
    Expr left = c.get(swaps ? 1 : 0);
    Expr right = c.get(swaps ? 0 : 1);
    boolean adds = operator == Function.ADD;
    if (left.type().interval()) {
      return ofIntervals(operator, c, left, right);
    }
    if ((adds || operator == Function.SUBTRACT) && right.type().interval()) {
      return plus(c, left, adds ? right : Functions.call("-", List.of(right)));
    }
    if ((adds || operator == Function.SUBTRACT)
        && left.type().equals(Type.DATE)
        && right.type().integral()
        && !right.type().equals(Type.BIGINT)) {
      return Call.of(operator, Type.DATE, left, right);
    }
    if (operator != Function.SUBTRACT
        || SparkTypes.isNumber(c.type(0))
        || SparkTypes.isNumber(c.type(1))) {
      throw SparkTypes.mismatch(c.type(0), c.type(1));
    }
    Type both =
        c.type(0).equals(Type.TIMESTAMP) || c.type(1).equals(Type.TIMESTAMP)
            ? Type.TIMESTAMP
            : SparkTypes.wider(c.type(0), c.type(1), true);
    return Call.of(
        operator,
        both.equals(Type.DATE) ? Type.DAY_INTERVAL : Type.DAY_AND_TIME_INTERVAL,
        c.session().local(c.to(both, left)),
        c.session().local(c.to(both, right)));
  }

  private static Expr ofIntervals(Function operator, SparkCall c, Expr left, Expr right) {
    boolean sums = operator == Function.ADD || operator == Function.SUBTRACT;
    if (Intervals.hasMonths(left) || Intervals.hasMonths(right)) {
      if (sums
          ? !right.type().interval()
          : operator != Function.MULTIPLY || !right.type().integral()) {
        throw c.unsupported("for these intervals of months");
      }
      return operator == Function.ADD
          ? Arithmetic.add(left, right)
          : sums ? Arithmetic.subtract(left, right) : Arithmetic.multiply(left, right);
    }
    if (sums) {
      return Call.of(
          operator, SparkTypes.wider(left.type(), SparkTypes.of(right), true), left, right);
    }
    if (operator == Function.INTEGER_DIVIDE && right.type().interval()) {
      return c.call("div", micros(left), micros(right));
    }
    if (!(right.type().exact() || right.type().floating())
        || (operator != Function.MULTIPLY && operator != Function.DIVIDE)) {
      throw c.unsupported("for an interval and anything but a number");
    }
    if (!right.type().integral()) {
      SparkDialect strict = new SparkDialect(true, c.session().zone());
      Expr scaled = strict.call(operator == Function.MULTIPLY ? "*" : "/", micros(left), right);
      return Call.of(
          Function.REINTERPRET,
          Type.DAY_AND_TIME_INTERVAL,
          strict.to(Type.BIGINT, strict.call("round", scaled)));
    }
    Expr micros =
        operator == Function.MULTIPLY
            ? Call.of(operator, Type.BIGINT, micros(left), right)
            : Lambdas.let(
                right,
                divisor ->
                    Build.unless(
                        c.call("=", divisor, ZERO),
                        "An interval is divided by zero.",
                        Call.of(Function.QUOTIENT, Type.decimal(18, 0), micros(left), divisor)));
    return Call.of(Function.REINTERPRET, Type.DAY_AND_TIME_INTERVAL, micros);
  }

  private static Expr plus(SparkCall c, Expr time, Expr interval) {
    Type type = SparkTypes.of(time);
    if (type.equals(Type.DATE)
        && (interval.type().equals(Type.DAY_INTERVAL) || interval.type().equals(CALENDAR))) {
      Expr day = c.to(type, shifted(c.session(), c.to(Type.TIMESTAMP, time), interval));
      return c.ansi() && interval.type().equals(CALENDAR)
          ? Build.unless(
              c.call("<>", c.call("%", micros(Intervals.withoutMonths(interval)), DAY), ZERO),
              "In ANSI mode, this interval cannot add hours to a date. Cast the date to TIMESTAMP.",
              day)
          : day;
    }
    if (type.equals(Type.DATE) && Intervals.hasMonths(interval)) {
      throw c.unsupported(
          "for a date and an interval of both months and hours. Cast the date to TIMESTAMP");
    }
    Expr start =
        Signature.of("timestamp").bind(c.session(), new Arguments(c.name(), List.of(time))).get(0);
    Expr sum = shifted(c.session(), start, interval);
    return type.string() ? c.to(type, sum) : sum;
  }

  private static Expr shifted(SparkDialect session, Expr time, Expr interval) {
    if (!time.type().zoned() || session.isUtc()) {
      return Arithmetic.add(time, interval);
    }
    return Lambdas.let(
        Intervals.withoutMonths(interval),
        rest ->
            Call.of(
                Function.ADD,
                time.type(),
                kernel(
                    true,
                    "add months and days",
                    time.type(),
                    time,
                    Intervals.monthsOf(interval),
                    days(rest),
                    session.zoneName()),
                Call.of(Function.MODULO, Type.INTERVAL, micros(rest), DAY)));
  }

  /** A field of an interval, which is what the larger fields leave. */
  static Expr part(SparkCall c, DatePart field, Expr interval) {
    if (Intervals.hasMonths(interval)
        && !interval.type().equals(Type.DAY_INTERVAL)
        && (field == DatePart.DAY || field == DatePart.HOUR)) {
      throw c.unsupported(
          "for the days or hours of an interval that may have both months and hours");
    }
    Expr months = Intervals.monthsOf(interval);
    Expr micros = micros(Intervals.withoutMonths(interval));
    return switch (field) {
      case YEAR -> c.to(Type.INTEGER, c.call("div", months, Build.bigint(12)));
      case MONTH -> rest(c, months, 12, 1);
      case DAY -> c.to(Type.INTEGER, c.call("div", micros, DAY));
      case HOUR -> rest(c, micros, Civil.MICROS_PER_DAY, Civil.MICROS_PER_HOUR);
      case MINUTE -> rest(c, micros, Civil.MICROS_PER_HOUR, Civil.MICROS_PER_MINUTE);
      case SECOND ->
          Call.of(
              Function.MODULO, Type.decimal(8, 6), micros, Build.bigint(Civil.MICROS_PER_MINUTE));
      default ->
          throw new JobException(
              ErrorCode.INVALID_ARGUMENT, "An interval has no field " + field + ".");
    };
  }

  private static Expr rest(SparkCall c, Expr amount, long larger, long unit) {
    return c.to(
        Type.TINYINT, c.call("div", c.call("%", amount, Build.bigint(larger)), Build.bigint(unit)));
  }

  private static Expr amount(SparkCall c, int index, String unit) {
    return Functions.call("$interval", List.of(c.or(index, ZERO), Literal.of(unit)));
  }

  static Expr days(Expr interval) {
    return Call.of(Function.INTEGER_DIVIDE, Type.BIGINT, micros(interval), DAY);
  }

  static Expr micros(Expr timeOrInterval) {
    return Call.of(Function.REINTERPRET, Type.BIGINT, timeOrInterval);
  }

  private static String unit(SparkCall c) {
    String unit = c.args().constantText(0).toUpperCase(Locale.ROOT).replace("DAYOFYEAR", "DAY");
    if (!FIELDS.contains(unit) && !unit.matches("QUARTER|WEEK|(MILLI|MICRO)SECOND")) {
      throw new JobException(ErrorCode.INVALID_ARGUMENT, unit + " is no unit of time.");
    }
    return unit;
  }

  private static Expr interval(SparkCall c) {
    String units = c.size() == 1 ? "" : c.args().constantText(1).toUpperCase(Locale.ROOT);
    Expr interval =
        units.contains(" TO ")
            ? ofFields(c.args().constantText(0).strip(), units)
            : Functions.call("$interval", c.all());
    String words = units.isEmpty() && c.get(0) instanceof Literal.Text text ? text.value() : units;
    return Intervals.hasMonths(interval)
        ? interval
        : Call.of(
            Function.REINTERPRET,
            IntervalFields.namedIn(words).map(IntervalFields::type).orElse(interval.type()),
            interval);
  }

  /** Months and days are the calendar's, and hours elapse, however many they are. */
  private static Expr plusWords(SparkCall c) {
    Expr parts = kernel(true, "calendar interval", Type.array(Type.BIGINT), c.get(1));
    Expr moved =
        kernel(
            true,
            "add months and days",
            c.type(0),
            c.get(0),
            NestedExprs.element(parts, Build.bigint(0)),
            NestedExprs.element(parts, Build.bigint(1)),
            c.type(0).zoned() ? c.session().zoneName() : Literal.of("Z"));
    return Call.of(
        Function.ADD,
        c.type(0),
        moved,
        Call.of(Function.REINTERPRET, Type.INTERVAL, NestedExprs.element(parts, Build.bigint(2))));
  }

  /** The cast of a text such as '3 days' to INTERVAL. Other text gives null, even in ANSI mode. */
  static Expr ofWords(SparkDialect session, Expr text) {
    Expr parsed = kernel(false, "calendar interval", Type.array(Type.BIGINT), text);
    Expr length =
        Lambdas.let(
            parsed,
            parts -> {
              Expr days = NestedExprs.element(parts, Build.bigint(1));
              Expr sum =
                  Arithmetic.add(
                      Arithmetic.multiply(days, DAY), NestedExprs.element(parts, Build.bigint(2)));
              return session.zone().getRules().isFixedOffset()
                  ? sum
                  : Build.unless(
                      session.call("<>", days(sum), days),
                      "In this zone, the hours of a text that is cast to INTERVAL must not change its days. Add them with timestampadd.",
                      sum);
            });
    return Intervals.withMonths(
        Call.of(Function.REINTERPRET, CALENDAR, length),
        NestedExprs.element(parsed, Build.bigint(0)));
  }

  /** Such as {@code '1 02:30' DAY TO MINUTE}. */
  private static Expr ofFields(String text, String units) {
    List<String> ends = Splitter.on(" TO ").splitToList(units);
    int first = FIELDS.indexOf(ends.getFirst());
    List<String> amounts = Splitter.onPattern("[- :]").splitToList(text.replaceFirst("^[-+]", ""));
    if (first < 0 || amounts.size() != FIELDS.indexOf(ends.getLast()) - first + 1) {
      throw new JobException(
          ErrorCode.SYNTAX_ERROR, "'%s' is no interval of %s.".formatted(text, units));
    }
    String sign = text.startsWith("-") ? "-" : "";
    return Intervals.parse(
        IntStream.range(0, amounts.size())
            .mapToObj(i -> sign + amounts.get(i) + " " + FIELDS.get(first + i))
            .collect(Collectors.joining(" ")));
  }

  private static Expr makeInterval(SparkCall c) {
    Expr micros = micros(c.to(Type.decimal(18, 6), c.or(3, ZERO)));
    long[] lengths = {Civil.MICROS_PER_DAY, Civil.MICROS_PER_HOUR, Civil.MICROS_PER_MINUTE};
    for (int i = 0; i < lengths.length; i++) {
      micros =
          Arithmetic.add(
              micros,
              Call.of(Function.MULTIPLY, Type.BIGINT, c.or(i, ZERO), Build.bigint(lengths[i])));
    }
    return Call.of(Function.REINTERPRET, Type.DAY_AND_TIME_INTERVAL, micros);
  }
}
