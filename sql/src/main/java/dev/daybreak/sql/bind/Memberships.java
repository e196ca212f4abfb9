package dev.daybreak.sql.bind;

import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Exprs;
import dev.daybreak.plan.Function;
import dev.daybreak.sql.scalar.Comparisons;
import dev.daybreak.sql.scalar.ForeignTextFunctions;
import dev.daybreak.sql.syntax.Invocation;
import dev.daybreak.sql.syntax.Operators;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlCharStringLiteral;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;

/** Binds the tests of a value, or a row of values, against several: IN, ANY and LIKE ANY. */
final class Memberships {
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

  private final Context context;
  private final ExprBinder exprs;

  Memberships(Context context, ExprBinder exprs) {
    this.context = context;
    this.exprs = exprs;
  }

  Expr in(SqlNode left, SqlNode right) {
    List<Expr> values = row(left);
    if (!(right instanceof SqlNodeList)) {
      return values.size() == 1
          ? context.subqueries.any(Function.EQUAL, values.getFirst(), exprs.subquery(right))
          : context.subqueries.in(values, exprs.subquery(right));
    }
    List<SqlNode> list =
        Invocation.items(right).size() == 1
            ? Lists.written(Invocation.items(right).getFirst())
            : null;
    if (list != null && values.size() == 1) {
      return Lists.contain(exprs.bindAll(list), values.getFirst());
    }
    if (values.size() == 1) {
      return Comparisons.in(values.getFirst(), exprs.bindAll(Invocation.items(right)));
    }
    return Exprs.connect(
        Function.OR,
        Invocation.items(right).stream()
            .map(item -> context.text.at(item, () -> Comparisons.ofRows("=", values, row(item))))
            .toList());
  }

  /** With ANY or ALL, one test for each pattern. */
  Expr like(SqlCall call) {
    Invocation like = Invocation.of(call);
    Invocation patterns = call.operand(1) instanceof SqlCall list ? Invocation.of(list) : like;
    if (!Set.of(Operators.ANY_PATTERN, Operators.ALL_PATTERNS).contains(patterns.name())) {
      return exprs.invoke(call, like);
    }
    Expr value = exprs.bind(call.operand(0));
    Expr escape = call.operandCount() > 2 ? exprs.bind(call.operand(2)) : null;
    return Exprs.connect(
        patterns.name().equals(Operators.ANY_PATTERN) ? Function.OR : Function.AND,
        exprs.bindAll(patterns.args()).stream()
            .map(pattern -> ForeignTextFunctions.like(like.name(), value, pattern, escape))
            .toList());
  }

  /** The conditions of a CASE. Calcite writes {@code CASE 'a' WHEN x} as {@code WHEN 'a' = x}. */
  List<Expr> conditions(List<SqlNode> whens) {
    List<SqlNode> first = Invocation.items(whens.getFirst());
    if (!whens.stream()
        .allMatch(
            when ->
                when.getKind() == SqlKind.EQUALS
                    && Invocation.items(when).getFirst() instanceof SqlCharStringLiteral text
                    && text.getParserPosition().equals(first.getFirst().getParserPosition()))) {
      return exprs.bindAll(whens);
    }
    Expr value = exprs.bind(first.getFirst());
    List<Expr> items =
        whens.stream().map(when -> exprs.bindOperand(Invocation.items(when).getLast())).toList();
    return Comparisons.typedAlike(Function.EQUAL, value, items).stream()
        .map(item -> Comparisons.equal(value, item))
        .toList();
  }

  List<Expr> row(SqlNode node) {
    return exprs.bindAll(node.getKind() == SqlKind.ROW ? Invocation.items(node) : List.of(node));
  }

  Expr any(SqlCall call, SqlKind comparison) {
    Function function = Objects.requireNonNull(COMPARISONS.get(comparison));
    Expr value = exprs.bind(call.operand(0));
    List<SqlNode> items =
        call.operand(1) instanceof SqlNodeList list && list.size() == 1
            ? Lists.written(list.getFirst())
            : null;
    return items == null
        ? context.subqueries.any(function, value, exprs.subquery(call.operand(1)))
        : Exprs.connect(
            Function.OR,
            Comparisons.typedAlike(function, value, exprs.bindAll(items)).stream()
                .map(item -> Comparisons.compare(function, value, item))
                .toList());
  }
}
