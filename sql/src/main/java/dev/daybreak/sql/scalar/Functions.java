package dev.daybreak.sql.scalar;

import dev.daybreak.engine.expr.Constants;
import dev.daybreak.plan.Call;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Exprs;
import dev.daybreak.plan.Function;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.Type;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;

/** The scalar functions and operators, by name. */
public final class Functions {
  static final int MANY = Integer.MAX_VALUE;

  private static final Set<String> CHOOSE_AN_ARGUMENT =
      Set.of(
          "if", "iff", "coalesce", "ifnull", "nvl", "nvl2", "nullif", "least", "greatest", "try");
  private static final Set<String> TAKE_MONTHS =
      Set.of(
          "+",
          "-",
          "*",
          "=",
          "<>",
          "!=",
          "<",
          "<=",
          ">",
          ">=",
          "between",
          "not between",
          "if",
          "date_add",
          "date_sub",
          "time_bucket",
          "date_part",
          "datepart",
          "year",
          "month",
          "day",
          "hour",
          "minute",
          "second");
  private static final Functions ALL = new Functions();

  private final Map<String, Definition> definitions = new HashMap<>();

  /** Writes a function in terms of kernels. */
  interface Definition {
    Expr apply(Arguments args);
  }

  private Functions() {
    defineLogic();
    defineComparisons();
    NumberFunctions.define(this);
    TextFunctions.define(this);
    TimeFunctions.define(this);
    Formats.define(this);
    ForeignFunctions.define(this);
    ForeignTextFunctions.define(this);
    ForeignTimeFunctions.define(this);
    ListFunctions.define(this);
    ListAggregates.define(this);
    LambdaFunctions.define(this);
    MapFunctions.define(this);
    ForeignListFunctions.define(this);
  }

  public static Set<String> names() {
    return ALL.definitions.keySet();
  }

  /** Whether a function's arguments may be intervals with months. */
  public static boolean takesMonths(String name) {
    return TAKE_MONTHS.contains(name);
  }

  /**
   * A call that the query wrote. In DuckDB, decimal arithmetic on a constant null gives a null
   * without a type, which then has no say in the digits of what it meets.
   */
  public static Expr callWritten(String name, List<Expr> args) {
    Expr result = call(name, args);
    boolean forgets =
        CHOOSE_AN_ARGUMENT.contains(name)
            ? args.stream().allMatch(Literals::isUntypedNull)
            : result.type().kind() == Type.Kind.DECIMAL
                && !isChoice(result)
                && args.stream().anyMatch(Functions::isConstantNull);
    return forgets ? Literals.NULL : result;
  }

  /** Such a result can have a value though an argument has none. */
  private static boolean isChoice(Expr result) {
    return result instanceof Call call
        && (call.function() == Function.CASE || call.function() == Function.COALESCE);
  }

  private static boolean isConstantNull(Expr value) {
    return Exprs.symbols(value).isEmpty() && Constants.fold(value) instanceof Literal.Null;
  }

  /** Calls one of {@link #names}. */
  public static Expr call(String name, List<Expr> args) {
    return Objects.requireNonNull(ALL.definitions.get(name)).apply(new Arguments(name, args));
  }

  static Expr call(String name, Expr... args) {
    return call(name, List.of(args));
  }

  /** Defines a function under each of its comma-separated names. */
  void define(String names, int minArgs, int maxArgs, Definition definition) {
    for (String name : names.split(",", -1)) {
      definitions.put(
          name,
          args -> {
            args.expect(minArgs, maxArgs);
            return definition.apply(args);
          });
    }
  }

  /** Gives a function one more name. */
  void alias(String name, String function) {
    definitions.put(name, Objects.requireNonNull(definitions.get(function)));
  }

  /** Gives a function a meaning for a number of arguments that it did not take. */
  void overload(String name, int count, Definition definition) {
    overload(name, args -> args.size() == count, definition);
  }

  /** Gives a function a meaning for arguments that it did not take. */
  void overload(String name, Predicate<Arguments> applies, Definition definition) {
    Definition others = Objects.requireNonNull(definitions.get(name));
    definitions.put(name, args -> (applies.test(args) ? definition : others).apply(args));
  }

  /** Defines a test, and its opposite under another name. */
  void defineTest(String names, String opposite, int minArgs, int maxArgs, Definition definition) {
    define(names, minArgs, maxArgs, definition);
    define(opposite, minArgs, maxArgs, args -> Build.not(definition.apply(args)));
  }

  /** CASE, from pairs of condition and result, and then the last resort. */
  public static Expr choose(List<Expr> conditions, List<Expr> results) {
    if (results.stream().allMatch(Literals::isUntypedNull)) {
      return Literals.NULL;
    }
    if (results.stream().anyMatch(Intervals::hasMonths)) {
      return Intervals.withMonths(
          choose(conditions, results.stream().map(Intervals::withoutMonths).toList()),
          choose(conditions, results.stream().map(Intervals::monthsOf).toList()));
    }
    // The last resort comes first in DuckDB's choice of type, which matters among literals.
    List<Expr> lastFirst = new ArrayList<>(results);
    Collections.rotate(lastFirst, 1);
    Type type = Coercion.common(lastFirst, false);
    List<Expr> args = new ArrayList<>();
    for (int i = 0; i < conditions.size(); i++) {
      args.add(Coercion.condition(conditions.get(i)));
      args.add(Unrounded.to(type, results.get(i)));
    }
    args.add(Unrounded.to(type, results.getLast()));
    return new Call(Function.CASE, args, type);
  }

  private void defineLogic() {
    define(
        "and",
        2,
        MANY,
        args -> Exprs.connect(Function.AND, args.all().stream().map(Coercion::condition).toList()));
    define(
        "or",
        2,
        MANY,
        args -> Exprs.connect(Function.OR, args.all().stream().map(Coercion::condition).toList()));
    define("not", 1, 1, args -> Build.not(args.condition(0)));
    define("is null,is unknown", 1, 1, args -> Build.isNull(args.get(0)));
    define("is not null,is not unknown", 1, 1, args -> Build.isNotNull(args.get(0)));
    defineTest(
        "is true", "is not true", 1, 1, args -> Build.coalesce(args.condition(0), Exprs.FALSE));
    defineTest(
        "is false",
        "is not false",
        1,
        1,
        args -> Build.coalesce(Build.not(args.condition(0)), Exprs.FALSE));
    define("if", 3, 3, args -> choose(args.all().subList(0, 1), args.all().subList(1, 3)));
    define("try", 1, 1, args -> Call.of(Function.TRY, args.get(0).type(), args.get(0)));
    define("coalesce", 1, MANY, Functions::coalesce);
    define("ifnull,nvl", 2, 2, Functions::coalesce);
    define("least", 1, MANY, args -> extreme(Function.LEAST, args));
    define("greatest", 1, MANY, args -> extreme(Function.GREATEST, args));
    define(
        "nullif",
        2,
        2,
        args ->
            choose(
                List.of(Comparisons.equal(args.get(0), args.get(1))),
                List.of(Literals.NULL, args.get(0))));
    define(
        "typeof",
        1,
        1,
        args -> Coercion.explicit(Literal.of(args.get(0).type().toString()), Type.VARCHAR));
  }

  private static Expr coalesce(Arguments args) {
    List<Expr> values = Coercion.unify(args.all());
    return values.size() == 1
        ? values.getFirst()
        : new Call(Function.COALESCE, values, values.getFirst().type());
  }

  private static Expr extreme(Function function, Arguments args) {
    List<Expr> values = Coercion.toCommon(args.all());
    if (values.getFirst().type().nested()) {
      return call(
          function == Function.LEAST ? "list_min" : "list_max", call("list_value", args.all()));
    }
    return values.size() == 1
        ? values.getFirst()
        : Unrounded.extreme(new Call(function, values, values.getFirst().type()), args.all());
  }

  private void defineComparisons() {
    Comparisons.OPERATORS.forEach(
        (names, kernel) ->
            define(names, 2, 2, args -> Comparisons.compare(kernel, args.get(0), args.get(1))));
    defineTest(
        "is not distinct from,<=>",
        "is distinct from",
        2,
        2,
        args -> Comparisons.compare(Function.NOT_DISTINCT, args.get(0), args.get(1)));
    defineTest(
        "between",
        "not between",
        3,
        3,
        args -> Comparisons.between(args.get(0), args.get(1), args.get(2)));
  }
}
