package dev.daybreak.sql.bind;

import dev.daybreak.plan.Call;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Exprs;
import dev.daybreak.plan.Function;
import dev.daybreak.plan.Nodes;
import dev.daybreak.plan.Symbol;
import dev.daybreak.sql.scalar.Build;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Predicate;

/** Tells which rows reach each part of an expression, past CASE, COALESCE, AND and OR. */
final class Branches {
  private Branches() {}

  /**
   * Replaces each symbol, given the conditions that hold for the rows which reach it.
   *
   * @param whole the parts that count as having no branches
   */
  static Expr replace(
      Expr expr, Predicate<Expr> whole, BiFunction<Symbol, List<Expr>, Expr> change) {
    return replace(expr, List.of(), whole, change);
  }

  private static Expr replace(
      Expr expr,
      List<Expr> reach,
      Predicate<Expr> whole,
      BiFunction<Symbol, List<Expr>, Expr> change) {
    if (!(expr instanceof Call(Function function, List<Expr> args, var type))) {
      return expr instanceof Symbol symbol ? change.apply(symbol, reach) : expr;
    }
    if (whole.test(expr)) {
      Map<Symbol, Expr> changed = new HashMap<>();
      Exprs.symbols(expr).forEach(symbol -> changed.put(symbol, change.apply(symbol, reach)));
      return Trees.replace(expr, changed);
    }
    List<Expr> undecided = new ArrayList<>(reach);
    List<Expr> replaced = new ArrayList<>();
    for (int i = 0; i < args.size(); i++) {
      Expr arg = args.get(i);
      if (function == Function.CASE && i % 2 == 1) {
        Expr condition = args.get(i - 1);
        replaced.add(replace(arg, Nodes.concat(undecided, List.of(condition)), whole, change));
        undecided.add(isNotTrue(condition));
        continue;
      }
      replaced.add(replace(arg, undecided, whole, change));
      switch (function) {
        case COALESCE -> undecided.add(Build.isNull(arg));
        case AND -> undecided.add(Build.coalesce(arg, Exprs.TRUE));
        case OR -> undecided.add(isNotTrue(arg));
        default -> {}
      }
    }
    return new Call(function, List.copyOf(replaced), type);
  }

  private static Expr isNotTrue(Expr condition) {
    return Build.not(Build.coalesce(condition, Exprs.FALSE));
  }
}
