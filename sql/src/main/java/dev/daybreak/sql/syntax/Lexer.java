package dev.daybreak.sql.syntax;

import com.google.common.base.Ascii;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.sql.SqlException;
import dev.daybreak.sql.grammar.SqlLexer;
import dev.daybreak.sql.grammar.SqlParser;
import java.nio.CharBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.antlr.v4.runtime.CharStream;
import org.antlr.v4.runtime.CodePointBuffer;
import org.antlr.v4.runtime.CodePointCharStream;
import org.antlr.v4.runtime.CommonToken;
import org.antlr.v4.runtime.Token;

/** Cuts the text into tokens, and checks its size and nesting. */
final class Lexer {
  private static final Map<String, Integer> KEYWORDS = keywords();

  /** Directly after a part of a setting's value it is no comment, as in {@code SET a=eu--07}. */
  private static final Pattern MORE_OF_VALUE = Pattern.compile("--[^;\\r\\n]*+|/\\*(?! )[^;\\s]*+");

  private static final Pattern COMMENT_MARK = Pattern.compile("/\\*|\\*/");

  /** After anything else, ANY and SOME are names of aggregates. */
  private static final Set<Integer> BEFORE_QUANTIFIER =
      Set.of(
          SqlParser.EQ,
          SqlParser.EQ2,
          SqlParser.NE,
          SqlParser.NE2,
          SqlParser.LT,
          SqlParser.LE,
          SqlParser.GT,
          SqlParser.GE,
          SqlParser.LIKE,
          SqlParser.ILIKE);

  private Lexer() {}

  /** All tokens, of which the last is EOF. Parentheses are balanced. */
  static List<Token> tokens(SqlText text, Language language) {
    List<Token> tokens = scan(text, language);
    checkNesting(tokens, text);
    return tokens;
  }

  /** The tokens of each statement that is not empty, without the semicolons. */
  static List<List<Token>> statements(SqlText text, Language language) {
    List<List<Token>> statements = new ArrayList<>();
    List<Token> tokens = scan(text, language);
    for (int start = 0, end = 0; end < tokens.size(); end++) {
      if (end == tokens.size() - 1 || tokens.get(end).getType() == SqlParser.SEMICOLON) {
        if (end > start) {
          statements.add(tokens.subList(start, end));
        }
        start = end + 1;
      }
    }
    return statements;
  }

  /** All tokens, with no check of parentheses. */
  static List<Token> scan(SqlText text, Language language) {
    String sql = text.sql();
    if (sql.length() > Limits.CHARACTERS) {
      throw text.error(
          ErrorCode.LIMIT_EXCEEDED,
          new Position(0),
          "The query has %d characters, and the limit is %d."
              .formatted(sql.length(), Limits.CHARACTERS));
    }
    // Read as UTF-16 units, so that a token's indexes are those of the string.
    CharStream characters =
        CodePointCharStream.fromBuffer(
            CodePointBuffer.withChars(CharBuffer.wrap(sql.toCharArray())));
    SqlLexer source = new SqlLexer(characters);
    source.spark = language == Language.SPARK;
    List<Token> tokens = new ArrayList<>();
    int previous = Token.INVALID_TYPE;
    int firstOfStatement = 0;
    Matcher more = MORE_OF_VALUE.matcher(sql);
    while (previous != Token.EOF) {
      CommonToken token = (CommonToken) source.nextToken();
      switch (token.getType()) {
        case SqlParser.BLOCK_COMMENT -> {
          characters.seek(endOfComment(token, text));
          continue;
        }
        case SqlParser.DOLLAR_STRING -> {
          int close = sql.indexOf(token.getText(), characters.index());
          if (close < 0) {
            throw leftOpen(token, text);
          }
          characters.seek(close + token.getText().length());
          token.setStopIndex(characters.index() - 1);
        }
        case SqlParser.WORD -> token.setType(typeOfWord(token.getText(), previous));
        case SqlParser.DIGIT_WORD -> {
          if (!source.spark) {
            throw text.malformed(Position.of(token), "This is neither a number nor a name.");
          }
          token.setType(SqlParser.WORD);
        }
        case SqlParser.UNREADABLE -> {
          if ("'\"`".contains(token.getText())) {
            throw leftOpen(token, text);
          }
        }
        default -> {}
      }
      tokens.add(token);
      previous = token.getType();
      if (previous == SqlParser.SEMICOLON) {
        firstOfStatement = tokens.size();
      } else if (source.spark
          && more.region(characters.index(), sql.length()).lookingAt()
          && Substitution.signOfSetting(tokens.subList(firstOfStatement, tokens.size())) > 0) {
        characters.seek(more.end());
        token.setStopIndex(more.end() - 1);
      }
    }
    return tokens;
  }

  private static int typeOfWord(String word, int previous) {
    int type = KEYWORDS.getOrDefault(Ascii.toUpperCase(word), SqlParser.WORD);
    boolean quantifier = type == SqlParser.ANY || type == SqlParser.SOME;
    return quantifier && !BEFORE_QUANTIFIER.contains(previous) ? SqlParser.WORD : type;
  }

  /** The grammar's tokens that have no rule are its keywords. */
  private static Map<String, Integer> keywords() {
    Map<String, Integer> types = new HashMap<>();
    for (int type = SqlLexer.VOCABULARY.getMaxTokenType() + 1;
        type <= SqlParser.VOCABULARY.getMaxTokenType();
        type++) {
      types.put(SqlParser.VOCABULARY.getSymbolicName(type), type);
    }
    types.remove("UNIT");
    for (String unit :
        "MILLENNIUM DECADE YEAR QUARTER MONTH WEEK DAY HOUR MINUTE SECOND MILLISECOND MICROSECOND"
            .split(" ", -1)) {
      types.put(unit, SqlParser.UNIT);
      types.put(unit + "S", SqlParser.UNIT);
    }
    types.put("CENTURY", SqlParser.UNIT);
    types.put("CENTURIES", SqlParser.UNIT);
    return types;
  }

  /** Comments nest. */
  private static int endOfComment(Token opening, SqlText text) {
    String sql = text.sql();
    Matcher mark = COMMENT_MARK.matcher(sql).region(opening.getStopIndex() + 1, sql.length());
    for (int depth = 1; mark.find(); ) {
      depth += sql.startsWith("/*", mark.start()) ? 1 : -1;
      if (depth == 0) {
        return mark.end();
      }
    }
    throw leftOpen(opening, text);
  }

  private static SqlException leftOpen(Token token, SqlText text) {
    return text.malformed(Position.of(token), "Syntax error: this quote or comment is left open.");
  }

  private static void checkNesting(List<Token> tokens, SqlText text) {
    Deque<Token> open = new ArrayDeque<>();
    int cases = 0;
    for (Token token : tokens) {
      switch (token.getType()) {
        case SqlParser.OPEN,
            SqlParser.OPEN_BRACKET,
            SqlParser.ARRAY_BRACKET,
            SqlParser.OPEN_BRACE ->
            open.push(token);
        case SqlParser.CLOSE, SqlParser.CLOSE_BRACKET, SqlParser.CLOSE_BRACE -> {
          Token opening = open.poll();
          if (opening == null || !nameOf(opening).equals(nameOf(token))) {
            throw text.malformed(
                Position.of(token), "This %s closes nothing.".formatted(nameOf(token)));
          }
        }
        case SqlParser.CASE -> cases++;
        case SqlParser.END -> cases = Math.max(0, cases - 1);
        default -> {}
      }
      if (open.size() + cases > Limits.NESTING) {
        throw text.error(
            ErrorCode.LIMIT_EXCEEDED,
            Position.of(token),
            "Parentheses and CASE nest more than %d deep.".formatted(Limits.NESTING));
      }
    }
    if (!open.isEmpty()) {
      throw text.malformed(
          Position.of(open.element()),
          "This %s is never closed.".formatted(nameOf(open.element())));
    }
  }

  private static String nameOf(Token token) {
    return switch (token.getType()) {
      case SqlParser.OPEN, SqlParser.CLOSE -> "parenthesis";
      case SqlParser.OPEN_BRACE, SqlParser.CLOSE_BRACE -> "brace";
      default -> "bracket";
    };
  }
}
