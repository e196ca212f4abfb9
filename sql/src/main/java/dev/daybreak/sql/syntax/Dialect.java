package dev.daybreak.sql.syntax;

import com.google.common.collect.Sets;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.Type;
import dev.daybreak.sql.SqlException;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlSelect;
import org.apache.calcite.sql.parser.babel.SqlBabelParserImplConstants;
import org.apache.calcite.sql.parser.babel.Token;

/**
 * Rewrites the tokens of DuckDB's dialect into ones that Calcite's grammar reads with the same
 * meaning. A new token has the position of the one that it stands for.
 */
public final class Dialect implements SqlBabelParserImplConstants {

  /** {@code INTERVAL amount [unit]} is parsed as a call of this function. */
  public static final String INTERVAL_FUNCTION = "$interval";

  /** {@code value AT TIME ZONE zone} is parsed as a call of this function. */
  public static final String AT_TIME_ZONE = "at time zone";

  /** Stands for the ALL of GROUP BY ALL and ORDER BY ALL. */
  private static final String EVERY_COLUMN = "$all";

  /** {@code DISTINCT ON (keys)} is parsed as a first output column that calls this function. */
  private static final String DISTINCT_ON = "$distinct_on";

  private static final int DECIMAL_SCALE = 3;

  private static final Set<String> TABLE_FUNCTIONS =
      Set.of("range", "generate_series", "unnest", "explode");

  private static final Pattern INTERVAL_UNIT =
      Pattern.compile(
          "(millennium|decade|year|quarter|month|week|day|hour|minute|(milli|micro)?second)s?|century|centuries",
          Pattern.CASE_INSENSITIVE);

  private static final Pattern TYPE_OF_LITERAL =
      Pattern.compile(
          "date|time|timestamp(tz)?(_ns)?|timestamp_[ln]tz|decimal|double|real|(tiny|small|big)int|integer|boolean|varchar",
          Pattern.CASE_INSENSITIVE);
  private static final Pattern LATER_WORD_OF_TYPE =
      Pattern.compile("precision|varying|with|without|time|zone", Pattern.CASE_INSENSITIVE);
  private static final Set<Integer> ENDS_OPERAND =
      Sets.union(
          Keywords.COMPARISONS,
          Set.of(
              AND, OR, COMMA, CASE, WHEN, THEN, ELSE, END, SELECT, FROM, JOIN, WHERE, BY, HAVING,
              QUALIFY));

  private final SqlText text;
  private final Map<String, String> parameters;
  private final Cursor in;
  private final List<Token> out = new ArrayList<>();

  private Dialect(SqlText text, Map<String, String> parameters) {
    this.text = text;
    this.parameters = parameters;
    this.in = new Cursor(Shorthands.writtenOut(Operators.rewritten(Lexer.tokens(text))));
  }

  static List<Token> tokens(SqlText text, Map<String, String> parameters) {
    Dialect dialect = new Dialect(text, parameters);
    while (dialect.in.hasNext()) {
      dialect.rewriteNext();
    }
    return dialect.out;
  }

  /** Whether this is the ALL of GROUP BY ALL or ORDER BY ALL. */
  public static boolean isEveryColumn(SqlNode node) {
    return isMarker(node, EVERY_COLUMN);
  }

  /** Whether this is what stands between the sides of a UNION BY NAME. */
  public static boolean isByName(SqlNode query) {
    return query instanceof SqlSelect select
        && isMarker(Parser.children(select.getSelectList()).getFirst(), Shorthands.BY_NAME);
  }

  /** Whether this is the condition that marks an ASOF join. */
  public static boolean isAsOf(SqlNode condition) {
    return isMarker(condition, Shorthands.AS_OF);
  }

  /** Whether this is the FROM of a SELECT that was written without one. */
  public static boolean isNoTable(SqlNode from) {
    return isMarker(from, Shorthands.NO_TABLE);
  }

  /** Whether this is the key that asks for no group if there are no rows. */
  public static boolean isHasRows(SqlNode key) {
    return isMarker(key, Shorthands.HAS_ROWS);
  }

  /** The keys of DISTINCT ON, if that is what this first item of a select list is. */
  public static List<SqlNode> distinctOnKeys(SqlNode item) {
    return item instanceof SqlCall call && call.getOperator().getName().equals(DISTINCT_ON)
        ? Parser.children(call)
        : List.of();
  }

  static boolean isMarker(SqlNode node, String marker) {
    return node instanceof SqlIdentifier name
        && name.names.equals(List.of(marker))
        && !name.isComponentQuoted(0);
  }

  /** Rewrites one token, or the construct that it starts. */
  private void rewriteNext() {
    Token token = in.take();
    int following = in.kind(0);
    if (in.kind(-2) == DOT && isWord(token)) {
      emit(token, IDENTIFIER, token.image);
      return;
    }
    switch (token.kind) {
      case LPAREN -> parentheses(token);
      case INFIX_CAST -> infixCast(token);
      case INTERVAL -> interval(token);
      case DECIMAL_NUMERIC_LITERAL -> decimal(token);
      case HOOK -> throw unsupported(token, "A parameter without a name (write $name)");
      case SEMICOLON -> keepUnless(following == EOF || following == SEMICOLON, token);
      case EXCLUDE -> exclude(token);
      case PLUS -> plus(token);
      case QUOTED_STRING -> {
        if (in.kind(-3) == EXTRACT && following == FROM) {
          emit(token, IDENTIFIER, token.image.replace("'", ""));
        } else {
          out.add(token);
        }
      }

      case NOT -> {
        if (following == NULL
            && !out.isEmpty()
            && (in.kind(-2) == RPAREN || out.getLast().kind == IDENTIFIER)) {
          emit(token, IS);
        }
        keepUnless(in.kind(-2) == AS && in.isWord(0, "materialized"), token);
      }
      case DISTINCT -> {
        if (following == FROM && Keywords.COMPARISONS.contains(in.kind(in.seek(1, ENDS_OPERAND)))) {
          // Calcite would apply the comparison last, and DuckDB applies it first.
          throw unsupported(token, "A comparison without parentheses after IS DISTINCT FROM");
        }
        if (following == ON && in.kind(1) == LPAREN) {
          in.take();
          emit(token, IDENTIFIER, DISTINCT_ON);
          rewriteNext();
          emit(token, COMMA);
        } else {
          keep(token);
        }
      }
      case SEMI, ANTI -> {
        // Without LEFT, Calcite would take the word for an alias, and the join for an inner one.
        if (Keywords.isKeyword(in) && in.kind(-2) != LEFT) {
          emit(token, LEFT);
        }
        keep(token);
      }
      case ASOF -> {
        if (in.kind(-2) == NATURAL) {
          throw unsupported(token, "NATURAL in an ASOF join (write ON)");
        }
        keep(token);
      }
      case EXCEPT, INTERSECT -> {
        int by = following == ALL || following == DISTINCT ? 1 : 0;
        if (in.kind(by) == BY && in.isWord(by + 1, "name")) {
          throw unsupported(token, token.image + " BY NAME");
        }
        keep(token);
      }
      case LIMIT -> {
        if (in.kind(1) == COMMA && in.kind(3) == OFFSET) {
          throw unsupported(token, "OFFSET after a LIMIT of two numbers");
        }
        keep(token);
      }
      case ALL -> {
        if (in.kind(-2) == BY) {
          emit(token, IDENTIFIER, EVERY_COLUMN);
        } else {
          keep(token);
        }
      }
      default -> other(token);
    }
  }

  private void other(Token token) {
    if (isParameter(token)) {
      parameter(token);
    } else if (startsLiteral(token)) {
      String type = restOfType(token);
      emit(token, CAST, LPAREN);
      rewriteNext();
      String value = out.getLast().image;
      emit(token, AS);
      emit(token, IDENTIFIER, type.equalsIgnoreCase("decimal") ? decimalFor(value) : type);
      emit(token, RPAREN);
    } else if (in.isWord(-1, "at") && in.isWord(0, "time") && in.isWord(1, "zone")) {
      atTimeZone(token);
    } else if (in.isWord(-1, "regexp") && in.kind(0) == QUOTED_STRING) {
      emit(token, RLIKE);
    } else if (token.kind == SET_MINUS && in.kind(0) == SELECT) {
      emit(token, EXCEPT);
    } else if ((in.isWord(-1, "isnull") || in.isWord(-1, "notnull"))
        && in.endsValue(-2)
        && in.place(-1) != Places.Place.TABLES) {
      emit(token, IS);
      if (in.isWord(-1, "notnull")) {
        emit(token, NOT);
      }
      emit(token, NULL);
    } else if (in.isWord(-1, "positional") && in.kind(0) == JOIN) {
      throw unsupported(token, "POSITIONAL JOIN");
    } else if (token.kind == IDENTIFIER && Character.isDigit(token.image.charAt(0))) {
      throw text.error(
          ErrorCode.SYNTAX_ERROR, Lexer.position(token), "This is neither a number nor a name.");
    } else {
      keepUnless(
          in.isWord(-1, "materialized")
              && (in.kind(-2) == AS || in.kind(-2) == NOT)
              && in.kind(0) == LPAREN
              && Set.of(SELECT, WITH, VALUES, LPAREN).contains(in.kind(1)),
          token);
    }
  }

  /** Trino's literal keeps its digits. It has at least those of DuckDB's DECIMAL. */
  private static String decimalFor(String quoted) {
    try {
      BigDecimal value =
          new BigDecimal(quoted.substring(1, quoted.length() - 1).strip()).stripTrailingZeros();
      long scale = Math.max(value.scale(), DECIMAL_SCALE);
      long digits = Math.max(scale - value.scale() + value.precision(), scale);
      return digits <= Type.MAX_LONG_PRECISION && scale == DECIMAL_SCALE
          ? "DECIMAL"
          : "DECIMAL(%d, %d)".formatted(Math.max(digits, Type.MAX_LONG_PRECISION), scale);
    } catch (NumberFormatException | ArithmeticException _) {
      return "DECIMAL";
    }
  }

  /** Whether this token starts a type's name that a string follows. */
  private boolean startsLiteral(Token token) {
    int after =
        in.kind(0) == LPAREN && in.kind(1) == UNSIGNED_INTEGER_LITERAL && in.kind(2) == RPAREN
            ? 3
            : 0;
    if (in.isWord(after + 1, "time") && in.isWord(after + 2, "zone") && !in.isWord(after, "at")) {
      after += 3;
    }
    return (in.kind(after) == QUOTED_STRING || isParameter(in.peek(after)))
        && TYPE_OF_LITERAL.matcher(token.image).matches();
  }

  /** It binds as tightly as a subscript, so it becomes {@code value["at time zone"(zone)]}. */
  private void atTimeZone(Token token) {
    in.take();
    in.take();
    emit(token, LBRACKET);
    emit(token, IDENTIFIER, AT_TIME_ZONE);
    emit(token, LPAREN);
    do {
      rewriteNext();
    } while (in.kind(0) != EOF
        && (in.kind(0) == LPAREN || in.kind(0) == DOT || in.kind(-1) == DOT));
    emit(token, RPAREN, RBRACKET);
  }

  /** To Calcite, {@code 5.} is an integer. */
  private void decimal(Token token) {
    if (token.image.endsWith(".")) {
      emit(token, CAST, LPAREN);
      out.add(token);
      emit(token, AS);
      emit(token, IDENTIFIER, "DECIMAL(%d, 0)".formatted(token.image.length() - 1));
      emit(token, RPAREN);
    } else {
      out.add(token);
    }
  }

  /** Calcite drops the sign of {@code +1}, which would then be the position of a column. */
  private void plus(Token token) {
    out.add(token);
    if (Set.of(BY, COMMA, LPAREN).contains(in.kind(-2)) && in.kind(0) == UNSIGNED_INTEGER_LITERAL) {
      emit(token, IDENTIFIER, Operators.KEPT_GROUP);
      emit(token, LPAREN);
      out.add(in.take());
      emit(token, RPAREN);
    }
  }

  /** A type becomes one name, however many words and numbers it has. */
  private void type() {
    Token first = in.take();
    emit(first, IDENTIFIER, restOfType(first));
  }

  private String restOfType(Token first) {
    StringBuilder name = new StringBuilder(first.image);
    while (true) {
      if (in.kind(0) == LPAREN) {
        for (int left = in.seek(1, Set.of()); left >= 0; left--) {
          name.append(in.kind(-1) == COMMA ? " " : "").append(in.take().image);
        }
      } else if (LATER_WORD_OF_TYPE.matcher(in.peek(0).image).matches()
          && (!in.isWord(0, "time") || in.isWord(1, "zone"))
          && (!in.isWord(0, "zone") || in.isWord(-1, "time"))) {
        name.append(' ').append(in.take().image);
      } else {
        break;
      }
    }
    return name.toString();
  }

  /** One column may follow {@code * EXCLUDE} without parentheses. */
  private void exclude(Token token) {
    keep(token);
    if (out.getLast().kind == EXCLUDE && in.kind(0) != LPAREN && in.kind(0) != EOF) {
      emit(token, LPAREN);
      rewriteNext();
      emit(token, RPAREN);
    }
  }

  /** Rewrites up to the closing parenthesis. A call's IGNORE NULLS and ORDER BY move behind it. */
  private void parentheses(Token open) {
    boolean isCall =
        !out.isEmpty()
            && out.getLast().kind == IDENTIFIER
            && in.kind(0) != SELECT
            && in.kind(0) != WITH;
    boolean isCast = in.kind(-2) == CAST || in.kind(-2) == TRY_CAST;
    boolean makesTable = isCall && TABLE_FUNCTIONS.contains(Names.fold(out.getLast().image));
    boolean lacksSeparator =
        isCall
            && out.getLast().image.matches("(?i)listagg|string_agg")
            && in.kind(in.seek(0, Set.of(COMMA))) == RPAREN
            && in.kind(in.seek(0, Set.of()) + 1) == WITHIN;
    out.add(open);
    if (makesTable && in.kind(0) != RPAREN) {
      // Otherwise Calcite may take the first argument for one more column of a table.
      emit(open, LPAREN);
      while (in.kind(0) != COMMA && in.kind(0) != RPAREN && in.kind(0) != EOF) {
        rewriteNext();
      }
      emit(open, RPAREN);
    }
    if (in.kind(0) == LPAREN
        && Set.of(UNION, INTERSECT, EXCEPT).contains(in.kind(in.seek(1, Set.of()) + 1))) {
      // Calcite takes no ORDER BY in parentheses that start with another parenthesis.
      emit(open, SELECT, STAR, FROM);
    }
    while (in.kind(0) != RPAREN && in.kind(0) != EOF) {
      if ((in.kind(0) == IGNORE || in.kind(0) == RESPECT)
          && in.kind(1) == NULLS
          && in.kind(2) == RPAREN) {
        List<Token> treatment = List.of(in.take(), in.take());
        out.add(in.take());
        out.addAll(treatment);
        return;
      }
      if (isCall && in.kind(0) == ORDER) {
        emit(in.peek(0), RPAREN, WITHIN, GROUP, LPAREN);
      }
      rewriteNext();
      if (isCast && in.kind(-1) == AS && isWord(in.peek(0))) {
        type();
      }
    }
    if (lacksSeparator) {
      // Only Trino and Spark have this form, and it has none of DuckDB's commas.
      emit(open, COMMA);
      emit(open, QUOTED_STRING, "''");
    }
    if (in.kind(0) == RPAREN) {
      out.add(in.take());
    }
  }

  /**
   * Calcite applies {@code ::} to everything on its left. A subscript binds as tightly as {@code
   * ::} should, so {@code x::T} becomes {@code x[CAST(NULL AS T)]}.
   */
  private void infixCast(Token token) {
    if (!isWord(in.peek(0))) {
      throw text.error(ErrorCode.SYNTAX_ERROR, Lexer.position(token), "A type must follow \"::\".");
    }
    emit(token, LBRACKET, CAST, LPAREN, NULL, AS);
    type();
    if (in.isWord(-1, "interval") && isUnit(0)) {
      // The word would be an alias, and the amount would count seconds.
      throw text.error(
          ErrorCode.SYNTAX_ERROR,
          Lexer.position(in.peek(0)),
          "A cast to INTERVAL takes no unit. Write INTERVAL (amount) and then the unit.");
    }
    emit(token, RPAREN, RBRACKET);
  }

  private void interval(Token token) {
    int amount = in.kind(0) == MINUS ? 1 : 0;
    boolean hasAmount =
        Set.of(QUOTED_STRING, UNSIGNED_INTEGER_LITERAL, LPAREN).contains(in.kind(amount))
            || isParameter(in.peek(amount));
    // Without a unit, a minus subtracts from a column of this name.
    if (!hasAmount
        || (amount == 1 && !isUnit(in.kind(1) == LPAREN ? in.seek(2, Set.of()) + 1 : 2))) {
      keep(token);
      return;
    }
    // A window frame takes a call only in parentheses.
    emit(token, LPAREN);
    emit(token, IDENTIFIER, INTERVAL_FUNCTION);
    emit(token, LPAREN);
    for (int i = 0; i <= amount; i++) {
      rewriteNext();
    }
    if (isUnit(0)) {
      Token unit = in.take();
      emit(unit, COMMA);
      emit(unit, QUOTED_STRING, "'" + unit.image + "'");
    } else if (isName(in.peek(0)) && !in.peek(-1).image.matches("(?s)'.*[:A-Za-z].*'")) {
      // The word would be an alias, and the amount would count seconds.
      throw text.error(
          ErrorCode.SYNTAX_ERROR,
          Lexer.position(in.peek(0)),
          "This is no unit of an INTERVAL. Write one in full, from YEAR to MICROSECOND.");
    }
    emit(token, RPAREN, RPAREN);
  }

  private boolean isUnit(int offset) {
    return INTERVAL_UNIT.matcher(in.peek(offset).image).matches();
  }

  /**
   * A value becomes one literal token, whatever its text, so it cannot change the query's shape.
   */
  private void parameter(Token token) {
    String name = token.image.substring(1);
    String value = parameters.get(name);
    if (value == null) {
      throw text.unknown(Lexer.position(token), "parameter", name, parameters.keySet());
    }
    if ((in.kind(-2) == LIMIT || in.kind(-2) == OFFSET) && value.matches("[0-9]{1,18}")) {
      emit(token, UNSIGNED_INTEGER_LITERAL, value);
    } else {
      emit(token, QUOTED_STRING, Lexer.quoted(value));
    }
  }

  private void keepUnless(boolean drop, Token token) {
    if (!drop) {
      keep(token);
    }
  }

  /** Keeps the token that was read last, as a plain name unless it is a keyword where it stands. */
  private void keep(Token token) {
    if (isWord(token) && !Keywords.isKeyword(in)) {
      emit(token, IDENTIFIER, token.image);
    } else {
      out.add(token);
    }
  }

  private static boolean isWord(Token token) {
    return token.kind != EOF
        && Character.isLetter(token.image.charAt(0))
        && token.image.indexOf('\'') < 0;
  }

  /** Whether a word after an operand could only be its alias. */
  private static boolean isName(Token token) {
    return token.kind == IDENTIFIER
        || (isWord(token)
            && !Keywords.shapesQuery(token.kind)
            && !Set.of(LEFT, RIGHT, SEMI, ANTI, SET_MINUS, ROWS, RANGE).contains(token.kind));
  }

  private static boolean isParameter(Token token) {
    return token.kind == IDENTIFIER && token.image.startsWith("$");
  }

  private SqlException unsupported(Token token, String what) {
    return text.error(ErrorCode.NOT_SUPPORTED, Lexer.position(token), what + " is not supported.");
  }

  private void emit(Token at, int kind, String image) {
    out.add(Lexer.token(at, kind, image));
  }

  private void emit(Token at, int... kinds) {
    for (int kind : kinds) {
      out.add(Lexer.token(at, kind));
    }
  }
}
