package dev.daybreak.planner.stage;

import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Failures;
import dev.daybreak.plan.Node;
import dev.daybreak.plan.Nodes;
import dev.daybreak.plan.Symbol;
import dev.daybreak.planner.rewrite.Joins;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/** Finds the scans under a join's left side that may drop rows whose keys have no match. */
final class KeyedScans {
  /**
   * A scan, or what stands for one over a shared exchange, and its columns that become the join's
   * left keys.
   */
  record Target(Node rows, List<Symbol> keys) {}

  private final Cutter cutter;
  private final Node.Join join;
  private final List<Target> targets = new ArrayList<>();

  private KeyedScans(Cutter cutter, Node.Join join) {
    this.cutter = cutter;
    this.join = join;
  }

  static List<Target> of(Cutter cutter, Node.Join join) {
    KeyedScans scans = new KeyedScans(cutter, join);
    if (!join.keys().isEmpty() && !join.kind().keepsUnmatchedLeft()) {
      scans.find(join.left(), join.leftKeys());
    }
    return scans.targets;
  }

  /** The join as if it compared only these two columns. */
  static Node.Join onlyOn(Node.Join join, Node.Join.Key key) {
    return new Node.Join(
        join.kind(), join.left(), join.right(), List.of(key), List.of(), join.outputs());
  }

  /** The left side with each target's scan changed, which may have gained filters meanwhile. */
  static Node change(Node left, List<Target> targets, Function<Target, Node> change) {
    return Nodes.rewrite(
        left,
        node -> {
          for (Target target : targets) {
            if (node instanceof Node.Scan scan && target.rows() instanceof Node.Scan found
                ? scan.id() == found.id()
                : node.equals(target.rows())) {
              return change.apply(new Target(node, target.keys()));
            }
          }
          return node;
        });
  }

  /** Follows the keys down through operators where dropping a row drops only rows with its key. */
  private void find(Node node, List<Symbol> keys) {
    if (mayReject(node)) {
      return;
    }
    switch (node) {
      case Node.Scan scan -> targets.add(new Target(scan, keys));
      case Node _ when isShared(node) -> {
        if (isJoinedFirst(node)) {
          targets.add(new Target(node, keys));
        }
      }
      case Node.Filter n -> find(n.input(), keys);
      case Node.KeyFilter n when !n.keys().containsAll(keys) -> find(n.input(), keys);
      case Node.Project n -> {
        List<Expr> sources = Nodes.pick(n.exprs(), n.outputs(), keys);
        if (sources.stream().allMatch(Symbol.class::isInstance)) {
          find(n.input(), sources.stream().map(Symbol.class::cast).toList());
        }
      }
      case Node.Unnest n when n.input().outputs().containsAll(keys) -> find(n.input(), keys);
      case Node.Union n ->
          n.inputs().forEach(input -> find(input, Nodes.pick(input.outputs(), n.outputs(), keys)));
      case Node.Aggregate n when n.keys().containsAll(keys) -> find(n.input(), keys);
      case Node.Window n when n.partition().containsAll(keys) -> find(n.input(), keys);
      case Node.TopPerGroup n when n.partition().containsAll(keys) -> find(n.input(), keys);
      case Node.Join n when join.keys().stream().noneMatch(Node.Join.Key::nullsMatch) -> {
        findInLeft(n, keys);
        findInLeft(Joins.flipped(n), keys);
      }
      default -> {}
    }
  }

  private boolean isShared(Node node) {
    return Flow.spread(node).filtered() instanceof Node.Read read
        && read.only() == null
        && read.except().isEmpty()
        && !read.whole()
        && cutter.sharing().stages().containsKey(read.stage());
  }

  /**
   * Shared rows are cheap to read, so a filter pays only if another join would make or move more of
   * them.
   */
  private boolean isJoinedFirst(Node rows) {
    return Nodes.find(join.left(), Node.Join.class).stream()
        .flatMap(below -> Nodes.inputs(below).stream())
        .anyMatch(side -> withoutKeyFilters(side).equals(rows));
  }

  private static Node withoutKeyFilters(Node node) {
    return node instanceof Node.KeyFilter filter ? withoutKeyFilters(filter.input()) : node;
  }

  /** Whether a filter is made depends on the pool, so it must not spare a row that would fail. */
  private static boolean mayReject(Node node) {
    List<Expr> computed =
        switch (node) {
          case Node.Scan n -> n.filters();
          case Node.Filter n -> n.conjuncts();
          case Node.Project n -> n.exprs();
          case Node.Join n -> n.residual();
          default -> List.of();
        };
    return computed.stream().anyMatch(Failures::mayReject);
  }

  /**
   * Any kind of join will do: a right row that loses its match is then given with a null key, or
   * with one that the filter lacks, and the filter's own join drops both.
   */
  private void findInLeft(Node.Join below, List<Symbol> keys) {
    List<Symbol> onLeft = new ArrayList<>();
    for (Symbol key : keys) {
      int position = below.rightKeys().indexOf(key);
      if (below.left().outputs().contains(key)) {
        onLeft.add(key);
      } else if (position >= 0) {
        onLeft.add(below.leftKeys().get(position));
      }
    }
    if (onLeft.size() == keys.size()) {
      find(below.left(), onLeft);
    }
  }
}
