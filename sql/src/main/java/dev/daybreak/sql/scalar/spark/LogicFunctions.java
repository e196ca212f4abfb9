package dev.daybreak.sql.scalar.spark;

import static dev.daybreak.sql.scalar.spark.SparkCall.ZERO;

import dev.daybreak.engine.expr.Constants;
import dev.daybreak.plan.Call;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Exprs;
import dev.daybreak.plan.Function;
import dev.daybreak.plan.Lambdas;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.NestedExprs;
import dev.daybreak.plan.Type;
import dev.daybreak.sql.scalar.Build;
import dev.daybreak.sql.scalar.Comparisons;
import dev.daybreak.sql.scalar.Literals;
import java.util.ArrayList;
import java.util.List;

/** Spark's comparisons, conditions and choices. */
final class LogicFunctions {
  private LogicFunctions() {}

  static void define(SparkFunctions functions) {
    functions.define(
        "and",
        "any any*",
        c -> Exprs.connect(Function.AND, c.all().stream().map(c.session()::condition).toList()));
    functions.define(
        "or",
        "any any*",
        c -> Exprs.connect(Function.OR, c.all().stream().map(c.session()::condition).toList()));
    functions.define("not", "any", c -> Build.not(c.session().condition(c.get(0))));
    functions.define("is null,isnull,is unknown", "any", c -> Build.isNull(c.get(0)));
    functions.define("is not null,isnotnull,is not unknown", "any", c -> Build.isNotNull(c.get(0)));
    functions.defineTest("is true", "is not true", "any", c -> c.call("<=>", c.get(0), Exprs.TRUE));
    functions.defineTest(
        "is false", "is not false", "any", c -> c.call("<=>", c.get(0), Exprs.FALSE));
    Comparisons.OPERATORS.forEach(
        (names, kernel) -> functions.define(names, "any any", c -> compare(kernel, c)));
    functions.defineTest(
        "<=>,is not distinct from,equal_null",
        "is distinct from",
        "any any",
        c -> compare(Function.NOT_DISTINCT, c));
    functions.defineTest(
        "between",
        "not between",
        "any any any",
        c -> Build.and(c.call(">=", c.get(0), c.get(1)), c.call("<=", c.get(0), c.get(2))));
    defineChoices(functions);
    functions.define("typeof", "any", c -> Literal.of(SparkTypes.name(c.type(0))));
    functions.define(
        "raise_error",
        "string",
        c -> Call.of(Function.ERROR, Type.UNTYPED, Build.coalesce(c.get(0), Literal.of("null"))));
    functions.define(
        "assert_true",
        "any string?",
        c ->
            c.call(
                "if",
                c.get(0),
                Literals.NULL,
                c.call(
                    "raise_error",
                    c.or(1, Literal.of("The condition of assert_true is not true.")))));
  }

  private static void defineChoices(SparkFunctions functions) {
    functions.define("if", "any any any", c -> c.session().choose(List.of(c.get(0)), c.from(1)));
    functions.define("coalesce", "any any*", c -> ofUnified(Function.COALESCE, c));
    functions.define("nvl,ifnull", "any any", c -> ofUnified(Function.COALESCE, c));
    functions.define(
        "nvl2", "any any any", c -> c.call("if", Build.isNotNull(c.get(0)), c.get(1), c.get(2)));
    functions.define(
        "nullif",
        "any any",
        c ->
            Lambdas.let(
                c.get(0),
                value -> c.call("if", c.call("=", value, c.get(1)), Literals.NULL, value)));
    functions.define("nullifzero", "any", c -> c.call("nullif", c.get(0), ZERO));
    functions.define("zeroifnull", "any", c -> c.call("nvl", c.get(0), ZERO));
    functions.define(
        "nanvl",
        "number number",
        c -> {
          Type type =
              c.type(0).equals(Type.FLOAT) && c.type(1).equals(Type.FLOAT)
                  ? Type.FLOAT
                  : Type.DOUBLE;
          return Lambdas.let(
              c.to(type, c.get(0)),
              value -> Build.ifElse(c.call("isnan", value), c.to(type, c.get(1)), value));
        });
    functions.define(
        "least,greatest",
        "any any any*",
        c -> {
          if (c.all().stream()
                  .filter(arg -> !Literals.isUntypedNull(arg))
                  .map(arg -> arg.type().string())
                  .distinct()
                  .count()
              > 1) {
            throw SparkTypes.mismatch(c.type(0), c.type(1));
          }
          return ofUnified(c.name().equals("least") ? Function.LEAST : Function.GREATEST, c);
        });
  }

  private static Expr ofUnified(Function kernel, SparkCall c) {
    List<Expr> values = c.session().unify(c.all());
    return values.size() == 1
        ? values.getFirst()
        : new Call(kernel, values, values.getFirst().type());
  }

  /** Of a value and then its candidates, all of one type. */
  static Expr in(List<Expr> values) {
    SparkTypes.requireOrder(values.getFirst().type());
    List<Expr> listed = new ArrayList<>(values.subList(0, 1));
    List<Expr> tests = new ArrayList<>();
    for (Expr item : values.subList(1, values.size())) {
      if (Constants.fold(item) instanceof Literal constant) {
        listed.add(constant);
      } else {
        tests.add(Exprs.test(Function.EQUAL, values.getFirst(), item));
      }
    }
    if (listed.size() > 1) {
      tests.addFirst(new Call(Function.IN, listed, Type.BOOLEAN));
    }
    return Exprs.connect(Function.OR, tests);
  }

  private static Expr compare(Function kernel, SparkCall c) {
    Type a = SparkTypes.beside(c.get(0), c.get(1));
    Type b = SparkTypes.beside(c.get(1), c.get(0));
    Type type = compared(a, b, c.ansi(), Exprs.equates(kernel) || kernel == Function.NOT_EQUAL);
    SparkTypes.requireOrder(type);
    return Exprs.test(kernel, c.to(type, c.get(0)), c.to(type, c.get(1)));
  }

  private static Type compared(Type a, Type b, boolean ansi, boolean equality) {
    if (NestedExprs.alike(a, b)) {
      return SparkTypes.wider(a, SparkTypes.namedAs(a, b), ansi);
    }
    if (!ansi && a.equals(Type.VARCHAR) != b.equals(Type.VARCHAR)) {
      Type other = a.equals(Type.VARCHAR) ? b : a;
      return other.scale() > 0 ? Type.DOUBLE : other.equals(Type.UNTYPED) ? Type.VARCHAR : other;
    }
    Type other = a.equals(Type.BOOLEAN) ? b : a;
    return !ansi
            && equality
            && (a.equals(Type.BOOLEAN) || b.equals(Type.BOOLEAN))
            && SparkTypes.isNumber(other)
        ? other
        : SparkTypes.wider(a, b, ansi);
  }
}
