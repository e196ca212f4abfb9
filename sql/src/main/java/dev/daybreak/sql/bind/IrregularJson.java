package dev.daybreak.sql.bind;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import dev.daybreak.plan.Call;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Exprs;
import dev.daybreak.plan.Function;
import dev.daybreak.plan.NestedExprs;
import dev.daybreak.plan.Node;
import dev.daybreak.plan.Nodes;
import dev.daybreak.plan.Select;
import dev.daybreak.plan.Symbol;
import dev.daybreak.plan.table.TableSchema;
import dev.daybreak.plan.table.TextSchema;
import dev.daybreak.sql.scalar.Build;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Lets {@code ->>} pass the strings of a place that holds them among other JSON values. They were
 * read without their quotes, so they are no JSON. Where a value's origin is not clear it counts as
 * such a place, which can only turn a failure into null.
 */
public final class IrregularJson {
  /** In the kernel, DuckDB's rules, but text that is no JSON is a string. */
  private static final Expr OR_STRING = Build.bigint(3);

  private static final Set<String> WHOLE = Set.of("");

  private final Map<String, TableSchema> tables;

  /** The paths of the irregular places in each value, such as {@code .w}. */
  private final SetMultimap<Symbol, String> places = HashMultimap.create();

  private IrregularJson(Map<String, TableSchema> tables) {
    this.tables = tables;
  }

  public static Select admit(Select select, Map<String, TableSchema> tables) {
    if (tables.values().stream().allMatch(table -> table.text().mixed().isEmpty())) {
      return select;
    }
    Node root = Nodes.rewrite(select.root(), new IrregularJson(tables)::follow);
    return new Select(root, select.columns(), select.names(), select.order(), select.nextId());
  }

  private Node follow(Node node) {
    switch (node) {
      case Node.Scan n -> {
        List<String> paths = Objects.requireNonNull(tables.get(n.table())).text().mixed();
        n.columns().forEach(column -> places.putAll(column, below(paths, column.name())));
      }
      case Node.Project n -> flow(n.exprs(), n.outputs());
      case Node.Expand n -> n.projections().forEach(row -> flow(row, n.outputs()));
      case Node.Union _, Node.Recursion _, Node.Shared _ ->
          Nodes.inputs(node).forEach(input -> flow(input.outputs(), node.outputs()));
      case Node.Unnest n ->
          places.putAll(
              n.part(),
              n.text().type().nested()
                  ? inPart(n.text(), 0, Set.of())
                  : inAny(List.of(n.text()), Set.of()));
      case Node.Aggregate n ->
          n.calls().forEach(call -> places.putAll(call.output(), inAny(call.args(), Set.of())));
      case Node.Window n ->
          n.calls().forEach(call -> places.putAll(call.output(), inAny(call.args(), Set.of())));
      default -> {}
    }
    return Trees.mapExprs(node, expr -> admitted(expr, inAny(Exprs.symbols(expr), Set.of())));
  }

  private void flow(List<? extends Expr> values, List<Symbol> outputs) {
    for (int i = 0; i < outputs.size(); i++) {
      places.putAll(outputs.get(i), Set.copyOf(placesIn(values.get(i), Set.of())));
    }
  }

  private Expr admitted(Expr expr, Set<String> ofVariables) {
    if (!(expr instanceof Call call)) {
      return expr;
    }
    List<Expr> args = new ArrayList<>(call.args());
    args.replaceAll(arg -> admitted(arg, ofVariables));
    if (call.function() == Function.JSON_TEXT
        && args.get(1).equals(Exprs.TRUE)
        && placesIn(args.getFirst(), ofVariables).containsAll(WHOLE)) {
      args.set(1, OR_STRING);
    }
    return new Call(call.function(), List.copyOf(args), call.type());
  }

  private Set<String> placesIn(Expr value, Set<String> ofVariables) {
    if (!(value instanceof Call call)) {
      return value instanceof Symbol symbol ? places.get(symbol) : Set.of();
    }
    return switch (call.function()) {
      case VARIABLE -> ofVariables;
      case FIELD -> inPart(call.args().getFirst(), NestedExprs.fieldPosition(call), ofVariables);
      case ELEMENT -> inPart(call.args().getFirst(), 0, ofVariables);
      case JSON_TEXT -> Set.of();
      default -> inAny(call.args(), ofVariables);
    };
  }

  private Set<String> inPart(Expr outer, int position, Set<String> ofVariables) {
    Set<String> paths = placesIn(outer, ofVariables);
    return paths.containsAll(WHOLE)
        ? WHOLE
        : below(paths, TextSchema.pathOf("", outer.type().children().get(position)));
  }

  private Set<String> inAny(Collection<? extends Expr> values, Set<String> ofVariables) {
    return values.stream().allMatch(value -> placesIn(value, ofVariables).isEmpty())
        ? Set.of()
        : WHOLE;
  }

  private static Set<String> below(Collection<String> paths, String start) {
    return paths.stream()
        .filter(path -> (path + ".").startsWith(start + "."))
        .map(path -> path.substring(start.length()))
        .collect(Collectors.toSet());
  }
}
