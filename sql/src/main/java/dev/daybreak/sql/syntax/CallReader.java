package dev.daybreak.sql.syntax;

import dev.daybreak.plan.WindowCall;
import dev.daybreak.sql.SqlException;
import dev.daybreak.sql.grammar.SqlParser.ArgumentContext;
import dev.daybreak.sql.grammar.SqlParser.ArgumentsContext;
import dev.daybreak.sql.grammar.SqlParser.BoundContext;
import dev.daybreak.sql.grammar.SqlParser.CallArgumentsContext;
import dev.daybreak.sql.grammar.SqlParser.CallContext;
import dev.daybreak.sql.grammar.SqlParser.CallOptionsContext;
import dev.daybreak.sql.grammar.SqlParser.ExprContext;
import dev.daybreak.sql.grammar.SqlParser.FrameContext;
import dev.daybreak.sql.grammar.SqlParser.LambdaContext;
import dev.daybreak.sql.grammar.SqlParser.MemberContext;
import dev.daybreak.sql.grammar.SqlParser.NamedArgumentContext;
import dev.daybreak.sql.grammar.SqlParser.OrderByContext;
import dev.daybreak.sql.grammar.SqlParser.PlainArgumentContext;
import dev.daybreak.sql.grammar.SqlParser.WindowContext;
import dev.daybreak.sql.syntax.Expression.Aliased;
import dev.daybreak.sql.syntax.Expression.Name;
import dev.daybreak.sql.syntax.Expression.NamedArgument;
import dev.daybreak.sql.syntax.Expression.Row;
import dev.daybreak.sql.syntax.Expression.Star;
import dev.daybreak.sql.syntax.Expression.Subquery;
import dev.daybreak.sql.syntax.Expression.Text;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.antlr.v4.runtime.ParserRuleContext;
import org.jspecify.annotations.Nullable;

/** Reads calls of functions, with their clauses and windows. */
final class CallReader {
  /** With a unit that has no quotes, each of these is Spark's function of the other name. */
  private static final Map<String, String> TAKE_BARE_UNITS =
      Map.of(
          "date_add",
          "timestampadd",
          "dateadd",
          "timestampadd",
          "timestampadd",
          "timestampadd",
          "date_diff",
          "timestampdiff",
          "datediff",
          "timestampdiff",
          "timediff",
          "timestampdiff",
          "timestampdiff",
          "timestampdiff");

  private final Terminals terminals;
  private final ExpressionReader exprs;
  private final QueryReader queries;

  CallReader(Terminals terminals, ExpressionReader exprs, QueryReader queries) {
    this.terminals = terminals;
    this.exprs = exprs;
    this.queries = queries;
  }

  Invocation call(CallContext rule, @Nullable CallOptionsContext options) {
    return call(Position.of(rule), terminals.word(rule), List.of(), rule.callArguments(), options);
  }

  private Invocation call(
      Position at,
      String written,
      List<Expression> first,
      CallArgumentsContext inside,
      @Nullable CallOptionsContext options) {
    String name = Names.fold(written);
    List<Expression> args = new ArrayList<>(first);
    args.addAll(
        inside.bareQuery() == null
            ? arguments(inside.arguments(), name.equals("struct"))
            : List.of(new Subquery(Position.of(inside), queries.query(inside.bareQuery()))));
    OrderByContext order = inside.orderBy();
    if (options != null && options.orderBy() != null) {
      if (order != null) {
        throw terminals
            .text()
            .malformed(Position.of(options), "This call already has an ORDER BY.");
      }
      order = options.orderBy();
      if (args.size() == 1 && name.matches("listagg|string_agg")) {
        // Only Trino and Spark have this form, and it has none of DuckDB's commas.
        args.add(new Text(at, ""));
      }
    }
    var treatments =
        Stream.concat(
                Stream.ofNullable(inside.nullTreatment()),
                options == null ? Stream.empty() : options.nullTreatment().stream())
            .toList();
    boolean ignoreNulls = treatments.stream().anyMatch(nulls -> nulls.IGNORE() != null);
    if (!treatments.isEmpty() && !ignoreNulls && name.equals("any_value")) {
      terminals.require(Language.SPARK, treatments.getFirst(), "RESPECT NULLS in any_value");
    }
    return normalised(
        withWordedArguments(
            inside,
            new Invocation(
                at,
                name,
                false,
                args,
                inside.DISTINCT() != null,
                ignoreNulls,
                order == null ? List.of() : queries.order(order.orderItems()),
                options == null ? null : exprs.optional(options.expr()),
                options == null || options.OVER() == null
                    ? null
                    : options.window() == null
                        ? reference(options.name())
                        : window(options.window()))));
  }

  /**
   * The name that the call stands for, if it is Spark's {@code IDENTIFIER('a' || 'b')}, or else the
   * call.
   */
  Expression orName(Invocation call) {
    if (terminals.spark()
        && DataFrames.columnOf(call, terminals.text()).orElse(null) instanceof Expression column) {
      return column;
    }
    if (!terminals.spark() || !call.name().equals("identifier") || call.args().size() != 1) {
      return call;
    }
    String name = joined(call.args().getFirst());
    try {
      return new Name(call.at(), Parser.path(name));
    } catch (SqlException _) {
      throw terminals.text().malformed(call.at(), "\"%s\" is no name.".formatted(name));
    }
  }

  private String joined(Expression strings) {
    return switch (strings) {
      case Text text -> text.value();
      case Invocation call when call.name().equals("||") || call.name().equals("concat") -> {
        StringBuilder all = new StringBuilder();
        for (Expression part : call.args()) {
          all.append(joined(part));
        }
        yield all.toString();
      }
      default ->
          throw terminals.text().unsupported(strings, "IDENTIFIER of anything but joined strings");
    };
  }

  /** What stands before the function's name is its first argument, or in Spark its schema. */
  Invocation method(Expression first, MemberContext rule) {
    if (terminals.spark() && first instanceof Name schema) {
      return call(
          first.at(),
          schema + "." + terminals.word(rule.anyName()),
          List.of(),
          rule.callArguments(),
          rule.callOptions());
    }
    terminals.require(Language.DUCKDB, rule, "a function's name after a dot");
    return call(
        first.at(),
        terminals.word(rule.anyName()),
        List.of(first),
        rule.callArguments(),
        rule.callOptions());
  }

  /** Takes in the arguments that follow FROM, FOR and PLACING. */
  private Invocation withWordedArguments(CallArgumentsContext rule, Invocation call) {
    if (rule.side == null && rule.placing == null && rule.origin == null && rule.length == null) {
      return call;
    }
    List<Expression> args = new ArrayList<>(call.args());
    rule.expr().forEach(arg -> args.add(exprs.expr(arg)));
    if (call.name().equals("trim")
        && rule.origin != null
        && rule.expr().size() == 1
        && args.size() <= 2) {
      return call.with(
          rule.LEADING() != null ? "ltrim" : rule.TRAILING() != null ? "rtrim" : "trim",
          terminals.spark() ? args : args.reversed());
    }
    if (rule.side == null
        && rule.origin != null
        && call.args().size() == 1
        && call.name().matches(rule.placing == null ? "substr(ing)?" : "overlay")) {
      return call.with(call.name(), args);
    }
    throw terminals
        .text()
        .malformed(
            call.at(),
            "Syntax error in the arguments of %s. Write commas between them."
                .formatted(call.name()));
  }

  private Invocation normalised(Invocation call) {
    List<Expression> args = call.args();
    if (call.name().equals("count") && args.size() == 1) {
      if (!call.distinct() && args.getFirst() instanceof Star star && star.owner() == null) {
        return call.with("count", List.of());
      }
      if (args.getFirst() instanceof Row row && !terminals.spark()) {
        return call.with(Invocation.COUNT_ROWS, row.items());
      }
    }
    String function = TAKE_BARE_UNITS.get(call.name());
    return function != null && args.size() == 3 && args.getFirst() instanceof Name unit
        ? call.with(
            function, List.of(new Text(unit.at(), unit.toString()), args.get(1), args.get(2)))
        : call;
  }

  /**
   * @param fields whether they make a struct, whose fields Spark names with or without AS
   */
  List<Expression> arguments(@Nullable ArgumentsContext rule, boolean fields) {
    List<Expression> args = new ArrayList<>();
    for (ArgumentContext argument : rule == null ? List.<ArgumentContext>of() : rule.argument()) {
      Position at = Position.of(argument);
      Expression value = exprs.expr(argument.getRuleContext(ExprContext.class, 0));
      args.add(
          switch (argument) {
            case LambdaContext lambda ->
                new Expression.Lambda(
                    at, lambda.name().stream().map(terminals::word).toList(), value);
            case NamedArgumentContext named ->
                new NamedArgument(at, terminals.word(named.anyName()), value);
            case PlainArgumentContext plain when plain.AS() != null ->
                new Aliased(at, value, terminals.name(plain.anyName()));
            case PlainArgumentContext plain when plain.word() != null -> {
              if (!fields || !terminals.spark()) {
                throw terminals
                    .text()
                    .malformed(
                        Position.of(plain.word()),
                        "Syntax error at or near \"%s\".".formatted(plain.word().getText()));
              }
              yield new Aliased(at, value, terminals.name(plain.word()));
            }
            default -> value;
          });
    }
    return args;
  }

  private Window.Reference reference(ParserRuleContext name) {
    return new Window.Reference(Position.of(name), terminals.word(name));
  }

  Window.Specification window(WindowContext rule) {
    FrameContext frame = rule.frame();
    return new Window.Specification(
        Position.of(rule),
        rule.word() == null ? null : reference(rule.word()),
        exprs.all(rule.exprs()),
        rule.orderItems() == null ? List.of() : queries.order(rule.orderItems()),
        frame == null
            ? null
            : new Window.Frame(frame.ROWS() != null, bound(frame.bound(0)), bound(frame.bound(1))));
  }

  private Window.Bound bound(@Nullable BoundContext rule) {
    if (rule == null || rule.CURRENT() != null) {
      return new Window.Bound(WindowCall.Side.CURRENT_ROW, null);
    }
    boolean precedes = rule.PRECEDING() != null;
    return rule.UNBOUNDED() != null
        ? new Window.Bound(
            precedes ? WindowCall.Side.UNBOUNDED_PRECEDING : WindowCall.Side.UNBOUNDED_FOLLOWING,
            null)
        : new Window.Bound(
            precedes ? WindowCall.Side.PRECEDING : WindowCall.Side.FOLLOWING,
            exprs.value(rule.value()));
  }
}
