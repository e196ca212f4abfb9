package dev.daybreak.engine.spark;

import static dev.daybreak.engine.parse.TimeLayout.MISFIT;
import static dev.daybreak.engine.spark.Shortcut.DECLINED;
import static java.util.Objects.requireNonNull;

import dev.daybreak.engine.column.Bytes;
import dev.daybreak.engine.nested.NestedReader;
import dev.daybreak.engine.parse.TimeFormat;
import dev.daybreak.engine.parse.TimeFormat.Reading;
import dev.daybreak.engine.parse.TimeLayout;
import dev.daybreak.engine.parse.TimeLayout.Field;
import dev.daybreak.engine.spark.SparkKernels.Body;
import dev.daybreak.engine.text.Civil;
import dev.daybreak.engine.text.TextWriter;
import dev.daybreak.engine.text.ZoneClock;
import dev.daybreak.plan.Type;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads and prints times by the usual patterns, in a constant zone. */
final class TimeShortcuts {
  private static final TimeLayout DATE = usual("yyyy-MM-dd");
  private static final TimeLayout TIME = usual("HH:mm:ss");
  private static final TimeLayout OFFSET = usual("HH:mm");
  private static final TimeLayout IN_DOCUMENT = usual("yyyy-MM-dd'T'HH:mm:ss.SSS");
  private static final TimeLayout PRINTED = usual("yyyy-MM-dd HH:mm:ss.SSSSSS");

  /** Beyond the year 9999, and far from an overflow. */
  private static final long MAX_MICROS = 1L << 58;

  private TimeShortcuts() {}

  static void define(SparkKernels kernels) {
    kernels.shortcut("to_timestamp", TimeShortcuts::parser);
    kernels.shortcut("date_format", TimeShortcuts::formatter);
    kernels.shortcut(
        "from_utc_timestamp",
        site ->
            clockOf(site, 1) instanceof ZoneClock clock
                ? args -> isUsual(args.whole(0)) ? local(args.whole(0), clock) : DECLINED
                : null);
    kernels.shortcut(
        "to_utc_timestamp",
        site ->
            clockOf(site, 1) instanceof ZoneClock clock
                ? args -> isUsual(args.whole(0)) ? clock.instantAt(args.whole(0)) : DECLINED
                : null);
  }

  private static TimeLayout usual(String pattern) {
    return requireNonNull(layoutOf(DatePatterns.tokensOf(pattern)));
  }

  private static @Nullable TimeLayout layoutOf(List<String> tokens) {
    var layout = new TimeLayout.Builder();
    for (int i = 0; i < tokens.size(); i++) {
      String token = tokens.get(i);
      var _ =
          switch (token) {
            case "yyyy" -> layout.field(Field.YEAR);
            case "MM" -> layout.field(Field.MONTH);
            case "MMM" -> layout.field(Field.MONTH_NAME);
            case "dd" -> layout.field(Field.DAY);
            case "HH" -> layout.field(Field.HOUR);
            case "mm" -> layout.field(Field.MINUTE);
            case "ss" -> layout.field(Field.SECOND);
            default -> {
              // A fraction may have fewer digits, so Java cannot read one that touches a number.
              if (token.startsWith("S") && i > 0 && tokens.get(i - 1).matches("[.,:]")) {
                yield layout.fraction(token.length());
              }
              yield token.matches("[-/.,:_ ]|'[^']+'")
                  ? layout.literal(token.replace("'", ""))
                  : layout.other();
            }
          };
    }
    return layout.build();
  }

  static @Nullable ZoneClock clockOf(Shortcut.Site site, int arg) {
    return site.constant(arg) instanceof String zone ? new ZoneClock(SparkTimes.zone(zone)) : null;
  }

  private static @Nullable Body parser(Shortcut.Site site) {
    if (!(site.constant(1) instanceof String pattern
        && clockOf(site, 2) instanceof ZoneClock clock)) {
      return null;
    }
    var _ = DatePatterns.compile(pattern, true);
    List<String> tokens = DatePatterns.tokensOf(pattern);
    boolean colon = !tokens.isEmpty() && tokens.getLast().equals("XXX");
    boolean offset = colon || (!tokens.isEmpty() && tokens.getLast().equals("Z"));
    boolean zoned = site.resultType().zoned();
    if (!(layoutOf(offset ? tokens.subList(0, tokens.size() - 1) : tokens)
        instanceof TimeLayout layout)) {
      return PatternFormats.forReading(tokens) instanceof String format
          ? parser(
              TimeFormat.forReading(format, Type.TIMESTAMP, Reading.SPARK), zoned ? clock : null)
          : null;
    }
    return args -> {
      Span text = args.span(0);
      int tail = text.from() + layout.length();
      if (offset ? tail >= text.to() : tail != text.to()) {
        return DECLINED;
      }
      long local = layout.read(text.bytes(), text.from());
      long ahead = offset ? offsetIn(text.bytes(), tail, text.to(), colon) : 0;
      if (local == MISFIT || ahead == MISFIT) {
        return DECLINED;
      }
      return !zoned ? local : offset ? local - ahead : clock.instantAt(local);
    };
  }

  private static Body parser(TimeFormat format, @Nullable ZoneClock clock) {
    return args -> {
      Span text = args.span(0);
      if (!format.read(text.bytes(), text.from(), text.to())) {
        return DECLINED;
      }
      return clock == null ? format.microsRead() : clock.instantAt(format.microsRead());
    };
  }

  private static long offsetIn(byte[] bytes, int from, int to, boolean iso) {
    return iso && to == from + 1 && bytes[from] == 'Z'
        ? 0
        : TimeLayout.readOffset(bytes, from, to, iso);
  }

  private static @Nullable Body formatter(Shortcut.Site site) {
    if (!(site.constant(1) instanceof String pattern
        && clockOf(site, 2) instanceof ZoneClock clock)) {
      return null;
    }
    var _ = DatePatterns.compile(pattern, false);
    if (!(PatternFormats.forWriting(DatePatterns.tokensOf(pattern)) instanceof String written)) {
      return null;
    }
    TimeFormat format = TimeFormat.forWriting(written, Type.TIMESTAMP);
    return args -> {
      long local = local(args.whole(0), clock);
      if (!TimeLayout.hasYearOf(local)) {
        return DECLINED;
      }
      TextWriter out = args.beginResult();
      format.write(local, 0, out);
      return out;
    };
  }

  /**
   * As {@link DocumentOptions#print} does with no pattern and no microseconds, unless it declines.
   */
  static boolean printInDocument(Type type, long value, ZoneClock clock, TextWriter out) {
    if (type.equals(Type.DATE)) {
      return printDate(value, out);
    } else if (!type.zoned()) {
      return IN_DOCUMENT.write(value, out);
    }
    long local = local(value, clock);
    long ahead = local - value;
    if (ahead % Civil.MICROS_PER_MINUTE != 0 || !IN_DOCUMENT.write(local, out)) {
      return false;
    }
    out.append((byte) (ahead == 0 ? 'Z' : ahead < 0 ? '-' : '+'));
    return ahead == 0 || OFFSET.write(Math.abs(ahead), out);
  }

  private static boolean printDate(long days, TextWriter out) {
    return Math.abs(days) < MAX_MICROS / Civil.MICROS_PER_DAY
        && DATE.write(days * Civil.MICROS_PER_DAY, out);
  }

  /** A time that no layout prints stays one. */
  private static long local(long instant, ZoneClock clock) {
    return isUsual(instant) ? instant + clock.offsetAt(instant) : instant;
  }

  private static boolean isUsual(long micros) {
    return micros > -MAX_MICROS && micros < MAX_MICROS;
  }

  static @Nullable Body printer(Shortcut.Site site) {
    Type type = site.type(0).child(0);
    boolean legacy = site.size() > 3;
    if (legacy
        || !type.moment()
        || type.nanos()
        || !(clockOf(site, 2) instanceof ZoneClock clock)) {
      return null;
    }
    boolean date = type.equals(Type.DATE);
    boolean zoned = type.zoned();
    return args -> {
      NestedReader reader = args.nested(0).enter();
      if (reader.isNull()) {
        return null;
      }
      long value = reader.readLong();
      TextWriter out = args.beginResult();
      if (date) {
        return printDate(value, out) ? out : DECLINED;
      } else if (!PRINTED.write(zoned ? local(value, clock) : value, out)) {
        return DECLINED;
      }
      int end = out.size();
      while (out.bytes()[end - 1] == '0') {
        end--;
      }
      out.truncate(out.bytes()[end - 1] == '.' ? end - 1 : end);
      return out;
    };
  }

  /** The day of a text such as 2026-01-31, which may go on after a space or a T, or a misfit. */
  static long isoDate(byte[] bytes, int from, int to) {
    int tail = from + DATE.length();
    if (tail > to || (tail < to && bytes[tail] != ' ' && bytes[tail] != 'T')) {
      return MISFIT;
    }
    long midnight = DATE.read(bytes, from);
    return midnight == MISFIT ? MISFIT : midnight / Civil.MICROS_PER_DAY;
  }

  /**
   * A date, alone or with seconds and perhaps a fraction. Or a misfit.
   *
   * @param clock null for a timestamp without a zone. An offset is then declined
   */
  static long isoTimestamp(byte[] bytes, int from, int to, @Nullable ZoneClock clock) {
    long days = isoDate(bytes, from, to);
    int at = from + DATE.length();
    long time = 0;
    if (at < to) {
      time = to - at > TIME.length() ? TIME.read(bytes, at + 1) : MISFIT;
      at += 1 + TIME.length();
    }
    if (days == MISFIT || time == MISFIT) {
      return MISFIT;
    }
    long local = days * Civil.MICROS_PER_DAY + time;
    if (at < to && bytes[at] == '.') {
      for (long unit = Civil.MICROS_PER_SECOND; ++at < to && Bytes.isDigit(bytes[at]); ) {
        unit /= 10;
        local += unit * (bytes[at] - '0');
      }
    }
    if (at == to) {
      return clock == null ? local : clock.instantAt(local);
    }
    long ahead = clock == null ? MISFIT : offsetIn(bytes, at, to, true);
    return ahead == MISFIT ? MISFIT : local - ahead;
  }
}
