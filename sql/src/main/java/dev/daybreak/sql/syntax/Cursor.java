package dev.daybreak.sql.syntax;

import java.util.Collections;
import java.util.List;
import java.util.Set;
import org.apache.calcite.sql.parser.babel.SqlBabelParserImplConstants;
import org.apache.calcite.sql.parser.babel.Token;

/** Reads tokens in order, and looks around. An offset counts from the next token to read. */
final class Cursor implements SqlBabelParserImplConstants {
  private final List<Token> tokens;
  private int next;

  Cursor(List<Token> tokens) {
    this.tokens = tokens;
  }

  boolean hasNext() {
    return next < tokens.size();
  }

  Token take() {
    return tokens.get(next++);
  }

  /**
   * From an offset on, where the first of these tokens is outside further parentheses, or else
   * where those around it end.
   */
  int seek(int from, Set<Integer> kinds) {
    int depth = 0;
    int at = from;
    while (kind(at) != EOF && !(depth == 0 && (kind(at) == RPAREN || kinds.contains(kind(at))))) {
      depth += kind(at) == LPAREN ? 1 : kind(at) == RPAREN ? -1 : 0;
      at++;
    }
    return at;
  }

  /** Makes the tokens between two offsets the next to be read. */
  void bringForward(int from, int to) {
    Collections.rotate(tokens.subList(next, next + to), to - from);
  }

  /** Before the start or past the end, EOF. */
  Token peek(int offset) {
    int at = next + offset;
    return at >= 0 && at < tokens.size() ? tokens.get(at) : tokens.getLast();
  }

  int kind(int offset) {
    return peek(offset).kind;
  }

  boolean isWord(int offset, String word) {
    return peek(offset).image.equalsIgnoreCase(word);
  }
}
