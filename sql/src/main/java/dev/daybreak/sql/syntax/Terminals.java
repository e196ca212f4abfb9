package dev.daybreak.sql.syntax;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.sql.grammar.SqlParser;
import dev.daybreak.sql.grammar.SqlParser.LiteralContext;
import dev.daybreak.sql.grammar.SqlParser.NamesContext;
import dev.daybreak.sql.grammar.SqlParser.PathContext;
import dev.daybreak.sql.grammar.SqlParser.PathListContext;
import dev.daybreak.sql.grammar.SqlParser.PathsContext;
import dev.daybreak.sql.grammar.SqlParser.StringContext;
import dev.daybreak.sql.syntax.Expression.Cast;
import dev.daybreak.sql.syntax.Expression.Name;
import dev.daybreak.sql.syntax.Expression.Null;
import dev.daybreak.sql.syntax.Expression.Numeral;
import dev.daybreak.sql.syntax.Expression.Text;
import dev.daybreak.sql.syntax.Expression.Truth;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.Token;
import org.antlr.v4.runtime.tree.TerminalNode;
import org.jspecify.annotations.Nullable;

/** Reads names and literals, by the rules of one dialect. */
record Terminals(SqlText text, Language language, Map<String, String> parameters) {
  private static final int MAX_NAME_LENGTH = 1024;

  boolean spark() {
    return language == Language.SPARK;
  }

  /** Refuses a form that only the other dialect has. */
  void require(Language owner, ParserRuleContext rule, String what) {
    if (language != owner) {
      throw text.unsupported(
          Position.of(rule), "In %s dialect, %s".formatted(spark() ? "Spark's" : "DuckDB's", what));
    }
  }

  void requireChain(int terms, ParserRuleContext rule) {
    if (terms > Limits.CHAIN) {
      throw text.error(ErrorCode.LIMIT_EXCEEDED, Position.of(rule), Limits.TOO_LONG);
    }
  }

  /** The text of a rule that is one name, without its quotes. */
  String word(ParserRuleContext rule) {
    Token token = rule.getStart();
    String name =
        token.getType() == SqlParser.QUOTED_NAME ? unquoted(token.getText()) : token.getText();
    if (name.isEmpty() || name.length() > MAX_NAME_LENGTH) {
      throw text.malformed(
          Position.of(token), "A name has 1 to %d characters.".formatted(MAX_NAME_LENGTH));
    }
    return name;
  }

  Name name(ParserRuleContext rule) {
    return new Name(Position.of(rule), word(rule));
  }

  List<Name> names(@Nullable NamesContext rule) {
    return rule == null ? List.of() : rule.name().stream().map(this::name).toList();
  }

  Name path(PathContext rule) {
    return new Name(
        Position.of(rule),
        rule.getRuleContexts(ParserRuleContext.class).stream().map(this::word).toList());
  }

  List<Name> paths(PathsContext rule) {
    return rule.path() == null ? paths(rule.pathList()) : List.of(path(rule.path()));
  }

  List<Name> paths(PathListContext rule) {
    return rule.path().stream().map(this::path).toList();
  }

  Expression literal(LiteralContext rule) {
    Position at = Position.of(rule);
    return switch (rule.getStart().getType()) {
      case SqlParser.NULL -> new Null(at);
      case SqlParser.TRUE, SqlParser.FALSE -> new Truth(at, rule.TRUE() != null);
      case SqlParser.NUMBER, SqlParser.TYPED_NUMBER -> number(rule.getStart());
      default -> string(rule.string());
    };
  }

  Expression number(Token token) {
    Position at = Position.of(token);
    if (spark() && token.getText().contains("_")) {
      throw text.unsupported(at, "In Spark's dialect, an underscore in a number");
    }
    String written = token.getText().replace("_", "");
    Numeral number = new Numeral(at, written);
    return written.endsWith(".") && !spark()
        ? new Cast(
            at,
            number,
            new TypeName.Simple("DECIMAL(%d, 0)".formatted(written.length() - 1)),
            false,
            true)
        : number;
  }

  /**
   * A parameter's value is one literal, whatever its text, so it cannot change the query's shape.
   */
  Text string(StringContext rule) {
    Position at = Position.of(rule);
    if (rule.PARAMETER() != null) {
      require(Language.DUCKDB, rule, "$name (write ${name})");
      String name = rule.getText().substring(1);
      String value = parameters.get(name);
      if (value == null) {
        throw text.unknown(at, "parameter", name, parameters.keySet());
      }
      return new Text(at, whole(Optional.of(value), at), true);
    }
    if (rule.getChildCount() > 1) {
      require(Language.SPARK, rule, "a string that follows another (write a comma or ||)");
    }
    return new Text(
        at,
        rule.children.stream()
            .map(part -> string(((TerminalNode) part).getSymbol()))
            .collect(Collectors.joining()));
  }

  String string(Token token) {
    String written = token.getText();
    int end = written.length() - 1;
    return whole(
        switch (token.getType()) {
          case SqlParser.DOLLAR_STRING -> {
            int quote = written.indexOf('$', 1) + 1;
            yield Optional.of(written.substring(quote, written.length() - quote));
          }
          case SqlParser.PREFIXED_STRING ->
              spark()
                  ? Optional.of(written.substring(2, end))
                  : Escapes.decode(written.substring(2, end));
          default -> spark() ? Escapes.decodeSpark(written) : Optional.of(unquoted(written));
        },
        Position.of(token));
  }

  /** An escape may give half of a surrogate pair. */
  private String whole(Optional<String> decoded, Position at) {
    return decoded
        .filter(StandardCharsets.UTF_8.newEncoder()::canEncode)
        .orElseThrow(() -> text.malformed(at, "An escape here is not a whole Unicode character."));
  }

  private static String unquoted(String written) {
    String quote = written.substring(0, 1);
    return written.substring(1, written.length() - 1).replace(quote + quote, quote);
  }
}
