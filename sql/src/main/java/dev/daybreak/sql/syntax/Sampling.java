package dev.daybreak.sql.syntax;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.sql.grammar.SqlParser.SampleContext;
import dev.daybreak.sql.syntax.Expression.Name;
import dev.daybreak.sql.syntax.Expression.Numeral;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import org.antlr.v4.runtime.tree.ParseTree;
import org.jspecify.annotations.Nullable;

/** Reads Spark's TABLESAMPLE as a filter on a random draw, or as a LIMIT. */
public final class Sampling {
  /** The function that is as {@code rand}, but draws other values from the same seed. */
  public static final String DRAW = "draw for a sample";

  private Sampling() {}

  static Source of(Source table, SampleContext rule, Terminals terminals) {
    terminals.require(Language.SPARK, rule, "TABLESAMPLE (filter on random())");
    Position at = Position.of(rule);
    String size =
        rule.sampleSize().children.stream()
            .map(ParseTree::getText)
            .collect(Collectors.joining(" "))
            .toUpperCase(Locale.ROOT);
    List<Double> numbers =
        rule.sampleSize().NUMBER().stream().map(number -> numberOf(number.getText())).toList();
    Query rows;
    if (size.matches("[0-9]+ ROWS")) {
      rows =
          new Query.Ordered(
              at, select(table, null), List.of(), null, new Numeral(at, size.split(" ", 2)[0]));
    } else {
      double share =
          size.matches("\\S+ PERCENT")
              ? numbers.getFirst() / 100
              : size.matches("BUCKET [0-9]+ OUT OF [0-9]+")
                  ? numbers.getFirst() / numbers.getLast()
                  : Double.NaN;
      if (!(share >= 0 && share <= 1)
          || (rule.seed != null && !rule.WORD().getText().equalsIgnoreCase("REPEATABLE"))) {
        throw terminals
            .text()
            .error(
                ErrorCode.SYNTAX_ERROR,
                at,
                "Write TABLESAMPLE (n ROWS), (BUCKET x OUT OF y) or (p PERCENT), of at most all rows, and then any REPEATABLE (seed).");
      }
      Expression draw =
          Invocation.function(
              at,
              DRAW,
              rule.seed == null ? List.of() : List.of(new Numeral(at, rule.seed.getText())));
      rows =
          select(table, Invocation.operator(at, "<", List.of(draw, new Numeral(at, share + "D"))));
    }
    Source sampled = new Source.Derived(at, rows);
    return table instanceof Source.Named(var _, var name)
        ? new Source.Renamed(at, sampled, new Name(name.at(), name.last()), List.of())
        : sampled;
  }

  private static double numberOf(String text) {
    return text.matches("[0-9]*\\.?[0-9]+|[0-9]+\\.") ? Double.parseDouble(text) : Double.NaN;
  }

  private static Query select(Source table, @Nullable Expression where) {
    Position at = table.at();
    List<Expression> all = List.of(new Expression.Star(at, null, List.of(), List.of()));
    return new Query.Block(at, false, List.of(), all, table, where, null, null, List.of(), null);
  }
}
