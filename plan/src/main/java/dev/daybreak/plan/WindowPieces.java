package dev.daybreak.plan;

import dev.daybreak.plan.WindowCall.Bound;
import dev.daybreak.plan.WindowCall.Side;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A window whose hot partitions are cut, by their order, into pieces that are computed apart.
 *
 * <p>Piece 0 is all other partitions. Beside its own rows, every further piece gets context rows:
 * copies of the few rows around it that its calls can reach, and the states of aggregates over all
 * rows before it and after it.
 *
 * @param columns the window's input
 * @param piece which piece a row is for
 * @param role a {@link Role}'s ordinal
 * @param states the column of each of {@link #carried}'s states, after one for the count of rows
 */
public record WindowPieces(
    List<Symbol> columns,
    List<Symbol> partition,
    List<SortKey> order,
    List<WindowCall> calls,
    Symbol piece,
    Symbol role,
    List<Symbol> states) {
  private static final long MAX_REACH = 1 << 16;

  /** What a row is to its piece. */
  public enum Role {
    OWN,
    NEIGHBOUR_BEFORE,
    NEIGHBOUR_AFTER,
    STATES_BEFORE,
    STATES_AFTER
  }

  /**
   * One partition to cut.
   *
   * @param bounds ascending values of the {@link #cutKeys}, at each of which a piece begins
   */
  public record Hot(List<Literal> key, List<List<Literal>> bounds) {
    public int pieces() {
      return bounds.size() + 1;
    }
  }

  public static WindowPieces of(Node.Window window, Ids ids) {
    List<Symbol> states = new ArrayList<>(List.of(ids.symbol("rows", Type.BIGINT)));
    carried(window.calls()).forEach(call -> states.add(ids.symbol("state", call.stateType())));
    return new WindowPieces(
        window.input().outputs(),
        window.partition(),
        window.order(),
        window.calls(),
        ids.symbol("piece", Type.INTEGER),
        ids.symbol("role", Type.INTEGER),
        List.copyOf(states));
  }

  /** Whether a few neighbours and the carried states are all that the calls need. */
  public static boolean canCut(Node.Window window) {
    return reach(window.calls()) <= MAX_REACH
        && !cutKeys(window.order(), window.calls(), window.input().outputs(), window.partition())
            .isEmpty()
        && window.calls().stream().allMatch(WindowPieces::canCut);
  }

  private static boolean canCut(WindowCall call) {
    Bound start = call.frame().start();
    Bound end = call.frame().end();
    if (call.function() == WindowFunction.DENSE_RANK || call.ignoreNulls()) {
      return false;
    }
    if (!call.usesFrame()) {
      return true;
    }
    if (!call.frame().rows() && (start.offset() != null || end.offset() != null)) {
      return false;
    }
    // A state cannot give rows back, so a frame may leave out none of what is carried.
    return !isCarried(call)
        || ((call.aggregate() == null || !call.aggregate().joinsStrings())
            && (end.side() != Side.PRECEDING || size(end.offset()) <= 1)
            && (start.side() != Side.FOLLOWING || size(start.offset()) <= 1));
  }

  /**
   * Pieces are cut by the order alone if any call needs peers together, and else by its ties too.
   */
  public static List<SortKey> cutKeys(
      List<SortKey> order, List<WindowCall> calls, List<Symbol> columns, List<Symbol> partition) {
    if (calls.stream().anyMatch(WindowCall::usesPeers)) {
      return order;
    }
    List<Symbol> used = Nodes.concat(partition, order.stream().map(SortKey::symbol).toList());
    Stream<Symbol> rest = columns.stream().filter(column -> !used.contains(column));
    return Stream.concat(order.stream(), rest.map(SortKey::ascending)).toList();
  }

  /** How many neighbours on each side, and rows at each end of the partition, a piece needs. */
  public static long reach(List<WindowCall> calls) {
    return calls.stream().mapToLong(WindowPieces::reach).max().orElse(0);
  }

  private static long reach(WindowCall call) {
    long frame = Math.max(size(call.frame().start().offset()), size(call.frame().end().offset()));
    return switch (call.function()) {
      case LAG, LEAD -> size(call.args().get(1));
      case FIRST_VALUE, LAST_VALUE -> frame + 1;
      case NTH_VALUE -> frame + size(call.args().get(1));
      case AGGREGATE -> frame;
      default -> 0;
    };
  }

  private static long size(@Nullable Expr count) {
    return count instanceof Literal.Exact(_, var value)
        ? (value.bitLength() > Integer.SIZE ? MAX_REACH + 1 : Math.abs(value.longValue()))
        : 0;
  }

  /** The aggregates whose frames run to an end of the partition. */
  public static List<WindowCall> carried(List<WindowCall> calls) {
    return calls.stream().filter(WindowPieces::isCarried).toList();
  }

  private static boolean isCarried(WindowCall call) {
    return call.function() == WindowFunction.AGGREGATE
        && (call.frame().start().side() == Side.UNBOUNDED_PRECEDING
            || call.frame().end().side() == Side.UNBOUNDED_FOLLOWING);
  }

  /** The columns of the rows that go to the pieces. */
  public List<Symbol> tagged() {
    return Nodes.concat(Nodes.concat(columns, List.of(piece, role)), states);
  }

  /** The same window, not cut, over no rows. */
  public Node.Window window() {
    return new Node.Window(new Node.Values(columns, List.of()), partition, order, calls);
  }
}
