package dev.daybreak.planner.rewrite;

import dev.daybreak.plan.Call;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Exprs;
import dev.daybreak.plan.Function;
import dev.daybreak.plan.Ids;
import dev.daybreak.plan.JoinKind;
import dev.daybreak.plan.Node;
import dev.daybreak.plan.Nodes;
import dev.daybreak.plan.Symbol;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Converts between a join's conditions and its keys. */
public final class Joins {
  private Joins() {}

  /** The same join with its inputs changing sides. */
  public static Node.Join flipped(Node.Join join) {
    List<Node.Join.Key> keys =
        join.keys().stream()
            .map(key -> new Node.Join.Key(key.right(), key.left(), key.nullsMatch()))
            .toList();
    return new Node.Join(
        join.kind().flipped(), join.right(), join.left(), keys, join.residual(), join.outputs());
  }

  /** All that must be true of two rows that match. */
  static List<Expr> conditions(Node.Join join) {
    List<Expr> keys =
        join.keys().stream()
            .map(
                key ->
                    Exprs.test(
                        key.nullsMatch() ? Function.NOT_DISTINCT : Function.EQUAL,
                        key.left(),
                        key.right()))
            .toList();
    return Nodes.concat(keys, join.residual());
  }

  /** A join that gives every column of its inputs, with a key for each equality between them. */
  static Node.Join of(JoinKind kind, Node left, Node right, List<Expr> conditions, Ids ids) {
    List<Node.Join.Key> keys = new ArrayList<>();
    List<Expr> residual = new ArrayList<>();
    Map<Symbol, Expr> addedLeft = new LinkedHashMap<>();
    Map<Symbol, Expr> addedRight = new LinkedHashMap<>();
    for (Expr condition : conditions) {
      List<Expr> sides = equatedSides(condition, left, right);
      if (sides.isEmpty()) {
        residual.add(condition);
      } else {
        boolean nullsMatch = ((Call) condition).function() == Function.NOT_DISTINCT;
        List<List<Expr>> guards = List.of(residual);
        keys.add(
            new Node.Join.Key(
                column(GuardedKeys.of(sides.getFirst(), left, guards), addedLeft, ids),
                column(GuardedKeys.of(sides.getLast(), right, guards), addedRight, ids),
                nullsMatch));
      }
    }
    List<Symbol> outputs =
        Nodes.concat(
            kind.emitsLeft() ? left.outputs() : List.of(),
            kind.emitsRight() ? right.outputs() : List.of());
    return new Node.Join(
        kind,
        Nodes.extend(left, addedLeft),
        Nodes.extend(right, addedRight),
        keys,
        residual,
        outputs);
  }

  /** The left and the right operand of an equality between the inputs, or nothing. */
  public static List<Expr> equatedSides(Expr condition, Node left, Node right) {
    if (condition instanceof Call(var function, var args, _)
        && Exprs.equates(function)
        && args.stream().noneMatch(arg -> Exprs.symbols(arg).isEmpty())) {
      for (List<Expr> sides : List.of(args, args.reversed())) {
        if (Exprs.within(sides.getFirst(), left) && Exprs.within(sides.getLast(), right)) {
          return sides;
        }
      }
    }
    return List.of();
  }

  /** The expression if it is a column, or else a new one, which is added to those to compute. */
  static Symbol column(Expr expr, Map<Symbol, Expr> added, Ids ids) {
    if (expr instanceof Symbol symbol) {
      return symbol;
    }
    Symbol key = ids.symbol("key", expr.type());
    added.put(key, expr);
    return key;
  }
}
