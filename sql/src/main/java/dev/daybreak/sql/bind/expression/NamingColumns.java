package dev.daybreak.sql.bind.expression;

import com.google.common.collect.Sets;
import dev.daybreak.plan.Call;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.Node;
import dev.daybreak.plan.Nodes;
import dev.daybreak.plan.Symbol;
import dev.daybreak.plan.table.StoredRows;
import dev.daybreak.sql.bind.names.TableColumn;
import dev.daybreak.sql.syntax.ViewRows;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * The columns by which a draw with a seed knows a row.
 *
 * <p>Invariant: every statement finds the same ones, with the same values. Otherwise the halves of
 * a split would overlap. So two kinds are left out. Fleeting ones are made of the clock, or of a
 * draw with no seed, even once they are cached. Hidden ones are those that a DataFrame carries
 * unseen, which depends on its later steps and its caches.
 */
public final class NamingColumns {
  /** By identity, since a written constant may equal today's date. */
  private final Set<Expr> constants = Sets.newIdentityHashSet();

  private final Set<TableColumn> stored = new HashSet<>();
  private final Map<String, Integer> storedDraws = new HashMap<>();
  private final Map<Node, List<Expr>> shown = new IdentityHashMap<>();

  /** Notes a constant that is this statement's own. */
  public Expr fleeting(Expr constant) {
    constants.add(constant);
    return constant;
  }

  /** Notes that a constant has been worked out from a value. */
  public Literal folded(Expr value, Literal constant) {
    if (isFleeting(value, Set.of())) {
      constants.add(constant);
    }
    return constant;
  }

  /** Notes the columns that a DataFrame with these rows shows. */
  public void show(Node rows, List<Expr> columns) {
    shown.put(rows, columns);
  }

  /** Notes a cache that the statement may scan. */
  public void stored(ViewRows rows) {
    if (rows.naming() instanceof ViewRows.Naming naming) {
      String table = rows.stored().table();
      storedDraws.put(table, naming.draws());
      naming.fleeting().forEach(i -> stored.add(new TableColumn(table, StoredRows.nameOf(i))));
    }
  }

  public ViewRows.Naming forCache(List<Expr> columns, Node rows) {
    Set<Symbol> fleeting = fleetingIn(rows);
    return new ViewRows.Naming(
        IntStream.range(0, columns.size())
            .filter(i -> isFleeting(columns.get(i), fleeting))
            .boxed()
            .toList(),
        drawsIn(rows));
  }

  /** The most that a row has passed through. That does not depend on which rows are shared. */
  int drawsIn(Node rows) {
    return drawsIn(rows, new HashMap<>());
  }

  private int drawsIn(Node node, Map<Integer, Integer> shared) {
    if (node instanceof Node.Shared use && shared.get(use.id()) instanceof Integer known) {
      return known;
    }
    int draws = node instanceof Node.Scan scan ? storedDraws.getOrDefault(scan.table(), 0) : 0;
    for (Node input : Nodes.inputs(node)) {
      draws = Math.max(draws, drawsIn(input, shared));
    }
    if (node instanceof Node.Shared use) {
      shared.put(use.id(), draws);
    }
    return RowValues.namesCopies(node) ? draws + 1 : draws;
  }

  private Set<Symbol> fleetingIn(Node rows) {
    Set<Symbol> fleeting = new HashSet<>();
    if (!constants.isEmpty() || !stored.isEmpty()) {
      gather(rows, fleeting, new HashSet<>());
    }
    return fleeting;
  }

  List<Expr> of(Node rows) {
    Set<Symbol> fleeting = fleetingIn(rows);
    return shownOf(rows).stream().filter(column -> !isFleeting(column, fleeting)).toList();
  }

  /** A step may add windows or other columns to its input before it draws. */
  private List<Expr> shownOf(Node rows) {
    Node input = rows;
    while (!shown.containsKey(input) && input instanceof Node.Unary step) {
      input = step.input();
    }
    return shown.get(input) instanceof List<Expr> columns
            && rows.outputs().containsAll(input.outputs())
        ? columns
        : List.copyOf(rows.outputs());
  }

  private void gather(Node node, Set<Symbol> fleeting, Set<Integer> shared) {
    if (!(node instanceof Node.Shared use) || shared.add(use.id())) {
      Nodes.inputs(node).forEach(input -> gather(input, fleeting, shared));
    }
    switch (node) {
      case Node.Scan scan ->
          scan.columns().stream()
              .filter(column -> stored.contains(new TableColumn(scan.table(), column.name())))
              .forEach(fleeting::add);
      case Node.Project project -> pass(project.exprs(), node, fleeting);
      case Node.Values values -> values.rows().forEach(row -> pass(row, node, fleeting));
      case Node.Expand expand -> expand.projections().forEach(row -> pass(row, node, fleeting));
      case Node.Union _, Node.Shared _, Node.Recursion _ ->
          Nodes.inputs(node).forEach(input -> pass(input.outputs(), node, fleeting));
      case Node.Unnest parts -> pass(List.of(parts.text()), parts.part(), fleeting);
      case Node.Aggregate group ->
          group.calls().forEach(call -> pass(call.args(), call.output(), fleeting));
      case Node.Window window ->
          window.calls().forEach(call -> pass(call.args(), call.output(), fleeting));
      case Node.Foreign python ->
          python.calls().forEach(call -> pass(call.args(), call.output(), fleeting));
      default -> {}
    }
  }

  private void pass(List<? extends Expr> values, Node node, Set<Symbol> fleeting) {
    List<Symbol> outputs = node.outputs();
    for (int i = 0; i < values.size(); i++) {
      pass(List.of(values.get(i)), outputs.get(i), fleeting);
    }
  }

  private void pass(List<? extends Expr> values, Symbol output, Set<Symbol> fleeting) {
    if (values.stream().anyMatch(value -> isFleeting(value, fleeting))) {
      fleeting.add(output);
    }
  }

  private boolean isFleeting(Expr value, Set<Symbol> fleeting) {
    return switch (value) {
      case Symbol column -> fleeting.contains(column);
      case Call call -> call.args().stream().anyMatch(arg -> isFleeting(arg, fleeting));
      default -> constants.contains(value);
    };
  }
}
