package dev.daybreak.sql.syntax;

import java.util.Set;
import org.apache.calcite.sql.parser.babel.SqlBabelParserImplConstants;

/** Tells the words that are syntax from those that are names. */
final class Keywords implements SqlBabelParserImplConstants {
  /** The words that shape a query. Calcite's hundreds of other keywords are plain names here. */
  private static final Set<Integer> KEYWORDS =
      Set.of(
          SELECT,
          FROM,
          WHERE,
          GROUP,
          HAVING,
          WINDOW,
          QUALIFY,
          ORDER,
          LIMIT,
          OFFSET,
          FETCH,
          ONLY,
          UNION,
          INTERSECT,
          EXCEPT,
          ALL,
          DISTINCT,
          AS,
          WITH,
          RECURSIVE,
          VALUES,
          JOIN,
          INNER,
          OUTER,
          FULL,
          CROSS,
          NATURAL,
          ON,
          USING,
          LATERAL,
          AND,
          OR,
          NOT,
          IN,
          IS,
          NULL,
          TRUE,
          FALSE,
          BETWEEN,
          SYMMETRIC,
          LIKE,
          ILIKE,
          RLIKE,
          SIMILAR,
          TO,
          ESCAPE,
          EXISTS,
          ANY,
          SOME,
          CASE,
          WHEN,
          THEN,
          ELSE,
          END,
          OVER,
          UNBOUNDED,
          PRECEDING,
          FOLLOWING,
          ASC,
          DESC,
          NULLS,
          SETS,
          FOR,
          BOTH,
          LEADING,
          TRAILING,
          WITHIN,
          ASOF,
          TABLESAMPLE,
          PIVOT,
          UNPIVOT);

  /** Keywords only before a parenthesis. */
  private static final Set<Integer> CALL_KEYWORDS =
      Set.of(CAST, TRY_CAST, EXTRACT, SUBSTRING, POSITION, FILTER, ROLLUP, CUBE);

  static final Set<Integer> COMPARISONS = Set.of(EQ, NE, NE2, LT, LE, GT, GE);

  private static final Set<Integer> FRAME_WORDS = Set.of(PRECEDING, FOLLOWING, CURRENT);

  private Keywords() {}

  static boolean shapesQuery(int kind) {
    return KEYWORDS.contains(kind);
  }

  /** Whether the token that was read last is a keyword where it stands. */
  static boolean isKeyword(Cursor in) {
    int kind = in.kind(-1);
    int before = in.kind(-2);
    int after = in.kind(0);
    if (before == AS && after != LPAREN) {
      return false;
    }
    return switch (kind) {
      case LEFT, RIGHT -> after != LPAREN;
      case SEMI, ANTI -> after == JOIN && before != FROM && before != JOIN && before != COMMA;
      case PARTITION -> after == BY;
      case BY -> before == GROUP || before == ORDER || before == PARTITION;
      case GROUPING -> after == SETS;
      case CURRENT -> after == ROW;
      case IGNORE, RESPECT -> after == NULLS;
      case FIRST, LAST, NEXT -> before == NULLS || before == FETCH;
      case UNKNOWN -> before == IS || (before == NOT && in.kind(-3) == IS);
      case INCLUDE -> before == UNPIVOT;
      case ANY, SOME -> COMPARISONS.contains(before);
      case EXCLUDE, REPLACE ->
          before == UNPIVOT
              || (before == STAR && Set.of(SELECT, DISTINCT, COMMA, DOT).contains(in.kind(-3)));
      case ROW, ROWS, RANGE ->
          before == CURRENT || after == ONLY || in.kind(-3) == OFFSET || startsFrame(in);
      case TRIM -> after == LPAREN && in.kind(in.seek(1, Set.of(FROM))) == FROM;
      default -> KEYWORDS.contains(kind) || (after == LPAREN && CALL_KEYWORDS.contains(kind));
    };
  }

  private static boolean startsFrame(Cursor in) {
    return in.place(-1) == Places.Place.WINDOW
        && (in.endsValue(-2) || Set.of(LPAREN, ASC, DESC).contains(in.kind(-2)))
        && FRAME_WORDS.contains(in.kind(in.seek(0, FRAME_WORDS)));
  }
}
