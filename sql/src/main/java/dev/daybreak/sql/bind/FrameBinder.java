package dev.daybreak.sql.bind;

import dev.daybreak.plan.Call;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Exprs;
import dev.daybreak.plan.Field;
import dev.daybreak.plan.Node;
import dev.daybreak.plan.Nodes;
import dev.daybreak.plan.SortKey;
import dev.daybreak.plan.Symbol;
import dev.daybreak.sql.bind.expression.PythonFunctions;
import dev.daybreak.sql.bind.names.Column;
import dev.daybreak.sql.bind.names.Scope;
import dev.daybreak.sql.bind.names.Table;
import dev.daybreak.sql.scalar.Nested;
import dev.daybreak.sql.syntax.Expression;
import dev.daybreak.sql.syntax.Frames;
import dev.daybreak.sql.syntax.Origin;
import dev.daybreak.sql.syntax.Query;
import dev.daybreak.sql.syntax.Source;
import dev.daybreak.sql.syntax.SqlText;
import dev.daybreak.sql.tree.Mentions;
import dev.daybreak.sql.tree.Trees;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;

/** Binds a DataFrame, one step at a time. */
public final class FrameBinder implements Frames {
  /** Beyond so many steps, projections are fused, so that a long chain stays a shallow tree. */
  private static final int PLAIN_STEPS = 32;

  private final Context context;
  private final Scope scope;
  private int steps;

  private record Step(Table table) implements Rows {
    @Override
    public List<Field> fields() {
      return table.columns().stream()
          .map(column -> new Field(column.name(), Nested.part(column.value()).type()))
          .toList();
    }

    @Override
    public Object valueOf(int column) {
      return table.columns().get(column).value();
    }

    @Override
    public List<Key> order() {
      List<Key> keys = new ArrayList<>();
      for (SortKey key : table.order()) {
        keys.add(new Key(table.columns().size() + keys.size(), key.descending(), key.nullsFirst()));
      }
      return keys;
    }
  }

  private FrameBinder(Context context, Scope scope) {
    this.context = context;
    this.scope = scope;
  }

  static Table bind(Query.Frame frame, Scope scope, Context context) {
    var binder = new FrameBinder(context, scope);
    return ((Step) binder.bind(frame.steps().apply(binder))).table;
  }

  public static Table read(Source.Bound source, Context context) {
    Table table = ((Step) source.rows()).table;
    List<Column> all =
        Nodes.concat(
            table.columns(),
            table.order().stream().map(key -> Column.of("", key.symbol())).toList());
    context.naming.show(
        table.node(),
        source.columns().stream()
            .filter(Source.Label::shown)
            .map(label -> all.get(label.place()).value())
            .filter(Symbol.class::isInstance)
            .toList());
    return new Table(
        table.node(),
        source.columns().stream()
            .map(
                label -> {
                  Column column = all.get(label.place());
                  return new Column(
                      label.table(),
                      label.name(),
                      column.value(),
                      label.qualifiedOnly(),
                      column.beside(),
                      column.copied());
                })
            .toList(),
        table.order());
  }

  @Override
  public Rows bind(Query step) {
    Table table = new QueryBinder(context).bind(step, scope);
    return new Step(++steps > PLAIN_STEPS ? table.over(fused(table.node())) : table);
  }

  @Override
  public Rows bind(Query query, SqlText text) {
    Origin own = context.origin;
    return context.within(
        new Origin(text, own.spark(), own.namespace(), own.outside()), () -> bind(query));
  }

  @Override
  public Rows map(Rows arguments, String function, Expression description) {
    return new Step(
        new PythonFunctions(context).map(((Step) arguments).table, function, description));
  }

  @Override
  public Rows again(Rows rows) {
    Table table = ((Step) rows).table;
    Node copy = Trees.copy(table.node(), context);
    List<Symbol> before = table.node().outputs();
    UnaryOperator<Symbol> renamed = symbol -> copy.outputs().get(before.indexOf(symbol));
    return new Step(
        new Table(
            copy,
            table.columns().stream()
                .map(
                    column ->
                        column.value() instanceof Symbol symbol
                            ? column.with(renamed.apply(symbol))
                            : column)
                .toList(),
            table.order().stream().map(key -> key.on(renamed.apply(key.symbol()))).toList()));
  }

  @Override
  public Rows asStored(Rows rows) {
    return new Step(new RowsAsStored(context).of(((Step) rows).table));
  }

  @Override
  public Rows reading(Rows rows, List<Integer> columns, boolean surely) {
    Table table = ((Step) rows).table;
    return new Step(
        table.over(
            context.mentions.noted(
                table.node(),
                surely ? Mentions.Note.READ : Mentions.Note.MAYBE_READ,
                columns.stream().map(table.values()::get).toList())));
  }

  @Override
  public boolean isAggregate(String function) {
    return context.dialect.aggregates().contains(function);
  }

  private static Node fused(Node top) {
    Node node = top;
    while (node instanceof Node.Project upper
        && upper.input() instanceof Node.Project lower
        && Mentions.noteOf(lower) == null
        && onlyPassesOn(upper, lower)) {
      node =
          new Node.Project(
              lower.input(),
              upper.outputs(),
              Exprs.substitute(upper.exprs(), lower.outputs(), lower.exprs()));
    }
    return node;
  }

  /** Whether nothing that the lower one computes would be computed twice, or within a call. */
  private static boolean onlyPassesOn(Node.Project upper, Node.Project lower) {
    Set<Symbol> computed = new HashSet<>();
    for (int i = 0; i < lower.exprs().size(); i++) {
      if (!(lower.exprs().get(i) instanceof Symbol)) {
        computed.add(lower.outputs().get(i));
      }
    }
    Set<Expr> passed = new HashSet<>();
    return upper.exprs().stream()
        .allMatch(
            value ->
                value instanceof Call
                    ? Exprs.symbols(value).stream().noneMatch(computed::contains)
                    : !computed.contains(value) || passed.add(value));
  }
}
