package dev.daybreak.engine.expr;

import dev.daybreak.engine.column.Batch;
import dev.daybreak.engine.column.Column;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Symbol;
import java.util.List;

/** An expression that is ready to run, on one thread. */
@FunctionalInterface
public interface Evaluator {
  /**
   * The value for every row. It is only lent: it lasts until the next call, and no longer than the
   * batch does. Columns that the expression does not use are never touched.
   */
  Column evaluate(Batch batch);

  /** Prepares an expression for batches whose columns are the layout's symbols. */
  static Evaluator of(Expr expr, List<Symbol> layout) {
    return new Compiler(layout, true, Workspace.uncounted()).compile(Constants.fold(expr));
  }
}
