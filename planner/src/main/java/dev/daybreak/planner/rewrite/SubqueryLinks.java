package dev.daybreak.planner.rewrite;

import dev.daybreak.plan.Call;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Exprs;
import dev.daybreak.plan.Failures;
import dev.daybreak.plan.Ids;
import dev.daybreak.plan.JoinKind;
import dev.daybreak.plan.Node;
import dev.daybreak.plan.Nodes;
import dev.daybreak.plan.Symbol;
import dev.daybreak.plan.Type;
import dev.daybreak.planner.cost.Estimator;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * Joins two tables through the distinct keys of an EXISTS that reads both. {@code a, b WHERE EXISTS
 * (FROM c WHERE c.x = a.id AND c.y = b.id)} would otherwise try all pairs of {@code a} and {@code
 * b}.
 *
 * @param tooLarge tells a join that would be no better
 */
record SubqueryLinks(Estimator estimator, Ids ids, Predicate<Node.Join> tooLarge) {
  /** The pairs of rows for which the subquery has a row that meets the conditions. */
  Optional<Node> join(Node left, Node right, Node subquery, List<Expr> conditions) {
    Map<Symbol, Expr> keys = new LinkedHashMap<>();
    List<Expr> toLeft = equalities(left, subquery, conditions, keys);
    List<Expr> toRight = equalities(right, subquery, conditions, keys);
    if (toLeft.isEmpty()
        || toRight.isEmpty()
        || conditions.stream().anyMatch(Failures::mayReject)) {
      return Optional.empty();
    }
    var rows = new Node.Use(ids.fresh(), subquery.outputs());
    estimator.learn(new Node.Let(rows.id(), subquery, rows));
    Node links =
        new Node.Aggregate(Nodes.extend(rows, keys), List.copyOf(keys.keySet()), List.of(), false);
    Node.Join half = Joins.of(JoinKind.INNER, left, links, toLeft, ids);
    Node.Join pairs = Joins.of(JoinKind.INNER, half, right, toRight, ids);
    if (tooLarge.test(half) || tooLarge.test(pairs)) {
      return Optional.empty();
    }
    Node found = Joins.of(JoinKind.SEMI, pairs, rows, conditions, ids);
    return Optional.of(new Node.Let(rows.id(), subquery, found));
  }

  /** Those between the table and the subquery, whose sides are added to its keys. */
  private List<Expr> equalities(
      Node table, Node subquery, List<Expr> conditions, Map<Symbol, Expr> keys) {
    List<Expr> found = new ArrayList<>();
    for (Expr condition : conditions) {
      List<Expr> sides = Joins.equatedSides(condition, table, subquery);
      if (!sides.isEmpty() && groupsAsItCompares(sides.getLast().type())) {
        Symbol key = ids.symbol("key", sides.getLast().type());
        keys.put(key, sides.getLast());
        found.add(Exprs.test(((Call) condition).function(), sides.getFirst(), key));
      }
    }
    return found;
  }

  /** Two groups that equal one value would give its pair twice. */
  private static boolean groupsAsItCompares(Type key) {
    return !key.hasTwoZeros() && !key.interval() && !key.nested();
  }
}
