package dev.daybreak.planner.rewrite;

import dev.daybreak.plan.Call;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Exprs;
import dev.daybreak.plan.Failures;
import dev.daybreak.plan.Function;
import dev.daybreak.plan.Ids;
import dev.daybreak.plan.JoinKind;
import dev.daybreak.plan.Node;
import dev.daybreak.plan.Nodes;
import java.util.ArrayList;
import java.util.List;

/**
 * A key that may reject a value is guarded by the join's earlier conditions on both sides too. The
 * join takes it as null where it would fail. A second join then seeks, for just those rows, a
 * partner that meets the earlier conditions, and computes the key for each row that has one.
 */
final class RejectedKeys {
  private final Node left;
  private final Node right;
  private final Ids ids;
  private final Node.Use leftRows;
  private final Node.Use rightRows;

  private RejectedKeys(Node left, Node right, Ids ids) {
    this.left = left;
    this.right = right;
    this.ids = ids;
    leftRows = new Node.Use(ids.fresh(), left.outputs());
    rightRows = new Node.Use(ids.fresh(), right.outputs());
  }

  /** Whether one of the keys has a guard that {@link GuardedKeys} cannot test on its side alone. */
  static boolean areAmong(List<Expr> conditions, Node left, Node right) {
    for (int i = 1; i < conditions.size(); i++) {
      if (needsCheck(conditions, i, left, right)) {
        return true;
      }
    }
    return false;
  }

  /** As {@link Joins#of}. Both sides are read twice, so they are stored. */
  static Node join(JoinKind kind, Node left, Node right, List<Expr> conditions, Ids ids) {
    return new RejectedKeys(left, right, ids).join(kind, conditions);
  }

  private static boolean needsCheck(List<Expr> conditions, int at, Node left, Node right) {
    List<Expr> keys = Joins.equatedSides(conditions.get(at), left, right);
    // Pushdown leaves a lenient form of the condition ahead of it, which drops no bad row.
    Expr own = Failures.lenient(conditions.get(at));
    return !keys.isEmpty()
        && conditions.subList(0, at).stream()
            .filter(guard -> !guard.equals(own))
            .anyMatch(
                guard ->
                    (Failures.mayReject(keys.getFirst()) && !Exprs.within(guard, left))
                        || (Failures.mayReject(keys.getLast()) && !Exprs.within(guard, right)));
  }

  private Node join(JoinKind kind, List<Expr> conditions) {
    Node checkedLeft = leftRows;
    Node checkedRight = rightRows;
    List<Expr> on = new ArrayList<>();
    List<Expr> guards = new ArrayList<>();
    for (int i = 0; i < conditions.size(); i++) {
      Expr condition = conditions.get(i);
      List<Expr> keys = Joins.equatedSides(condition, left, right);
      Expr lenient = keys.isEmpty() ? Failures.lenient(condition) : withNullKeys((Call) condition);
      if (needsCheck(conditions, i, left, right)) {
        checkedLeft = checked(checkedLeft, keys.getFirst(), leftRows, rightRows, guards);
        checkedRight = checked(checkedRight, keys.getLast(), rightRows, leftRows, guards);
        condition = lenient;
      }
      on.add(condition);
      guards.add(lenient);
    }
    Node joined = Joins.of(kind, checkedLeft, checkedRight, on, ids);
    return new Node.Let(leftRows.id(), left, new Node.Let(rightRows.id(), right, joined));
  }

  private static Expr withNullKeys(Call equality) {
    List<Expr> keys = equality.args().stream().map(Failures::nullIfRejected).toList();
    return new Call(equality.function(), keys, equality.type());
  }

  /** The same rows, unless the job fails. */
  private Node checked(Node rows, Expr key, Node side, Node other, List<Expr> guards) {
    if (!Failures.mayReject(key)) {
      return rows;
    }
    Expr isNull = Exprs.test(Function.IS_NULL, key);
    List<Expr> rejected =
        List.of(
            Exprs.test(Function.IS_NULL, Failures.nullIfRejected(key)),
            Exprs.test(Function.IS_NULL, Failures.nullIfRejected(isNull)));
    List<Expr> own = guards.stream().filter(each -> Exprs.within(each, side)).toList();
    List<Expr> shared = guards.stream().filter(each -> !own.contains(each)).toList();
    Node reached =
        Joins.of(JoinKind.SEMI, Nodes.filter(side, Nodes.concat(own, rejected)), other, shared, ids);
    Node none = new Node.Filter(reached, List.of(isNull), List.of());
    return Joins.of(JoinKind.ANTI, rows, none, List.of(), ids);
  }
}
