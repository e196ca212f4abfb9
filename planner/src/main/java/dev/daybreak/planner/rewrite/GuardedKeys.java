package dev.daybreak.planner.rewrite;

import dev.daybreak.plan.Call;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Exprs;
import dev.daybreak.plan.Failures;
import dev.daybreak.plan.Function;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.Node;
import dev.daybreak.plan.Nodes;
import java.util.ArrayList;
import java.util.List;

/**
 * A join's key is computed for every row of its side. So one that may reject a value is left null
 * in the rows that earlier conditions on that side rule out. Those conditions must still be tested.
 */
final class GuardedKeys {
  private GuardedKeys() {}

  /**
   * The key, for the rows of the side that pass at least one list of conditions.
   *
   * @param guards for each way to reach the key, the conditions that come before it
   */
  static Expr of(Expr key, Node side, List<List<Expr>> guards) {
    if (!Failures.mayReject(key)) {
      return key;
    }
    List<Expr> ways =
        guards.stream()
            .map(
                conditions ->
                    conditions.stream()
                        .filter(each -> Exprs.within(each, side))
                        .map(Failures::lenient)
                        .toList())
            .map(own -> Exprs.connect(Function.AND, own))
            .toList();
    return ways.contains(Exprs.TRUE)
        ? key
        : Call.of(
            Function.CASE,
            key.type(),
            Exprs.connect(Function.OR, ways),
            key,
            new Literal.Null(key.type()));
  }

  /**
   * The conditions, with each OR led by the equalities between tables that all its branches have.
   */
  static List<Expr> withThoseOfBranches(Node.Join join, List<Expr> conditions) {
    List<Expr> all = new ArrayList<>();
    for (Expr condition : conditions) {
      List<List<Expr>> branches =
          Exprs.operands(Function.OR, condition).stream()
              .map(branch -> Exprs.operands(Function.AND, branch))
              .toList();
      if (branches.size() > 1) {
        branches.getFirst().stream()
            .filter(term -> branches.stream().allMatch(branch -> branch.contains(term)))
            .forEach(term -> all.addAll(keyOf(term, branches, join)));
      }
      all.add(condition);
    }
    return all;
  }

  private static List<Expr> keyOf(Expr term, List<List<Expr>> branches, Node.Join join) {
    if (!(term instanceof Call(var function, var args, _)) || !Exprs.equates(function)) {
      return List.of();
    }
    Node left = sourceOf(args.getFirst(), join);
    Node right = sourceOf(args.getLast(), join);
    if (Exprs.within(args.getFirst(), right) || Exprs.within(args.getLast(), left)) {
      return List.of();
    }
    List<List<Expr>> guards =
        branches.stream().map(branch -> branch.subList(0, branch.indexOf(term))).toList();
    Expr key =
        Exprs.test(function, of(args.getFirst(), left, guards), of(args.getLast(), right, guards));
    boolean hasOtherGuards =
        guards.stream()
            .flatMap(List::stream)
            .anyMatch(each -> !Exprs.within(each, left) && !Exprs.within(each, right));
    if (!hasOtherGuards || !Failures.mayReject(term)) {
      return List.of(key);
    }
    List<Expr> ways = guards.stream().map(way -> Exprs.connect(Function.AND, way)).toList();
    return List.of(Failures.lenient(Exprs.connect(Function.OR, ways)), key);
  }

  /** The smallest part of a nest of joins that has the expression's columns. */
  private static Node sourceOf(Expr expr, Node node) {
    if (!(node instanceof Node.Join)) {
      return node;
    }
    return Nodes.inputs(node).stream()
        .filter(input -> Exprs.within(expr, input))
        .findFirst()
        .map(input -> sourceOf(expr, input))
        .orElse(node);
  }
}
