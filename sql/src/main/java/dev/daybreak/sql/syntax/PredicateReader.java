package dev.daybreak.sql.syntax;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.sql.grammar.SqlParser;
import dev.daybreak.sql.grammar.SqlParser.BetweenContext;
import dev.daybreak.sql.grammar.SqlParser.ComparisonContext;
import dev.daybreak.sql.grammar.SqlParser.DistinctFromContext;
import dev.daybreak.sql.grammar.SqlParser.GroupContext;
import dev.daybreak.sql.grammar.SqlParser.InContext;
import dev.daybreak.sql.grammar.SqlParser.IsContext;
import dev.daybreak.sql.grammar.SqlParser.LikeContext;
import dev.daybreak.sql.grammar.SqlParser.NegationContext;
import dev.daybreak.sql.grammar.SqlParser.PredicateContext;
import dev.daybreak.sql.grammar.SqlParser.TestContext;
import dev.daybreak.sql.grammar.SqlParser.ValueContext;
import dev.daybreak.sql.grammar.SqlParser.ValueRestContext;
import dev.daybreak.sql.syntax.Expression.In;
import dev.daybreak.sql.syntax.Expression.LikeAny;
import dev.daybreak.sql.syntax.Expression.Quantified;
import dev.daybreak.sql.syntax.Expression.Row;
import dev.daybreak.sql.syntax.Expression.Subquery;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/** Groups the tests that follow one value, as in {@code a = b IN (1, 2) IS NULL}. */
final class PredicateReader {
  private final ExpressionReader exprs;
  private final Terminals terminals;
  private final Deque<TestContext> tests;

  private PredicateReader(ExpressionReader exprs, Terminals terminals, List<TestContext> tests) {
    this.exprs = exprs;
    this.terminals = terminals;
    this.tests = new ArrayDeque<>(tests);
  }

  static Expression read(PredicateContext rule, ExpressionReader exprs, Terminals terminals) {
    if (rule.getChildCount() == 1) {
      return exprs.value(rule.value());
    }
    terminals.requireChain(rule.getChildCount(), rule);
    return new PredicateReader(exprs, terminals, rule.test())
        .tested(rule.negation(), rule.value(), 0);
  }

  /**
   * A value with the next tests that bind more tightly than the bound. A NOT covers all of them.
   */
  private Expression tested(List<NegationContext> negations, ValueContext rule, int bound) {
    Expression value = exprs.value(rule);
    while (!tests.isEmpty() && (!negations.isEmpty() || precedence(tests.element()) > bound)) {
      TestContext test = tests.remove();
      if (++exprs.openTests > Limits.EXPRESSION_DEPTH) {
        throw terminals.text().error(ErrorCode.LIMIT_EXCEEDED, value, Limits.TOO_DEEP);
      }
      value = apply(Position.of(rule), value, test);
      exprs.openTests--;
      if (test.children.getLast() instanceof ValueRestContext rest) {
        value = exprs.rest(value, rest, test instanceof InContext in && in.group() == null);
      }
    }
    for (NegationContext negation : negations.reversed()) {
      if (negation.NOT() == null) {
        terminals.require(Language.SPARK, negation, "! (write NOT)");
      }
      value = Invocation.operator(Position.of(negation), "not", List.of(value));
    }
    return value;
  }

  private int precedence(TestContext test) {
    return switch (test) {
      case ComparisonContext rule when rule.quantifier() == null -> 2;
      case IsContext _, DistinctFromContext _ -> 1;
      default -> terminals.spark() ? 1 : 3;
    };
  }

  private Expression apply(Position at, Expression left, TestContext test) {
    int bound = precedence(test);
    String not = test.getToken(SqlParser.NOT, 0) == null ? "" : "not ";
    return switch (test) {
      case ComparisonContext rule -> {
        String name =
            switch (rule.op.getType()) {
              case SqlParser.EQ2 -> "=";
              case SqlParser.NE2 -> "<>";
              default -> rule.op.getText();
            };
        yield rule.quantifier() == null
            ? Invocation.operator(
                at, name, List.of(left, tested(rule.negation(), rule.value(), bound)))
            : new Quantified(
                at, left, name, rule.quantifier().ALL() != null, exprs.group(rule.group()));
      }
      case BetweenContext rule ->
          Invocation.operator(
              at,
              not + (rule.SYMMETRIC() == null ? "between" : "between symmetric"),
              List.of(
                  left,
                  read(rule.predicate(), exprs, terminals),
                  tested(List.of(), rule.value(), bound)));
      case InContext rule -> new In(at, left, candidates(rule), rule.NOT() != null);
      case LikeContext rule -> like(at, left, not, rule);
      case DistinctFromContext rule ->
          Invocation.operator(
              at,
              "is " + not + "distinct from",
              List.of(left, tested(rule.negation(), rule.value(), bound)));
      case IsContext rule ->
          Invocation.operator(
              at,
              rule.NOTNULL() != null
                  ? "is not null"
                  : "is " + not + (rule.what == null ? "null" : Names.fold(rule.what.getText())),
              List.of(left));
      default -> throw new IllegalStateException(test.getClass().getName());
    };
  }

  private Expression candidates(InContext rule) {
    GroupContext group = rule.group();
    if (group == null) {
      terminals.require(Language.DUCKDB, rule, "IN without parentheses");
      return rule.list() != null
          ? exprs.list(rule.list())
          : rule.call() != null ? exprs.calls.call(rule.call(), null) : terminals.path(rule.path());
    }
    List<Expression> items = exprs.items(group);
    return items.size() == 1 && items.getFirst() instanceof Subquery query
        ? query
        : new Row(Position.of(group), items);
  }

  private Expression like(Position at, Expression left, String not, LikeContext rule) {
    String written = Names.fold(rule.op.getText());
    String name =
        not
            + switch (written) {
              case "regexp" -> "rlike";
              case "similar", "~" -> "similar to";
              case "!~" -> "not similar to";
              default -> written;
            };
    Expression escape = rule.escape == null ? null : exprs.value(rule.escape);
    if (rule.quantifier() != null) {
      if (!written.matches("i?like")) {
        throw terminals.text().unsupported(Position.of(rule), "ALL after this operator");
      }
      return new LikeAny(
          at, left, name, rule.quantifier().ALL() != null, exprs.items(rule.group()), escape);
    }
    return Invocation.operator(
        at,
        name,
        escape == null
            ? List.of(left, tested(List.of(), rule.pattern, precedence(rule)))
            : List.of(left, exprs.value(rule.pattern), escape));
  }
}
