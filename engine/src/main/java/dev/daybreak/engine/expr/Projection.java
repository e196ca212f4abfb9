package dev.daybreak.engine.expr;

import dev.daybreak.engine.column.Batch;
import dev.daybreak.engine.column.Column;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Symbol;
import java.util.List;

/** Makes a batch with a column for each of several expressions. */
public final class Projection {
  private final Evaluator[] evaluators;

  /** For expressions that make no long text. */
  public Projection(List<? extends Expr> exprs, List<Symbol> layout) {
    this(exprs, layout, Workspace.uncounted());
  }

  Projection(List<? extends Expr> exprs, List<Symbol> layout, Workspace workspace) {
    Compiler compiler = new Compiler(layout, true, workspace);
    evaluators =
        exprs.stream().map(Constants::fold).map(compiler::compile).toArray(Evaluator[]::new);
  }

  /** The result lasts until the next call, and no longer than the batch does. */
  public Batch apply(Batch batch) {
    Column[] columns = new Column[evaluators.length];
    for (int i = 0; i < columns.length; i++) {
      columns[i] = evaluators[i].evaluate(batch);
    }
    return new Batch(batch.rows(), columns);
  }
}
