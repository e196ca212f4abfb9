package dev.daybreak.sql.syntax;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.Type;
import dev.daybreak.sql.grammar.SqlParser.ArrayTypeContext;
import dev.daybreak.sql.grammar.SqlParser.FieldsContext;
import dev.daybreak.sql.grammar.SqlParser.IntervalTypeContext;
import dev.daybreak.sql.grammar.SqlParser.MapTypeContext;
import dev.daybreak.sql.grammar.SqlParser.StructTypeContext;
import dev.daybreak.sql.grammar.SqlParser.TimeZoneContext;
import dev.daybreak.sql.grammar.SqlParser.TypeContext;
import dev.daybreak.sql.grammar.SqlParser.TypedTextContext;
import dev.daybreak.sql.syntax.Expression.Cast;
import dev.daybreak.sql.syntax.Expression.Text;
import java.math.BigDecimal;
import java.util.List;
import java.util.Locale;
import org.antlr.v4.runtime.tree.ParseTree;

/** Reads the names of types, and the literals that start with one. */
final class TypeReader {
  private static final int DECIMAL_SCALE = 3;

  private final Terminals terminals;

  TypeReader(Terminals terminals) {
    this.terminals = terminals;
  }

  TypeName type(TypeContext rule) {
    return type(rule, 0);
  }

  private TypeName type(TypeContext rule, int around) {
    int depth = around + rule.OPEN_BRACKET().size();
    if (depth > Limits.NESTING) {
      throw terminals.text().error(ErrorCode.LIMIT_EXCEEDED, Position.of(rule), Limits.TOO_NESTED);
    }
    TypeName type =
        switch (rule.baseType()) {
          case ArrayTypeContext array -> new TypeName.ArrayOf(type(array.type(), depth + 1));
          case MapTypeContext map ->
              new TypeName.MapOf(type(map.type(0), depth + 1), type(map.type(1), depth + 1));
          case StructTypeContext struct -> fields(struct.fields(), depth + 1);
          case IntervalTypeContext interval when !terminals.spark() ->
              throw terminals
                  .text()
                  .malformed(
                      Position.of(interval.UNIT(0).getSymbol()),
                      "A cast to INTERVAL takes no unit. Write INTERVAL (amount) and then the unit.");
          default -> new TypeName.Simple(words(rule.baseType().children));
        };
    for (int level = around; level < depth; level++) {
      type = new TypeName.ArrayOf(type);
    }
    return type;
  }

  TypeName.StructOf fields(FieldsContext rule) {
    return fields(rule, 1);
  }

  private TypeName.StructOf fields(FieldsContext rule, int depth) {
    return new TypeName.StructOf(
        rule.field().stream().map(field -> terminals.word(field.anyName())).toList(),
        rule.field().stream().map(field -> type(field.type(), depth)).toList());
  }

  /** Such as {@code DATE '2026-01-31'}. */
  Expression literal(TypedTextContext rule) {
    Position at = Position.of(rule);
    Text value = terminals.string(rule.string());
    String type = words(rule.children.subList(0, rule.getChildCount() - 1));
    if (type.equals("X")) {
      terminals.require(Language.SPARK, rule, "a literal of bytes");
      return Invocation.function(at, "unhex", List.of(value));
    }
    if (!type.matches("DATE|TIMESTAMP(_[LN]TZ)?")) {
      terminals.require(Language.DUCKDB, rule, "a literal of the type " + type);
    }
    return type.equals("N")
        ? value
        : new Cast(
            at,
            value,
            new TypeName.Simple(type.equals("DECIMAL") ? decimalFor(value.value()) : type),
            false,
            true);
  }

  private static String words(List<ParseTree> parts) {
    StringBuilder name = new StringBuilder();
    for (ParseTree part : parts) {
      String word = part instanceof TimeZoneContext zone ? words(zone.children) : part.getText();
      boolean joined =
          name.isEmpty() || "(,)".contains(word) || name.charAt(name.length() - 1) == '(';
      name.append(joined ? "" : " ").append(word.toUpperCase(Locale.ROOT));
    }
    return name.toString();
  }

  /** Trino's literal keeps its digits. It has at least those of DuckDB's DECIMAL. */
  private static String decimalFor(String text) {
    try {
      BigDecimal value = new BigDecimal(text.strip()).stripTrailingZeros();
      long scale = Math.max(value.scale(), DECIMAL_SCALE);
      long digits = Math.max(scale - value.scale() + value.precision(), scale);
      return digits <= Type.MAX_LONG_PRECISION && scale == DECIMAL_SCALE
          ? "DECIMAL"
          : "DECIMAL(%d, %d)".formatted(Math.max(digits, Type.MAX_LONG_PRECISION), scale);
    } catch (NumberFormatException | ArithmeticException _) {
      return "DECIMAL";
    }
  }
}
