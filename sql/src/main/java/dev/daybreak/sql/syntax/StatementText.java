package dev.daybreak.sql.syntax;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.antlr.v4.runtime.Token;

/**
 * One statement of a script, as it was written.
 *
 * @param line where it starts in its script, from 1
 * @param column likewise
 */
public record StatementText(String sql, int line, int column) {
  /** Cuts a script at its semicolons. Comments between statements are left out. */
  public static List<StatementText> split(String script, Language language) {
    var text = new SqlText(script);
    List<StatementText> statements = new ArrayList<>();
    for (List<Token> tokens :
        SparkHint.reading(text, language, Map.of(), () -> Lexer.statements(text, language))) {
      Position at = Position.of(tokens.getFirst());
      String sql = script.substring(at.offset(), tokens.getLast().getStopIndex() + 1);
      statements.add(new StatementText(sql, text.line(at), text.column(at)));
    }
    return statements;
  }

  /**
   * The same with Spark's <code>${name}</code> filled in, from what SET has given and from
   * parameters.
   */
  public StatementText filled(Map<String, String> settings, Map<String, String> parameters) {
    String filled = Substitution.fill(placed(), settings, parameters).sql();
    return new StatementText(filled.substring(line + column - 2), line, column);
  }

  /** A text in which errors have the lines and columns of the script. */
  public SqlText placed() {
    return new SqlText("\n".repeat(line - 1) + " ".repeat(column - 1) + sql);
  }

  /** Its syntax, whose positions are those of {@link #placed}. */
  public Statement parse(Language language, Map<String, String> parameters) {
    SqlText text = placed();
    List<Statement> statements =
        SparkHint.reading(
            text,
            language,
            parameters,
            () ->
                Parser.script(text, language, language == Language.SPARK ? Map.of() : parameters));
    if (statements.size() > 1) {
      throw text.malformed(statements.get(1).at(), "A variable cannot add a statement.");
    }
    return statements.isEmpty() ? new Statement.Tuning(new Position(0)) : statements.getFirst();
  }
}
