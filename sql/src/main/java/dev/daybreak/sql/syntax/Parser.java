package dev.daybreak.sql.syntax;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.Interrupts;
import dev.daybreak.sql.SqlException;
import dev.daybreak.sql.grammar.SqlParser;
import dev.daybreak.sql.grammar.SqlParser.ScriptContext;
import dev.daybreak.sql.grammar.SqlParser.StatementContext;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.antlr.v4.runtime.BailErrorStrategy;
import org.antlr.v4.runtime.CommonTokenStream;
import org.antlr.v4.runtime.ListTokenSource;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.RecognitionException;
import org.antlr.v4.runtime.Token;
import org.antlr.v4.runtime.atn.PredictionMode;
import org.antlr.v4.runtime.misc.ParseCancellationException;

/** Turns text into syntax trees. Their depth is within the limit, so it is safe to recurse. */
public final class Parser {
  /** The grammar's rules that may be open at once. A level of parentheses takes 16 at most. */
  private static final int MAX_RULES = 17 * Limits.NESTING;

  private Parser() {}

  /** The one query that a text in DuckDB's dialect holds. */
  public static Query parse(SqlText text, Map<String, String> parameters) {
    List<Token> tokens = Lexer.tokens(text, Language.DUCKDB);
    Token first = tokens.getFirst();
    if (Set.of(
            SqlParser.SELECT,
            SqlParser.FROM,
            SqlParser.WITH,
            SqlParser.VALUES,
            SqlParser.TABLE,
            SqlParser.OPEN)
        .contains(first.getType())) {
      ScriptContext script = run(text, tokens, SqlParser::script);
      if (script.statement().size() > 1) {
        throw unexpected(text, tokens, script.SEMICOLON(0).getSymbol());
      }
      if (read(script.statement(0), new Terminals(text, Language.DUCKDB, parameters))
          instanceof Query query) {
        return query;
      }
    }
    boolean changes =
        first
            .getText()
            .matches("(?i)with|insert|update|delete|merge|create|drop|alter|truncate|call");
    throw text.malformed(
        Position.of(first),
        changes
            ? "A job with an output is one SELECT query. This statement" + Script.NEEDS_SCRIPT
            : "A job is one SELECT query." + Advice.forSyntaxError(tokens, first));
  }

  /** The statements of a script. */
  public static List<Statement> script(
      SqlText text, Language language, Map<String, String> parameters) {
    Terminals terminals = new Terminals(text, language, parameters);
    return run(text, Lexer.tokens(text, language), SqlParser::script).statement().stream()
        .map(statement -> read(statement, terminals))
        .toList();
  }

  /** A text that is one type, such as {@code ARRAY<INT>}. */
  public static TypeName type(String written, Language language) {
    SqlText text = new SqlText(written);
    return new TypeReader(new Terminals(text, language, Map.of()))
        .type(run(text, Lexer.tokens(text, language), SqlParser::wholeType).type());
  }

  /** A text that lists fields, such as {@code id INT, tags ARRAY<STRING>}. */
  public static TypeName.StructOf fields(String written, Language language) {
    SqlText text = new SqlText(written);
    return new TypeReader(new Terminals(text, language, Map.of()))
        .fields(run(text, Lexer.tokens(text, language), SqlParser::wholeFields).fields());
  }

  /** A text in Spark's dialect that is one item of a select list, such as {@code a + 1 AS b}. */
  public static Expression item(String written) {
    SqlText text = new SqlText(written);
    Expression item =
        new QueryReader(new Terminals(text, Language.SPARK, Map.of()))
            .item(run(text, Lexer.tokens(text, Language.SPARK), SqlParser::wholeItem).item());
    checkDepth(item, text);
    return item;
  }

  /** The name that a string in Spark's IDENTIFIER spells. */
  static List<String> path(String written) {
    SqlText text = new SqlText(written);
    return new Terminals(text, Language.SPARK, Map.of())
        .path(run(text, Lexer.tokens(text, Language.SPARK), SqlParser::wholePath).path())
        .parts();
  }

  private static Statement read(StatementContext rule, Terminals terminals) {
    if (terminals.spark()) {
      DuckDbForms.refuse(rule, terminals);
    }
    Statement statement = new StatementReader(terminals).statement(rule);
    checkDepth(statement, terminals.text());
    return statement;
  }

  static <T> T run(SqlText text, List<Token> tokens, Function<SqlParser, T> rule) {
    SqlParser parser =
        new SqlParser(new CommonTokenStream(new ListTokenSource(tokens))) {
          private int depth;

          @Override
          public void enterRule(ParserRuleContext context, int state, int index) {
            Interrupts.check();
            if (++depth > MAX_RULES) {
              throw text.error(
                  ErrorCode.LIMIT_EXCEEDED, Position.of(getCurrentToken()), Limits.TOO_NESTED);
            }
            super.enterRule(context, state, index);
          }

          @Override
          public void exitRule() {
            depth--;
            super.exitRule();
          }
        };
    parser.removeErrorListeners();
    parser.setErrorHandler(new BailErrorStrategy());
    // The grammar is written for this mode, in which the first of two possible readings wins.
    parser.getInterpreter().setPredictionMode(PredictionMode.SLL);
    try {
      return rule.apply(parser);
    } catch (ParseCancellationException e) {
      throw unexpected(
          text,
          tokens,
          e.getCause() instanceof RecognitionException cause
              ? cause.getOffendingToken()
              : parser.getCurrentToken());
    }
  }

  /** The binder judges an expression's exact depth. This keeps it from recursing before it does. */
  private static void checkDepth(Syntax root, SqlText text) {
    record Part(Syntax node, int depth, int inExpression) {}
    Deque<Part> left = new ArrayDeque<>(List.of(new Part(root, 0, 0)));
    while (left.poll() instanceof Part(var node, var depth, var inExpression)) {
      if (depth > Limits.SYNTAX_DEPTH) {
        throw text.error(ErrorCode.LIMIT_EXCEEDED, node, Limits.TOO_LONG);
      }
      if (inExpression > Limits.EXPRESSION_DEPTH + Limits.NESTING) {
        throw text.error(ErrorCode.LIMIT_EXCEEDED, node, Limits.TOO_DEEP);
      }
      for (Syntax child : SyntaxTrees.children(node)) {
        left.add(new Part(child, depth + 1, child instanceof Expression ? inExpression + 1 : 0));
      }
    }
  }

  private static SqlException unexpected(SqlText text, List<Token> tokens, Token token) {
    if (token.getText().equals("?")) {
      return text.unsupported(Position.of(token), "A parameter without a name (write $name)");
    }
    if (token.getType() == Token.EOF) {
      return text.malformed(
          new Position(text.sql().stripTrailing().length()), "The query ends too early.");
    }
    return text.malformed(
        Position.of(token),
        "Syntax error at or near \"%s\".%s"
            .formatted(token.getText(), Advice.forSyntaxError(tokens, token)));
  }
}
