package dev.daybreak.sql.rewrite;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Sets;
import dev.daybreak.engine.expr.Constants;
import dev.daybreak.plan.AggregateFunction;
import dev.daybreak.plan.Call;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Exprs;
import dev.daybreak.plan.Function;
import dev.daybreak.plan.JoinKind;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.NestedExprs;
import dev.daybreak.plan.Node;
import dev.daybreak.plan.Nodes;
import dev.daybreak.plan.Symbol;
import dev.daybreak.plan.Type;
import dev.daybreak.plan.WindowFunction;
import java.util.ArrayList;
import java.util.Collection;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Finds what an expression still uses once Spark has simplified it: a of {@code if(true, a, b)}.
 */
final class UsedValues {
  /** What Spark may know of a value without reading a row. */
  private enum Trait {
    CONSTANT,
    NEVER_NULL,
    /** An array or a map whose items are written out. */
    LISTED
  }

  /** Whether to leave out whatever Spark might do without, and not just what it surely does. */
  private final boolean surely;

  private final ListMultimap<Symbol, Expr> definitions = ArrayListMultimap.create();
  private final Map<Symbol, Set<Trait>> traits = new HashMap<>();
  private final Map<Call, Set<Expr>> choices = new IdentityHashMap<>();

  UsedValues(Node root, boolean surely) {
    this.surely = surely;
    for (Node node : Nodes.find(root, Node.class)) {
      switch (node) {
        case Node.Project n -> define(n.outputs(), n.exprs());
        case Node.Expand n -> n.projections().forEach(values -> define(n.outputs(), values));
        case Node.Union _, Node.Shared _ ->
            Nodes.inputs(node).forEach(input -> define(node.outputs(), input.outputs()));
        case Node.Aggregate n ->
            n.calls().stream()
                .filter(
                    call ->
                        call.function() == AggregateFunction.COUNT
                            || call.function().joinsStrings())
                .forEach(call -> neverNull(call.output()));
        case Node.Window n ->
            n.calls().stream()
                .filter(
                    call ->
                        call.args().isEmpty()
                            || call.aggregate() == AggregateFunction.COUNT
                            || call.function() == WindowFunction.NTILE)
                .forEach(call -> neverNull(call.output()));
        case Node.Unnest n -> List.of(n.part(), n.position()).forEach(this::neverNull);
        case Node.Values n -> n.outputs().forEach(this::neverNull);
        case Node.Join n -> {
          if (n.kind() == JoinKind.LEFT || n.kind() == JoinKind.FULL) {
            n.right().outputs().forEach(padded -> traits.put(padded, Set.of()));
          }
          if (n.kind() == JoinKind.RIGHT || n.kind() == JoinKind.FULL) {
            n.left().outputs().forEach(padded -> traits.put(padded, Set.of()));
          }
        }
        default -> {}
      }
    }
  }

  private void neverNull(Symbol column) {
    traits.putIfAbsent(column, Set.of(Trait.NEVER_NULL));
  }

  private void define(List<Symbol> columns, List<? extends Expr> values) {
    for (int i = 0; i < columns.size(); i++) {
      if (!columns.get(i).equals(values.get(i))) {
        definitions.put(columns.get(i), values.get(i));
      }
    }
  }

  /** Adds columns, or the fields of them that are picked. */
  void addAll(Collection<? extends Expr> exprs, Set<Expr> used) {
    exprs.forEach(expr -> add(simplified(Constants.fold(expr)), used));
  }

  private void add(Expr expr, Set<Expr> used) {
    if (isPart(expr)) {
      used.add(expr);
    } else if (surely && expr instanceof Call call && call.function() == Function.COALESCE) {
      long before = call.args().stream().takeWhile(arg -> !mayBeNeverNull(arg)).count();
      call.args().stream().limit(before + 1).forEach(arg -> add(arg, used));
    } else if (expr instanceof Call call
        && !FileSupply.isQuestion(call)
        && !(surely && mayFold(call))) {
      call.args().forEach(arg -> add(arg, used));
    }
  }

  private static boolean isPart(Expr expr) {
    return expr instanceof Symbol
        || (expr instanceof Call call
            && call.function() == Function.FIELD
            && isPart(call.args().getFirst()));
  }

  /** Whether Spark might drop some of the call's arguments. */
  private boolean mayFold(Call call) {
    List<Expr> args = call.args();
    if (choicesOf(call).size() == 1
        || (Exprs.compares(call.function())
            && args.stream().allMatch(this::mayBeNeverNull)
            && resolved(args.getFirst()).equals(resolved(args.getLast())))) {
      return true;
    }
    return switch (call.function()) {
      case OR, CASE ->
          args.stream()
              .anyMatch(
                  arg ->
                      arg.type().equals(Type.BOOLEAN)
                          && !(arg instanceof Literal)
                          && traitsOf(arg).contains(Trait.CONSTANT));
      case IS_NULL, IS_NOT_NULL -> mayBeNeverNull(args.getFirst());
      case FIELD -> false;
      default ->
          !call.type().nested()
              && args.stream().anyMatch(arg -> traitsOf(arg).contains(Trait.LISTED));
    };
  }

  private Expr resolved(Expr value) {
    return value instanceof Symbol column && definitions.get(column).size() == 1
        ? resolved(definitions.get(column).getFirst())
        : value;
  }

  /**
   * The constants among which a value only chooses, as {@code if(a > 0, 1, 2) + 1} does. Or none.
   */
  private Set<Expr> choicesOf(Expr expr) {
    Expr value = resolved(expr);
    if (!(value instanceof Call call)) {
      return value instanceof Literal ? Set.of(value) : Set.of();
    }
    if (!choices.containsKey(call)) {
      choices.put(call, choicesAmongArguments(call));
    }
    return choices.get(call);
  }

  private Set<Expr> choicesAmongArguments(Call call) {
    List<Expr> parts = call.function() == Function.CASE ? resultsOf(call.args()) : call.args();
    List<Set<Expr>> each = parts.stream().map(this::choicesOf).toList();
    if (each.isEmpty() || each.stream().anyMatch(Set::isEmpty)) {
      return Set.of();
    }
    if (call.function() == Function.CASE) {
      return each.stream().flatMap(Set::stream).collect(Collectors.toSet());
    }
    if (each.stream().filter(own -> own.size() > 1).count() > 1) {
      return Set.of();
    }
    Set<Expr> results =
        Sets.cartesianProduct(each).stream()
            .map(args -> Constants.fold(new Call(call.function(), args, call.type())))
            .collect(Collectors.toSet());
    return results.stream().allMatch(Literal.class::isInstance) ? results : Set.of();
  }

  private static <T> List<T> resultsOf(List<T> ofCase) {
    int last = ofCase.size() - 1;
    return IntStream.rangeClosed(0, last)
        .filter(i -> i % 2 == 1 || i == last)
        .mapToObj(ofCase::get)
        .toList();
  }

  boolean mayBeNeverNull(Expr value) {
    return traitsOf(value).contains(Trait.NEVER_NULL);
  }

  private Set<Trait> traitsOf(Expr expr) {
    Set<Trait> found = EnumSet.noneOf(Trait.class);
    switch (expr) {
      case Literal.Null _ -> found.add(Trait.CONSTANT);
      case Literal _ -> found.addAll(List.of(Trait.CONSTANT, Trait.NEVER_NULL));
      case Symbol column when traits.get(column) instanceof Set<Trait> known -> found.addAll(known);
      case Symbol column -> {
        traits.put(column, found);
        definitions.get(column).forEach(value -> found.addAll(traitsOf(value)));
      }
      case Call call -> {
        List<Set<Trait>> args = call.args().stream().map(this::traitsOf).toList();
        if (!args.isEmpty()) {
          found.addAll(List.of(Trait.CONSTANT, Trait.NEVER_NULL));
          args.forEach(found::retainAll);
        }
        if ((call.type().kind() == Type.Kind.MAP || call.type().kind() == Type.Kind.STRUCT)
            && args.stream().anyMatch(arg -> arg.contains(Trait.LISTED))) {
          found.add(Trait.LISTED);
        }
        switch (call.function()) {
          case IS_NULL, IS_NOT_NULL ->
              found.addAll(
                  args.getFirst().contains(Trait.NEVER_NULL)
                      ? List.of(Trait.CONSTANT, Trait.NEVER_NULL)
                      : List.of(Trait.NEVER_NULL));
          case FIELD, ELEMENT, MAP_VALUE -> found.remove(Trait.NEVER_NULL);
          case NOT_DISTINCT, CONCAT_WS -> found.add(Trait.NEVER_NULL);
          case CASE -> {
            if (resultsOf(args).stream().allMatch(result -> result.contains(Trait.NEVER_NULL))) {
              found.add(Trait.NEVER_NULL);
            }
          }
          case COALESCE, LEAST, GREATEST -> {
            if (args.stream().anyMatch(arg -> arg.contains(Trait.NEVER_NULL))) {
              found.add(Trait.NEVER_NULL);
            }
          }
          case MAKE_NESTED, MAKE_MAP ->
              found.addAll(
                  call.type().kind() == Type.Kind.STRUCT
                      ? List.of(Trait.NEVER_NULL)
                      : List.of(Trait.NEVER_NULL, Trait.LISTED));
          default -> {}
        }
      }
    }
    return found;
  }

  /** An expression that uses the same columns. It need not have the same value. */
  private static Expr simplified(Expr expr) {
    if (!(expr instanceof Call original)) {
      return expr;
    }
    List<Expr> args = original.args().stream().map(UsedValues::simplified).toList();
    var call = new Call(original.function(), args, original.type());
    return switch (call.function()) {
      case AND -> args.contains(Exprs.FALSE) ? Exprs.FALSE : call;
      case OR -> args.contains(Exprs.TRUE) ? Exprs.TRUE : call;
      case CASE -> withOpenBranches(call);
      case COALESCE -> new Call(Function.COALESCE, args.subList(0, untilValue(args)), call.type());
      case IS_NULL, IS_NOT_NULL ->
          isNeverNull(args.getFirst()) ? Literal.of(call.function() == Function.IS_NOT_NULL) : call;
      case NOT_DISTINCT -> args.getFirst().equals(args.getLast()) ? Exprs.TRUE : call;
      case FIELD ->
          args.getFirst() instanceof Call made && made.function() == Function.MAKE_NESTED
              ? made.args().get(NestedExprs.fieldPosition(call))
              : call;
      case ADD,
          SUBTRACT,
          MULTIPLY,
          EQUAL,
          NOT_EQUAL,
          LESS,
          LESS_EQUAL,
          GREATER,
          GREATER_EQUAL,
          CONCAT ->
          args.stream().anyMatch(Literal.Null.class::isInstance)
              ? new Literal.Null(call.type())
              : call;
      default -> call;
    };
  }

  private static Expr withOpenBranches(Call choice) {
    List<Expr> args = choice.args();
    List<Expr> open = new ArrayList<>();
    int next = 0;
    for (; next + 1 < args.size() && !args.get(next).equals(Exprs.TRUE); next += 2) {
      if (!(args.get(next) instanceof Literal)) {
        open.addAll(args.subList(next, next + 2));
      }
    }
    open.add(args.get(Math.min(next + 1, args.size() - 1)));
    return open.size() == 1 ? open.getFirst() : new Call(Function.CASE, open, choice.type());
  }

  private static int untilValue(List<Expr> args) {
    long before = args.stream().takeWhile(arg -> !isNeverNull(arg)).count();
    return (int) Math.min(before + 1, args.size());
  }

  private static boolean isNeverNull(Expr expr) {
    return expr instanceof Call call
        ? call.function() == Function.COALESCE && isNeverNull(call.args().getLast())
        : expr instanceof Literal && !(expr instanceof Literal.Null);
  }
}
