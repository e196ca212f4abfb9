package dev.daybreak.sql.syntax;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.Nodes;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlDataTypeSpec;
import org.apache.calcite.sql.SqlFunction;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlIntervalQualifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlLiteral;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlSelectKeyword;
import org.apache.calcite.sql.fun.SqlStdOperatorTable;
import org.apache.calcite.sql.fun.SqlTrimFunction;
import org.jspecify.annotations.Nullable;

/**
 * An operator or a function with its arguments, whichever special syntax it was written in.
 *
 * @param name in lower case; an operator's is its symbol or its words, such as "is not null"
 * @param order an aggregate's own ORDER BY
 * @param window the window's name or definition, if there is an OVER
 */
public record Invocation(
    String name,
    List<SqlNode> args,
    boolean distinct,
    boolean ignoreNulls,
    List<SqlNode> order,
    @Nullable SqlNode filter,
    @Nullable SqlNode window) {

  /** The name for {@code count((a, b))}, whose arguments are then the row's values. */
  public static final String COUNT_ROWS = "count of rows";

  /** With a unit that has no quotes, each of these is Spark's function of the other name. */
  private static final Map<String, String> TAKE_BARE_UNITS =
      Map.of(
          "date_add",
          "timestampadd",
          "dateadd",
          "timestampadd",
          "timestampadd",
          "timestampadd",
          "date_diff",
          "timestampdiff",
          "datediff",
          "timestampdiff",
          "timestampdiff",
          "timestampdiff");

  private static final Set<SqlKind> PRODUCTS = Set.of(SqlKind.TIMES, SqlKind.DIVIDE, SqlKind.MOD);

  public static Invocation of(SqlCall call) {
    List<SqlNode> args = Parser.children(call);
    return switch (call.getKind()) {
      case OVER -> of(call.<SqlCall>operand(0)).over(args.get(1));
      case FILTER -> of(call.<SqlCall>operand(0)).filteredBy(args.get(1));
      case WITHIN_GROUP -> of(call.<SqlCall>operand(0)).orderedBy(items(args.get(1)));
      case IGNORE_NULLS -> of(call.<SqlCall>operand(0)).ignoringNulls();
      case RESPECT_NULLS -> of(call.<SqlCall>operand(0));
      case ITEM ->
          call.operand(1).getKind() == SqlKind.CAST
              ? plain("cast", List.of(args.getFirst(), call.<SqlCall>operand(1).operand(1)))
              : of(call.<SqlCall>operand(1)).on(args.getFirst());
      case DOT ->
          args.get(1) instanceof SqlCall method
              ? of(method).on(args.getFirst())
              : general(call, args);
      case TIMES, DIVIDE, MOD -> power(call).orElse(general(call, args));
      case EXTRACT -> {
        String unit = Objects.requireNonNull(call.<SqlIntervalQualifier>operand(0).timeFrameName);
        yield plain(
            "date_part",
            List.of(SqlLiteral.createCharString(unit, call.getParserPosition()), args.get(1)));
      }
      case POSITION -> plain("strpos", args.reversed());
      case TRIM -> {
        String name =
            switch (call.<SqlLiteral>operand(0).getValueAs(SqlTrimFunction.Flag.class)) {
              case BOTH -> "trim";
              case LEADING -> "ltrim";
              case TRAILING -> "rtrim";
            };
        // Calcite fills in one space at the call's own position, but all spaces are meant.
        boolean filledIn = args.get(1).getParserPosition().equals(call.getParserPosition());
        yield plain(name, args.subList(filledIn ? 2 : 1, args.size()).reversed());
      }
      case PLUS, MINUS -> looseOperator(call).orElse(general(call, args));
      default -> general(call, args);
    };
  }

  /** Whether it has what only an aggregate may have. */
  public boolean hasAggregateClauses() {
    return distinct || filter != null || !order.isEmpty();
  }

  public void requireNoAggregateClauses() {
    if (hasAggregateClauses()) {
      throw new JobException(
          ErrorCode.SYNTAX_ERROR, "DISTINCT, FILTER and ORDER BY are for aggregates only.");
    }
  }

  /** This call, which is refused if it has the clauses of an aggregate or a window function. */
  public Invocation requirePlain() {
    requireNoAggregateClauses();
    if (window != null || ignoreNulls) {
      throw new JobException(
          ErrorCode.SYNTAX_ERROR, name + " is neither an aggregate nor a window function.");
    }
    return this;
  }

  /** The last operator such as {@code ||} in a chain of sums, if it has one. */
  private static Optional<Invocation> looseOperator(SqlCall last) {
    Deque<SqlCall> after = new ArrayDeque<>();
    for (SqlNode node = last;
        node instanceof SqlCall sum && sum.isA(Set.of(SqlKind.PLUS, SqlKind.MINUS));
        node = sum.operand(0)) {
      Optional<String> operator = Operators.marked(sum.operand(1));
      if (operator.isPresent()) {
        SqlNode right = after.pop().operand(1);
        for (SqlCall next : after) {
          right = next.getOperator().createCall(right.getParserPosition(), right, next.operand(1));
        }
        return Optional.of(plain(operator.get(), List.of(sum.operand(0), right)));
      }
      after.push(sum);
    }
    return Optional.empty();
  }

  /** A chain of products that ends in a power, which binds more tightly than they do. */
  private static Optional<Invocation> power(SqlCall last) {
    Deque<SqlNode> exponents = new ArrayDeque<>();
    SqlNode rest = last;
    while (rest instanceof SqlCall product
        && product.isA(PRODUCTS)
        && product.operand(0) instanceof SqlCall marked
        && marked.isA(PRODUCTS)
        && Operators.marked(marked.operand(1)).equals(Optional.of("^"))) {
      exponents.push(product.operand(1));
      rest = marked.operand(0);
    }
    if (exponents.isEmpty()) {
      return Optional.empty();
    }
    SqlCall outer = rest instanceof SqlCall product && product.isA(PRODUCTS) ? product : null;
    SqlNode power = outer == null ? rest : outer.operand(1);
    for (SqlNode exponent : exponents) {
      power = SqlStdOperatorTable.POWER.createCall(last.getParserPosition(), power, exponent);
    }
    return Optional.of(
        of(
            (SqlCall)
                (outer == null
                    ? power
                    : outer
                        .getOperator()
                        .createCall(last.getParserPosition(), outer.operand(0), power))));
  }

  private static Invocation general(SqlCall call, List<SqlNode> args) {
    String name = Names.fold(call.getOperator().getName());
    if (name.equals("%")
        && args.getFirst() instanceof SqlCall left
        && left.getKind() == SqlKind.MOD
        && Operators.marked(left.operand(1)).isPresent()) {
      return plain(
          Operators.marked(left.operand(1)).orElseThrow(), List.of(left.operand(0), args.get(1)));
    }
    if (name.equals("count")
        && args.size() == 1
        && args.getFirst() instanceof SqlIdentifier star
        && star.isStar()
        && star.names.size() == 1) {
      return plain("count", List.of());
    }
    SqlLiteral quantifier = call.getFunctionQuantifier();
    boolean distinct = quantifier != null && quantifier.getValue() == SqlSelectKeyword.DISTINCT;
    if (name.equals("count") && args.size() == 1 && args.getFirst().getKind() == SqlKind.ROW) {
      return new Invocation(
          COUNT_ROWS, items(args.getFirst()), distinct, false, List.of(), null, null);
    }
    Invocation invocation =
        new Invocation(
                name.replace(" asymmetric", ""), args, distinct, false, List.of(), null, null)
            .withUnitQuoted();
    // A column before the function's name is its first argument.
    return call.getOperator() instanceof SqlFunction function
            && function.getSqlIdentifier() instanceof SqlIdentifier path
            && !path.isSimple()
        ? invocation.on(path.skipLast(1))
        : invocation;
  }

  private Invocation on(SqlNode first) {
    return with(name, Nodes.concat(List.of(first), args));
  }

  /** Another function and arguments, with the same clauses. */
  public Invocation with(String function, List<SqlNode> arguments) {
    return new Invocation(function, arguments, distinct, ignoreNulls, order, filter, window);
  }

  private Invocation withUnitQuoted() {
    String function = TAKE_BARE_UNITS.get(name);
    return function != null && args.size() == 3 && args.getFirst() instanceof SqlIdentifier unit
        ? with(
            function,
            List.of(
                SqlLiteral.createCharString(unit.toString(), unit.getParserPosition()),
                args.get(1),
                args.get(2)))
        : this;
  }

  private static Invocation plain(String name, List<SqlNode> args) {
    return new Invocation(name, args, false, false, List.of(), null, null);
  }

  private Invocation over(SqlNode definition) {
    return new Invocation(name, args, distinct, ignoreNulls, order, filter, definition);
  }

  private Invocation filteredBy(SqlNode condition) {
    // PIVOT adds a filter to a call that may have its own.
    SqlNode both =
        filter == null
            ? condition
            : SqlStdOperatorTable.AND.createCall(condition.getParserPosition(), condition, filter);
    return new Invocation(name, args, distinct, ignoreNulls, order, both, window);
  }

  public Invocation orderedBy(List<SqlNode> keys) {
    return new Invocation(name, args, distinct, ignoreNulls, keys, filter, window);
  }

  public Invocation ofDistinctValues() {
    return new Invocation(name, args, true, ignoreNulls, order, filter, window);
  }

  public Invocation ignoringNulls() {
    return new Invocation(name, args, distinct, true, order, filter, window);
  }

  /** The operands of a chain of one operator, such as AND. Any other node is a chain of one. */
  public static List<SqlNode> chain(SqlNode node, SqlKind operator) {
    Deque<SqlNode> operands = new ArrayDeque<>();
    SqlNode rest = node;
    while (rest instanceof SqlCall call && call.getKind() == operator) {
      operands.addFirst(call.operand(1));
      rest = call.operand(0);
    }
    operands.addFirst(rest);
    return List.copyOf(operands);
  }

  /** The items of a list that may be absent. */
  public static List<SqlNode> items(@Nullable SqlNode list) {
    return list == null ? List.of() : Parser.children(list);
  }

  /** A type as it was written, such as {@code DECIMAL(12, 2)}. */
  public static String typeName(SqlNode type) {
    return String.join(".", ((SqlDataTypeSpec) type).getTypeName().names).toUpperCase(Locale.ROOT);
  }
}
