package dev.daybreak.engine.expr;

import dev.daybreak.engine.column.Reals;
import dev.daybreak.engine.nested.NestedReader;
import dev.daybreak.plan.Call;
import dev.daybreak.plan.Function;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.Type;

/** Turns each -0.0 into 0.0, for what compares values by their bits. */
final class OneZero {
  private OneZero() {}

  /** It gives its argument back if the type has one zero anyway. */
  static Kernel kernel(Type type) {
    if (!type.hasTwoZeros()) {
      return (args, _) -> args[0];
    }
    if (type.floating()) {
      return new LongResult().unary(Reals::oneZero);
    }
    NestedReader copy = new NestedReader();
    return new RowWise(
        Call.of(Function.ONE_ZERO, type, new Literal.Null(type)),
        RowWise.writing(
            (row, out) -> {
              int start = out.size();
              row.text(0).writeTo(out);
              copy.at(out.bytes(), start).clearSignsOfZeros(out.size());
            }));
  }
}
