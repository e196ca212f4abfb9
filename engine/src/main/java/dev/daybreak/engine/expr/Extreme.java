package dev.daybreak.engine.expr;

import dev.daybreak.engine.column.Batch;
import dev.daybreak.engine.column.Column;
import dev.daybreak.plan.Call;
import dev.daybreak.plan.Function;
import java.util.List;

/** LEAST or GREATEST: each argument in turn challenges the best so far. */
final class Extreme implements Kernel {
  private final Comparison beats;

  /** Two, so that one can be read while the other is written. */
  private final Result[] results;

  private int[] winners = {};
  private int[] losers = {};

  Extreme(Call call) {
    Function order = call.function() == Function.LEAST ? Function.LESS : Function.GREATER;
    beats = new Comparison(order, call.type());
    results = new Result[] {new Result(call.type()), new Result(call.type())};
  }

  @Override
  public List<Result> results() {
    return List.of(results);
  }

  @Override
  public Column apply(Column[] args, int rows) {
    if (winners.length < rows) {
      winners = new int[Batch.capacity(rows)];
      losers = new int[winners.length];
    }
    Column best = args[0];
    for (int arg = 1; arg < args.length; arg++) {
      long[] wins = beats.apply(new Column[] {args[arg], best}, rows).values();
      boolean[] vacant = best.nulls();
      int won = 0;
      for (int row = 0; row < rows; row++) {
        winners[won] = row;
        losers[row - won] = row;
        won += (int) wins[row] | (vacant != null && vacant[row] ? 1 : 0);
      }
      Result result = results[arg % 2];
      result.start(rows);
      result.scatter(args[arg], winners, won, true);
      result.scatter(best, losers, rows - won, true);
      best = result.finish();
    }
    return best;
  }
}
