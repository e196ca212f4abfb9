package dev.daybreak.sql.syntax;

import com.google.common.base.CharMatcher;
import com.google.common.base.Strings;
import dev.daybreak.plan.ErrorCode;
import java.io.StringReader;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.calcite.sql.parser.SqlParserPos;
import org.apache.calcite.sql.parser.babel.SimpleCharStream;
import org.apache.calcite.sql.parser.babel.SqlBabelParserImplConstants;
import org.apache.calcite.sql.parser.babel.SqlBabelParserImplTokenManager;
import org.apache.calcite.sql.parser.babel.Token;
import org.apache.calcite.sql.parser.babel.TokenMgrError;

/** Cuts the text into Calcite's tokens, and checks its size and nesting. */
final class Lexer implements SqlBabelParserImplConstants {
  private static final String DIGITS = "[0-9]++(?:_[0-9]++)*+";
  private static final String NUMBER =
      "(?:%1$s(?:\\.(?:%1$s)?+)?+|\\.%1$s)(?:[eE][-+]?+%1$s)?+".formatted(DIGITS);
  private static final String DOLLAR_QUOTE = "\\$(?:[A-Za-z_]\\w*+)?+\\$";
  private static final String ESCAPED = "[eE]'(?:[^'\\\\]++|\\\\.|'')*+'";

  /** Quoted text and comments, which are kept, and what Calcite would misread outside them. */
  private static final Pattern MISREAD =
      Pattern.compile(
          "'[^']*+'|\"[^\"]*+\"|--[^\r\n]*+|/\\*|`[^`\"]*+`|//|==|\\x{FEFF}"
              + "|(?<![\\p{L}\\w$])(?:%s|%s|%s)|\\$(?=[\\p{L}\\w])"
                  .formatted(NUMBER, DOLLAR_QUOTE, ESCAPED),
          Pattern.DOTALL);

  private static final Pattern COMMENT_MARK = Pattern.compile("/\\*|\\*/");

  private Lexer() {}

  /** All tokens, of which the last is EOF. Parentheses are balanced. */
  static List<Token> tokens(SqlText text) {
    if (text.sql().length() > Limits.CHARACTERS) {
      throw text.error(
          ErrorCode.LIMIT_EXCEEDED,
          SqlParserPos.ZERO,
          "The query has %d characters, and the limit is %d."
              .formatted(text.sql().length(), Limits.CHARACTERS));
    }
    Deque<String> strings = new ArrayDeque<>();
    SimpleCharStream characters =
        new SimpleCharStream(new StringReader(respell(text.sql(), strings) + "\n")) {
          {
            setTabSize(1);
          }
        };
    var source = new SqlBabelParserImplTokenManager(characters, DQID);
    List<Token> tokens = new ArrayList<>();
    try {
      do {
        tokens.add(source.getNextToken());
      } while (tokens.getLast().kind != EOF);
    } catch (TokenMgrError e) {
      throw text.error(
          ErrorCode.SYNTAX_ERROR,
          new SqlParserPos(characters.getBeginLine(), characters.getBeginColumn()),
          Advice.forUnreadable(
              text.characterAt(characters.getBeginLine(), characters.getBeginColumn())));
    }
    List<String> lines = text.sql().lines().toList();
    for (Token token : tokens.subList(0, tokens.size() - 1)) {
      restore(token, lines.get(token.beginLine - 1), strings, text);
    }
    checkNesting(tokens, text);
    return tokens;
  }

  /** Gives a token what {@link #respell} kept from Calcite. */
  private static void restore(Token token, String line, Deque<String> strings, SqlText text) {
    char first = line.charAt(token.beginColumn - 1);
    if (token.kind == QUOTED_STRING && first != '\'') {
      String value = strings.remove();
      token.image =
          quoted(
              first == '$'
                  ? value
                  : Escapes.decode(value)
                      .orElseThrow(
                          () ->
                              text.error(
                                  ErrorCode.SYNTAX_ERROR,
                                  position(token),
                                  "An escape here is not a whole Unicode character.")));
    } else if (token.image.contains("_") && CharMatcher.anyOf("'\"").matchesNoneOf(token.image)) {
      String written = line.substring(token.beginColumn - 1, token.endColumn);
      if (written.contains("$")) {
        token.kind = IDENTIFIER;
        token.image = written;
      }
    }
  }

  /** A string literal with this value. */
  static String quoted(String value) {
    return "'" + value.replace("'", "''") + "'";
  }

  /** A keyword or a sign, at the position of another token. */
  static Token token(Token at, int kind) {
    return token(at, kind, tokenImage[kind].replace("\"", ""));
  }

  static Token token(Token at, int kind, String image) {
    Token token = Token.newToken(kind);
    token.kind = kind;
    token.image = image;
    token.beginLine = at.beginLine;
    token.beginColumn = at.beginColumn;
    token.endLine = at.endLine;
    token.endColumn = at.endColumn;
    return token;
  }

  static SqlParserPos position(Token token) {
    return new SqlParserPos(token.beginLine, token.beginColumn);
  }

  /**
   * Every replacement keeps its length, so that positions hold for the original text. A string in
   * dollar quotes or with escapes becomes a blank one, and its text is put aside.
   */
  private static String respell(String sql, Deque<String> strings) {
    StringBuilder out = new StringBuilder(sql);
    Matcher found = MISREAD.matcher(sql);
    for (int end = 0; found.find(end); ) {
      String start = sql.substring(found.start(), found.end());
      boolean dollars = start.startsWith("$") && start.length() > 1;
      end =
          start.equals("/*")
              ? endOfComment(sql, found.end())
              : dollars ? sql.indexOf(start, found.end()) : found.end();
      if (end < 0) {
        // A character that Calcite refuses, as it might not refuse the comment.
        out.setCharAt(found.start(), '#');
        break;
      }
      if (dollars || start.startsWith("e") || start.startsWith("E")) {
        strings.add(
            dollars ? sql.substring(found.end(), end) : start.substring(2, start.length() - 1));
        end += dollars ? start.length() : 0;
        out.replace(found.start(), end, quoted(blank(sql.substring(found.start() + 1, end - 1))));
      } else {
        out.replace(found.start(), end, respelt(sql.substring(found.start(), end)));
      }
    }
    return out.toString();
  }

  /** Comments nest, which they do not for Calcite. Returns -1 if this one is never closed. */
  private static int endOfComment(String sql, int start) {
    Matcher mark = COMMENT_MARK.matcher(sql).region(start, sql.length());
    for (int depth = 1; mark.find(); ) {
      depth += sql.startsWith("/*", mark.start()) ? 1 : -1;
      if (depth == 0) {
        return mark.end();
      }
    }
    return -1;
  }

  private static String respelt(String found) {
    return switch (found.charAt(0)) {
      case '\'', '"', '-' -> found;
      // Calcite would read a-$b as the name of a collation.
      case '$' -> "_";
      case '`' -> found.replace('`', '"');
      case '=' -> "= ";
      // To Calcite, two slashes start a comment, and some comments are hints.
      case '/' -> found.equals("//") ? "/%" : blank(found);
      case '\uFEFF' -> " ";
      // Calcite would end a number at an underscore, and take the rest for an alias.
      default -> Strings.padEnd(found.replace("_", ""), found.length(), ' ');
    };
  }

  private static String blank(String text) {
    return CharMatcher.noneOf("\r\n").replaceFrom(text, ' ');
  }

  private static void checkNesting(List<Token> tokens, SqlText text) {
    Deque<Token> open = new ArrayDeque<>();
    int cases = 0;
    for (Token token : tokens) {
      switch (token.kind) {
        case LPAREN, LBRACKET -> open.push(token);
        case RPAREN, RBRACKET -> {
          Token opening = open.poll();
          if (opening == null || (opening.kind == LPAREN) != (token.kind == RPAREN)) {
            throw text.error(
                ErrorCode.SYNTAX_ERROR,
                position(token),
                "This %s closes nothing.".formatted(nameOf(token)));
          }
        }
        case CASE -> cases++;
        case END -> cases = Math.max(0, cases - 1);
        default -> {}
      }
      if (open.size() + cases > Limits.NESTING) {
        throw text.error(
            ErrorCode.LIMIT_EXCEEDED,
            position(token),
            "Parentheses and CASE nest more than %d deep.".formatted(Limits.NESTING));
      }
    }
    if (!open.isEmpty()) {
      throw text.error(
          ErrorCode.SYNTAX_ERROR,
          position(open.element()),
          "This %s is never closed.".formatted(nameOf(open.element())));
    }
  }

  private static String nameOf(Token token) {
    return token.kind == LPAREN || token.kind == RPAREN ? "parenthesis" : "bracket";
  }
}
