package dev.daybreak.engine.text;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.daybreak.engine.column.Bounds;
import dev.daybreak.engine.column.Int128;
import dev.daybreak.engine.column.Reals;
import dev.daybreak.plan.Type;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.time.ZoneId;
import java.util.Locale;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Reads values of one type by the rules of DuckDB's CAST. Plain numbers, dates and timestamps are
 * read without allocation.
 */
public final class TextParser {
  /** Longer text is no number, which bounds the time that one value can take. */
  private static final int MAX_NUMBER_BYTES = 1100;

  private static final Pattern NUMBER =
      Pattern.compile("[+-]?+(?:\\d++\\.?+\\d*+|\\.\\d++)(?:e[+-]?+\\d{1,9}+)?+");
  private static final Pattern SEPARATOR = Pattern.compile("(?<=\\d)_(?=\\d)");
  private static final Pattern RADIX = Pattern.compile("0x[0-9a-f]{1,30}+|0b[01]{1,120}+");

  private final Type type;
  private final Bounds bounds;
  private final Int128 value = new Int128();
  private final TimeParser times = new TimeParser();
  private boolean exact;

  // What scanPlain found.
  private long digits;
  private int fractionDigits;

  public TextParser(Type type) {
    this.type = type;
    this.bounds = Bounds.of(type);
  }

  /** From now on, a timestamp is the time on the text's own clock, and not that in UTC. */
  public void dropOffsets() {
    times.dropOffsets();
  }

  /** From now on, a timestamp with no offset is in this zone, and not in UTC. */
  public void assumeZone(ZoneId zone) {
    times.assumeZone(zone);
  }

  /** From now on, a time loses the digits that its type cannot hold. */
  public void dropFinerDigits() {
    times.dropFinerDigits();
  }

  /** Returns whether the text is a value of the type. */
  public boolean parse(byte[] bytes, int start, int length) {
    exact = true;
    int from = start;
    int to = start + length;
    while (from < to && isSpace(bytes[from])) {
      from++;
    }
    while (from < to && isSpace(bytes[to - 1])) {
      to--;
    }
    return switch (type.kind()) {
      case BOOLEAN -> parseBoolean(bytes, start, length);
      case TINYINT, SMALLINT, INTEGER, BIGINT, HUGEINT, DECIMAL -> parseExact(bytes, from, to);
      case FLOAT, DOUBLE -> parseReal(bytes, from, to);
      case DATE, TIME, TIMESTAMP, INTERVAL -> {
        boolean valid = times.parse(type, bytes, from, to);
        if (type.nanos()) {
          Nanos.join(times.value(), times.extraNanos(), value);
        } else {
          value.set(times.value());
        }
        exact = times.exact();
        yield valid;
      }
      case VARCHAR, BINARY, ARRAY, MAP, STRUCT ->
          throw new IllegalStateException(type + " needs no parsing");
    };
  }

  /** Returns whether the text starts with a date. As in DuckDB's casts, anything may follow it. */
  public boolean parseLeadingDate(byte[] bytes, int start, int length) {
    boolean valid = times.parseLeadingDate(bytes, start, start + length);
    value.set(times.value());
    return valid;
  }

  /** The last value, as a column holds it; or a wide decimal's lower half. */
  public long low() {
    return value.low();
  }

  /** The upper half of the last value. */
  public long high() {
    return value.high();
  }

  /** False if the last value lost digits to rounding, or is a date whose text had a time. */
  public boolean exact() {
    return exact;
  }

  /** Whether the text is exactly a value of a type that is not text itself. */
  public static boolean holds(Type type, String text) {
    byte[] bytes = text.getBytes(UTF_8);
    TextParser parser = new TextParser(type);
    return parser.parse(bytes, 0, bytes.length) && parser.exact();
  }

  /** Why the last text, though it is a time, is no value of the type, and what to do. Or null. */
  public @Nullable String objection() {
    return times.objection();
  }

  /** The timestamp that the last text was written as, by its offset and its number of digits. */
  public Type writtenTimestamp() {
    return times.writtenTimestamp();
  }

  public static boolean isSpace(int character) {
    return character <= ' ' && (character == ' ' || (character >= '\t' && character <= '\r'));
  }

  private boolean parseBoolean(byte[] bytes, int start, int length) {
    int truth =
        switch (length > 5 ? "" : lowerCase(bytes, start, start + length)) {
          case "true", "t", "yes", "y", "1" -> 1;
          case "false", "f", "no", "n", "0" -> 0;
          default -> -1;
        };
    value.set(truth);
    return truth >= 0;
  }

  /** Reads a sign and at most 18 digits, with or without a point. */
  private boolean scanPlain(byte[] bytes, int from, int to) {
    boolean negative = from < to && bytes[from] == '-';
    int first = negative ? from + 1 : from;
    int point = -1;
    long sum = 0;
    for (int at = first; at < to; at++) {
      int digit = bytes[at] - '0';
      if (digit >= 0 && digit <= 9) {
        sum = sum * 10 + digit;
      } else if (bytes[at] == '.' && point < 0) {
        point = at;
      } else {
        return false;
      }
    }
    digits = negative ? -sum : sum;
    fractionDigits = point < 0 ? 0 : to - point - 1;
    int count = to - first - (point < 0 ? 0 : 1);
    // A nineteenth digit cannot wrap round twice, so the sign shows whether it fitted.
    return count > 0 && (count <= 18 || (count == 19 && sum >= 0 && point < 0));
  }

  private boolean parseExact(byte[] bytes, int from, int to) {
    if (scanPlain(bytes, from, to)) {
      if (fractionDigits <= type.scale()) {
        return value.set(digits).scaleUp(type.scale() - fractionDigits) && value.fits(type, bounds);
      }
      long divisor = Int128.powerOfTen(fractionDigits - type.scale());
      exact = digits % divisor == 0;
      value.set((digits + Long.signum(digits) * (divisor / 2)) / divisor);
      return value.fits(type, bounds);
    }
    if (from == to || bytes[from] > '9') {
      return false;
    }
    String text = numberText(bytes, from, to);
    if (type.integral() && RADIX.matcher(text).matches()) {
      value.set(new BigInteger(text.substring(2), text.charAt(1) == 'x' ? 16 : 2));
      return value.fits(type, bounds);
    }
    return NUMBER.matcher(text).matches() && round(new BigDecimal(text));
  }

  private boolean round(BigDecimal number) {
    long magnitude = (long) number.precision() - number.scale() + type.scale();
    if (number.signum() == 0 || magnitude < 0) {
      exact = number.signum() == 0;
      value.set(0);
      return true;
    }
    if (magnitude > Type.MAX_PRECISION) {
      return false;
    }
    BigDecimal rounded = number.setScale(type.scale(), RoundingMode.HALF_UP);
    exact = rounded.compareTo(number) == 0;
    value.set(rounded.unscaledValue());
    return value.fits(type, bounds);
  }

  private boolean parseReal(byte[] bytes, int from, int to) {
    boolean single = type.kind() == Type.Kind.FLOAT;
    double real;
    if (scanPlain(bytes, from, to)
        && Math.abs(digits) <= 1L << (single ? 24 : 53)
        && (!single || fractionDigits <= 10)) {
      // Both numbers are held exactly, so the one division rounds correctly.
      long divisor = Int128.powerOfTen(fractionDigits);
      real = single ? (float) digits / (float) divisor : (double) digits / (double) divisor;
      real = digits == 0 && bytes[from] == '-' ? -0.0 : real;
    } else {
      String text = numberText(bytes, from, to);
      switch (text) {
        case "nan", "+nan", "-nan" -> real = Double.NaN;
        case "inf", "+inf", "infinity", "+infinity" -> real = Double.POSITIVE_INFINITY;
        case "-inf", "-infinity" -> real = Double.NEGATIVE_INFINITY;
        default -> {
          if (!NUMBER.matcher(text).matches()) {
            return false;
          }
          real = single ? Float.parseFloat(text) : Double.parseDouble(text);
        }
      }
    }
    value.set(Reals.bits(real));
    return true;
  }

  private static String numberText(byte[] bytes, int from, int to) {
    String text = to - from > MAX_NUMBER_BYTES ? "" : lowerCase(bytes, from, to);
    return text.indexOf('_') < 0 ? text : SEPARATOR.matcher(text).replaceAll("");
  }

  static String lowerCase(byte[] bytes, int from, int to) {
    return new String(bytes, from, to - from, ISO_8859_1).toLowerCase(Locale.ROOT);
  }
}
