package dev.daybreak.sql.scalar.spark;

import static dev.daybreak.sql.scalar.spark.SparkCall.ONE;
import static dev.daybreak.sql.scalar.spark.SparkCall.kernel;

import com.google.common.base.Splitter;
import dev.daybreak.engine.expr.Constants;
import dev.daybreak.engine.spark.DatePatterns;
import dev.daybreak.engine.spark.LegacyTimes;
import dev.daybreak.engine.text.Civil;
import dev.daybreak.plan.Call;
import dev.daybreak.plan.DatePart;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Function;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.Lambdas;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.Nodes;
import dev.daybreak.plan.Type;
import dev.daybreak.sql.scalar.Build;
import dev.daybreak.sql.scalar.Literals;
import java.time.LocalDate;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.BiFunction;

/** Spark's functions that make, print, cut and take apart dates and timestamps. */
final class DateFunctions {
  private static final Literal USUAL_PATTERN = Literal.of("yyyy-MM-dd HH:mm:ss");
  private static final Type INSTANT = Type.TIMESTAMPTZ;
  private static final List<String> UNITS =
      Splitter.on(' ')
          .splitToList(
              "year yyyy yy quarter month mon mm week day dd hour minute second millisecond microsecond");

  private DateFunctions() {}

  static void define(SparkFunctions functions) {
    Map.of(
            "year",
            DatePart.YEAR,
            "quarter",
            DatePart.QUARTER,
            "month",
            DatePart.MONTH,
            "day,dayofmonth",
            DatePart.DAY,
            "dayofyear",
            DatePart.DOY,
            "weekofyear",
            DatePart.WEEK)
        .forEach((names, part) -> functions.define(names, "date", c -> part(part, c.get(0))));
    functions.define("dayofweek", "date", c -> c.call("+", part(DatePart.DOW, c.get(0)), ONE));
    functions.define("weekday", "date", c -> c.call("-", part(DatePart.ISODOW, c.get(0)), ONE));
    functions.define(
        "hour,minute,second",
        "clock",
        c ->
            part(
                DatePart.named(c.name()),
                c.type(0).equals(Type.TIME) ? c.get(0) : c.session().local(c.get(0))));
    functions.define("dayname", "date", c -> nameOf(c, "EEE"));
    functions.define("monthname", "date", c -> nameOf(c, "MMM"));
    functions.define("date_part,datepart,extract", "string any", DateFunctions::extract);
    functions.define("last_day", "date", c -> c.plain(Function.LAST_DAY, Type.DATE));
    functions.define("next_day", "date string", c -> c.own(c.ansi(), Type.DATE));
    functions.define(
        "trunc",
        "date string",
        c ->
            byUnit(
                c,
                1,
                (unit, day) ->
                    unit.compareTo(DatePart.WEEK) > 0
                        ? new Literal.Null(Type.DATE)
                        : truncated(unit, day)));
    functions.define(
        "date_trunc", "string instant", c -> byUnit(c, 0, (unit, time) -> truncate(c, unit, time)));
    functions.define(
        "window_time",
        "any",
        c -> c.call("-", c.session().field(c.get(0), "end"), Literal.of(Type.INTERVAL, 1)));
    functions.define("current_timezone", "", c -> Literal.of(c.session().zone().getId()));
    defineMakers(functions);
    defineEpochs(functions);
  }

  private static void defineMakers(SparkFunctions functions) {
    functions.define("make_date", "int int int", c -> c.own(c.ansi(), Type.DATE));
    functions.define(
        "make_timestamp,make_timestamp_ltz,try_make_timestamp,try_make_timestamp_ltz",
        "any*",
        c ->
            c.size() == 1 && c.type(0).equals(Type.DATE)
                ? c.to(INSTANT, c.get(0))
                : makeInstant(
                    Signature.of("int int int int int any string?").bind(c.session(), c.args())));
    functions.define(
        "make_timestamp_ntz,try_make_timestamp_ntz",
        "int int int int int any",
        c -> make(c, Type.TIMESTAMP, Literal.of("Z")));
    functions.define("to_date,try_to_date", "any string?", c -> parse(c, Type.DATE));
    functions.define(
        "to_timestamp,try_to_timestamp,to_timestamp_ltz", "any string?", c -> parse(c, INSTANT));
    functions.define("to_timestamp_ntz", "any string?", c -> parse(c, Type.TIMESTAMP));
    functions.define(
        "date_format",
        "instant string",
        c ->
            kernel(
                false,
                c.session().hasLegacyTimes() ? LegacyTimes.PRINT : "date_format",
                Type.VARCHAR,
                c.get(0),
                c.session().hasLegacyTimes() ? legacyPattern(c.get(1)) : pattern(c.get(1), false),
                c.session().zoneName()));
    functions.define(
        "from_utc_timestamp,to_utc_timestamp", "instant string", c -> c.own(true, INSTANT));
    functions.define(
        "convert_timezone",
        "string any any?",
        c -> {
          Expr source = c.size() == 2 ? c.session().zoneName() : c.get(0);
          Expr utc =
              kernel(
                  true,
                  "to_utc_timestamp",
                  Type.TIMESTAMP,
                  c.to(Type.TIMESTAMP, c.all().getLast()),
                  source);
          return kernel(
              true,
              "from_utc_timestamp",
              Type.TIMESTAMP,
              utc,
              c.to(Type.VARCHAR, c.get(c.size() - 2)));
        });
  }

  private static void defineEpochs(SparkFunctions functions) {
    functions.define(
        "unix_timestamp,to_unix_timestamp",
        "any string?",
        c -> {
          Expr time = c.call("to_timestamp", c.get(0), c.or(1, USUAL_PATTERN));
          return c.call("div", TimeArithmetic.micros(time), Build.bigint(Civil.MICROS_PER_SECOND));
        });
    functions.define(
        "from_unixtime",
        "bigint string?",
        c -> c.call("date_format", c.call("timestamp_seconds", c.get(0)), c.or(1, USUAL_PATTERN)));
    functions.define("unix_date", "date", c -> c.plain(Function.REINTERPRET, Type.INTEGER));
    functions.define("date_from_unix_date", "int", c -> c.plain(Function.REINTERPRET, Type.DATE));
    functions.define("unix_seconds", "instant", c -> c.to(Type.BIGINT, c.get(0)));
    functions.define(
        "unix_millis",
        "instant",
        c ->
            c.call(
                "div",
                c.call("unix_micros", truncated(DatePart.MILLISECOND, c.get(0))),
                Build.bigint(1000)));
    functions.define("unix_micros", "instant", c -> c.plain(Function.REINTERPRET, Type.BIGINT));
    functions.define(
        "timestamp_seconds",
        "number",
        c -> new SparkCasts(SparkCasts.Mode.TRY, c.session()).cast(c.get(0), INSTANT));
    functions.define(
        "timestamp_millis",
        "integer",
        c ->
            c.call(
                "timestamp_micros",
                Call.of(Function.MULTIPLY, Type.BIGINT, c.get(0), Build.bigint(1000))));
    functions.define("timestamp_micros", "integer", c -> c.plain(Function.REINTERPRET, INSTANT));
  }

  /** In today's calendar, whatever the policy for times. */
  private static Expr nameOf(SparkCall c, String pattern) {
    return new SparkDialect(c.ansi(), c.session().zone())
        .call("date_format", c.get(0), Literal.of(pattern));
  }

  private static Expr part(DatePart part, Expr time) {
    return Call.of(Function.DATE_PART, Type.INTEGER, Literal.of(part.name()), time);
  }

  private static Expr truncated(DatePart unit, Expr time) {
    return Call.of(Function.DATE_TRUNC, time.type(), Literal.of(unit.name()), time);
  }

  private static Expr extract(SparkCall c) {
    Expr time = c.get(1);
    if (time.type().interval()) {
      return TimeArithmetic.part(c, DatePart.named(c.args().constantText(0)), time);
    }
    String field = c.args().constantText(0).toUpperCase(Locale.ROOT);
    return switch (field) {
      case "YEAR", "Y", "YEARS", "YR", "YRS" -> c.call("year", time);
      case "YEAROFWEEK" -> part(DatePart.ISOYEAR, c.to(Type.DATE, time));
      case "QUARTER", "QTR" -> c.call("quarter", time);
      case "MONTH", "MON", "MONS", "MONTHS" -> c.call("month", time);
      case "WEEK", "W", "WEEKS" -> c.call("weekofyear", time);
      case "DAY", "D", "DAYS" -> c.call("day", time);
      case "DAYOFWEEK", "DOW" -> c.call("dayofweek", time);
      case "DAYOFWEEK_ISO", "DOW_ISO" -> c.call("+", c.call("weekday", time), ONE);
      case "DOY" -> c.call("dayofyear", time);
      case "HOUR", "H", "HOURS", "HR", "HRS" -> c.call("hour", time);
      case "MINUTE", "M", "MIN", "MINS", "MINUTES" -> c.call("minute", time);
      case "SECOND", "S", "SEC", "SECONDS", "SECS" ->
          Call.of(
              Function.REINTERPRET,
              Type.decimal(8, 6),
              part(DatePart.MICROSECOND, c.to(Type.TIMESTAMP, time)));
      default ->
          throw new JobException(
              ErrorCode.INVALID_ARGUMENT, "Spark has no field %s of a date.".formatted(field));
    };
  }

  /** Cuts a call's other argument to the unit in this one. A word that is no unit gives null. */
  private static Expr byUnit(SparkCall c, int index, BiFunction<DatePart, Expr, Expr> cut) {
    Expr written = Constants.fold(c.call("lower", c.get(index)));
    if (written instanceof Literal) {
      return written instanceof Literal.Text word && UNITS.contains(word.value())
          ? cut.apply(DatePart.named(word.value()), c.get(1 - index))
          : new Literal.Null(c.type(1 - index));
    }
    return Lambdas.let(
        written,
        c.get(1 - index),
        (word, time) ->
            c.session()
                .choose(
                    UNITS.stream().map(unit -> c.call("=", word, Literal.of(unit))).toList(),
                    Nodes.concat(
                        UNITS.stream().map(unit -> cut.apply(DatePart.named(unit), time)).toList(),
                        List.of(Literals.NULL))));
  }

  private static Expr truncate(SparkCall c, DatePart unit, Expr instant) {
    if (unit.compareTo(DatePart.DAY) < 0
        || (unit == DatePart.DAY && c.session().zone().getRules().isFixedOffset())) {
      return c.session().fromLocal(INSTANT, truncated(unit, c.session().local(instant)));
    }
    return Lambdas.let(
        instant,
        time ->
            Lambdas.let(
                c.session().local(time),
                local -> atOwnOffset(c, time, local, truncated(unit, local))));
  }

  /** The instant at which the clocks show the start: at the time's offset, if they ever do so. */
  private static Expr atOwnOffset(SparkCall c, Expr time, Expr local, Expr start) {
    Expr moved =
        Call.of(
            Function.SUBTRACT,
            INSTANT,
            time,
            Call.of(Function.SUBTRACT, Type.INTERVAL, local, start));
    return c.session().zone().getRules().isFixedOffset()
        ? moved
        : Build.ifElse(
            c.call("=", c.session().local(moved), start),
            moved,
            c.session().fromLocal(INSTANT, start));
  }

  private static Expr make(SparkCall c, Type type, Expr zone) {
    return kernel(
        c.strict(),
        "make_timestamp",
        type,
        c.get(0),
        c.get(1),
        c.get(2),
        c.get(3),
        c.get(4),
        c.to(Type.decimal(16, 6), c.get(5)),
        zone);
  }

  private static Expr makeInstant(SparkCall c) {
    return make(c, INSTANT, c.or(6, c.session().zoneName()));
  }

  private static Expr parse(SparkCall c, Type type) {
    boolean counts = c.size() == 1 && type.zoned() && SparkTypes.isNumber(c.type(0));
    Expr value = c.type(0).moment() || counts ? c.get(0) : c.to(Type.VARCHAR, c.get(0));
    if (c.size() == 2 && c.type(0).moment()) {
      // Spark ignores the format, and takes a timestamp's microseconds as they are.
      Expr time = c.type(0).equals(Type.DATE) ? c.to(INSTANT, value) : SparkTypes.adopt(value);
      return c.to(
          type, Call.of(Function.REINTERPRET, type.equals(Type.DATE) ? INSTANT : type, time));
    }
    if (c.size() == 1) {
      return new SparkCasts(c.strict() ? SparkCasts.Mode.ANSI : SparkCasts.Mode.TRY, c.session())
          .cast(value, type);
    }
    if (c.session().legacyToday() instanceof LocalDate today && LegacyTimes.governs(type)) {
      boolean needsCentury =
          !(c.get(1) instanceof Literal.Text text) || LegacyTimes.hasShortYear(text.value());
      return c.to(
          type,
          kernel(
              c.strict(),
              LegacyTimes.PARSE,
              INSTANT,
              value,
              legacyPattern(c.get(1)),
              c.session().zoneName(),
              Literal.of(Type.DATE, needsCentury ? today.minusYears(80).toEpochDay() : 0)));
    }
    return c.to(
        type,
        kernel(
            c.strict(),
            "to_timestamp",
            type.equals(Type.DATE) ? INSTANT : type,
            value,
            pattern(c.get(1), true),
            c.session().zoneName()));
  }

  private static Expr legacyPattern(Expr pattern) {
    if (pattern instanceof Literal.Text text) {
      var _ = LegacyTimes.compile(text.value());
    }
    return pattern;
  }

  /** A bad constant is refused at submission. */
  private static Expr pattern(Expr pattern, boolean parses) {
    if (pattern instanceof Literal.Text text) {
      DatePatterns.compile(text.value(), parses);
    }
    return pattern;
  }
}
