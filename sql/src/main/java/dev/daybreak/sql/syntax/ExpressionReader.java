package dev.daybreak.sql.syntax;

import com.google.common.collect.Streams;
import dev.daybreak.plan.Nodes;
import dev.daybreak.sql.grammar.SqlParser;
import dev.daybreak.sql.grammar.SqlParser.AtTimeZoneContext;
import dev.daybreak.sql.grammar.SqlParser.BracesContext;
import dev.daybreak.sql.grammar.SqlParser.CaseContext;
import dev.daybreak.sql.grammar.SqlParser.CastContext;
import dev.daybreak.sql.grammar.SqlParser.CastSuffixContext;
import dev.daybreak.sql.grammar.SqlParser.ColumnContext;
import dev.daybreak.sql.grammar.SqlParser.ConjunctionContext;
import dev.daybreak.sql.grammar.SqlParser.ConstantContext;
import dev.daybreak.sql.grammar.SqlParser.ExistsContext;
import dev.daybreak.sql.grammar.SqlParser.ExprContext;
import dev.daybreak.sql.grammar.SqlParser.ExprsContext;
import dev.daybreak.sql.grammar.SqlParser.ExtractContext;
import dev.daybreak.sql.grammar.SqlParser.FunctionContext;
import dev.daybreak.sql.grammar.SqlParser.GroupContext;
import dev.daybreak.sql.grammar.SqlParser.GroupValueContext;
import dev.daybreak.sql.grammar.SqlParser.IntervalContext;
import dev.daybreak.sql.grammar.SqlParser.JsonPathContext;
import dev.daybreak.sql.grammar.SqlParser.ListContext;
import dev.daybreak.sql.grammar.SqlParser.ListValueContext;
import dev.daybreak.sql.grammar.SqlParser.MemberContext;
import dev.daybreak.sql.grammar.SqlParser.OperandContext;
import dev.daybreak.sql.grammar.SqlParser.OperatorContext;
import dev.daybreak.sql.grammar.SqlParser.PositionContext;
import dev.daybreak.sql.grammar.SqlParser.PredicateContext;
import dev.daybreak.sql.grammar.SqlParser.PrimaryContext;
import dev.daybreak.sql.grammar.SqlParser.StarContext;
import dev.daybreak.sql.grammar.SqlParser.SubscriptContext;
import dev.daybreak.sql.grammar.SqlParser.SuffixContext;
import dev.daybreak.sql.grammar.SqlParser.TypedTextContext;
import dev.daybreak.sql.grammar.SqlParser.ValueContext;
import dev.daybreak.sql.grammar.SqlParser.ValueRestContext;
import dev.daybreak.sql.syntax.Expression.Case;
import dev.daybreak.sql.syntax.Expression.Cast;
import dev.daybreak.sql.syntax.Expression.Exists;
import dev.daybreak.sql.syntax.Expression.Member;
import dev.daybreak.sql.syntax.Expression.Name;
import dev.daybreak.sql.syntax.Expression.NamedArgument;
import dev.daybreak.sql.syntax.Expression.Null;
import dev.daybreak.sql.syntax.Expression.Numeral;
import dev.daybreak.sql.syntax.Expression.Row;
import dev.daybreak.sql.syntax.Expression.Star;
import dev.daybreak.sql.syntax.Expression.Subquery;
import dev.daybreak.sql.syntax.Expression.Text;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.Token;
import org.jspecify.annotations.Nullable;

/** Reads the grammar's expressions. Chains are read in loops, since they may be long. */
final class ExpressionReader {
  /** The operators between values, from the loosest to the tightest. */
  private static final Map<Language, List<Set<String>>> PRECEDENCE =
      Map.of(
          Language.DUCKDB,
              List.of(
                  Set.of("||", "&", "|", "<<", ">>", "->>"),
                  Set.of("+", "-"),
                  Set.of("*", "/", "//", "%", "div"),
                  Set.of("^", "**")),
          Language.SPARK,
              List.of(
                  Set.of("|"),
                  Set.of("^"),
                  Set.of("&"),
                  Set.of("<<", ">>", ">>>"),
                  Set.of("+", "-", "||"),
                  Set.of("*", "/", "%", "div")));

  /** How many tests are being read, one within another. */
  int openTests;

  final CallReader calls;
  private final Terminals terminals;
  private final QueryReader queries;
  private final TypeReader types;

  ExpressionReader(Terminals terminals, QueryReader queries) {
    this.terminals = terminals;
    this.queries = queries;
    this.types = new TypeReader(terminals);
    this.calls = new CallReader(terminals, this, queries);
  }

  List<Expression> all(@Nullable ExprsContext rule) {
    return rule == null ? List.of() : all(rule.expr());
  }

  private List<Expression> all(List<ExprContext> rules) {
    List<Expression> values = new ArrayList<>();
    for (ExprContext rule : rules) {
      values.add(expr(rule));
    }
    return values;
  }

  @Nullable Expression optional(@Nullable ExprContext rule) {
    return rule == null ? null : expr(rule);
  }

  Expression expr(ExprContext rule) {
    List<Expression> alternatives = new ArrayList<>();
    for (ConjunctionContext conjunction : rule.conjunction()) {
      List<Expression> terms = new ArrayList<>();
      for (PredicateContext term : conjunction.predicate()) {
        terms.add(PredicateReader.read(term, this, terminals));
      }
      alternatives.add(connect("and", terms, conjunction));
    }
    return connect("or", alternatives, rule);
  }

  private Expression connect(String connective, List<Expression> terms, ParserRuleContext rule) {
    terminals.requireChain(terms.size(), rule);
    return terms.size() == 1
        ? terms.getFirst()
        : Invocation.operator(Position.of(rule), connective, terms);
  }

  Expression value(ValueContext rule) {
    if (rule.getChildCount() == 1) {
      return operand(rule.operand(0));
    }
    terminals.requireChain(rule.operand().size(), rule);
    Deque<OperandContext> operands = new ArrayDeque<>(rule.operand());
    return operation(
        Position.of(rule),
        operand(operands.remove()),
        operands,
        new ArrayDeque<>(rule.operator()),
        -1);
  }

  /** Goes on from a test that has a clear end, as in {@code x IS NULL::INT + 1}. */
  Expression rest(Expression test, ValueRestContext rule, boolean endsInList) {
    terminals.requireChain(rule.getChildCount(), rule);
    List<SuffixContext> suffixes = rule.suffix();
    Expression value = test;
    if (endsInList && test instanceof Expression.In in) {
      // In x IN l[1:2], the slice is the list's.
      List<SuffixContext> parts =
          suffixes.stream()
              .takeWhile(
                  suffix -> suffix instanceof SubscriptContext || suffix instanceof MemberContext)
              .toList();
      value =
          new Expression.In(
              in.at(), in.value(), suffixed(in.among().at(), in.among(), parts), in.negated());
      suffixes = suffixes.subList(parts.size(), suffixes.size());
    }
    value = suffixed(test.at(), value, suffixes);
    return operation(
        test.at(), value, new ArrayDeque<>(rule.operand()), new ArrayDeque<>(rule.operator()), -1);
  }

  /** Takes the next operators that bind more tightly than the bound. */
  private Expression operation(
      Position at,
      Expression first,
      Deque<OperandContext> operands,
      Deque<OperatorContext> operators,
      int bound) {
    Expression left = first;
    while (!operators.isEmpty() && precedence(operators.element()) > bound) {
      OperatorContext operator = operators.remove();
      String name = Names.fold(operator.getText());
      OperandContext right = operands.remove();
      List<Expression> sides =
          List.of(
              left,
              operation(
                  Position.of(right), operand(right), operands, operators, precedence(operator)));
      left =
          !terminals.spark() && (name.equals("^") || name.equals("**"))
              ? Invocation.function(at, "power", sides)
              : Invocation.operator(at, name, sides);
    }
    return left;
  }

  private int precedence(OperatorContext rule) {
    String written =
        terminals
            .text()
            .sql()
            .substring(rule.getStart().getStartIndex(), rule.getStop().getStopIndex() + 1);
    List<Set<String>> levels = Objects.requireNonNull(PRECEDENCE.get(terminals.language()));
    for (int level = 0; level < levels.size(); level++) {
      if (levels.get(level).contains(Names.fold(written))) {
        return level;
      }
    }
    throw terminals.text().unsupported(Position.of(rule), "The operator " + written);
  }

  private Expression operand(OperandContext rule) {
    terminals.requireChain(rule.getChildCount(), rule);
    Expression value = primary(rule.primary());
    List<Token> signs = rule.signs;
    // To Spark, just the minus that stands next to a number is part of it, even before a cast.
    if (terminals.spark()
        && rule.primary() instanceof ConstantContext
        && value instanceof Numeral
        && !signs.isEmpty()
        && signs.getLast().getType() == SqlParser.DASH) {
      value = signed(signs.getLast(), value);
      signs = signs.subList(0, signs.size() - 1);
    }
    value = suffixed(Position.of(rule.primary()), value, rule.suffix());
    for (Token sign : signs.reversed()) {
      value =
          terminals.spark()
              ? Invocation.operator(Position.of(sign), sign.getText(), List.of(value))
              : signed(sign, value);
    }
    return value;
  }

  /** A minus is part of a number, so that the least BIGINT can be written. */
  static Expression signed(@Nullable Token sign, Expression value) {
    if (sign == null) {
      return value;
    }
    return sign.getType() == SqlParser.DASH && value instanceof Numeral(var _, var written)
        ? new Numeral(
            Position.of(sign), written.startsWith("-") ? written.substring(1) : "-" + written)
        : Invocation.operator(Position.of(sign), sign.getText(), List.of(value));
  }

  private Expression suffixed(Position at, Expression first, List<SuffixContext> suffixes) {
    Expression value = first;
    for (int i = 0; i < suffixes.size(); i++) {
      if (!terminals.spark()
          && i > 0
          && suffixes.get(i - 1) instanceof CastSuffixContext
          && suffixes.get(i) instanceof SubscriptContext) {
        throw terminals
            .text()
            .unsupported(
                Position.of(suffixes.get(i)),
                "A list type of a fixed length (for a subscript, put the cast in parentheses)");
      }
      value = suffixed(at, value, suffixes.get(i));
    }
    return value;
  }

  private Expression suffixed(Position at, Expression value, SuffixContext suffix) {
    return switch (suffix) {
      case CastSuffixContext rule -> new Cast(at, value, types.type(rule.type()), false, false);
      case JsonPathContext rule ->
          rule.literal() == null
              ? new Member(at, value, terminals.word(rule.anyName()))
              : Invocation.operator(
                  at, Operators.SUBSCRIPT, List.of(value, terminals.literal(rule.literal())));
      case AtTimeZoneContext rule ->
          Invocation.operator(at, Operators.AT_TIME_ZONE, List.of(value, primary(rule.primary())));
      case SubscriptContext rule when rule.COLON() == null ->
          Invocation.operator(at, Operators.SUBSCRIPT, List.of(value, expr(rule.lower)));
      case SubscriptContext rule -> {
        terminals.require(Language.DUCKDB, rule, "a slice in brackets");
        yield Invocation.operator(
            at,
            Operators.SLICE,
            List.of(
                value,
                rule.lower == null ? new Numeral(at, "1") : expr(rule.lower),
                rule.upper == null ? new Numeral(at, "-1") : expr(rule.upper)));
      }
      case MemberContext rule when rule.anyName() == null ->
          new Star(at, value, List.of(), List.of());
      case MemberContext rule when rule.callArguments() != null -> calls.method(value, rule);
      case MemberContext rule ->
          value instanceof Name name
              ? new Name(at, Nodes.concat(name.parts(), List.of(terminals.word(rule.anyName()))))
              : new Member(at, value, terminals.word(rule.anyName()));
      default -> throw new IllegalStateException(suffix.getClass().getName());
    };
  }

  private Expression primary(PrimaryContext primary) {
    Position at = Position.of(primary);
    return switch (primary) {
      case ColumnContext rule -> terminals.name(rule);
      case ConstantContext rule -> terminals.literal(rule.literal());
      case FunctionContext rule -> calls.orName(calls.call(rule.call(), rule.callOptions()));
      case GroupValueContext rule -> group(rule.group());
      case StarContext _ -> new Star(at, null, List.of(), List.of());
      case CastContext rule ->
          new Cast(at, expr(rule.expr()), types.type(rule.type()), rule.TRY_CAST() != null, false);
      case CaseContext rule ->
          new Case(
              at,
              optional(rule.subject),
              all(rule.whens),
              all(rule.thens),
              rule.otherwise == null ? new Null(at) : expr(rule.otherwise));
      case TypedTextContext rule -> types.literal(rule);
      case IntervalContext rule -> new IntervalReader(terminals, this).interval(rule);
      case ExtractContext rule ->
          Invocation.function(
              at,
              terminals.spark() ? "extract" : "date_part",
              List.of(
                  rule.name() == null
                      ? terminals.string(rule.string())
                      : new Text(at, terminals.word(rule.name())),
                  expr(rule.expr())));
      case PositionContext rule -> position(rule);
      case ExistsContext rule -> {
        List<Expression> args = items(rule.group());
        yield args.size() == 1 && args.getFirst() instanceof Subquery rows
            ? new Exists(at, rows.query())
            : Invocation.function(at, "exists", args);
      }
      case ListValueContext rule -> list(rule.list());
      case BracesContext rule -> braces(rule);
      default -> throw new IllegalStateException(primary.getClass().getName());
    };
  }

  private Expression position(PositionContext rule) {
    if (rule.IN() == null) {
      terminals.require(Language.SPARK, rule, "position without IN");
    }
    List<Expression> args =
        Nodes.concat(
            List.of(value(rule.value())),
            rule.IN() == null ? all(rule.exprs()) : List.of(expr(rule.expr())));
    return terminals.spark()
        ? Invocation.function(Position.of(rule), "position", args)
        : Invocation.function(Position.of(rule), "strpos", args.reversed());
  }

  Expression group(GroupContext rule) {
    List<Expression> items = items(rule);
    return items.size() == 1 ? items.getFirst() : new Row(Position.of(rule), items);
  }

  /** What stands in parentheses. A query is one item. */
  List<Expression> items(GroupContext rule) {
    if (rule.bareQuery() != null) {
      return List.of(new Subquery(Position.of(rule), queries.query(rule.bareQuery())));
    }
    List<Expression> items =
        calls.arguments(rule.arguments(), rule.arguments().argument().size() > 1);
    if (rule.queryRest().getChildCount() == 0) {
      return items;
    }
    if (items.size() == 1 && items.getFirst() instanceof Subquery first) {
      return List.of(
          new Subquery(Position.of(rule), queries.rest(first.query(), rule.queryRest())));
    }
    throw queries.followsNoQuery(rule.queryRest());
  }

  /** {@code [f(x) FOR x IN xs IF p(x)]} filters a list, and then transforms it. */
  Expression list(ListContext rule) {
    terminals.require(Language.DUCKDB, rule, "a list in brackets (write array(...))");
    Position at = Position.of(rule);
    List<Expression> items = all(rule.exprs());
    if (rule.FOR() == null) {
      return Invocation.function(at, Operators.LIST, items);
    }
    List<String> names = rule.name().stream().map(terminals::word).toList();
    if (items.size() > 1) {
      throw terminals.text().malformed(at, "One value must stand before FOR.");
    }
    Expression source = expr(rule.source);
    if (rule.filter != null) {
      if (names.size() > 1) {
        throw terminals.text().unsupported(at, "IF after a FOR of two names");
      }
      source =
          Invocation.function(
              at,
              "list_filter",
              List.of(source, new Expression.Lambda(at, names, expr(rule.filter))));
    }
    return Invocation.function(
        at, "list_transform", List.of(source, new Expression.Lambda(at, names, items.getFirst())));
  }

  private Expression braces(BracesContext rule) {
    terminals.require(Language.DUCKDB, rule, "a value in braces (write named_struct or map)");
    Position at = Position.of(rule);
    List<Expression> keys = all(rule.entry().stream().map(entry -> entry.expr(0)).toList());
    List<Expression> values = all(rule.entry().stream().map(entry -> entry.expr(1)).toList());
    return rule.MAP() == null
        ? Invocation.function(
            at, Operators.STRUCT, Streams.zip(keys.stream(), values.stream(), this::field).toList())
        : Invocation.function(
            at,
            "map",
            List.of(
                Invocation.function(at, Operators.LIST, keys),
                Invocation.function(at, Operators.LIST, values)));
  }

  private Expression field(Expression key, Expression value) {
    return new NamedArgument(
        key.at(),
        switch (key) {
          case Name name when name.isSimple() -> name.last();
          case Text name -> name.value();
          default -> throw terminals.text().malformed(key.at(), "A field's name must stand here.");
        },
        value);
  }
}
