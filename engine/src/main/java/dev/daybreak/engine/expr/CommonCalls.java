package dev.daybreak.engine.expr;

import dev.daybreak.plan.Call;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Function;
import dev.daybreak.plan.Symbol;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Finds the calls of Spark's kernels that a projection has several times, as it does when an alias
 * or a function in SQL is used twice. One that every row reaches anyway becomes a column of its
 * own.
 */
final class CommonCalls {
  private final Map<Expr, Integer> uses = new HashMap<>();
  private final Set<Expr> reachedByAll = new HashSet<>();
  private final Map<Expr, Symbol> columns = new HashMap<>();
  private final List<Expr> definitions = new ArrayList<>();
  private final List<Symbol> layout;
  private int lastId;

  CommonCalls(List<Expr> exprs, List<Symbol> inputs) {
    layout = new ArrayList<>(inputs);
    lastId = inputs.stream().mapToInt(Symbol::id).reduce(0, Math::max);
    exprs.forEach(expr -> count(expr, true));
  }

  /** The inputs, and then a column for each definition. */
  List<Symbol> layout() {
    return layout;
  }

  /** Those of the columns that {@link #replacedIn} has used. Each may use the earlier ones. */
  List<Expr> definitions() {
    return definitions;
  }

  Expr replacedIn(Expr expr) {
    if (reachedByAll.isEmpty() || !(expr instanceof Call call)) {
      return expr;
    }
    Call rewritten =
        new Call(call.function(), call.args().stream().map(this::replacedIn).toList(), call.type());
    if (!isCostly(call) || !reachedByAll.contains(call) || uses.getOrDefault(call, 0) < 2) {
      return rewritten;
    }
    return columns.computeIfAbsent(
        call,
        _ -> {
          definitions.add(rewritten);
          layout.add(new Symbol(++lastId, "common", call.type()));
          return layout.getLast();
        });
  }

  private void count(Expr expr, boolean byAll) {
    if (!(expr instanceof Call call)) {
      return;
    }
    if (isCostly(call)) {
      uses.merge(call, 1, Integer::sum);
      if (byAll) {
        reachedByAll.add(call);
      }
    }
    int certain =
        switch (call.function()) {
          case TRY, FAULT, LAMBDA -> 0;
          case AND, OR, CASE, COALESCE, REDUCE -> 1;
          default -> call.args().size();
        };
    for (int i = 0; i < call.args().size(); i++) {
      count(call.args().get(i), byAll && i < certain);
    }
  }

  private static boolean isCostly(Call call) {
    return call.function() == Function.SPARK || call.function() == Function.TRY_SPARK;
  }
}
