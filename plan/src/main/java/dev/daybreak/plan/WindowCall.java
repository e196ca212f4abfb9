package dev.daybreak.plan;

import java.util.List;
import java.util.Objects;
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
  /** Whether the frame makes any difference. */
  public boolean usesFrame() {
    return switch (function) {
      case FIRST_VALUE, LAST_VALUE, NTH_VALUE, AGGREGATE -> true;
      default -> false;
    };
  }

  /** Whether the call tells rows that tie in the window's order from the rest of the partition. */
  public boolean usesPeers() {
    return switch (function) {
      case RANK, DENSE_RANK, PERCENT_RANK, CUME_DIST -> true;
      default -> usesFrame() && !frame.rows() && !seesWholePartition();
    };
  }

  /** Whether the frame of every row is its whole partition. */
  public boolean seesWholePartition() {
    return frame.start().side() == Side.UNBOUNDED_PRECEDING
        && frame.end().side() == Side.UNBOUNDED_FOLLOWING;
  }

  /** The type of the column that carries an aggregate's state. */
  public Type stateType() {
    List<Type> argTypes = args.stream().map(Expr::type).toList();
    return new AggregateCall(
            output,
            Objects.requireNonNull(aggregate),
            List.of(),
            argTypes,
            false,
            AggregateCall.Step.VALUES_TO_STATE)
        .stateType();
  }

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
