package dev.daybreak.planner.rewrite;

import dev.daybreak.plan.Node;
import dev.daybreak.plan.Nodes;
import dev.daybreak.plan.Symbol;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Moves each subquery that is used twice to one definition above the query. */
public final class SharedQueries {
  /** Each comes after those that it uses. */
  private final Map<Integer, Node> definitions = new LinkedHashMap<>();

  private SharedQueries() {}

  public static Node hoist(Node root) {
    SharedQueries shared = new SharedQueries();
    Node node = shared.replace(root);
    for (var definition : List.copyOf(shared.definitions.entrySet()).reversed()) {
      node = new Node.Let(definition.getKey(), definition.getValue(), node);
    }
    return node;
  }

  private Node replace(Node node) {
    if (!(node instanceof Node.Shared(int id, Node input, List<Symbol> outputs))) {
      return Nodes.mapInputs(node, this::replace);
    }
    Node definition = definitions.get(id);
    if (definition == null) {
      definition = replace(input);
      definitions.put(id, definition);
    }
    return new Node.Project(
        new Node.Use(id, definition.outputs()), outputs, List.copyOf(definition.outputs()));
  }
}
