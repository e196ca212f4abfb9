package dev.daybreak.planner.stage;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.summingDouble;

import dev.daybreak.engine.column.Batch;
import dev.daybreak.engine.column.Column;
import dev.daybreak.engine.expr.Constants;
import dev.daybreak.engine.hash.KeyHash;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.Node;
import dev.daybreak.plan.Nodes;
import dev.daybreak.plan.SortKey;
import dev.daybreak.plan.Symbol;
import dev.daybreak.plan.Type;
import dev.daybreak.plan.WindowPieces;
import dev.daybreak.plan.stage.Samples;
import dev.daybreak.plan.stage.Sink;
import dev.daybreak.plan.stage.Slice;
import dev.daybreak.plan.stage.StageSummary;
import dev.daybreak.plan.stage.StageSummary.Sample;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a hot partition from pinning a window. The window's exchange samples its rows, or, if they
 * need none, a stage samples the fullest buckets where they lie. A bucket in which that shows a hot
 * partition is moved in pieces that are cut by the order.
 */
final class HotWindows {
  /** A partition of fewer lanes than this is done sooner than another stage would be. */
  private static final int MIN_HOT_LANES = 8;

  private static final int SAMPLES_PER_SLOT = 128;
  private static final int SAMPLES_PER_SLOT_IF_HOT = 16;
  private static final int SAMPLES_PER_PIECE = 4;
  private static final int MAX_PIECES = 1024;

  /** Each may take stages of its own. */
  private static final int MAX_HOT_PARTITIONS = 128;

  /** A piece has at least this many rows of its own for each neighbour. */
  private static final int ROWS_PER_NEIGHBOUR = 4;

  /** Two passes, with their moves, take about this many times the work of one in place. */
  private static final double COST_OF_TWO_PASSES = 3;

  private final Cutter cutter;
  private final Node.Window window;
  private final WindowPasses passes;
  private final boolean canShare;
  private final List<SortKey> cutKeys;
  private final List<Symbol> sampled;

  HotWindows(Cutter cutter, Node.Window window) {
    this.cutter = cutter;
    this.window = window;
    passes = WindowPasses.of(window, cutter.ids());
    canShare = passes.canShare(cutter.ids());
    cutKeys =
        WindowPieces.cutKeys(
            window.order(), passes.first().calls(), window.input().outputs(), window.partition());
    sampled = Nodes.concat(window.partition(), cutKeys.stream().map(SortKey::symbol).toList());
  }

  /** The window over its input, moved by partition and, if it is large, sampled. */
  Node exchange(Flow input) {
    double rows = cutter.estimator().rows(input.node());
    Sink sink = cutter.sinkBy(window.partition(), input.node());
    if (rows >= minHotRows() && canShare) {
      int perTask = samplesPerTask(input, sink, SAMPLES_PER_SLOT);
      sink =
          sink instanceof Sink.Hash hash
              ? new Sink.Hash(hash.keys(), hash.buckets(), sampled, perTask)
              : new Sink.Single(sampled, perTask);
    }
    return Nodes.withInput(window, cutter.cut(input, sink));
  }

  private int samplesPerTask(Flow rows, Sink sink, int perSlot) {
    double lanes = cutter.estimator().rows(rows.node()) / (double) cutter.sizing().laneRows();
    double wanted = Math.max(perSlot * cutter.pool().slots(), SAMPLES_PER_PIECE * lanes);
    return Math.clamp(
        (int) Math.min(wanted, Samples.MAX_COUNT) / cutter.tasks(rows, sink), 8, 1024);
  }

  /**
   * The window over an input that waits for more stages, or null if no partition is hot. Of rows
   * that are stored, only the hot buckets move.
   */
  @Nullable Node apart(Flow input) {
    if (!canShare || input.isWaiting() || input.isPart() || !cutter.hasStagesToSpare()) {
      return null;
    }
    if (input.node() instanceof Node.Read read && isSampled(cutter.input(read).sink())) {
      return hotApart(read, read, cutter.summary(read).samples());
    }
    Node.Read read = input.filtered();
    List<Node.Read.Buckets> hot = read != null && read.only() != null ? List.of() : pinning(input);
    if (hot.isEmpty()) {
      return null;
    }
    if (read == null) {
      return exchange(input);
    }
    HotGroups groups = new HotGroups(cutter, input);
    if (!liesInPlace(read) || !input.isSpreadBy(window.partition())) {
      return groups.apart(window, read, hot, this::exchange);
    }
    StageSummary sample = cutter.sample(sampled, () -> sampleOf(groups.rowsOf(hot)));
    return sample == null
        ? Nodes.withInput(window, input.node())
        : hotApart(input.node(), read, sample.samples());
  }

  private Node.Read sampleOf(Flow rows) {
    // These rows are nearly all of hot partitions, so no samples are needed to find them.
    int perTask = samplesPerTask(rows, new Sink.Sample(sampled, 0), SAMPLES_PER_SLOT_IF_HOT);
    return cutter.cut(rows, new Sink.Sample(sampled, perTask));
  }

  private boolean isSampled(Sink sink) {
    return switch (sink) {
      case Sink.Hash hash ->
          hash.keys().equals(window.partition()) && hash.sampled().equals(sampled);
      case Sink.Single single -> window.partition().isEmpty() && single.sampled().equals(sampled);
      default -> false;
    };
  }

  /** The buckets that are far too full, if an earlier step has spread the rows by partition. */
  private List<Node.Read.Buckets> pinning(Flow input) {
    if (input.isSingle()
        || followsOwnKind(input.node())
        || !input.groups(window.partition())
        || cutter.estimator().rows(input.node()) < minHotRows()) {
      return List.of();
    }
    double leastRows = leastHotRows(input.node());
    return new Lanes(cutter, input.node(), false, leastRows / 2).hotBuckets(leastRows);
  }

  /** Whether a window over the same partitions has just found that none is worth sharing. */
  private boolean followsOwnKind(Node input) {
    return Flow.belowRowWise(input) instanceof Node.Window earlier
        && Set.copyOf(earlier.partition()).equals(Set.copyOf(window.partition()))
        && new HotWindows(cutter, earlier).canShare;
  }

  /** The rows are those of the read, through any filters and projections. */
  private @Nullable Node hotApart(Node rows, Node.Read read, List<Sample> samples) {
    int buckets = cutter.buckets(read).to();
    SortedMap<Integer, List<WindowPieces.Hot>> hot = hotByBucket(rows, read, samples);
    if (hot.isEmpty()) {
      return null;
    }
    List<Node> branches = new ArrayList<>();
    int next = 0;
    for (var entry : hot.entrySet()) {
      if (!cutter.hasStagesToSpare()) {
        break;
      }
      addCold(branches, rows, next, entry.getKey());
      next = entry.getKey() + 1;
      Node bucket = cutter.only(rows, entry.getKey(), next);
      if (entry.getValue().stream().anyMatch(each -> each.bounds().isEmpty())) {
        branches.add(new PeerGroups(cutter, window).over(bucket));
        continue;
      }
      Node first =
          passes.byCells()
              ? new RangeCells(passes.first()).over(bucket, entry.getValue(), cutter)
              : inPieces(bucket, entry.getValue());
      branches.add(Nodes.select(passes.finish(first), window.outputs()));
    }
    addCold(branches, rows, next, buckets);
    return new Node.Union(branches, window.outputs());
  }

  private double minHotRows() {
    return (double) MIN_HOT_LANES * (double) cutter.sizing().laneRows();
  }

  private double leastHotRows(Node input) {
    double rows = SplitLayout.hotRows(cutter, Nodes.withInput(window, input));
    // Rows that are read where they lie keep the whole pool busy, however large it is.
    if (Flow.spread(input).filtered() instanceof Node.Read read && liesInPlace(read)) {
      rows = Math.min(rows, cutter.estimator().rows(read) / Math.max(1, cutter.pool().slots()));
    }
    return Math.max(minHotRows() * (passes.second().isEmpty() ? 1 : COST_OF_TWO_PASSES), rows);
  }

  private boolean liesInPlace(Node.Read read) {
    return cutter.input(read).sink() instanceof Sink.Refine;
  }

  /** A partition has no bounds if it is for {@link PeerGroups}. */
  private SortedMap<Integer, List<WindowPieces.Hot>> hotByBucket(
      Node input, Node.Read read, List<Sample> all) {
    int width = window.partition().size();
    Map<List<Literal>, List<Sample>> byKey = new LinkedHashMap<>();
    for (Sample sample : all) {
      List<Literal> values = sample.values();
      // A sample that ends within the partition's columns does not say which it is of.
      if (values.size() > width) {
        byKey
            .computeIfAbsent(values.subList(0, width), _ -> new ArrayList<>())
            .add(new Sample(values.subList(width, values.size()), sample.weight()));
      }
    }
    double leastRows = Math.max(leastHotRows(input), aboveTheCrowd(byKey.values()));
    SortedMap<Integer, List<WindowPieces.Hot>> hot = new TreeMap<>();
    byKey.forEach(
        (key, samples) -> {
          double rows = rows(samples);
          if (rows < leastRows) {
            return;
          }
          int most = Math.clamp(samples.size() / SAMPLES_PER_PIECE, 1, MAX_PIECES);
          int bucket = bucket(key, cutter.buckets(read).to());
          int pieces = Math.clamp((long) rows / pieceRows(read, bucket), 1, most);
          boolean tied = PeerGroups.suit(window) && mostPeers(samples) >= leastRows;
          List<List<Literal>> bounds =
              tied ? List.of() : RangeBounds.choose(samples, cutKeys, pieces);
          WindowPieces.Hot cut = new WindowPieces.Hot(List.copyOf(key), bounds);
          if (tied
              || (passes.byCells()
                  ? new RangeCells(passes.first()).helps(cut)
                  : !bounds.isEmpty())) {
            hot.computeIfAbsent(bucket, _ -> new ArrayList<>()).add(cut);
          }
        });
    return hot;
  }

  /** Each sender gives a piece up to four times the reach in neighbours. */
  private long pieceRows(Node.Read read, int bucket) {
    Slice slice = cutter.slice(read, bucket, bucket + 1);
    int senders = Math.ceilDiv(slice.toSplit() - slice.fromSplit(), cutter.input(read).maxRange());
    long neighbours =
        passes.byCells() ? 0 : 4L * WindowPieces.reach(passes.first().calls()) * senders;
    return Math.max(cutter.sizing().laneRows(), ROWS_PER_NEIGHBOUR * neighbours);
  }

  /** Cutting a partition gains little unless it is twice as large as those that must stay whole. */
  private static double aboveTheCrowd(Collection<List<Sample>> partitions) {
    double[] rows = partitions.stream().mapToDouble(HotWindows::rows).sorted().toArray();
    return rows.length > MAX_HOT_PARTITIONS ? 2 * rows[rows.length - 1 - MAX_HOT_PARTITIONS] : 0;
  }

  private static double rows(List<Sample> samples) {
    return samples.stream().mapToDouble(Sample::weight).sum();
  }

  private static double mostPeers(List<Sample> samples) {
    return Collections.max(
        samples.stream()
            .collect(groupingBy(Sample::values, summingDouble(Sample::weight)))
            .values());
  }

  private int bucket(List<Literal> key, int buckets) {
    int[] bucket = new int[1];
    if (buckets > 1) {
      Column[] columns =
          key.stream().map(v -> Constants.column(v.type(), List.of(v))).toArray(Column[]::new);
      KeyHash hash =
          KeyHash.routing(IntStream.range(0, columns.length).toArray(), cutter.hashesReversibly());
      KeyHash.toBuckets(hash.hash(new Batch(1, columns)), 1, buckets, bucket);
    }
    return bucket[0];
  }

  private Node inPieces(Node bucket, List<WindowPieces.Hot> hot) {
    WindowPieces pieces = WindowPieces.of(passes.first(), cutter.ids());
    int hotPieces = hot.stream().mapToInt(WindowPieces.Hot::pieces).sum();
    List<List<Literal>> numbers =
        IntStream.rangeClosed(1, hotPieces)
            .mapToObj(piece -> List.of(Literal.of(Type.INTEGER, piece)))
            .toList();
    Node.Read moved =
        cutter.cut(
            Flow.spread(new Node.CutWindow(bucket, pieces, hot)),
            new Sink.Range(List.of(SortKey.ascending(pieces.piece())), numbers));
    // Naming the buckets makes each a lane of its own.
    return new Node.WindowPiece(cutter.only(moved, 0, hotPieces + 1), pieces, hotPieces);
  }

  private void addCold(List<Node> branches, Node rows, int from, int to) {
    if (from < to) {
      branches.add(Nodes.withInput(window, cutter.only(rows, from, to)));
    }
  }
}
