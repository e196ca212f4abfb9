package dev.daybreak.sql.bind;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Sets;
import dev.daybreak.plan.Call;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Exprs;
import dev.daybreak.plan.Function;
import dev.daybreak.plan.JoinKind;
import dev.daybreak.plan.Node;
import dev.daybreak.plan.Nodes;
import dev.daybreak.plan.Symbol;
import dev.daybreak.plan.Type;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Finds the {@linkplain Flags flags} whose answer would depend on more of Spark's optimizer than
 * {@link FlagInlining} follows.
 *
 * <p>It traces each flag up the tree. A step either is known to stop a NOT, which ends the route,
 * or limits how far the route can be trusted. A NOT that needs more trust puts the flag in doubt.
 */
final class FlagRoutes {
  /** Which kinds of NOT are followed along a route. Each includes those before it. */
  enum Trust {
    /** A condition has negated it, and Spark may combine that with any other that reads it. */
    SPENT,
    NONE,
    /** Those of filters. */
    FILTERS,
    /** Those of select lists. */
    LISTS,
    /**
     * Those that Spark reasons about: in a join that is no inner one, or beside the flag itself.
     */
    REASONING,
    /** No route has this much. */
    UNREACHABLE
  }

  private record Route(int flag, Trust trust) {
    Route atMost(Trust most) {
      return isBelow(most) ? this : new Route(flag, most);
    }

    boolean isBelow(Trust needed) {
      return trust.compareTo(needed) < 0;
    }
  }

  final Set<Integer> negated = new HashSet<>();
  final Set<Integer> doubted = new HashSet<>();

  private final Trust throughLists;
  private final Map<Symbol, Set<Route>> routes = new HashMap<>();

  /** For each argument of a {@code count_if}, the routes of its condition. */
  private final Map<Symbol, Set<Route>> counted = new HashMap<>();

  /** The columns that conditions read, which are not among those that are used. */
  private final Set<Symbol> tested = new HashSet<>();

  private final Set<Integer> visitedShared = new HashSet<>();

  /** Of the latest select list. Spark merges an alias into its uses if nothing else reads it. */
  private List<Expr> usedValues = List.of();

  /** Spark drops a window that nothing reads, and a filter then gets to the flags below it. */
  private Trust throughSeals = Trust.FILTERS;

  private FlagRoutes(Trust throughLists) {
    this.throughLists = throughLists;
  }

  static FlagRoutes in(Node tree, boolean repartitions) {
    var search = new FlagRoutes(repartitions ? Trust.FILTERS : Trust.REASONING);
    search.visit(tree, tree.outputs());
    return search;
  }

  static FlagRoutes in(Expr expr, Trust needed) {
    var search = new FlagRoutes(Trust.REASONING);
    search.of(expr, needed);
    return search;
  }

  /** The flags that a NOT of these columns might reach. */
  List<Integer> flagsOf(List<Symbol> columns) {
    return columns.stream()
        .flatMap(each -> of(each, Trust.NONE).stream())
        .map(Route::flag)
        .toList();
  }

  static boolean negates(Call call) {
    return switch (call.function()) {
      case NOT -> true;
      case EQUAL -> call.args().contains(Exprs.FALSE);
      case NOT_EQUAL -> call.args().contains(Exprs.TRUE);
      default -> false;
    };
  }

  private void visit(Node node, Collection<Symbol> used) {
    if (node instanceof Node.Filter || node instanceof Node.Join) {
      tested.addAll(Exprs.symbols(Trees.exprs(node)));
    } else if (node instanceof Node.Project list) {
      tested.addAll(Exprs.symbols(FlagInlining.valuesOf(list, tested)));
    }
    if (!(node instanceof Node.Shared shared)) {
      Nodes.inputs(node).forEach(input -> visit(input, FlagInlining.usedOf(input, node, used)));
    } else if (visitedShared.add(shared.id())) {
      visit(shared.input(), shared.input().outputs());
    }
    switch (node) {
      case Node.Project list -> visitList(list, used);
      case Node.Filter filter ->
          filter.conjuncts().forEach(each -> visitCondition(each, Trust.FILTERS));
      case Node.Join join -> visitJoin(join);
      case Node.Shared use -> {
        pass(use.input().outputs(), use);
        // Spark writes it out for each use, and may then simplify across the uses.
        limit(node, hasOuterJoin(use.input()) ? Trust.NONE : Trust.FILTERS);
      }
      case Node.Union union -> union.inputs().forEach(side -> pass(side.outputs(), union));
      case Node.Expand expand -> expand.projections().forEach(values -> pass(values, expand));
      case Node.Aggregate groups ->
          doubt(
              repeated(
                  groups.calls().stream()
                      .flatMap(call -> call.args().stream())
                      .distinct()
                      .map(arg -> counted.getOrDefault(arg, Set.of()))
                      .toList()),
              Trust.UNREACHABLE);
      case Node.Window window -> {
        boolean read =
            window.calls().stream()
                .anyMatch(call -> used.contains(call.output()) || tested.contains(call.output()));
        limit(node, read ? Trust.LISTS : Trust.NONE);
        throughSeals = read ? throughSeals : Trust.NONE;
      }
      case Node.Sort _ -> limit(node, Trust.FILTERS);
      default -> {}
    }
  }

  private static boolean hasOuterJoin(Node tree) {
    return Nodes.find(tree, Node.Join.class).stream()
        .anyMatch(join -> FlagBarriers.isWritten(join) && join.kind() != JoinKind.INNER);
  }

  private void visitList(Node.Project list, Collection<Symbol> used) {
    usedValues = FlagInlining.valuesOf(list, used);
    Trust needed =
        usedValues.stream().flatMap(FlagInlining::parts).anyMatch(this::isFieldBesideFlag)
            ? Trust.UNREACHABLE
            : Trust.LISTS;
    for (int i = 0; i < list.exprs().size(); i++) {
      Symbol column = list.outputs().get(i);
      Expr value = list.exprs().get(i);
      if (value instanceof Call call && FlagInlining.isOfCountIf(call)) {
        counted.put(column, of(call.args().getFirst(), needed));
      }
      Set<Route> found =
          atMost(of(value, needed), negatesColumn(value) ? Trust.FILTERS : throughLists);
      routes.put(column, isRewritten(value) ? atMost(found, Trust.LISTS) : found);
    }
  }

  /**
   * Once one operator has negated a flag, the order of Spark's rules decides what a second meets.
   */
  private void visitCondition(Expr condition, Trust needed) {
    of(condition, needed);
    Exprs.symbols(condition).forEach(read -> doubt(of(read, needed), Trust.NONE));
    if (negatesColumn(condition)) {
      Exprs.symbols(condition).forEach(read -> limit(read, Trust.SPENT));
    }
  }

  private boolean negatesColumn(Expr value) {
    return FlagInlining.parts(value)
        .anyMatch(
            part ->
                part instanceof Call call
                    && negates(call)
                    && Exprs.symbols(call).stream()
                        .anyMatch(read -> !of(read, Trust.NONE).isEmpty()));
  }

  /** Spark rewrites a NOT or an OR before it looks for a term beside its own negation. */
  private static boolean isRewritten(Expr value) {
    return value instanceof Call call
        && !Flags.isOne(call)
        && (negates(call)
            || call.function() == Function.OR
            || call.args().stream().anyMatch(FlagRoutes::isRewritten));
  }

  /** Whether Spark merges a list that reads such a field depends on how cheap the field is. */
  private boolean isFieldBesideFlag(Expr value) {
    return value instanceof Call(var function, var args, var type)
        && function == Function.FIELD
        && !FlagInlining.holdsCondition(type)
        && !of(args.getFirst(), Trust.NONE).isEmpty();
  }

  private void visitJoin(Node.Join join) {
    boolean inner = join.kind() == JoinKind.INNER;
    join.residual().forEach(each -> visitCondition(each, inner ? Trust.FILTERS : Trust.REASONING));
    if (inner || !FlagBarriers.isWritten(join)) {
      return;
    }
    if (join.kind().keepsUnmatchedLeft()) {
      limit(join.right(), Trust.LISTS);
    }
    if (join.kind().keepsUnmatchedRight()) {
      limit(join.left(), Trust.LISTS);
    }
    Exprs.symbols(join.residual()).forEach(read -> limit(read, Trust.NONE));
  }

  private void pass(List<? extends Expr> values, Node to) {
    for (int i = 0; i < to.outputs().size(); i++) {
      routes.merge(to.outputs().get(i), of(values.get(i), Trust.LISTS), Sets::union);
    }
  }

  private void limit(Node node, Trust most) {
    node.outputs().forEach(column -> limit(column, most));
  }

  private void limit(Symbol column, Trust most) {
    routes.computeIfPresent(column, (_, all) -> atMost(all, most));
  }

  /**
   * The routes that lead out of an expression.
   *
   * @param needed what a NOT in it needs of a route
   */
  private Set<Route> of(Expr expr, Trust needed) {
    if (!(expr instanceof Call call)) {
      return expr instanceof Symbol column ? routes.getOrDefault(column, Set.of()) : Set.of();
    }
    if (Flags.isOne(call)) {
      return Set.of(new Route(Flags.idOf(call), Trust.REASONING));
    }
    List<Set<Route>> args = call.args().stream().map(arg -> of(arg, needed)).toList();
    Set<Route> all = args.stream().flatMap(Set::stream).collect(Collectors.toSet());
    if (all.isEmpty()) {
      return all;
    }
    if (negates(call)) {
      all.forEach(route -> negated.add(route.flag));
      doubt(all, needed);
      return all;
    }
    Expr first = call.args().getFirst();
    if (Flags.isSealed(call)) {
      return atMost(all, throughSeals);
    }
    if (Flags.isAliased(call)) {
      return usedValues.contains(first) ? all : atMost(all, Trust.FILTERS);
    }
    return switch (call.function()) {
      case AND, OR -> {
        doubt(repeated(args), Trust.REASONING);
        yield all;
      }
      case EQUAL, NOT_EQUAL ->
          call.args().contains(Exprs.TRUE) || call.args().contains(Exprs.FALSE)
              ? all
              : compared(call, all);
      case IN -> compared(call, all);
      case LESS, LESS_EQUAL, GREATER, GREATER_EQUAL ->
          first.type().equals(Type.BOOLEAN) ? Set.of() : compared(call, all);
      case MAKE_NESTED -> call.type().kind() == Type.Kind.STRUCT ? all : atMost(all, Trust.NONE);
      case FIELD -> FlagInlining.holdsCondition(call.type()) ? all : Set.of();
      case CASE -> maySimplify(call) ? atMost(all, Trust.NONE) : Set.of();
      case COALESCE -> isConstant(first) ? atMost(all, Trust.NONE) : Set.of();
      case IS_NULL, IS_NOT_NULL, NOT_DISTINCT, LEAST, GREATEST, ADD, SUBTRACT, MULTIPLY -> Set.of();
      default -> atMost(all, Trust.NONE);
    };
  }

  /** Spark rewrites a CASE that gives a condition, unless all that it does is to test an IN. */
  private static boolean maySimplify(Call choice) {
    List<Expr> args = choice.args();
    return isConstant(args.getFirst())
        || (choice.type().equals(Type.BOOLEAN)
            && !(Flags.isOne(args.getFirst())
                && args.stream().skip(1).allMatch(FlagRoutes::isConstant)));
  }

  /** The routes of the negated flags that two terms share. */
  private List<Route> repeated(List<Set<Route>> terms) {
    Multiset<Integer> reads = HashMultiset.create();
    terms.forEach(term -> term.stream().map(Route::flag).distinct().forEach(reads::add));
    return terms.stream()
        .flatMap(Set::stream)
        .filter(each -> reads.count(each.flag) > 1 && negated.contains(each.flag))
        .toList();
  }

  /**
   * Spark may fold a comparison with a constant, as {@code int(flag) = 0}, into a NOT. From one
   * with a NOT it infers further filters.
   */
  private Set<Route> compared(Call comparison, Set<Route> operands) {
    if (comparison.args().stream()
        .anyMatch(arg -> isConstant(arg) || (arg instanceof Call not && negates(not)))) {
      doubt(operands, Trust.UNREACHABLE);
    }
    return Set.of();
  }

  private static boolean isConstant(Expr value) {
    return Exprs.symbols(value).isEmpty();
  }

  private void doubt(Collection<Route> all, Trust needed) {
    all.stream().filter(each -> each.isBelow(needed)).forEach(each -> doubted.add(each.flag));
  }

  private static Set<Route> atMost(Set<Route> all, Trust most) {
    return all.stream().map(each -> each.atMost(most)).collect(Collectors.toSet());
  }
}
