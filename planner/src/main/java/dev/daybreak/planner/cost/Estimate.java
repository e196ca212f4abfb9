package dev.daybreak.planner.cost;

import dev.daybreak.plan.Symbol;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** What is believed of an operator's output. */
public record Estimate(double rows, Map<Symbol, Spread> columns) {
  public Spread column(Symbol symbol) {
    Spread known = columns.get(symbol);
    return known == null ? Spread.unknown(symbol.type(), rows) : known;
  }

  /** The number of distinct combinations of these columns. */
  public double groups(List<Symbol> keys) {
    double product = 1;
    for (Symbol key : keys) {
      product *= column(key).domain();
    }
    return Math.min(rows, product);
  }

  /** As {@link #groups}, in the tables that the columns came from. */
  public double domain(List<Symbol> keys) {
    double product = 1;
    for (Symbol key : keys) {
      product *= column(key).domain();
    }
    return Math.min(product, tableRows(keys));
  }

  /** The rows of the largest table that the columns came from. */
  double tableRows(List<Symbol> keys) {
    return keys.stream().mapToDouble(key -> column(key).tableRows()).reduce(1, Math::max);
  }

  Estimate withRows(double count) {
    return new Estimate(Math.max(1, count), columns);
  }

  Estimate with(Map<Symbol, Spread> more) {
    Map<Symbol, Spread> all = new HashMap<>(columns);
    all.putAll(more);
    return new Estimate(rows, all);
  }
}
