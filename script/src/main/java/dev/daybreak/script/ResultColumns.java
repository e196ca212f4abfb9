package dev.daybreak.script;

import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Ids;
import dev.daybreak.plan.Nodes;
import dev.daybreak.plan.Query;
import dev.daybreak.plan.Select;
import dev.daybreak.plan.SortKey;
import dev.daybreak.plan.Symbol;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** Gives a query's values another form, and keeps the order of its rows. */
final class ResultColumns {
  private ResultColumns() {}

  static Query converted(Query query, Function<Symbol, Expr> convert) {
    Select select = query.select();
    var ids = new Ids(select.nextId());
    Map<Symbol, Expr> values = new LinkedHashMap<>();
    List<Symbol> columns = new ArrayList<>();
    for (Symbol column : select.columns()) {
      Expr value = convert.apply(column);
      columns.add(value.equals(column) ? column : ids.symbol(column.name(), value.type()));
      if (!value.equals(column)) {
        values.put(columns.getLast(), value);
      }
    }
    if (values.isEmpty()) {
      return query;
    }
    return new Query(
        new Select(
            Nodes.extend(select.root(), values),
            columns,
            select.names(),
            wholeOrderOf(select),
            ids.next()),
        query.tables(),
        query.format());
  }

  /**
   * Rows that ORDER BY leaves tied keep the order of their values, and not that of their new form.
   */
  static List<SortKey> wholeOrderOf(Select select) {
    List<SortKey> order = new ArrayList<>(select.order());
    select.columns().stream()
        .distinct()
        .filter(column -> select.order().stream().noneMatch(key -> key.symbol().equals(column)))
        .forEach(column -> order.add(SortKey.ascending(column)));
    return order;
  }
}
