package dev.daybreak.engine.column;

import dev.daybreak.plan.Symbol;
import java.util.List;

/** A test of rows that needs only some columns, so that a scan can run it before it reads more. */
public interface Sieve {
  /** The layout of the batches that it tests. */
  List<Symbol> columns();

  /** Returns how many rows pass. Unless all do, it lists them in ascending order. */
  int select(Batch batch, int[] rows);

  /** Gives back any memory that it has counted. */
  default void release() {}
}
