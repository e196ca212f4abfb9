package dev.daybreak.sql.scalar.spark;

import static dev.daybreak.plan.NestedExprs.length;
import static dev.daybreak.plan.NestedExprs.rearranged;
import static dev.daybreak.plan.NestedExprs.withoutNulls;
import static dev.daybreak.sql.scalar.spark.SparkCall.ONE;
import static dev.daybreak.sql.scalar.spark.SparkCall.ZERO;
import static dev.daybreak.sql.scalar.spark.SparkCall.integer;

import dev.daybreak.plan.Call;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Exprs;
import dev.daybreak.plan.Function;
import dev.daybreak.plan.Lambdas;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.NestedExprs;
import dev.daybreak.plan.Type;
import dev.daybreak.sql.scalar.Build;
import dev.daybreak.sql.scalar.Nested;
import java.util.function.BinaryOperator;
import java.util.stream.IntStream;

/** Spark's functions of arrays. */
final class ArrayFunctions {
  private ArrayFunctions() {}

  static void define(SparkFunctions functions) {
    functions.define("array", "any*", c -> Nested.array(c.all(), c.session()::unify));
    functions.define(
        "array_repeat",
        "any int",
        c ->
            Lambdas.let(
                Nested.part(c.get(0)),
                item -> NestedExprs.transform(NestedExprs.range(c.get(1)), _ -> item)));
    functions.define("sequence", "any any any?", Sequences::of);
    functions.define(
        "size,cardinality",
        "any",
        c -> {
          Expr size =
              Call.of(
                  Function.ARRAY_LENGTH,
                  Type.INTEGER,
                  c.type(0).kind() == Type.Kind.MAP ? c.get(0) : c.args().list(0));
          return c.ansi() ? size : Build.coalesce(size, integer(-1));
        });
    functions.define("array_size", "array", c -> c.plain(Function.ARRAY_LENGTH, Type.INTEGER));
    functions.define(
        "flatten",
        "array",
        c ->
            Lambdas.let(
                c.args().listOf(0, Type.Kind.ARRAY),
                arrays ->
                    Build.onlyIf(
                        Build.not(NestedExprs.containsNull(arrays)), NestedExprs.flatten(arrays))));
    functions.define(
        "array_append",
        "array any",
        c -> withItem(c, 1, (list, item) -> c.call("concat", list, c.call("array", item))));
    functions.define(
        "array_prepend",
        "array any",
        c -> withItem(c, 1, (list, item) -> c.call("concat", c.call("array", item), list)));
    functions.define("array_compact", "array", c -> withoutNulls(c.get(0)));
    functions.define("array_join", "array string string?", ArrayFunctions::join);
    functions.define(
        "arrays_zip",
        "array array*",
        c ->
            Nested.zipped(
                IntStream.range(0, c.size()).mapToObj(Integer::toString).toList(), c.all()));
    functions.define(
        "sort_array",
        "array boolean?",
        c -> sorted(c.get(0), Build.not(c.or(1, Exprs.TRUE)), c.or(1, Exprs.TRUE)));
    functions.define(
        "array_min",
        "array",
        c -> NestedExprs.element(sorted(c.get(0), Exprs.FALSE, Exprs.FALSE), ZERO));
    functions.define(
        "array_max",
        "array",
        c -> NestedExprs.element(sorted(c.get(0), Exprs.TRUE, Exprs.FALSE), ZERO));
    definePositions(functions);
    defineSets(functions);
  }

  private static void definePositions(SparkFunctions functions) {
    functions.define(
        "get",
        "array int",
        c ->
            NestedExprs.element(
                c.get(0),
                Lambdas.let(
                    c.get(1), position -> Build.onlyIf(c.call(">=", position, ZERO), position))));
    functions.define("list_extract", "any any", ArrayFunctions::subscript);
    functions.define(
        "element_at,try_element_at",
        "any any",
        c ->
            c.type(0).kind() == Type.Kind.MAP
                ? StructureFunctions.value(c)
                : element(Signature.of("array int").bind(c.session(), c.args())));
    functions.define(
        "slice",
        "array int int",
        c ->
            Lambdas.let(
                c.get(0),
                c.get(2),
                (array, count) ->
                    Lambdas.let(
                        c.get(1),
                        start ->
                            Build.onlyIf(
                                Build.and(
                                    Build.isNotNull(array),
                                    Build.isNotNull(start),
                                    Build.isNotNull(count)),
                                slice(c, array, start, count)))));
    functions.define(
        "array_insert",
        "array int any",
        c ->
            withItem(
                c,
                2,
                (list, value) ->
                    Lambdas.let(
                        list, c.get(1), (array, position) -> insert(c, array, position, value))));
  }

  private static void defineSets(SparkFunctions functions) {
    functions.define(
        "array_contains",
        "array any",
        c ->
            withKnownItem(
                c,
                (list, item) ->
                    Lambdas.let(
                        list,
                        array ->
                            orUnknown(
                                NestedExprs.contains(array, item),
                                NestedExprs.containsNull(array)))));
    functions.define("array_position", "array any", c -> withKnownItem(c, NestedExprs::position));
    functions.define(
        "array_remove",
        "array any",
        c ->
            withKnownItem(
                c,
                (array, item) ->
                    NestedExprs.filter(
                        array,
                        (each, _) -> Build.not(Exprs.test(Function.NOT_DISTINCT, each, item)))));
    functions.define("array_distinct", "array", c -> c.plain(Function.ARRAY_DISTINCT, c.type(0)));
    functions.define(
        "array_union",
        "array array",
        c -> c.call("array_distinct", c.call("concat", c.get(0), c.get(1))));
    functions.define(
        "array_intersect",
        "array array",
        c -> rearranged(Function.ARRAY_INTERSECT, c.session().unify(c.all()).toArray(Expr[]::new)));
    functions.define(
        "array_except",
        "array array",
        c -> rearranged(Function.ARRAY_EXCEPT, c.session().unify(c.all()).toArray(Expr[]::new)));
    functions.define(
        "arrays_overlap",
        "array array",
        c ->
            Lambdas.let(
                c.get(0),
                c.get(1),
                (a, b) ->
                    orUnknown(
                        c.call(">", length(c.call("array_intersect", withoutNulls(a), b)), ZERO),
                        Build.and(
                            c.call(">", length(a), ZERO),
                            c.call(">", length(b), ZERO),
                            Build.or(NestedExprs.containsNull(a), NestedExprs.containsNull(b))))));
  }

  static Expr sorted(Expr array, Expr descending, Expr nullsFirst) {
    SparkTypes.requireOrder(array.type());
    return rearranged(Function.ARRAY_SORT, array, descending, nullsFirst);
  }

  /** True if something was found, and otherwise null if a null could have been it. */
  static Expr orUnknown(Expr found, Expr unknown) {
    return Build.or(found, Build.and(unknown, new Literal.Null(Type.BOOLEAN)));
  }

  private static Expr withItem(SparkCall c, int index, BinaryOperator<Expr> use) {
    // Here an integer and a FLOAT meet as a FLOAT in ANSI mode too.
    boolean numbers =
        SparkTypes.isNumber(c.type(0).element()) && SparkTypes.isNumber(c.type(index));
    Type type = SparkTypes.wider(c.type(0).element(), c.type(index), c.ansi() && !numbers);
    return use.apply(c.to(Type.array(type), c.get(0)), c.to(type, c.get(index)));
  }

  private static Expr withKnownItem(SparkCall c, BinaryOperator<Expr> use) {
    return withItem(
        c,
        1,
        (array, value) ->
            Lambdas.let(
                value, item -> Build.onlyIf(Build.isNotNull(item), use.apply(array, item))));
  }

  private static Expr subscript(SparkCall c) {
    if (VariantFunctions.isOne(c.type(0))) {
      return VariantFunctions.part(c.get(0), c.get(1), c.session());
    }
    if (c.type(0).kind() == Type.Kind.MAP) {
      return StructureFunctions.value(c);
    }
    if (c.type(1).string()
        && (c.type(0).kind() != Type.Kind.ARRAY
            || c.type(0).element().kind() == Type.Kind.STRUCT)) {
      return c.session().field(c.get(0), c.args().constantText(1));
    }
    return !c.ansi()
        ? c.call("get", c.get(0), c.get(1))
        : Lambdas.let(
            c.args().list(0),
            c.to(Type.INTEGER, c.get(1)),
            (array, position) ->
                Build.unless(
                    Build.and(
                        Build.isNotNull(array),
                        Build.or(
                            c.call("<", position, ZERO), c.call(">=", position, length(array)))),
                    "A subscript is outside its array. get gives null for it.",
                    NestedExprs.element(array, position)));
  }

  private static Expr element(SparkCall c) {
    return Lambdas.let(
        c.get(0),
        c.to(Type.BIGINT, c.get(1)),
        (array, position) -> {
          Expr found =
              Build.onlyIf(
                  Build.isNotNull(array), NestedExprs.element(array, fromZero(c, position)));
          return c.strict()
              ? Build.unless(
                  c.call(">", c.call("abs", position), length(array)),
                  "A position is outside its array. try_element_at gives null for it.",
                  found)
              : found;
        });
  }

  /** A position that counts from 1 as one that counts from 0. Both count back from -1. */
  private static Expr fromZero(SparkCall c, Expr position) {
    return Build.unless(
        c.call("=", position, ZERO),
        "Positions count from 1 in %s.".formatted(c.name()),
        Build.ifElse(c.call(">", position, ZERO), c.call("-", position, ONE), position));
  }

  private static Expr slice(SparkCall c, Expr array, Expr start, Expr count) {
    Expr offset =
        c.call(
            "+",
            fromZero(c, start),
            Build.ifElse(c.call("<", start, ZERO), length(array), Build.bigint(0)));
    return Build.unless(
        c.call("<", count, ZERO),
        "The length of a slice must not be negative.",
        Lambdas.let(
            offset,
            from ->
                rearranged(
                    Function.ARRAY_SLICE,
                    array,
                    from,
                    Build.ifElse(c.call("<", from, ZERO), from, c.call("+", from, count)))));
  }

  /** Nulls fill the gap to a position beyond either end. */
  private static Expr insert(SparkCall c, Expr array, Expr position, Expr value) {
    Expr offset =
        c.call(
            "+",
            fromZero(c, position),
            Build.ifElse(
                c.call("<", position, ZERO), c.call("+", length(array), ONE), Build.bigint(0)));
    Expr none = new Literal.Null(value.type());
    return Build.onlyIf(
        Build.isNotNull(array),
        Lambdas.let(
            offset,
            at ->
                c.call(
                    "concat",
                    rearranged(Function.ARRAY_SLICE, array, ZERO, at),
                    c.call("array_repeat", none, c.call("-", at, length(array))),
                    c.call("array", value),
                    c.call("array_repeat", none, c.call("-", at)),
                    rearranged(Function.ARRAY_SLICE, array, at, length(array)))));
  }

  private static Expr join(SparkCall c) {
    Expr texts = c.to(Type.array(Type.VARCHAR), c.get(0));
    return c.size() == 2
        ? Call.of(Function.ARRAY_JOIN, Type.VARCHAR, texts, c.get(1))
        : Lambdas.let(
            c.get(2),
            standIn ->
                Build.onlyIf(
                    Build.isNotNull(standIn),
                    c.call(
                        "array_join",
                        NestedExprs.transform(texts, text -> Build.coalesce(text, standIn)),
                        c.get(1))));
  }
}
