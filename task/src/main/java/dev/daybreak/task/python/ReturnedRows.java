package dev.daybreak.task.python;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.daybreak.engine.column.Column;
import dev.daybreak.engine.expr.Constants;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.Type;
import dev.daybreak.storage.arrow.ArrowReader;
import dev.daybreak.storage.arrow.Values;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One frame of a function's results. Every value is checked, since operators trust their types. */
final class ReturnedRows {
  private static final int MAX_VALUES = 2 << 20;

  private final ArrowReader.Table table;
  private final List<Type> types;
  private int given;

  ReturnedRows(byte[] arrow, List<Type> types) {
    this.types = types;
    try {
      table = ArrowReader.read(arrow, MAX_VALUES);
    } catch (JobException e) {
      throw Interpreter.failure("gave what cannot be read. " + e.getMessage());
    }
    if (table.fields().size() != types.size()
        || !IntStream.range(0, types.size())
            .allMatch(i -> isHeldAs(table.fields().get(i).type(), types.get(i)))) {
      throw Interpreter.failure(
          "gave %s in place of %s."
              .formatted(table.fields().stream().map(field -> field.type()).toList(), types));
    }
  }

  private static boolean isHeldAs(Type sent, Type declared) {
    return sent.kind() == declared.kind()
        && sent.precision() == declared.precision()
        && sent.scale() == declared.scale()
        && sent.equals(Type.UNTYPED) == declared.equals(Type.UNTYPED)
        && sent.children().size() == declared.children().size()
        && IntStream.range(0, sent.children().size())
            .allMatch(i -> isHeldAs(sent.child(i), declared.child(i)));
  }

  int left() {
    return table.rows() - given;
  }

  /** The next so many rows. */
  Column[] take(int rows) {
    Column[] columns = new Column[types.size()];
    for (int i = 0; i < columns.length; i++) {
      Type type = types.get(i);
      List<Literal> values =
          table.columns().get(i).subList(given, given + rows).stream()
              .map(
                  value -> {
                    check(type, value);
                    return Values.literalOf(type, value);
                  })
              .toList();
      columns[i] = Constants.column(type, values);
    }
    given += rows;
    return columns;
  }

  private static void check(Type type, @Nullable Object value) {
    switch (value) {
      case byte[] text
          when type.equals(Type.VARCHAR)
              && !Arrays.equals(text, new String(text, UTF_8).getBytes(UTF_8)) ->
          throw Interpreter.failure("gave a string that is not UTF-8.");
      case BigInteger digits
          when digits.abs().compareTo(BigInteger.TEN.pow(type.precision())) >= 0 ->
          throw Interpreter.failure("gave a number that does not fit %s.".formatted(type));
      case List<?> parts -> {
        for (int i = 0; i < parts.size(); i++) {
          check(type.kind() == Type.Kind.STRUCT ? type.child(i) : type.element(), parts.get(i));
        }
        if (type.kind() == Type.Kind.MAP) {
          checkKeys(type.key(), parts);
        }
      }
      case null, default -> {}
    }
  }

  private static void checkKeys(Type key, List<?> entries) {
    long distinct =
        entries.stream()
            .filter(entry -> entry instanceof List<?> pair && pair.getFirst() != null)
            .map(entry -> Values.literalOf(key, ((List<?>) entry).getFirst()))
            .distinct()
            .count();
    if (distinct < entries.size()) {
      throw Interpreter.failure("gave a map with a null or repeated key.");
    }
  }
}
