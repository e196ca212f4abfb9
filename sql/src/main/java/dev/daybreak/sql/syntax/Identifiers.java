package dev.daybreak.sql.syntax;

import com.google.common.base.Ascii;
import dev.daybreak.plan.Literal;
import dev.daybreak.sql.grammar.SqlParser;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import org.antlr.v4.runtime.Token;
import org.jspecify.annotations.Nullable;

/**
 * Puts the values of variables where Spark reads them as SQL: in IDENTIFIER and EXECUTE IMMEDIATE.
 */
public final class Identifiers {
  private Identifiers() {}

  /**
   * What may follow USING.
   *
   * @param variables by folded name
   * @param constants gives the value of a query of one constant, or null if only running can tell
   */
  public record Values(
      Map<String, Literal> variables, Function<Query, @Nullable Literal> constants) {
    public static final Values NONE = new Values(Map.of(), _ -> null);
  }

  /** Takes the text of each variable that has one, by its folded name. */
  public static StatementText fill(
      StatementText written,
      Map<String, String> parameters,
      Function<String, Optional<String>> variables,
      Values values) {
    StatementText statement = ExecuteImmediate.unwrap(written, parameters, variables, values);
    String sql = statement.sql();
    if (!Ascii.toLowerCase(sql).contains("identifier")) {
      return statement;
    }
    List<Token> tokens = Lexer.scan(new SqlText(sql), Language.SPARK);
    StringBuilder filled = new StringBuilder();
    int copied = 0;
    for (int i = 1, depth = 0; i < tokens.size() - 1; i++) {
      Token token = tokens.get(i);
      if (token.getType() == SqlParser.OPEN
          && (depth > 0 || tokens.get(i - 1).getType() == SqlParser.IDENTIFIER)) {
        depth++;
      } else if (depth > 0 && token.getType() == SqlParser.CLOSE) {
        depth--;
      } else if (depth > 0
          && token.getText().matches("[\\p{L}_]\\w*|`[^`]+`")
          && tokens.get(i + 1).getType() != SqlParser.OPEN
          && variables.apply(Names.fold(token.getText().replace("`", ""))).orElse(null)
              instanceof String value) {
        filled
            .append(sql, copied, token.getStartIndex())
            .append('\'')
            .append(value.replace("\\", "\\\\").replace("'", "\\'"))
            .append('\'');
        Substitution.requireSize(filled);
        copied = token.getStopIndex() + 1;
      }
    }
    return new StatementText(filled + sql.substring(copied), statement.line(), statement.column());
  }

  /** The text of an EXECUTE IMMEDIATE, before any parameter in its own strings is filled in. */
  public static Optional<String> executedText(
      StatementText statement, Function<String, Optional<String>> variables) {
    return ExecuteImmediate.textOf(statement, variables);
  }
}
