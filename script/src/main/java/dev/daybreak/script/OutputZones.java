package dev.daybreak.script;

import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Field;
import dev.daybreak.plan.Function;
import dev.daybreak.plan.Ids;
import dev.daybreak.plan.NameCase;
import dev.daybreak.plan.Nodes;
import dev.daybreak.plan.Select;
import dev.daybreak.plan.Symbol;
import dev.daybreak.plan.Type;
import dev.daybreak.plan.table.TargetTable;
import dev.daybreak.sql.bind.BuiltIns;
import dev.daybreak.sql.syntax.Origin;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * In Spark's dialect, a job whose output is a table converts between instants and local times in
 * its session's zone, as INSERT does. The planner, which makes the other casts, knows only UTC.
 */
final class OutputZones {
  private OutputZones() {}

  static Select convert(Select rows, @Nullable TargetTable table, Origin origin) {
    if (table == null || origin.spark() == null) {
      return rows;
    }
    List<Field> kept =
        table.columns().stream()
            .flatMap(
                each -> Stream.ofNullable(each.type()).map(type -> new Field(each.name(), type)))
            .toList();
    var ids = new Ids(rows.nextId());
    Map<Symbol, Expr> converted = new LinkedHashMap<>();
    List<Symbol> columns = new ArrayList<>(rows.columns());
    for (int i = 0; i < columns.size(); i++) {
      Symbol column = columns.get(i);
      Type type = typeAmong(kept, new Field(rows.names().get(i), column.type()));
      if (!type.equals(column.type())) {
        columns.set(i, ids.symbol(column.name(), type));
        converted.put(columns.get(i), BuiltIns.dialectOf(origin).cast(Function.CAST, column, type));
      }
    }
    return new Select(
        Nodes.extend(rows.root(), converted), columns, rows.names(), rows.order(), ids.next());
  }

  /** Its own type, but with its namesake's wherever the conversion needs a zone. */
  private static Type typeAmong(List<Field> kept, Field field) {
    Type own = field.type();
    Type other =
        kept.stream()
            .filter(each -> NameCase.same(each.name(), field.name()))
            .map(Field::type)
            .findFirst()
            .orElse(own);
    if (own.nested()) {
      return own.holding(
          own.children().stream().map(each -> typeAmong(other.children(), each)).toList());
    }
    return own.moment() && other.kind() == Type.Kind.TIMESTAMP && own.zoned() != other.zoned()
        ? other
        : own;
  }
}
