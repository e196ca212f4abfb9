package dev.daybreak.planner.stage;

import dev.daybreak.plan.Node;
import dev.daybreak.plan.Symbol;
import dev.daybreak.plan.stage.StageSummary.Bounds;
import java.util.List;

/** What a complete stage's summary says of its keys. A null counts as zero. */
final class KeyRanges {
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
  static Bounds of(Cutter cutter, Node.Read stored, Symbol key) {
    List<Bounds> bounds = cutter.summary(stored).bounds();
    int column = stored.outputs().indexOf(key);
    Bounds range = column >= 0 && column < bounds.size() ? bounds.get(column) : Bounds.UNKNOWN;
    return range.min() <= range.max() ? range : Bounds.UNKNOWN;
  }
}
