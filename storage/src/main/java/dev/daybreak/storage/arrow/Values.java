package dev.daybreak.storage.arrow;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.daybreak.engine.column.Column;
import dev.daybreak.engine.column.Int128;
import dev.daybreak.engine.column.Reals;
import dev.daybreak.engine.column.StringColumn;
import dev.daybreak.engine.nested.NestedReader;
import dev.daybreak.engine.nested.NestedWriter;
import dev.daybreak.engine.text.TextWriter;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.Type;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Converts between single values and the engine's forms of them. */
public final class Values {
  private Values() {}

  public static Literal literalOf(Type type, @Nullable Object value) {
    return switch (value) {
      case null -> new Literal.Null(type);
      case Long number -> Literal.of(type, number);
      case BigInteger digits -> new Literal.Exact(type, digits);
      case Double real -> new Literal.Real(type, real);
      case byte[] bytes ->
          new Literal.Text(type, new String(bytes, type.equals(Type.BINARY) ? ISO_8859_1 : UTF_8));
      default -> {
        var writer = new NestedWriter();
        write(type, value, writer);
        yield new Literal.Nested(
            type, new String(writer.buffer().bytes(), 0, writer.buffer().size(), ISO_8859_1));
      }
    };
  }

  private static void write(Type type, @Nullable Object value, NestedWriter out) {
    switch (value) {
      case null -> out.addNull();
      case Long number -> out.addLong(number);
      case BigInteger digits when type.wide() ->
          out.addWide(digits.shiftRight(Long.SIZE).longValue(), digits.longValue());
      case BigInteger digits -> out.addLong(digits.longValue());
      case Double real -> out.addReal(real);
      case byte[] bytes -> out.addBytes(bytes, 0, bytes.length);
      default -> {
        List<?> parts = (List<?>) value;
        out.open();
        for (int i = 0; i < parts.size(); i++) {
          write(partOf(type, i), parts.get(i), out);
        }
        out.close();
      }
    }
  }

  public static @Nullable Object at(Type type, Column column, int row) {
    if (column.isNull(row)) {
      return null;
    }
    if (type.nested()) {
      return read(type, new NestedReader().at(column, row));
    }
    if (column instanceof StringColumn text) {
      return Arrays.copyOfRange(
          text.bytes(), text.starts()[row], text.starts()[row] + text.lengths()[row]);
    }
    if (type.string()) {
      var text = new TextWriter();
      text.write(type, column, row);
      return Arrays.copyOf(text.bytes(), text.size());
    }
    if (type.heldAsDecimal()) {
      return new Int128().set(column, row).toBigInteger();
    }
    return type.floating()
        ? (Object) Reals.value(Int128.low(column, row))
        : (Object) Int128.low(column, row);
  }

  private static Object read(Type type, NestedReader in) {
    if (type.nested()) {
      List<@Nullable Object> parts = new ArrayList<>();
      in.enter();
      while (in.hasNext()) {
        parts.add(in.skipNull() ? null : read(partOf(type, parts.size()), in));
      }
      in.leave();
      return parts;
    }
    if (type.string()) {
      var text = new TextWriter();
      in.readBytes(text);
      return Arrays.copyOf(text.bytes(), text.size());
    }
    if (type.heldAsDecimal()) {
      return type.wide()
          ? in.readWide(new Int128()).toBigInteger()
          : BigInteger.valueOf(in.readLong());
    }
    return type.floating() ? (Object) in.readReal() : (Object) in.readLong();
  }

  private static Type partOf(Type type, int place) {
    return type.kind() == Type.Kind.STRUCT ? type.child(place) : type.element();
  }
}
