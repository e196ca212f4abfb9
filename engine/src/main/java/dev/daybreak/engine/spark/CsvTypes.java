package dev.daybreak.engine.spark;

import dev.daybreak.plan.Type;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.DateTimeException;
import java.time.ZoneOffset;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The types that Spark's {@code inferSchema} gives to fields of CSV. Each field has a mark, and the
 * bitwise OR of a column's marks tells its type, so the order of rows plays no part.
 */
public final class CsvTypes {
  /** The kernel of a field and the packed options. SQL can call it only in backticks. */
  public static final String MARK = "mark of a csv field";

  private static final long INT = 1;
  private static final long BIGINT = 2;
  private static final long DOUBLE = 4;
  private static final long DATE = 8;
  private static final long TIMESTAMP = 16;
  private static final long BOOLEAN = 32;
  private static final long STRING = 64;

  /** A longer whole number has the bit of its count of digits. */
  private static final long DECIMALS = -128;

  private static final int BIGINT_DIGITS = 20;
  private static final int MAX_LENGTH = 400;
  private static final Pattern REAL =
      Pattern.compile(
          "-?Inf|\\s*[-+]?(NaN|Infinity|(\\d++\\.?\\d*+|\\.\\d++)([eE][-+]?\\d++)?[dDfF]?)\\s*");
  private static final Pattern ISO_DATE = Pattern.compile("\\d{4}-\\d\\d-\\d\\d");
  private static final Pattern LIKE_TIMESTAMP =
      Pattern.compile("\\s*\\d{4}-\\d\\d?(-\\d\\d?([ T]\\d.*)?)?\\s*");

  private CsvTypes() {}

  static void define(SparkKernels kernels) {
    kernels.define(MARK, args -> markOf(args.text(0), DocumentOptions.of(args, 1)));
    kernels.define(
        "schema_of_csv",
        args -> {
          DocumentOptions options = DocumentOptions.of(args, 1);
          List<String> fields = CsvRows.fieldsOf(args.text(0), options.given());
          return IntStream.range(0, fields.size())
              .mapToObj(i -> "_c%d: %s".formatted(i, nameOf(markOf(fields.get(i), options))))
              .collect(Collectors.joining(", ", "STRUCT<", ">"));
        });
  }

  /** The marks of a column, with one more field. */
  public static long with(long marks, String field, DocumentOptions options) {
    return (marks & STRING) != 0 ? marks : marks | markOf(field, options);
  }

  static long markOf(String field, DocumentOptions options) {
    if (field.isEmpty() || field.equals(options.given().get("nullvalue"))) {
      return 0;
    }
    if (field.length() > MAX_LENGTH) {
      return STRING;
    }
    if (isWhole(field)) {
      return field.length() < 10 ? INT : markOf(new BigInteger(field));
    }
    if (REAL.matcher(field).matches()) {
      return DOUBLE;
    }
    if (field.equalsIgnoreCase("true") || field.equalsIgnoreCase("false")) {
      return BOOLEAN;
    }
    if (options.legacyPatternOf(Type.TIMESTAMPTZ) instanceof String only) {
      return digitsIn(field) > 0 && LegacyTimes.matches(only, field) ? TIMESTAMP : STRING;
    }
    if (reads(Type.DATE, field, "dateformat", ISO_DATE, options)) {
      return DATE;
    }
    return reads(Type.TIMESTAMPTZ, field, "timestampformat", LIKE_TIMESTAMP, options)
        ? TIMESTAMP
        : STRING;
  }

  private static boolean isWhole(String field) {
    int first = field.charAt(0) == '-' || field.charAt(0) == '+' ? 1 : 0;
    return first < field.length() && digitsIn(field) == field.length() - first;
  }

  private static int digitsIn(String field) {
    int count = 0;
    for (int i = 0; i < field.length(); i++) {
      count += field.charAt(i) >= '0' && field.charAt(i) <= '9' ? 1 : 0;
    }
    return count;
  }

  private static long markOf(BigInteger number) {
    if (number.bitLength() < Long.SIZE) {
      return number.bitLength() < Integer.SIZE ? INT : BIGINT;
    }
    int digits = new BigDecimal(number).precision();
    return digits <= Type.MAX_PRECISION ? 1L << digits : DOUBLE;
  }

  /** A failed parse is slow, so only a likely text is tried. */
  private static boolean reads(
      Type type, String field, String format, Pattern usual, DocumentOptions options) {
    if (options.given().containsKey(format)
        ? digitsIn(field) == 0
        : !usual.matcher(field).matches()) {
      return false;
    }
    try {
      var _ = options.parse(type, field, ZoneOffset.UTC);
      return true;
    } catch (IllegalArgumentException | ArithmeticException | DateTimeException _) {
      return false;
    }
  }

  /** The type of a column with these marks. */
  public static Type typeOf(long marks) {
    if (marks == BOOLEAN || marks == DATE) {
      return marks == DATE ? Type.DATE : Type.BOOLEAN;
    }
    if ((marks & ~DATE) == TIMESTAMP) {
      return Type.TIMESTAMPTZ;
    }
    if (marks == 0 || (marks & ~(INT | BIGINT | DOUBLE | DECIMALS)) != 0) {
      return Type.VARCHAR;
    }
    if ((marks & DOUBLE) != 0) {
      return Type.DOUBLE;
    }
    if ((marks & DECIMALS) != 0) {
      int digits = Long.SIZE - 1 - Long.numberOfLeadingZeros(marks);
      return Type.decimal((marks & BIGINT) == 0 ? digits : Math.max(digits, BIGINT_DIGITS), 0);
    }
    return marks == INT ? Type.INTEGER : Type.BIGINT;
  }

  static String nameOf(long marks) {
    Type type = typeOf(marks);
    return switch (type.kind()) {
      case INTEGER -> "INT";
      case VARCHAR -> "STRING";
      case DECIMAL -> "DECIMAL(%d,0)".formatted(type.precision());
      default -> type.kind().name();
    };
  }
}
