package dev.daybreak.planner.rewrite;

import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Exprs;
import dev.daybreak.plan.Function;
import dev.daybreak.plan.Node;
import dev.daybreak.plan.Nodes;
import dev.daybreak.plan.Symbol;
import dev.daybreak.planner.cost.Estimate;
import dev.daybreak.planner.cost.Estimator;
import dev.daybreak.planner.cost.Selectivity;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Puts a scan's comparisons with constants first, the most selective column ahead, since each later
 * column is decoded only for the rows that are left. They cannot fail, so they need no guard.
 */
public final class FilterOrder {
  private FilterOrder() {}

  public static Node rewrite(Node node, Estimator estimator) {
    if (!(node instanceof Node.Scan scan) || scan.filters().size() < 2) {
      return node;
    }
    Map<Symbol, List<Expr>> tests = new LinkedHashMap<>();
    List<Expr> others = new ArrayList<>();
    for (Expr filter : scan.filters()) {
      Symbol column = Implications.testedColumn(filter);
      (column == null ? others : tests.computeIfAbsent(column, _ -> new ArrayList<>())).add(filter);
    }
    Estimate table = estimator.unfiltered(scan);
    List<Expr> first =
        tests.values().stream()
            .sorted(
                Comparator.comparingDouble(
                    each -> Selectivity.shareOf(table, Exprs.connect(Function.AND, each))))
            .flatMap(List::stream)
            .toList();
    return scan.with(scan.id(), scan.columns(), Nodes.concat(first, others), scan.outputs());
  }
}
