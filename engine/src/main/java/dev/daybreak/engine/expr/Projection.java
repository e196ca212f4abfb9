package dev.daybreak.engine.expr;

import dev.daybreak.engine.column.Batch;
import dev.daybreak.engine.column.Column;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Symbol;
import java.util.List;

/** Makes a batch with a column for each of several expressions. */
public final class Projection {
  private final Evaluator[] evaluators;
  private final Evaluator[] common;
  private final int inputs;

  /** For expressions that make no long text. */
  public Projection(List<? extends Expr> exprs, List<Symbol> layout) {
    this(exprs, layout, Workspace.uncounted());
  }

  Projection(List<? extends Expr> exprs, List<Symbol> layout, Workspace workspace) {
    List<Expr> folded = exprs.stream().map(Constants::fold).toList();
    var calls = new CommonCalls(folded, layout);
    List<Expr> replaced = folded.stream().map(calls::replacedIn).toList();
    Compiler compiler = new Compiler(calls.layout(), true, workspace);
    evaluators = replaced.stream().map(compiler::compile).toArray(Evaluator[]::new);
    common = calls.definitions().stream().map(compiler::compile).toArray(Evaluator[]::new);
    inputs = layout.size();
  }

  /** The result lasts until the next call, and no longer than the batch does. */
  public Batch apply(Batch input) {
    Batch batch = common.length == 0 ? input : withCommon(input);
    Column[] columns = new Column[evaluators.length];
    for (int i = 0; i < columns.length; i++) {
      columns[i] = evaluators[i].evaluate(batch);
    }
    return new Batch(batch.rows(), columns);
  }

  private Batch withCommon(Batch input) {
    Column[] columns = new Column[inputs + common.length];
    System.arraycopy(input.columns(), 0, columns, 0, inputs);
    var batch = new Batch(input.rows(), columns);
    for (int i = 0; i < common.length; i++) {
      columns[inputs + i] = common[i].evaluate(batch);
    }
    return batch;
  }
}
