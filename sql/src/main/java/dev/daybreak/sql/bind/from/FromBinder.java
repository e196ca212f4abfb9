package dev.daybreak.sql.bind.from;

import com.google.common.collect.Streams;
import dev.daybreak.plan.Call;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Exprs;
import dev.daybreak.plan.Field;
import dev.daybreak.plan.Function;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.JoinKind;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.NameCase;
import dev.daybreak.plan.Node;
import dev.daybreak.plan.Nodes;
import dev.daybreak.plan.SortKey;
import dev.daybreak.plan.Symbol;
import dev.daybreak.plan.Type;
import dev.daybreak.plan.table.TableSchema;
import dev.daybreak.sql.FileTables;
import dev.daybreak.sql.bind.Context;
import dev.daybreak.sql.bind.FrameBinder;
import dev.daybreak.sql.bind.QueryBinder;
import dev.daybreak.sql.bind.expression.ExprBinder;
import dev.daybreak.sql.bind.expression.RowValues;
import dev.daybreak.sql.bind.names.Column;
import dev.daybreak.sql.bind.names.Scope;
import dev.daybreak.sql.bind.names.Table;
import dev.daybreak.sql.bind.names.TableColumn;
import dev.daybreak.sql.bind.names.UnseenColumns;
import dev.daybreak.sql.bind.subquery.Relation;
import dev.daybreak.sql.rewrite.flags.FlagDoubts;
import dev.daybreak.sql.rewrite.flags.Flags;
import dev.daybreak.sql.scalar.Dialect;
import dev.daybreak.sql.scalar.Literals;
import dev.daybreak.sql.scalar.spark.SparkTypes;
import dev.daybreak.sql.syntax.Expression;
import dev.daybreak.sql.syntax.Expression.Name;
import dev.daybreak.sql.syntax.Invocation;
import dev.daybreak.sql.syntax.Names;
import dev.daybreak.sql.syntax.Query;
import dev.daybreak.sql.syntax.Source;
import dev.daybreak.sql.syntax.Source.JoinType;
import dev.daybreak.sql.syntax.SqlText;
import dev.daybreak.sql.syntax.TableNames;
import dev.daybreak.sql.tree.Trees;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Binds a FROM clause: tables, subqueries and joins. */
public final class FromBinder {

  private final Context context;
  private final SqlText text;

  public FromBinder(Context context) {
    this.context = context;
    this.text = context.text;
  }

  /** The table under an alias, with new names for its first columns. */
  static Table aliased(Table table, String alias, List<Name> columnNames, Context context) {
    List<Column> visible =
        table.columns().stream().filter(column -> !column.qualifiedOnly()).toList();
    if (columnNames.size() > visible.size()) {
      throw context.text.error(
          ErrorCode.SYNTAX_ERROR,
          columnNames.get(visible.size()),
          "There are only %d columns to name.".formatted(visible.size()));
    }
    if (context.spark
        && !context.origin.lenient()
        && !columnNames.isEmpty()
        && columnNames.size() < visible.size()) {
      throw context.text.error(
          ErrorCode.SYNTAX_ERROR,
          columnNames.getLast(),
          "There are %d columns to name.".formatted(visible.size()));
    }
    List<String> names =
        IntStream.range(0, visible.size())
            .mapToObj(
                i -> i < columnNames.size() ? columnNames.get(i).last() : visible.get(i).name())
            .toList();
    return new Table(
        table.node(),
        Streams.zip(
                (context.spark ? names : Names.distinct(names)).stream(),
                visible.stream(),
                (name, column) ->
                    new Column(
                        alias, name, column.value(), false, column.beside(), column.copied()))
            .toList(),
        table.order());
  }

  public Table bind(Source from, Scope scope) {
    // The tree gives a comma the precedence of JOIN, but it binds less tightly.
    Deque<Source.Join> joins = new ArrayDeque<>();
    Source first = from;
    for (; first instanceof Source.Join join; first = join.left()) {
      joins.addFirst(context.dialect.equals(Dialect.DUCKDB) ? join : Generators.asInner(join));
    }
    Table done = null;
    Table item = joins.isEmpty() ? item(first, scope) : side(first, scope);
    // How many of the item's columns are of tables before a comma, which a lateral item drew in.
    int drawnIn = 0;
    for (Source.Join join : joins) {
      boolean comma = join.type() == JoinType.COMMA;
      Table before = cross(done, item);
      Table next =
          item(
              join.right(),
              (join.seesLeft() || context.origin.lenient())
                      && !(join.right() instanceof Source.Named)
                  ? scope.nested(before.columns())
                  : scope);
      Table right = next.over(context.flags.joinedTo(before.node(), next.node()));
      boolean lateral =
          !Collections.disjoint(Trees.freeSymbols(right.node()), before.node().outputs());
      if (comma && !lateral) {
        done = before;
        item = right;
        drawnIn = 0;
      } else {
        Table left = lateral ? before : item;
        drawnIn =
            comma ? left.columns().size() : drawnIn + left.columns().size() - item.columns().size();
        int apart = drawnIn;
        done = lateral ? null : done;
        Table joined = text.at(join, () -> join(left, apart, right, lateral, join, scope));
        item =
            join.type() == JoinType.RIGHT
                ? inOrder(joined, right, left)
                : inOrder(joined, left, right);
      }
    }
    return cross(done, item);
  }

  private static Table cross(@Nullable Table left, Table right) {
    return left == null
        ? right
        : inOrder(
            new Table(
                Trees.join(JoinKind.INNER, left.node(), right.node(), List.of()),
                Nodes.concat(left.columns(), right.columns())),
            left,
            right);
  }

  /** The joined rows keep the order of the side that leads, and within that the other's. */
  private static Table inOrder(Table joined, Table leading, Table other) {
    if (leading.order().isEmpty() && other.order().isEmpty()) {
      return joined;
    }
    List<Symbol> given = joined.node().outputs();
    List<SortKey> order = Nodes.concat(leading.order(), other.orderBeside(leading.node()));
    return new Table(
        joined.node(),
        joined.columns(),
        order.stream().allMatch(key -> given.contains(key.symbol())) ? order : leading.order());
  }

  /** An item that is to be joined. */
  public Table side(Source item, Scope scope) {
    Table table = item(item, scope);
    return table.over(context.flags.stoppingLists(table.node()));
  }

  private Table item(Source item, Scope scope) {
    return switch (item) {
      case Source.Named(var _, var name) ->
          aliased(inDialectsTypes(table(name, scope)), name.toString(), List.of(), context);
      // To 0.4.0, a row that is one struct was one column.
      case Source.Renamed(var _, Source.Derived rows, var alias, var columns)
          when context.origin.lenient() && rows.query() instanceof Query.Values values ->
          aliased(
              item(rows, scope),
              alias.last(),
              columns.stream().limit(values.written().getFirst().size()).toList(),
              context);
      case Source.Renamed(var _, var source, var alias, var columns) ->
          aliased(item(source, scope), alias.last(), columns, context);
      case Source.Join join -> bind(join, scope);
      case Source.Files files -> {
        String table = FileTables.nameOf(files, context.origin);
        if (!context.tables.containsKey(table)) {
          throw text.unsupported(files, "A path in this place");
        }
        yield aliased(inDialectsTypes(scan(table)), "", List.of(), context);
      }
      case Source.Bound step -> FrameBinder.read(step, context);
      case Source.Pivot pivot ->
          text.at(item, () -> new Pivots(context).pivot(item(pivot.source(), scope), pivot, scope));
      case Source.Unpivot unpivot ->
          text.at(item, () -> new Pivots(context).unpivot(item(unpivot.source(), scope), unpivot));
      case Source.Generated(var _, var call) ->
          text.at(item, () -> new TableFunctions(context).bind(call, scope));
      case Source.Derived(var _, var query) ->
          aliased(new QueryBinder(context).bind(query, scope), "", List.of(), context);
    };
  }

  /**
   * Spark's functions know only Spark's types. A file, or a view in DuckDB's dialect, has others.
   */
  private Table inDialectsTypes(Table table) {
    if (!context.spark) {
      return table;
    }
    Map<Symbol, Expr> converted = new LinkedHashMap<>();
    List<Column> columns = new ArrayList<>();
    for (Column column : table.columns()) {
      Expr value = SparkTypes.adopt(column.value());
      if (value.equals(column.value())) {
        columns.add(column);
      } else {
        Symbol symbol = context.ids.symbol(column.name(), value.type());
        converted.put(symbol, value);
        columns.add(column.with(symbol));
      }
    }
    return new Table(Nodes.extend(table.node(), converted), columns, table.order());
  }

  private Table table(Name name, Scope scope) {
    WithQuery named = scope.withQueries().get(Names.fold(name.toString()));
    if (named == null && !TableNames.isOutside(name, context.tables.keySet(), context.origin)) {
      named = scope.withQueries().get(Names.fold(TableNames.qualified(name, context.origin)));
    }
    if (named != null) {
      return text.at(name, named::use);
    }
    return scan(
        context.origin.reading(
            TableNames.resolve(
                name, context.tables.keySet(), scope.withQueries().keySet(), context.origin),
            context.tables.keySet()));
  }

  /** Takes the name that a plan gives the table. */
  Table scan(String table) {

    TableSchema schema = Objects.requireNonNull(context.tables.get(table));
    List<Field> fields = schema.columns();
    context.count(fields.size());
    List<Symbol> columns =
        fields.stream().map(field -> context.ids.symbol(field.name(), field.type())).toList();
    var scan = new Node.Scan(context.ids.fresh(), table, columns, List.of(), columns);
    context.mentions.add(scan, schema);
    var unseen = new UnseenColumns(scan, schema, context);
    Map<Symbol, Expr> computed = new LinkedHashMap<>();
    List<Column> bound = new ArrayList<>();
    for (Symbol column : columns) {
      Expr value =
          schema.valueless().contains(column.name()) ? Literals.NULL : unseen.valueOf(column);
      if (context.valuelessTypes.get(new TableColumn(table, column.name())) instanceof Type type) {
        Symbol typed = context.ids.symbol(column.name(), type);
        computed.put(typed, new Literal.Null(type));
        value = typed;
      } else if (schema.inSessionZone().contains(column.name())) {
        Symbol instant = context.ids.symbol(column.name(), Type.TIMESTAMPTZ);
        computed.put(instant, context.cast(value, instant.type()));
        value = instant;

      } else if (context.asWritten(column, schema) instanceof Call written) {
        Symbol integers = context.ids.symbol(column.name(), written.type());
        computed.put(integers, written);
        value = integers;
      }
      bound.add(Column.of(column.name(), value).copying(new TableColumn(table, column.name())));
    }
    return new Table(Nodes.extend(unseen.node(), computed), bound)
        .beside(schema.origin() == TableSchema.Origin.SAMPLED ? Set.of(table) : Set.of());
  }

  /**
   * @param apart how many of the left side's first columns stand before a comma, and so outside
   *     this join
   */
  private Table join(
      Table left, int apart, Table right, boolean lateral, Source.Join join, Scope scope) {
    JoinKind kind =
        switch (join.type()) {
          case INNER, CROSS, COMMA -> JoinKind.INNER;
          case LEFT -> JoinKind.LEFT;
          case RIGHT -> JoinKind.RIGHT;
          case FULL -> JoinKind.FULL;
          case SEMI -> JoinKind.SEMI;
          case ANTI -> JoinKind.ANTI;
        };

    if (lateral && !kind.mayCopyRight()) {
      throw text.unsupported(join, "LATERAL in a RIGHT or FULL join");
    }
    if (apart > 0 && !kind.mayCopyRight()) {
      throw text.unsupported(
          join, "A RIGHT or FULL join after a LATERAL item that follows a comma (use CROSS JOIN)");
    }
    if (join.natural() || !join.using().isEmpty()) {
      Table own = new Table(left.node(), left.columns().subList(apart, left.columns().size()));
      Table joined =
          using(kind, own, right, join.natural() ? commonNames(own, right, join) : join.using());
      return new Table(
          joined.node(), Nodes.concat(left.columns().subList(0, apart), joined.columns()));
    }
    List<Column> columns = Nodes.concat(left.columns(), right.columns());
    Expression on = join.on();
    if (on == null
        && !context.spark
        && join.type() != JoinType.CROSS
        && join.type() != JoinType.COMMA) {
      throw text.error(
          ErrorCode.SYNTAX_ERROR,
          join,
          "This join needs ON or USING. To pair all rows, write CROSS JOIN.");
    }
    ExprBinder exprs = new ExprBinder(context, scope.nested(columns));
    List<Expression> written = on == null ? List.of() : Invocation.terms(on, "and");
    boolean asOf = join.asOf();
    if (asOf && lateral) {
      throw text.unsupported(join, "An ASOF join whose right side reads the left");
    }
    List<Expr> conditions =
        written.stream()
            .flatMap(
                part ->
                    Exprs.operands(
                        Function.AND,
                        Flags.planned(
                            FlagDoubts.guardedOn(
                                kind, exprs.requirePerRow(exprs.bindCondition(part), part, "ON"))))
                        .stream())
            .filter(condition -> !condition.equals(Exprs.TRUE))
            .toList();
    return new Table(
        asOf
            ? new AsOfJoin(context).join(kind, left.node(), right.node(), conditions)
            : joinOn(kind, left.node(), right.node(), conditions),
        kind.emitsRight() ? columns : left.columns());
  }

  private Node joinOn(JoinKind kind, Node left, Node right, List<Expr> conditions) {
    return Collections.disjoint(Trees.freeSymbols(right), left.outputs())
        ? joined(kind, left, right, conditions, List.of())
        : context.laterals.add(
            kind,
            left,
            right,
            conditions,
            (rows, later) -> joined(kind, rows, right, conditions, later));
  }

  private Node joined(
      JoinKind kind, Node leftRows, Node rightRows, List<Expr> written, List<Expr> later) {
    RowValues.Added first = context.rowValues.addToSide(leftRows, written);
    RowValues.Added both = context.rowValues.addToSide(rightRows, first.values());
    Node left = first.rows();
    Node right = both.rows();
    List<Expr> conditions = both.values();
    Relation rows = new Relation(context, left);
    List<Symbol> results =
        Exprs.symbols(conditions).stream().filter(context.subqueries::isResult).toList();
    if (kind == JoinKind.INNER && !results.isEmpty()) {
      rows.join(kind, right, List.of(), later);
      rows.set(rows.node());
      rows.filter(Exprs.connect(Function.AND, conditions));
      return rows.node();
    }
    Relation other = new Relation(context, right);
    List<Symbol> ofLeft = new ArrayList<>();
    List<Symbol> ofRight = new ArrayList<>();
    for (Symbol result : results) {
      Set<Symbol> inputs = context.subqueries.inputsOf(result);
      if (Collections.disjoint(inputs, left.outputs())) {
        ofRight.add(result);
      } else if (Collections.disjoint(inputs, right.outputs())) {
        ofLeft.add(result);
      } else {
        throw new JobException(
            ErrorCode.NOT_SUPPORTED,
            "A subquery that uses both sides of a join is supported in an inner join only.");
      }
    }
    List<Expr> on = rows.withSubqueries(other.withSubqueries(conditions, ofRight), ofLeft);
    rows.join(kind, other.node(), on, later);
    return rows.node();
  }

  private List<Name> commonNames(Table left, Table right, Source.Join join) {
    List<Name> names =
        left.columns().stream()
            .filter(column -> !column.qualifiedOnly())
            // Here alone, Spark's names must agree in case.
            .filter(
                column ->
                    right.names().stream()
                        .anyMatch(
                            context.spark && !context.origin.lenient()
                                ? column.name()::equals
                                : NameCase.sameAs(column.name())))
            .map(column -> new Name(join.at(), column.name()))
            .toList();
    if (names.isEmpty() && !context.spark) {
      throw text.error(
          ErrorCode.UNKNOWN_NAME, join, "The sides of this NATURAL JOIN have no column in common.");
    }
    return names;
  }

  /** Each pair of columns becomes one, which stands where the left one did. */
  private Table using(JoinKind kind, Table left, Table right, List<Name> names) {
    Map<Column, Column> pairs = new LinkedHashMap<>();
    names.forEach(name -> pairs.put(column(left, name, text), column(right, name, text)));
    List<Expr> conditions =
        pairs.entrySet().stream()
            .map(pair -> context.equal(pair.getKey().value(), pair.getValue().value()))
            .toList();
    Relation rows = new Relation(context, joinOn(kind, left.node(), right.node(), conditions));
    List<Column> ordered = keysFirst(left, List.copyOf(pairs.keySet()));
    if (!kind.emitsRight()) {
      return new Table(rows.node(), ordered);
    }
    List<Column> columns = new ArrayList<>();
    for (Column column : Nodes.concat(ordered, keysFirst(right, List.copyOf(pairs.values())))) {
      Column partner = pairs.get(column);
      if (partner != null) {
        columns.add(
            Column.of(
                    column.name(),
                    switch (kind) {
                      case RIGHT -> partner.value();
                      case FULL ->
                          Literals.isKeywordNull(column.value())
                              ? partner.value()
                              : rows.compute(
                                      List.of(
                                          context.dialect.call(
                                              "coalesce",
                                              List.of(column.value(), partner.value()))))
                                  .getFirst();
                      default -> column.value();
                    })
                .copying(
                    kind == JoinKind.FULL
                        ? null
                        : (kind == JoinKind.RIGHT ? partner : column).copied()));
      }
      columns.add(partner != null || pairs.containsValue(column) ? column.hidden() : column);
    }
    return new Table(rows.node(), columns);
  }

  /** Only Spark moves the columns of a USING to the front. */
  private List<Column> keysFirst(Table side, List<Column> keys) {
    return context.spark
        ? Nodes.concat(
            keys, side.columns().stream().filter(column -> !keys.contains(column)).toList())
        : side.columns();
  }

  public static Column column(Table table, Name name, SqlText text) {
    return Scope.EMPTY
        .nested(table.columns())
        .findLocal(name, text)
        .orElseThrow(() -> text.unknown(name, "column", name.toString(), table.names()));
  }
}
