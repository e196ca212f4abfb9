package dev.daybreak.engine.spark;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.Type;
import java.math.BigDecimal;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A format of Spark's to_number and to_char, such as {@code S$999,990.00}. */
public final class NumberFormats {
  private static final Pattern FORMAT =
      Pattern.compile(
          "(S|MI|)(\\$?)((?:[09]{1,38}+(?:,[09]{1,38}+){0,38}+)?)((?:\\.[09]{0,38}+)?)(S|MI|PR|)");

  private final String prefix;
  private final String currency;
  private final String whole;
  private final String fraction;
  private final String suffix;
  private final Pattern written;

  private NumberFormats(String format) {
    Matcher parts =
        FORMAT.matcher(format.toUpperCase(Locale.ROOT).replace('G', ',').replace('D', '.'));
    if (!parts.matches()) {
      throw malformed(format);
    }
    prefix = part(parts, 1);
    currency = part(parts, 2);
    whole = part(parts, 3);
    fraction = part(parts, 4);
    suffix = part(parts, 5);
    if (type().precision() < 1
        || type().precision() > Type.MAX_PRECISION
        || (!prefix.isEmpty() && !suffix.isEmpty())) {
      throw malformed(format);
    }
    written =
        Pattern.compile(
            (suffix.equals("PR") ? "<?" : sign(prefix))
                + Pattern.quote(currency)
                // Spaces may stand only where digits may.
                + (whole.isEmpty() ? "()" : "([0-9,\\s]*+)")
                + (fraction.isEmpty() ? "" : "\\.?")
                + (fraction.length() < 2 ? "()" : "([0-9\\s]*+)")
                + sign(suffix));
  }

  static void define(SparkKernels kernels) {
    kernels.define("to_number", args -> args.compiled(1, NumberFormats::new).parse(args.text(0)));
    kernels.define("to_char", args -> args.compiled(1, NumberFormats::new).print(args.decimal(0)));
  }

  /** The decimal that holds the numbers of a format. */
  public static Type typeOf(String format) {
    return new NumberFormats(format).type();
  }

  private Type type() {
    int scale = Math.max(0, fraction.length() - 1);
    return Type.decimal(whole.replace(",", "").length() + scale, scale);
  }

  private BigDecimal parse(String text) {
    Matcher parts = written.matcher(text);
    Rejected.unless(
        parts.matches() && text.contains("<") == text.contains(">"),
        "the text does not match the format");
    String before = part(parts, 1).replaceAll("\\s", "");
    String after = part(parts, 2).replaceAll("\\s", "");
    Rejected.unless(after.length() <= type().scale(), "the text has too many places");
    String[] groups = before.split(",", -1);
    String[] allowed = whole.split(",", -1);
    Rejected.unless(groups.length <= allowed.length, "the text has too many commas");
    for (int i = 1; i <= allowed.length; i++) {
      int digits = i > groups.length ? 0 : groups[groups.length - i].length();
      String group = allowed[allowed.length - i];
      Rejected.unless(
          group.startsWith("0") ? digits == group.length() : digits <= group.length(),
          "the digits do not match the format");
    }
    BigDecimal value = new BigDecimal(before.replace(",", "") + "." + after);
    return text.contains("-") || text.contains("<") ? value.negate() : value;
  }

  private String print(BigDecimal value) {
    Type type = type();
    BigDecimal size = value.abs().stripTrailingZeros();
    boolean fits =
        size.signum() == 0
            || (size.scale() <= type.scale()
                && size.precision() - size.scale() <= type.wholeDigits());
    String digits =
        fits
            ? digits(size.setScale(type.scale()).toPlainString())
            : (whole.replace(',', ' ') + fraction).replaceAll("[09]", "#");
    boolean negative = value.signum() < 0;
    if (suffix.equals("PR")) {
      return negative ? signed("<", currency + digits) + ">" : currency + digits + "  ";
    }
    // A leading sign takes the place of a lone zero.
    boolean dropsZero =
        !sign(prefix, negative).isBlank() && currency.isEmpty() && !whole.startsWith("0");
    return signed(
            sign(prefix, negative),
            currency + (dropsZero ? digits.replaceFirst("^( *)0\\.", "$1 .") : digits))
        + sign(suffix, negative);
  }

  private String digits(String plain) {
    int point = plain.contains(".") ? plain.indexOf('.') : plain.length();
    char[] out = whole.toCharArray();
    int left = plain.equals("0") ? 0 : point;
    for (int at = out.length - 1; at >= 0; at--) {
      boolean pads = whole.charAt(whole.lastIndexOf(',', at - 1) + 1) == '0';
      if (out[at] == ',') {
        out[at] = left > 0 || pads ? ',' : ' ';
      } else {
        out[at] = left > 0 ? plain.charAt(--left) : pads ? '0' : ' ';
      }
    }
    return new String(out) + (fraction.equals(".") ? " " : plain.substring(point));
  }

  /** A leading sign stands next to the first digit. */
  private static String signed(String sign, String padded) {
    return " ".repeat(padded.length() - padded.stripLeading().length())
        + sign
        + padded.stripLeading();
  }

  private static String sign(String token, boolean negative) {
    return token.isEmpty() ? "" : negative ? "-" : token.equals("S") ? "+" : " ";
  }

  private static String sign(String token) {
    return switch (token) {
      case "S" -> "[-+]?";
      case "MI" -> "-?";
      case "PR" -> ">?";
      default -> "";
    };
  }

  private static String part(Matcher parts, int group) {
    return Objects.requireNonNull(parts.group(group));
  }

  private static JobException malformed(String format) {
    return new JobException(
        ErrorCode.NOT_SUPPORTED,
        "'%.100s' is no format of numbers. Write one such as S$999,990.00.".formatted(format));
  }
}
