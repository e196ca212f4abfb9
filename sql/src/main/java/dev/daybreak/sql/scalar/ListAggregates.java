package dev.daybreak.sql.scalar;

import static dev.daybreak.sql.scalar.Functions.call;

import dev.daybreak.plan.AggregateFunction;
import dev.daybreak.plan.Call;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Function;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.Lambdas;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.NestedExprs;
import dev.daybreak.plan.Type;
import dev.daybreak.sql.syntax.Names;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.UnaryOperator;

/**
 * DuckDB's aggregates of one list's elements, such as {@code list_sum(l)} or {@code
 * list_aggregate(l, 'sum')}.
 */
final class ListAggregates {
  private static final Map<String, UnaryOperator<Expr>> AGGREGATES = new TreeMap<>();

  static {
    AGGREGATES.put("count", list -> NestedExprs.length(NestedExprs.withoutNulls(list)));
    AGGREGATES.put("first", list -> NestedExprs.element(list, Build.bigint(0)));
    AGGREGATES.put("last", list -> NestedExprs.element(list, Build.bigint(-1)));
    AGGREGATES.put("any_value", list -> call("list_first", NestedExprs.withoutNulls(list)));
    AGGREGATES.put("min", list -> call("list_first", ListFunctions.sorted(list, false, false)));
    AGGREGATES.put("max", list -> call("list_first", ListFunctions.sorted(list, true, false)));
    AGGREGATES.put("sum", ListAggregates::sum);
    AGGREGATES.put(
        "avg", value -> Lambdas.let(value, list -> call("/", sum(list), call("list_count", list))));
    AGGREGATES.put("product", list -> fold(list, Type.DOUBLE, "*"));
    AGGREGATES.put("bool_and", list -> fold(list, Type.BOOLEAN, "and"));
    AGGREGATES.put("bool_or", list -> fold(list, Type.BOOLEAN, "or"));
    AGGREGATES.put("bit_and", list -> fold(list, list.type().element(), "&"));
    AGGREGATES.put("bit_or", list -> fold(list, list.type().element(), "|"));
    AGGREGATES.put("bit_xor", list -> fold(list, list.type().element(), "xor"));
    AGGREGATES.put("string_agg", list -> joined(list, Literal.of(",")));
  }

  private ListAggregates() {}

  static void define(Functions functions) {
    AGGREGATES.forEach(
        (name, aggregate) ->
            functions.define("list_" + name, 1, 1, args -> aggregate.apply(args.list(0))));
    functions.define(
        "list_aggregate,list_aggr,array_aggregate,array_aggr,aggregate",
        2,
        3,
        ListAggregates::named);
  }

  private static Expr named(Arguments args) {
    String name = Names.fold(args.constantText(1));
    if (name.equals("string_agg")) {
      return joined(args.list(0), args.textOr(2, ","));
    }
    args.expect(2, 2);
    UnaryOperator<Expr> aggregate = AGGREGATES.get(name);
    if (aggregate == null) {
      throw new JobException(
          ErrorCode.NOT_SUPPORTED,
          "A list takes the aggregates %s. For '%s', unnest it in a subquery."
              .formatted(String.join(", ", AGGREGATES.keySet()), name));
    }
    return aggregate.apply(args.list(0));
  }

  private static Expr sum(Expr list) {
    Expr number =
        new Arguments("list_sum", List.of(new Literal.Null(list.type().element()))).number(0);
    return fold(list, Accumulator.resultType(AggregateFunction.SUM, List.of(number)), "+");
  }

  private static Expr joined(Expr value, Expr separator) {
    return Lambdas.let(
        value,
        list ->
            Build.onlyIf(
                call(">", NestedExprs.length(list), Build.bigint(0)),
                call("array_to_string", list, separator)));
  }

  private static Expr fold(Expr list, Type type, String operator) {
    return NestedExprs.reduce(
        Coercion.to(Type.array(type), list),
        new Literal.Null(type),
        (soFar, item) ->
            Call.of(Function.COALESCE, type, call(operator, soFar, item), soFar, item));
  }
}
