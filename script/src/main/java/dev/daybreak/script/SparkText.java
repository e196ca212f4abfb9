package dev.daybreak.script;

import static java.util.Objects.requireNonNullElse;

import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Function;
import dev.daybreak.plan.Ids;
import dev.daybreak.plan.Nodes;
import dev.daybreak.plan.Query;
import dev.daybreak.plan.Select;
import dev.daybreak.plan.SortKey;
import dev.daybreak.plan.Symbol;
import dev.daybreak.plan.Type;
import dev.daybreak.sql.Environment;
import dev.daybreak.sql.scalar.spark.ClientJson;
import dev.daybreak.sql.scalar.spark.SparkDialect;
import dev.daybreak.sql.syntax.SparkSettings;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Makes text of the values whose form in CSV Spark's clients would not understand. */
public final class SparkText {
  private SparkText() {}

  public static Query of(Query query, SessionState session, Environment environment) {
    SparkDialect spark = dialectOf(session, environment);
    Select select = query.select();
    var ids = new Ids(select.nextId());
    Map<Symbol, Expr> texts = new LinkedHashMap<>();
    List<Symbol> columns = new ArrayList<>();
    for (Symbol column : select.columns()) {
      Expr text = textOf(column, spark);
      columns.add(text.equals(column) ? column : ids.symbol(column.name(), Type.VARCHAR));
      if (!text.equals(column)) {
        texts.put(columns.getLast(), text);
      }
    }
    if (texts.isEmpty()) {
      return query;
    }
    return new Query(
        new Select(
            Nodes.extend(select.root(), texts),
            columns,
            select.names(),
            wholeOrderOf(select),
            ids.next()),
        query.tables(),
        query.format());
  }

  static SparkDialect dialectOf(SessionState session, Environment environment) {
    SparkSettings settings =
        requireNonNullElse(
            Settings.spark(session, environment), new SparkSettings(true, environment.zone()));
    return new SparkDialect(settings.ansi(), settings.zone());
  }

  /** Rows that ORDER BY leaves tied keep the order of their values, and not that of their text. */
  static List<SortKey> wholeOrderOf(Select select) {
    List<SortKey> order = new ArrayList<>(select.order());
    select.columns().stream()
        .distinct()
        .filter(column -> select.order().stream().noneMatch(key -> key.symbol().equals(column)))
        .forEach(column -> order.add(SortKey.ascending(column)));
    return order;
  }

  private static Expr textOf(Symbol column, SparkDialect spark) {
    Type type = column.type();
    if (type.nested()) {
      return ClientJson.of(column, spark);
    }
    return switch (type.kind()) {
      case BINARY -> spark.call("base64", List.of(column));
      case TIMESTAMP, INTERVAL -> spark.cast(Function.CAST, column, Type.VARCHAR);
      default -> column;
    };
  }
}
