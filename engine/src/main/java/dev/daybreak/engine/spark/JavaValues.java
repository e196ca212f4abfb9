package dev.daybreak.engine.spark;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.daybreak.engine.column.Int128;
import dev.daybreak.engine.nested.NestedReader;
import dev.daybreak.engine.nested.NestedWriter;
import dev.daybreak.engine.text.Nanos;
import dev.daybreak.engine.text.TextWriter;
import dev.daybreak.plan.Type;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Converts between the parts of nested values and Java's objects: Boolean, Long, Float, Double,
 * BigDecimal, String, byte[], and a List for an array, a struct, a map or an entry.
 */
public final class JavaValues {
  private final Int128 number = new Int128();
  private final TextWriter text = new TextWriter();

  public static BigDecimal decimal(Type type, Int128 value) {
    return value.fitsLong()
        ? BigDecimal.valueOf(value.low(), type.scale())
        : new BigDecimal(value.toBigInteger(), type.scale());
  }

  /** A number as a column of the type holds it, rounded half up. It may not fit the type. */
  public static Int128 exact(Type type, Number value, Int128 into) {
    return value instanceof BigDecimal decimal
        ? into.set(rounded(decimal, type).unscaledValue())
        : into.set(value.longValue());
  }

  /** Fails if it is too large. An exponent such as that of 1e-999999999 is never written out. */
  static BigDecimal rounded(BigDecimal value, Type type) {
    long wholeDigits = (long) value.precision() - value.scale();
    if (value.signum() == 0 || wholeDigits < -type.scale()) {
      return BigDecimal.valueOf(0, type.scale());
    }
    BigDecimal rounded =
        wholeDigits > type.wholeDigits()
            ? value
            : value.setScale(type.scale(), RoundingMode.HALF_UP);
    if ((long) rounded.precision() - rounded.scale() > type.wholeDigits()) {
      throw new ArithmeticException("the result overflows " + type);
    }
    return rounded;
  }

  /** The reader's next part, which is neither null nor nested. */
  Object readLeaf(Type type, NestedReader reader) {
    if (type.string()) {
      text.clear();
      reader.readBytes(text);
      return type.equals(Type.BINARY) ? Arrays.copyOf(text.bytes(), text.size()) : text.toString();
    }
    return switch (type.kind()) {
      case BOOLEAN -> Boolean.valueOf(reader.readLong() != 0);
      case FLOAT -> Float.valueOf((float) reader.readReal());
      case DOUBLE -> Double.valueOf(reader.readReal());
      case DECIMAL, HUGEINT -> decimal(type, reader.readWide(number));
      default -> {
        reader.readWide(number);
        if (type.nanos()) {
          Nanos.split(number);
        }
        yield Long.valueOf(number.low());
      }
    };
  }

  public void write(Type type, @Nullable Object value, NestedWriter out) {
    if (value == null) {
      out.addNull();
    } else if (value instanceof String string) {
      write(type, string.getBytes(UTF_8), out);
    } else if (value instanceof byte[] bytes) {
      out.addBytes(bytes, 0, bytes.length);
    } else if (value instanceof List<?> parts) {
      out.open();
      for (int i = 0; i < parts.size(); i++) {
        write(type.kind() == Type.Kind.STRUCT ? type.child(i) : type.element(), parts.get(i), out);
      }
      out.close();
    } else if (value instanceof Boolean truth) {
      out.addLong(truth ? 1 : 0);
    } else if (type.floating()) {
      out.addReal(((Number) value).doubleValue());
    } else {
      exact(type, (Number) value, number);
      out.addWide(number.high(), number.low());
    }
  }
}
