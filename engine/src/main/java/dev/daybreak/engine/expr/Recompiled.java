package dev.daybreak.engine.expr;

import dev.daybreak.plan.Call;
import dev.daybreak.plan.Literal;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * What a call makes of its second and third arguments, a pattern and its options. It is made again
 * only for a row in which they differ from the row before.
 */
final class Recompiled<T> {
  private final Function<Row, T> compiler;
  private final int lastArg;
  private final boolean constant;
  private final byte[][] seen = new byte[3][0];
  private @Nullable T compiled;

  Recompiled(Call call, Function<Row, T> compiler) {
    this.compiler = compiler;
    lastArg = Math.min(call.args().size() - 1, 2);
    constant = call.args().get(1) instanceof Literal && call.args().get(lastArg) instanceof Literal;
  }

  T of(Row row) {
    if (compiled == null
        || (!constant
            && !(row.text(1).sameAs(seen[1]) && row.text(lastArg).sameAs(seen[lastArg])))) {
      compiled = compiler.apply(row);
      seen[1] = row.text(1).copy();
      seen[lastArg] = row.text(lastArg).copy();
    }
    return compiled;
  }
}
