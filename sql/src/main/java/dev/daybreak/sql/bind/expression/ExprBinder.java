package dev.daybreak.sql.bind.expression;

import com.google.common.collect.Sets;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Exprs;
import dev.daybreak.plan.Function;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.NameCase;
import dev.daybreak.plan.Nodes;
import dev.daybreak.plan.Symbol;
import dev.daybreak.sql.SqlException;
import dev.daybreak.sql.bind.Context;
import dev.daybreak.sql.bind.QueryBinder;
import dev.daybreak.sql.bind.names.Column;
import dev.daybreak.sql.bind.names.Scope;
import dev.daybreak.sql.bind.names.Shapes;
import dev.daybreak.sql.bind.names.Table;
import dev.daybreak.sql.bind.select.Aggregation;
import dev.daybreak.sql.bind.select.Keys;
import dev.daybreak.sql.rewrite.NumberParameters;
import dev.daybreak.sql.scalar.Aggregates;
import dev.daybreak.sql.scalar.Coercion;
import dev.daybreak.sql.scalar.Intervals;
import dev.daybreak.sql.scalar.Literals;
import dev.daybreak.sql.scalar.Ordering;
import dev.daybreak.sql.scalar.TimeParameters;
import dev.daybreak.sql.syntax.Expression;
import dev.daybreak.sql.syntax.Expression.Aliased;
import dev.daybreak.sql.syntax.Expression.AliasedColumns;
import dev.daybreak.sql.syntax.Expression.Case;
import dev.daybreak.sql.syntax.Expression.Cast;
import dev.daybreak.sql.syntax.Expression.Constant;
import dev.daybreak.sql.syntax.Expression.EveryColumn;
import dev.daybreak.sql.syntax.Expression.Exists;
import dev.daybreak.sql.syntax.Expression.In;
import dev.daybreak.sql.syntax.Expression.LikeAny;
import dev.daybreak.sql.syntax.Expression.Member;
import dev.daybreak.sql.syntax.Expression.Name;
import dev.daybreak.sql.syntax.Expression.NamedArgument;
import dev.daybreak.sql.syntax.Expression.Null;
import dev.daybreak.sql.syntax.Expression.Numeral;
import dev.daybreak.sql.syntax.Expression.Quantified;
import dev.daybreak.sql.syntax.Expression.Row;
import dev.daybreak.sql.syntax.Expression.Star;
import dev.daybreak.sql.syntax.Expression.Subquery;
import dev.daybreak.sql.syntax.Expression.Text;
import dev.daybreak.sql.syntax.Expression.Truth;
import dev.daybreak.sql.syntax.Invocation;
import dev.daybreak.sql.syntax.Limits;
import dev.daybreak.sql.syntax.Names;
import dev.daybreak.sql.syntax.Query;
import dev.daybreak.sql.syntax.SqlText;
import dev.daybreak.sql.syntax.Syntax;
import dev.daybreak.sql.syntax.SyntaxTrees;
import dev.daybreak.sql.syntax.TypeName;
import dev.daybreak.sql.tree.Windows;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Binds the expressions of one SELECT, over the columns of its FROM. An aggregate, a window or a
 * subquery becomes a symbol, whose operator is added later.
 */
public final class ExprBinder {
  public final Aggregation aggregation;
  public final Windows windows;
  public final WindowBinder windowBinder;
  public final CallBinder calls;
  final List<Ordering> rowOrder;
  public final Shapes shapes;

  public final Context context;
  private final SqlText text;
  private final Scope scope;
  private final Memberships tests;
  private final NestedBinder nested;
  private final Map<String, Alias> aliases = new HashMap<>();

  /** An output column's value in a group, and inside an aggregate. */
  private record Alias(Expr value, Expr perRow) {}

  /** Where each column was first named outside an aggregate. */
  private final Map<Expr, Name> mentions = new HashMap<>();

  /** What a name means that is both an output's alias and a column. DuckDB has only the first. */
  public enum Aliases {
    AFTER_COLUMNS,
    BEFORE_COLUMNS,
    HIDDEN,
    /** In Spark's select list, a subquery takes a variable before an alias. */
    LATERAL,
    /** Under grouping sets, which of the two Spark's HAVING takes depends on its other terms. */
    REFUSED_BESIDE_KEYS
  }

  private Aliases aliasRule = Aliases.AFTER_COLUMNS;

  private boolean afterGrouping;
  private int columnsNamed;
  private int ownColumnsNamed;
  private int aggregateDepth;

  public ExprBinder(Context context, Scope scope) {
    this(context, scope, List.of(), new Shapes(context, scope));
  }

  /**
   * @param rowOrder for the aggregates and windows that need an order and give none
   */
  public ExprBinder(Context context, Scope scope, List<Ordering> rowOrder, Shapes shapes) {
    this.shapes = shapes;
    this.rowOrder = rowOrder;
    this.context = context;
    this.text = context.text;
    this.scope = scope;
    this.tests = new Memberships(context, this);
    this.nested = new NestedBinder(context, scope, this);
    this.aggregation = new Aggregation(context);
    this.windows = new Windows(context);
    this.windowBinder = new WindowBinder(text, windows, this);
    this.calls = new CallBinder(this, scope, tests, nested);
  }

  /** Lets later expressions use an output column by its alias, where no column has that name. */
  public void addAlias(String name, Expr value, Expr perRow) {
    aliases.put(Names.fold(name), new Alias(value, perRow));
  }

  /** From now on an alias also hides a column that is no key, outside aggregates. */
  public void endGrouping() {
    afterGrouping = aggregation.isNeeded();
  }

  /** Binds a clause in which Spark has its own rule for aliases. */
  public <T> T inSparkWith(Aliases rule, Supplier<T> clause) {
    aliasRule = context.spark ? rule : Aliases.AFTER_COLUMNS;
    T bound = clause.get();
    aliasRule = Aliases.AFTER_COLUMNS;
    return bound;
  }

  /** Binds each item of a select list. */
  public void inSelectList(List<Expression> items, Consumer<Expression> bind) {
    aliasRule = context.spark ? Aliases.LATERAL : Aliases.AFTER_COLUMNS;
    items.forEach(bind);
    aliasRule = Aliases.AFTER_COLUMNS;
  }

  private Map<String, Alias> visibleAliases() {
    return aliasRule == Aliases.HIDDEN ? Map.of() : aliases;
  }

  private boolean meansAlias(Expression node) {
    return aliasRule == Aliases.BEFORE_COLUMNS
        && aggregateDepth == 0
        && SyntaxTrees.find(node, Name.class)
            .anyMatch(name -> aliases.containsKey(Names.fold(name.toString())));
  }

  /** Whether a name has been bound to a column of this SELECT's own FROM. */
  public boolean isColumn(Name name) {
    Expr value = context.boundParts.get(name);
    return scope.matching(name).stream()
        .anyMatch(column -> column.value().equals(value) || valueOf(column).equals(value));
  }

  public boolean isOnlyAlias(Name name) {
    return aliases.containsKey(Names.fold(name.toString())) && scope.matching(name).isEmpty();
  }

  public Optional<Name> mentionOf(Symbol column) {
    return Optional.ofNullable(mentions.get(column));
  }

  public Expr bind(Expression node) {
    Expr expr = bindOperand(node);
    if (Intervals.hasMonths(expr)) {
      throw text.error(
          ErrorCode.NOT_SUPPORTED,
          node,
          "An interval with months or years cannot be kept. Add it to a date, compare it, take its parts, or cast it to VARCHAR.");
    }
    return expr;
  }

  /** Binds an expression of a place that sees single rows. */
  public Expr bindPerRow(Expression node, String place) {
    return requirePerRow(bind(node), node, place);
  }

  public Expr requirePerRow(Expr expr, Syntax node, String place) {
    if (usesAggregate(expr)) {
      throw text.error(
          ErrorCode.SYNTAX_ERROR, node, "An aggregate cannot stand in %s.".formatted(place));
    }
    return requireNoWindow(expr, node, place);
  }

  public Expr requireNoWindow(Expr expr, Syntax node, String place) {
    if (usesWindow(expr)) {
      throw text.error(
          ErrorCode.SYNTAX_ERROR,
          node,
          "A window function cannot stand in %s. Use QUALIFY or a subquery.".formatted(place));
    }
    return expr;
  }

  /** Only Spark takes one window function within another. */
  Expr bindWindowInput(Expression node) {
    Expr input = bind(node);
    return context.spark
            && context.subqueries.inputsOf(input).stream().noneMatch(windows::awaitsTies)
            && Exprs.symbols(input).stream().noneMatch(context.subqueries::isResult)
        ? input
        : requireNoWindow(input, node, "another window function");
  }

  public Expr bindCondition(Expression node) {
    return text.at(node, () -> context.dialect.condition(bind(node)));
  }

  public boolean usesAggregate(Expr expr) {
    return context.subqueries.inputsOf(expr).stream().anyMatch(aggregation::isResult);
  }

  /** Runs a step, and says whether it named a column of FROM outside an aggregate. */
  public boolean namesColumn(Runnable step) {
    int own = columnsNamed;
    int outer = context.outerColumnsNamed.size();
    step.run();
    Set<Column> named = Sets.newIdentityHashSet();
    named.addAll(context.outerColumnsNamed.subList(outer, context.outerColumnsNamed.size()));
    return columnsNamed > own
        || (!named.isEmpty() && scope.columns().stream().anyMatch(named::contains));
  }

  public boolean usesWindow(Expr expr) {
    return context.subqueries.inputsOf(expr).stream().anyMatch(windows::isResult);
  }

  /** The result may be an interval with months. */
  public Expr bindOperand(Expression node) {
    Expr value = aggregation.keys().keepingNullUntyped(bindKeyOrOperand(node));
    if (context.spark) {
      context.boundParts.put(node, value);
    }
    return value;
  }

  /** What stands for a column of FROM at this place, which in a group may be a key. */
  public Expr valueOf(Column column) {
    return seesKeys()
        ? aggregation.keys().withShape(shapes.of(column)).orElse(column.value())
        : column.value();
  }

  Scope scope() {
    return scope;
  }

  boolean seesKeys() {
    return aggregateDepth == 0 && !aggregation.keys().isEmpty();
  }

  /** A call that repeats a key is that key, whatever aliases have the names in it. */
  Expr bindKeyOrOperand(Expression node) {
    if (!(node instanceof Name || node instanceof Constant)
        && seesKeys()
        && !nested.usesParameter(node)
        && !meansAlias(node)) {
      Optional<Expr> key = text.at(node, () -> aggregation.keys().withShape(shapes.of(node)));
      if (key.isPresent()) {
        context.charge(key.get());
        return key.get();
      }
    }
    if (++context.expressionDepth > Limits.EXPRESSION_DEPTH) {
      throw text.error(ErrorCode.LIMIT_EXCEEDED, node, Limits.TOO_DEEP);
    }
    Expr expr =
        text.at(
            node,
            () -> {
              Expr parts = bindParts(node);
              context.charge(parts);
              Expr bound = TimeParameters.passedOn(parts);
              // Spark finds a key by its meaning, so substr(s, 2) is the key substring(s, 2).
              return context.spark && seesKeys() && !meansAlias(node)
                  ? aggregation
                      .keys()
                      .withValue(bound, shape -> shapes.mayBeSynonyms(shape, shapes.of(node)))
                      .orElse(bound)
                  : bound;
            });
    context.expressionDepth--;
    context.expressionsBound++;
    return expr;
  }

  List<Expr> bindAll(List<Expression> nodes) {
    return nodes.stream().map(this::bind).toList();
  }

  private Expr columnOrField(Name name) {
    Optional<Expr> parameter = nested.parameter(name);
    if (parameter.isPresent()) {
      return parameter.get();
    }
    if (context.spark
        && NameCase.same(name.toString(), "grouping__id")
        && scope.matching(name).isEmpty()) {
      return calls.invoke(Invocation.function(name.at(), "grouping_id", List.of()));
    }
    return scope.withFields(name, this::isAliasOrVariable, context.spark) instanceof Member field
        ? bind(field)
        : column(name);
  }

  private boolean isAliasOrVariable(Name name) {
    String folded = Names.fold(name.toString());
    return aliases.containsKey(folded)
        || (scope.names(true).noneMatch(column -> Names.fold(column).startsWith(folded + "."))
            && context.session.variable(folded, context).isPresent());
  }

  public Expr sortKey(Expr value) {
    return context.dialect.sortKey(value);
  }

  Expr column(Name name) {
    String folded = Names.fold(name.toString());
    Optional<Expr> alias =
        Optional.ofNullable(name.isSimple() ? visibleAliases().get(folded) : null)
            .map(this::valueOf);
    if (alias.isPresent() && meansAlias(name)) {
      return alias.get();
    }
    if (alias.isPresent()
        && afterGrouping
        && aggregateDepth == 0
        && scope.columns().stream()
            .noneMatch(
                column ->
                    NameCase.same(column.name(), folded)
                        && aggregation.keys().values().contains(column.value()))) {
      return alias.get();
    }
    context.resolving(name, scope);
    Optional<Column> own = scope.findLocal(name, text);
    if (aliasRule == Aliases.REFUSED_BESIDE_KEYS
        && aggregateDepth == 0
        && alias.isPresent()
        && own.isPresent()
        && !alias.equals(own.map(this::valueOf))) {
      throw text.error(
          ErrorCode.UNKNOWN_NAME,
          name,
          "\"%s\" is both a key and an alias, and Spark may take either. Filter in an outer query."
              .formatted(name));
    }
    ownColumnsNamed += own.isPresent() ? 1 : 0;
    Expr value =
        own.map(this::valueOf)
            .or(() -> alias)
            .or(() -> scope.find(name, text).map(this::valueOf))
            .or(
                () ->
                    folded.startsWith("current_") || folded.startsWith("local")
                        ? context.clock(folded)
                        : Optional.empty())
            .or(() -> context.session.variable(folded, context))
            .orElseThrow(
                () ->
                    text.unknown(
                        name,
                        "column",
                        name.toString(),
                        Stream.concat(
                                scope.names(!name.isSimple()), visibleAliases().keySet().stream())
                            .toList()));
    if (aggregateDepth == 0) {
      mentions.putIfAbsent(value, name);
      if (own.isPresent()) {
        columnsNamed++;
      } else if (alias.isEmpty()) {
        scope.find(name, text).ifPresent(context.outerColumnsNamed::add);
      }
    }
    return value;
  }

  private Expr valueOf(Alias alias) {
    return aggregateDepth == 0 ? alias.value : alias.perRow;
  }

  private Expr bindParts(Expression node) {
    return switch (node) {
      case Name name -> columnOrField(name);
      case Null _ -> Literals.NULL;
      case Truth truth -> Literal.of(truth.value());
      case Expression.Value constant -> constant.value();
      case Numeral number -> context.dialect.number(number.written());
      case Text string -> string(string);
      case Invocation call -> calls.call(call);
      case Cast cast when context.spark && cast.literal() -> sparkLiteral(cast);
      case Cast cast when context.spark && cast.isToMonths() ->
          context.dialect.call(
              cast.type().toString().endsWith("YEAR") ? "cast to years" : "cast to months",
              List.of(bind(cast.value())));
      case Cast cast when context.spark || !(cast.type() instanceof TypeName.Simple) ->
          context.dialect.cast(
              cast.lenient() ? Function.TRY_CAST : Function.CAST,
              bind(cast.value()),
              context.dialect.type(cast.type()));
      case Cast cast ->
          Coercion.written(
              cast.lenient() ? Function.TRY_CAST : Function.CAST,
              bindOperand(cast.value()),
              cast.type().toString());
      case Case choice ->
          context.dialect.choose(
              tests.conditions(choice),
              Nodes.concat(choice.thens(), List.of(choice.otherwise())).stream()
                  .map(this::bindOperand)
                  .toList());
      case Subquery value -> context.subqueries.scalar(subquery(value.query()));
      case Exists test -> context.subqueries.exists(subquery(test.query()).node());
      case In test -> tests.in(test);
      case Quantified test -> tests.quantified(test);
      case LikeAny test -> tests.like(test);
      case Row row ->
          calls.invoke(
              Invocation.function(
                  row.at(),
                  context.dialect.functions().contains("row") ? "row" : "struct",
                  row.items()));
      case Member member -> context.dialect.field(bind(member.owner()), member.name());
      case Expression.Lambda _ -> throw misplaced(node, "A lambda cannot stand here.");
      case Aliased _, AliasedColumns _, NamedArgument _ ->
          throw misplaced(node, "This value cannot be given a name here.");
      case Star _ -> throw misplaced(node, "A star cannot stand inside an expression.");
      case EveryColumn _ -> throw misplaced(node, "ALL cannot stand here.");
    };
  }

  SqlException misplaced(Expression node, String message) {
    return text.error(ErrorCode.SYNTAX_ERROR, node, message);
  }

  /** Unlike a cast, it is refused even with ANSI mode off. */
  private Expr sparkLiteral(Cast literal) {
    Literal value =
        Literals.constant(
            context.cast(bind(literal.value()), context.dialect.type(literal.type())), "A literal");
    if (value instanceof Literal.Null) {
      throw text.error(ErrorCode.BAD_CAST, literal, "This is no %s.".formatted(literal.type()));
    }
    return value;
  }

  private Literal string(Text written) {
    Literal string =
        written.parameter() ? TimeParameters.of(written.value()) : Literal.of(written.value());
    if (written.parameter() && NumberParameters.isDecimal(written.value())) {
      context.numberParameters.add(string);
    }
    return string;
  }

  Expr aggregate(Invocation call) {
    // Spark's way to ask for a value that is not null.
    if (!context.spark
        && call.name().equals("first")
        && call.args().size() == 2
        && call.args().getLast() instanceof Truth skip
        && skip.value()) {
      return aggregate(call.with("any_value", call.args().subList(0, 1)));
    }
    nested.requireNoParameter(call);
    aggregateDepth++;
    int named = ownColumnsNamed;
    List<Expr> args =
        call.args().stream().map(arg -> bindPerRow(arg, "another aggregate")).toList();
    List<Ordering> order =
        call.order().stream()
            .map(
                key ->
                    new Ordering(
                        sortKey(bindPerRow(key.value(), "another aggregate")),
                        key.descending(),
                        key.nullsFirst()))
            .toList();
    Expr filter =
        call.filter() == null
            ? null
            : context.flags.ofFilter(
                context.dialect.condition(bindPerRow(call.filter(), "FILTER")));
    aggregateDepth--;
    if (ownColumnsNamed == named) {
      requireNotOuter(
          Stream.of(args.stream(), order.stream().map(Ordering::value), Stream.ofNullable(filter))
              .flatMap(parts -> parts)
              .toList());
    }
    if (call.distinct()
        && !order.stream()
            .allMatch(key -> args.stream().map(this::sortKey).anyMatch(key.value()::equals))) {
      throw new JobException(
          ErrorCode.SYNTAX_ERROR,
          "With DISTINCT, an aggregate can be ordered by its arguments only.");
    }
    boolean inherits =
        order.isEmpty()
            && !args.isEmpty()
            && !call.distinct()
            && (Aggregates.seesOrder(call.name()) || WindowBinder.FUNCTIONS.contains(call.name()));
    return context.dialect.aggregate(
        call.name(),
        args,
        inherits ? rowOrder : order,
        filter,
        aggregation.accumulator(Aggregates.isDistinct(call)));
  }

  /** An aggregate that reads only an outer query's columns would aggregate that query's rows. */
  private void requireNotOuter(List<Expr> parts) {
    Set<Expr> inputs = new HashSet<>();
    parts.forEach(part -> inputs.addAll(context.subqueries.inputsOf(part)));
    if (!inputs.isEmpty()
        && scope.columns().stream().map(Column::value).noneMatch(inputs::contains)) {
      throw new JobException(
          ErrorCode.NOT_SUPPORTED,
          "An aggregate of an outer query's columns alone is not supported. Compute it in that query.");
    }
  }

  Table subquery(Query query) {
    nested.requireNoParameter(query);
    Keys keys = aggregation.keys();
    List<Column> named =
        visibleAliases().entrySet().stream()
            .filter(
                alias ->
                    aliasRule != Aliases.LATERAL
                        || !context.session.hasVariable(alias.getKey(), context))
            .map(
                alias ->
                    Column.of(alias.getKey(), keys.keepingNullUntyped(valueOf(alias.getValue()))))
            .toList();
    Scope around =
        seesKeys() ? scope.withValues(column -> keys.keepingNullUntyped(valueOf(column))) : scope;
    return context.subqueries.inside(
        () -> new QueryBinder(context).bind(query, around.withAliases(named)));
  }
}
