package dev.daybreak.plan;

import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Drops the columns that nothing uses, as early as it can. */
public final class ColumnPruning {
  private final Map<Integer, Set<Symbol>> usedOfDefinition = new HashMap<>();

  private final boolean keepsTies;

  private ColumnPruning(boolean keepsTies) {
    this.keepsTies = keepsTies;
  }

  /** The node with exactly these outputs. */
  public static Node apply(Node root, List<Symbol> needed) {
    return Nodes.select(new ColumnPruning(false).prune(root, needed), needed);
  }

  /**
   * The same for a query that is partly in stages. The optimizer has settled the columns on which
   * ties break, so they stay, even if their only user has run by now.
   */
  public static Node keepingTies(Node root, List<Symbol> needed) {
    return Nodes.select(new ColumnPruning(true).prune(root, needed), needed);
  }

  /** The node with only the needed outputs, in the order that it had them. */
  private Node prune(Node node, Collection<Symbol> needed) {
    List<Symbol> kept = node.outputs().stream().filter(needed::contains).toList();
    return Nodes.select(narrowed(node, kept), kept);
  }

  private Node narrowed(Node node, List<Symbol> kept) {
    return switch (node) {
      case Node.Scan n -> {
        Set<Symbol> read = with(kept, n.filters());
        yield n.with(
            n.id(), n.columns().stream().filter(read::contains).toList(), n.filters(), kept);
      }
      case Node.Values n ->
          new Node.Values(
              kept, n.rows().stream().map(row -> Nodes.pick(row, n.outputs(), kept)).toList());
      case Node.Filter n ->
          new Node.Filter(prune(n.input(), with(kept, n.conjuncts())), n.conjuncts(), kept);
      case Node.Project n -> project(n, kept);
      case Node.Expand n -> {
        List<List<Expr>> projections =
            n.projections().stream().map(exprs -> Nodes.pick(exprs, n.outputs(), kept)).toList();
        yield new Node.Expand(
            prune(n.input(), Exprs.symbols(projections.stream().flatMap(List::stream).toList())),
            kept,
            projections);
      }
      case Node.Unnest n -> n.over(prune(n.input(), with(kept, List.of(n.text()))), kept);
      case Node.Aggregate n -> {
        List<AggregateCall> calls =
            n.calls().stream().filter(call -> kept.contains(call.output())).toList();
        if (n.keys().isEmpty() && calls.isEmpty() && !n.partial()) {
          yield new Node.Values(List.of(), List.of(List.of()));
        }
        Node input =
            prune(
                n.input(),
                with(n.keys(), calls.stream().flatMap(call -> call.args().stream()).toList()));
        yield new Node.Aggregate(input, n.keys(), calls, n.partial());
      }
      case Node.Join n -> {
        Set<Symbol> used =
            with(kept, Nodes.concat(Nodes.concat(n.leftKeys(), n.rightKeys()), n.residual()));
        yield new Node.Join(
            n.kind(), prune(n.left(), used), prune(n.right(), used), n.keys(), n.residual(), kept);
      }
      case Node.Foreign n -> foreign(n, kept);
      case Node.Window n -> window(n, kept);
      case Node.TopPerGroup n ->
          Nodes.withInput(
              n, ordered(n.input(), with(Nodes.concat(kept, n.partition()), columns(n.order()))));
      case Node.Sort n -> Nodes.withInput(n, ordered(n.input(), with(kept, columns(n.order()))));
      case Node.Union n ->
          new Node.Union(
              n.inputs().stream()
                  .map(input -> prune(input, Nodes.pick(input.outputs(), n.outputs(), kept)))
                  .toList(),
              kept);
      case Node.Use n -> {
        usedOfDefinition.computeIfAbsent(n.id(), _ -> new HashSet<>()).addAll(kept);
        yield new Node.Use(n.id(), kept);
      }
      case Node.Recursion n -> Nodes.mapInputs(n, input -> prune(input, input.outputs()));
      case Node.Let n -> {
        Node body = prune(n.body(), kept);
        Set<Symbol> used = usedOfDefinition.get(n.id());
        yield used == null ? body : new Node.Let(n.id(), prune(n.definition(), used), body);
      }
      case Node.KeyFilter n ->
          new Node.KeyFilter(prune(n.input(), with(kept, n.keys())), n.keys(), n.filter());
      case Node.Read _,
          Node.CutWindow _,
          Node.WindowPiece _,
          Node.Shared _,
          Node.BuildKeyFilter _ ->
          node;
    };
  }

  private Node project(Node.Project node, List<Symbol> kept) {
    List<Expr> exprs = Nodes.pick(node.exprs(), node.outputs(), kept);
    Node input = prune(node.input(), Exprs.symbols(exprs));
    if (exprs.equals(kept)) {
      return input;
    }
    // A projection that only picks or renames columns costs nothing to merge into this one.
    if (input instanceof Node.Project below
        && below.exprs().stream().noneMatch(Call.class::isInstance)) {
      return new Node.Project(
          below.input(), kept, Exprs.substitute(exprs, below.outputs(), below.exprs()));
    }
    return new Node.Project(input, kept, exprs);
  }

  private Node foreign(Node.Foreign node, List<Symbol> kept) {
    if (!node.form().keepsRows()) {
      return Nodes.withInput(node, prune(node.input(), node.arguments()));
    }
    var calls = node.calls().stream().filter(call -> kept.contains(call.output())).toList();
    Set<Symbol> used = with(kept, calls.stream().flatMap(call -> call.args().stream()).toList());
    Node input = prune(node.input(), used);
    return calls.isEmpty() ? input : new Node.Foreign(input, calls, kept);
  }

  private Node window(Node.Window node, List<Symbol> kept) {
    List<WindowCall> calls =
        node.calls().stream().filter(call -> kept.contains(call.output())).toList();
    if (calls.isEmpty()) {
      return prune(node.input(), kept);
    }
    Set<Symbol> used = with(Nodes.concat(kept, node.partition()), columns(node.order()));
    calls.forEach(call -> used.addAll(Exprs.symbols(call.args())));
    return new Node.Window(ordered(node.input(), used), node.partition(), node.order(), calls);
  }

  /** The input of an operator that breaks ties on its columns. */
  private Node ordered(Node input, Set<Symbol> used) {
    return prune(input, keepsTies ? input.outputs() : used);
  }

  private static List<Symbol> columns(List<SortKey> order) {
    return order.stream().map(SortKey::symbol).toList();
  }

  private static Set<Symbol> with(List<Symbol> columns, List<? extends Expr> exprs) {
    Set<Symbol> all = Exprs.symbols(exprs);
    all.addAll(columns);
    return all;
  }
}
