package dev.daybreak.connect;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import dev.daybreak.api.Rows;
import dev.daybreak.connect.arrow.ClientRows;
import dev.daybreak.connect.arrow.DataTypes;
import dev.daybreak.plan.Field;
import dev.daybreak.plan.Type;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.spark.connect.proto.DataType;
import org.jspecify.annotations.Nullable;

/**
 * Rows that the server makes itself. A value is a string, a boolean, a long or a list of strings.
 */
record LocalRows(List<Field> fields, List<? extends List<?>> rows) {
  static final LocalRows NONE = new LocalRows(List.of(), List.of());

  static LocalRows one(String name, Type type, Object value) {
    return new LocalRows(List.of(new Field(name, type)), List.of(List.of(value)));
  }

  /** The rows of a command, such as SHOW. A type that is no boolean or integer stays text. */
  static LocalRows ofText(List<Rows.Column> columns, List<List<@Nullable String>> rows) {
    List<Field> fields =
        columns.stream()
            .map(
                column ->
                    new Field(
                        column.name(),
                        column.type().matches("BOOLEAN|INTEGER|BIGINT")
                            ? Type.of(Type.Kind.valueOf(column.type()))
                            : Type.VARCHAR))
            .toList();
    return new LocalRows(
        fields,
        rows.stream()
            .map(
                row ->
                    IntStream.range(0, fields.size())
                        .<@Nullable Object>mapToObj(
                            i ->
                                row.get(i) instanceof String text
                                    ? switch (fields.get(i).type().kind()) {
                                      case BOOLEAN -> Boolean.valueOf(text);
                                      case VARCHAR -> text;
                                      default -> Long.valueOf(text);
                                    }
                                    : null)
                        .toList())
            .toList());
  }

  DataType schema() {
    return DataTypes.of(Type.struct(fields));
  }

  ByteString arrow() {
    return ClientRows.write(
        fields,
        IntStream.range(0, fields.size())
            .mapToObj(i -> rows.stream().<@Nullable Object>map(row -> valueOf(row.get(i))).toList())
            .toList(),
        rows.size());
  }

  private static @Nullable Object valueOf(@Nullable Object value) {
    return switch (value) {
      case String text -> text.getBytes(UTF_8);
      case Boolean truth -> truth ? 1L : 0L;
      case List<?> parts -> parts.stream().<@Nullable Object>map(LocalRows::valueOf).toList();
      case null, default -> value;
    };
  }
}
