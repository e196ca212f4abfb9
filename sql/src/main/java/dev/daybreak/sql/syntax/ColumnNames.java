package dev.daybreak.sql.syntax;

import dev.daybreak.sql.syntax.Expression.Aliased;
import dev.daybreak.sql.syntax.Expression.AliasedColumns;
import dev.daybreak.sql.syntax.Expression.Case;
import dev.daybreak.sql.syntax.Expression.Cast;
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
import java.math.BigDecimal;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.StringJoiner;
import java.util.stream.Collectors;

/** Names an output column that has no alias, as DuckDB does for the everyday expressions. */
public final class ColumnNames {
  private static final Map<String, String> SPELLINGS =
      Map.of("<>", "!=", "like", "~~", "not like", "!~~", "ilike", "~~*", "not ilike", "!~~*");

  private ColumnNames() {}

  public static String of(Expression node) {
    return node instanceof Name name ? name.last() : print(node);
  }

  private static String print(Expression node) {
    return switch (node) {
      case Name name -> name.toString();
      case Text text -> "'" + text.value().replace("'", "''") + "'";
      case Expression.Value constant -> constant.value().toString();
      case Numeral number -> printNumber(number.written());
      case Truth truth -> truth.value() ? "TRUE" : "FALSE";
      case Null _ -> "NULL";
      case Star _, EveryColumn _ -> "*";
      case Row row -> "(" + print(row.items(), ", ") + ")";
      case Case choice -> printCase(choice);
      case Cast cast ->
          "%s(%s AS %s)"
              .formatted(cast.lenient() ? "TRY_CAST" : "CAST", print(cast.value()), cast.type());
      case Member member -> "(%s).%s".formatted(print(member.owner()), member.name());
      case Expression.Lambda lambda ->
          "(lambda %s: %s)".formatted(String.join(", ", lambda.parameters()), print(lambda.body()));
      case Aliased item -> print(item.value()) + " AS " + item.name();
      case AliasedColumns item -> print(item.generator());
      case NamedArgument argument -> argument.name() + " := " + print(argument.value());
      case Subquery _ -> "(subquery)";
      case Exists _ -> "EXISTS((subquery))";
      case In in ->
          "(%s %s %s)"
              .formatted(print(in.value()), in.negated() ? "NOT IN" : "IN", print(in.among()));
      case Quantified test ->
          "(%s %s %s %s)"
              .formatted(
                  print(test.value()),
                  test.comparison(),
                  test.all() ? "ALL" : "SOME",
                  print(test.among()));
      case LikeAny test ->
          "(%s %s %s(%s))"
              .formatted(
                  print(test.value()),
                  spelt(test.operator()),
                  test.all() ? "ALL" : "ANY",
                  print(test.patterns(), ", "));
      case Invocation call -> call.isOperator() ? printOperator(call) : printFunction(call);
    };
  }

  private static String print(List<Expression> nodes, String separator) {
    return nodes.stream().map(ColumnNames::print).collect(Collectors.joining(separator));
  }

  /** Written out, an exponent beyond those of a DOUBLE could take a gigabyte. */
  private static String printNumber(String written) {
    return written.matches(".*[eE][-+]?[0-9]{4,}")
        ? written
        : new BigDecimal(written).toPlainString();
  }

  private static String spelt(String operator) {
    return SPELLINGS.getOrDefault(operator, operator.toUpperCase(Locale.ROOT));
  }

  private static String printOperator(Invocation call) {
    String word = spelt(call.name());
    String first = print(call.args().getFirst());
    List<Expression> rest = call.args().subList(1, call.args().size());
    return switch (call.name()) {
      case Operators.SUBSCRIPT, Operators.SLICE -> first + "[" + print(rest, ":") + "]";
      case "between", "not between" -> "(%s %s %s)".formatted(first, word, print(rest, " AND "));
      case "not" -> "(NOT " + first + ")";
      case String _ when !rest.isEmpty() ->
          "(%s %s %s)".formatted(first, word, print(rest, " " + word + " "));
      default -> word.startsWith("IS ") ? "(" + first + " " + word + ")" : word + "(" + first + ")";
    };
  }

  private static String printFunction(Invocation call) {
    String name =
        switch (call.name()) {
          case "count" -> call.args().isEmpty() && call.window() == null ? "count_star" : "count";
          case "coalesce", "ifnull" -> "COALESCE";
          case "grouping" -> "GROUPING";
          case Invocation.COUNT_ROWS -> "count";
          case Operators.INTERVAL_FUNCTION -> "interval";
          default -> call.name();
        };
    return name
        + "("
        + (call.distinct() ? "DISTINCT " : "")
        + print(call.args(), ", ")
        + (call.order().isEmpty() ? "" : " " + printOrder(call.order()))
        + ")"
        + (call.filter() == null ? "" : " FILTER (WHERE " + print(call.filter()) + ")")
        + switch (call.window()) {
          case null -> "";
          case Window.Reference window -> " OVER " + window.name();
          case Window.Specification window -> " OVER " + printWindow(window);
        };
  }

  private static String printOrder(List<OrderItem> order) {
    return order.stream()
        .map(
            item ->
                print(item.value())
                    + (item.descending() ? " DESC" : "")
                    + (item.nullsFirst() ? " NULLS FIRST" : ""))
        .collect(Collectors.joining(", ", "ORDER BY ", ""));
  }

  private static String printWindow(Window.Specification window) {
    StringJoiner parts = new StringJoiner(" ", "(", ")");
    if (!window.partition().isEmpty()) {
      parts.add("PARTITION BY " + print(window.partition(), ", "));
    }
    if (!window.order().isEmpty()) {
      parts.add(printOrder(window.order()));
    }
    return parts.toString();
  }

  private static String printCase(Case choice) {
    List<Expression> conditions = choice.conditions();
    StringBuilder name = new StringBuilder("CASE ");
    for (int i = 0; i < conditions.size(); i++) {
      name.append(
          " WHEN (%s) THEN (%s)".formatted(print(conditions.get(i)), print(choice.thens().get(i))));
    }
    return name + " ELSE " + print(choice.otherwise()) + " END";
  }
}
