package dev.daybreak.engine.text;

import static dev.daybreak.engine.text.Civil.MICROS_PER_DAY;
import static dev.daybreak.engine.text.Civil.MICROS_PER_HOUR;
import static dev.daybreak.engine.text.Civil.MICROS_PER_MINUTE;
import static dev.daybreak.engine.text.Civil.MICROS_PER_SECOND;

import dev.daybreak.engine.column.Int128;
import dev.daybreak.plan.Type;

/** Reads dates, times, timestamps and intervals from trimmed text. */
final class TimeParser {
  private static final long INVALID = Long.MIN_VALUE;
  private static final long MAX_TIMESTAMP_DAYS = Long.MAX_VALUE / MICROS_PER_DAY - 2;

  private byte[] bytes = {};
  private int at;
  private int end;
  private long value;
  private boolean exact;

  boolean parse(Type.Kind kind, byte[] text, int from, int to) {
    bytes = text;
    at = from;
    end = to;
    exact = true;
    value =
        switch (kind) {
          case DATE, TIMESTAMP -> dateAndTime(kind);
          case TIME -> timeOfDay();
          default -> interval();
        };
    return value != INVALID && at == end;
  }

  boolean parseLeadingDate(byte[] text, int from, int to) {
    bytes = text;
    at = from;
    end = to;
    skipSpaces();
    value = date();
    return value != INVALID && !isDigit(peek());
  }

  long value() {
    return value;
  }

  boolean exact() {
    return exact;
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
    if (days != INVALID && (take(' ') || take('T'))) {
      skipSpaces();
      time = time();
    }
    if (days == INVALID || time == INVALID) {
      return INVALID;
    }
    if (kind == Type.Kind.DATE) {
      exact &= time == 0;
      return days;
    }
    return Math.abs(days) > MAX_TIMESTAMP_DAYS ? INVALID : days * MICROS_PER_DAY + time;
  }

  private long timeOfDay() {
    int start = at;
    if (date() == INVALID || !(take(' ') || take('T'))) {
      at = start;
    }
    return time();
  }

  private long date() {
    boolean negative = take('-');
    int start = at;
    long year = number(1, 7);
    exact &= at - start > 1;
    int separator = peek();
    if (year < 0 || !(take('-') || take('/') || take('\\') || take(' '))) {
      return INVALID;
    }
    long month = number(1, 2);
    long day = take(separator) ? number(1, 2) : -1;
    year = take(" (BC)") ? 1 - year : negative ? -year : year;
    return Civil.isValid(year, month, day) ? Civil.days(year, (int) month, (int) day) : INVALID;
  }

  /** A time of day. As in DuckDB, a zone offset after it is dropped. */
  private long time() {
    long micros = clock(number(1, 2));
    if (take('+') || take('-')) {
      long hours = number(2, 4);
      long minutes = take(':') ? number(2, 2) : 0;
      exact &= hours == 0 && minutes == 0;
      micros = hours < 0 || minutes < 0 ? INVALID : micros;
    } else if (!take('Z')) {
      take(" UTC");
    }
    return micros > MICROS_PER_DAY ? INVALID : micros;
  }

  /** What follows the hours in hh:mm[:ss[.ffffff]]. */
  private long clock(long hours) {
    long minutes = take(':') ? number(1, 2) : -1;
    long seconds = take(':') ? number(1, 2) : 0;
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
    while (isDigit(peek())) {
      exact &= bytes[at++] == '0';
    }
    return fraction;
  }

  /** Amounts with units from weeks down, then perhaps a clock reading. */
  private long interval() {
    long total = at == end ? INVALID : 0;
    for (int start = at; at < end; ) {
      boolean first = at == start;
      int sign = take('-') ? -1 : 1;
      long amount = number(1, 18);
      long micros =
          peek() == ':' && amount < Integer.MAX_VALUE ? clock(amount) : inUnit(amount, first);
      if (micros == INVALID || micros > Long.MAX_VALUE - Math.abs(total)) {
        return INVALID;
      }
      total += sign * micros;
      skipSpaces();
    }
    return total;
  }

  /** An amount without a unit is seconds, if it is the whole text. */
  private long inUnit(long amount, boolean first) {
    long fraction = millionths();
    skipSpaces();
    int start = at;
    while (Character.isLetter(peek())) {
      at++;
    }
    long unit =
        switch (TextParser.lowerCase(bytes, start, at)) {
          case "week", "weeks", "w" -> 7 * MICROS_PER_DAY;
          case "day", "days", "d" -> MICROS_PER_DAY;
          case "hour", "hours", "hr", "hrs", "h" -> MICROS_PER_HOUR;
          case "minute", "minutes", "min", "mins", "m" -> MICROS_PER_MINUTE;
          case "second", "seconds", "sec", "secs", "s" -> MICROS_PER_SECOND;
          case "" -> first && at == end ? MICROS_PER_SECOND : 0;
          case "millisecond", "milliseconds", "ms" -> 1000;
          case "microsecond", "microseconds", "us" -> 1;
          default -> 0;
        };
    return amount < 0 || unit == 0 || amount >= Long.MAX_VALUE / unit
        ? INVALID
        : amount * unit + fraction * unit / 1_000_000;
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

  private boolean take(String expected) {
    for (int i = 0; i < expected.length(); i++) {
      if (at + i >= end || bytes[at + i] != expected.charAt(i)) {
        return false;
      }
    }
    at += expected.length();
    return true;
  }

  private static boolean isDigit(int character) {
    return character >= '0' && character <= '9';
  }
}
