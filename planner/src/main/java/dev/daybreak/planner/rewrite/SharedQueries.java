package dev.daybreak.planner.rewrite;

import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Exprs;
import dev.daybreak.plan.Failures;
import dev.daybreak.plan.Function;
import dev.daybreak.plan.Node;
import dev.daybreak.plan.Nodes;
import dev.daybreak.plan.Symbol;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Moves each subquery that is used twice to one definition above the query. */
public final class SharedQueries {
  /** Each comes after those that it uses. */
  private final Map<Integer, Node> definitions = new LinkedHashMap<>();

  /** What each use has in place of its subquery. */
  private final Map<Integer, Node> uses = new LinkedHashMap<>();

  private SharedQueries() {}

  public static Node hoist(Node root) {
    SharedQueries shared = new SharedQueries();
    Node node = shared.replace(root);
    for (var definition : List.copyOf(shared.definitions.entrySet()).reversed()) {
      node = new Node.Let(definition.getKey(), definition.getValue(), node);
    }
    return node;
  }

  /** Conditions that hold for each row of a definition that some use in the body keeps. */
  static List<Expr> wantedByAnyUse(Node.Let let, Node body) {
    List<List<Expr>> ofEachUse =
        Nodes.find(body, Node.Filter.class).stream()
            .filter(filter -> filter.input() instanceof Node.Use use && use.id() == let.id())
            .map(Node.Filter::conjuncts)
            .toList();
    long uses =
        Nodes.find(body, Node.Use.class).stream().filter(use -> use.id() == let.id()).count();
    if (uses == 0 || ofEachUse.size() < uses) {
      return List.of();
    }
    List<Expr> found = new ArrayList<>();
    for (Symbol column : let.definition().outputs()) {
      List<Expr> branches =
          ofEachUse.stream()
              .map(
                  conjuncts ->
                      conjuncts.stream()
                          .filter(each -> column.equals(Implications.testedColumn(each)))
                          .toList())
              .map(tests -> Exprs.connect(Function.AND, tests))
              .toList();
      found.add(Exprs.connect(Function.OR, branches));
    }
    return found;
  }

  private Node replace(Node node) {
    if (node instanceof Node.Recursion recursion) {
      // Its current level is a definition only within it.
      Node current = replace(recursion.current());
      uses.put(recursion.id(), new Node.Use(recursion.id(), current.outputs()));
      Node next = replace(recursion.next());
      uses.remove(recursion.id());
      return Nodes.withInputs(recursion, List.of(current, next));
    }
    if (!(node instanceof Node.Shared(int id, Node input, List<Symbol> outputs))) {
      return Nodes.mapInputs(node, this::replace);
    }
    Node use = uses.get(id);
    if (use == null) {
      use = define(id, replace(input));
      uses.put(id, use);
    }
    return new Node.Project(use, outputs, List.copyOf(use.outputs()));
  }

  /** A column that may fail is left to each use, which may have a filter that guards it. */
  private Node define(int id, Node query) {
    if (endsInFailingValue(query)) {
      return Nodes.mapInputs(query, input -> define(id, input));
    }
    definitions.put(id, query);
    return new Node.Use(id, query.outputs());
  }

  private static boolean endsInFailingValue(Node query) {
    return query instanceof Node.Project last
        && (last.exprs().stream().anyMatch(Failures::mayReject)
            || endsInFailingValue(last.input()));
  }
}
