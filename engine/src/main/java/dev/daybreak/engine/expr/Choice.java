package dev.daybreak.engine.expr;

import dev.daybreak.engine.column.Batch;
import dev.daybreak.engine.column.Column;
import dev.daybreak.engine.column.DictionaryColumn;
import dev.daybreak.engine.column.Gatherer;
import dev.daybreak.engine.column.LongColumn;
import dev.daybreak.engine.column.StringColumn;
import dev.daybreak.engine.column.WideColumn;
import dev.daybreak.plan.Call;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Function;
import dev.daybreak.plan.Literal;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** CASE or COALESCE. Each step takes some of the rows that are left, and gives them their value. */
final class Choice implements Evaluator {
  private final Branch[] branches;
  private final boolean coalesce;
  private final Result result;

  /** For a CASE of literals, the literal of each step: a row then only needs its step's number. */
  private final @Nullable Column outcomes;

  private final Gatherer gatherer = new Gatherer();
  private int[] left = {};
  private int[] taken = {};
  private int[] steps = {};

  Choice(Call call, Compiler compiler) {
    branches = call.args().stream().map(arg -> new Branch(arg, compiler)).toArray(Branch[]::new);
    coalesce = call.function() == Function.COALESCE;
    result = new Result(call.type());
    if (call.type().bytes()) {
      compiler.workspace().watch(result);
    }
    outcomes = coalesce ? null : literalOutcomes(call);
  }

  private static @Nullable Column literalOutcomes(Call call) {
    List<Expr> args = call.args();
    List<Literal> literals = new ArrayList<>();
    for (int i = 1; i <= args.size(); i += 2) {
      if (!(args.get(Math.min(i, args.size() - 1)) instanceof Literal literal)) {
        return null;
      }
      literals.add(literal);
    }
    Column column = Constants.column(call.type(), literals);
    return column instanceof StringColumn text
        ? DictionaryColumn.of(text, literals.size())
        : column;
  }

  @Override
  public Column evaluate(Batch batch) {
    int rows = batch.rows();
    if (left.length < rows) {
      left = new int[Batch.capacity(rows)];
      taken = new int[left.length];
      steps = new int[left.length];
    }
    Branch.selectAll(left, rows);
    if (coalesce) {
      return firstNotNull(batch);
    }
    result.start(outcomes == null ? rows : 0);
    int count = rows;
    int last = branches.length - 1;
    for (int i = 0; i < last && count > 0; i += 2) {
      int takenCount = takeTrue(branches[i], batch, count);
      count -= takenCount;
      assign(i + 1, batch, taken, takenCount);
    }
    assign(last, batch, left, count);
    return outcomes == null ? result.finish() : gatherer.gather(outcomes, steps, rows);
  }

  /** Moves the rows for which a condition holds from {@code left} to {@code taken}. */
  private int takeTrue(Branch condition, Batch batch, int count) {
    long[] truth = LongResult.longs(condition.evaluate(batch, left, count));
    boolean sameRows = condition.coversBatch(batch, count);
    int takenCount = 0;
    for (int i = 0; i < count; i++) {
      int row = left[i];
      taken[takenCount] = row;
      left[i - takenCount] = row;
      takenCount += (int) truth[sameRows ? row : i];
    }
    return takenCount;
  }

  private void assign(int arg, Batch batch, int[] rows, int count) {
    if (outcomes != null) {
      for (int i = 0; i < count; i++) {
        steps[rows[i]] = arg / 2;
      }
    } else if (count > 0) {
      Column values = branches[arg].evaluate(batch, rows, count);
      result.scatter(values, rows, count, branches[arg].coversBatch(batch, count));
    }
  }

  private Column firstNotNull(Batch batch) {
    int count = batch.rows();
    result.start(count);
    for (int arg = 0; arg < branches.length && count > 0; arg++) {
      Column values = branches[arg].evaluate(batch, left, count);
      boolean sameRows = branches[arg].coversBatch(batch, count);
      boolean[] nulls = values.nulls();
      if (nulls == null && count == batch.rows()) {
        return values;
      }
      if (nulls == null || arg == branches.length - 1) {
        result.scatter(values, left, count, sameRows);
        break;
      }
      // Null rows get the zero that they hold, until a later step writes over it.
      result.scatter(withoutNulls(values), left, count, sameRows);
      int kept = 0;
      for (int i = 0; i < count; i++) {
        int row = left[i];
        left[kept] = row;
        kept += nulls[sameRows ? row : i] ? 1 : 0;
      }
      count = kept;
    }
    return result.finish();
  }

  private static Column withoutNulls(Column column) {
    return switch (column) {
      case LongColumn(var values, _) -> new LongColumn(values, null);
      case WideColumn(var high, var low, _) -> new WideColumn(high, low, null);
      case StringColumn(var bytes, var starts, var lengths, _) ->
          new StringColumn(bytes, starts, lengths, null);
      case DictionaryColumn(var dictionary, var codes, _) ->
          new DictionaryColumn(dictionary, codes, null);
    };
  }
}
