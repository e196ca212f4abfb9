package dev.daybreak.planner.stage;

import dev.daybreak.plan.Call;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Exprs;
import dev.daybreak.plan.Function;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.Node;
import dev.daybreak.plan.Symbol;
import dev.daybreak.plan.stage.StageSummary.Bounds;
import dev.daybreak.planner.stage.KeyedScans.Target;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** The ranges of a join's stored keys, in which a null counts as zero, and what they prune. */
final class KeyRanges {
  private static final Set<Function> INEQUALITIES =
      Set.of(Function.LESS, Function.LESS_EQUAL, Function.GREATER, Function.GREATER_EQUAL);

  private KeyRanges() {}

  /**
   * Of a join's stored right side. Unknown unless the join has one key, which is held in a long.
   */
  static Bounds ofOnlyKey(Cutter cutter, Node.Join join, Node.Read stored) {
    Node.Join.Key key = join.keys().getFirst();
    return join.keys().size() > 1 || key.left().type().wide() || key.right().type().wide()
        ? Bounds.UNKNOWN
        : of(cutter, stored, key.right());
  }

  /** Unknown also if there are no rows. */
  private static Bounds of(Cutter cutter, Node.Read stored, Symbol key) {
    List<Bounds> bounds = cutter.summary(stored).bounds();
    int column = stored.outputs().indexOf(key);
    Bounds range = column >= 0 && column < bounds.size() ? bounds.get(column) : Bounds.UNKNOWN;
    return range.min() <= range.max() ? range : Bounds.UNKNOWN;
  }

  /**
   * The left side, with its scans told how far the stored right side's columns reach, where the
   * join compares with one. So a subquery's value prunes as a constant does.
   */
  static Node withinInequalities(Cutter cutter, Node.Join join, Node.Read stored) {
    Node left = join.left();
    for (Expr condition : join.residual()) {
      if (condition instanceof Call(var function, var args, _)
          && INEQUALITIES.contains(function)
          && args.getFirst() instanceof Symbol one
          && args.getLast() instanceof Symbol other) {
        boolean straight = join.left().outputs().contains(one);
        Node.Join.Key pair =
            new Node.Join.Key(straight ? one : other, straight ? other : one, false);
        boolean above =
            straight == (function == Function.GREATER || function == Function.GREATER_EQUAL);
        if (join.left().outputs().contains(pair.left())
            && join.right().outputs().contains(pair.right())) {
          Node.Join on = KeyedScans.onlyOn(join, pair);
          left =
              KeyedScans.change(
                  left,
                  KeyedScans.of(cutter, on),
                  target -> bounded(cutter, on, target, stored, above, !above));
        }
      }
    }
    return left;
  }

  /**
   * The scan, told the range of the right side's keys where that lets it skip parts of the table.
   */
  static Node bounded(
      Cutter cutter,
      Node.Join join,
      Target target,
      Node.Read stored,
      boolean byMin,
      boolean byMax) {
    if (!(target.rows() instanceof Node.Scan scan)) {
      return target.rows();
    }
    List<Symbol> keys = target.keys();
    Set<Expr> filters = new LinkedHashSet<>(scan.filters());
    for (int i = 0; i < keys.size(); i++) {
      Symbol key = keys.get(i);
      Bounds range = of(cutter, stored, join.rightKeys().get(i));
      boolean needsNulls = join.keys().get(i).nullsMatch() && range.min() <= 0 && range.max() >= 0;
      if (!range.equals(Bounds.UNKNOWN)
          && !needsNulls
          && key.type().equals(join.rightKeys().get(i).type())) {
        if (byMin) {
          filters.add(Exprs.test(Function.GREATER_EQUAL, key, Literal.of(key.type(), range.min())));
        }
        if (byMax) {
          filters.add(Exprs.test(Function.LESS_EQUAL, key, Literal.of(key.type(), range.max())));
        }
      }
    }
    Node.Scan narrowed = scan.with(scan.id(), scan.columns(), List.copyOf(filters), scan.outputs());
    return cutter.estimator().rowsRead(narrowed) < cutter.estimator().rowsRead(scan)
        ? narrowed
        : scan;
  }
}
