package dev.daybreak.sql.scalar;

import static dev.daybreak.plan.NestedExprs.length;
import static dev.daybreak.plan.NestedExprs.rearranged;
import static dev.daybreak.plan.NestedExprs.withoutNulls;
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
import java.util.Collections;
import java.util.List;
import java.util.function.BinaryOperator;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** DuckDB's functions of lists. Positions count from 1, or back from -1. */
final class ListFunctions {
  private static final Literal ZERO = Build.bigint(0);
  private static final Literal ONE = Build.bigint(1);

  private ListFunctions() {}

  /** Must come after the functions of strings, some of which take lists too. */
  static void define(Functions functions) {
    defineMakers(functions);
    definePositions(functions);
    defineJoins(functions);
    defineSets(functions);
    functions.define(
        "list_reverse,array_reverse",
        1,
        1,
        args -> rearranged(Function.ARRAY_REVERSE, args.list(0)));
    functions.define(
        "list_sort,array_sort",
        1,
        3,
        args ->
            sorted(
                args.list(0),
                option(args, 1, "ASC", "DESC"),
                option(args, 2, "NULLS LAST", "NULLS FIRST")));
    functions.define(
        "list_reverse_sort,array_reverse_sort",
        1,
        2,
        args -> sorted(args.list(0), true, option(args, 1, "NULLS LAST", "NULLS FIRST")));
  }

  private static void defineMakers(Functions functions) {
    functions.define(
        "list_value,list_pack",
        0,
        Functions.MANY,
        args -> Nested.array(args.all(), Coercion::unify));
    functions.define("range,generate_series,sequence", 1, 3, ListFunctions::series);
    functions.define("string_split,str_split,string_to_array,split", 2, 2, ListFunctions::split);
    functions.define(
        "string_split_regex,str_split_regex,regexp_split_to_array",
        2,
        3,
        args ->
            Call.of(
                Function.REGEXP_SPLIT,
                Type.array(Type.VARCHAR),
                args.text(0),
                args.text(1),
                args.textOr(2, "")));
    functions.define(
        "regexp_extract_all",
        2,
        4,
        args ->
            Call.of(
                Function.REGEXP_EXTRACT_ALL,
                Type.array(Type.VARCHAR),
                args.text(0),
                args.text(1),
                args.textOr(3, ""),
                args.size() > 2 ? args.integer(2) : ZERO));
    functions.overload(
        "repeat",
        args -> takesList(args, 2),
        args ->
            unlessNull(
                args.list(0),
                list ->
                    NestedExprs.flatten(
                        NestedExprs.transform(NestedExprs.range(args.integer(1)), _ -> list))));
  }

  private static void definePositions(Functions functions) {
    functions.define("array_length", 1, 1, args -> length(args.list(0)));
    functions.overload("len", args -> takesList(args, 1), args -> length(args.get(0)));
    functions.alias("length", "len");
    functions.overload(
        "list_extract", args -> takesList(args, 2), args -> at(args.get(0), args.integer(1)));
    functions.alias("list_element", "list_extract");
    functions.alias("array_extract", "list_extract");
    functions.overload(
        "list_slice",
        args -> takesList(args, 3),
        args -> slice(args.get(0), args.integer(1), args.integer(2)));
    functions.alias("array_slice", "list_slice");
    functions.define(
        "array_pop_front", 1, 1, args -> slice(args.list(0), Build.bigint(2), Build.bigint(-1)));
    functions.define("array_pop_back", 1, 1, args -> slice(args.list(0), ONE, Build.bigint(-2)));
    functions.define(
        "list_select,array_select",
        2,
        2,
        args ->
            unlessNull(
                args.list(0),
                list ->
                    NestedExprs.transform(
                        args.list(1),
                        position ->
                            call(
                                "list_extract",
                                list,
                                Build.onlyIf(call(">", position, ZERO), position)))));
    functions.define("list_resize,array_resize", 2, 3, ListFunctions::resize);
    functions.define(
        "list_position,list_indexof,array_position,array_indexof",
        2,
        2,
        args ->
            Coercion.to(
                Type.INTEGER,
                Lambdas.let(
                    withItem(args.list(0), args.get(1), NestedExprs::position),
                    found -> call("nullif", found, ZERO))));
  }

  private static void defineJoins(Functions functions) {
    functions.define(
        "list_concat,list_cat,array_concat,array_cat",
        1,
        Functions.MANY,
        args -> Nested.concatenated(lists(args)));
    functions.overload("concat", ListFunctions::hasList, args -> Nested.concatenated(lists(args)));
    functions.overload(
        "||",
        ListFunctions::hasList,
        args ->
            Lambdas.let(
                Nested.array(lists(args), Coercion::unify),
                all ->
                    Build.onlyIf(
                        Build.not(NestedExprs.containsNull(all)), NestedExprs.flatten(all))));
    functions.define(
        "list_append,array_append,array_push_back",
        2,
        2,
        args -> call("list_concat", args.get(0), call("list_value", args.get(1))));
    functions.define(
        "list_prepend,array_prepend",
        2,
        2,
        args -> call("list_concat", call("list_value", args.get(0)), args.get(1)));
    functions.define(
        "array_push_front", 2, 2, args -> call("list_prepend", args.get(1), args.get(0)));
    functions.define("flatten", 1, 1, args -> NestedExprs.flatten(args.listOf(0, Type.Kind.ARRAY)));
    functions.define(
        "list_zip,array_zip",
        1,
        Functions.MANY,
        args ->
            Nested.zipped(
                Collections.nCopies(args.size(), ""),
                IntStream.range(0, args.size())
                    .mapToObj(i -> call("coalesce", args.list(i), call("list_value")))
                    .toList()));
    functions.define(
        "array_to_string",
        2,
        2,
        args ->
            Lambdas.let(
                Coercion.to(Type.array(Type.VARCHAR), args.list(0)),
                list ->
                    Build.onlyIf(
                        Build.or(
                            call("=", length(list), ZERO),
                            call(">", length(withoutNulls(list)), ZERO)),
                        Call.of(Function.ARRAY_JOIN, Type.VARCHAR, list, args.text(1)))));
  }

  private static void defineSets(Functions functions) {
    Functions.Definition contains =
        args ->
            withItem(
                args.list(0),
                args.get(1),
                (list, value) ->
                    Lambdas.let(
                        value,
                        item ->
                            Build.onlyIf(Build.isNotNull(item), NestedExprs.contains(list, item))));
    functions.define("list_contains,list_has,array_contains,array_has", 2, 2, contains);
    functions.overload("contains", args -> takesList(args, 2), contains);
    functions.define(
        "list_distinct,array_distinct",
        1,
        1,
        args -> rearranged(Function.ARRAY_DISTINCT, withoutNulls(args.list(0))));
    functions.define(
        "list_unique,array_unique", 1, 1, args -> length(call("list_distinct", args.all())));
    functions.define(
        "list_intersect,array_intersect",
        2,
        2,
        args -> {
          List<Expr> lists = lists(args);
          return matched(
              Function.ARRAY_INTERSECT,
              List.of(lists.getFirst(), call("coalesce", lists.getLast(), call("list_value"))));
        });
    functions.define(
        "list_has_any,array_has_any",
        2,
        2,
        args -> call(">", length(matched(Function.ARRAY_INTERSECT, lists(args))), ZERO));
    functions.define(
        "list_has_all,array_has_all",
        2,
        2,
        args -> call("=", length(matched(Function.ARRAY_EXCEPT, lists(args).reversed())), ZERO));
  }

  private static Expr matched(Function kernel, List<Expr> lists) {
    return rearranged(kernel, withoutNulls(lists.getFirst()), lists.getLast());
  }

  private static boolean takesList(Arguments args, int count) {
    return args.size() == count && args.get(0).type().kind() == Type.Kind.ARRAY;
  }

  private static boolean hasList(Arguments args) {
    return args.all().stream().anyMatch(arg -> arg.type().kind() == Type.Kind.ARRAY);
  }

  private static List<Expr> lists(Arguments args) {
    return Coercion.unify(IntStream.range(0, args.size()).mapToObj(args::list).toList());
  }

  /** Uses a list and a value in the type where its elements and that value meet. */
  private static Expr withItem(Expr list, Expr item, BinaryOperator<Expr> use) {
    Type type = Coercion.common(List.of(new Literal.Null(list.type().element()), item), false);
    return use.apply(Unrounded.to(Type.array(type), list), Unrounded.to(type, item));
  }

  private static Expr at(Expr list, Expr position) {
    if (position instanceof Literal.Exact exact && exact.value().signum() == 0) {
      throw new JobException(
          ErrorCode.INVALID_ARGUMENT,
          "Positions count from 1, as in DuckDB and Trino. Spark's [0] is [1] here.");
    }
    return NestedExprs.element(
        list,
        Lambdas.let(
            Coercion.to(Type.BIGINT, position),
            n -> Build.ifElse(call(">", n, ZERO), call("-", n, ONE), call("nullif", n, ZERO))));
  }

  private static Expr slice(Expr value, Expr first, Expr last) {
    return Lambdas.let(
        value,
        list ->
            rearranged(
                Function.ARRAY_SLICE,
                list,
                call("-", fromStart(list, first), ONE),
                fromStart(list, last)));
  }

  private static Expr fromStart(Expr list, Expr position) {
    return Lambdas.let(
        Coercion.to(Type.BIGINT, position),
        n -> Build.ifElse(call("<", n, ZERO), call("+", n, call("+", length(list), ONE)), n));
  }

  private static Expr resize(Arguments args) {
    Expr filler =
        Coercion.to(args.list(0).type().element(), args.size() > 2 ? args.get(2) : Literals.NULL);
    return unlessNull(
        args.list(0),
        list ->
            NestedExprs.transform(
                NestedExprs.range(call("coalesce", args.integer(1), ZERO)),
                position ->
                    Build.ifElse(
                        call("<", position, length(list)),
                        NestedExprs.element(list, position),
                        filler)));
  }

  private static Expr series(Arguments args) {
    Series series = Series.of(args);
    return NestedExprs.filter(
        NestedExprs.transform(NestedExprs.range(series.mostValues()), series::valueAt),
        (value, _) -> series.includes(value));
  }

  private static Expr split(Arguments args) {
    if (args.function().equals("split")
        && args.get(1) instanceof Literal.Text separator
        && separator.value().length() > 1) {
      ForeignListFunctions.requireNoPattern(separator.value(), "\\[+*");
    }
    Type type = Type.array(Type.VARCHAR);
    return args.get(1) instanceof Literal.Text
        ? Call.of(Function.SPLIT, type, args.text(0), args.text(1))
        : Lambdas.let(
            args.text(0),
            text ->
                Build.coalesce(
                    Call.of(Function.SPLIT, type, text, args.text(1)),
                    Build.onlyIf(Build.isNotNull(text), call("list_value", text))));
  }

  static Expr sorted(Expr list, boolean descending, boolean nullsFirst) {
    UnaryOperator<Expr> sort =
        items ->
            rearranged(Function.ARRAY_SORT, items, Literal.of(descending), Literal.of(nullsFirst));
    if (!list.type().element().nested()) {
      return sort.apply(list);
    }
    Expr keyed =
        NestedExprs.transform(
            list,
            item ->
                Build.onlyIf(
                    Build.isNotNull(item), NestedExprs.entry(NestedCoercion.sortKey(item), item)));
    return NestedExprs.fields(sort.apply(keyed), 1);
  }

  private static boolean option(Arguments args, int index, String usual, String other) {
    String word = index < args.size() ? args.constantText(index) : usual;
    if (!word.equalsIgnoreCase(usual) && !word.equalsIgnoreCase(other)) {
      throw new JobException(
          ErrorCode.INVALID_ARGUMENT,
          "%s must be '%s' or '%s'.".formatted(args.describe(index), usual, other));
    }
    return word.equalsIgnoreCase(other);
  }

  private static Expr unlessNull(Expr value, UnaryOperator<Expr> result) {
    return Lambdas.let(value, list -> Build.onlyIf(Build.isNotNull(list), result.apply(list)));
  }
}
