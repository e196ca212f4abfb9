package dev.daybreak.sql.scalar;

import static dev.daybreak.sql.scalar.Functions.call;
import static java.util.Map.entry;

import dev.daybreak.engine.text.Civil;
import dev.daybreak.plan.Call;
import dev.daybreak.plan.DatePart;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Function;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.Type;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/** As {@link ForeignFunctions}, for dates and times. */
final class ForeignTimeFunctions {
  private static final Pattern TRUNCATED_UNITS =
      Pattern.compile("(?i)year|yyyy|yy|quarter|month|mon|mm|week");

  /** The texts that Spark casts to a timestamp, each with what completes it. */
  private static final List<List<String>> SPARK_FORMS =
      List.of(
          List.of("[-+]?\\d{4,6}-\\d\\d?-\\d\\d?([ T]([01]?\\d|2[0-3]):.*)?", ""),
          List.of("\\d{4,6}-\\d\\d?-\\d\\d?[ T]([01]?\\d|2[0-3])", ":00"),
          List.of("\\d{4,6}-\\d\\d?", "-01"),
          List.of("\\d{4,6}", "-01-01"),
          List.of("(?i)epoch", ""));

  private ForeignTimeFunctions() {}

  static void define(Functions functions) {
    Map.ofEntries(
            entry("day_of_week", "isodow"),
            entry("dow", "isodow"),
            entry("day_of_month", "day"),
            entry("day_of_year", "dayofyear"),
            entry("doy", "dayofyear"),
            entry("week_of_year", "week"),
            entry("year_of_week", "isoyear"),
            entry("yow", "isoyear"),
            entry("last_day_of_month", "last_day"),
            entry("to_unixtime", "epoch"),
            entry("unix_micros", "epoch_us"),
            entry("from_iso8601_date", "date"))
        .forEach(functions::alias);
    defineEpochs(functions);
    defineFormats(functions);
    functions.overload(
        "trunc",
        args ->
            args.size() == 2
                && args.get(1) instanceof Literal.Text
                && !Coercion.isNumber(args.get(0).type()),
        ForeignTimeFunctions::truncate);
    functions.overload(
        "to_timestamp",
        args ->
            args.size() == 1
                && !Coercion.isNumber(args.get(0).type())
                && !(args.get(0) instanceof Literal.Text text && text.value().matches("-?[0-9.]+")),
        args -> args.anyTimestamp(0));
    functions.define(
        "add_months",
        2,
        2,
        args -> Call.of(Function.ADD_MONTHS, Type.DATE, dayOf(args, 0), args.integer(1)));
    functions.define("timestampdiff", 3, 3, ForeignTimeFunctions::wholeUnits);
    functions.overload(
        "date_add",
        args -> args.size() == 2 && args.get(1).type().whole(),
        args -> Arithmetic.add(dayOf(args, 0), args.get(1)));
    functions.define("months_between", 2, 2, ForeignTimeFunctions::monthsBetween);
    functions.define(
        "from_utc_timestamp",
        2,
        2,
        args -> TimeZones.fromUtc(args.anyTimestamp(0), args.constantText(1)));
    functions.define(
        "to_utc_timestamp",
        2,
        2,
        args -> TimeZones.toUtc(args.anyTimestamp(0), args.constantText(1)));
    functions.define("dateadd", 3, 3, ForeignTimeFunctions::addUnits);
    functions.define(
        "timestampadd",
        3,
        3,
        args -> call("dateadd", args.get(0), args.get(1), args.anyTimestamp(2)));
    functions.overload("date_add", 3, ForeignTimeFunctions::addUnits);
    functions.overload(
        "date_sub",
        2,
        args ->
            Arithmetic.subtract(
                args.get(1).type().interval() ? args.instant(0) : dayOf(args, 0), args.get(1)));
    functions.overload(
        "datediff", 2, args -> call("date_diff", Literal.of("day"), args.day(1), args.day(0)));
  }

  private static void defineEpochs(Functions functions) {
    // Trino's, an instant that is rounded to milliseconds.
    functions.define(
        "from_unixtime",
        1,
        1,
        args ->
            Timestamps.withZone(
                true,
                call(
                    "timestamp_millis",
                    call("bigint", call("round", call("*", args.real(0), Build.real(1000)))))));
    functions.define("timestamp_millis", 1, 1, args -> call("epoch_ms", args.integer(0)));
    functions.define(
        "timestamp_seconds",
        1,
        1,
        args ->
            args.number(0).type().floating()
                ? call(
                    "make_timestamp",
                    call("bigint", call("*", args.real(0), Build.bigint(Civil.MICROS_PER_SECOND))))
                : Timestamps.withZone(false, call("to_timestamp", args.number(0))));
    functions.define(
        "unix_millis",
        1,
        1,
        args ->
            call(
                "date_diff",
                Literal.of("millisecond"),
                Literal.of(Type.TIMESTAMP, 0),
                plain(args, 0)));
    functions.define(
        "unix_timestamp",
        1,
        1,
        args ->
            call(
                "//",
                call("epoch_us", args.coarseTimestamp(0)),
                Build.bigint(Civil.MICROS_PER_SECOND)));
  }

  private static void defineFormats(Functions functions) {
    functions.define(
        "date_format,format_datetime",
        2,
        2,
        args -> new ForeignFormats(args).write(args.coarseTimestamp(0)));
    functions.overload(
        "from_unixtime",
        2,
        args ->
            new ForeignFormats(args)
                .write(call("timestamp_seconds", call("trunc", args.number(0)))));
    functions.define("date_parse", 2, 2, args -> parse(Function.STRPTIME, args));
    functions.define(
        "parse_datetime", 2, 2, args -> Timestamps.withZone(true, parse(Function.STRPTIME, args)));
    functions.overload("to_timestamp", 2, args -> parse(Function.STRPTIME, args));
    functions.define("to_date", 1, 1, args -> call("date", args.get(0)));
    functions.overload("to_date", 2, args -> call("date", parse(Function.STRPTIME, args)));
    functions.overload(
        "unix_timestamp", 2, args -> call("unix_timestamp", parse(Function.STRPTIME, args)));
    functions.define(
        "try_to_timestamp",
        1,
        2,
        args ->
            args.size() == 2
                ? parse(Function.TRY_STRPTIME, args)
                : args.get(0).type().string()
                    ? tryAsSpark(args.get(0))
                    : call(
                        "try",
                        call(
                            Coercion.isNumber(args.get(0).type())
                                ? "timestamp_seconds"
                                : "to_timestamp",
                            args.all())));
  }

  /** Spark needs no format for what is a date already. */
  private static Expr parse(Function kernel, Arguments args) {
    return args.get(0).type().moment()
        ? args.anyTimestamp(0)
        : new ForeignFormats(args).read(kernel, args.text(0));
  }

  /**
   * Null exactly where Spark's cast gives it, which takes shorter texts than ours, and no slashes.
   */
  private static Expr tryAsSpark(Expr text) {
    Expr trimmed = call("trim", text);
    List<Expr> conditions = new ArrayList<>();
    List<Expr> results = new ArrayList<>();
    for (List<String> form : SPARK_FORMS) {
      conditions.add(call("regexp_full_match", trimmed, Literal.of(form.getFirst())));
      results.add(
          Timestamps.withZone(
              false,
              Coercion.cast(
                  Function.TRY_CAST,
                  call("||", trimmed, Literal.of(form.getLast())),
                  Type.TIMESTAMPTZ)));
    }
    results.add(
        Build.unless(
            call("regexp_matches", trimmed, Literal.of("^T?\\d\\d?:\\d")),
            "Spark gives a time without a date the day of the run. Give try_to_timestamp a format.",
            new Literal.Null(Type.TIMESTAMP)));
    return Functions.choose(conditions, results);
  }

  private static Expr dayOf(Arguments args, int index) {
    return call("date", args.day(index));
  }

  /** In microseconds, and without a zone. */
  private static Expr plain(Arguments args, int index) {
    return Coercion.to(Type.TIMESTAMP, args.coarseTimestamp(index));
  }

  private static Expr truncate(Arguments args) {
    if (!TRUNCATED_UNITS.matcher(args.constantText(1)).matches()) {
      throw new JobException(
          ErrorCode.NOT_SUPPORTED,
          "trunc takes 'YEAR', 'QUARTER', 'MONTH' or 'WEEK'. For other units, use date_trunc.");
    }
    return call("date", call("date_trunc", args.get(1), args.day(0)));
  }

  /**
   * As java.time counts: whole days first, and a month only once its day of the month is reached.
   */
  private static Expr wholeUnits(Arguments args) {
    DatePart unit = DatePart.named(args.constantText(0));
    int monthsEach =
        switch (unit) {
          case MONTH -> 1;
          case QUARTER -> 3;
          case YEAR -> 12;
          default -> 0;
        };
    if (monthsEach == 0) {
      return call("date_sub", args.all());
    }
    Expr start = call("date", args.timestamp(1));
    Expr end = call("+", start, call("date_sub", Literal.of("day"), args.get(1), args.get(2)));
    Expr days = Build.bigint(32);
    Expr span =
        call(
            "+",
            call("*", call("date_diff", Literal.of("month"), start, end), days),
            call("-", call("day", end), call("day", start)));
    return call("//", span, Build.bigint(32L * monthsEach));
  }

  /** A date stays one unless the unit is shorter than a day. */
  private static Expr addUnits(Arguments args) {
    DatePart unit = DatePart.named(args.constantText(0));
    Expr sum = Arithmetic.add(args.instant(2), Intervals.of(args.integer(1), unit));
    return unit.compareTo(DatePart.DAY) <= 0 ? Coercion.to(args.instant(2).type(), sum) : sum;
  }

  /** Whole months between like days, and otherwise a fraction of 31 days more. */
  private static Expr monthsBetween(Arguments args) {
    Expr end = call("date_trunc", Literal.of("second"), plain(args, 0));
    Expr start = call("date_trunc", Literal.of("second"), plain(args, 1));
    Expr months = Coercion.to(Type.DOUBLE, call("date_diff", Literal.of("month"), start, end));
    Expr alike =
        Build.or(
            call("=", call("day", end), call("day", start)),
            Build.and(
                call("=", call("date", end), call("last_day", end)),
                call("=", call("date", start), call("last_day", start))));
    Expr rest = call("-", TimeFunctions.sinceMonthBegan(end), TimeFunctions.sinceMonthBegan(start));
    return Build.ifElse(
        alike,
        months,
        call(
            "round",
            call("+", months, call("/", rest, Build.bigint(31 * Civil.MICROS_PER_DAY))),
            Build.bigint(8)));
  }
}
