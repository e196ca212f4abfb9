package dev.daybreak.script;

import dev.daybreak.plan.Field;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.Type;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Collects the rows of a listing. A value is text, a truth, a whole number or null. */
final class TextRows {
  private final List<Field> columns;
  private final List<List<Literal>> rows = new ArrayList<>();

  TextRows(List<Field> columns) {
    this.columns = columns;
  }

  static TextRows of(String... names) {
    return new TextRows(Stream.of(names).map(name -> new Field(name, Type.VARCHAR)).toList());
  }

  TextRows add(@Nullable Object... values) {
    List<Literal> row = new ArrayList<>();
    for (int i = 0; i < values.length; i++) {
      Type type = columns.get(i).type();
      row.add(
          switch (values[i]) {
            case null -> new Literal.Null(type);
            case Boolean truth -> Literal.of(truth);
            case Number whole -> Literal.of(type, whole.longValue());
            case Object text -> Literal.of(text.toString());
          });
    }
    rows.add(row);
    return this;
  }

  Bound.Listing done() {
    return new Bound.Listing(columns, List.copyOf(rows));
  }
}
