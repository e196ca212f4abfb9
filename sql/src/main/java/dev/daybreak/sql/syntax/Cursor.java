package dev.daybreak.sql.syntax;

import java.util.Collections;
import java.util.List;
import java.util.Set;
import org.apache.calcite.sql.parser.babel.SqlBabelParserImplConstants;
import org.apache.calcite.sql.parser.babel.Token;
import org.jspecify.annotations.Nullable;

/** Reads tokens in order, and looks around. An offset counts from the next token to read. */
final class Cursor implements SqlBabelParserImplConstants {
  private final List<Token> tokens;
  private int next;
  private @Nullable Places places;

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

  Places.Place place(int offset) {
    if (places == null) {
      places = new Places(tokens);
    }
    return places.of(peek(offset));
  }

  /** Whether an operand may end in this token, if it is no word of a clause. */
  boolean endsOperand(int offset) {
    Token token = peek(offset);
    return token.kind == RPAREN
        || token.kind == RBRACKET
        || token.kind == IDENTIFIER
        || token.kind == DECIMAL_NUMERIC_LITERAL
        || token.kind == APPROX_NUMERIC_LITERAL
        || kind(offset - 1) == DOT
        || (token.kind != EOF
            && !Keywords.shapesQuery(token.kind)
            && token.kind != BY
            && (Character.isLetterOrDigit(token.image.charAt(0))
                || "_'\"$".indexOf(token.image.charAt(0)) >= 0));
  }

  /** As {@link #endsOperand}, with the keywords that end a value. */
  boolean endsValue(int offset) {
    return endsOperand(offset) || Set.of(END, NULL, TRUE, FALSE).contains(kind(offset));
  }

  boolean isWord(int offset, String word) {
    return peek(offset).image.equalsIgnoreCase(word);
  }
}
