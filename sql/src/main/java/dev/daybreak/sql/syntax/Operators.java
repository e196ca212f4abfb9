package dev.daybreak.sql.syntax;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.parser.babel.SqlBabelParserImplConstants;
import org.apache.calcite.sql.parser.babel.Token;

/**
 * Rewrites the operators and brackets that Calcite lacks, or binds otherwise than DuckDB. An
 * operator becomes a marker between two that Calcite knows, so {@code a || b} is parsed as {@code a
 * + marker + b}, and {@link Invocation} groups it again.
 */
public final class Operators implements SqlBabelParserImplConstants {
  /** {@code [a, b]} is parsed as a call of this function, and so on. */
  public static final String LIST = "list_value";

  public static final String SUBSCRIPT = "list_extract";
  public static final String SLICE = "list_slice";

  /** {@code LIKE ANY (a, b)} has a call of this function as its pattern. */
  public static final String ANY_PATTERN = "#any";

  public static final String ALL_PATTERNS = "#all";

  /** Calcite's tree has no parentheses, so those that regrouping must respect become this call. */
  public static final String KEPT_GROUP = "#group";

  /** These bind less tightly than a sum, and equally. */
  private static final Set<String> LOOSE = Set.of("||", "&", "|", "<<", ">>", "->>");

  private final Cursor in;
  private final List<Token> out = new ArrayList<>();

  /** Where each open parenthesis is in the output, or -1 if it belongs to a call or a clause. */
  private final Deque<Integer> groups = new ArrayDeque<>();

  private int lastMarker = -1;

  private Operators(List<Token> tokens) {
    in = new Cursor(tokens);
  }

  /** Takes the tokens of {@link Lexer}. */
  static List<Token> rewritten(List<Token> tokens) {
    Operators operators = new Operators(tokens);
    while (operators.in.hasNext()) {
      operators.rewriteNext();
    }
    return operators.out;
  }

  /** The operator that a node stands for, if it is a marker. */
  static Optional<String> marked(SqlNode node) {
    return node instanceof SqlIdentifier name
            && name.isSimple()
            && !name.isComponentQuoted(0)
            && name.getSimple().startsWith("#")
        ? Optional.of(name.getSimple().substring(1))
        : Optional.empty();
  }

  static boolean isLoose(String operator) {
    return LOOSE.contains(operator);
  }

  private void rewriteNext() {
    Token token = in.take();
    String pair = touchesNext() ? token.image + in.peek(0).image : "";
    if (pair.equals("**") || pair.equals("/%") || pair.equals(">>") || pair.equals("->>")) {
      in.take();
      switch (pair) {
        case "**" -> mark(token, STAR, "^");
        case "/%" -> mark(token, PERCENT_REMAINDER, "//");
        default -> mark(token, PLUS, pair);
      }

    } else if (token.kind == CARET) {
      mark(token, STAR, "^");
    } else if (isLoose(token.image)) {
      mark(token, PLUS, token.image);
    } else if (in.isWord(-1, "div")
        && in.place(-1) != Places.Place.TABLES
        && in.endsValue(-2)
        && !endsDistinctOn(-2)
        && in.kind(0) != RPAREN
        && (in.kind(0) == LPAREN || in.kind(0) == CASE || in.endsOperand(0))) {
      mark(token, PERCENT_REMAINDER, "div");
    } else if ((token.kind == ANY || token.kind == ALL)
        && (in.kind(-2) == LIKE || in.kind(-2) == ILIKE)) {
      out.add(Lexer.token(token, IDENTIFIER, token.kind == ANY ? ANY_PATTERN : ALL_PATTERNS));
    } else if (token.kind == LPAREN) {
      int before = in.kind(-2);
      boolean isClause =
          before == OVER || before == GROUP || (before == ON && in.kind(-3) == DISTINCT);
      groups.push(isClause || endsOperand(-2) ? -1 : out.size());
      out.add(token);
    } else if (token.kind == RPAREN) {
      closeGroup(token);
    } else if (token.kind == LBRACKET) {
      brackets(token);
    } else if (token.kind != ARRAY || in.kind(0) != LBRACKET) {
      out.add(token);
    }
  }

  private void closeGroup(Token close) {
    int open = groups.pop();
    int next = in.kind(0);
    boolean isBase = next == CARET || (next == STAR && in.kind(1) == STAR);
    out.add(close);
    if (open >= 0 && (isBase || (lastMarker > open && (next == PLUS || next == MINUS)))) {
      Token first = out.get(open);
      out.addAll(
          open, List.of(Lexer.token(first, IDENTIFIER, KEPT_GROUP), Lexer.token(first, LPAREN)));
      out.add(Lexer.token(close, RPAREN));
    }
  }

  /** A subscript keeps its brackets, around a call that has its positions. */
  private void brackets(Token open) {
    boolean subscript = in.kind(-2) != ARRAY && endsOperand(-2);
    boolean afterIn = in.kind(-2) == IN;
    if (subscript || afterIn) {
      out.add(subscript ? open : Lexer.token(open, LPAREN));
    }
    int name = out.size();
    out.add(Lexer.token(open, IDENTIFIER, subscript ? SUBSCRIPT : LIST));
    out.add(Lexer.token(open, LPAREN));
    while (in.kind(0) != RBRACKET) {
      if (subscript && in.kind(0) == COLON) {
        out.set(name, Lexer.token(open, IDENTIFIER, SLICE));
        colon();
      } else {
        rewriteNext();
      }
    }
    Token close = in.take();
    out.add(Lexer.token(close, RPAREN));
    if (subscript || afterIn) {
      out.add(subscript ? close : Lexer.token(close, RPAREN));
    }
  }

  /** A slice that leaves out an end goes from 1, or to -1. */
  private void colon() {
    Token colon = in.take();
    if (in.kind(-2) == LBRACKET) {
      out.add(Lexer.token(colon, UNSIGNED_INTEGER_LITERAL, "1"));
    }
    out.add(Lexer.token(colon, COMMA));
    if (in.kind(0) == RBRACKET) {
      out.add(Lexer.token(colon, MINUS));
      out.add(Lexer.token(colon, UNSIGNED_INTEGER_LITERAL, "1"));
    }
  }

  private boolean endsOperand(int offset) {
    return in.endsOperand(offset) && !endsDistinctOn(offset);
  }

  private boolean endsDistinctOn(int offset) {
    return in.kind(offset) == RPAREN && in.place(offset) == Places.Place.DISTINCT_KEYS;
  }

  private boolean touchesNext() {
    return in.peek(0).beginLine == in.peek(-1).endLine
        && in.peek(0).beginColumn == in.peek(-1).endColumn + 1;
  }

  private void mark(Token at, int known, String operator) {
    lastMarker = out.size();
    out.add(Lexer.token(at, known));
    out.add(Lexer.token(at, IDENTIFIER, "#" + operator));
    out.add(Lexer.token(at, known));
  }
}
