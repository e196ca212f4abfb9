package dev.daybreak.engine.text;

import static dev.daybreak.engine.column.Bytes.isDigit;
import static dev.daybreak.engine.text.Civil.MICROS_PER_DAY;
import static dev.daybreak.engine.text.Civil.MICROS_PER_HOUR;
import static dev.daybreak.engine.text.Civil.MICROS_PER_MINUTE;
import static dev.daybreak.engine.text.Civil.MICROS_PER_SECOND;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.daybreak.engine.column.Int128;
import dev.daybreak.plan.Type;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.ZoneId;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads dates, times, timestamps and intervals from trimmed text.
 *
 * <p>A date is the day that the text names, whatever zone follows it. A time or a timestamp with an
 * offset is moved to UTC, and one with digits that its type cannot hold is no value.
 */
final class TimeParser {
  private static final long INVALID = Long.MIN_VALUE;
  private static final long MAX_TIMESTAMP_DAYS = Long.MAX_VALUE / MICROS_PER_DAY - 2;
  private static final int MAX_FRACTION_DIGITS = 18;

  private byte[] bytes = {};
  private int at;
  private int end;
  private long value;
  private boolean exact;
  private boolean dropsOffsets;
  private boolean dropsFinerDigits;
  private @Nullable ZoneId zone;
  private @Nullable String objection;

  // What the last time of day had.
  private int extraNanos;
  private boolean finerThanNanos;
  private boolean nanoDigits;
  private boolean zoned;

  // What the last interval had.
  private long months;
  private long wholeDays;
  private boolean partOfMonth;

  /** Loaded only when a time has a word after it. */
  private static final class Zones {
    static final Set<String> NAMES =
        Stream.of(
                ZoneId.getAvailableZoneIds(),
                ZoneId.SHORT_IDS.keySet(),
                Set.of("CEST", "EEST", "WEST", "EDT", "CDT", "MDT", "PDT", "AEST", "AEDT"))
            .flatMap(Set::stream)
            .map(name -> name.toLowerCase(Locale.ROOT))
            .collect(Collectors.toSet());
  }

  boolean parse(Type type, byte[] text, int from, int to) {
    start(text, from, to);
    value =
        switch (type.kind()) {
          case DATE, TIMESTAMP -> dateAndTime(type.kind());
          case TIME -> timeOfDay();
          default -> interval();
        };
    if (value == INVALID || at < end) {
      return false;
    }
    if (type.kind() == Type.Kind.DATE) {
      exact &= extraNanos == 0 && !finerThanNanos;
    } else if (months != 0 || partOfMonth) {
      objection =
          "it has months or years, which only a literal keeps, and only whole. Give their number to to_months";
    } else if (dropsFinerDigits) {
      extraNanos = type.nanos() ? extraNanos : 0;
    } else if (finerThanNanos) {
      objection = "it is finer than a nanosecond. Cut the text short first";
    } else if (extraNanos != 0 && !type.nanos()) {
      objection =
          type.moment()
              ? "it has nanoseconds. Use %s, which keeps them".formatted(type.inNanos())
              : "it has nanoseconds, which only a timestamp keeps. Cut the text short first";
    }
    return objection == null;
  }

  /** As {@link #parse}, with whole months too. */
  Optional<WrittenInterval> parseInterval(byte[] text) {
    start(text, 0, text.length);
    long micros = interval();
    return micros == INVALID || partOfMonth || extraNanos != 0 || finerThanNanos
        ? Optional.empty()
        : Optional.of(new WrittenInterval(months, wholeDays, micros));
  }

  boolean parseLeadingDate(byte[] text, int from, int to) {
    start(text, from, to);
    skipSpaces();
    value = date();
    return value != INVALID && !isDigit(peek());
  }

  private void start(byte[] text, int from, int to) {
    bytes = text;
    at = from;
    end = to;
    exact = true;
    objection = null;
    extraNanos = 0;
    finerThanNanos = false;
    nanoDigits = false;
    zoned = false;
    months = 0;
    wholeDays = 0;
    partOfMonth = false;
  }

  void dropOffsets() {
    dropsOffsets = true;
  }

  void assumeZone(ZoneId assumed) {
    zone = assumed;
  }

  void dropFinerDigits() {
    dropsFinerDigits = true;
  }

  long value() {
    return value;
  }

  int extraNanos() {
    return extraNanos;
  }

  boolean exact() {
    return exact;
  }

  @Nullable String objection() {
    return objection;
  }

  Type writtenTimestamp() {
    return Type.timestamp(zoned, nanoDigits);
  }

  private long dateAndTime(Type.Kind kind) {
    if (take("infinity")) {
      return Civil.infinity(kind);
    }
    if (take("-infinity")) {
      return -Civil.infinity(kind);
    }
    long days = take("epoch") ? 0 : date();
    long time = 0;
    long offset = 0;
    if (days != INVALID && takeBeforeTime()) {
      skipSpaces();
      time = time();
      offset = time == INVALID ? 0 : offset();
    }
    boolean namesZone = objection != null;
    if (days == INVALID
        || time == INVALID
        || (offset == INVALID && !(namesZone && kind == Type.Kind.DATE))) {
      return INVALID;
    }
    if (kind == Type.Kind.DATE) {
      exact &= time == 0 && offset == 0;
      objection = null;
      return days;
    }
    if (Math.abs(days) > MAX_TIMESTAMP_DAYS) {
      return INVALID;
    }
    long clock = days * MICROS_PER_DAY + time;
    return zone != null && !zoned
        ? Civil.instantAt(clock, zone)
        : clock - (dropsOffsets ? 0 : offset);
  }

  private long timeOfDay() {
    int start = at;
    if (date() == INVALID || !takeBeforeTime()) {
      at = start;
    }
    long time = time();
    long offset = time == INVALID ? INVALID : offset();
    return offset == INVALID
        ? INVALID
        : offset == 0 || dropsOffsets ? time : Civil.timeOf(time - offset);
  }

  private boolean takeBeforeTime() {
    return take(' ') || take('T') || take('t');
  }

  private long date() {
    boolean negative = take('-');
    int start = at;
    long year = number(1, 7);
    int yearDigits = at - start;
    exact &= yearDigits > 1;
    int separator = peek();
    if (year < 0 || !(take('-') || take('/') || take('\\') || take(' '))) {
      return INVALID;
    }
    long month = number(1, 2);
    long day = take(separator) ? number(1, 2) : -1;
    boolean beforeChrist = take(" (bc)");
    // 31/01/26 may have its year first or last, and in any century but the first.
    // 1-1-1 is how people write the earliest date.
    boolean earliest = separator == '-' && year == 1 && month == 1 && day == 1 && yearDigits == 1;
    if (yearDigits <= 2 && !beforeChrist && !negative && !earliest) {
      return INVALID;
    }
    year = beforeChrist ? 1 - year : negative ? -year : year;
    return Civil.isValid(year, month, day) ? Civil.days(year, (int) month, (int) day) : INVALID;
  }

  private long time() {
    long micros = clock(number(1, 2));
    return micros > MICROS_PER_DAY ? INVALID : micros;
  }

  /** How far ahead of UTC the text says that its time is: Z, UTC, +01, -0600, GMT+05:30. */
  private long offset() {
    if (at == end) {
      return 0;
    }
    skipSpaces();
    int start = at;
    zoned = true;
    boolean utc = take("z") || take("utc") || take("gmt");
    long offset = utc ? 0 : INVALID;
    int sign = take('+') ? 1 : take('-') ? -1 : 0;
    if (sign != 0) {
      long hours = number(1, 2);
      long minutes = take(':') || isDigit(peek()) ? number(2, 2) : 0;
      long seconds = take(':') ? number(2, 2) : 0;
      if (hours < 0 || hours > 23 || minutes < 0 || minutes > 59 || seconds < 0 || seconds > 59) {
        return INVALID;
      }
      offset = sign * ((hours * 60 + minutes) * 60 + seconds) * MICROS_PER_SECOND;
    }
    if (at < end) {
      // Go and Java name the zone after its offset, which has said all that is needed.
      int rest = offset == INVALID ? start : at;
      String name = TextParser.lowerCase(bytes, rest, end).replaceAll("[ \\[\\]]", "");
      boolean named = Zones.NAMES.contains(name);
      at = named ? end : at;
      if (named && offset == INVALID) {
        objection =
            "it names the time zone %s. Cast the text before that, and apply AT TIME ZONE"
                .formatted(new String(bytes, start, end - start, ISO_8859_1));
      }
    }
    return offset;
  }

  /** What follows the hours in hh:mm[:ss[.ffffff]]. */
  private long clock(long hours) {
    long minutes = take(':') ? number(1, 2) : -1;
    long seconds = take(':') && at < end ? number(1, 2) : 0;
    if (hours < 0 || minutes < 0 || minutes > 59 || seconds < 0 || seconds > 59) {
      return INVALID;
    }
    return hours * MICROS_PER_HOUR
        + minutes * MICROS_PER_MINUTE
        + seconds * MICROS_PER_SECOND
        + millionths();
  }

  private long millionths() {
    if (!take('.')) {
      return 0;
    }
    int start = at;
    long fraction = number(0, 6) * Int128.powerOfTen(6 - (at - start));
    if (isDigit(peek())) {
      nanoDigits = true;
      start = at;
      extraNanos = (int) (number(0, 3) * Int128.powerOfTen(3 - (at - start)));
      while (isDigit(peek())) {
        finerThanNanos |= bytes[at++] != '0';
      }
    }
    return fraction;
  }

  /** Amounts with units, and perhaps a clock reading and "ago". Gives all but the months. */
  private long interval() {
    take('@');
    skipSpaces();
    long total = at == end ? INVALID : 0;
    for (int start = at; at < end; ) {
      boolean first = at == start;
      if (!first && take("ago")) {
        months = -months;
        wholeDays = -wholeDays;
        return at == end ? -total : INVALID;
      }
      int sign = !take('+') && take('-') ? -1 : 1;
      long amount = number(1, 18);
      long micros =
          peek() == ':' && amount < Integer.MAX_VALUE ? clock(amount) : inUnit(sign, amount, first);
      if (micros == INVALID || micros > Long.MAX_VALUE - Math.abs(total)) {
        return INVALID;
      }
      total += sign * micros;
      skipSpaces();
    }
    return total;
  }

  /** An amount without a unit is seconds, if it is the whole text. */
  private long inUnit(int sign, long amount, boolean first) {
    BigDecimal fraction = fractionOfUnit();
    skipSpaces();
    int start = at;
    while (Character.isLetter(peek())) {
      at++;
    }
    String name = TextParser.lowerCase(bytes, start, at);
    if (monthsIn(name) > 0) {
      months += sign * amount * monthsIn(name);
      partOfMonth |= fraction.signum() != 0;
      return amount < 0 || amount > Integer.MAX_VALUE ? INVALID : 0;
    }
    long unit =
        switch (name) {
          case "week", "weeks", "w" -> 7 * MICROS_PER_DAY;
          case "day", "days", "d" -> MICROS_PER_DAY;
          case "hour", "hours", "hr", "hrs", "h" -> MICROS_PER_HOUR;
          case "minute", "minutes", "min", "mins", "m" -> MICROS_PER_MINUTE;
          case "second", "seconds", "sec", "secs", "s" -> MICROS_PER_SECOND;
          case "" -> first && at == end ? MICROS_PER_SECOND : 0;
          case "millisecond", "milliseconds", "msecond", "mseconds", "msec", "msecs", "ms" -> 1000;
          case "microsecond", "microseconds", "usecond", "useconds", "usec", "usecs", "us" -> 1;
          default -> 0;
        };
    if (amount < 0 || unit == 0 || amount >= Long.MAX_VALUE / unit) {
      return INVALID;
    }
    BigDecimal micros = fraction.multiply(BigDecimal.valueOf(unit));
    // A third of an hour cannot be written exactly, but a part of a second is meant as it stands.
    if (unit <= MICROS_PER_SECOND && micros.stripTrailingZeros().scale() > 0) {
      extraNanos = 1;
    }
    long length = amount * unit + micros.setScale(0, RoundingMode.HALF_UP).longValue();
    wholeDays += unit >= MICROS_PER_DAY ? sign * (length / MICROS_PER_DAY) : 0;
    return length;
  }

  private static int monthsIn(String unit) {
    return switch (unit) {
      case "month", "months", "mon", "mons" -> 1;
      case "quarter", "quarters" -> 3;
      case "year", "years", "yr", "yrs", "y" -> 12;
      case "decade", "decades", "dec", "decs" -> 120;
      case "century", "centuries", "cent", "c" -> 1200;
      case "millennium", "millenniums", "millennia", "mil", "mils" -> 12_000;
      default -> 0;
    };
  }

  private BigDecimal fractionOfUnit() {
    if (!take('.')) {
      return BigDecimal.ZERO;
    }
    int start = at;
    return BigDecimal.valueOf(number(0, MAX_FRACTION_DIGITS), at - start);
  }

  /** Reads up to {@code most} digits, or returns -1 if there are too few. */
  private long number(int least, int most) {
    int start = at;
    long sum = 0;
    while (at - start < most && isDigit(peek())) {
      sum = sum * 10 + (bytes[at++] - '0');
    }
    return at - start < least ? -1 : sum;
  }

  private void skipSpaces() {
    while (TextParser.isSpace(peek())) {
      at++;
    }
  }

  private int peek() {
    return at < end ? bytes[at] : -1;
  }

  private boolean take(int expected) {
    boolean found = at < end && bytes[at] == expected;
    at += found ? 1 : 0;
    return found;
  }

  /** The expected text is in lower case, and the text that is read may be in any. */
  private boolean take(String expected) {
    for (int i = 0; i < expected.length(); i++) {
      if (at + i >= end || Character.toLowerCase(bytes[at + i]) != expected.charAt(i)) {
        return false;
      }
    }
    at += expected.length();
    return true;
  }
}
