package dev.daybreak.sql.scalar;

import static dev.daybreak.sql.scalar.Functions.call;

import com.google.common.base.CharMatcher;
import dev.daybreak.plan.Call;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Exprs;
import dev.daybreak.plan.Function;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.Lambdas;
import dev.daybreak.plan.NestedExprs;
import dev.daybreak.plan.Type;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** As {@link ForeignFunctions}, for lists. */
public final class ForeignListFunctions {
  private ForeignListFunctions() {}

  static void define(Functions functions) {
    functions.alias("array", "list_value");
    functions.alias("size", "cardinality");
    functions.overload(
        "element_at",
        args -> args.size() == 2 && args.get(0).type().kind() == Type.Kind.ARRAY,
        args ->
            call(
                "list_extract",
                args.get(0),
                Lambdas.let(
                    args.integer(1),
                    position ->
                        Build.unless(
                            call("=", position, Build.bigint(0)),
                            "Positions count from 1 in element_at.",
                            position))));
    functions.define(
        "sort_array",
        1,
        2,
        args -> {
          Expr ascending = args.size() > 1 ? args.condition(1) : Exprs.TRUE;
          return NestedExprs.rearranged(
              Function.ARRAY_SORT, args.list(0), Build.not(ascending), ascending);
        });
    functions.define(
        "array_join",
        2,
        2,
        args ->
            Call.of(
                Function.ARRAY_JOIN,
                Type.VARCHAR,
                NestedExprs.convert(
                    args.list(0), Type.array(Type.VARCHAR), (item, _) -> call("string", item)),
                args.text(1)));
    functions.overload(
        "concat_ws",
        args ->
            args.size() == 2
                && args.get(1).type().kind() == Type.Kind.ARRAY
                && isCollected(args.get(1)),
        args ->
            call(
                "coalesce",
                call("array_join", args.get(1), args.get(0)),
                call("left", args.get(0), Build.bigint(0))));
  }

  private static boolean isCollected(Expr list) {
    return Exprs.calls(list, Function.ARRAY_OF_ENCODED);
  }

  /** Spark's collect_list, which skips nulls, and is empty if no value is left. */
  public static Expr collected(
      Expr value, List<Ordering> order, @Nullable Expr filter, Accumulator group) {
    Expr known =
        filter == null ? Build.isNotNull(value) : Build.and(filter, Build.isNotNull(value));
    Expr list = Nested.collected(value, order, known, group);
    return Build.coalesce(list, NestedExprs.array(list.type().element(), List.of()));
  }

  /** Spark's split takes a pattern, and would find other parts. */
  public static void requireNoPattern(String separator, String specials) {
    if (CharMatcher.anyOf(specials).matchesAnyOf(separator)) {
      throw new JobException(
          ErrorCode.NOT_SUPPORTED,
          "This separator would be read as a pattern in Spark. For plain text use string_split, and for a pattern string_split_regex.");
    }
  }
}
