package dev.daybreak.sql.bind.from;

import com.google.common.collect.Streams;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Node;
import dev.daybreak.plan.Nodes;
import dev.daybreak.plan.SortKey;
import dev.daybreak.plan.Symbol;
import dev.daybreak.plan.Type;
import dev.daybreak.plan.table.RowPlace;
import dev.daybreak.plan.table.StoredRows;
import dev.daybreak.sql.bind.Context;
import dev.daybreak.sql.bind.QueryBinder;
import dev.daybreak.sql.bind.names.Column;
import dev.daybreak.sql.bind.names.Scope;
import dev.daybreak.sql.bind.names.Table;
import dev.daybreak.sql.bind.names.ViewColumns;
import dev.daybreak.sql.scalar.Literals;
import dev.daybreak.sql.syntax.Expression.Name;
import dev.daybreak.sql.syntax.Query;
import dev.daybreak.sql.syntax.Statement;
import dev.daybreak.sql.syntax.ViewRows;
import dev.daybreak.sql.tree.Mentions;
import dev.daybreak.sql.tree.Trees;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** A query that WITH names. All its uses share its rows. */
public final class WithQuery {
  /** Each use scans the files itself, for just the columns and rows that it needs. */
  private static final int UNSHARED = -1;

  private final Context context;

  /** Its node gives the columns, and then the keys of the order, under symbols of its own. */
  private final Table table;

  private final int id;

  /** Whether Spark plans each use by itself. */
  private final boolean inlined;

  /**
   * @param repeated whether it may be used more than once
   */
  public WithQuery(Context context, Query.Definition item, Scope scope, boolean repeated) {
    this(
        context,
        context.ids.fresh(),
        new QueryBinder(context).bind(item.query(), scope),
        item.columns(),
        repeated,
        rows -> !draws(rows));
  }

  private static boolean draws(Node rows) {
    return Nodes.find(rows, Node.Window.class).stream()
        .flatMap(window -> window.outputs().stream())
        .anyMatch(RowPlace::namesRows);
  }

  private WithQuery(
      Context context,
      int id,
      Table given,
      List<Name> names,
      boolean repeated,
      Predicate<Node> inlines) {
    this.context = context;
    this.id = id;
    Table query = FromBinder.aliased(given, "", names, context);
    List<Expr> values =
        Nodes.concat(query.values(), query.order().stream().map(SortKey::symbol).toList());
    Node rows = context.project(query.node(), values);
    inlined = context.mentions.areIn(rows) && inlines.test(rows);
    boolean copied = repeated && !Trees.freeSymbols(rows).isEmpty();
    this.table =
        new Table(copied ? Trees.withTiesSettled(rows) : rows, query.columns(), query.order());
  }

  /** Of rows that use no outer query's columns, and have no order. */
  WithQuery(Context context, int id, Table table) {
    this.context = context;
    this.id = id;
    this.table = table;
    inlined = false;
  }

  public static WithQuery of(Statement.View view, Scope scope, Context context) {
    int id = context.ids.fresh();
    Table given = new QueryBinder(context).bind(view.query(), scope);
    Table kept =
        view.shape() instanceof Statement.Shape shape
            ? new ViewColumns(context, view, shape).keep(given)
            : given;
    return new WithQuery(
        context,
        id,
        view.caching() == Statement.Caching.NONE
            ? kept
            : kept.over(
                context.mentions.noted(
                    context.flags.stoppingAll(kept.node()), Mentions.Note.READ, kept.values())),
        view.columns(),
        true,
        _ -> view.caching() == Statement.Caching.NONE);
  }

  /** A cached view. */
  public static WithQuery of(ViewRows rows, Context context) {
    Table stored = new FromBinder(context).scan(rows.stored().table());
    context.naming.stored(rows);
    Map<Symbol, Expr> values = new LinkedHashMap<>();
    List<Column> columns = new ArrayList<>();
    List<SortKey> order = new ArrayList<>();
    for (int i = 0; i < stored.columns().size(); i++) {
      Column column = stored.columns().get(i);
      Type type = rows.stored().types().get(i);
      Expr value =
          column.value() instanceof Symbol carrier && !rows.stored().valueless().contains(i)
              ? StoredRows.retyped(carrier, type)
              : column.value();
      Symbol symbol = context.symbolLike(value);
      values.put(symbol, value);
      if (i < rows.names().size()) {
        boolean untyped = type.equals(Type.UNTYPED) || Literals.isKeywordNull(value);
        columns.add(
            Column.of(rows.names().get(i), untyped ? Literals.NULL : symbol)
                .copying(column.copied()));
      } else {
        ViewRows.Direction key = rows.order().get(order.size());
        order.add(new SortKey(symbol, key.descending(), key.nullsFirst()));
      }
    }
    return new WithQuery(
        context,
        UNSHARED,
        new Table(Nodes.extend(stored.node(), values), columns, order),
        List.of(),
        true,
        _ -> false);
  }

  Table use() {
    Node node = table.node();
    Trees.charge(node, context);
    Node rows =
        inlined
            ? context.mentions.anew(node)
            : id != UNSHARED && Trees.freeSymbols(node).isEmpty()
                ? new Node.Shared(id, node, context.symbolsLike(node.outputs()))
                : Trees.copy(node, context);
    List<Symbol> keys = rows.outputs().subList(table.columns().size(), rows.outputs().size());
    return new Table(
            rows,
            Streams.zip(
                    table.columns().stream(),
                    rows.outputs().stream(),
                    (column, symbol) ->
                        Column.of(
                                column.name(),
                                Literals.isKeywordNull(column.value()) ? Literals.NULL : symbol)
                            .copying(column.copied()))
                .toList(),
            Streams.zip(keys.stream(), table.order().stream(), (symbol, key) -> key.on(symbol))
                .toList())
        .beside(Column.tablesBeside(table.columns()));
  }
}
