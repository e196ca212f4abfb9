package dev.daybreak.sql.syntax;

import dev.daybreak.sql.grammar.SqlParser;
import dev.daybreak.sql.grammar.SqlParser.AmountContext;
import dev.daybreak.sql.grammar.SqlParser.IntervalContext;
import dev.daybreak.sql.grammar.SqlParser.IntervalPartContext;
import dev.daybreak.sql.grammar.SqlParser.IntervalRestContext;
import dev.daybreak.sql.grammar.SqlParser.ItemContext;
import dev.daybreak.sql.syntax.Expression.Text;
import java.util.List;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.Token;
import org.jspecify.annotations.Nullable;

/** Reads the literals that start with INTERVAL. */
final class IntervalReader {
  private final Terminals terminals;
  private final ExpressionReader exprs;

  IntervalReader(Terminals terminals, ExpressionReader exprs) {
    this.terminals = terminals;
    this.exprs = exprs;
  }

  Expression interval(IntervalContext rule) {
    Position at = Position.of(rule);
    AmountContext written = rule.amount();
    Expression amount =
        written.group() != null
            ? exprs.group(written.group())
            : written.string() != null
                ? terminals.string(written.string())
                : terminals.number(written.getStart());
    if (rule.UNIT() == null) {
      if (!(amount instanceof Text text && text.value().matches("(?s).*[:A-Za-z].*"))) {
        requireNoBareAlias(rule);
      }
      return Invocation.function(at, Operators.INTERVAL_FUNCTION, List.of(amount));
    }
    IntervalRestContext rest = rule.intervalRest();
    if (rest.getChildCount() > 0 && !terminals.spark()) {
      throw terminals
          .text()
          .malformed(
              Position.of(rest),
              "Write such an interval in words, as in INTERVAL '1 day 2 hours'.");
    }
    terminals.requireChain(rest.getChildCount(), rule);
    Expression sum =
        of(
            at,
            rule.sign,
            amount,
            rule.UNIT().getText() + (rest.TO() == null ? "" : " TO " + rest.UNIT().getText()));
    for (IntervalPartContext part : rest.intervalPart()) {
      Expression more =
          part.NUMBER() == null
              ? new Text(at, terminals.string(part.STRING().getSymbol()))
              : terminals.number(part.NUMBER().getSymbol());
      sum =
          Invocation.operator(
              at, "+", List.of(sum, of(at, part.sign, more, part.UNIT().getText())));
    }
    return sum;
  }

  private static Expression of(Position at, @Nullable Token sign, Expression amount, String unit) {
    Expression signed =
        sign != null && amount instanceof Text text
            ? withSign(sign, text)
            : ExpressionReader.signed(sign, amount);
    return Invocation.function(
        at, Operators.INTERVAL_FUNCTION, List.of(signed, new Text(at, unit)));
  }

  /** A text such as '2:30' is no number, so it takes the sign in. */
  private static Text withSign(Token sign, Text amount) {
    String written = amount.value().strip();
    boolean negative = written.startsWith("-") != (sign.getType() == SqlParser.DASH);
    return new Text(amount.at(), (negative ? "-" : "") + written.replaceFirst("^[-+]", ""));
  }

  /** In {@code INTERVAL 2 hrs} the word would be an alias, and the amount would count seconds. */
  private void requireNoBareAlias(IntervalContext interval) {
    ParserRuleContext around = interval;
    while (around.getParent() != null && around.getStop().equals(interval.getStop())) {
      around = around.getParent();
    }
    if (around instanceof ItemContext item
        && item.word() != null
        && item.getStop().getType() != SqlParser.QUOTED_NAME) {
      throw terminals
          .text()
          .malformed(
              Position.of(item.word()),
              "This is no unit of an INTERVAL. Write one in full, from YEAR to MICROSECOND.");
    }
  }
}
