package dev.daybreak.sql.bind;

import com.google.common.collect.Sets;
import com.google.common.collect.Streams;
import dev.daybreak.plan.AggregateCall;
import dev.daybreak.plan.AggregateFunction;
import dev.daybreak.plan.Call;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Exprs;
import dev.daybreak.plan.Failures;
import dev.daybreak.plan.Function;
import dev.daybreak.plan.JoinKind;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.Node;
import dev.daybreak.plan.Nodes;
import dev.daybreak.plan.Symbol;
import dev.daybreak.sql.scalar.Build;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Turns a subquery that depends on the outer row into a plain join.
 *
 * <p>Mostly the subquery meets the outer row only in filters, which can be lifted into the join's
 * condition. Where they cannot, {@link Domain} runs it for all outer values at once.
 *
 * <p>Invariant: what may reject a value sees only rows that some outer row asks for.
 */
final class Decorrelator {
  /** Marks the join of {@link #askedFor}, by identity. No answer depends on what that drops. */
  private static final Literal GUARD = Literal.of(true);

  private final Context context;
  private final Set<Symbol> outerColumns;
  private final OuterRows outer;
  private final List<Expr> reach;

  /** Rows that do not depend on the outer row, and the conditions that pick those that are its. */
  record Lifted(Node node, List<Expr> conditions) {
    /** Whether the conditions took with them all that kept two tables from being paired in full. */
    boolean lostItsKey() {
      return Links.tieOnlyThroughOuterRow(conditions, node);
    }

    boolean picksByEquality() {
      return conditions.stream()
          .allMatch(
              each ->
                  isEquality(each) || Collections.disjoint(Exprs.symbols(each), node.outputs()));
    }
  }

  /**
   * @param reach conditions on the outer rows that need the subquery; the others may get anything
   */
  Decorrelator(Context context, OuterRows outer, List<Expr> reach) {
    this.context = context;
    this.outer = outer;
    this.reach = reach;
    this.outerColumns = new HashSet<>(outer.node().outputs());
  }

  Node join(JoinKind kind, Node rows, List<Expr> conditions) {
    if (!kind.emitsRight()
        || Nodes.find(rows, Node.Unnest.class).isEmpty()
        || !isCorrelated(rows)) {
      return joinAbove(kind, rows, conditions);
    }
    List<Expr> own = kind == JoinKind.INNER ? List.of() : conditions;
    var side =
        new NearestSide(
            Sets.intersection(
                Sets.union(Trees.freeSymbols(rows), Exprs.symbols(own)), outerColumns),
            rows.outputs(),
            Trees.mayReject(rows) || own.stream().anyMatch(Failures::mayReject),
            table ->
                new Decorrelator(context, new OuterRows(context, table), reach)
                    .joinAbove(kind, rows, own));
    return side.canEnter(outer.node())
        ? Nodes.filter(side.within(outer.node()), kind == JoinKind.INNER ? conditions : List.of())
        : joinAbove(kind, rows, conditions);
  }

  private Node joinAbove(JoinKind kind, Node rows, List<Expr> conditions) {
    if (kind == JoinKind.INNER && conditions.isEmpty() && rows.equals(FromBinder.ONE_ROW)) {
      return outer.node();
    }
    if (!isCorrelated(rows)) {
      // Laterals knows its items by identity, so the rows must not be rebuilt.
      return Trees.join(kind, outer.node(), rows, conditions);
    }
    if (kind == JoinKind.INNER && conditions.isEmpty() && lift(rows).isEmpty()) {
      // Above an inner join, these see the outer row as they would below it.
      if (rows instanceof Node.Project project) {
        return projected(joinAbove(kind, project.input(), conditions), project);
      }
      if (rows instanceof Node.Filter filter) {
        return Nodes.filter(joinAbove(kind, filter.input(), conditions), filter.conjuncts());
      }
      if (rows instanceof Node.Unnest unnest) {
        Node texts = joinAbove(kind, unnest.input(), conditions);
        return unnest.over(texts, Nodes.concat(outer.node().outputs(), unnest.outputs()));
      }
    }
    Node keyed = readyToLift(rows);
    Lifted lifted = orOverDomain(lift(keyed).map(all -> withTablesTied(all, keyed)), keyed);
    return Trees.join(kind, outer.node(), lifted.node, Nodes.concat(lifted.conditions, conditions));
  }

  /** Each outer row with the columns of projections over an aggregate without keys. */
  Node joinOneRow(Node row) {
    if (!isCorrelated(row)) {
      return Trees.join(JoinKind.INNER, outer.node(), row, List.of());
    }
    if (row instanceof Node.Project project) {
      return projected(joinOneRow(project.input()), project);
    }
    Node.Aggregate aggregate = (Node.Aggregate) row;
    Node keyed = readyToLift(aggregate.input());
    Optional<Lifted> lifted =
        lift(keyed).map(all -> all.picksByEquality() ? withTablesTied(all, keyed) : all);
    Lifted input = orOverDomain(lifted.flatMap(this::byEquality), keyed);
    Lifted reached = new Lifted(input.node, Nodes.concat(reach, input.conditions));
    return joinAggregate(outer.node(), reached, aggregate.calls(), context);
  }

  private Lifted withTablesTied(Lifted lifted, Node rows) {
    return lifted.lostItsKey()
        ? new OuterKeys(context, outer, lifted).tied(reach, Trees.mayReject(rows)).orElse(lifted)
        : lifted;
  }

  private Node readyToLift(Node rows) {
    Node keyed = SplitTexts.byFingerprints(rows, outer, reach, Trees.mayReject(rows), context);
    outerColumns.addAll(outer.node().outputs());
    return withGuardsForAllRows(keyed);
  }

  private Node projected(Node joined, Node.Project project) {
    List<Symbol> columns = outer.node().outputs();
    return new Node.Project(
        joined,
        Nodes.concat(columns, project.outputs()),
        Nodes.concat(columns, project.exprs().stream().map(this::whereReached).toList()));
  }

  private Expr whereReached(Expr value) {
    return reach.isEmpty() || !Failures.mayReject(value)
        ? value
        : Build.onlyIf(Exprs.connect(Function.AND, reach), value);
  }

  /**
   * Each outer row with aggregates of the rows that the conditions pick, which must be one group.
   * Where there are none, the join gives nulls, but a count must be 0.
   */
  static Node joinAggregate(Node outer, Lifted input, List<AggregateCall> calls, Context context) {
    List<AggregateCall> grouped = new ArrayList<>();
    Map<Symbol, Expr> counts = new LinkedHashMap<>();
    for (AggregateCall call : calls) {
      if (call.function() == AggregateFunction.COUNT) {
        Symbol count = context.symbolLike(call.output());
        grouped.add(AggregateCall.of(count, call.function(), call.args(), call.distinct()));
        counts.put(call.output(), Build.coalesce(count, Build.bigint(0)));
      } else {
        grouped.add(call);
      }
    }
    Node groups = new Node.Aggregate(input.node, used(input), grouped, false);
    return Nodes.extend(Trees.join(JoinKind.LEFT, outer, groups, input.conditions), counts);
  }

  private Optional<Lifted> lift(Node node) {
    if (!isCorrelated(node)) {
      return Optional.of(new Lifted(node, List.of()));
    }
    return switch (node) {
      case Node.Filter filter -> lift(filter.input()).map(input -> filtered(input, filter));
      case Node.Project project when select(project.exprs(), true).isEmpty() ->
          lift(project.input())
              .map(input -> readyFor(project.exprs(), input))
              .map(
                  input -> {
                    List<Symbol> more =
                        used(input).stream()
                            .filter(symbol -> !project.outputs().contains(symbol))
                            .toList();
                    return new Lifted(
                        new Node.Project(
                            input.node,
                            Nodes.concat(project.outputs(), more),
                            Nodes.concat(project.exprs(), more)),
                        input.conditions);
                  });
      case Node.Aggregate(Node.Project row, var keys, var calls, _)
          when calls.isEmpty() && keys.equals(row.outputs()) && outer.aloneMakes(row) ->
          Optional.of(amongAllRows(row));
      case Node.Aggregate aggregate when !aggregate.keys().isEmpty() ->
          lift(aggregate.input())
              .flatMap(this::byEquality)
              .map(
                  input -> {
                    List<Symbol> keys =
                        Nodes.concat(aggregate.keys(), used(input)).stream().distinct().toList();
                    return new Lifted(
                        new Node.Aggregate(input.node, keys, aggregate.calls(), false),
                        input.conditions);
                  });
      case Node.Unnest unnest ->
          lift(unnest.input())
              .map(
                  input -> {
                    List<Symbol> columns =
                        Nodes.concat(unnest.outputs(), used(input)).stream().distinct().toList();
                    return new Lifted(unnest.over(input.node, columns), input.conditions);
                  });
      case Node.Join join -> liftJoin(join);
      default -> Optional.empty();
    };
  }

  /** The row that the outer row makes is found among those that all outer rows make. */
  private Lifted amongAllRows(Node.Project row) {
    List<Expr> same =
        Streams.zip(
                row.outputs().stream(),
                row.exprs().stream(),
                (column, value) ->
                    Exprs.test(Function.NOT_DISTINCT, column, Failures.nullIfRejected(value)))
            .toList();
    return new Lifted(outer.allMade(row, reach, Trees.mayReject(row)), same);
  }

  private Lifted filtered(Lifted input, Node.Filter filter) {
    Lifted rows = input;
    List<Expr> plain = new ArrayList<>();
    int applied = 0;
    for (Expr conjunct : filter.conjuncts()) {
      // If this is the join's only key, a search for the rows without it could try every pair.
      boolean mayWait =
          !isCorrelated(conjunct) || rows.conditions.stream().anyMatch(Decorrelator::isEquality);
      if (rows.conditions.size() > applied && mayWait && mayRejectInnerValue(conjunct)) {
        rows = askedFor(new Lifted(Nodes.filter(rows.node, List.copyOf(plain)), rows.conditions));
        plain.clear();
        applied = rows.conditions.size();
      }
      if (isCorrelated(conjunct)) {
        rows = new Lifted(rows.node, Nodes.concat(rows.conditions, List.of(conjunct)));
      } else {
        plain.add(conjunct);
      }
    }
    return new Lifted(Nodes.filter(rows.node, List.copyOf(plain)), rows.conditions);
  }

  private Lifted readyFor(List<Expr> exprs, Lifted rows) {
    return exprs.stream().anyMatch(this::mayRejectInnerValue) ? askedFor(rows) : rows;
  }

  /** Whether it, or an operand that could become a key, may fail without any outer row. */
  private boolean mayRejectInnerValue(Expr expr) {
    List<Expr> parts =
        isCorrelated(expr) && expr instanceof Call call ? call.args() : List.of(expr);
    return select(parts, false).stream().anyMatch(Failures::mayReject);
  }

  /** The same, less the rows that the conditions pick for no outer row. */
  private Lifted askedFor(Lifted rows) {
    if (rows.conditions.isEmpty()) {
      return rows;
    }
    Node values = outer.values(Exprs.symbols(rows.conditions), reach, true);
    Node copy = Trees.copy(values, context);
    List<Expr> on = Exprs.substitute(rows.conditions, values.outputs(), copy.outputs());
    return new Lifted(
        Trees.join(JoinKind.SEMI, rows.node, copy, Nodes.concat(on, List.of(GUARD))),
        rows.conditions);
  }

  /**
   * The guard of an inner subquery may read this outer row. It then passes what any outer row asks
   * for, or else each row that it guards would be paired with every outer row.
   */
  private Node withGuardsForAllRows(Node tree) {
    if (!isCorrelated(tree)) {
      return tree;
    }
    Node node = Nodes.mapInputs(tree, this::withGuardsForAllRows);
    if (!(node instanceof Node.Join join && isGuard(join) && isCorrelated(join.right()))) {
      return node;
    }
    Node asking =
        join.right() instanceof Node.Aggregate distinct && distinct.calls().isEmpty()
            ? distinct.input()
            : join.right();
    Node all = orOverDomain(lift(asking).map(this::askedFor), asking).node;
    return Nodes.withInputs(
        join, List.of(join.left(), Trees.distinct(all, join.right().outputs())));
  }

  private Optional<Lifted> liftJoin(Node.Join join) {
    List<Expr> own = select(join.residual(), true);
    if (join.kind() != JoinKind.INNER
        && !(join.kind().mayCopyRight() && own.isEmpty() && !isCorrelated(join.right()))) {
      return Optional.empty();
    }
    return lift(join.left())
        .map(left -> readyFor(join.residual(), left))
        .flatMap(
            left ->
                lift(join.right())
                    .map(right -> readyFor(join.residual(), right))
                    .map(
                        right ->
                            new Lifted(
                                Trees.join(
                                    join.kind(),
                                    left.node,
                                    right.node,
                                    select(join.residual(), false)),
                                Nodes.concat(
                                    Nodes.concat(left.conditions, right.conditions), own))));
  }

  /**
   * The same, with conditions that each equate one column to an outer value, or use no column. Then
   * an outer row picks whole groups of those columns, so the conditions can pass an aggregate.
   */
  private Optional<Lifted> byEquality(Lifted lifted) {
    if (lifted.lostItsKey()
        || (!lifted.conditions.isEmpty() && comparesWithOutermostRow(lifted.node))) {
      return Optional.empty();
    }
    Set<Symbol> inner = new HashSet<>(lifted.node.outputs());
    Predicate<Expr> isOuter = expr -> Collections.disjoint(Exprs.symbols(expr), inner);
    Map<Symbol, Expr> keys = new LinkedHashMap<>();
    List<Expr> conditions = new ArrayList<>();
    for (Expr condition : lifted.conditions) {
      if (isOuter.test(condition)) {
        conditions.add(condition);
        continue;
      }
      if (!(condition instanceof Call call) || !isEquality(call)) {
        return Optional.empty();
      }
      List<Expr> sides =
          isOuter.test(call.args().getFirst()) ? call.args() : call.args().reversed();
      if (!isOuter.test(sides.getFirst()) || !inner.containsAll(Exprs.symbols(sides.getLast()))) {
        return Optional.empty();
      }
      Symbol key =
          sides.getLast() instanceof Symbol symbol ? symbol : context.symbolLike(sides.getLast());
      if (!inner.contains(key)) {
        keys.put(key, sides.getLast());
      }
      conditions.add(Exprs.test(call.function(), sides.getFirst(), key));
    }
    return Optional.of(new Lifted(Nodes.extend(lifted.node, keys), conditions));
  }

  /**
   * Whether a query further out cannot lift one of its conditions past an aggregate. The rows would
   * then meet all of that query's values, unless they are joined to this one's by a key first.
   */
  private static boolean comparesWithOutermostRow(Node rows) {
    if (rows instanceof Node.Join join && isGuard(join)) {
      return comparesWithOutermostRow(join.left());
    }
    return (rows instanceof Node.Filter filter
            && filter.conjuncts().stream()
                .anyMatch(
                    each ->
                        !isEquality(each)
                            && !Exprs.within(each, filter.input())
                            && !Collections.disjoint(
                                Exprs.symbols(each), filter.input().outputs())))
        || (!(rows instanceof Node.Shared)
            && Nodes.inputs(rows).stream().anyMatch(Decorrelator::comparesWithOutermostRow));
  }

  @SuppressWarnings("ReferenceEquality")
  static boolean isGuard(Node.Join join) {
    return join.residual().stream().anyMatch(each -> each == GUARD);
  }

  private Lifted orOverDomain(Optional<Lifted> lifted, Node rows) {
    if (lifted.isPresent() && !lifted.get().lostItsKey()) {
      return lifted.get();
    }
    Node ready = Nodes.rewrite(rows, this::withRightSideLifted);
    Node values = outer.values(Trees.freeSymbols(rows), reach, Trees.mayReject(rows));
    return new Domain(context, values).run(ready);
  }

  /**
   * A join tests what its right side asks of the outer row. That side then need not be paired with
   * all outer values, which the left side has.
   */
  private Node withRightSideLifted(Node node) {
    if (!(node instanceof Node.Join join
        && join.kind() != JoinKind.INNER
        && join.kind().mayCopyRight()
        && isCorrelated(join.right())
        && lift(join.right()).orElse(null) instanceof Lifted right
        && !right.lostItsKey())) {
      return node;
    }
    return new Node.Join(
        join.kind(),
        join.left(),
        right.node,
        join.keys(),
        Nodes.concat(right.conditions, join.residual()),
        join.outputs());
  }

  private static boolean isEquality(Expr condition) {
    return condition instanceof Call call
        && (call.function() == Function.EQUAL || call.function() == Function.NOT_DISTINCT);
  }

  /** The columns of the rows that the conditions use. */
  private static List<Symbol> used(Lifted lifted) {
    return Exprs.symbols(lifted.conditions).stream()
        .filter(lifted.node.outputs()::contains)
        .toList();
  }

  private List<Expr> select(List<Expr> exprs, boolean correlated) {
    return exprs.stream().filter(expr -> isCorrelated(expr) == correlated).toList();
  }

  private boolean isCorrelated(Expr expr) {
    return !Collections.disjoint(Exprs.symbols(expr), outerColumns);
  }

  private boolean isCorrelated(Node node) {
    return !Collections.disjoint(Trees.freeSymbols(node), outerColumns);
  }
}
