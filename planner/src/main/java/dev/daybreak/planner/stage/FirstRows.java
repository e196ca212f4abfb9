package dev.daybreak.planner.stage;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.daybreak.plan.Node;
import dev.daybreak.plan.Nodes;
import dev.daybreak.plan.SortKey;
import dev.daybreak.plan.stage.Sink;
import dev.daybreak.plan.stage.Split;
import dev.daybreak.plan.table.FilePiece;
import dev.daybreak.plan.table.RowPlace;
import dev.daybreak.storage.table.Splits;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Takes a table's first rows by their {@link RowPlace}, as for {@code show}, from the start of its
 * first file. The rest is read only if too few rows are found there.
 */
record FirstRows(Cutter cutter) {
  private static final int PIECE_ROWS = 50_000;

  /** Null if the limit has to read all of its input. */
  @Nullable Flow of(Node.Sort limit, long needed) {
    if (needed > PIECE_ROWS
        || cutter.isSmall(limit)
        || !(orderedScan(limit.input(), limit.order()) instanceof Node.Scan scan)
        || !(firstPiece(scan) instanceof FilePiece piece)) {
      return null;
    }
    var first = new Node.Sort(limit.input(), limit.order(), 0, needed);
    var part = new Split.TablePart(scan.id(), List.of(piece));
    var split =
        new Split(List.of(part), List.of(), 1, 1 + (long) cutter.sizing().minSplitMicros(), null);
    Sink sink = cutter.sinkBy(List.of(), 0);
    Node.Read read =
        cutter.asideRead(
            stage -> stage.columns().equals(first.outputs()) && stage.sink().equals(sink),
            () -> cutter.cut(first, sink, List.of(split), 1, false));
    if (!cutter.isComplete(read)) {
      return Flow.waiting(limit);
    }
    return cutter.summary(read).rows() < needed ? null : Flow.single(Nodes.withInput(limit, read));
  }

  private static Node.@Nullable Scan orderedScan(Node node, List<SortKey> order) {
    if (order.stream().anyMatch(SortKey::descending)
        || !order.stream()
            .map(key -> key.symbol().name())
            .toList()
            .equals(List.of(RowPlace.TURN, RowPlace.PLACE))) {
      return null;
    }
    Node below = node;
    while (below instanceof Node.Project || below instanceof Node.Filter) {
      below = ((Node.Unary) below).input();
    }
    return below instanceof Node.Scan scan ? scan : null;
  }

  private @Nullable FilePiece firstPiece(Node.Scan scan) {
    return Splits.cut(cutter.estimator().table(scan), scan, PIECE_ROWS).stream()
        .flatMap(cut -> cut.pieces().stream())
        .min(
            Comparator.comparing(
                    (FilePiece piece) -> RowPlace.turnOf(piece.file()).getBytes(UTF_8),
                    Arrays::compareUnsigned)
                .thenComparingLong(FilePiece::offset))
        .orElse(null);
  }
}
