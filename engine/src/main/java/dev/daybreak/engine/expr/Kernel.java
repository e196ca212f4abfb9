package dev.daybreak.engine.expr;

import dev.daybreak.engine.column.Column;
import java.util.List;

/** A function of whole columns. It owns the arrays of its result, and writes to no others. */
@FunctionalInterface
interface Kernel {
  Column apply(Column[] args, int rows);

  /** Where it writes text, if it does. */
  default List<Result> results() {
    return List.of();
  }
}
