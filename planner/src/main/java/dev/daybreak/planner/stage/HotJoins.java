package dev.daybreak.planner.stage;

import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Exprs;
import dev.daybreak.plan.JoinKind;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.Node;
import dev.daybreak.plan.Nodes;
import dev.daybreak.plan.Symbol;
import dev.daybreak.planner.rewrite.Joins;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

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
    return join.kind().emitsLeft() && join.kind().emitsRight() && isPinned(left, right);
  }

  /** The outer join as an inner one, which may cut either side, and the unmatched rows. */
  Node withoutPadding(Flow left, Flow right) {
    List<Node> branches = new ArrayList<>();
    branches.add(
        new Node.Join(
            JoinKind.INNER,
            join.left(),
            join.right(),
            join.keys(),
            join.residual(),
            join.outputs()));
    if (join.kind().keepsUnmatchedLeft()) {
      branches.add(unmatchedLeft(join, right));
    }
    if (join.kind().keepsUnmatchedRight()) {
      branches.add(unmatchedLeft(Joins.flipped(join), left));
    }
    return new Node.Union(branches, join.outputs());
  }

  private Node unmatchedLeft(Node.Join outer, Flow right) {
    Node anti =
        outer.residual().isEmpty()
            ? withoutKey(outer, right)
            : again(outer, JoinKind.ANTI, outer.left().outputs());
    List<Expr> padded =
        outer.outputs().stream()
            .<Expr>map(
                column ->
                    anti.outputs().contains(column) ? column : new Literal.Null(column.type()))
            .toList();
    return new Node.Project(anti, outer.outputs(), padded);
  }

  /** The left rows that have none of the right side's distinct keys. */
  private Node withoutKey(Node.Join outer, Flow right) {
    List<Symbol> keys = outer.rightKeys().stream().distinct().toList();
    List<Symbol> hashed = right.hashedAmong(keys).stream().map(keys::get).toList();
    Node stored = store(thinned(cutter.readAgain(outer.right()), keys), hashed, outer);
    Node left = cutter.readAgain(outer.left());
    return new Node.Join(JoinKind.ANTI, left, stored, outer.keys(), List.of(), left.outputs());
  }

  /** Whether the hot side cannot be cut only because a row of the other may match in any piece. */
  boolean pinnedByMatching(Flow left, Flow right) {
    return join.kind().emitsLeft() != join.kind().emitsRight()
        && !join.residual().isEmpty()
        && isPinned(left, right);
  }

  /**
   * The semi or anti join in two steps. Pieces of the hot side each find the other side's rows that
   * match, which is then compared with those, in the columns that the join tests.
   */
  Node byMatches(Flow left, Flow right) {
    boolean keepsLeft = join.kind().emitsLeft();
    Node.Join kept = keepsLeft ? join : Joins.flipped(join);
    Set<Symbol> used = Exprs.symbols(Nodes.concat(kept.leftKeys(), kept.residual()));
    List<Symbol> tested = kept.left().outputs().stream().filter(used::contains).toList();
    List<Node.Join.Key> keys =
        tested.stream()
            .map(own -> new Node.Join.Key(own, cutter.ids().symbol(own.name(), own.type()), true))
            .toList();
    List<Symbol> renamed = keys.stream().map(Node.Join.Key::right).toList();
    Node matches = again(join, keepsLeft ? JoinKind.SEMI : JoinKind.RIGHT_SEMI, tested);
    List<Symbol> hashed =
        (keepsLeft ? left : right).hashedAmong(tested).stream().map(renamed::get).toList();
    Node stored =
        store(
            new Node.Project(thinned(matches, tested), renamed, List.copyOf(tested)), hashed, kept);
    return new Node.Join(kept.kind(), kept.left(), stored, keys, List.of(), join.outputs());
  }

  private boolean isPinned(Flow left, Flow right) {
    return left.stored() != null
        && right.stored() != null
        && lanes.hotReads().stream().anyMatch(read -> !lanes.mayCut(read));
  }

  private static Node thinned(Node rows, List<Symbol> columns) {
    return new Node.Aggregate(rows, columns, List.of(), true);
  }

  private Node store(Node rows, List<Symbol> hashed, Node.Join beside) {
    return cutter.cut(Flow.spread(rows), cutter.sinkBy(hashed, beside.right()));
  }

  private Node again(Node.Join like, JoinKind kind, List<Symbol> outputs) {
    return cutter.readAgain(
        new Node.Join(kind, like.left(), like.right(), like.keys(), like.residual(), outputs));
  }
}
