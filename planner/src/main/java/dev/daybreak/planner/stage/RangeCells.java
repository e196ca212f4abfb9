package dev.daybreak.planner.stage;

import dev.daybreak.plan.Call;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Exprs;
import dev.daybreak.plan.Function;
import dev.daybreak.plan.Ids;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.Node;
import dev.daybreak.plan.Nodes;
import dev.daybreak.plan.SortKey;
import dev.daybreak.plan.Symbol;
import dev.daybreak.plan.Type;
import dev.daybreak.plan.WindowCall;
import dev.daybreak.plan.WindowCall.Side;
import dev.daybreak.plan.WindowPieces;
import java.util.List;
import java.util.stream.Stream;

/**
 * Makes small partitions of a hot one whose frames reach a fixed distance in the order's key. The
 * key's values are cut into equal cells, and a row near an edge is copied to the cell beyond it.
 */
final class RangeCells {
  /** With fewer cells than this, the copies cost more than sharing them saves. */
  private static final int MIN_CELLS = 4;

  private static final int MAX_BITS = 60;

  private final Node.Window window;
  private final SortKey key;

  /** How far any frame reaches towards smaller keys, and towards larger ones. */
  private final long down;

  private final long up;

  /** Every call of the window must {@link #suit}. */
  RangeCells(Node.Window window) {
    this.window = window;
    key = window.order().getFirst();
    down = reach(key.descending() ? Side.FOLLOWING : Side.PRECEDING);
    up = reach(key.descending() ? Side.PRECEDING : Side.FOLLOWING);
  }

  /** Whether a call has a RANGE frame with an offset, and reaches no end of its partition. */
  static boolean suit(WindowCall call, List<SortKey> order) {
    return call.usesFrame()
        && !call.frame().rows()
        && ends(call).anyMatch(end -> end.offset() != null)
        && !order.getFirst().symbol().type().wide()
        && ends(call).allMatch(RangeCells::isNear);
  }

  private static boolean isNear(WindowCall.Bound end) {
    return end.side() == Side.CURRENT_ROW
        || (end.offset() instanceof Literal.Exact(_, var value) && value.bitLength() < MAX_BITS);
  }

  private static Stream<WindowCall.Bound> ends(WindowCall call) {
    return Stream.of(call.frame().start(), call.frame().end());
  }

  private long reach(Side side) {
    return window.calls().stream()
        .flatMap(RangeCells::ends)
        .filter(end -> end.side() == side)
        .mapToLong(end -> end.offset() instanceof Literal.Exact(_, var size) ? size.longValue() : 0)
        .max()
        .orElse(0);
  }

  /** Whether a partition's keys lie far enough apart to make several cells. */
  boolean helps(WindowPieces.Hot hot) {
    return span(hot) >= Math.scalb((double) MIN_CELLS, cellBits(hot));
  }

  /** A cell is about as wide as a piece, and at least as wide as a frame. */
  private int cellBits(WindowPieces.Hot hot) {
    double width = Math.max(span(hot) / hot.pieces(), (double) (down + up));
    return Math.clamp(Math.getExponent(width) + 1, 1, MAX_BITS + 1);
  }

  private static double span(WindowPieces.Hot hot) {
    var keys =
        hot.bounds().stream()
            .map(List::getFirst)
            .filter(Literal.Exact.class::isInstance)
            .mapToDouble(bound -> ((Literal.Exact) bound).value().doubleValue())
            .summaryStatistics();
    return Math.max(0, keys.getMax() - keys.getMin());
  }

  /** The window's rows, computed cell by cell from other rows with its input's columns. */
  Node over(Node input, List<WindowPieces.Hot> hot, Cutter cutter) {
    Ids ids = cutter.ids();
    int bits = hot.stream().mapToInt(this::cellBits).min().orElseThrow();
    long width = 1L << bits;
    Expr value = Call.of(Function.REINTERPRET, Type.BIGINT, key.symbol());
    Expr cell = apply(Function.SHIFT_RIGHT, value, bits);
    Expr place = apply(Function.BIT_AND, value, width - 1);
    Expr nearEnd = Exprs.test(Function.GREATER_EQUAL, place, Literal.of(Type.BIGINT, width - down));
    Expr nearStart = Exprs.test(Function.LESS, place, Literal.of(Type.BIGINT, up));
    List<List<Expr>> copies =
        Stream.of(
                List.of(cell, Exprs.TRUE, Exprs.TRUE),
                down == 0 ? List.<Expr>of() : copy(cell, 1, nearEnd),
                up == 0 ? List.<Expr>of() : copy(cell, -1, nearStart))
            .filter(added -> !added.isEmpty())
            .map(added -> Nodes.<Expr>concat(input.outputs(), added))
            .toList();
    Symbol itsCell = ids.symbol("cell", Type.BIGINT);
    Symbol own = ids.symbol("own", Type.BOOLEAN);
    Symbol needed = ids.symbol("needed", Type.BOOLEAN);
    List<Symbol> copied =
        Nodes.concat(
            input.outputs().stream().map(each -> ids.symbol(each.name(), each.type())).toList(),
            List.of(itsCell, own));
    Node expanded = new Node.Expand(input, Nodes.concat(copied, List.of(needed)), copies);
    Node rows =
        new Node.Project(
            new Node.Filter(expanded, List.of(needed), copied),
            Nodes.concat(input.outputs(), List.of(itsCell, own)),
            List.copyOf(copied));
    List<Symbol> partition = Nodes.concat(window.partition(), List.of(itsCell));
    Node.Window ofCells = new Node.Window(rows, partition, window.order(), window.calls());
    return new Node.Filter(
        new HotWindows(cutter, ofCells).exchange(Flow.spread(rows)),
        List.of(own),
        window.outputs());
  }

  private static List<Expr> copy(Expr cell, long step, Expr needed) {
    return List.of(apply(Function.ADD, cell, step), Exprs.FALSE, needed);
  }

  private static Expr apply(Function function, Expr left, long right) {
    return Call.of(function, Type.BIGINT, left, Literal.of(Type.BIGINT, right));
  }
}
