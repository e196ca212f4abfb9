package dev.daybreak.planner.cost;

import dev.daybreak.plan.Call;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Exprs;
import dev.daybreak.plan.Function;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.Symbol;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Estimates what conditions leave of their input, taking columns as independent and even. */
public final class Selectivity {
  private static final double UNKNOWN = 0.3;
  private static final double EQUAL_TO_UNCOUNTED = 0.02;
  private static final double NULL_OR_PATTERN = 0.1;

  /** Most jobs have no bad value at all. */
  private static final double FAULTY = 1e-6;

  private Selectivity() {}

  static Estimate filter(Estimate input, List<Expr> conjuncts) {
    Estimate result = input;
    for (Expr conjunct : conjuncts) {
      result = filter(result, conjunct);
    }
    return result;
  }

  private static Estimate filter(Estimate input, Expr condition) {
    if (!(condition instanceof Call call)) {
      return input.withRows(condition instanceof Literal ? 0 : input.rows() / 2);
    }
    List<Expr> args = call.args();
    if (args.getFirst() instanceof Symbol column && args.getLast() instanceof Literal) {
      Spread spread = input.column(column);
      double value = Spread.number(args.getLast());
      switch (call.function()) {
        case EQUAL, IN -> {
          return keep(
              input,
              column,
              spread.min(),
              spread.max(),
              Math.min(1, equalShare(spread) * (args.size() - 1)));
        }
        case LESS, LESS_EQUAL -> {
          return range(input, column, spread.min(), Math.min(spread.max(), value));
        }
        case GREATER, GREATER_EQUAL -> {
          return range(input, column, Math.max(spread.min(), value), spread.max());
        }
        default -> {}
      }
    }
    if (call.function() == Function.AND) {
      return filter(input, args);
    }
    Set<Symbol> columns = Exprs.symbols(call);
    if (call.function() == Function.OR && columns.size() == 1) {
      Symbol column = columns.iterator().next();
      Spread spread = input.column(column);
      return keep(input, column, spread.min(), spread.max(), share(input, call));
    }
    return input.withRows(input.rows() * share(input, call));
  }

  private static double share(Estimate input, Call call) {
    List<Expr> args = call.args();
    return switch (call.function()) {
      case OR ->
          1 - args.stream().mapToDouble(arg -> 1 - shareOf(input, arg)).reduce(1, (a, b) -> a * b);
      case NOT -> 1 - shareOf(input, args.getFirst());
      case NOT_EQUAL, IS_NOT_NULL ->
          Exprs.calls(call, Function.FAULT) ? FAULTY : 1 - EQUAL_TO_UNCOUNTED;
      case EQUAL, NOT_DISTINCT, IS_NULL, LIKE, CONTAINS, STARTS_WITH, ENDS_WITH -> NULL_OR_PATTERN;
      default -> UNKNOWN;
    };
  }

  public static double shareOf(Estimate input, Expr condition) {
    return Math.min(1, filter(input, condition).rows() / input.rows());
  }

  private static double equalShare(Spread spread) {
    return Math.max(1 / spread.domain(), spread.counted() ? 0 : EQUAL_TO_UNCOUNTED);
  }

  private static Estimate range(Estimate input, Symbol column, double low, double high) {
    Spread spread = input.column(column);
    double step = column.type().floating() ? 0 : 1;
    double share = (high - low + step) / (spread.max() - spread.min() + step);
    return Double.isFinite(share)
        ? keep(input, column, low, high, Math.clamp(share, 0, 1))
        : keep(input, column, spread.min(), spread.max(), UNKNOWN);
  }

  private static Estimate keep(
      Estimate input, Symbol column, double low, double high, double share) {
    return input
        .withRows(input.rows() * share)
        .with(Map.of(column, input.column(column).withRange(low, high, share)));
  }
}
