package dev.daybreak.plan;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** Walks and rebuilds operator trees. */
public final class Nodes {
  private Nodes() {}

  public static List<Node> inputs(Node node) {
    Interrupts.check();
    return switch (node) {
      case Node.Unary unary -> List.of(unary.input());
      case Node.Join join -> List.of(join.left(), join.right());
      case Node.Union union -> union.inputs();
      case Node.KeyFilter filter -> List.of(filter.input(), filter.filter());
      case Node.Recursion n -> concat(List.of(n.current(), n.next()), n.earlier());
      case Node.Let let -> List.of(let.definition(), let.body());
      case Node.Scan _, Node.Read _, Node.Values _, Node.Use _ -> List.of();
    };
  }

  /** The node over other inputs, which have the columns of those that they replace. */
  public static Node withInputs(Node node, List<Node> in) {
    return switch (node) {
      case Node.Filter n -> new Node.Filter(in.getFirst(), n.conjuncts(), n.outputs());
      case Node.Project n -> new Node.Project(in.getFirst(), n.outputs(), n.exprs());
      case Node.Expand n -> new Node.Expand(in.getFirst(), n.outputs(), n.projections());
      case Node.Unnest n -> n.over(in.getFirst(), n.outputs());
      case Node.Aggregate n -> new Node.Aggregate(in.getFirst(), n.keys(), n.calls(), n.partial());
      case Node.Foreign n -> new Node.Foreign(in.getFirst(), n.calls(), n.outputs());
      case Node.CutWindow n -> new Node.CutWindow(in.getFirst(), n.pieces(), n.hot());
      case Node.WindowPiece n -> new Node.WindowPiece(in.getFirst(), n.pieces(), n.hotPieces());
      case Node.Window n -> new Node.Window(in.getFirst(), n.partition(), n.order(), n.calls());
      case Node.TopPerGroup n ->
          new Node.TopPerGroup(in.getFirst(), n.partition(), n.order(), n.limit(), n.partial());
      case Node.Sort n -> new Node.Sort(in.getFirst(), n.order(), n.offset(), n.limit());
      case Node.Shared n -> new Node.Shared(n.id(), in.getFirst(), n.outputs());
      case Node.BuildKeyFilter n ->
          new Node.BuildKeyFilter(in.getFirst(), n.keys(), n.bits(), n.least(), n.output());
      case Node.Join n ->
          new Node.Join(n.kind(), in.getFirst(), in.getLast(), n.keys(), n.residual(), n.outputs());
      case Node.KeyFilter n -> new Node.KeyFilter(in.getFirst(), n.keys(), in.getLast());
      case Node.Recursion n ->
          new Node.Recursion(
              n.id(),
              in.get(0),
              in.get(1),
              List.copyOf(in.subList(2, in.size())),
              n.mostLevels(),
              n.outputs());
      case Node.Let n -> new Node.Let(n.id(), in.getFirst(), in.getLast());
      case Node.Union n -> new Node.Union(in, n.outputs());
      case Node.Scan _, Node.Read _, Node.Values _, Node.Use _ -> node;
    };
  }

  public static Node withInput(Node.Unary node, Node input) {
    return withInputs(node, List.of(input));
  }

  public static Node mapInputs(Node node, UnaryOperator<Node> change) {
    List<Node> changed = new ArrayList<>();
    for (Node input : inputs(node)) {
      changed.add(change.apply(input));
    }
    return withInputs(node, changed);
  }

  /**
   * The tree with the change applied to each node, after it has been to the node's inputs. A shared
   * subquery is changed once for all its uses.
   */
  public static Node rewrite(Node node, UnaryOperator<Node> change) {
    return rewrite(node, change, new HashMap<>());
  }

  private static Node rewrite(Node node, UnaryOperator<Node> change, Map<Integer, Node> shared) {
    if (!(node instanceof Node.Shared use)) {
      return change.apply(mapInputs(node, input -> rewrite(input, change, shared)));
    }
    Node input = shared.get(use.id());
    if (input == null) {
      input = rewrite(use.input(), change, shared);
      shared.put(use.id(), input);
    }
    return change.apply(withInput(use, input));
  }

  /** The nodes of one class in a tree, parents first. Those of a shared subquery come once. */
  public static <T extends Node> List<T> find(Node root, Class<T> type) {
    List<T> found = new ArrayList<>();
    collect(root, type, found, new HashSet<>());
    return found;
  }

  private static <T extends Node> void collect(
      Node node, Class<T> type, List<T> found, Set<Integer> shared) {
    if (type.isInstance(node)) {
      found.add(type.cast(node));
    }
    if (!(node instanceof Node.Shared use) || shared.add(use.id())) {
      inputs(node).forEach(input -> collect(input, type, found, shared));
    }
  }

  /** The node's rows with just these of its columns, in this order. */
  public static Node select(Node node, List<Symbol> columns) {
    if (node.outputs().equals(columns)) {
      return node;
    }
    return switch (node) {
      case Node.Filter n -> new Node.Filter(n.input(), n.conjuncts(), columns);
      case Node.Scan n -> n.with(n.id(), n.columns(), n.filters(), columns);
      case Node.Join n ->
          new Node.Join(n.kind(), n.left(), n.right(), n.keys(), n.residual(), columns);
      case Node.Project n ->
          new Node.Project(n.input(), columns, pick(n.exprs(), n.outputs(), columns));
      default -> new Node.Project(node, columns, List.copyOf(columns));
    };
  }

  /** The items that stand where the chosen symbols do in the layout. */
  public static <T> List<T> pick(List<T> items, List<Symbol> layout, List<Symbol> chosen) {
    return chosen.stream().map(symbol -> items.get(layout.indexOf(symbol))).toList();
  }

  /** The node's rows for which every conjunct is true. */
  public static Node filter(Node node, List<Expr> conjuncts) {
    return conjuncts.isEmpty() ? node : new Node.Filter(node, conjuncts, node.outputs());
  }

  /** The node's columns, followed by new ones. */
  public static Node extend(Node node, Map<Symbol, Expr> added) {
    if (added.isEmpty()) {
      return node;
    }
    return new Node.Project(
        node, concat(node.outputs(), added.keySet()), concat(node.outputs(), added.values()));
  }

  public static <T> List<T> concat(Collection<? extends T> first, Collection<? extends T> second) {
    Interrupts.check();
    return Stream.<T>concat(first.stream(), second.stream()).toList();
  }

  /** Whether no two rows agree on these values. */
  public static boolean isUnique(Node node, List<? extends Expr> values) {
    return switch (node) {
      case Node.Aggregate n -> !n.partial() && values.containsAll(n.keys());
      case Node.Project n ->
          isUnique(n.input(), Exprs.substitute(List.copyOf(values), n.outputs(), n.exprs()));
      case Node.Filter n -> isUnique(n.input(), values);
      case Node.Union n ->
          isParted(n) && n.inputs().stream().allMatch(branch -> isUnique(branch, values));
      default -> false;
    };
  }

  /**
   * Whether each branch groups other buckets of rows that lie by one key, so no group is in two.
   */
  public static boolean isParted(Node.Union union) {
    return union.inputs().stream()
        .map(Nodes::spreadReads)
        .allMatch(reads -> reads.size() == 1 && !reads.getFirst().except().isEmpty());
  }

  /** The reads in a tree, but for those that every split reads whole. */
  public static List<Node.Read> spreadReads(Node rows) {
    return find(rows, Node.Read.class).stream().filter(read -> !read.whole()).toList();
  }
}
