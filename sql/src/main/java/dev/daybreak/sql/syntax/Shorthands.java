package dev.daybreak.sql.syntax;

import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.apache.calcite.sql.parser.babel.SqlBabelParserImplConstants;
import org.apache.calcite.sql.parser.babel.Token;

/** Writes out the clauses that DuckDB and Spark let a query leave out, or put in another place. */
final class Shorthands implements SqlBabelParserImplConstants {
  private static final Set<Integer> SET_OPERATORS = Set.of(UNION, INTERSECT, EXCEPT);

  /** What can follow a query's columns or keys. */
  private static final Set<Integer> AFTER_LIST =
      Sets.union(
          SET_OPERATORS, Set.of(WHERE, GROUP, HAVING, WINDOW, QUALIFY, ORDER, LIMIT, SEMICOLON));

  private static final Set<Integer> AFTER_TABLE =
      Set.of(
          COMMA, JOIN, INNER, LEFT, RIGHT, FULL, CROSS, NATURAL, ON, USING, LATERAL, OFFSET,
          SET_MINUS);

  /** Stands as a query of its own between the sides of a UNION BY NAME. */
  static final String BY_NAME = "#by name";

  /** Stands as the FROM of a SELECT that has a WHERE without one. */
  static final String NO_TABLE = "#no table";

  /** Stands as the first condition of an ASOF join. */
  static final String AS_OF = "#asof";

  /**
   * Stands as the last key of a GROUP BY that makes no group of no rows, as Spark's WITH ROLLUP.
   */
  static final String HAS_ROWS = "#has rows";

  private final Cursor in;
  private final List<Token> out = new ArrayList<>();

  private Shorthands(List<Token> tokens) {
    in = new Cursor(tokens);
  }

  /** Takes the tokens of {@link Lexer}. */
  static List<Token> writtenOut(List<Token> tokens) {
    Shorthands shorthands = new Shorthands(tokens);
    shorthands.copyLevel();
    shorthands.out.add(tokens.getLast());
    return shorthands.out;
  }

  /** Copies up to the closing parenthesis, or the end. */
  private void copyLevel() {
    boolean startsWithNames = in.kind(0) == WITH;
    boolean awaitsSelect = true;
    boolean awaitsFrom = false;
    int firstKey = -1;
    boolean awaitsOn = false;
    while (in.kind(0) != RPAREN && in.kind(0) != EOF) {
      int before = in.kind(-1);
      // After a dot or AS, a keyword is a name.
      int kind = (before == DOT || before == AS) && in.kind(0) != LPAREN ? IDENTIFIER : in.kind(0);
      if (kind == FROM && awaitsSelect) {
        putSelectFirst();
        awaitsSelect = false;
        continue;
      }
      if (kind == BY
          && in.isWord(1, "name")
          && (before == UNION || (before == ALL && in.kind(-2) == UNION))) {
        byName();
        continue;
      }
      if (kind == LATERAL && in.kind(1) == VIEW) {
        lateralView();
        continue;
      }
      if (kind == VALUES && (before == FROM || before == JOIN) && in.kind(1) == LPAREN) {
        valuesInParentheses();
        continue;
      }
      Token token = in.take();
      if (kind == ASOF && before != NATURAL && Set.of(JOIN, LEFT, INNER).contains(in.kind(0))) {
        awaitsOn = true;
        continue;
      }
      if (kind == WHERE && awaitsFrom) {
        add(token, FROM);
        out.add(Lexer.token(token, IDENTIFIER, NO_TABLE));
      }
      if (kind == WITH && firstKey >= 0 && (in.kind(0) == ROLLUP || in.kind(0) == CUBE)) {
        out.addAll(firstKey, List.of(in.take(), Lexer.token(token, LPAREN)));
        add(token, RPAREN, COMMA);
        out.add(Lexer.token(token, IDENTIFIER, HAS_ROWS));
      } else if (kind != COMMA || !endsList()) {
        out.add(token);
      }
      if (awaitsOn && (kind == ON || kind == USING)) {
        // After USING, this is a syntax error.
        out.add(Lexer.token(token, IDENTIFIER, AS_OF));
        add(token, AND);
        awaitsOn = false;
      }
      if (before == FETCH && (in.kind(0) == ROW || in.kind(0) == ROWS)) {
        out.add(Lexer.token(token, UNSIGNED_INTEGER_LITERAL, "1"));
      }
      if (kind == LPAREN) {
        if (before == FILTER && in.kind(0) != WHERE) {
          add(token, WHERE);
        }
        copyLevel();
        out.add(in.take());
      }
      boolean joinsQueries =
          (SET_OPERATORS.contains(kind) && before != STAR)
              || (kind == ALL && SET_OPERATORS.contains(before));
      awaitsSelect = joinsQueries || (kind != SELECT && awaitsSelect && startsWithNames);
      awaitsFrom =
          kind == SELECT || (awaitsFrom && kind != WHERE && (kind != FROM || before == DISTINCT));
      firstKey = kind == BY && before == GROUP ? out.size() : firstKey;
    }
  }

  private void byName() {
    boolean all = in.kind(-1) == ALL;
    Token by = in.take();
    in.take();
    add(by, SELECT);
    out.add(Lexer.token(by, IDENTIFIER, BY_NAME));
    add(by, UNION, all ? ALL : DISTINCT);
  }

  /** Spark's {@code LATERAL VIEW [OUTER] f(x) t AS c} is a join with {@code f(x) t(c)}. */
  private void lateralView() {
    Token lateral = in.take();
    in.take();
    boolean outer = in.kind(0) == OUTER;
    if (outer) {
      in.take();
    }
    add(lateral, outer ? LEFT : INNER, JOIN);
    if (in.kind(1) != LPAREN || in.kind(0) == LPAREN || in.kind(0) == RPAREN) {
      return;
    }
    out.add(in.take());
    copyParentheses();
    out.add(
        in.kind(1) == AS && in.kind(0) != RPAREN && in.kind(0) != LPAREN
            ? in.take()
            : Lexer.token(lateral, IDENTIFIER, "view"));
    if (in.kind(0) == AS && in.kind(1) != EOF && in.kind(1) != RPAREN && in.kind(1) != LPAREN) {
      add(in.take(), LPAREN);
      out.add(in.take());
      add(lateral, RPAREN);
    }
    add(lateral, ON, TRUE);
  }

  private void copyParentheses() {
    out.add(in.take());
    copyLevel();
    out.add(in.take());
  }

  private void valuesInParentheses() {
    Token values = in.take();
    int width = 1;
    for (int at = in.seek(1, Set.of(COMMA));
        in.kind(at) == COMMA;
        at = in.seek(at + 1, Set.of(COMMA))) {
      width++;
    }
    add(values, LPAREN, VALUES);
    do {
      if (in.kind(0) == COMMA) {
        out.add(in.take());
      }
      copyParentheses();
    } while (in.kind(0) == COMMA && in.kind(1) == LPAREN);
    add(values, RPAREN);
    // DuckDB needs an alias here. Spark does not, and numbers the columns from 1.
    if (endsList() || AFTER_TABLE.contains(in.kind(0))) {
      out.add(Lexer.token(values, IDENTIFIER, "#values"));
      for (int column = 1; column <= width; column++) {
        add(values, column == 1 ? LPAREN : COMMA);
        out.add(Lexer.token(values, IDENTIFIER, "col" + column));
      }
      add(values, RPAREN);
    }
  }

  /** Before a FROM that starts its query. */
  private void putSelectFirst() {
    int select = in.seek(0, Sets.union(SET_OPERATORS, Set.of(SELECT)));
    if (in.kind(select) == SELECT) {
      in.bringForward(select, in.seek(select, AFTER_LIST));
    } else {
      add(in.peek(0), SELECT, STAR);
    }
  }

  /** Whether the comma that was read last has no item after it. */
  private boolean endsList() {
    return in.kind(0) == FROM
        || in.kind(0) == RPAREN
        || in.kind(0) == EOF
        || AFTER_LIST.contains(in.kind(0));
  }

  private void add(Token at, int... kinds) {
    for (int kind : kinds) {
      out.add(Lexer.token(at, kind));
    }
  }
}
