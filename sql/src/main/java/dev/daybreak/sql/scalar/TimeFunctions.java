package dev.daybreak.sql.scalar;

import com.google.common.collect.Sets;
import dev.daybreak.engine.text.Civil;
import dev.daybreak.engine.text.Nanos;
import dev.daybreak.plan.Call;
import dev.daybreak.plan.DatePart;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Function;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.Lambdas;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.Type;
import dev.daybreak.sql.syntax.Names;
import dev.daybreak.sql.syntax.Operators;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;

/** The functions of dates, times and intervals. */
public final class TimeFunctions {
  private static final Set<DatePart> CLOCK_PARTS =
      Sets.union(EnumSet.range(DatePart.HOUR, DatePart.MICROSECOND), EnumSet.of(DatePart.EPOCH));
  private static final Set<DatePart> CALENDAR_SPANS =
      Sets.union(
          EnumSet.of(DatePart.MONTH, DatePart.DAY),
          EnumSet.range(DatePart.MILLENNIUM, DatePart.YEAR));

  /** The spellings from which a file's column gets the value that strptime would give it. */
  private static final Pattern INFERRED_FORMAT =
      Pattern.compile("(%Y[-/]%m[-/]%d|%[xF])([ T](%H:%M(:%S)?|%[TX])(\\.%[fgn])?(Z| ?%z)?)?|%c");

  /** Formats that the text of such a column may have had, though it no longer prints so. */
  private static final Pattern SEPARATED_DATE = Pattern.compile("(%[Ymd][-/.]){2}%[Ymd]|%[xF]");

  private TimeFunctions() {}

  /** The value of a name for the clock, such as {@code current_date}. */
  public static Optional<Expr> clock(String name, LocalDateTime now) {
    long day = now.toLocalDate().toEpochDay();
    long micros = now.toLocalTime().toNanoOfDay() / 1000;
    return switch (name) {
      case "current_date", "today" -> Optional.of(Literal.of(Type.DATE, day));
      case "current_time", "localtime" -> Optional.of(Literal.of(Type.TIME, micros));
      case "localtimestamp" ->
          Optional.of(Literal.of(Type.TIMESTAMP, day * Civil.MICROS_PER_DAY + micros));
      case "current_timestamp", "get_current_timestamp", "now" ->
          Optional.of(Literal.of(Type.TIMESTAMPTZ, day * Civil.MICROS_PER_DAY + micros));
      default -> Optional.empty();
    };
  }

  static void define(Functions functions) {
    defineParts(functions);
    defineArithmetic(functions);
    defineConversions(functions);
    defineNanoseconds(functions);
  }

  private static void defineParts(Functions functions) {
    functions.define(
        "date_part,datepart", 2, 2, args -> part(unit(args), args.having(unit(args), 1)));
    for (DatePart part : EnumSet.complementOf(EnumSet.of(DatePart.DOW, DatePart.DOY))) {
      functions.define(Names.fold(part.name()), 1, 1, args -> part(part, args.having(part, 0)));
    }
    functions.define(
        "dayofmonth,dayofweek,weekday,dayofyear,weekofyear",
        1,
        1,
        args -> {
          DatePart part = DatePart.named(args.function());
          return part(part, args.having(part, 0));
        });
    functions.define("dayname", 1, 1, args -> nameOf(args.day(0), "%A"));
    functions.define("monthname", 1, 1, args -> nameOf(args.day(0), "%B"));
    functions.define(
        "last_day",
        1,
        1,
        args -> Call.of(Function.LAST_DAY, Type.DATE, Coercion.to(Type.DATE, args.day(0))));
    functions.define(
        "days_in_month",
        1,
        1,
        args -> Functions.call("day", Functions.call("last_day", args.get(0))));
    functions.define("time_bucket", 2, 3, args -> bucket(args.onOwnClock(1)));
    functions.define(
        "date_trunc,datetrunc",
        2,
        2,
        args -> {
          Expr time = args.onOwnClock(1).coarseInstant(1);
          return Call.of(Function.DATE_TRUNC, time.type().inMicros(), name(unit(args)), time);
        });
  }

  private static void defineArithmetic(Functions functions) {
    functions.define(
        Operators.INTERVAL_FUNCTION,
        1,
        2,
        args ->
            args.size() == 1
                ? args.get(0) instanceof Literal.Text
                    ? args.interval(0)
                    : Coercion.explicit(args.text(0), Type.INTERVAL)
                : Intervals.of(args.number(0), DatePart.named(args.constantText(1))));
    functions.define(
        "to_years,to_quarters,to_months,to_weeks,to_days,to_hours,to_minutes,to_seconds,to_milliseconds,to_microseconds",
        1,
        1,
        args ->
            Intervals.of(
                args.number(0), DatePart.named(args.function().substring("to_".length()))));
    functions.define("age", 2, 2, TimeFunctions::age);
    functions.define(
        "justify_hours",
        1,
        1,
        args -> Intervals.reinterpret(Type.DAY_AND_TIME_INTERVAL, args.interval(0)));
    functions.define("date_add", 2, 2, args -> Arithmetic.add(args.instant(0), args.get(1)));
    functions.define(
        "date_diff,datediff",
        3,
        3,
        written -> {
          // Hours are counted between instants, and days between the dates that are written.
          Arguments args =
              unit(written).ofCalendar() ? written.onOwnClock(1).onOwnClock(2) : written;
          List<Expr> ends =
              Coercion.unify(
                  args.get(1).type().equals(Type.TIME)
                      ? args.all().subList(1, 3)
                      : List.of(args.coarseInstant(1), args.coarseInstant(2)));
          return Call.of(
              Function.DATE_DIFF, Type.BIGINT, name(unit(args)), ends.get(0), ends.get(1));
        });
    functions.define(
        "date_sub,datesub",
        3,
        3,
        args ->
            Call.of(
                Function.DATE_SUB,
                Type.BIGINT,
                name(unit(args)),
                args.timestamp(1),
                args.timestamp(2)));
  }

  private static void defineConversions(Functions functions) {
    functions.define("date", 1, 1, args -> Coercion.explicit(args.get(0), Type.DATE));
    functions.define(
        "make_date",
        3,
        3,
        args ->
            Call.of(
                Function.MAKE_DATE, Type.DATE, args.integer(0), args.integer(1), args.integer(2)));
    functions.define(
        "make_time",
        3,
        3,
        args ->
            Call.of(Function.MAKE_TIME, Type.TIME, args.integer(0), args.integer(1), args.real(2)));
    functions.define(
        "make_timestamp",
        1,
        6,
        args -> {
          if (args.size() == 1) {
            return sinceEpoch(args.integer(0), 1);
          }
          args.expect(6, 6);
          return Arithmetic.add(
              Functions.call("make_date", args.all().subList(0, 3)),
              Functions.call("make_time", args.all().subList(3, 6)));
        });
    functions.define("to_timestamp", 1, 1, args -> instantAt(args.number(0)));
    functions.define("timezone", 2, 2, TimeFunctions::atZone);
    functions.define(
        Operators.AT_TIME_ZONE, 2, 2, args -> Functions.call("timezone", args.all().reversed()));
    functions.define(
        "epoch_us",
        1,
        1,
        args -> {
          Expr micros =
              Intervals.reinterpret(
                  Type.BIGINT,
                  args.get(0).type().interval() ? args.get(0) : args.coarseTimestamp(0));
          long infinity = Civil.infinity(Type.Kind.TIMESTAMP);
          List<Expr> infinite = List.of(Build.bigint(infinity), Build.bigint(-infinity));
          return Build.onlyIf(Build.not(Comparisons.in(micros, infinite)), micros);
        });
    functions.define(
        "epoch_ms",
        1,
        1,
        args ->
            args.get(0).type().whole()
                ? sinceEpoch(args.integer(0), 1000)
                : Functions.call(
                    "//", Functions.call("epoch_us", args.get(0)), Build.bigint(1000)));
    functions.define(
        "strftime",
        2,
        2,
        args -> {
          int format = args.get(1).type().moment() ? 0 : 1;
          return Call.of(
              Function.STRFTIME,
              Type.VARCHAR,
              args.onOwnClock(1 - format).anyTimestamp(1 - format),
              Literal.of(args.constantText(format)));
        });
    functions.define("strptime", 2, 2, args -> parse(Function.STRPTIME, args));
    functions.define("try_strptime", 2, 2, args -> parse(Function.TRY_STRPTIME, args));
  }

  private static void defineNanoseconds(Functions functions) {
    functions.define(
        "make_timestamp_ns",
        1,
        1,
        args ->
            Intervals.reinterpret(Type.TIMESTAMP_NS, Coercion.to(Type.BIGINT, args.integer(0))));
    functions.define("epoch_ns", 1, 1, args -> inNanos("epoch_us", args));
    functions.define("nanosecond", 1, 1, args -> inNanos("microsecond", args));
    functions.overload(
        "epoch",
        args -> args.size() == 1 && args.get(0).type().nanos(),
        args ->
            Arithmetic.add(
                part(DatePart.EPOCH, args.temporal(0)),
                Arithmetic.divide(Timestamps.extraNanos(args.get(0)), Build.real(1e9))));
  }

  /** What a function gives in microseconds, in nanoseconds. */
  private static Expr inNanos(String function, Arguments args) {
    Expr time =
        args.get(0).type().string() ? Coercion.to(Type.TIMESTAMP_NS, args.get(0)) : args.get(0);
    return Arithmetic.add(
        Intervals.scaled(Functions.call(function, time), Nanos.PER_MICRO),
        Timestamps.extraNanos(time));
  }

  /** So many seconds from 1970. A decimal with more than six places keeps its nanoseconds. */
  private static Expr instantAt(Expr seconds) {
    return seconds.type().scale() > 6
        ? Intervals.reinterpret(Type.TIMESTAMPTZ_NS, Coercion.to(Type.decimal(21, 9), seconds))
        : Coercion.to(Type.TIMESTAMPTZ, sinceEpoch(seconds, Civil.MICROS_PER_SECOND));
  }

  private static Expr atZone(Arguments args) {
    if (args.get(1).type().string()) {
      throw new JobException(
          ErrorCode.TYPE_MISMATCH,
          """
          AT TIME ZONE takes no text. Cast an instant to TIMESTAMPTZ, or a time on the zone's \
          clocks to TIMESTAMP.""");
    }
    return TimeZones.at(args.anyTimestamp(1), args.constantText(0));
  }

  /** The format says whether the result is an instant, and whether it has nanoseconds. */
  private static Expr parse(Function function, Arguments args) {
    String format = args.constantText(1);
    String fields = format.replace("%%", "").replace("%-", "%");
    Type type = Type.timestamp(fields.contains("%z"), fields.contains("%n"));
    if (args.get(0).type().moment()) {
      if (INFERRED_FORMAT.matcher(fields).matches()) {
        return Coercion.to(type, args.get(0));
      }
      if (SEPARATED_DATE.matcher(fields).lookingAt()) {
        throw new JobException(
            ErrorCode.TYPE_MISMATCH,
            "strptime takes text, and this is a %s. If it is a file's column, declare it as VARCHAR."
                .formatted(args.get(0).type()));
      }
    }
    return Call.of(function, type, args.text(0), Literal.of(format));
  }

  /**
   * Unless an origin or an offset is given, a bucket starts on Monday, 3 January 2000, or on the
   * 1st if buckets are months.
   */
  /** Null for an infinite day, as its other parts are. */
  private static Expr nameOf(Expr day, String format) {
    return Lambdas.let(
        day,
        value ->
            Functions.call(
                "strftime",
                Build.onlyIf(Build.isNotNull(Functions.call("year", value)), value),
                Literal.of(format)));
  }

  private static Expr bucket(Arguments args) {
    if (args.size() == 3 && args.get(2).type().interval()) {
      Expr time = args.coarseInstant(1);
      Expr shifted =
          Functions.call("time_bucket", args.get(0), Arithmetic.subtract(time, args.get(2)));
      return Coercion.to(time.type(), Arithmetic.add(shifted, args.get(2)));
    }
    Expr interval = args.interval(0);
    boolean months = Intervals.hasMonths(interval);
    Expr width = months ? Intervals.monthsOf(interval) : Intervals.length(interval);
    if (Literals.whole(width, args.describe(0)) <= 0
        || (months && !Intervals.isZero(Intervals.withoutMonths(interval)))) {
      throw new JobException(
          ErrorCode.INVALID_ARGUMENT,
          args.describe(0) + " must be above 0, and have months or days but not both.");
    }
    Expr origin =
        args.size() == 3
            ? args.timestamp(2)
            : Literal.of(
                Type.TIMESTAMP,
                LocalDate.of(2000, 1, months ? 1 : 3).toEpochDay() * Civil.MICROS_PER_DAY);
    if (months && args.size() == 3) {
      origin =
          Build.unless(
              Functions.call("<>", sinceMonthBegan(origin), Build.bigint(0)),
              "The origin of buckets of months must be the start of a month. To begin them later, give an interval in its place.",
              origin);
    }
    Expr time =
        months
            ? Functions.call("date_trunc", name(DatePart.MONTH), args.coarseTimestamp(1))
            : args.coarseTimestamp(1);
    DatePart unit = months ? DatePart.MONTH : DatePart.MICROSECOND;
    Expr past =
        Functions.call("pmod", Functions.call("date_diff", name(unit), origin, time), width);
    Type type =
        args.size() == 3 && args.get(2).type().kind() == Type.Kind.TIMESTAMP
            ? Type.timestampOf(time.type(), origin.type())
            : args.coarseInstant(1).type();
    // An infinite time has no distance from the origin, and is its own bucket.
    past = Build.coalesce(past, Functions.call("date_diff", name(unit), origin, origin));
    return Coercion.to(type, Arithmetic.subtract(time, Intervals.of(past, unit)));
  }

  /** Whole months and then the rest, which borrows the days of the earlier time's month. */
  private static Expr age(Arguments args) {
    Expr late = Functions.call("greatest", args.timestamp(0), args.timestamp(1));
    Expr early = Functions.call("least", args.timestamp(0), args.timestamp(1));
    Expr rest = Arithmetic.subtract(sinceMonthBegan(late), sinceMonthBegan(early));
    Expr borrowed = Coercion.to(Type.BIGINT, Functions.call("<", rest, Build.bigint(0)));
    Expr sign =
        Functions.call(
            "sign", Intervals.length(Arithmetic.subtract(args.timestamp(0), args.timestamp(1))));
    Expr months =
        Arithmetic.subtract(
            Functions.call("date_diff", name(DatePart.MONTH), early, late), borrowed);
    Expr micros =
        Arithmetic.add(
            rest,
            Intervals.scaled(
                Arithmetic.multiply(borrowed, Functions.call("days_in_month", early)),
                Civil.MICROS_PER_DAY));
    return Intervals.withMonths(
        Intervals.reinterpret(Type.DAY_AND_TIME_INTERVAL, Arithmetic.multiply(micros, sign)),
        Arithmetic.multiply(months, sign));
  }

  /** In microseconds. */
  static Expr sinceMonthBegan(Expr time) {
    return Intervals.length(
        Arithmetic.subtract(time, Functions.call("date_trunc", name(DatePart.MONTH), time)));
  }

  private static DatePart unit(Arguments args) {
    return DatePart.named(args.constantText(0));
  }

  private static Expr name(DatePart part) {
    return Literal.of(part.name());
  }

  private static Expr part(DatePart part, Expr value) {
    if (Intervals.hasMonths(value)) {
      Expr months = Intervals.monthsOf(value);
      Expr ofHalf =
          switch (part) {
            case YEAR -> Functions.call("//", months, Build.bigint(12));
            case MONTH -> Functions.call("%", months, Build.bigint(12));
            case DAY, HOUR, MINUTE, SECOND -> part(part, Intervals.withoutMonths(value));
            default ->
                throw new JobException(
                    ErrorCode.NOT_SUPPORTED,
                    "An interval with months has no %s here.".formatted(part));
          };
      return Intervals.ifKnown(value, ofHalf);
    }
    boolean ofClock = CLOCK_PARTS.contains(part);
    if ((value.type().equals(Type.TIME) && !ofClock)
        || (value.type().interval() && !ofClock && !CALENDAR_SPANS.contains(part))) {
      throw new JobException(
          ErrorCode.TYPE_MISMATCH, "%s has no %s.".formatted(value.type(), part));
    }
    if (part != DatePart.EPOCH) {
      IntervalTypes.requireParts(value.type());
    }
    return Call.of(
        Function.DATE_PART, part == DatePart.EPOCH ? Type.DOUBLE : Type.BIGINT, name(part), value);
  }

  private static Expr sinceEpoch(Expr amount, long microsEach) {
    return Intervals.reinterpret(Type.TIMESTAMP, Intervals.scaled(amount, microsEach));
  }
}
