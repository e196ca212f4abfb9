package dev.daybreak.sql.syntax;

import dev.daybreak.plan.Literal;
import dev.daybreak.plan.Type;
import dev.daybreak.sql.grammar.SqlParser;
import dev.daybreak.sql.grammar.SqlParser.ExecuteContext;
import dev.daybreak.sql.grammar.SqlParser.ExprContext;
import dev.daybreak.sql.grammar.SqlParser.ItemContext;
import dev.daybreak.sql.grammar.SqlParser.NameContext;
import java.math.BigDecimal;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.antlr.v4.runtime.Token;
import org.jspecify.annotations.Nullable;

/**
 * Spark's {@code EXECUTE IMMEDIATE text [INTO variables] [USING values]}. It is replaced by the
 * statement that it stands for, so all that holds of statements holds of it.
 */
final class ExecuteImmediate {
  private static final Map<Type, String> SUFFIXES =
      Map.of(Type.TINYINT, "Y", Type.SMALLINT, "S", Type.INTEGER, "", Type.BIGINT, "L");

  private final SqlText text;
  private final Function<String, Optional<String>> variables;
  private final Identifiers.Values known;
  private final QueryReader queries;
  private final Terminals terminals;

  private ExecuteImmediate(
      SqlText text, Function<String, Optional<String>> variables, Identifiers.Values known) {
    this.known = known;
    this.text = text;
    this.variables = variables;
    this.terminals = new Terminals(text, Language.SPARK, Map.of());
    this.queries = new QueryReader(terminals);
  }

  /** Any other statement stays as it is. Takes the text of each variable that has one. */
  static StatementText unwrap(
      StatementText statement,
      Map<String, String> parameters,
      Function<String, Optional<String>> variables,
      Identifiers.Values known) {
    if (!isOne(statement.sql())) {
      return statement;
    }
    return new StatementText(
        new ExecuteImmediate(statement.placed(), variables, known).inner(parameters),
        statement.line(),
        statement.column());
  }

  /** The text as its strings and variables spell it; empty for any other statement. */
  static Optional<String> textOf(
      StatementText statement, Function<String, Optional<String>> variables) {
    if (!isOne(statement.sql())) {
      return Optional.empty();
    }
    var reader = new ExecuteImmediate(statement.placed(), variables, Identifiers.Values.NONE);
    return Optional.of(reader.joined(reader.queries.exprs.expr(reader.parse().expr())));
  }

  private ExecuteContext parse() {
    return Parser.run(text, Lexer.tokens(text, Language.SPARK), SqlParser::execute);
  }

  static boolean isOne(String statement) {
    return statement.regionMatches(true, 0, "EXECUTE", 0, "EXECUTE".length());
  }

  private String inner(Map<String, String> parameters) {
    ExecuteContext rule = parse();
    if (!(rule.WORD(0).getText() + " " + rule.WORD(1).getText())
        .equalsIgnoreCase("EXECUTE IMMEDIATE")) {
      throw text.malformed(Position.of(rule), "Syntax error. Did you mean EXECUTE IMMEDIATE?");
    }
    var written =
        new SqlText(LenientText.computed(joined(queries.exprs.expr(rule.expr())), parameters));
    Map<String, String> values = Substitution.withinString(parameters);

    // A variable's value may spell a reference too, which is then only text.
    SqlText filled =
        source(rule.expr()).contains("${") ? Substitution.withParameters(written, values) : written;
    String sql = withValues(filled.sql(), rule);
    return rule.INTO() == null
        ? sql
        : "SET VAR (%s) = (%s \n)"
            .formatted(
                rule.name().stream().map(NameContext::getText).collect(Collectors.joining(", ")),
                sql);
  }

  private String joined(Expression strings) {
    return switch (strings) {
      case Expression.Text written -> written.value();
      case Invocation call when call.name().matches("\\|\\||concat") -> {
        StringBuilder all = new StringBuilder();
        call.args().forEach(part -> Substitution.requireSize(all.append(joined(part))));
        yield all.toString();
      }
      case Expression.Name name
          when variables.apply(Names.fold(name.toString())).orElse(null) instanceof String value ->
          value;
      default ->
          throw text.unsupported(
              strings, "EXECUTE IMMEDIATE of anything but joined strings and variables");
    };
  }

  /** Puts a value in place of each {@code ?} and {@code :name}. */
  private String withValues(String sql, ExecuteContext rule) {
    List<ItemContext> values = rule.items() == null ? List.of() : rule.items().item();
    Iterator<ItemContext> inOrder = values.iterator();
    Map<String, ItemContext> byName = new HashMap<>();
    values.forEach(value -> byName.put(value.getStop().getText(), value));
    List<Token> tokens = Lexer.scan(new SqlText(sql), Language.SPARK);
    StringBuilder filled = new StringBuilder();
    int copied = 0;
    for (int i = 0; i < tokens.size() - 1; i++) {
      Token marker = tokens.get(i);
      boolean named = marker.getType() == SqlParser.SPARK_COLON;
      ItemContext value =
          named
              ? byName.get(tokens.get(i + 1).getText())
              : marker.getText().equals("?") && inOrder.hasNext() ? inOrder.next() : null;
      if (value != null) {
        boolean isName = i > 1 && tokens.get(i - 2).getType() == SqlParser.IDENTIFIER;
        filled
            .append(sql, copied, marker.getStartIndex())
            .append(isName ? source(value.expr()) : asValue(value.expr()));
        copied = tokens.get(named ? i + 1 : i).getStopIndex() + 1;
        Substitution.requireSize(filled);
      }
    }
    return filled + sql.substring(copied);
  }

  /**
   * A variable gets its full name, since the statement may have a column of the same. An exact
   * number is written out, as in Spark, because a numeral has rules of its own: it has only the
   * digits that it shows, and it may stand for a column's position.
   */
  private String asValue(ExprContext rule) {
    Expression value = queries.exprs.expr(rule);
    if (value instanceof Expression.Name name) {
      String path = Names.fold(name.toString()).replaceFirst("^(system\\.)?session\\.", "");
      String qualified =
          "system.session." + rule.getText().replaceFirst("(?i)^(system\\.)?session\\.", "");
      return "(" + numeral(known.variables().get(path), value).orElse(qualified) + ")";
    }
    if (SyntaxTrees.find(value, Expression.Name.class).findAny().isPresent()) {
      throw text.unsupported(value, "After USING, anything but a constant or a variable alone");
    }
    var named = new Expression.Aliased(value.at(), value, new Expression.Name(value.at(), "value"));
    Literal constant = known.constants().apply(Query.selecting(value.at(), List.of(named), null));
    return "(" + numeral(constant, value).orElse(source(rule)) + ")";
  }

  private Optional<String> numeral(@Nullable Literal value, Expression written) {
    if (value instanceof Literal.Nested && hasDecimals(value.type())) {
      throw text.unsupported(written, "After USING, a decimal within an array, a map or a struct");
    }
    if (!(value instanceof Literal.Exact(var type, var digits))) {
      return Optional.empty();
    }
    return type.kind() == Type.Kind.DECIMAL
        ? Optional.of(new BigDecimal(digits, type.scale()).toPlainString() + "BD")
        : Optional.ofNullable(SUFFIXES.get(type)).map(suffix -> digits + suffix);
  }

  private static boolean hasDecimals(Type type) {
    return type.kind() == Type.Kind.DECIMAL
        || type.children().stream().anyMatch(part -> hasDecimals(part.type()));
  }

  private String source(ExprContext rule) {
    return text.sql().substring(rule.getStart().getStartIndex(), rule.getStop().getStopIndex() + 1);
  }
}
