package dev.daybreak.planner.stage;

import dev.daybreak.plan.Node;
import dev.daybreak.plan.Node.Read.Buckets;
import dev.daybreak.plan.Nodes;
import dev.daybreak.plan.Symbol;
import dev.daybreak.plan.stage.Sink;
import dev.daybreak.plan.stage.Slice;
import dev.daybreak.plan.stage.Split;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Groups rows that lie by a key, but of which a few hot buckets were cut among several workers.
 * Only those pieces are combined and stored first. {@code GROUP BY k} then becomes this union,
 * whose branches are read side by side, so that its rows still lie by the key:
 *
 * <pre>
 * Union
 *   Aggregate by k [sum(v)]     of the exchange, but for its cut buckets
 *   Aggregate by k [sum(sum)]   of the combined pieces
 * </pre>
 */
final class CutBuckets {
  private final Cutter cutter;
  private final Node.Read read;
  private final List<Buckets> cut = new ArrayList<>();
  private final List<Buckets> uncut = new ArrayList<>();

  private CutBuckets(Cutter cutter, Node.Read read, Sink.Refine sink) {
    this.cutter = cutter;
    this.read = read;
    int next = 0;
    for (int split = 1; split < sink.starts().size(); split++) {
      int start = sink.starts().get(split);
      if (start >= next && start == sink.starts().get(split - 1)) {
        addUncut(next, start);
        next = sink.end(split);
        cut.add(new Buckets(start, next));
      }
    }
    addUncut(next, sink.buckets());
  }

  /** Null unless the rows all come from one exchange, of which some buckets are cut. */
  static @Nullable CutBuckets of(Cutter cutter, Node rows) {
    List<Node.Read> reads = Nodes.spreadReads(rows);
    if (reads.size() != 1
        || !reads.getFirst().except().isEmpty()
        || !(cutter.input(reads.getFirst()).sink() instanceof Sink.Refine sink)) {
      return null;
    }
    var buckets = new CutBuckets(cutter, reads.getFirst(), sink);
    return buckets.cut.isEmpty() || buckets.uncut.isEmpty() ? null : buckets;
  }

  /**
   * Cuts the stage that combines the pieces, and returns the union.
   *
   * @param inPlace the operator over the rows, as if no bucket were cut
   * @param combined its partial form over them
   * @param merging finishes what that gives
   * @param keys by which the rows lie
   */
  Node apart(Node inPlace, Node combined, Node.Unary merging, List<Symbol> keys) {
    Node merged = Nodes.withInput(merging, combinePieces(combined, keys).without(uncut));
    Node.Read others = cutter.again(read).without(cut);
    return new Node.Union(List.of(over(others, inPlace), merged), inPlace.outputs());
  }

  /**
   * The union, or an ordinary one if combining has left a bucket hot. {@link HotGroups} then
   * spreads that by the group's other keys.
   */
  static Node.Union unlessStillHot(Cutter cutter, Node.Union union) {
    Node merged = union.inputs().getLast();
    if (!Nodes.isParted(union) || !Nodes.spreadReads(union).stream().allMatch(cutter::isComplete)) {
      return union;
    }
    Node.Read pieces = Nodes.spreadReads(merged).getFirst();
    double hotRows = SplitLayout.hotRows(cutter, union);
    for (long rows : cutter.summary(pieces).bucketRows()) {
      if ((double) rows > hotRows) {
        Node all = over(pieces.without(List.of()), merged);
        return new Node.Union(List.of(union.inputs().getFirst(), all), union.outputs());
      }
    }
    return union;
  }

  /** Each split combines one piece where it lies, and keeps the result there. */
  private Node.Read combinePieces(Node combined, List<Symbol> keys) {
    List<Slice> pieces =
        cut.stream()
            .map(buckets -> cutter.slice(read, buckets.from(), buckets.to()))
            .flatMap(all -> Lanes.byProducer(all, cutter.input(read), Integer.MAX_VALUE).stream())
            .toList();
    int first = cut.getFirst().from();
    List<Integer> starts =
        pieces.stream().map(piece -> piece.fromBucket() == first ? 0 : piece.fromBucket()).toList();
    var sink = new Sink.Refine(keys, cutter.buckets(read).to(), starts);
    Node rows = over(read.without(uncut), combined);
    List<Slice> copies = cutter.copies(rows);
    long micros = 1 + (long) cutter.costs().micros(rows) / pieces.size();
    List<Split> splits =
        pieces.stream()
            .map(piece -> Nodes.concat(List.of(piece), copies))
            .map(slices -> new Split(List.of(), slices, 1, micros, null))
            .toList();
    Node.Read stored = cutter.cut(rows, sink, splits, 1, false);
    // A hot key adds rows to its bucket, and few groups.
    double share = cut.stream().mapToDouble(each -> each.to() - each.from()).sum() / sink.buckets();
    cutter.expect(stored, share * cutter.estimator().rows(combined));
    return stored;
  }

  private void addUncut(int from, int to) {
    if (from < to) {
      uncut.add(new Buckets(from, to));
    }
  }

  private static Node over(Node.Read leaf, Node rows) {
    return Nodes.rewrite(rows, each -> each instanceof Node.Read old && !old.whole() ? leaf : each);
  }
}
