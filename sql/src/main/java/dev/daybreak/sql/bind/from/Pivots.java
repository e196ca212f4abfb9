package dev.daybreak.sql.bind.from;

import com.google.common.collect.Sets;
import com.google.common.collect.Streams;
import dev.daybreak.engine.expr.Constants;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Exprs;
import dev.daybreak.plan.Function;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.Node;
import dev.daybreak.plan.Nodes;
import dev.daybreak.plan.SortKey;
import dev.daybreak.plan.Symbol;
import dev.daybreak.plan.Type;
import dev.daybreak.sql.bind.Context;
import dev.daybreak.sql.bind.expression.ExprBinder;
import dev.daybreak.sql.bind.names.Column;
import dev.daybreak.sql.bind.names.Scope;
import dev.daybreak.sql.bind.names.SparkColumnNames;
import dev.daybreak.sql.bind.names.Table;
import dev.daybreak.sql.bind.select.SelectBinder;
import dev.daybreak.sql.bind.subquery.Relation;
import dev.daybreak.sql.scalar.Build;
import dev.daybreak.sql.scalar.Coercion;
import dev.daybreak.sql.scalar.Literals;
import dev.daybreak.sql.syntax.ColumnNames;
import dev.daybreak.sql.syntax.Expression;
import dev.daybreak.sql.syntax.Expression.Aliased;
import dev.daybreak.sql.syntax.Expression.Case;
import dev.daybreak.sql.syntax.Expression.Cast;
import dev.daybreak.sql.syntax.Expression.Constant;
import dev.daybreak.sql.syntax.Expression.Name;
import dev.daybreak.sql.syntax.Expression.Null;
import dev.daybreak.sql.syntax.Expression.Row;
import dev.daybreak.sql.syntax.Expression.Text;
import dev.daybreak.sql.syntax.Expression.Truth;
import dev.daybreak.sql.syntax.Invocation;
import dev.daybreak.sql.syntax.Language;
import dev.daybreak.sql.syntax.Names;
import dev.daybreak.sql.syntax.Parser;
import dev.daybreak.sql.syntax.Position;
import dev.daybreak.sql.syntax.Query;
import dev.daybreak.sql.syntax.Source;
import dev.daybreak.sql.syntax.Syntax;
import dev.daybreak.sql.syntax.SyntaxTrees;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** PIVOT, which is a grouping with a filter for each new column, and UNPIVOT. */
final class Pivots {
  private final Context context;

  Pivots(Context context) {
    this.context = context;
  }

  /** Groups by the columns that the clause does not name. */
  Table pivot(Table source, Source.Pivot pivot, Scope scope) {
    Table table = pivot(source, pivot, scope, false);
    // If all its aggregates are numbers, Spark gives null for an entry that has no rows, even as a
    // count.
    boolean nullIfAbsent =
        context.spark
            && table.values().reversed().stream()
                .limit(pivot.aggregates().size())
                .map(Expr::type)
                .allMatch(type -> Coercion.isNumber(type) || type.equals(Type.BOOLEAN));
    return nullIfAbsent ? pivot(source, pivot, scope, true) : table;
  }

  private Table pivot(Table source, Source.Pivot pivot, Scope scope, boolean nullIfAbsent) {
    Position at = pivot.at();
    List<Name> axes = pivot.axes();
    Set<Column> used =
        Stream.concat(axes.stream(), pivot.aggregates().stream())
            .flatMap(part -> columnsIn(part, Scope.EMPTY.nested(source.columns()), Set.of()))
            .collect(Collectors.toSet());
    List<Name> keys =
        pivot.keys() != null
            ? pivot.keys()
            : source.columns().stream()
                .filter(column -> !column.qualifiedOnly() && !used.contains(column))
                .map(
                    column ->
                        new Name(
                            at,
                            column.table().isEmpty()
                                ? List.of(column.name())
                                : List.of(column.table(), column.name())))
                .toList();
    List<Expression> items = new ArrayList<>(keys);
    for (Expression entry : pivot.entries()) {
      List<Expression> values = valuesOf(entry, axes.size());
      values.forEach(value -> requireNoColumn(value, source));
      List<Expression> tests =
          Streams.<Name, Expression, Expression>zip(
                  axes.stream(),
                  values.stream(),
                  (axis, value) ->
                      Invocation.operator(
                          at,
                          "is not distinct from",
                          context.spark
                              ? List.of(axis, typedAs(axis, value, source))
                              : List.of(asText(axis), asText(value))))
              .toList();
      Expression matches =
          tests.size() == 1 ? tests.getFirst() : Invocation.operator(at, "and", tests);
      for (Expression aggregate : pivot.aggregates()) {

        String name = nameOf(entry);
        if ((aggregate instanceof Aliased && !context.spark) || pivot.aggregates().size() > 1) {
          name +=
              "_"
                  + (context.spark && !(aggregate instanceof Aliased)
                      ? SparkColumnNames.of(
                          aggregate, new ExprBinder(context, Scope.EMPTY), source.columns())
                      : nameOf(aggregate));
        }
        context.count(1);
        Expression value = filtered(unnamed(aggregate), matches, context.spark && !nullIfAbsent);
        if (nullIfAbsent) {
          value =
              new Case(
                  at,
                  null,
                  List.of(isPresent(axes, matches, source)),
                  List.of(value),
                  new Null(at));
        }
        items.add(new Aliased(at, value, new Name(at, name)));
      }
    }
    var select =
        new Query.Block(
            at,
            false,
            List.of(),
            items,
            null,
            null,
            new Query.GroupBy(List.of(), keys, false, false),
            null,
            List.of(),
            null);
    return new SelectBinder(context, source, scope).bind(select, null);
  }

  /** Spark looks numbers up by their entry in a hash map, which never finds a bare NaN. */
  private Expression isPresent(List<Name> axes, Expression matches, Table source) {
    Name axis = axes.getFirst();
    Type type = FromBinder.column(source, axis, context.text).value().type();
    Invocation any = Invocation.function(axis.at(), "bool_or", List.of(matches));
    if (axes.size() > 1 || !(type.equals(Type.DOUBLE) || type.equals(Type.FLOAT))) {
      return any;
    }
    Expression isNaN = Invocation.function(axis.at(), "isnan", List.of(axis));
    return any.filteredBy(Invocation.operator(axis.at(), "not", List.of(isNaN)));
  }

  /**
   * The columns that a value reads, within lambdas of these parameters. To DuckDB those are columns
   * too. A definition of 0.4.0 keeps the groups that its stored columns stand for: to that release
   * a parameter, and the field of {@code parcel.kg}, were the columns of those names.
   */
  private Stream<Column> columnsIn(Syntax node, Scope scope, Set<String> parameters) {
    return switch (node) {
      case Name name when context.origin.lenient() && scope.matching(name).isEmpty() ->
          scope.matching(new Name(name.at(), name.last())).stream();
      case Name name when parameters.contains(Names.fold(name.parts().getFirst())) ->
          Stream.empty();
      case Name name ->
          scope.withFields(name, _ -> false, context.spark) instanceof Expression.Member field
              ? columnsIn(field.owner(), scope, parameters)
              : scope.matching(name).stream();
      case Aliased named -> columnsIn(named.value(), scope, parameters);
      case Expression.Lambda lambda when context.spark && !context.origin.lenient() ->
          columnsIn(
              lambda.body(),
              scope,
              Sets.union(
                  parameters,
                  lambda.parameters().stream().map(Names::fold).collect(Collectors.toSet())));
      default ->
          SyntaxTrees.children(node).stream().flatMap(part -> columnsIn(part, scope, parameters));
    };
  }

  /**
   * The value with the condition on each of its aggregates, as in {@code round(sum(x) / 2)}.
   *
   * @param skipsNulls whether first and last do, as in Spark unless all aggregates are numbers
   */
  private Expression filtered(Expression value, Expression matches, boolean skipsNulls) {
    return switch (value) {
      case Invocation call
          when skipsNulls
              && !call.args().isEmpty()
              && call.name().matches("(first|last)(_value)?") ->
          call.with(call.name(), call.args().subList(0, 1)).ignoringNulls().filteredBy(matches);
      case Invocation call when context.dialect.aggregates().contains(call.name()) ->
          call.filteredBy(matches);
      case Invocation call when context.spark -> {
        List<Expression> args = new ArrayList<>();
        for (Expression arg : call.args()) {
          args.add(filtered(arg, matches, skipsNulls));
        }
        yield call.with(call.name(), args);
      }
      case Cast cast when context.spark ->
          new Cast(
              cast.at(),
              filtered(cast.value(), matches, skipsNulls),
              cast.type(),
              cast.lenient(),
              cast.literal());
      case Case choice when context.spark ->
          new Case(
              choice.at(),
              null,
              choice.conditions().stream()
                  .map(part -> filtered(part, matches, skipsNulls))
                  .toList(),
              choice.thens().stream().map(part -> filtered(part, matches, skipsNulls)).toList(),
              filtered(choice.otherwise(), matches, skipsNulls));
      case Constant _ when context.spark -> value;
      default ->
          throw context.text.error(
              ErrorCode.SYNTAX_ERROR, value, "PIVOT takes a call of an aggregate here.");
    };
  }

  /** DuckDB compares the column and each value as text. */
  private static Expression asText(Expression value) {
    return new Cast(value.at(), value, Parser.type("VARCHAR", Language.DUCKDB), false, false);
  }

  /** Spark casts each value to its column's type. */
  private Expression typedAs(Name axis, Expression value, Table source) {
    Expr type =
        context.dialect.call(
            "typeof", List.of(FromBinder.column(source, axis, context.text).value()));
    return new Cast(
        value.at(),
        value,
        Parser.type(Literals.text(type, "A type"), Language.SPARK),
        false,
        false);
  }

  /** To DuckDB a name in the list is text, even if a column has it. */
  private void requireNoColumn(Expression value, Table source) {
    if (value instanceof Name name
        && !Scope.EMPTY.nested(source.columns()).matching(name).isEmpty()) {
      throw context.text.error(
          ErrorCode.SYNTAX_ERROR,
          value,
          "PIVOT takes a list of values, and this is a column. Text takes single quotes.");
    }
  }

  /** Gives each row once for every column in the list. */
  Table unpivot(Table source, Source.Unpivot unpivot) {
    int width = unpivot.measures().size();
    List<List<Column>> entries = new ArrayList<>();
    for (List<Name> names : unpivot.columns()) {
      if (names.size() != width) {
        throw context.text.error(
            ErrorCode.SYNTAX_ERROR,
            names.getFirst(),
            "This entry must have %d column(s).".formatted(width));
      }
      entries.add(
          names.stream().map(name -> FromBinder.column(source, name, context.text)).toList());
    }
    if (width > 1 && !context.spark) {
      throw context.text.unsupported(unpivot, "UNPIVOT into several columns of values");
    }
    List<Column> turned = entries.stream().flatMap(List::stream).toList();
    List<String> labels =
        IntStream.range(0, entries.size())
            .mapToObj(
                i ->
                    unpivot
                        .labels()
                        .get(i)
                        .map(this::nameOf)
                        .orElse(
                            (context.spark
                                    ? unpivot.columns().get(i).stream().map(Name::last)
                                    : entries.get(i).stream().map(Column::name))
                                .collect(Collectors.joining("_"))))
            .toList();
    List<Column> kept =
        source.columns().stream()
            .filter(column -> !column.qualifiedOnly() && !turned.contains(column))
            .toList();
    Relation rows = new Relation(context, source.node());
    List<List<Symbol>> measures =
        IntStream.range(0, width)
            .mapToObj(
                i ->
                    rows.compute(
                        context.dialect.unify(
                            entries.stream().map(entry -> entry.get(i).value()).toList())))
            .toList();
    List<List<Expr>> projections = new ArrayList<>();
    for (int i = 0; i < entries.size(); i++) {
      List<Expr> row = new ArrayList<>(kept.stream().map(Column::value).toList());
      row.add(Literal.of(labels.get(i)));
      for (List<Symbol> values : measures) {
        row.add(values.get(i));
      }
      if (!source.order().isEmpty()) {
        source.order().forEach(key -> row.add(key.symbol()));
        row.add(Build.bigint(i));
      }
      projections.add(row);
    }
    context.count((long) projections.size() * projections.getFirst().size());
    List<Symbol> outputs = context.symbolsLike(projections.getFirst());
    Node node = new Node.Expand(rows.node(), outputs, projections);
    if (!unpivot.includeNulls()) {
      node =
          Nodes.filter(
              node,
              List.of(
                  Exprs.connect(
                      Function.OR,
                      outputs.stream()
                          .skip(kept.size() + 1L)
                          .limit(width)
                          .map(Build::isNotNull)
                          .toList())));
    }
    List<String> names =
        Nodes.concat(
            kept.stream().map(Column::name).toList(),
            Stream.concat(Stream.of(unpivot.axis()), unpivot.measures().stream())
                .map(Name::toString)
                .toList());
    // The source's order lasts, and within each of its rows that of the list counts.
    List<SortKey> order =
        Streams.zip(
                outputs.stream().skip(names.size()),
                Nodes.concat(source.order(), List.of(SortKey.ascending(outputs.getLast())))
                    .stream(),
                (copy, key) -> key.on(copy))
            .toList();
    return new Table(node, Table.of(node, names).columns(), order)
        .beside(Column.tablesBeside(source.columns()));
  }

  private List<Expression> valuesOf(Expression entry, int count) {
    List<Expression> values = Row.itemsOf(unnamed(entry));
    if (values.size() != count) {
      throw context.text.error(
          ErrorCode.SYNTAX_ERROR, entry, "This entry must have %d value(s).".formatted(count));
    }
    return values;
  }

  private static Expression unnamed(Expression entry) {
    return entry instanceof Aliased named ? named.value() : entry;
  }

  private String nameOf(Expression entry) {
    return switch (entry) {
      case Aliased named -> named.name().last();
      case Row row -> {
        List<String> parts = row.items().stream().map(this::nameOf).toList();
        yield context.spark ? "{" + String.join(", ", parts) + "}" : String.join("_", parts);
      }
      case Text text -> text.value();

      case Truth truth -> Boolean.toString(truth.value());
      case Null _ when context.spark -> "null";
      case Expression _ when !context.spark -> ColumnNames.of(entry);
      case Name column -> column.last();
      default ->
          Constants.fold(
                      context.cast(new ExprBinder(context, Scope.EMPTY).bind(entry), Type.VARCHAR))
                  instanceof Literal.Text text
              ? text.value()
              : "null";
    };
  }
}
