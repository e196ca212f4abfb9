package dev.daybreak.engine.expr;

import dev.daybreak.engine.column.Batch;
import dev.daybreak.engine.column.Column;
import dev.daybreak.engine.column.Gatherer;
import dev.daybreak.plan.Call;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Exprs;
import dev.daybreak.plan.Function;
import dev.daybreak.plan.Symbol;
import java.util.Arrays;
import java.util.List;

/**
 * An expression that only some rows of a batch reach. It raises no error for the others.
 *
 * <p>Rows are listed in ascending order, so a list as long as the batch is all of it.
 */
final class Branch {

  private final Evaluator evaluator;
  private final int[] positions;
  private final Gatherer[] gatherers;
  private final Column[] columns;
  private final boolean leaf;
  private final boolean harmless;

  Branch(Expr expr, Compiler compiler) {
    this(expr, compiler, false);
  }

  /**
   * Only a whole condition shares its calls, since each of its branches would search them again.
   */
  Branch(Expr expr, Compiler compiler, boolean sharesCalls) {
    List<Symbol> used = List.copyOf(Exprs.symbols(expr));
    var own = new Compiler(used, compiler.perEntry(), compiler.workspace());
    evaluator = sharesCalls ? Projection.sharingCalls(expr, own) : own.compile(expr);
    positions = used.stream().mapToInt(compiler::position).toArray();
    columns = new Column[positions.length];
    gatherers = new Gatherer[positions.length];
    Arrays.setAll(gatherers, _ -> new Gatherer());
    leaf = !(expr instanceof Call);
    harmless = isHarmless(expr);
  }

  /** Lists every row of a batch. */
  static void selectAll(int[] rows, int count) {
    System.arraycopy(Batch.ALL_ROWS, 0, rows, 0, count);
  }

  /**
   * Whether {@link #evaluate} covers the whole batch, so that a row's value is at its own position,
   * rather than at its position in the list.
   */
  boolean coversBatch(Batch batch, int count) {
    return leaf || count == batch.rows() || (harmless && count > batch.rows() / 4);
  }

  Column evaluate(Batch batch, int[] rows, int count) {
    boolean whole = coversBatch(batch, count);
    for (int i = 0; i < positions.length; i++) {
      Column column = batch.column(positions[i]);
      columns[i] = whole ? column : gatherers[i].gather(column, rows, count);
    }
    return evaluator.evaluate(new Batch(whole ? batch.rows() : count, columns));
  }

  /** Whether it is a column, a constant or a harmless test of numbers, and so suits all rows. */
  static boolean isCheap(Expr expr) {
    return !(expr instanceof Call)
        || (isHarmless(expr)
            && !Exprs.calls(expr, Function.IN)
            && Exprs.symbols(expr).stream().noneMatch(column -> column.type().bytes()));
  }

  /** Whether an expression cannot fail, and costs about as little as picking its rows would. */
  private static boolean isHarmless(Expr expr) {
    if (!(expr instanceof Call call)) {
      return true;
    }
    return switch (call.function()) {
      case AND,
          OR,
          NOT,
          IS_NULL,
          IS_NOT_NULL,
          EQUAL,
          NOT_EQUAL,
          LESS,
          LESS_EQUAL,
          GREATER,
          GREATER_EQUAL,
          NOT_DISTINCT,
          IN ->
          call.args().stream().allMatch(Branch::isHarmless);
      default -> false;
    };
  }
}
