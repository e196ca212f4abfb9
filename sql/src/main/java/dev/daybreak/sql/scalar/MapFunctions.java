package dev.daybreak.sql.scalar;

import static dev.daybreak.sql.scalar.Functions.call;

import dev.daybreak.plan.Call;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Function;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.Lambdas;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.NestedExprs;
import dev.daybreak.plan.Type;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;

/** DuckDB's functions of maps and structs. */
final class MapFunctions {
  private MapFunctions() {}

  static void define(Functions functions) {
    functions.define("map", 2, 2, args -> Nested.mapOfArrays(args.list(0), args.list(1), false));
    functions.overload("map", 0, _ -> call("map", call("list_value"), call("list_value")));
    functions.define("map_from_entries", 1, 1, args -> NestedExprs.map(args.pairs(0), false));
    functions.define("map_entries", 1, 1, args -> NestedExprs.entries(args.map(0)));
    functions.define("map_keys", 1, 1, args -> NestedExprs.fields(args.map(0), 0));
    functions.define("map_values", 1, 1, args -> NestedExprs.fields(args.map(0), 1));
    functions.define(
        "cardinality",
        1,
        1,
        args ->
            NestedExprs.length(
                args.get(0).type().kind() == Type.Kind.MAP ? args.get(0) : args.list(0)));
    functions.define("map_extract_value", 2, 2, MapFunctions::value);
    functions.overload("list_extract", args -> takes(args, Type.Kind.MAP), MapFunctions::value);
    functions.define(
        "map_extract,element_at",
        2,
        2,
        args ->
            Lambdas.let(
                args.get(1),
                key ->
                    NestedExprs.fields(
                        NestedExprs.filter(
                            args.map(0), (entry, _) -> call("=", NestedExprs.field(entry, 0), key)),
                        1)));
    functions.define(
        "map_contains",
        2,
        2,
        args -> call("list_contains", call("map_keys", args.get(0)), args.get(1)));
    functions.overload(
        "contains", args -> takes(args, Type.Kind.MAP), args -> call("map_contains", args.all()));
    functions.define(
        "map_contains_value",
        2,
        2,
        args -> call("list_contains", call("map_values", args.get(0)), args.get(1)));
    functions.define(
        "map_contains_entry",
        3,
        3,
        args ->
            call(
                "list_contains",
                call("map_entries", args.get(0)),
                call("row", args.get(1), args.get(2))));
    functions.define("map_concat", 2, Functions.MANY, MapFunctions::concat);
    defineStructs(functions);
  }

  private static void defineStructs(Functions functions) {
    functions.define(
        "row",
        1,
        Functions.MANY,
        args -> Nested.struct(Collections.nCopies(args.size(), ""), args.all()));
    // The binder knows their arguments' names, and makes a struct of those first.
    functions.define("struct_pack,struct_insert", 1, 2, args -> call("struct_concat", args.all()));
    functions.define("struct_extract,struct_extract_at", 2, 2, MapFunctions::field);
    functions.overload("list_extract", args -> takes(args, Type.Kind.STRUCT), MapFunctions::field);
    functions.define(
        "struct_concat",
        1,
        Functions.MANY,
        args ->
            IntStream.range(0, args.size())
                .mapToObj(args::struct)
                .reduce((left, right) -> Lambdas.let(left, right, MapFunctions::bothStructs))
                .orElseThrow());
  }

  private static boolean takes(Arguments args, Type.Kind kind) {
    return args.size() == 2 && args.get(0).type().kind() == kind;
  }

  private static Expr value(Arguments args) {
    Type map = args.map(0).type();
    Type key = Coercion.common(List.of(new Literal.Null(map.key()), args.get(1)), false);
    return Call.of(
        Function.MAP_VALUE,
        map.value(),
        Unrounded.to(Type.map(key, map.value()), args.map(0)),
        Unrounded.to(key, args.get(1)));
  }

  private static Expr concat(Arguments args) {
    List<Expr> maps = Coercion.unify(IntStream.range(0, args.size()).mapToObj(args::map).toList());
    return Lambdas.let(
        NestedExprs.withoutNulls(
            NestedExprs.array(
                Type.array(maps.getFirst().type().element()),
                maps.stream().map(NestedExprs::entries).toList())),
        known ->
            Build.onlyIf(
                call(">", NestedExprs.length(known), Build.bigint(0)),
                NestedExprs.map(NestedExprs.flatten(known), true)));
  }

  private static Expr field(Arguments args) {
    Expr struct = args.struct(0);
    if (!args.get(1).type().whole()) {
      return Nested.field(struct, args.constantText(1));
    }
    long position = args.constantWhole(1);
    if (position < 1 || position > struct.type().children().size()) {
      throw new JobException(
          ErrorCode.INVALID_ARGUMENT,
          "There is no field %d in %s.".formatted(position, struct.type()));
    }
    return NestedExprs.field(struct, (int) position - 1);
  }

  private static Expr bothStructs(Expr left, Expr right) {
    List<String> names = new ArrayList<>();
    List<Expr> values = new ArrayList<>();
    for (Expr struct : List.of(left, right)) {
      for (int i = 0; i < struct.type().children().size(); i++) {
        names.add(struct.type().children().get(i).name());
        values.add(NestedExprs.field(NestedExprs.whole(struct), i));
      }
    }
    Expr both = Nested.struct(names, values);
    // Looking a name up refuses one that is there twice.
    names.stream()
        .filter(name -> !name.isEmpty())
        .forEach(name -> Nested.positionOf(both.type(), name));
    return both;
  }
}
