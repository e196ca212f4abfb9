package dev.daybreak.sql.bind;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Exprs;
import dev.daybreak.plan.Function;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.Node;
import dev.daybreak.plan.Nodes;
import dev.daybreak.plan.Select;
import dev.daybreak.plan.SortKey;
import dev.daybreak.plan.Symbol;
import dev.daybreak.sql.bind.change.ChangeBinder;
import dev.daybreak.sql.bind.expression.ExprBinder;
import dev.daybreak.sql.bind.expression.RowValues;
import dev.daybreak.sql.bind.from.FromBinder;
import dev.daybreak.sql.bind.from.RecursiveQuery;
import dev.daybreak.sql.bind.from.WithQuery;
import dev.daybreak.sql.bind.names.Column;
import dev.daybreak.sql.bind.names.Scope;
import dev.daybreak.sql.bind.names.SparkColumnNames;
import dev.daybreak.sql.bind.names.Table;
import dev.daybreak.sql.bind.select.SelectBinder;
import dev.daybreak.sql.bind.select.SessionWindows;
import dev.daybreak.sql.bind.select.TimeWindows;
import dev.daybreak.sql.bind.subquery.Relation;
import dev.daybreak.sql.rewrite.JudgedColumns;
import dev.daybreak.sql.rewrite.NumberParameters;
import dev.daybreak.sql.rewrite.SingleUses;
import dev.daybreak.sql.rewrite.flags.FlagInlining;
import dev.daybreak.sql.scalar.Build;
import dev.daybreak.sql.scalar.Dialect;
import dev.daybreak.sql.scalar.Literals;
import dev.daybreak.sql.scalar.spark.SparkTypes;
import dev.daybreak.sql.syntax.Expression;
import dev.daybreak.sql.syntax.Names;
import dev.daybreak.sql.syntax.Query;
import dev.daybreak.sql.syntax.Query.SetOperator;
import dev.daybreak.sql.syntax.Script;
import dev.daybreak.sql.syntax.Source;
import dev.daybreak.sql.syntax.SqlText;
import dev.daybreak.sql.syntax.TableNames;
import dev.daybreak.sql.tree.Mentions;
import dev.daybreak.sql.tree.Trees;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Binds a query: a SELECT, VALUES or a set operation, with its WITH and its ORDER BY. */
public final class QueryBinder {
  private final Context context;
  private final SqlText text;

  public QueryBinder(Context context) {
    this.context = context;
    this.text = context.text;
  }

  /** Binds the query that a job runs. */
  static Select bindStatement(Script script, Context context) {
    List<Expr> checks = Session.define(script, context);
    Query query = script.query();
    return context.text.at(
        query,
        () -> {
          Table table = new QueryBinder(context).bind(query, context.session.views());
          context.outputs = table.columns();
          context.outputNaming = context.naming.forCache(table.values(), table.node());
          SparkColumnNames.requireKnown(table.names(), context);
          Relation rows = new Relation(context, table.node());
          List<Symbol> columns = rows.compute(table.values());
          rows.set(context.rowValues.addRest(rows.node()));
          if (!checks.isEmpty()) {
            rows.set(afterChecks(rows.node(), checks, context));
          }
          Trees.charge(rows.node(), context);
          requireClosed(rows.node());
          List<SortKey> order =
              script.keepsOrder() || hasOrderBy(query) ? table.order() : List.of();
          Node root =
              SingleUses.inline(
                  NumberParameters.compareAsNumbers(
                      FlagInlining.apply(rows.node(), context.flags, context),
                      order,
                      context.numberParameters,
                      context.tables,
                      context));
          var select =
              new Select(
                  JudgedColumns.apply(root, columns, context.mentions),
                  columns,
                  context.spark
                      ? Names.distinctBesideOwn(table.names())
                      : Names.distinct(table.names()),
                  order,
                  context.ids.next());
          return context.lateColumns.withScans(select, context);
        });
  }

  /**
   * Adds a branch that computes the values and gives no row. So they fail a query of no rows too.
   */
  private static Node afterChecks(Node rows, List<Expr> values, Context context) {
    Relation checks = new Relation(context, Trees.ONE_ROW);
    checks.filter(
        Exprs.connect(
            Function.OR, values.stream().map(value -> Build.isNull(Build.isNull(value))).toList()));
    List<Expr> nulls =
        rows.outputs().stream().<Expr>map(column -> new Literal.Null(column.type())).toList();
    return new Node.Union(
        List.of(Trees.copy(rows, context), context.project(checks.node(), nulls)), rows.outputs());
  }

  /** The planner would take a value that no operator gives for one that it may drop. */
  private static void requireClosed(Node root) {
    Set<Symbol> free = Trees.freeSymbols(root);
    if (!free.isEmpty()) {
      throw new JobException(
          ErrorCode.NOT_SUPPORTED,
          "The value \"%s\" cannot be computed where this query uses it. Compute it in a subquery."
              .formatted(free.iterator().next().name()));
    }
  }

  /** Whether the order is the query's own, and not that of a subquery. */
  public static boolean hasOrderBy(Query query) {
    return switch (query) {
      case Query.Ordered ordered -> !ordered.order().isEmpty();
      case Query.With with -> hasOrderBy(with.body());
      case Query.Changed _, Query.Frame _ -> true;
      case Query.Block select ->
          select.from() instanceof Source.Derived rows && rows.query() instanceof Query.Frame;
      default -> false;
    };
  }

  public Table bind(Query query, Scope scope) {
    return bind(query, null, scope);
  }

  private Table bind(Query query, Query.@Nullable Ordered tail, Scope scope) {
    context.flags.doubts.noteText(text);
    Table table = bindForm(query, tail, scope);
    Node rows = table.node();
    if (query instanceof Query.Ordered ordered && !ordered.order().isEmpty()) {
      rows =
          context.mentions.noted(
              rows, Mentions.Note.SORTED, table.order().stream().map(SortKey::symbol).toList());
    }
    return placed(table.over(rows));
  }

  /** The syntax tree lacks DISTRIBUTE BY and hints, so any column that one names may be read. */
  private Table placed(Table table) {
    Set<String> names = context.mentions.placedBy(text);
    return table.over(
        context.mentions.noted(
            table.node(),
            Mentions.Note.MAYBE_READ,
            table.columns().stream()
                .filter(column -> names.contains(Names.fold(column.name())))
                .map(Column::value)
                .toList()));
  }

  private Table bindForm(Query query, Query.@Nullable Ordered tail, Scope scope) {
    return text.at(
        query,
        () ->
            switch (query) {
              case Query.With with -> bind(with.body(), tail, declare(with, scope));
              case Query.Block select when context.spark && SessionWindows.isIn(select) -> {
                var sessions = new SessionWindows(context, select);
                yield new SelectBinder(context, sessions.addTo(from(select, scope), scope), scope)
                    .bind(sessions.overColumn(), tail);
              }
              case Query.Block select ->
                  new SelectBinder(context, from(select, scope), scope).bind(select, tail);
              case Query _ when tail != null -> {
                Table source = bind(query, scope);
                yield new SelectBinder(context, source, scope).bindOrder(tail, source.synonyms());
              }
              case Query.Ordered ordered -> bind(ordered.query(), ordered, scope);
              case Query.SetOperation operation -> setOperation(operation, scope);
              case Query.Changed changed -> ChangeBinder.bind(changed, scope, context);
              case Query.Frame frame -> FrameBinder.bind(frame, scope, context);
              case Query.Values values ->
                  context.dialect.equals(Dialect.DUCKDB)
                      ? values(values.rows(), scope)
                      : orderedValues(
                          context.origin.lenient() ? values.written() : values.rows(), scope);
            });
  }

  private Table from(Query.Block select, Scope scope) {
    Table source =
        select.from() == null
            ? new Table(Trees.ONE_ROW, List.of())
            : placed(new FromBinder(context).bind(select.from(), scope));
    return context.spark ? new TimeWindows(context).addTo(source, select, scope) : source;
  }

  private Scope declare(Query.With with, Scope scope) {
    Scope declared = scope;
    for (Query.Definition item : TableNames.items(with, text)) {
      boolean repeated = TableNames.timesRead(with, item.name()) > 1;
      boolean recurs = with.recursive() && TableNames.timesRead(item.query(), item.name()) > 0;
      declared =
          declared.with(
              item.name(),
              recurs
                  ? new RecursiveQuery(context, item).bind(declared)
                  : new WithQuery(context, item, declared, repeated));
    }
    return declared;
  }

  private Table setOperation(Query.SetOperation last, Scope scope) {
    // Binding recurses for each, and each is at least a union over a projection.
    Trees.requireDepth(2 * operationsInChain(last));
    SetOperations sets = new SetOperations(context);
    Deque<Query.SetOperation> links = links(last);
    List<Table> inputs = new ArrayList<>(List.of(bind(links.getFirst().left(), scope)));
    for (Query.SetOperation link : links) {
      if (link.byName()) {
        Table left =
            inputs.size() == 1
                ? inputs.getFirst()
                : sets.combine(SetOperator.UNION, last.all(), inputs);
        inputs = new ArrayList<>(sets.alignedByName(List.of(left, bind(link.right(), scope))));
      } else {
        inputs.add(bind(link.right(), scope));
      }
    }
    return sets.combine(last.operator(), last.all(), inputs);
  }

  private static int operationsInChain(Query last) {
    int count = 0;
    for (Query left = last;
        left instanceof Query.SetOperation operation;
        left = links(operation).getFirst().left()) {
      count++;
    }
    return count;
  }

  /** A chain of UNIONs of one kind is one operation. Its links are in written order. */
  private static Deque<Query.SetOperation> links(Query.SetOperation last) {
    Deque<Query.SetOperation> links = new ArrayDeque<>(List.of(last));
    while (last.operator() == SetOperator.UNION
        && links.getFirst().left() instanceof Query.SetOperation left
        && left.operator() == SetOperator.UNION
        && left.all() == last.all()) {
      links.addFirst(left);
    }
    return links;
  }

  public Table values(List<List<Expression>> rowNodes, Scope scope) {
    ExprBinder exprs = new ExprBinder(context, scope.nested(List.of()));
    int width = rowNodes.getFirst().size();
    List<List<Expr>> rows = new ArrayList<>();
    for (List<Expression> row : rowNodes) {
      rows.add(row.stream().map(value -> exprs.bindPerRow(value, "VALUES")).toList());
      if (rows.getLast().size() != width) {
        throw text.error(
            ErrorCode.TYPE_MISMATCH,
            row.getFirst(),
            "This row must have %d values, as the first has.".formatted(width));
      }
    }
    return values(rows);
  }

  public Table values(List<List<Expr>> rows) {
    int width = rows.getFirst().size();
    List<List<Expr>> typed =
        IntStream.range(0, width)
            .mapToObj(i -> context.unify(rows.stream().map(row -> row.get(i)).toList(), false))
            .toList();
    for (int i = 0; context.spark && !context.origin.lenient() && i < width; i++) {
      for (List<Expr> row : rows) {
        SparkTypes.requireSameTexts(row.get(i), typed.get(i).getFirst().type());
      }
    }
    List<List<Expr>> typedRows =
        IntStream.range(0, rows.size())
            .mapToObj(i -> typed.stream().map(column -> column.get(i)).toList())
            .toList();
    List<Symbol> columns =
        IntStream.range(0, width)
            .mapToObj(i -> context.ids.symbol("col" + i, typed.get(i).getFirst().type()))
            .toList();
    IntStream.range(0, width)
        .forEach(i -> context.sparkLists.pass(rows.getFirst().get(i), columns.get(i)));
    List<String> names = columns.stream().map(Symbol::name).toList();
    if (rows.stream()
        .anyMatch(
            row -> !Exprs.symbols(row).isEmpty() || row.stream().anyMatch(RowValues::areIn))) {
      return Table.of(
          new Node.Union(typedRows.stream().map(this::computedRow).toList(), columns), names);
    }
    List<List<Literal>> literals =
        typedRows.stream()
            .map(
                row ->
                    row.stream()
                        .map(
                            value ->
                                context.naming.folded(
                                    value, Literals.constant(value, "A value in VALUES")))
                        .toList())
            .toList();
    return new Table(
        new Node.Values(columns, literals),
        IntStream.range(0, width)
            .mapToObj(
                i ->
                    Column.of(
                        names.get(i),
                        rows.stream().allMatch(row -> Literals.isUntypedNull(row.get(i)))
                            ? Literals.NULL
                            : columns.get(i)))
            .toList());
  }

  /** As {@link #values}, in the order in which the rows are written. */
  Table orderedValues(List<List<Expression>> rows, Scope scope) {
    if (rows.stream().map(List::size).distinct().count() > 1 || rows.size() == 1) {
      return values(rows, scope);
    }
    Table numbered =
        values(
            IntStream.range(0, rows.size())
                .mapToObj(
                    i ->
                        Nodes.concat(
                            rows.get(i),
                            List.of(
                                new Expression.Numeral(
                                    rows.get(i).getFirst().at(), Integer.toString(i)))))
                .toList(),
            scope);
    return new Table(
        numbered.node(),
        numbered.columns().subList(0, rows.getFirst().size()),
        List.of(SortKey.ascending(numbered.node().outputs().getLast())));
  }

  private Node computedRow(List<Expr> typed) {
    Relation row = new Relation(context, Trees.ONE_ROW);
    List<Expr> values = row.withSubqueries(typed);
    return new Node.Project(row.node(), context.symbolsLike(typed), values);
  }
}
