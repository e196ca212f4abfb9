package dev.daybreak.sql.bind;

import dev.daybreak.plan.AggregateCall;
import dev.daybreak.plan.AggregateFunction;
import dev.daybreak.plan.Call;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Exprs;
import dev.daybreak.plan.Function;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.JoinKind;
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
 */
final class Decorrelator {
  private final Context context;
  private final Set<Symbol> outerColumns;
  private final Node base;
  private Node outer;

  /** Rows that do not depend on the outer row, and the conditions that pick those that are its. */
  record Lifted(Node node, List<Expr> conditions) {}

  /**
   * @param base an earlier and cheaper form of the outer rows, with at least their values
   */
  Decorrelator(Context context, Node outer, Node base) {
    this.context = context;
    this.outer = outer;
    this.base = base;
    this.outerColumns = new HashSet<>(outer.outputs());
  }

  Node join(JoinKind kind, Node rows, List<Expr> conditions) {
    if (kind == JoinKind.INNER
        && conditions.isEmpty()
        && isCorrelated(rows)
        && lift(rows).isEmpty()) {
      // Above an inner join, these see the outer row as they would below it.
      if (rows instanceof Node.Project project) {
        return projected(join(kind, project.input(), conditions), project);
      }
      if (rows instanceof Node.Filter filter) {
        return Nodes.filter(join(kind, filter.input(), conditions), filter.conjuncts());
      }
    }
    Lifted lifted = orOverDomain(lift(rows), rows);
    return Trees.join(kind, outer, lifted.node, Nodes.concat(lifted.conditions, conditions));
  }

  /** Each outer row with the columns of projections over an aggregate without keys. */
  Node joinOneRow(Node row) {
    if (!isCorrelated(row)) {
      return Trees.join(JoinKind.INNER, outer, row, List.of());
    }
    if (row instanceof Node.Project project) {
      return projected(joinOneRow(project.input()), project);
    }
    Node.Aggregate aggregate = (Node.Aggregate) row;
    Lifted input =
        orOverDomain(lift(aggregate.input()).flatMap(this::byEquality), aggregate.input());
    return joinAggregate(outer, input, aggregate.calls(), context);
  }

  private Node projected(Node joined, Node.Project project) {
    return new Node.Project(
        joined,
        Nodes.concat(outer.outputs(), project.outputs()),
        Nodes.concat(outer.outputs(), project.exprs()));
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
      case Node.Filter filter ->
          lift(filter.input())
              .map(
                  input ->
                      new Lifted(
                          Nodes.filter(input.node, select(filter.conjuncts(), false)),
                          Nodes.concat(input.conditions, select(filter.conjuncts(), true))));
      case Node.Project project when select(project.exprs(), true).isEmpty() ->
          lift(project.input())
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
      case Node.Join join -> liftJoin(join);
      default -> Optional.empty();
    };
  }

  private Optional<Lifted> liftJoin(Node.Join join) {
    List<Expr> own = select(join.residual(), true);
    if (join.kind() != JoinKind.INNER
        && !(join.kind().mayCopyRight() && own.isEmpty() && !isCorrelated(join.right()))) {
      return Optional.empty();
    }
    return lift(join.left())
        .flatMap(
            left ->
                lift(join.right())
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
    Set<Symbol> inner = new HashSet<>(lifted.node.outputs());
    Predicate<Expr> isOuter = expr -> Collections.disjoint(Exprs.symbols(expr), inner);
    Map<Symbol, Expr> keys = new LinkedHashMap<>();
    List<Expr> conditions = new ArrayList<>();
    for (Expr condition : lifted.conditions) {
      if (isOuter.test(condition)) {
        conditions.add(condition);
        continue;
      }
      if (!(condition instanceof Call call)
          || (call.function() != Function.EQUAL && call.function() != Function.NOT_DISTINCT)) {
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

  private Lifted orOverDomain(Optional<Lifted> lifted, Node rows) {
    if (lifted.isPresent()) {
      return lifted.get();
    }
    List<Symbol> used = Trees.freeSymbols(rows).stream().filter(outerColumns::contains).toList();
    Node source = base.outputs().containsAll(used) ? base : outer;
    if (breaksTies(source)) {
      outer = withTiesShared(outer);
      source = outer;
    }
    return new Domain(context, Trees.distinct(source, used)).run(rows);
  }

  /** Ties break on the columns that are in use, so a narrower copy could keep other rows. */
  private Node withTiesShared(Node node) {
    if (!breaksTies(node)) {
      return node;
    }
    if (Trees.freeSymbols(node).isEmpty()) {
      return new Node.Shared(context.ids.fresh(), Trees.copy(node, context), node.outputs());
    }
    if (node instanceof Node.Sort || node instanceof Node.Window) {
      throw new JobException(
          ErrorCode.NOT_SUPPORTED,
          "A subquery that depends on a correlated LIMIT or window is supported only with equalities.");
    }
    return Nodes.withInputs(node, Nodes.inputs(node).stream().map(this::withTiesShared).toList());
  }

  private static boolean breaksTies(Node node) {
    return node instanceof Node.Sort
        || node instanceof Node.Window
        || (!(node instanceof Node.Shared)
            && Nodes.inputs(node).stream().anyMatch(Decorrelator::breaksTies));
  }

  /** The columns of the rows that the conditions use. */
  private static List<Symbol> used(Lifted lifted) {
    return Exprs.symbols(lifted.conditions).stream()
        .filter(lifted.node.outputs()::contains)
        .toList();
  }

  private List<Expr> select(List<Expr> exprs, boolean correlated) {
    return exprs.stream()
        .filter(expr -> Collections.disjoint(Exprs.symbols(expr), outerColumns) != correlated)
        .toList();
  }

  private boolean isCorrelated(Node node) {
    return !Collections.disjoint(Trees.freeSymbols(node), outerColumns);
  }
}
