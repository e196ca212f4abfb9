package dev.daybreak.sql.syntax;

import com.google.common.base.Throwables;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.sql.SqlException;
import java.io.Reader;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.calcite.avatica.util.Casing;
import org.apache.calcite.runtime.CalciteContextException;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.parser.SqlParserPos;
import org.apache.calcite.sql.parser.babel.ParseException;
import org.apache.calcite.sql.parser.babel.SimpleCharStream;
import org.apache.calcite.sql.parser.babel.SqlBabelParserImpl;
import org.apache.calcite.sql.parser.babel.SqlBabelParserImplConstants;
import org.apache.calcite.sql.parser.babel.SqlBabelParserImplTokenManager;
import org.apache.calcite.sql.parser.babel.Token;
import org.apache.calcite.sql.validate.SqlConformanceEnum;
import org.jspecify.annotations.Nullable;

/** Runs Calcite's Babel parser over the tokens of {@link Dialect}. */
public final class Parser {
  private static final int MAX_NAME_LENGTH = 1024;

  private Parser() {}

  /** The one query that the text holds. Its depth is within the limit, so it is safe to recurse. */
  public static SqlNode parse(SqlText text, Map<String, String> parameters) {
    List<Token> tokens = Dialect.tokens(text, parameters);
    int first = tokens.getFirst().kind;
    if (!Set.of(
            SqlBabelParserImplConstants.SELECT,
            SqlBabelParserImplConstants.WITH,
            SqlBabelParserImplConstants.VALUES,
            SqlBabelParserImplConstants.LPAREN)
        .contains(first)) {
      throw text.error(
          ErrorCode.SYNTAX_ERROR,
          Lexer.position(tokens.getFirst()),
          "A job is one SELECT query." + Advice.forSyntaxError(tokens, tokens.getFirst()));
    }
    SqlBabelParserImpl parser = new SqlBabelParserImpl(new Replay(tokens));
    parser.setQuotedCasing(Casing.UNCHANGED);
    parser.setUnquotedCasing(Casing.UNCHANGED);
    parser.setIdentifierMaxLength(MAX_NAME_LENGTH);
    parser.setConformance(SqlConformanceEnum.BABEL);
    SqlNode query;
    try {
      query = parser.SqlStmtEof();
    } catch (ParseException e) {
      throw unexpected(text, tokens, e.currentToken == null ? parser.token : e.currentToken.next);
    } catch (CalciteContextException e) {
      throw text.error(
          ErrorCode.SYNTAX_ERROR,
          new SqlParserPos(e.getPosLine(), e.getPosColumn()),
          Throwables.getRootCause(e).getMessage() + ".");
    } catch (RuntimeException | AssertionError e) {
      // Calcite builds its tree as it reads, and its constructors check their operands.
      throw unexpected(text, tokens, parser.token);
    } catch (StackOverflowError e) {
      throw tooDeep(text, Lexer.position(parser.token));
    }
    checkSize(query, 0, 0, text);
    return query;
  }

  /** The parts of a node. */
  static List<SqlNode> children(SqlNode node) {
    List<? extends @Nullable SqlNode> parts =
        switch (node) {
          case SqlCall call -> call.getOperandList();
          case SqlNodeList list -> list;
          default -> List.of();
        };
    List<SqlNode> present = new ArrayList<>();
    for (SqlNode part : parts) {
      if (part != null) {
        present.add(part);
      }
    }
    return present;
  }

  /**
   * Returns the number of parts. Calcite repeats the operand of a CASE for each WHEN, so a short
   * text can stand for a huge tree.
   *
   * @param links how many operators of its own kind have the node at the start of their chain
   */
  private static int checkSize(SqlNode node, int depth, int links, SqlText text) {
    if (depth > Limits.SYNTAX_DEPTH || links + 2 > Limits.CHAIN) {
      throw tooDeep(text, node.getParserPosition());
    }
    int parts = 1;
    for (SqlNode child : children(node)) {
      boolean continues = parts == 1 && child.getKind() == node.getKind();
      parts += checkSize(child, depth + 1, continues ? links + 1 : 0, text);
      if (parts > Limits.PLAN_SIZE) {
        throw text.error(ErrorCode.LIMIT_EXCEEDED, node, Limits.TOO_LARGE);
      }
    }
    return parts;
  }

  private static SqlException tooDeep(SqlText text, SqlParserPos position) {
    return text.error(
        ErrorCode.LIMIT_EXCEEDED,
        position,
        "More than %d terms are chained or nested here.".formatted(Limits.CHAIN));
  }

  private static SqlException unexpected(SqlText text, List<Token> tokens, Token token) {
    return text.error(
        ErrorCode.SYNTAX_ERROR,
        Lexer.position(token),
        token.kind == SqlBabelParserImplConstants.EOF
            ? "The query ends too early."
            : "Syntax error at or near \"%s\".%s"
                .formatted(
                    token.image.replaceFirst("^#", ""), Advice.forSyntaxError(tokens, token)));
  }

  /** Hands the parser tokens that are already made. */
  private static final class Replay extends SqlBabelParserImplTokenManager {
    private final Iterator<Token> tokens;
    private final Token end;

    Replay(List<Token> tokens) {
      super(new SimpleCharStream(Reader.nullReader(), 1, 1, 1));
      this.tokens = tokens.iterator();
      this.end = tokens.getLast();
    }

    @Override
    public Token getNextToken() {
      return tokens.hasNext() ? tokens.next() : end;
    }
  }
}
