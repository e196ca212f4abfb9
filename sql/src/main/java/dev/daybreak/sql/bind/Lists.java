package dev.daybreak.sql.bind;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Exprs;
import dev.daybreak.plan.Function;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.Nodes;
import dev.daybreak.plan.Type;
import dev.daybreak.sql.scalar.Arguments;
import dev.daybreak.sql.scalar.Build;
import dev.daybreak.sql.scalar.Coercion;
import dev.daybreak.sql.scalar.Comparisons;
import dev.daybreak.sql.scalar.ForeignTextFunctions;
import dev.daybreak.sql.scalar.Functions;
import dev.daybreak.sql.scalar.Literals;
import dev.daybreak.sql.scalar.Parts;
import dev.daybreak.sql.syntax.Expression;
import dev.daybreak.sql.syntax.Expression.Subquery;
import dev.daybreak.sql.syntax.Invocation;
import dev.daybreak.sql.syntax.Operators;
import dev.daybreak.sql.syntax.OrderItem;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * There is no type of lists. But where a list is used as soon as it is made, as in {@code
 * string_split(s, ',')[2]}, the two calls together are one that needs none.
 */
final class Lists {
  private static final Set<String> WRITERS = Set.of(Operators.LIST, "array");
  private static final Set<String> SPLITTERS =
      Set.of("string_split", "str_split", "split", "string_to_array");
  private static final Set<String> COLLECTORS =
      Set.of("list", "array_agg", "collect_list", "collect_set");
  private static final Set<String> SORTERS = Set.of("list_sort", "array_sort", "sort_array");
  private static final Set<String> DEDUPLICATORS = Set.of("list_distinct", "array_distinct");

  /** Neither DuckDB nor Trino has these, so a list that meets one follows Spark's rules. */
  private static final Set<String> SPARK_ONLY =
      Set.of("array", "size", "sort_array", "collect_list", "collect_set", "concat_ws", "explode");

  private enum Use {
    PICK,
    COUNT,
    SEARCH,
    JOIN,
    OTHER
  }

  private final ExprBinder exprs;

  Lists(ExprBinder exprs) {
    this.exprs = exprs;
  }

  /** The items of a list that is written out, or null for any other node. */
  static @Nullable List<Expression> written(Expression node) {
    return node instanceof Invocation call && isWritten(call) ? call.args() : null;
  }

  /** In DuckDB {@code ARRAY(query)} has the query's rows, and in Spark its one value. */
  private static boolean isWritten(Invocation list) {
    if (list.name().equals("array")
        && list.args().size() == 1
        && list.args().getFirst() instanceof Subquery) {
      throw new JobException(
          ErrorCode.NOT_SUPPORTED,
          "ARRAY of a subquery is not supported. Aggregate in the subquery, or use it with IN or in FROM.");
    }
    return WRITERS.contains(list.name());
  }

  /** The call's value, if it uses a list in one of the ways that work. */
  Optional<Expr> bind(Invocation call) {
    // Spark's concat_ws joins a list too.
    List<Expression> args = call.name().equals("concat_ws") ? call.args().reversed() : call.args();
    Use use = useOf(call.name(), args.size());
    if (use == Use.OTHER || !(args.getFirst() instanceof Invocation list)) {
      return Optional.empty();
    }

    if (isWritten(list) && use != Use.JOIN) {
      return Optional.of(ofWritten(use, call.requirePlain(), list.requirePlain()));
    }
    if (SPLITTERS.contains(list.name()) && use != Use.JOIN) {
      return parts(list, call.requirePlain()).map(parts -> ofParts(use, parts, args.getLast()));
    }
    boolean inSpark = SPARK_ONLY.contains(call.name()) || isSparks(list);
    Optional<Invocation> collector =
        collector(list, use, inSpark || call.name().equals("cardinality"));
    Optional<Expr> value =
        collector.flatMap(made -> ofGroup(use, made, args.getLast(), inSpark)).map(exprs::invoke);
    if (value.isEmpty()) {
      return value;
    }
    call.requirePlain();
    if (use == Use.JOIN && (inSpark || call.name().equals("array_join") || isDeduplicated(list))) {
      value = Optional.of(Build.coalesce(value.get(), Literal.of("")));
    } else if (use != Use.COUNT) {
      return value;
    }
    // No rows make a null list, but in Spark an empty one.
    if (inSpark) {
      return value;
    }
    Expr rows =
        exprs.invoke(
            new Invocation(
                call.at(),
                "count",
                false,
                List.of(),
                false,
                false,
                List.of(),
                collector.orElseThrow().filter(),
                collector.orElseThrow().window()));
    return Optional.of(
        Build.onlyIf(Comparisons.compare(Function.GREATER, rows, Build.bigint(0)), value.get()));
  }

  /** The parts that a node makes, if it splits a text for this call. */
  Optional<Parts> parts(Expression node, Invocation user) {
    return Optional.of(node)
        .filter(Invocation.class::isInstance)
        .map(Invocation.class::cast)
        .filter(call -> SPLITTERS.contains(call.name()) && call.args().size() == 2)
        .map(
            call ->
                new Parts(
                    new Arguments(call.name(), exprs.bindAll(call.requirePlain().args())),
                    SPARK_ONLY.contains(user.name())));
  }

  private static boolean isSparks(Invocation list) {
    return SPARK_ONLY.contains(list.name())
        || (!COLLECTORS.contains(list.name())
            && list.args().size() == 1
            && list.args().getFirst() instanceof Invocation inner
            && isSparks(inner));
  }

  /** Such a list has no nulls, so it may be empty although its group is not. */
  private static boolean isDeduplicated(Invocation list) {
    return DEDUPLICATORS.contains(list.name())
        || (SORTERS.contains(list.name())
            && list.args().getFirst() instanceof Invocation inner
            && isDeduplicated(inner));
  }

  /** Unlike IN with parentheses, it takes no notice of null items. */
  static Expr contain(List<Expr> items, Expr value) {
    return Build.onlyIf(
        Build.isNotNull(value), Build.coalesce(Comparisons.in(value, items), Exprs.FALSE));
  }

  private static Use useOf(String function, int arguments) {
    return switch (function + "/" + arguments) {
      case Operators.SUBSCRIPT + "/2", "element_at/2" -> Use.PICK;
      case "len/1", "length/1", "array_length/1", "size/1", "cardinality/1" -> Use.COUNT;
      case "list_contains/2", "array_contains/2", "contains/2" -> Use.SEARCH;
      case "array_to_string/2", "array_join/2", "concat_ws/2" -> Use.JOIN;
      default -> Use.OTHER;
    };
  }

  private Expr ofWritten(Use use, Invocation call, Invocation list) {
    List<Expr> items = exprs.bindAll(list.args());
    if (use == Use.COUNT) {
      return Coercion.explicit(Build.bigint(items.size()), Type.BIGINT);
    }
    Expr value = exprs.bind(call.args().getLast());
    if (use == Use.SEARCH) {
      return isSparks(list) ? Comparisons.in(value, items) : contain(items, value);
    }
    boolean fromZero = isSparks(list) && call.name().equals(Operators.SUBSCRIPT);
    List<Expr> conditions =
        IntStream.range(0, items.size())
            .mapToObj(
                i ->
                    fromZero
                        ? Comparisons.equal(value, Build.bigint(i))
                        : Comparisons.in(
                            position(value),
                            List.of(Build.bigint(i + 1L), Build.bigint((long) i - items.size()))))
            .toList();
    return Functions.choose(conditions, Nodes.concat(items, List.of(Literals.NULL)));
  }

  private Expr ofParts(Use use, Parts parts, Expression argument) {
    return switch (use) {
      case COUNT -> parts.count();
      case SEARCH -> parts.contain(exprs.bind(argument));
      default -> parts.at(position(exprs.bind(argument)));
    };
  }

  /**
   * An aggregate that collects a list, with any sorting of that list as its own clause.
   *
   * @param foreign whether the list is Spark's or Trino's, which keep one null among distinct items
   */
  private static Optional<Invocation> collector(Invocation list, Use use, boolean foreign) {
    if (list.args().size() != 1) {
      return Optional.empty();
    }
    if (COLLECTORS.contains(list.name())) {
      return Optional.of(list.name().equals("collect_set") ? list.ofDistinctValues() : list);
    }
    boolean sorts = SORTERS.contains(list.name());
    if (!(sorts || DEDUPLICATORS.contains(list.name()))
        || !(list.requirePlain().args().getFirst() instanceof Invocation inner)) {
      return Optional.empty();
    }
    boolean keepsOrder = use != Use.COUNT && list.name().equals("array_distinct");
    return collector(inner, use, foreign)
        .map(
            made ->
                sorts
                    ? made.orderedBy(List.of(new OrderItem(made.args().getFirst(), false, false)))
                    : made.with(foreign ? made.name() : "collect_set", made.args())
                        .ofDistinctValues()
                        .orderedBy(keepsOrder ? made.order() : List.of()));
  }

  private Optional<Invocation> ofGroup(
      Use use, Invocation list, Expression argument, boolean inSpark) {
    boolean skipsNulls = inSpark || list.name().startsWith("collect_");
    if (use == Use.JOIN) {
      Expression item = list.args().getFirst();
      return Optional.of(list.with("string_agg", List.of(inSpark ? joined(item) : item, argument)));
    }
    if (use == Use.COUNT) {
      return Optional.of(list.with(skipsNulls ? "count" : Invocation.COUNT_ROWS, list.args()));
    }
    long index =
        use == Use.PICK && !skipsNulls && !list.distinct()
            ? Literals.whole(position(exprs.bind(argument)), "This position")
            : 0;
    return Math.abs(index) == 1
        ? Optional.of(list.with(index == 1 ? "first" : "last", list.args()))
        : Optional.empty();
  }

  private static Expression joined(Expression item) {
    return Invocation.function(item.at(), ForeignTextFunctions.JOINED_ITEM, List.of(item));
  }

  private static Expr position(Expr value) {
    if (value instanceof Literal.Exact exact && exact.value().signum() == 0) {
      throw new JobException(
          ErrorCode.INVALID_ARGUMENT,
          "Positions count from 1, as in DuckDB and Trino. Spark's [0] is [1] here.");
    }
    return value;
  }
}
