package dev.daybreak.plan;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One window function.
 *
 * @param args symbols of the input, or literals
 * @param aggregate set for {@link WindowFunction#AGGREGATE} only
 */
public record WindowCall(
    Symbol output,
    WindowFunction function,
    @Nullable AggregateFunction aggregate,
    List<Expr> args,
    Frame frame,
    boolean ignoreNulls) {
  /** The rows that a call sees: counted in rows, or else by the value of the order key. */
  public record Frame(boolean rows, Bound start, Bound end) {}

  /** One end of a frame. The offset is set for PRECEDING and FOLLOWING. */
  public record Bound(Side side, @Nullable Literal offset) {}

  /** Where a bound lies. */
  public enum Side {
    UNBOUNDED_PRECEDING,
    PRECEDING,
    CURRENT_ROW,
    FOLLOWING,
    UNBOUNDED_FOLLOWING
  }
}
