package dev.daybreak.sql.bind.expression;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.Nodes;
import dev.daybreak.plan.Type;
import dev.daybreak.sql.SqlException;
import dev.daybreak.sql.bind.BuiltIns;
import dev.daybreak.sql.bind.Context;
import dev.daybreak.sql.bind.from.Generators;
import dev.daybreak.sql.bind.from.TableFunctions;
import dev.daybreak.sql.bind.names.Column;
import dev.daybreak.sql.bind.names.Scope;
import dev.daybreak.sql.bind.names.Table;
import dev.daybreak.sql.bind.select.LateGenerator;
import dev.daybreak.sql.bind.select.TimeWindows;
import dev.daybreak.sql.rewrite.flags.Flags;
import dev.daybreak.sql.scalar.Build;
import dev.daybreak.sql.scalar.Coercion;
import dev.daybreak.sql.scalar.Comparisons;
import dev.daybreak.sql.scalar.Functions;
import dev.daybreak.sql.scalar.spark.SparkDialect;
import dev.daybreak.sql.syntax.Advice;
import dev.daybreak.sql.syntax.Expression;
import dev.daybreak.sql.syntax.Expression.Name;
import dev.daybreak.sql.syntax.Expression.Row;
import dev.daybreak.sql.syntax.Expression.Truth;
import dev.daybreak.sql.syntax.Invocation;
import dev.daybreak.sql.syntax.SparkHint;
import dev.daybreak.sql.syntax.SqlText;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds what a call is, such as an operator, a generator or an aggregate, and binds it as that. */
public final class CallBinder {
  private static final Set<String> SPECIAL_FUNCTIONS = Set.of("grouping", "grouping_id");

  private static final Set<String> COMPARE_ROWS =
      Set.of("=", "<>", "<", "<=", ">", ">=", "<=>", "is distinct from", "is not distinct from");

  public final List<LateGenerator> lateGenerators = new ArrayList<>();

  private final ExprBinder exprs;
  private final Context context;
  private final SqlText text;
  private final Scope scope;
  private final Memberships tests;
  private final NestedBinder nested;
  private boolean mayUnnest;
  private long sharedSite;
  private @Nullable Table unnested;

  CallBinder(ExprBinder exprs, Scope scope, Memberships tests, NestedBinder nested) {
    this.exprs = exprs;
    this.context = exprs.context;
    this.text = context.text;
    this.scope = scope;
    this.tests = tests;
    this.nested = nested;
  }

  /**
   * Binds a select list, and gives the rows that its one UNNEST makes of each row, if it has one.
   */
  public @Nullable Table allowingUnnest(Runnable bindList) {
    mayUnnest = true;
    bindList.run();
    mayUnnest = false;
    return unnested;
  }

  /** The site of this SELECT's calls that are equal if their arguments are. It is negative. */
  long sharedSite() {
    sharedSite = sharedSite == 0 ? -context.random.nextSite() : sharedSite;
    return sharedSite;
  }

  Expr call(Invocation call) {
    List<Expression> args = call.args();
    if (call.isConnective() && context.spark) {
      return context.dialect.call(call.name(), exprs.bindAll(withKeyAtStart(call)));
    }
    if (call.isConnective()) {
      // In DuckDB a part of the chain is no key of GROUP BY, even in parentheses.
      return context.dialect.call(
          call.name(),
          args.stream()
              .map(
                  term ->
                      term instanceof Invocation part && part.name().equals(call.name())
                          ? call(part)
                          : exprs.bind(term))
              .toList());
    }
    return !context.spark
            && call.isOperator()
            && COMPARE_ROWS.contains(call.name())
            && args.stream().allMatch(Row.class::isInstance)
        ? Comparisons.ofRows(call.name(), tests.row(args.getFirst()), tests.row(args.getLast()))
        : context.spark ? invoke(call) : new Lists(exprs).marked(call, invoke(call));
  }

  /**
   * Spark reads {@code a AND b AND c} as {@code (a AND b) AND c}, so a chain's start may be a key.
   */
  private List<Expression> withKeyAtStart(Invocation chain) {
    List<Expression> terms = chain.args();
    for (int end = terms.size() - 1; end > 1 && exprs.seesKeys(); end--) {
      Expression start = chain.with(chain.name(), terms.subList(0, end));
      if (exprs.aggregation.keys().withShape(exprs.shapes.of(start)).isPresent()) {
        return Nodes.concat(List.of(start), terms.subList(end, terms.size()));
      }
    }
    return terms;
  }

  Expr invoke(Invocation call) {
    if (call.window() != null || Generators.generates(call)) {
      nested.requireNoParameter(call);
    }
    Optional<Expr> ofList =
        new PythonFunctions(context)
            .call(call, exprs, nested.isInLambda())
            .or(() -> nested.special(call))
            .or(() -> new FieldEdits(exprs).bind(call))
            .or(() -> context.session.call(call, exprs, context));
    if (ofList.isPresent()) {
      return ofList.get();
    }
    if (FileColumns.bind(call, exprs.scope().columns()).orElse(null) instanceof Expr file) {
      return file;
    }
    if (Generators.generates(call)) {
      List<Column> columns = generate(call);
      if (columns.size() > 1) {
        throw exprs.misplaced(
            call, call.name() + " gives several columns here, so it must stand alone.");
      }
      return columns.getFirst().value();
    }
    if (context.spark && call.name().equals(TimeWindows.NAME)) {
      if (!context.timeWindows.contains(call)) {
        throw text.unsupported(
            call, "A window outside the select list and GROUP BY (use the column window)");
      }
      return exprs.column(new Name(call.at(), List.of(TimeWindows.TABLE, TimeWindows.NAME)));
    }
    Optional<String> advice = Advice.forFunction(call.name());
    if (advice.isPresent() && !context.spark) {
      throw text.error(ErrorCode.NOT_SUPPORTED, call, advice.get());
    }
    String name = call.name();
    List<Expression> args = call.args();
    if (call.ignoreNulls() && call.window() == null) {
      if (context.spark && name.matches("(first|last)(_value)?|any_value")) {
        return exprs.aggregate(
            call.with(name, Nodes.concat(args, List.of(new Truth(call.at(), true)))));
      }
      throw text.unsupported(call, "IGNORE NULLS outside a window function");
    }
    if (call.window() != null || context.dialect.aggregates().contains(name)) {
      Expr result =
          call.window() == null
              ? exprs.aggregate(call)
              : exprs.windowBinder.bind(call, call.window());
      return context.spark && name.equals("collect_set") ? withEveryNaN(call, result) : result;
    }
    if (WindowBinder.FUNCTIONS.contains(name)) {
      throw text.error(ErrorCode.SYNTAX_ERROR, call, name + " needs an OVER clause.");
    }
    if (RandomFunctions.names(context.spark).contains(name)) {
      if (nested.isInLambda()) {
        throw RowValues.unsupported("in a lambda");
      }
      return context.random.call(call, exprs.bindAll(call.requirePlain().args()), exprs.rowOrder);
    }
    Optional<Expr> clock = context.clock(name).filter(_ -> args.isEmpty());
    if (clock.isEmpty()
        && !context.dialect.functions().contains(name)
        && !SPECIAL_FUNCTIONS.contains(name)) {
      throw call.isOperator()
          ? text.unsupported(call, "The operator " + name.toUpperCase(Locale.ROOT))
          : unknownFunction(call, name);
    }
    call.requirePlain();

    if (name.equals("age") && args.size() == 1) {
      return Functions.call(
          name, List.of(context.clock("today").orElseThrow(), exprs.bind(args.getFirst())));
    }
    if (name.equals("grouping") || name.equals("grouping_id")) {
      Expr bits =
          exprs.aggregation.grouping(
              args.stream()
                  .map(arg -> exprs.requirePerRow(exprs.bindKeyOrOperand(arg), arg, "GROUPING"))
                  .toList());
      return context.spark && name.equals("grouping") ? Coercion.to(Type.TINYINT, bits) : bits;
    }
    if (clock.isPresent()) {
      return clock.get();
    }
    if (context.spark) {
      return context.dialect.call(name, nested.arguments(call, this::sparksArgument));
    }
    List<Expr> values =
        nested.arguments(call, Functions.takesMonths(name) ? exprs::bindOperand : exprs::bind);
    Optional<Expr> item = new Lists(exprs).subscript(call, values);
    return item.isPresent() ? item.get() : Functions.callWritten(name, values);
  }

  /** Beside a decimal, a numeral has just its own digits. A variable or a call has its type's. */
  private Expr sparksArgument(Expression written) {
    Expr value = exprs.bindOperand(written);
    if (written instanceof Expression.Name name
        && value.type().equals(Type.BOOLEAN)
        && exprs.isOnlyAlias(name)
        && Flags.areIn(value)) {
      return Flags.aliased(value);
    }
    return value instanceof Literal.Exact
            && value.type().integral()
            && !(written instanceof Expression.Numeral)
        ? Build.coalesce(value, value)
        : value;
  }

  /** The columns of a select list's one generator. */
  public List<Column> generate(Invocation call) {
    if (!mayUnnest) {
      throw text.error(
          ErrorCode.NOT_SUPPORTED,
          call,
          call.name() + " of one list may stand in FROM, or once among a SELECT's columns.");
    }
    mayUnnest = false;
    if (context.spark && !call.name().equals("unnest")) {
      lateGenerators.add(
          text.at(
              call,
              () ->
                  LateGenerator.of(
                      context, call.name(), exprs.bindAll(Generators.arguments(call)))));
      mayUnnest = true;
      return lateGenerators.getLast().items().columns();
    }
    Table items = text.at(call, () -> new TableFunctions(context).bind(call, scope));
    unnested = items;
    return items.columns();
  }

  private SqlException unknownFunction(Invocation call, String name) {
    SqlException refusal = text.unknown(call, "function", name, functionNames());
    return !context.spark && BuiltIns.has(name, new SparkDialect(true, ZoneOffset.UTC))
        ? SparkHint.addedTo(refusal)
        : refusal;
  }

  /** Without the operators, whose names are symbols or several words. */
  private List<String> functionNames() {
    return Stream.of(
            context.dialect.functions(),
            context.dialect.aggregates(),
            WindowBinder.FUNCTIONS,
            RandomFunctions.names(context.spark),
            SPECIAL_FUNCTIONS)
        .flatMap(Set::stream)
        .filter(name -> name.matches("\\w+"))
        .toList();
  }

  /** To Spark's {@code collect_set}, no NaN equals another. */
  private Expr withEveryNaN(Invocation call, Expr set) {
    if (!set.type().element().floating()) {
      return set;
    }
    Expr nans =
        invoke(
            new Invocation(
                    call.at(),
                    "collect_list",
                    false,
                    call.args(),
                    false,
                    false,
                    call.order(),
                    call.filter(),
                    call.window())
                .filteredBy(Invocation.function(call.at(), "isnan", call.args())));
    Expr numbers =
        context.dialect.call(
            "array_remove", List.of(set, new Literal.Real(set.type().element(), Double.NaN)));
    return context.dialect.call("concat", List.of(numbers, nans));
  }
}
