package dev.daybreak.sql.syntax;

import dev.daybreak.plan.JobException;
import dev.daybreak.sql.grammar.SqlParser;
import java.util.Arrays;
import java.util.List;
import org.antlr.v4.runtime.Token;

/** Migrates SQL that 0.4.0 has stored. No character moves. */
public final class LenientText {
  private LenientText() {}

  /**
   * Blanks out what that release ignored: a backslash that ends a comment, and a function's NOT
   * NULL and LANGUAGE.
   */
  public static String strict(String sql, Language language) {
    return blanked(sql, language, true);
  }

  /** Whether a comment of this text may take in its next line. */
  public static boolean mayContinueComment(String sql) {
    return sql.contains("\\\n");
  }

  /**
   * Blanks out only such backslashes. Text that cannot be read stays, and fails when it is used.
   */
  public static String withShortComments(String sql, Language language) {
    try {
      return mayContinueComment(sql) ? blanked(sql, language, false) : sql;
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
