package dev.daybreak.sql.scalar;

import static dev.daybreak.sql.scalar.Functions.call;

import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Lambdas;
import dev.daybreak.plan.NestedExprs;
import dev.daybreak.plan.Type;
import java.util.List;
import java.util.function.BinaryOperator;

/** DuckDB's functions that take a lambda, whose last parameter may be a position from 1. */
final class LambdaFunctions {
  private static final String TRANSFORM =
      "list_transform,list_apply,array_transform,array_apply,apply";
  private static final String FILTER = "list_filter,array_filter,filter";
  private static final String REDUCE = "list_reduce,array_reduce,reduce";

  private LambdaFunctions() {}

  static void define(Functions functions) {
    functions.define(
        TRANSFORM,
        2,
        2,
        args ->
            NestedExprs.transformIndexed(
                args.list(0), (item, position) -> args.apply(1, item, next(position))));
    functions.define(
        FILTER,
        2,
        2,
        args ->
            NestedExprs.filter(
                args.list(0),
                (item, position) -> Coercion.condition(args.apply(1, item, next(position)))));
    functions.define(REDUCE, 2, 3, LambdaFunctions::reduce);
  }

  /** As {@link Dialect#parameters}. */
  static List<Type> parameters(Arguments args) {
    if (names(TRANSFORM + "," + FILTER).contains(args.function())) {
      return List.of(args.list(0).type().element(), Type.BIGINT);
    }
    return names(REDUCE).contains(args.function())
        ? List.of(reduced(args), args.list(0).type().element(), Type.BIGINT)
        : List.of();
  }

  private static List<String> names(String all) {
    return List.of(all.split(",", -1));
  }

  private static Expr next(Expr position) {
    return Arithmetic.add(position, Build.bigint(1));
  }

  private static Type reduced(Arguments args) {
    Type element = args.list(0).type().element();
    return args.size() < 3
        ? element
        : Coercion.meet(element, Nested.part(args.get(2)).type()).orElse(args.get(2).type());
  }

  private static Expr reduce(Arguments args) {
    Type type = reduced(args);
    BinaryOperator<Expr> step =
        (soFar, pair) ->
            Coercion.to(
                type,
                args.apply(1, soFar, NestedExprs.field(pair, 0), next(NestedExprs.field(pair, 1))));
    return Lambdas.let(
        NestedExprs.transformIndexed(args.list(0), NestedExprs::entry),
        pairs ->
            args.size() == 3
                ? NestedExprs.reduce(pairs, Coercion.to(type, args.get(2)), step)
                : Build.unless(
                    call("=", NestedExprs.length(pairs), Build.bigint(0)),
                    "An empty list cannot be reduced. Give an initial value as the third argument.",
                    NestedExprs.reduce(
                        call("array_pop_front", pairs),
                        NestedExprs.field(NestedExprs.element(pairs, Build.bigint(0)), 0),
                        step)));
  }
}
