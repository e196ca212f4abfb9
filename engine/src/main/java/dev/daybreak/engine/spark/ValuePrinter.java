package dev.daybreak.engine.spark;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.daybreak.engine.nested.NestedReader;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.IntervalFields;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.Type;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/**
 * Spark's cast to STRING. It takes a struct of the value alone, whether ANSI mode is on, and the
 * zone.
 */
final class ValuePrinter implements SparkKernels.Body {
  private final JavaValues values = new JavaValues();

  @Override
  public @Nullable String apply(Args args) {
    NestedReader reader = args.nested(0).enter();
    if (reader.isNull()) {
      return null;
    }
    StringBuilder out = new StringBuilder();
    print(args.type(0).child(0), reader, args, out);
    return out.toString();
  }

  private void print(Type type, NestedReader reader, Args args, StringBuilder out) {
    args.requireRoom(out.length());
    if (reader.skipNull()) {
      out.append("null");
    } else if (!type.nested()) {
      out.append(leaf(type, values.readLeaf(type, reader), args));
    } else {
      out.append(type.kind() == Type.Kind.ARRAY ? '[' : '{');
      reader.enter();
      for (int i = 0; reader.hasNext(); i++) {
        out.append(i > 0 ? ", " : "");
        if (type.kind() == Type.Kind.MAP) {
          print(type.key(), reader.enter(), args, out);
          print(type.value(), reader, args, out.append(" -> "));
          reader.leave();
        } else {
          print(type.child(type.kind() == Type.Kind.ARRAY ? 0 : i), reader, args, out);
        }
      }
      reader.leave();
      out.append(type.kind() == Type.Kind.ARRAY ? ']' : '}');
    }
  }

  private static String leaf(Type type, Object value, Args args) {
    return switch (type.kind()) {
      case BINARY -> text((byte[]) value);
      case DECIMAL -> args.flag(1) ? ((BigDecimal) value).toPlainString() : value.toString();
      case DATE ->
          args.size() > 3
              ? LegacyTimes.printDate(LegacyTimes.DATE, (long) value)
              : LocalDate.ofEpochDay((long) value).toString();
      case TIMESTAMP ->
          SparkTimes.print((long) value, type.zoned() ? args.zone(2) : ZoneOffset.UTC);
      case INTERVAL -> IntervalTexts.print(IntervalFields.of(type).orElseThrow(), (long) value);
      default -> value.toString();
    };
  }

  /** Spark's strings may hold any bytes, and Daybreak's only UTF-8. */
  private static String text(byte[] bytes) {
    try {
      return UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes)).toString();
    } catch (CharacterCodingException _) {
      throw new JobException(
          ErrorCode.NOT_SUPPORTED,
          "The bytes X'%s' are not UTF-8, so they cannot be a STRING. Use make_valid_utf8, try_validate_utf8 or hex."
              .formatted(
                  HexFormat.of().withUpperCase().formatHex(bytes, 0, Math.min(bytes.length, 40))));
    }
  }
}
