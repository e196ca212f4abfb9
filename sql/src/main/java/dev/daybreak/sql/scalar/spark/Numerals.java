package dev.daybreak.sql.scalar.spark;

import dev.daybreak.engine.column.Bounds;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.Type;
import java.math.BigDecimal;
import java.util.Locale;
import java.util.Map;

/** Spark's numbers as they are written, such as {@code 1L}, {@code 2.5BD} and {@code 1e3}. */
final class Numerals {
  private static final Map<String, Type> WHOLE =
      Map.of("Y", Type.TINYINT, "S", Type.SMALLINT, "L", Type.BIGINT);

  private Numerals() {}

  static Literal parse(String text) {
    String digits = text.replaceAll("[A-Za-z]{1,2}$", "");
    String suffix = text.substring(digits.length()).toUpperCase(Locale.ROOT);
    if (suffix.equals("F")
        || suffix.equals("D")
        || (suffix.isEmpty() && digits.matches(".*[eE].*"))) {
      double value = suffix.equals("F") ? Float.parseFloat(digits) : Double.parseDouble(digits);
      require(Double.isFinite(value), text);
      return new Literal.Real(suffix.equals("F") ? Type.FLOAT : Type.DOUBLE, value);
    }
    require(digits.matches("[^eE]{1,100}([eE][-+]?\\d\\d?)?"), text);
    BigDecimal value = new BigDecimal(digits);
    int bits = digits.matches("-?\\d+") ? value.unscaledValue().bitLength() : Long.SIZE;
    Type whole = WHOLE.get(suffix);
    if (whole != null) {
      require(bits < Long.SIZE && Bounds.of(whole).contains(value.longValue()), text);
      return Literal.of(whole, value.longValue());
    }
    if (suffix.isEmpty() && bits < Long.SIZE) {
      return Literal.of(bits < Integer.SIZE ? Type.INTEGER : Type.BIGINT, value.longValue());
    }
    value = value.setScale(Math.max(0, value.scale()));
    int precision = Math.max(value.precision(), value.scale());
    require(precision <= Type.MAX_PRECISION, text);
    return new Literal.Exact(Type.decimal(precision, value.scale()), value.unscaledValue());
  }

  private static void require(boolean fits, String text) {
    if (!fits) {
      throw new JobException(
          ErrorCode.OVERFLOW, "The number %.50s does not fit its type.".formatted(text));
    }
  }
}
