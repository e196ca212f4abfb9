package dev.daybreak.sql.syntax;

import java.math.BigDecimal;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.StringJoiner;
import java.util.stream.Collectors;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlCharStringLiteral;
import org.apache.calcite.sql.SqlFunction;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlLiteral;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.SqlNumericLiteral;
import org.apache.calcite.sql.SqlPostfixOperator;
import org.apache.calcite.sql.SqlWindow;
import org.apache.calcite.sql.fun.SqlCase;

/** Names an output column that has no alias, as DuckDB does for the everyday expressions. */
public final class ColumnNames {
  private static final Map<String, String> SPELLINGS =
      Map.of("<>", "!=", "like", "~~", "not like", "!~~", "ilike", "~~*", "not ilike", "!~~*");

  private ColumnNames() {}

  public static String of(SqlNode node) {
    return node instanceof SqlIdentifier name ? name.names.getLast() : print(node);
  }

  private static String print(SqlNode node) {
    return switch (node) {
      case SqlIdentifier name -> String.join(".", name.names);
      case SqlCharStringLiteral text ->
          "'" + text.getValueAs(String.class).replace("'", "''") + "'";
      case SqlNumericLiteral number -> number.getValueAs(BigDecimal.class).toPlainString();
      case SqlLiteral literal -> literal.toString();
      case SqlNodeList list -> "(" + print(Parser.children(list), ", ") + ")";
      case SqlWindow window -> printWindow(window);
      case SqlCase choice -> printCase(choice);
      case SqlCall query when query.isA(SqlKind.QUERY) -> "(subquery)";
      case SqlCall call -> printCall(call);
      default -> "?";
    };
  }

  private static String print(List<SqlNode> nodes, String separator) {
    return nodes.stream().map(ColumnNames::print).collect(Collectors.joining(separator));
  }

  private static String printCall(SqlCall call) {
    Invocation invocation = Invocation.of(call);
    List<SqlNode> args = invocation.args();
    if (invocation.name().equals(Operators.KEPT_GROUP)) {
      return print(args.getFirst());
    }
    String word =
        SPELLINGS.getOrDefault(invocation.name(), invocation.name().toUpperCase(Locale.ROOT));
    if (word.equals("CAST") || word.equals("TRY_CAST")) {
      return "%s(%s AS %s)"
          .formatted(word, print(args.getFirst()), Invocation.typeName(args.get(1)));
    }
    if (call.getOperator() instanceof SqlFunction
        || invocation.window() != null
        || invocation.filter() != null
        || !invocation.order().isEmpty()) {
      return printFunction(invocation);
    }
    return switch (call.getKind()) {
      case AND, OR -> "(" + print(Invocation.chain(call, call.getKind()), " " + word + " ") + ")";
      case BETWEEN ->
          "(%s %s %s)".formatted(print(args.getFirst()), word, print(args.subList(1, 3), " AND "));
      case NOT -> "(NOT " + print(args.getFirst()) + ")";
      case DESCENDING, NULLS_FIRST, NULLS_LAST -> print(args.getFirst()) + " " + word;
      default ->
          call.getOperator() instanceof SqlPostfixOperator
              ? "(" + print(args.getFirst()) + " " + word + ")"
              : args.size() == 1
                  ? word + "(" + print(args.getFirst()) + ")"
                  : "(" + print(args, " " + word + " ") + ")";
    };
  }

  private static String printFunction(Invocation call) {
    String name =
        switch (call.name()) {
          case "count" -> call.args().isEmpty() && call.window() == null ? "count_star" : "count";
          case "coalesce", "ifnull" -> "COALESCE";
          case "grouping" -> "GROUPING";
          case Invocation.COUNT_ROWS -> "count";
          case Dialect.INTERVAL_FUNCTION -> "interval";
          default -> call.name();
        };
    return name
        + "("
        + (call.distinct() ? "DISTINCT " : "")
        + print(call.args(), ", ")
        + (call.order().isEmpty() ? "" : " ORDER BY " + print(call.order(), ", "))
        + ")"
        + (call.filter() == null ? "" : " FILTER (WHERE " + print(call.filter()) + ")")
        + (call.window() == null ? "" : " OVER " + print(call.window()));
  }

  private static String printWindow(SqlWindow window) {
    StringJoiner parts = new StringJoiner(" ", "(", ")");
    if (!window.getPartitionList().isEmpty()) {
      parts.add("PARTITION BY " + print(Parser.children(window.getPartitionList()), ", "));
    }
    if (!window.getOrderList().isEmpty()) {
      parts.add("ORDER BY " + print(Parser.children(window.getOrderList()), ", "));
    }
    return parts.toString();
  }

  private static String printCase(SqlCase choice) {
    List<SqlNode> conditions = Parser.children(choice.getWhenOperands());
    List<SqlNode> results = Parser.children(choice.getThenOperands());
    StringBuilder name = new StringBuilder("CASE ");
    for (int i = 0; i < conditions.size(); i++) {
      name.append(
          " WHEN (%s) THEN (%s)".formatted(print(conditions.get(i)), print(results.get(i))));
    }
    return name + " ELSE " + print(Objects.requireNonNull(choice.getElseOperand())) + " END";
  }
}
