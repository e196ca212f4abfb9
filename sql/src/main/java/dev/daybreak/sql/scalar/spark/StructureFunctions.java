package dev.daybreak.sql.scalar.spark;

import dev.daybreak.plan.Call;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Function;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.Lambdas;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.NestedExprs;
import dev.daybreak.plan.Type;
import dev.daybreak.sql.scalar.Build;
import dev.daybreak.sql.scalar.Literals;
import dev.daybreak.sql.scalar.Nested;
import java.util.List;
import java.util.stream.IntStream;

/** Spark's functions of maps and structs. */
final class StructureFunctions {
  private StructureFunctions() {}

  static void define(SparkFunctions functions) {
    functions.define(
        "struct",
        "any*",
        c ->
            Nested.struct(
                IntStream.rangeClosed(1, c.size()).mapToObj(i -> "col" + i).toList(), c.all()));
    functions.define(
        "named_struct",
        "any*",
        c ->
            Nested.struct(
                alternate(c, 0).stream()
                    .map(name -> Literals.text(name, "A field's name"))
                    .toList(),
                alternate(c, 1)));
    functions.define(
        "map",
        "any*",
        c ->
            c.call(
                "map_from_arrays",
                c.session().call("array", alternate(c, 0)),
                c.session().call("array", alternate(c, 1))));
    functions.define(
        "map_from_arrays",
        "array array",
        c -> Nested.mapOfArrays(c.get(0), c.get(1), c.session().lastKeyWins()));
    functions.define(
        "map_from_entries",
        "array",
        c ->
            Lambdas.let(
                c.args().pairs(0),
                entries ->
                    Build.onlyIf(
                        Build.not(NestedExprs.containsNull(entries)),
                        NestedExprs.map(entries, c.session().lastKeyWins()))));
    functions.define("map_entries", "map", c -> NestedExprs.entries(c.get(0)));
    functions.define("map_keys", "map", c -> NestedExprs.fields(c.get(0), 0));
    functions.define("map_values", "map", c -> NestedExprs.fields(c.get(0), 1));
    functions.define(
        "map_contains_key",
        "map any",
        c -> c.call("array_contains", c.call("map_keys", c.get(0)), c.get(1)));
    functions.define(
        "map_concat",
        "map map*",
        c ->
            NestedExprs.map(
                c.session().call("concat", c.all().stream().map(NestedExprs::entries).toList()),
                c.session().lastKeyWins()));
    functions.define("str_to_map", "string string? string?", StructureFunctions::fromText);
  }

  /** Of a map and a key. A subscript casts the key, where element_at widens the map's keys. */
  static Expr value(SparkCall c) {
    Type map = c.type(0);
    Type key =
        (c.name().endsWith("element_at") && !map.key().string() && !c.type(1).string())
                || map.key().equals(Type.UNTYPED)
            ? SparkTypes.wider(map.key(), SparkTypes.namedAs(map.key(), c.type(1)), c.ansi())
            : map.key();
    return Call.of(
        Function.MAP_VALUE,
        map.value(),
        c.to(Type.map(key, map.value()), c.get(0)),
        c.to(key, c.get(1)));
  }

  private static List<Expr> alternate(SparkCall c, int first) {
    if (c.size() % 2 != 0) {
      throw new JobException(ErrorCode.TYPE_MISMATCH, c.name() + " takes its arguments in pairs.");
    }
    return IntStream.range(0, c.size() / 2).mapToObj(i -> c.get(2 * i + first)).toList();
  }

  private static Expr fromText(SparkCall c) {
    return Lambdas.let(
        c.or(2, Literal.of(":")),
        colon ->
            Build.onlyIf(
                Build.isNotNull(colon),
                NestedExprs.map(
                    NestedExprs.transform(
                        c.call("split", c.get(0), c.or(1, Literal.of(","))),
                        text ->
                            Lambdas.let(
                                c.call("split", text, colon, SparkCall.integer(2)),
                                pair ->
                                    NestedExprs.entry(
                                        NestedExprs.element(pair, SparkCall.ZERO),
                                        NestedExprs.element(pair, SparkCall.ONE)))),
                    c.session().lastKeyWins())));
  }
}
