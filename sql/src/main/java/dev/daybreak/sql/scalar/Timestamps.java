package dev.daybreak.sql.scalar;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.daybreak.engine.column.Int128;
import dev.daybreak.engine.expr.Constants;
import dev.daybreak.engine.text.Civil;
import dev.daybreak.engine.text.Nanos;
import dev.daybreak.engine.text.TextParser;
import dev.daybreak.plan.Call;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Function;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.Type;
import java.util.Objects;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Brings timestamps of nanoseconds to kernels that count in microseconds.
 *
 * <p>Invariant: nanoseconds are dropped only where the result cannot depend on them. Otherwise they
 * are carried past the kernel, or a row that has any fails the job.
 */
public final class Timestamps {
  private static final Pattern IN_NAMED_ZONE =
      Pattern.compile("([^a-zA-Z+]+(?:T[0-9:.]+)?(?<=:[0-9.]{1,12})) ([A-Za-z]+/[\\w/+-]+)");

  /** A date and then some time but midnight, in any form. */
  private static final Pattern PAST_MIDNIGHT =
      Pattern.compile("(?i)\\s*+\\d++\\D\\d++\\D\\d++[ T]++(?!12[:0.]*+ ?AM)[0:.,]*+[1-9].*");

  private static final Pattern WITH_ZONE =
      Pattern.compile("(?i)([^:]++:[0-9:.]++) *+(?![AP]M\\b)[-+A-Z][-+\\w:/ \\[\\]]*+");

  private Timestamps() {}

  /** A string literal that is a timestamp, without any offset or name of a zone. */
  static Expr withoutZone(Literal.Text text) {
    Matcher parts = WITH_ZONE.matcher(text.value());
    return parts.matches() ? Literal.of(Objects.requireNonNull(parts.group(1))) : text;
  }

  /** A string literal that names its zone, as a time in UTC. Any other value stays as it is. */
  static Expr withoutZoneName(Expr value) {
    Matcher parts = IN_NAMED_ZONE.matcher(value instanceof Literal.Text text ? text.value() : "");
    if (!parts.matches()) {
      return value;
    }
    Expr local = Coercion.to(Type.TIMESTAMP_NS, Literal.of(Objects.requireNonNull(parts.group(1))));
    Expr instant = TimeZones.at(local, Objects.requireNonNull(parts.group(2)));
    return Literals.constant(Coercion.to(Type.VARCHAR, instant), "A time");
  }

  /** The type that a date, a timestamp or a text has as a timestamp, with nothing lost. */
  static Type typeOf(Expr value) {
    if (!(withoutZoneName(value) instanceof Literal.Text text)) {
      return Type.timestamp(value.type().zoned(), value.type().nanos());
    }
    byte[] bytes = text.value().getBytes(UTF_8);
    TextParser parser = new TextParser(Type.TIMESTAMP_NS);
    boolean valid = parser.parse(bytes, 0, bytes.length);
    return Type.timestamp(
        false, valid && Nanos.split(new Int128().set(parser.high(), parser.low())) != 0);
  }

  /** Whether a string literal has a time that a date cannot hold, even one that cannot be read. */
  public static boolean hasTimeOfDay(Literal.Text text) {
    Type type = typeOf(text);
    if (type.nanos()) {
      return true;
    }
    return Constants.fold(Coercion.cast(Function.TRY_CAST, text, type))
            instanceof Literal.Exact time
        ? Math.abs(time.value().longValue()) < Long.MAX_VALUE
            && time.value().longValue() % Civil.MICROS_PER_DAY != 0
        : PAST_MIDNIGHT.matcher(text.value()).matches();
  }

  /** The same timestamp as an instant, or as its time in UTC. */
  static Expr withZone(boolean zoned, Expr time) {
    return Coercion.to(Type.timestamp(zoned, time.type().nanos()), time);
  }

  /** Rounded down to microseconds. Any other value stays as it is. */
  static Expr floor(Expr time) {
    return time.type().nanos() ? Coercion.to(time.type().inMicros(), time) : time;
  }

  /** In microseconds, or else the job fails. Any other value stays as it is. */
  static Expr wholeMicros(Expr time) {
    return time.type().nanos()
        ? Call.of(Function.WHOLE_MICROS, time.type().inMicros(), time)
        : time;
  }

  static Expr extraNanos(Expr time) {
    return time.type().nanos() ? Call.of(Function.EXTRA_NANOS, Type.BIGINT, time) : Build.bigint(0);
  }

  /** Moves a date or timestamp by a function of microseconds, and keeps its nanoseconds. */
  static Expr moved(Expr time, UnaryOperator<Expr> move) {
    Expr result = move.apply(floor(time));
    if (!time.type().nanos()) {
      return result;
    }
    return Intervals.reinterpret(
        result.type().inNanos(), Arithmetic.add(sinceEpoch(result), extraNanos(time)));
  }

  /** The nanoseconds since 1970, as a HUGEINT. */
  static Expr sinceEpoch(Expr time) {
    return Intervals.reinterpret(Type.HUGEINT, Coercion.to(time.type().inNanos(), time));
  }

  /** The length of an interval in the unit of a timestamp of nanoseconds. */
  public static Expr lengthInNanos(Expr interval) {
    return Arithmetic.multiply(
        Coercion.to(Type.HUGEINT, Intervals.length(Coercion.to(Type.INTERVAL, interval))),
        Build.bigint(Nanos.PER_MICRO));
  }

  /** The interval between two dates or timestamps. */
  static Expr difference(Expr end, Expr start) {
    Expr micros =
        Call.of(
            Function.SUBTRACT,
            Type.DAY_AND_TIME_INTERVAL,
            Coercion.to(end.type().inMicros(), end),
            Coercion.to(start.type().inMicros(), start));
    if (!end.type().nanos() && !start.type().nanos()) {
      return micros;
    }
    return Build.unless(
        Functions.call("<>", extraNanos(end), extraNanos(start)),
        """
        An INTERVAL cannot hold the nanoseconds between two timestamps. Subtract their \
        epoch_ns(), or cast them to TIMESTAMP, which drops nanoseconds.""",
        micros);
  }

  /** CAST or TRY_CAST to a timestamp whose name gives its digits after the point, or else -1. */
  static Expr cast(Function function, Expr value, Type type, int digits) {
    if (digits < 0 && value instanceof Literal.Text text && typeOf(text).nanos()) {
      // A literal has as many digits as it needs.
      boolean ownClock =
          type.equals(Type.TIMESTAMP)
              && withoutZoneName(text).equals(text)
              && !TimeParameters.isOne(text);
      return Coercion.cast(function, ownClock ? withoutZone(text) : text, type.inNanos());
    }
    Expr cast = Coercion.cast(function, value, type);
    // DuckDB's timestamps have seconds, milliseconds or finer parts.
    return digits < 0 || digits > 3 || type.nanos()
        ? cast
        : Intervals.reinterpret(
            type,
            Functions.call(
                "round",
                Intervals.reinterpret(Type.BIGINT, cast),
                Build.bigint(digits == 0 ? -6 : -3)));
  }
}
