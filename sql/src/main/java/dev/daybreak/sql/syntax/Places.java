package dev.daybreak.sql.syntax;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.List;
import org.apache.calcite.sql.parser.babel.SqlBabelParserImplConstants;
import org.apache.calcite.sql.parser.babel.Token;

/** Tells in which part of a query each token stands, since a word may be syntax in only one. */
final class Places implements SqlBabelParserImplConstants {
  /** A closing parenthesis has the place that it ends. */
  enum Place {
    /** The items of FROM, and their aliases. */
    TABLES,
    /** The condition of a join, which a comma ends. */
    CONDITION,
    /** The WINDOW clause, outside its definitions. */
    WINDOW_NAMES,
    WINDOW,
    DISTINCT_KEYS,
    /** A call in which FROM stands between arguments. */
    ARGUMENTS,
    OTHER
  }

  private final IdentityHashMap<Token, Place> places = new IdentityHashMap<>();

  /** The tokens' parentheses and brackets are balanced. */
  Places(List<Token> tokens) {
    Deque<Place> around = new ArrayDeque<>();
    Place place = Place.OTHER;
    for (Cursor in = new Cursor(tokens); in.hasNext(); ) {
      Token token = in.take();
      places.put(token, place);
      if (token.kind == LPAREN || token.kind == LBRACKET) {
        around.push(place);
        place = token.kind == LPAREN ? inside(in, place) : Place.OTHER;
      } else if (token.kind == RPAREN || token.kind == RBRACKET) {
        place = around.pop();
      } else if (in.kind(-2) != DOT && in.kind(-2) != AS) {
        place = after(in, place);
      }
    }
  }

  Place of(Token token) {
    return places.getOrDefault(token, Place.OTHER);
  }

  private static Place inside(Cursor in, Place outside) {
    return switch (in.kind(-2)) {
      case OVER -> Place.WINDOW;
      case AS -> outside == Place.WINDOW_NAMES ? Place.WINDOW : Place.OTHER;
      case ON -> in.kind(-3) == DISTINCT ? Place.DISTINCT_KEYS : Place.OTHER;
      case EXTRACT, SUBSTRING, TRIM, POSITION -> Place.ARGUMENTS;
      case FROM, JOIN, COMMA, LPAREN -> outside == Place.TABLES ? outside : Place.OTHER;
      default -> Place.OTHER;
    };
  }

  private static Place after(Cursor in, Place place) {
    return switch (in.kind(-1)) {
      case FROM -> place == Place.ARGUMENTS || in.kind(-2) == DISTINCT ? place : Place.TABLES;
      case JOIN -> Place.TABLES;
      case ON -> place == Place.TABLES ? Place.CONDITION : place;
      case COMMA -> place == Place.CONDITION ? Place.TABLES : place;
      case WINDOW -> Place.WINDOW_NAMES;
      case ORDER -> place == Place.WINDOW ? place : Place.OTHER;
      case SELECT, VALUES, WHERE, GROUP, HAVING, QUALIFY, LIMIT ->
          place == Place.WINDOW || place == Place.DISTINCT_KEYS ? place : Place.OTHER;
      default -> place;
    };
  }
}
