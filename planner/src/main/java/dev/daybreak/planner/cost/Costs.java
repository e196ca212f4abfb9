package dev.daybreak.planner.cost;

import dev.daybreak.plan.Call;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Node;
import dev.daybreak.plan.Nodes;
import dev.daybreak.plan.Symbol;
import dev.daybreak.plan.Type;
import dev.daybreak.plan.stage.Sink;
import java.util.List;

/** Estimates slot time. The rates are rough: they size splits and rank jobs. */
public final class Costs {
  public static final int UPLOAD_BYTES_PER_MICRO = 200;

  private static final double OPEN_NANOS_PER_FILE = 500_000;
  private static final double SCAN_NANOS_PER_VALUE = 5;
  private static final double MOVE_NANOS_PER_VALUE = 3;
  private static final double HASH_NANOS_PER_ROW = 15;
  private static final double SORT_NANOS_PER_ROW = 60;

  /** A guess, for a short function in Python. */
  private static final double FOREIGN_NANOS_PER_ROW = 2000;

  private static final double ENCODE_NANOS_PER_VALUE = 20;
  private static final double PAIR_NANOS = 3;

  /**
   * Of a kernel over Java's objects, such as a regular expression, or of a lambda over an array.
   */
  private static final double SLOW_CALL_NANOS = 100;

  private final Estimator estimator;

  public Costs(Estimator estimator) {
    this.estimator = estimator;
  }

  /** Of running the tree. */
  public double micros(Node node) {
    return (ownNanos(node) + callNanos(node)) / 1000
        + Nodes.inputs(node).stream().mapToDouble(this::micros).sum();
  }

  /** Of running the tree and writing its rows to a sink. */
  public double micros(Node node, Sink sink) {
    boolean encodes =
        sink instanceof Sink.Encode
            || sink instanceof Sink.Store
            || (sink instanceof Sink.Upload upload && !upload.encoded());
    return micros(node)
        + values(node) * (encodes ? ENCODE_NANOS_PER_VALUE : MOVE_NANOS_PER_VALUE) / 1000;
  }

  private double ownNanos(Node node) {
    return switch (node) {
      case Node.Scan n ->
          estimator.rowsRead(n)
                  * Math.max(
                      1, n.columns().stream().map(Symbol::type).mapToInt(Costs::valuesIn).sum())
                  * SCAN_NANOS_PER_VALUE
              + estimator.read(n).files() * OPEN_NANOS_PER_FILE;
      case Node.Read n -> values(n) * MOVE_NANOS_PER_VALUE;
      case Node.Aggregate n -> estimator.rows(n.input()) * HASH_NANOS_PER_ROW;
      case Node.TopPerGroup n -> estimator.rows(n.input()) * HASH_NANOS_PER_ROW;
      case Node.Sort n ->
          estimator.rows(n.input()) * HASH_NANOS_PER_ROW + estimator.rows(n) * SORT_NANOS_PER_ROW;
      case Node.WindowPiece n -> estimator.rows(n) * SORT_NANOS_PER_ROW;
      case Node.Foreign n -> estimator.rows(n) * n.calls().size() * FOREIGN_NANOS_PER_ROW;
      case Node.CutWindow n -> estimator.rows(n) * HASH_NANOS_PER_ROW;
      case Node.Window n -> estimator.rows(n) * SORT_NANOS_PER_ROW;
      case Node.Join n when n.keys().isEmpty() ->
          estimator.rows(n.left()) * estimator.rows(n.right()) * PAIR_NANOS;
      case Node.Join n ->
          (estimator.rows(n.left()) + estimator.rows(n.right())) * HASH_NANOS_PER_ROW + values(n);
      default -> values(node) / 2;
    };
  }

  /** Vectorised kernels cost too little to count. */
  private double callNanos(Node node) {
    return SLOW_CALL_NANOS
        * switch (node) {
          case Node.Scan n -> slowCalls(n.filters()) * estimator.rowsRead(n);
          case Node.Filter n -> slowCalls(n.conjuncts()) * estimator.rows(n.input());
          case Node.Project n -> slowCalls(n.exprs()) * estimator.rows(n);
          default -> 0;
        };
  }

  /**
   * Each part of a nested value is put together a row at a time, which costs as much as four flat
   * values.
   */
  private static int valuesIn(Type type) {
    return 1 + type.children().stream().mapToInt(child -> 3 + valuesIn(child.type())).sum();
  }

  private static int slowCalls(List<Expr> exprs) {
    int count = 0;
    for (Expr expr : exprs) {
      if (expr instanceof Call call) {
        count +=
            slowCalls(call.args())
                + switch (call.function()) {
                  case SPARK, TRY_SPARK, TRANSFORM, FILTER, REDUCE, SORT_WITH -> 1;
                  default -> 0;
                };
      }
    }
    return count;
  }

  private double values(Node node) {
    return estimator.rows(node) * (1 + node.outputs().size());
  }
}
