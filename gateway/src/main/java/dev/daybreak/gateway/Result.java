package dev.daybreak.gateway;

import dev.daybreak.api.Rows;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a statement has given.
 *
 * @param job whose result has any further pages
 */
record Result(Rows first, @Nullable String job) {
  /** What Spark gives for a statement that has no rows. */
  static final Result NONE =
      new Result(new Rows(List.of(new Rows.Column("Result", "VARCHAR")), List.of(), null), null);
}
