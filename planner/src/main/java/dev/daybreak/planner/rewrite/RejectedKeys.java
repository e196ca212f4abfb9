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
import dev.daybreak.plan.Symbol;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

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
  static boolean needChecks(List<Expr> conditions, Node left, Node right) {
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

  /**
   * For an inner join whose keys have guards above it. It also gives each pair in which a key is
   * rejected, so the caller must test the {@linkplain #among keys} again after those guards.
   */
  static Node withRejectedPairs(Node left, Node right, List<Expr> conditions, Ids ids) {
    return new RejectedKeys(left, right, ids).withRejectedPairs(conditions);
  }

  /** The conditions that are keys, and may reject a value. */
  static List<Expr> among(List<Expr> conditions, Node left, Node right) {
    return conditions.stream()
        .filter(
            each -> Failures.mayReject(each) && !Joins.equatedSides(each, left, right).isEmpty())
        .toList();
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
      Expr lenient = lenient(condition);
      if (needsCheck(conditions, i, left, right)) {
        checkedLeft = checked(checkedLeft, keys.getFirst(), leftRows, rightRows, guards);
        checkedRight = checked(checkedRight, keys.getLast(), rightRows, leftRows, guards);
        condition = lenient;
      }
      on.add(condition);
      guards.add(lenient);
    }
    return overSides(Joins.of(kind, checkedLeft, checkedRight, on, ids));
  }

  private Node withRejectedPairs(List<Expr> conditions) {
    List<Expr> risky = among(conditions, left, right);
    List<Expr> on =
        conditions.stream().map(each -> risky.contains(each) ? lenient(each) : each).toList();
    List<Node> branches = new ArrayList<>();
    branches.add(Joins.of(JoinKind.INNER, leftRows, rightRows, on, ids));
    for (Expr condition : risky) {
      List<Expr> keys = Joins.equatedSides(condition, left, right);
      List<Expr> guards =
          conditions.subList(0, conditions.indexOf(condition)).stream().map(this::lenient).toList();
      if (Failures.mayReject(keys.getFirst())) {
        branches.add(partnered(JoinKind.INNER, keys.getFirst(), leftRows, rightRows, guards));
      }
      if (Failures.mayReject(keys.getLast())) {
        branches.add(partnered(JoinKind.INNER, keys.getLast(), rightRows, leftRows, guards));
      }
    }
    List<Symbol> columns = Nodes.concat(left.outputs(), right.outputs());
    branches.replaceAll(
        branch ->
            new Node.Project(
                branch,
                columns.stream().map(column -> ids.symbol(column.name(), column.type())).toList(),
                List.copyOf(columns)));
    return overSides(new Node.Union(List.copyOf(branches), columns));
  }

  private Node overSides(Node body) {
    return new Node.Let(leftRows.id(), left, new Node.Let(rightRows.id(), right, body));
  }

  /** A key stays one, and is null where it would fail. */
  private Expr lenient(Expr condition) {
    if (Joins.equatedSides(condition, left, right).isEmpty()) {
      return Failures.lenient(condition);
    }
    Call equality = (Call) condition;
    List<Expr> keys = equality.args().stream().map(Failures::nullIfRejected).toList();
    return new Call(equality.function(), keys, equality.type());
  }

  /** The same rows, unless the job fails. */
  private Node checked(Node rows, Expr key, Node side, Node other, List<Expr> guards) {
    if (!Failures.mayReject(key)) {
      return rows;
    }
    Node reached = partnered(JoinKind.SEMI, key, side, other, guards);
    Node none = new Node.Filter(reached, List.of(Exprs.test(Function.IS_NULL, key)), List.of());
    return Joins.of(JoinKind.ANTI, rows, none, List.of(), ids);
  }

  /** Joins the rows of the side whose key is rejected to the other, on the guards. */
  private Node partnered(JoinKind kind, Expr key, Node side, Node other, List<Expr> guards) {
    // The first is quick, but true of a plain null too.
    List<Expr> rejected =
        Stream.of(key, Exprs.test(Function.IS_NULL, key))
            .map(value -> Exprs.test(Function.IS_NULL, Failures.nullIfRejected(value)))
            .toList();
    List<Expr> own = guards.stream().filter(each -> Exprs.within(each, side)).toList();
    List<Expr> shared = guards.stream().filter(each -> !own.contains(each)).toList();
    return Joins.of(kind, Nodes.filter(side, Nodes.concat(own, rejected)), other, shared, ids);
  }
}
