package dev.daybreak.planner.stage;

import dev.daybreak.plan.Expr;
import dev.daybreak.plan.JoinKind;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.Node;
import dev.daybreak.plan.Nodes;
import dev.daybreak.plan.Symbol;
import dev.daybreak.plan.stage.Sink;
import dev.daybreak.planner.rewrite.Joins;
import java.util.ArrayList;
import java.util.List;

/** Keeps a hot key from pinning a join whose sides are spread by bucket. */
final class HotJoins {
  private final Cutter cutter;
  private final Node.Join join;
  private final Lanes lanes;

  HotJoins(Cutter cutter, Node.Join join) {
    this.cutter = cutter;
    this.join = join;
    lanes =
        new Lanes(
            cutter, join, true, SplitLayout.targetRows(cutter, join, cutter.costs().micros(join)));
  }

  /** Whether a hot bucket can be shared among splits, if nothing above needs its rows together. */
  boolean cuttable() {
    return lanes.hotReads().stream().anyMatch(lanes::mayCut);
  }

  /** Whether the hot side cannot be cut only because the other one's unmatched rows are kept. */
  boolean pinnedByPadding(Flow left, Flow right) {
    return join.kind().emitsLeft()
        && join.kind().emitsRight()
        && join.residual().isEmpty()
        && left.stored() != null
        && right.stored() != null
        && lanes.hotReads().stream().anyMatch(read -> !lanes.mayCut(read));
  }

  /**
   * The outer join as an inner one, which may cut either side, and the unmatched rows, which need
   * only the other side's distinct keys.
   */
  Node withoutPadding(Flow left, Flow right) {
    List<Node> branches = new ArrayList<>();
    branches.add(
        new Node.Join(
            JoinKind.INNER, join.left(), join.right(), join.keys(), List.of(), join.outputs()));
    if (join.kind().keepsUnmatchedLeft()) {
      branches.add(unmatchedLeft(join, right));
    }
    if (join.kind().keepsUnmatchedRight()) {
      branches.add(unmatchedLeft(Joins.flipped(join), left));
    }
    return new Node.Union(branches, join.outputs());
  }

  private Node unmatchedLeft(Node.Join outer, Flow right) {
    List<Symbol> keys = outer.rightKeys().stream().distinct().toList();
    Node distinct = new Node.Aggregate(readAgain(outer.right()), keys, List.of(), true);
    Sink sink =
        cutter.sinkBy(right.hashedAmong(keys).stream().map(keys::get).toList(), outer.right());
    Node left = readAgain(outer.left());
    Node anti =
        new Node.Join(
            JoinKind.ANTI,
            left,
            cutter.cut(Flow.spread(distinct), sink),
            outer.keys(),
            List.of(),
            left.outputs());
    List<Expr> padded =
        outer.outputs().stream()
            .<Expr>map(
                column ->
                    left.outputs().contains(column) ? column : new Literal.Null(column.type()))
            .toList();
    return new Node.Project(anti, outer.outputs(), padded);
  }

  private Node readAgain(Node side) {
    return Nodes.rewrite(side, each -> each instanceof Node.Read read ? cutter.again(read) : each);
  }
}
