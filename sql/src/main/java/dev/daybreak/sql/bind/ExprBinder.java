package dev.daybreak.sql.bind;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Streams;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Exprs;
import dev.daybreak.plan.Function;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.Nodes;
import dev.daybreak.plan.Symbol;
import dev.daybreak.plan.Type;
import dev.daybreak.sql.scalar.Aggregates;
import dev.daybreak.sql.scalar.Build;
import dev.daybreak.sql.scalar.Coercion;
import dev.daybreak.sql.scalar.Comparisons;
import dev.daybreak.sql.scalar.Functions;
import dev.daybreak.sql.scalar.Intervals;
import dev.daybreak.sql.scalar.Literals;
import dev.daybreak.sql.scalar.Ordering;
import dev.daybreak.sql.scalar.TimeFunctions;
import dev.daybreak.sql.syntax.Invocation;
import dev.daybreak.sql.syntax.Limits;
import dev.daybreak.sql.syntax.Names;
import dev.daybreak.sql.syntax.OrderItem;
import dev.daybreak.sql.syntax.SqlText;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlFunction;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlLiteral;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.fun.SqlCase;
import org.apache.calcite.sql.fun.SqlQuantifyOperator;

/**
 * Binds the expressions of one SELECT, over the columns of its FROM. An aggregate, a window or a
 * subquery becomes a symbol, whose operator is added later.
 */
final class ExprBinder {
  private static final Set<String> TAKE_MONTHS = Set.of("+", "-", "*", "date_add");
  private static final Set<String> SPECIAL_FUNCTIONS =
      Set.of("cast", "try_cast", "grouping", "grouping_id");
  private static final Map<SqlKind, Function> COMPARISONS =
      Map.of(
          SqlKind.EQUALS,
          Function.EQUAL,
          SqlKind.NOT_EQUALS,
          Function.NOT_EQUAL,
          SqlKind.LESS_THAN,
          Function.LESS,
          SqlKind.LESS_THAN_OR_EQUAL,
          Function.LESS_EQUAL,
          SqlKind.GREATER_THAN,
          Function.GREATER,
          SqlKind.GREATER_THAN_OR_EQUAL,
          Function.GREATER_EQUAL);

  final Aggregation aggregation;
  final Windows windows;
  final WindowBinder windowBinder;
  final List<Ordering> rowOrder;

  private final Context context;
  private final SqlText text;
  private final Scope scope;
  private final Map<String, Expr> aliases = new HashMap<>();

  /** Where each column was first named outside an aggregate. */
  private final Map<Expr, SqlIdentifier> mentions = new HashMap<>();

  private boolean afterGrouping;
  private int aggregateDepth;
  private int depth;

  ExprBinder(Context context, Scope scope) {
    this(context, scope, List.of());
  }

  /**
   * @param rowOrder for the aggregates and windows that need an order and give none
   */
  ExprBinder(Context context, Scope scope, List<Ordering> rowOrder) {
    this.rowOrder = rowOrder;
    this.context = context;
    this.text = context.text;
    this.scope = scope;
    this.aggregation = new Aggregation(context);
    this.windows = new Windows(context);
    this.windowBinder = new WindowBinder(text, windows, this);
  }

  /** Lets later expressions use an output column by its alias, where no column has that name. */
  void addAlias(String name, Expr value) {
    aliases.put(Names.fold(name), value);
  }

  /** From now on an alias also hides a column that is no key, outside aggregates. */
  void endGrouping() {
    afterGrouping = aggregation.isNeeded();
  }

  Optional<SqlIdentifier> mentionOf(Symbol column) {
    return Optional.ofNullable(mentions.get(column));
  }

  Expr bind(SqlNode node) {
    Expr expr = bindOperand(node);
    if (Intervals.hasMonths(expr)) {
      throw text.error(
          ErrorCode.NOT_SUPPORTED,
          node,
          "An interval with months or years can only be added to a date or a timestamp.");
    }
    return expr;
  }

  /** Binds an expression of a place that sees single rows. */
  Expr bindPerRow(SqlNode node, String place) {
    return requirePerRow(bind(node), node, place);
  }

  Expr requirePerRow(Expr expr, SqlNode node, String place) {
    if (usesAggregate(expr)) {
      throw text.error(
          ErrorCode.SYNTAX_ERROR, node, "An aggregate cannot stand in %s.".formatted(place));
    }
    return requireNoWindow(expr, node, place);
  }

  Expr requireNoWindow(Expr expr, SqlNode node, String place) {
    if (usesWindow(expr)) {
      throw text.error(
          ErrorCode.SYNTAX_ERROR,
          node,
          "A window function cannot stand in %s. Use QUALIFY or a subquery.".formatted(place));
    }
    return expr;
  }

  Expr bindWindowInput(SqlNode node) {
    return requireNoWindow(bind(node), node, "another window function");
  }

  Expr bindCondition(SqlNode node) {
    return text.at(node, () -> Coercion.condition(bind(node)));
  }

  boolean usesAggregate(Expr expr) {
    return context.subqueries.inputsOf(expr).stream().anyMatch(aggregation::isResult);
  }

  boolean usesWindow(Expr expr) {
    return context.subqueries.inputsOf(expr).stream().anyMatch(windows::isResult);
  }

  private Expr bindOperand(SqlNode node) {
    if (++depth > Limits.EXPRESSION_DEPTH) {
      throw text.error(ErrorCode.LIMIT_EXCEEDED, node, Limits.TOO_DEEP);
    }
    Expr expr =
        text.at(
            node,
            () -> {
              Expr bound =
                  switch (node) {
                    case SqlIdentifier name -> column(name);
                    case SqlLiteral literal -> literal(literal);
                    case SqlCase choice ->
                        Functions.choose(
                            bindAll(Invocation.items(choice.getWhenOperands())),
                            bindAll(
                                Nodes.concat(
                                    Invocation.items(choice.getThenOperands()),
                                    List.of(Objects.requireNonNull(choice.getElseOperand())))));
                    case SqlCall query when query.isA(SqlKind.QUERY) ->
                        context.subqueries.scalar(subquery(query));
                    case SqlCall call -> call(call);
                    default -> throw text.unsupported(node, "This expression");
                  };
              context.charge(bound);
              return bound;
            });
    depth--;
    return expr;
  }

  private List<Expr> bindAll(List<SqlNode> nodes) {
    return nodes.stream().map(this::bind).toList();
  }

  private Expr column(SqlIdentifier name) {
    if (name.isStar()) {
      throw text.error(ErrorCode.SYNTAX_ERROR, name, "A star cannot stand inside an expression.");
    }
    String folded = Names.fold(name.toString());
    Optional<Expr> alias = Optional.ofNullable(name.isSimple() ? aliases.get(folded) : null);
    if (alias.isPresent()
        && afterGrouping
        && aggregateDepth == 0
        && scope.columns().stream()
            .noneMatch(
                column ->
                    column.name().equalsIgnoreCase(folded) && aggregation.isKey(column.value()))) {
      return alias.get();
    }
    Expr value =
        scope
            .findLocal(name, text)
            .map(Column::value)
            .or(() -> alias)
            .or(() -> scope.find(name, text).map(Column::value))
            .or(
                () ->
                    folded.startsWith("current_") || folded.startsWith("local")
                        ? TimeFunctions.clock(folded, context.now)
                        : Optional.empty())
            .orElseThrow(
                () ->
                    text.unknown(
                        name,
                        "column",
                        name.toString(),
                        Stream.concat(scope.names(!name.isSimple()), aliases.keySet().stream())
                            .toList()));
    if (aggregateDepth == 0) {
      mentions.putIfAbsent(value, name);
    }
    return value;
  }

  private Expr literal(SqlLiteral literal) {
    return switch (literal.getTypeName()) {
      case NULL -> Literals.NULL;
      case BOOLEAN -> Literal.of(literal.booleanValue());
      case CHAR -> string(literal);
      case DECIMAL -> Literals.exact(literal.getValueAs(BigDecimal.class));
      case DOUBLE -> Build.real(literal.getValueAs(BigDecimal.class).doubleValue());
      default -> throw text.unsupported(literal, "This kind of literal");
    };
  }

  private Literal string(SqlLiteral literal) {
    String value = literal.getValueAs(String.class);
    // Calcite turns each escape into one UTF-16 unit, and does not check that they pair up.
    if (!UTF_8.newEncoder().canEncode(value)) {
      throw text.error(
          ErrorCode.SYNTAX_ERROR, literal, "An escape here is not a whole Unicode character.");
    }
    return Literal.of(value);
  }

  private Expr call(SqlCall call) {
    return switch (call.getKind()) {
      case AND, OR ->
          Functions.call(
              Names.fold(call.getOperator().getName()),
              bindAll(Invocation.chain(call, call.getKind())));
      case EXISTS -> context.subqueries.exists(subquery(call.operand(0)).node());
      case IN -> in(call.operand(0), call.operand(1));
      case NOT_IN -> Build.not(in(call.operand(0), call.operand(1)));
      case SOME -> any(call, ((SqlQuantifyOperator) call.getOperator()).comparisonKind);
      case ALL ->
          Build.not(
              any(
                  call,
                  ((SqlQuantifyOperator) call.getOperator()).comparisonKind.negateNullSafe()));
      case EQUALS, NOT_EQUALS ->
          call.operand(0).getKind() == SqlKind.ROW
              ? compareRows(call)
              : invoke(call, Invocation.of(call));
      case ROW -> throw text.unsupported(call, "A row of values outside IN, = and COUNT");

      default -> invoke(call, Invocation.of(call));
    };
  }

  private Expr invoke(SqlCall call, Invocation invocation) {
    String name = invocation.name();
    List<SqlNode> args = invocation.args();
    if (invocation.ignoreNulls() && invocation.window() == null) {
      throw text.unsupported(call, "IGNORE NULLS outside a window function");
    }
    if (invocation.window() != null) {
      return windowBinder.bind(invocation, invocation.window());
    }
    if (Aggregates.names().contains(name)) {
      return aggregate(invocation);
    }
    if (WindowBinder.FUNCTIONS.contains(name)) {
      throw text.error(ErrorCode.SYNTAX_ERROR, call, name + " needs an OVER clause.");
    }
    Optional<Expr> clock = TimeFunctions.clock(name, context.now).filter(_ -> args.isEmpty());
    if (clock.isEmpty() && !Functions.names().contains(name) && !SPECIAL_FUNCTIONS.contains(name)) {
      throw call.getOperator() instanceof SqlFunction || invocation.hasAggregateClauses()
          ? text.unknown(call, "function", name, functionNames())
          : text.unsupported(call, "The operator " + call.getOperator().getName());
    }
    if (invocation.hasAggregateClauses()) {
      throw text.error(
          ErrorCode.SYNTAX_ERROR, call, "DISTINCT, FILTER and ORDER BY are for aggregates only.");
    }
    if (name.equals("cast") || name.equals("try_cast")) {
      Expr value = bind(args.getFirst());
      Type type = Coercion.named(Invocation.typeName(args.get(1)));
      return type.equals(Type.INTERVAL) && value instanceof Literal.Text written
          ? Intervals.parse(written.value())
          : Coercion.cast(name.equals("cast") ? Function.CAST : Function.TRY_CAST, value, type);
    }
    if (name.equals("grouping") || name.equals("grouping_id")) {
      return aggregation.grouping(args.stream().map(arg -> bindPerRow(arg, "GROUPING")).toList());
    }
    if (clock.isPresent()) {
      return clock.get();
    }
    return Functions.callWritten(
        name,
        TAKE_MONTHS.contains(name) ? args.stream().map(this::bindOperand).toList() : bindAll(args));
  }

  /** Without the operators, whose names are symbols or several words. */
  private static List<String> functionNames() {
    return Stream.of(
            Functions.names(), Aggregates.names(), WindowBinder.FUNCTIONS, SPECIAL_FUNCTIONS)
        .flatMap(Set::stream)
        .filter(name -> name.matches("\\w+"))
        .toList();
  }

  private Expr aggregate(Invocation call) {
    aggregateDepth++;
    List<Expr> args =
        call.args().stream().map(arg -> bindPerRow(arg, "another aggregate")).toList();
    List<Ordering> order =
        call.order().stream()
            .map(OrderItem::of)
            .map(
                key ->
                    new Ordering(
                        bindPerRow(key.value(), "another aggregate"),
                        key.descending(),
                        key.nullsFirst()))
            .toList();
    Expr filter =
        call.filter() == null ? null : Coercion.condition(bindPerRow(call.filter(), "FILTER"));
    aggregateDepth--;
    Set<Symbol> inputs = Exprs.symbols(args);
    if (!inputs.isEmpty()
        && inputs.stream().noneMatch(context.subqueries::isResult)
        && scope.columns().stream()
            .map(Column::value)
            .noneMatch(value -> value instanceof Symbol symbol && inputs.contains(symbol))) {
      throw new JobException(
          ErrorCode.NOT_SUPPORTED,
          "An aggregate of an outer query's columns alone is not supported. Compute it in that query.");
    }
    if (call.distinct() && !order.stream().allMatch(key -> args.contains(key.value()))) {
      throw new JobException(
          ErrorCode.SYNTAX_ERROR,
          "With DISTINCT, an aggregate can be ordered by its arguments only.");
    }
    boolean inherits = order.isEmpty() && !call.distinct() && Aggregates.seesOrder(call.name());
    return Aggregates.call(
        call.name(),
        args,
        inherits ? rowOrder : order,
        filter,
        aggregation.accumulator(Aggregates.isDistinct(call)));
  }

  private Expr in(SqlNode left, SqlNode right) {
    List<Expr> values = row(left);
    if (!(right instanceof SqlNodeList)) {
      return values.size() == 1
          ? context.subqueries.any(Function.EQUAL, values.getFirst(), subquery(right))
          : context.subqueries.in(values, subquery(right));
    }
    if (values.size() == 1) {
      return Comparisons.in(values.getFirst(), bindAll(Invocation.items(right)));
    }
    // DuckDB compares written rows as values, in which null equals null.
    List<Expr> matches = new ArrayList<>();
    for (SqlNode item : Invocation.items(right)) {
      List<Expr> other = row(item);
      if (other.size() != values.size()) {
        throw text.error(
            ErrorCode.TYPE_MISMATCH,
            item,
            "This row must have %d values.".formatted(values.size()));
      }
      matches.add(
          Exprs.connect(
              Function.AND,
              Streams.zip(
                      values.stream(),
                      other.stream(),
                      (a, b) -> Comparisons.compare(Function.NOT_DISTINCT, a, b))
                  .toList()));
    }
    return Exprs.connect(Function.OR, matches);
  }

  private Expr compareRows(SqlCall call) {
    Expr equal = in(call.operand(0), SqlNodeList.of(call.<SqlNode>operand(1)));
    return call.getKind() == SqlKind.EQUALS ? equal : Build.not(equal);
  }

  private List<Expr> row(SqlNode node) {
    return bindAll(node.getKind() == SqlKind.ROW ? Invocation.items(node) : List.of(node));
  }

  private Expr any(SqlCall call, SqlKind comparison) {
    return context.subqueries.any(
        Objects.requireNonNull(COMPARISONS.get(comparison)),
        bind(call.operand(0)),
        subquery(call.operand(1)));
  }

  private Table subquery(SqlNode query) {
    return new QueryBinder(context).bind(query, scope);
  }
}
