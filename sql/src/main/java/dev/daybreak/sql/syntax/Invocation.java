package dev.daybreak.sql.syntax;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An operator or a function with its arguments, whichever special syntax it was written in.
 *
 * @param name in lower case; an operator's is its symbol or its words, such as "is not null"
 * @param order an aggregate's own ORDER BY
 */
public record Invocation(
    Position at,
    String name,
    boolean isOperator,
    List<Expression> args,
    boolean distinct,
    boolean ignoreNulls,
    List<OrderItem> order,
    @Nullable Expression filter,
    @Nullable Window window)
    implements Expression {
  /** The name for {@code count((a, b))}, whose arguments are then the row's values. */
  public static final String COUNT_ROWS = "count of rows";

  public static Invocation function(Position at, String name, List<Expression> args) {
    return new Invocation(at, name, false, args, false, false, List.of(), null, null);
  }

  /** AND and OR take a whole chain of terms. */
  public static Invocation operator(Position at, String name, List<Expression> args) {
    return new Invocation(at, name, true, args, false, false, List.of(), null, null);
  }

  /** The terms of a chain of one operator, through any parentheses. Anything else is one term. */
  public static List<Expression> terms(Expression chain, String operator) {
    List<Expression> terms = new ArrayList<>();
    Deque<Expression> left = new ArrayDeque<>(List.of(chain));
    while (!left.isEmpty()) {
      Expression next = left.pop();
      if (next instanceof Invocation call && call.isOperator && call.name.equals(operator)) {
        call.args.reversed().forEach(left::push);
      } else {
        terms.add(next);
      }
    }
    return terms;
  }

  public boolean isConnective() {
    return isOperator && (name.equals("and") || name.equals("or"));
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

  /** Another function and arguments, with the same clauses. */
  public Invocation with(String function, List<Expression> arguments) {
    return new Invocation(
        at, function, isOperator, arguments, distinct, ignoreNulls, order, filter, window);
  }

  /** With one more condition in its FILTER. */
  public Invocation filteredBy(Expression condition) {
    Expression both =
        filter == null ? condition : operator(condition.at(), "and", List.of(condition, filter));
    return new Invocation(at, name, isOperator, args, distinct, ignoreNulls, order, both, window);
  }

  public Invocation orderedBy(List<OrderItem> keys) {
    return new Invocation(at, name, isOperator, args, distinct, ignoreNulls, keys, filter, window);
  }

  public Invocation ofDistinctValues() {
    return new Invocation(at, name, isOperator, args, true, ignoreNulls, order, filter, window);
  }

  public Invocation ignoringNulls() {
    return new Invocation(at, name, isOperator, args, distinct, true, order, filter, window);
  }
}
