package dev.daybreak.storage.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.daybreak.engine.text.TextParser;
import dev.daybreak.plan.Type;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The types that could hold some texts, each without changing its value. So {@code 007} and {@code
 * +44} are no numbers, a 20-digit id is no DOUBLE, and {@code 01/02/2024} is no date.
 *
 * @param candidates a set of the flags below
 * @param digits the most before a decimal point
 * @param scale the most after it
 * @param timestamp the type that holds each date and timestamp, with its offset and its digits
 */
public record TypeGuess(int candidates, int digits, int scale, Type timestamp) {
  private static final int BOOLEAN = 1;
  private static final int BIGINT = 2;
  private static final int DOUBLE = 4;
  private static final int DECIMAL = 8;
  private static final int DATE = 16;
  private static final int TIMESTAMP = 32;
  private static final int TIME = 64;
  private static final int ANY = 127;

  /** No value has been seen. */
  public static final TypeGuess NOTHING = new TypeGuess(ANY, 0, 0);

  static final TypeGuess TEXT = new TypeGuess(0, 0, 0);

  /** For a JSON string, which may hold a date or a time, but never a number. */
  static final TypeGuess QUOTED = new TypeGuess(DATE | TIMESTAMP | TIME, 0, 0);

  /** A double keeps every decimal number of this many digits. */
  static final int DOUBLE_DIGITS = 15;

  static final int MAX_LENGTH = 400;
  private static final Pattern NUMBER =
      Pattern.compile("-?(0|[1-9]\\d*|(?=\\.\\d))(?:\\.(\\d+))?([eE][+-]?\\d{1,3})?");
  private static final Pattern NOT_FINITE = Pattern.compile("(?i)nan|-?inf(inity)?");
  private static final Pattern MOMENT = Pattern.compile("\\d{4}([-/])\\d\\d\\1\\d\\d([ Tt]\\d.*)?");
  private static final Pattern CLOCK =
      Pattern.compile("\\d\\d:\\d\\d:\\d\\d(\\.\\d+)?(Z| ?[+-]\\d\\d(:?\\d\\d)?)?");

  private TypeGuess(int candidates, int digits, int scale) {
    this(candidates, digits, scale, Type.TIMESTAMP);
  }

  /** The guess for one value. Spaces round it are ignored unless it is text. */
  public static TypeGuess of(String value) {
    String text = value.strip();
    if (text.length() > MAX_LENGTH) {
      return TEXT;
    }
    Matcher number = NUMBER.matcher(text);
    if (number.matches()) {
      return ofNumber(text, number);
    }
    Matcher moment = MOMENT.matcher(text);
    int candidates = 0;
    if (value.equalsIgnoreCase("true") || value.equalsIgnoreCase("false")) {
      candidates = BOOLEAN;
    } else if (NOT_FINITE.matcher(text).matches()) {
      candidates = DOUBLE;
    } else if (moment.matches()) {
      return ofMoment(text, moment.group(2) == null ? DATE | TIMESTAMP : TIMESTAMP);
    } else if (CLOCK.matcher(text).matches() && TextParser.holds(Type.TIME, text)) {
      candidates = TIME;
    }
    return new TypeGuess(candidates, 0, 0);
  }

  private static TypeGuess ofMoment(String text, int candidates) {
    byte[] bytes = text.getBytes(UTF_8);
    TextParser parser = new TextParser(Type.TIMESTAMP_NS);
    return parser.parse(bytes, 0, bytes.length) && parser.exact()
        ? new TypeGuess(candidates, 0, 0, parser.writtenTimestamp())
        : TEXT;
  }

  private static TypeGuess ofNumber(String text, Matcher parts) {
    boolean plain = parts.group(3) == null;
    int digits = parts.end(1) - parts.start(1);
    int scale = parts.end(2) - parts.start(2);
    boolean whole = plain && scale == 0;
    int candidates = plain ? DECIMAL : 0;
    boolean small = plain && digits + scale <= DOUBLE_DIGITS;
    candidates |= whole && (small || TextParser.holds(Type.BIGINT, text)) ? BIGINT : 0;
    candidates |= small || fitsDouble(text, whole) || isPrintedDouble(text, parts) ? DOUBLE : 0;
    return new TypeGuess(candidates, digits, scale);
  }

  /**
   * Programs print doubles as 1.234567890123456700e-25, with digits that mean nothing. But a whole
   * number with every digit given may be an id.
   */
  private static boolean isPrintedDouble(String text, Matcher parts) {
    double nearest = Math.abs(Double.parseDouble(text));
    return parts.group(2) != null
        && parts.group(3) != null
        && nearest >= Double.MIN_NORMAL
        && Double.isFinite(nearest)
        && (nearest < 1L << 53 || new BigDecimal(text).scale() < 0);
  }

  /** Whether the nearest double, printed to as many digits as the text has, gives the text. */
  private static boolean fitsDouble(String text, boolean whole) {
    double nearest = Double.parseDouble(text);
    if (Double.isInfinite(nearest) || (whole && Math.abs(nearest) >= 1L << 53)) {
      return false;
    }
    BigDecimal written = new BigDecimal(text).stripTrailingZeros();
    return BigDecimal.valueOf(nearest).compareTo(written) == 0 || roundsTo(nearest, written);
  }

  private static boolean roundsTo(double nearest, BigDecimal written) {
    var digits = new MathContext(written.precision(), RoundingMode.HALF_EVEN);
    return new BigDecimal(nearest).round(digits).compareTo(written) == 0;
  }

  /** Whether a value could have been among those from which this type was inferred. */
  static boolean isKeptBy(Type type, String value) {
    if (!of(value).allows(type)) {
      return false;
    }
    String text = value.strip();
    if (!type.equals(Type.FLOAT) || !NUMBER.matcher(text).matches()) {
      return true;
    }
    float nearest = Float.parseFloat(text);
    return Float.isFinite(nearest) && roundsTo(nearest, new BigDecimal(text).stripTrailingZeros());
  }

  public TypeGuess merge(TypeGuess other) {
    return new TypeGuess(
        candidates & other.candidates,
        Math.max(digits, other.digits),
        Math.max(scale, other.scale),
        Type.timestampOf(timestamp, other.timestamp));
  }

  /** Whether no further value can change the guess. */
  boolean settled() {
    return candidates == 0;
  }

  public boolean sawValue() {
    return candidates != ANY;
  }

  private boolean allows(Type type) {
    int flag =
        switch (type.kind()) {
          case BOOLEAN -> BOOLEAN;
          case TINYINT, SMALLINT, INTEGER, BIGINT -> BIGINT;
          case FLOAT, DOUBLE -> DOUBLE;
          case HUGEINT, DECIMAL -> DECIMAL;
          case DATE -> DATE;
          case TIMESTAMP -> TIMESTAMP;
          case TIME -> TIME;
          case INTERVAL, VARCHAR, BINARY, ARRAY, MAP, STRUCT -> 0;
        };
    return (candidates & flag) == flag;
  }

  public Type type() {
    if (!sawValue()) {
      return Type.VARCHAR;
    }
    return switch (Integer.lowestOneBit(candidates)) {
      case BOOLEAN -> Type.BOOLEAN;
      case BIGINT -> Type.BIGINT;
      case DOUBLE -> Type.DOUBLE;
      case DECIMAL ->
          digits + scale > Type.MAX_PRECISION
              ? Type.VARCHAR
              : scale == 0 ? Type.HUGEINT : Type.decimal(Type.MAX_PRECISION, scale);
      case DATE -> Type.DATE;
      case TIMESTAMP -> timestamp;
      case TIME -> Type.TIME;
      default -> Type.VARCHAR;
    };
  }
}
