package dev.daybreak.sql.bind.from;

import com.google.common.collect.Streams;
import dev.daybreak.plan.Call;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Exprs;
import dev.daybreak.plan.Function;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.Lambdas;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.NestedExprs;
import dev.daybreak.plan.Node;
import dev.daybreak.plan.Nodes;
import dev.daybreak.plan.SortKey;
import dev.daybreak.plan.Symbol;
import dev.daybreak.plan.Type;
import dev.daybreak.sql.bind.Context;
import dev.daybreak.sql.bind.expression.NestedBinder;
import dev.daybreak.sql.bind.names.Column;
import dev.daybreak.sql.bind.names.Table;
import dev.daybreak.sql.bind.subquery.Relation;
import dev.daybreak.sql.rewrite.correlation.SplitTexts;
import dev.daybreak.sql.scalar.Arguments;
import dev.daybreak.sql.scalar.Build;
import dev.daybreak.sql.scalar.Coercion;
import dev.daybreak.sql.scalar.Literals;
import dev.daybreak.sql.scalar.Nested;
import dev.daybreak.sql.syntax.Expression;
import dev.daybreak.sql.syntax.Invocation;
import dev.daybreak.sql.syntax.Limits;
import dev.daybreak.sql.syntax.Source;
import dev.daybreak.sql.tree.Trees;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The calls that make rows of a nested value: {@code unnest}, and Spark's {@code explode} with its
 * relatives.
 */
public final class Generators {
  private static final String OUTER = "_outer";
  public static final Set<String> NAMES =
      Stream.concat(
              Stream.of("unnest"),
              Stream.of("explode", "posexplode", "inline", "stack", "json_tuple")
                  .flatMap(name -> Stream.of(name, name + OUTER)))
          .collect(Collectors.toUnmodifiableSet());

  private final Context context;
  private final Arguments args;

  /** Whether a value that has no elements still gives one row, of nulls. */
  private final boolean outer;

  public Generators(Context context, Arguments args) {
    this.context = context;
    this.args = args;
    this.outer = args.function().endsWith(OUTER);
  }

  public static boolean generates(Invocation call) {
    return NAMES.contains(call.name());
  }

  /**
   * LATERAL VIEW OUTER as an inner join to the generator's outer form, which needs no pairing of
   * rows.
   */
  static Source.Join asInner(Source.Join join) {
    if (join.type() == Source.JoinType.LEFT
        && join.on() instanceof Expression.Truth always
        && always.value()
        && join.right()
            instanceof
            Source.Renamed(var at, Source.Generated(var _, var call), var alias, var names)
        && generates(call)
        && !call.name().equals("unnest")) {
      Invocation outerCall = call.with(call.name().replace(OUTER, "") + OUTER, call.args());
      return new Source.Join(
          join.at(),
          Source.JoinType.INNER,
          join.left(),
          new Source.Renamed(at, new Source.Generated(call.at(), outerCall), alias, names),
          false,
          false,
          join.seesLeft(),
          always,
          List.of());
    }
    return join;
  }

  /** A call's arguments, of which the only one may be given by its name. */
  public static List<Expression> arguments(Invocation call) {
    return call.requirePlain().args().stream()
        .map(
            arg ->
                arg instanceof Expression.NamedArgument named
                        && named.name().matches("(?i)collection|input")
                    ? named.value()
                    : arg)
        .toList();
  }

  public Table bind() {
    return switch (args.function().replace(OUTER, "")) {
      case "stack" -> inline(stacked());
      case "json_tuple" -> inline(members());
      case "inline" -> {
        args.expect(1, 1);
        yield inline(args.listOf(0, Type.Kind.STRUCT));
      }
      default -> elements();
    };
  }

  private Table elements() {
    args.expect(1, 1);
    Expr value = args.get(0);
    if (args.function().equals("unnest")) {
      return value.type().kind() == Type.Kind.STRUCT
          ? inline(NestedExprs.array(value.type(), List.of(value)))
          : rows(args.list(0), item -> List.of(Column.of("unnest", item)));
    }
    boolean ofMap = value.type().kind() == Type.Kind.MAP;
    Expr items = ofMap ? NestedExprs.entries(value) : args.list(0);
    java.util.function.Function<Expr, List<Column>> columns =
        item -> ofMap ? NestedBinder.fields(item) : List.of(Column.of("col", item));
    if (!args.function().startsWith("pos")) {
      return rows(items, columns);
    }
    return rows(
        NestedExprs.transformIndexed(
            items,
            (item, position) -> NestedExprs.entry(Coercion.to(Type.INTEGER, position), item)),
        pair ->
            Nodes.concat(
                List.of(Column.of("pos", NestedExprs.field(pair, 0))),
                columns.apply(NestedExprs.field(pair, 1))));
  }

  private Table inline(Expr structs) {
    return rows(structs, struct -> NestedBinder.fields(context.lateColumns.starred(struct)));
  }

  private Table rows(Expr array, java.util.function.Function<Expr, List<Column>> ofElement) {
    Type element = array.type().element();
    Expr source =
        !outer
            ? array
            : Lambdas.let(
                array,
                items ->
                    Build.ifElse(
                        Exprs.test(Function.GREATER, NestedExprs.length(items), Build.bigint(0)),
                        items,
                        NestedExprs.array(element, List.of(new Literal.Null(element)))));
    // The parts of a text are found as they are needed, with no array.
    Table items =
        source instanceof Call split
                && split.function() == Function.SPLIT
                && split.args().getLast() instanceof Literal.Text(var _, var separator)
                && !separator.isEmpty()
            ? parts(split.args().getFirst(), separator, context)
            : parts(source, "", context);
    List<Column> columns = ofElement.apply(items.values().getFirst());
    Relation rows = new Relation(context, items.node());
    List<Symbol> values = rows.compute(columns.stream().map(Column::value).toList());
    return new Table(
        rows.node(),
        Streams.zip(columns.stream(), values.stream(), Column::with).toList(),
        items.order());
  }

  /** The values of {@code stack(n, ...)}, as n structs. */
  private Expr stacked() {
    args.expect(2, Integer.MAX_VALUE);
    long count = args.constantWhole(0);
    if (count < 1 || count > Limits.COLUMNS) {
      throw new JobException(
          ErrorCode.INVALID_ARGUMENT, "stack makes from 1 to %d rows.".formatted(Limits.COLUMNS));
    }
    int width = Math.ceilDiv(args.size() - 1, (int) count);
    List<Expr> columns =
        IntStream.range(0, width)
            .mapToObj(
                column ->
                    Nested.array(
                        IntStream.range(0, (int) count)
                            .map(row -> 1 + row * width + column)
                            .mapToObj(i -> i < args.size() ? args.get(i) : Literals.NULL)
                            .toList(),
                        context.dialect::unify))
            .toList();
    return Nested.zipped(numbered("col", width), columns);
  }

  /** The values of {@code json_tuple(text, key, ...)}, as one struct. */
  private Expr members() {
    args.expect(2, Integer.MAX_VALUE);
    List<Expr> texts =
        args.all().stream()
            .map(arg -> context.dialect.cast(Function.CAST, arg, Type.VARCHAR))
            .toList();
    Expr struct =
        Lambdas.let(
            new Call(
                Function.TRY_SPARK,
                Nodes.concat(List.of(Literal.of("text of json_tuple")), texts),
                Type.VARCHAR),
            json ->
                NestedExprs.struct(
                    numbered("c", texts.size() - 1),
                    texts.stream()
                        .skip(1)
                        .<Expr>map(
                            key ->
                                Call.of(
                                    Function.TRY_SPARK,
                                    Type.VARCHAR,
                                    Literal.of("json_tuple"),
                                    json,
                                    key))
                        .toList()));
    return NestedExprs.array(struct.type(), List.of(struct));
  }

  private static List<String> numbered(String prefix, int count) {
    return IntStream.range(0, count).mapToObj(i -> prefix + i).toList();
  }

  private static Table parts(Expr text, String separator, Context context) {
    Relation rows = new Relation(context, Trees.ONE_ROW);
    List<Symbol> columns = rows.compute(List.of(text, SplitTexts.fingerprint(text)));
    Symbol part =
        context.ids.symbol("part", text.type().nested() ? text.type().element() : text.type());
    Symbol position = context.ids.symbol("position", Type.BIGINT);
    if (part.type().nested()) {
      context.sparkLists.pass(NestedExprs.element(text, position), part);
    }
    return new Table(
        new Node.Unnest(
            rows.node(),
            columns.getFirst(),
            separator,
            part,
            position,
            List.of(columns.getLast(), part, position)),
        List.of(Column.of("item", part)),
        List.of(SortKey.ascending(columns.getLast()), SortKey.ascending(position)));
  }
}
