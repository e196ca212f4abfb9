package dev.daybreak.planner.stage;

import dev.daybreak.plan.JoinKind;
import dev.daybreak.plan.Node;
import dev.daybreak.plan.Nodes;
import dev.daybreak.plan.stage.Owners;
import dev.daybreak.plan.stage.Remainder;
import dev.daybreak.plan.stage.Sink;
import dev.daybreak.plan.stage.Slice;
import dev.daybreak.plan.stage.Split;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * The buckets of the stages that a pipeline reads side by side, grouped into lanes that fit a cache
 * and lanes into splits. Any scan beside them is of a table in buckets, and each of those is a lane
 * and a split. A hot lane is cut by producer, if the operators above one read allow it.
 */
final class Lanes {
  private static final double HOT_OVER_TARGET = 2;
  private static final double HOT_OVER_MEDIAN = 3;
  private static final double MAX_TARGETS_PER_RUN = 4;
  private static final int MIN_LANES_READ_APART = 8;

  private final Cutter cutter;
  private final List<Node.Read> reads;
  private final List<List<BucketedScans.Part>> scanned;
  private final Set<Node.Read> cuttable = new HashSet<>();

  /** The reads that get no slice of buckets that they leave out, as no operator would miss it. */
  private final Set<Integer> parted = new HashSet<>();

  private final double targetRows;
  private final int count;
  private final long[] rows;
  private final double hotRows;

  /**
   * The lanes at which the largest read goes on in another worker's run, or an owner's next split
   * starts.
   */
  private final BitSet seams = new BitSet();

  /** {@code rowWise} says whether the operators above the node treat each row by itself. */
  Lanes(Cutter cutter, Node node, boolean rowWise, double targetRows) {
    this.cutter = cutter;
    reads = Nodes.find(node, Node.Read.class).stream().filter(read -> !read.whole()).toList();
    if (rowWise) {
      findCuttable(node);
    }
    List<Node.Scan> scans = Nodes.find(node, Node.Scan.class);
    int buckets =
        IntStream.concat(
                reads.stream().mapToInt(this::buckets),
                scans.stream().mapToInt(cutter.bucketed()::count))
            .min()
            .orElseThrow();
    double total = reads.stream().mapToDouble(cutter.estimator()::rows).sum();
    double laneRows = Math.min(targetRows, (double) cutter.sizing().laneRows());
    Node.Read largest =
        reads.stream().max(Comparator.comparingDouble(cutter.estimator()::rows)).orElse(null);
    Sink.Refine gathered =
        largest != null && cutter.input(largest).sink() instanceof Sink.Refine sink ? sink : null;
    double weighed =
        reads.stream()
            .mapToDouble(read -> cutter.estimator().rows(read) * cutter.weight(read))
            .sum();
    double wanted = Math.max(2 * weighed / laneRows, gathered == null ? 1 : gathered.wideBuckets());
    Owners owners =
        largest != null
                && largest.only() == null
                && scans.isEmpty()
                && cutter.input(largest).sink() instanceof Sink.Hash hash
                && hash.buckets() == buckets
                && hash.owners() instanceof Owners found
                && OwnedExchanges.fills(found, total, cutter.sizing())
            ? found
            : null;
    // Ranges of an order, and some buckets of a stage, are only ever read alone, and their number
    // need not be a power of two.
    count =
        owners != null
                || !scans.isEmpty()
                || reads.getFirst().only() != null
                || Integer.bitCount(buckets) != 1
            ? buckets
            : Integer.highestOneBit((int) Math.clamp(wanted, 1, buckets));
    scanned = scans.stream().map(scan -> cutter.bucketed().inLanes(scan, count)).toList();
    if (largest != null && gathered != null) {
      Node.Read.Buckets range = cutter.buckets(largest);
      gathered.starts().stream()
          .filter(start -> range.from() <= start && start < range.to())
          .forEach(
              start -> seams.set((int) ((long) (start - range.from()) * count / buckets(largest))));
    }
    Nodes.find(node, Node.Union.class).stream()
        .filter(Nodes::isParted)
        .flatMap(union -> Nodes.find(union, Node.Read.class).stream())
        .forEach(this::part);
    if (reads.size() == 1 && scans.isEmpty()) {
      part(reads.getFirst());
    }
    if (owners != null) {
      seams.or(OwnedExchanges.seams(owners, total / targetRows, cutter.pool()));
    }
    // A run that is read where it lies is one split, if that is not far too much.
    this.targetRows =
        gathered == null && owners == null
            ? targetRows
            : Math.max(
                targetRows,
                Math.min(
                    2 * total / Math.max(1, seams.cardinality()),
                    MAX_TARGETS_PER_RUN * targetRows));
    rows =
        IntStream.range(0, count)
            .mapToLong(
                lane ->
                    reads.stream().mapToLong(read -> rows(read, lane)).sum()
                        + scanned.stream().mapToLong(parts -> parts.get(lane).rows()).sum())
            .toArray();
    double median =
        count == 1 ? 0 : (double) LongStream.of(rows).sorted().toArray()[(count - 1) / 2];
    hotRows = Math.max(HOT_OVER_TARGET * targetRows, HOT_OVER_MEDIAN * median);
  }

  private void part(Node.Read read) {
    parted.add(read.id());
    for (Node.Read.Buckets out :
        read.only() == null ? read.except() : List.<Node.Read.Buckets>of()) {
      seams.set((int) ((long) out.from() * count / buckets(read)));
    }
  }

  /** Whether an operator's output for some rows is right whichever other rows it is given. */
  static boolean isRowWise(Node.Unary node) {
    return switch (node) {
      case Node.Aggregate aggregate -> aggregate.partial();
      case Node.TopPerGroup top -> top.partial();
      case Node.Window _, Node.WindowPiece _ -> false;
      case Node.Foreign foreign -> foreign.keys().isEmpty();
      default -> true; // A sort in a spread stage only thins rows for a later one.
    };
  }

  /**
   * Whether it is a semi join of stored buckets under a step that makes repeats harmless. Either
   * side may then be cut, though a row that matches in several pieces comes from each.
   */
  static boolean gathersMatches(Node.Unary node) {
    return node instanceof Node.Aggregate aggregate
        && aggregate.partial()
        && aggregate.calls().isEmpty()
        && aggregate.input() instanceof Node.Join join
        && (join.kind() == JoinKind.SEMI || join.kind() == JoinKind.RIGHT_SEMI)
        && !join.residual().isEmpty()
        && isStoredInBuckets(join.left())
        && isStoredInBuckets(join.right());
  }

  private static boolean isStoredInBuckets(Node side) {
    return Flow.spread(side).stored() instanceof Node.Read read && !read.whole();
  }

  /** For each hot lane, the read that has most of its rows. */
  List<Node.Read> hotReads() {
    return IntStream.range(0, count)
        .filter(lane -> isHot(lane) && !reads.isEmpty())
        .mapToObj(lane -> heaviest(reads, lane))
        .toList();
  }

  /** The buckets of the first read that are in hot lanes of over so many rows, in order. */
  List<Node.Read.Buckets> hotBuckets(double leastRows) {
    if (reads.isEmpty()) {
      return List.of();
    }
    Node.Read read = reads.getFirst();
    return IntStream.range(0, count)
        .filter(lane -> isHot(lane) && (double) rows[lane] > leastRows)
        .mapToObj(lane -> new Node.Read.Buckets(start(read, lane), start(read, lane + 1)))
        .toList();
  }

  boolean mayCut(Node.Read read) {
    return cuttable.contains(read);
  }

  List<Share> shares() {
    List<Share> shares = new ArrayList<>();
    int lane = 0;
    while (lane < count) {
      int first = lane;
      long taken = rows[lane++];
      if (isCut(first)) {
        shares.addAll(cutByProducer(first));
        continue;
      }
      while (lane < count
          && scanned.isEmpty()
          && (double) taken + (double) rows[lane] / 2 < targetRows
          && !isHot(lane)
          && !isCut(lane)
          && !seams.get(lane)) {
        taken += rows[lane++];
      }
      shares.add(share(first, lane));
    }
    shares.removeIf(share -> share.slices().isEmpty() && share.parts().isEmpty());
    return shares;
  }

  /** So many shares of as many lanes each, unless some are hot or lie on their own workers. */
  List<Share> evenShares(int wanted) {
    if (!seams.isEmpty() || !scanned.isEmpty() || IntStream.range(0, count).anyMatch(this::isHot)) {
      return shares();
    }
    int width = Math.max(1, count / wanted);
    return IntStream.iterate(0, lane -> lane < count, lane -> lane + width)
        .mapToObj(lane -> share(lane, lane + width))
        .toList();
  }

  private Share share(int fromLane, int toLane) {
    double taken = (double) Arrays.stream(rows, fromLane, toLane).sum();
    return new Share(files(fromLane), slices(fromLane, toLane), toLane - fromLane, taken);
  }

  /** A slice in about so many pieces, each of which has some of its producers' rows. */
  static List<Slice> byProducer(Slice slice, Remainder.Input input, int wanted) {
    int ranges = Math.ceilDiv(slice.toSplit() - slice.fromSplit(), input.maxRange());
    int pieces = Math.clamp(wanted, 1, ranges);
    IntUnaryOperator start =
        piece ->
            Math.min(
                slice.toSplit(),
                slice.fromSplit() + (int) ((long) ranges * piece / pieces) * input.maxRange());
    return IntStream.range(0, pieces)
        .mapToObj(
            piece ->
                new Slice(
                    slice.read(),
                    slice.stage(),
                    slice.fromBucket(),
                    slice.toBucket(),
                    start.applyAsInt(piece),
                    start.applyAsInt(piece + 1),
                    false,
                    slice.bytes() / pieces))
        .toList();
  }

  /** Each share has some producers' rows of one read, and all rows of the others. */
  private List<Share> cutByProducer(int lane) {
    Node.Read hot = heaviest(reads.stream().filter(this::mayCut).toList(), lane);
    double cutRows = (double) rows(hot, lane);
    double copiedRows = (double) rows[lane] - cutRows;
    List<Slice> whole = slices(lane, lane + 1);
    List<Slice> pieces =
        byProducer(
            cutter.slice(hot, start(hot, lane), start(hot, lane + 1)),
            cutter.input(hot),
            (int) (cutRows / Math.max(liesApart(hot, lane) ? 1 : targetRows, copiedRows / 4)));
    return pieces.stream()
        .map(
            piece ->
                new Share(
                    files(lane),
                    whole.stream().map(slice -> slice.read() == hot.id() ? piece : slice).toList(),
                    1,
                    cutRows / pieces.size() + copiedRows))
        .toList();
  }

  private void findCuttable(Node node) {
    switch (node) {
      case Node.Read read when !read.whole() -> cuttable.add(read);
      case Node.Unary unary when gathersMatches(unary) ->
          cuttable.addAll(Nodes.find(unary, Node.Read.class));
      case Node.Unary unary when isRowWise(unary) -> findCuttable(unary.input());
      case Node.KeyFilter filter -> findCuttable(filter.input());
      case Node.Join join -> {
        if (join.kind().mayCopyRight()) {
          findCuttable(join.left());
        }
        if (join.kind().flipped().mayCopyRight()) {
          findCuttable(join.right());
        }
      }
      default -> {}
    }
  }

  private boolean isHot(int lane) {
    return (double) rows[lane] > hotRows;
  }

  private boolean isCut(int lane) {
    return cuttable.stream().anyMatch(read -> isHot(lane) || liesApart(read, lane));
  }

  /** Whether it is large and was gathered by several workers, each of which can read its own. */
  private boolean liesApart(Node.Read read, int lane) {
    int bucket = start(read, lane);
    return cutter.input(read).sink() instanceof Sink.Refine sink
        && rows(read, lane) > MIN_LANES_READ_APART * cutter.sizing().laneRows()
        && sink.firstSplitFrom(bucket + 1) - sink.firstSplitWith(bucket) > 1;
  }

  private Node.Read heaviest(List<Node.Read> among, int lane) {
    return Collections.max(among, Comparator.comparingLong(read -> rows(read, lane)));
  }

  private List<Split.TablePart> files(int lane) {
    return scanned.stream().map(parts -> parts.get(lane).files()).toList();
  }

  private List<Slice> slices(int fromLane, int toLane) {
    return reads.stream()
        .filter(
            read ->
                !parted.contains(read.id())
                    || !read.keptOf(start(read, fromLane), start(read, toLane)).isEmpty())
        .map(read -> cutter.slice(read, start(read, fromLane), start(read, toLane)))
        .toList();
  }

  private long rows(Node.Read read, int lane) {
    return read.total(cutter.summary(read).bucketRows(), start(read, lane), start(read, lane + 1));
  }

  /** The first of the read's buckets in a lane. */
  private int start(Node.Read read, int lane) {
    return cutter.buckets(read).from() + lane * (buckets(read) / count);
  }

  private int buckets(Node.Read read) {
    return cutter.buckets(read).to() - cutter.buckets(read).from();
  }
}
