package dev.daybreak.planner.stage;

import static java.util.Objects.requireNonNullElse;

import dev.daybreak.plan.Node;
import dev.daybreak.plan.Nodes;
import dev.daybreak.plan.Symbol;
import dev.daybreak.planner.rewrite.AggregateSteps;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Groups or joins a union of which some branches are {@link BucketedScans} by the right keys. Those
 * stay where they are, and only the other branches move, into the same buckets.
 */
final class BucketedUnions {
  private final Cutter cutter;
  private final Distributor distributor;

  /**
   * A union, taken apart. Both parts have its columns.
   *
   * @param keys by which the staying part lies
   */
  private record Parts(Node staying, List<Symbol> keys, Flow others) {
    boolean mustMove() {
      return !others.isWaiting() && !others.isSpreadBy(keys);
    }
  }

  BucketedUnions(Cutter cutter, Distributor distributor) {
    this.cutter = cutter;
    this.distributor = distributor;
  }

  /** The operator, after any such cut that can be made now for its inputs. */
  Node prepare(Node node) {
    if (cutter.bucketed().isEmpty() || cutter.isSmall(node)) {
      return node;
    }
    return switch (node) {
      case Node.Aggregate n when !n.partial() -> aggregate(n);
      case Node.TopPerGroup n when !n.partial() -> top(n);
      case Node.Window n -> Nodes.withInput(n, aligned(n.input(), n.partition()));
      case Node.Join n ->
          Nodes.withInputs(
              n, List.of(aligned(n.left(), n.leftKeys()), aligned(n.right(), n.rightKeys())));
      default -> node;
    };
  }

  /** The flow of a union that has been prepared, here or by {@link CutBuckets}, or else null. */
  @Nullable Flow flowOf(Node.Union union, List<Flow> branches) {
    return flowOf(
        union,
        branches,
        Nodes.isParted(union) ? branches.getFirst() : passedOn(union.inputs().getFirst()));
  }

  private static @Nullable Flow flowOf(Node.Union union, List<Flow> branches, Flow ofFirst) {
    List<Symbol> first = union.inputs().getFirst().outputs();
    List<Symbol> keys = ofFirst.hashedAmong(first).stream().map(first::get).toList();
    boolean alike =
        !keys.isEmpty()
            && IntStream.range(0, branches.size())
                .allMatch(
                    i ->
                        !branches.get(i).isPart()
                            && branches
                                .get(i)
                                .isSpreadBy(
                                    Nodes.pick(union.inputs().get(i).outputs(), first, keys)));
    return alike ? Flow.hashed(union, Nodes.pick(union.outputs(), first, keys), false) : null;
  }

  private Node aligned(Node input, List<Symbol> wanted) {
    Parts parts = apart(input, wanted);
    return parts == null ? input : together(parts, parts.staying, parts.others.node());
  }

  private Node top(Node.TopPerGroup node) {
    Parts parts = apart(node.input(), node.partition());
    if (parts == null) {
      return node;
    }
    Node others = parts.others.node();
    Node fewer = new Node.TopPerGroup(others, node.partition(), node.order(), node.limit(), true);
    return Nodes.withInput(node, together(parts, parts.staying, parts.mustMove() ? fewer : others));
  }

  /** The rows that move are combined first, so those that stay must become states too. */
  private Node aggregate(Node.Aggregate node) {
    Parts parts = apart(node.input(), node.keys());
    if (parts == null) {
      return node;
    }
    if (!parts.mustMove()) {
      return Nodes.withInput(node, together(parts, parts.staying, parts.others.node()));
    }
    AggregateSteps steps = AggregateSteps.of(node.calls(), cutter.ids());
    UnaryOperator<Node> combined =
        rows -> new Node.Aggregate(rows, node.keys(), steps.first(), true);
    Node states =
        together(parts, combined.apply(parts.staying), combined.apply(parts.others.node()));
    return new Node.Aggregate(states, node.keys(), steps.second(), false);
  }

  /** The union of what has been made of the two parts. */
  private Node together(Parts parts, Node staying, Node others) {
    Node beside =
        parts.mustMove()
            ? cutter.cut(parts.others.with(others), cutter.sinkBy(parts.keys, others))
            : others;
    return new Node.Union(List.of(staying, beside), staying.outputs());
  }

  private @Nullable Parts apart(Node input, List<Symbol> wanted) {
    List<Node> branches = branches(input);
    List<Symbol> keys =
        branches.stream()
            .map(branch -> lyingBy(branch, wanted))
            .filter(found -> !found.isEmpty())
            .findFirst()
            .orElse(List.of());
    var stays =
        branches.stream()
            .collect(Collectors.partitioningBy(branch -> lyingBy(branch, wanted).equals(keys)));
    List<Node> others = stays.getOrDefault(false, List.of());
    if (keys.isEmpty() || others.isEmpty()) {
      return null;
    }
    return new Parts(
        union(stays.getOrDefault(true, List.of())), keys, distributor.visit(union(others), keys));
  }

  private static Node union(List<Node> branches) {
    return branches.size() == 1
        ? branches.getFirst()
        : new Node.Union(branches, branches.getFirst().outputs());
  }

  /** Subtrees with the node's columns, whose rows together are the node's. */
  private static List<Node> branches(Node node) {
    return switch (node) {
      case Node.Union union ->
          union.inputs().stream()
              .flatMap(input -> branches(input).stream())
              .map(branch -> renamed(branch, union.outputs()))
              .toList();
      case Node.Project _, Node.Filter _ ->
          branches(((Node.Unary) node).input()).stream()
              .map(branch -> Nodes.withInput((Node.Unary) node, branch))
              .toList();
      default -> List.of(node);
    };
  }

  private static Node renamed(Node node, List<Symbol> names) {
    return node.outputs().equals(names)
        ? node
        : new Node.Project(node, names, List.copyOf(node.outputs()));
  }

  /**
   * If the branch only passes on a scan's rows: those of the columns by which they lie, or none.
   */
  private List<Symbol> lyingBy(Node branch, List<Symbol> among) {
    return passedOn(branch).hashedAmong(among).stream().map(among::get).toList();
  }

  private Flow passedOn(Node node) {
    return switch (node) {
      case Node.Scan scan -> cutter.bucketed().flowOf(scan);
      case Node.Project n -> passedOn(n.input()).through(n);
      case Node.Filter n -> passedOn(n.input());
      case Node.KeyFilter n -> passedOn(n.input());
      case Node.Aggregate n when n.partial() -> passedOn(n.input());
      case Node.Union n -> {
        List<Flow> branches = n.inputs().stream().map(this::passedOn).toList();
        yield requireNonNullElse(flowOf(n, branches, branches.getFirst()), Flow.spread(n));
      }
      default -> Flow.spread(node);
    };
  }
}
