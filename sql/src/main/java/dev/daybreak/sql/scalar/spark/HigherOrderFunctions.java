package dev.daybreak.sql.scalar.spark;

import static dev.daybreak.plan.NestedExprs.field;

import dev.daybreak.plan.Call;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Exprs;
import dev.daybreak.plan.Failures;
import dev.daybreak.plan.Function;
import dev.daybreak.plan.Lambdas;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.NestedExprs;
import dev.daybreak.plan.Type;
import dev.daybreak.sql.scalar.Arguments;
import dev.daybreak.sql.scalar.Build;
import dev.daybreak.sql.scalar.Nested;
import java.util.List;
import java.util.function.UnaryOperator;

/** Spark's functions that take a lambda. A position counts from 0. */
final class HigherOrderFunctions {
  private HigherOrderFunctions() {}

  static void define(SparkFunctions functions) {
    functions.define(
        "transform",
        "array any",
        c -> NestedExprs.transformIndexed(c.get(0), (item, position) -> ofItem(c, item, position)));
    functions.define(
        "filter",
        "array any",
        c ->
            NestedExprs.filter(
                c.get(0), (item, position) -> c.session().condition(ofItem(c, item, position))));
    functions.define("exists", "array any", c -> anyIs(true, c));
    functions.define("forall", "array any", c -> Build.not(anyIs(false, c)));
    functions.define("aggregate,reduce", "array any any any?", HigherOrderFunctions::reduce);
    functions.define(
        "zip_with",
        "array array any",
        c ->
            NestedExprs.transform(
                c.call("arrays_zip", c.get(0), c.get(1)), pair -> ofPair(c, pair)));
    functions.define("array_sort", "array any?", HigherOrderFunctions::sort);
    functions.define(
        "map_filter",
        "map any",
        c -> NestedExprs.filter(c.get(0), (entry, _) -> c.session().condition(ofPair(c, entry))));
    functions.define(
        "transform_keys",
        "map any",
        c ->
            NestedExprs.map(
                NestedExprs.transform(
                    c.get(0), entry -> NestedExprs.entry(ofPair(c, entry), field(entry, 1))),
                c.session().lastKeyWins()));
    functions.define(
        "transform_values",
        "map any",
        c -> {
          // The keys are not checked again, since from_json may have kept equal ones.
          Expr entries =
              NestedExprs.transform(
                  c.get(0), entry -> NestedExprs.entry(field(entry, 0), ofPair(c, entry)));
          return Call.of(Function.REINTERPRET, NestedExprs.map(entries, false).type(), entries);
        });
    functions.define("map_zip_with", "map map any", HigherOrderFunctions::zipMaps);
  }

  /** As {@link SparkDialect#parameters}. */
  static List<Type> parameters(Arguments args, int position) {
    return switch (args.function() + "/" + position) {
      case "transform/1", "filter/1" -> List.of(element(args, 0), Type.INTEGER);
      case "exists/1", "forall/1" -> List.of(element(args, 0));
      case "array_sort/1" -> List.of(element(args, 0), element(args, 0));
      case "zip_with/2" -> List.of(element(args, 0), element(args, 1));
      case "aggregate/2", "reduce/2" -> List.of(SparkTypes.of(args.get(1)), element(args, 0));
      case "aggregate/3", "reduce/3" -> List.of(SparkTypes.of(args.get(1)));
      case "map_filter/1", "transform_keys/1", "transform_values/1" ->
          List.of(args.map(0).type().key(), args.map(0).type().value());
      case "map_zip_with/2" ->
          List.of(args.map(0).type().key(), args.map(0).type().value(), args.map(1).type().value());
      default -> List.of();
    };
  }

  private static Type element(Arguments args, int index) {
    return args.list(index).type().element();
  }

  private static Expr ofItem(SparkCall c, Expr item, Expr position) {
    return c.args().apply(1, item, Call.of(Function.REINTERPRET, Type.INTEGER, position));
  }

  private static Expr ofPair(SparkCall c, Expr pair) {
    return c.args().apply(c.size() - 1, field(pair, 0), field(pair, 1));
  }

  private static Expr anyIs(boolean sought, SparkCall c) {
    UnaryOperator<Expr> test = item -> c.session().condition(c.args().apply(1, item));
    if (Failures.mayReject(c.get(1))) {
      // No element after the one that decides may fail the job.
      return NestedExprs.reduce(
          c.get(0),
          Exprs.FALSE,
          (found, item) ->
              Build.or(found, sought ? test.apply(item) : Build.not(test.apply(item))));
    }
    return Lambdas.let(
        NestedExprs.transform(c.get(0), test),
        truths ->
            ArrayFunctions.orUnknown(
                NestedExprs.contains(truths, Literal.of(sought)),
                NestedExprs.containsNull(truths)));
  }

  private static Expr reduce(SparkCall c) {
    if (!SparkTypes.namedAs(c.type(1), c.type(2)).equals(c.type(1))) {
      throw c.args().mismatch(2, "a lambda that gives " + c.type(1));
    }
    UnaryOperator<Expr> last =
        array ->
            NestedExprs.reduce(
                array,
                Nested.part(c.get(1)),
                (soFar, item) -> c.to(soFar.type(), c.args().apply(2, soFar, item)));
    return c.size() == 3
        ? last.apply(c.get(0))
        : Lambdas.let(
            c.get(0),
            array ->
                Build.onlyIf(
                    Build.isNotNull(array),
                    Lambdas.let(last.apply(array), value -> c.args().apply(3, value))));
  }

  private static Expr sort(SparkCall c) {
    if (c.size() == 1) {
      return ArrayFunctions.sorted(c.get(0), Exprs.FALSE, Exprs.FALSE);
    }
    if (!c.type(1).equals(Type.INTEGER)) {
      throw c.args().mismatch(1, "a lambda that gives an INT");
    }
    Type element = c.type(0).element();
    return NestedExprs.rearranged(
        Function.SORT_WITH,
        c.get(0),
        Lambdas.of(element, element, (a, b) -> c.args().apply(1, a, b)));
  }

  private static Expr zipMaps(SparkCall c) {
    if (!c.type(0).key().equals(c.type(1).key())) {
      throw c.unsupported("for keys of two types");
    }
    return Lambdas.let(
        c.get(0),
        c.get(1),
        (a, b) ->
            NestedExprs.map(
                NestedExprs.transform(
                    c.call("array_union", c.call("map_keys", a), c.call("map_keys", b)),
                    key ->
                        NestedExprs.entry(
                            key,
                            c.args()
                                .apply(
                                    2,
                                    key,
                                    c.call("element_at", a, key),
                                    c.call("element_at", b, key)))),
                false));
  }
}
