package dev.daybreak.sql.syntax;

import dev.daybreak.plan.NameCase;
import dev.daybreak.sql.grammar.SqlParser;
import dev.daybreak.sql.grammar.SqlParser.AtTimeZoneContext;
import dev.daybreak.sql.grammar.SqlParser.CallArgumentsContext;
import dev.daybreak.sql.grammar.SqlParser.CallContext;
import dev.daybreak.sql.grammar.SqlParser.ComparisonContext;
import dev.daybreak.sql.grammar.SqlParser.GroupByContext;
import dev.daybreak.sql.grammar.SqlParser.IsContext;
import dev.daybreak.sql.grammar.SqlParser.JoinStepContext;
import dev.daybreak.sql.grammar.SqlParser.LambdaContext;
import dev.daybreak.sql.grammar.SqlParser.LikeContext;
import dev.daybreak.sql.grammar.SqlParser.RowLimitContext;
import dev.daybreak.sql.grammar.SqlParser.SelectContext;
import dev.daybreak.sql.grammar.SqlParser.SetOperatorContext;
import dev.daybreak.sql.grammar.SqlParser.StarOptionContext;
import dev.daybreak.sql.grammar.SqlParser.StringContext;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.tree.TerminalNode;
import org.jspecify.annotations.Nullable;

/**
 * Refuses, in Spark's dialect, the clauses of the shared grammar that only DuckDB gives a meaning.
 */
final class DuckDbForms {
  private DuckDbForms() {}

  static void refuse(ParserRuleContext rule, Terminals terminals) {
    if (nameOf(rule) instanceof String form) {
      terminals.require(Language.DUCKDB, rule, form);
    }
    for (ParserRuleContext child : rule.getRuleContexts(ParserRuleContext.class)) {
      refuse(child, terminals);
    }
  }

  private static @Nullable String nameOf(ParserRuleContext rule) {
    return switch (rule) {
      case SelectContext select when select.ON() != null -> "DISTINCT ON";
      case SetOperatorContext operator when operator.NAME() != null -> "BY NAME";
      case StarOptionContext option when option.EXCEPT() == null ->
          "a star with EXCLUDE or REPLACE (write EXCEPT)";
      case JoinStepContext join when join.ASOF() != null -> "ASOF JOIN";
      case GroupByContext keys when keys.DISTINCT() != null -> "GROUP BY DISTINCT";
      case RowLimitContext limit when limit.COMMA() != null || limit.FETCH() != null ->
          "this form of LIMIT";
      case ComparisonContext test when test.quantifier() != null -> "a comparison with ANY or ALL";
      case LikeContext test when test.op.getText().endsWith("~") || test.SIMILAR() != null ->
          "this operator (write RLIKE)";
      case IsContext test when test.IS() == null -> "a test for null without IS";
      case CallArgumentsContext call when call.orderBy() != null -> "ORDER BY inside a call";
      case CallContext call
          when NameCase.same(call.getStart().getText(), "count")
              && call.callArguments().arguments() == null ->
          "count without an argument";
      case StringContext string when string.DOLLAR_STRING() != null -> "a string in dollar quotes";
      case AtTimeZoneContext _ -> "AT TIME ZONE";
      case LambdaContext lambda when lambda.LAMBDA() != null -> "LAMBDA (write x -> ...)";
      case ParserRuleContext _
          when rule.getChildCount() > 0
              && rule.children.getLast() instanceof TerminalNode last
              && last.getSymbol().getType() == SqlParser.COMMA ->
          "a comma at the end of this list";
      default -> null;
    };
  }
}
