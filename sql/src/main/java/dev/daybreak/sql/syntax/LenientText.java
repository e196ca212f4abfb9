package dev.daybreak.sql.syntax;

import dev.daybreak.plan.JobException;
import dev.daybreak.sql.grammar.SqlParser;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.antlr.v4.runtime.Token;
import org.jspecify.annotations.Nullable;

/** Migrates SQL that 0.4.0 has stored. No character moves. */
public final class LenientText {
  /** A parameter that marks a job of 0.4.0. No reference can name it. */
  private static final String SHORT_COMMENTS = "daybreak short comments";

  private LenientText() {}

  /**
   * Blanks out what that release ignored: a backslash that ends a comment, and a function's NOT
   * NULL and LANGUAGE.
   */
  public static String strict(String sql, Language language) {
    return blanked(sql, language, true);
  }

  /** Whether a comment may take in its next line, in a job's text or in any that it computes. */
  public static boolean mayContinueComment(String sql, @Nullable String dialect) {
    return "spark".equalsIgnoreCase(dialect)
        && (sql.contains("\\\n") || sql.contains("${") || Names.fold(sql).contains("execute"));
  }

  /** For a job of 0.4.0, so that the texts which it computes are migrated too. */
  public static Map<String, String> withShortComments(Map<String, String> parameters) {
    Map<String, String> marked = new LinkedHashMap<>(parameters);
    marked.put(SHORT_COMMENTS, "true");
    return marked;
  }

  /** A text that a job with these parameters has computed. */
  static String computed(String sql, Map<String, String> parameters) {
    return parameters.containsKey(SHORT_COMMENTS) ? withShortComments(sql, Language.SPARK) : sql;
  }

  /**
   * Blanks out only such backslashes. Text that cannot be read stays, and fails when it is used.
   */
  public static String withShortComments(String sql, Language language) {
    try {
      return sql.contains("\\\n") ? blanked(sql, language, false) : sql;
    } catch (JobException _) {
      return sql;
    }
  }

  private static String blanked(String sql, Language language, boolean clauses) {
    char[] strict = sql.replace("\\\n", " \n").toCharArray();
    // No comment goes on past a carriage return.
    List<Token> tokens = Lexer.scan(new SqlText(sql.replace("\\\n", "\\\r")), language);
    boolean inHead = clauses && tokens.getFirst().getType() == SqlParser.CREATE;
    int depth = 0;
    for (int i = 0; i < tokens.size() - 1; i++) {
      Token token = tokens.get(i);
      int type = token.getType();
      inHead &= type != SqlParser.RETURN || depth > 0;
      depth += type == SqlParser.OPEN ? 1 : type == SqlParser.CLOSE ? -1 : 0;
      Token before = tokens.get(Math.max(0, i - 1));
      boolean field = before.getText().endsWith("<") || before.getText().equals(",");
      boolean ignored =
          (type == SqlParser.LANGUAGE && depth == 0 && !field)
              || (type == SqlParser.NOT
                  && depth == 1
                  && before.getType() != SqlParser.IS
                  && tokens.get(i + 1).getType() == SqlParser.NULL);
      if (inHead && ignored) {
        Arrays.fill(strict, token.getStartIndex(), tokens.get(++i).getStopIndex() + 1, ' ');
      } else {
        sql.getChars(
            token.getStartIndex(), token.getStopIndex() + 1, strict, token.getStartIndex());
      }
    }
    return new String(strict);
  }
}
