package dev.daybreak.planner.stage;

import static java.util.function.Predicate.not;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.Ids;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.Node;
import dev.daybreak.plan.Nodes;
import dev.daybreak.plan.Query;
import dev.daybreak.plan.Symbol;
import dev.daybreak.plan.stage.PoolShape;
import dev.daybreak.plan.stage.Program;
import dev.daybreak.plan.stage.Remainder;
import dev.daybreak.plan.stage.Sharing;
import dev.daybreak.plan.stage.Sink;
import dev.daybreak.plan.stage.Slice;
import dev.daybreak.plan.stage.Split;
import dev.daybreak.plan.stage.Stage;
import dev.daybreak.plan.stage.StageSummary;
import dev.daybreak.plan.stage.Step;
import dev.daybreak.plan.table.PinnedTable;
import dev.daybreak.plan.table.TableSchema;
import dev.daybreak.planner.cost.Costs;
import dev.daybreak.planner.cost.Estimator;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The state of one step: what is known of earlier stages, and the new ones cut so far. */
public final class Cutter {
  private static final int MAX_STAGES = 2000;
  private static final int MAX_TRUSTED_REDUCTION = 64;

  private static final int ORDINARY_ROW_BYTES = 64;
  private static final int MAX_ROW_WEIGHT = 4;

  /** More would leave blocks too short for their text to compress well. */
  private static final int MAX_BUCKETS_FOR_WIDTH = 1 << 10;

  /** So that a hot bucket can be read by this many consumers. */
  private static final int MIN_RANGES = 32;

  /** On a large pool, a key with 1% of the rows needs more. */
  private static final int SLOTS_PER_RANGE = 8;

  private final Query query;
  private final Map<String, PinnedTable> stored;
  private final Map<Integer, StageSummary> complete;
  private final PoolShape pool;
  private final Sizing sizing;
  private final Ids ids;
  private final Estimator estimator;
  private final Costs costs;
  private final Map<Integer, Remainder.Input> inputs = new TreeMap<>();
  private final List<Stage> stages = new ArrayList<>();
  private final Set<Remainder.Input> awaited = new LinkedHashSet<>();
  private final EarlySamples earlySamples;
  private final BucketedScans bucketed;
  private Sharing sharing;
  private int nextStage;

  public Cutter(
      Query query,
      Remainder remainder,
      Map<Integer, StageSummary> complete,
      PoolShape pool,
      Sizing sizing) {
    this.query = query;
    this.complete = complete;
    this.pool = pool;
    this.sizing = sizing;
    ids = new Ids(remainder.nextId());
    nextStage = remainder.nextStage();
    stored = remainder.stored();
    Map<String, PinnedTable> tables = new TreeMap<>(query.tables());
    tables.putAll(stored);
    estimator = new Estimator(tables, remainder.node());
    costs = new Costs(estimator);
    for (Remainder.Input input : remainder.inputs()) {
      StageSummary summary = complete.get(input.stage());
      remember(summary == null ? input : input.withRows((double) summary.rows()));
      if (summary != null) {
        estimator.learn(input.stage(), summary);
      }
    }
    sharing = remainder.shared();
    sharing.stages().forEach((stage, source) -> estimator.learn(stage, source.rows()));
    earlySamples = new EarlySamples(this, OutputStages.order(query), remainder.node());
    bucketed = new BucketedScans(this, remainder.node());
  }

  Query query() {
    return query;
  }

  public Estimator estimator() {
    return estimator;
  }

  public Ids ids() {
    return ids;
  }

  Costs costs() {
    return costs;
  }

  PoolShape pool() {
    return pool;
  }

  Sizing sizing() {
    return sizing;
  }

  EarlySamples earlySamples() {
    return earlySamples;
  }

  BucketedScans bucketed() {
    return bucketed;
  }

  Sharing sharing() {
    return sharing;
  }

  /** Makes a stage of a shared exchange. */
  Node.Read cutShared(
      Node node, Sink sink, List<Split> splits, int maxRange, Sharing.Source source) {
    Node.Read read = addStage(node, sink, splits, maxRange, true);
    Map<Integer, Sharing.Source> shared = new TreeMap<>(sharing.stages());
    shared.put(read.stage(), source);
    sharing = new Sharing(sharing.uses(), List.of(), shared);
    estimator.learn(read.stage(), source.rows());
    return read;
  }

  Remainder.Input input(Node.Read read) {
    return Objects.requireNonNull(inputs.get(read.stage()));
  }

  boolean isComplete(Node.Read read) {
    return complete.containsKey(read.stage());
  }

  StageSummary summary(Node.Read read) {
    return Objects.requireNonNull(complete.get(read.stage()));
  }

  /** Whether stages that only spread work may be added, with room for those that they lead to. */
  boolean hasStagesToSpare() {
    return nextStage < MAX_STAGES / 4;
  }

  /** Whether the subtree is too little work to share among splits. */
  boolean isSmall(Node node) {
    return costs.micros(node) <= sizing.minSplitMicros();
  }

  /** Everything that a stage wrote to a range of its buckets. */
  Slice slice(Node.Read read, int fromBucket, int toBucket) {
    long bytes = Arrays.stream(summary(read).bucketBytes(), fromBucket, toBucket).sum();
    Sink by = Sink.uncounted(input(read).sink());
    Sink.Refine refine = by instanceof Sink.Refine sink ? sink : null;
    return new Slice(
        read.id(),
        read.stage(),
        fromBucket,
        toBucket,
        refine == null ? 0 : refine.firstSplitWith(fromBucket),
        refine == null ? input(read).splits() : refine.firstSplitFrom(toBucket),
        read.whole(),
        bytes);
  }

  Slice slice(Node.Read read) {
    return slice(read, buckets(read).from(), buckets(read).to());
  }

  /** What every split of the subtree reads whole. */
  List<Slice> copies(Node node) {
    return Nodes.find(node, Node.Read.class).stream()
        .filter(Node.Read::whole)
        .map(this::slice)
        .toList();
  }

  Node.Read.Buckets buckets(Node.Read read) {
    return Objects.requireNonNullElse(
        read.only(), new Node.Read.Buckets(0, input(read).sink().buckets()));
  }

  /** A sink that brings the node's rows with equal keys together. */
  Sink sinkBy(List<Symbol> keys, Node node) {
    return sinkBy(keys, weighedRows(node));
  }

  /**
   * The rows to provide for. Buckets cannot be cut later, so a guess that a filter leaves little of
   * a huge input must not leave the next stage with fewer buckets than the pool has slots.
   */
  double cautiousRows(Node node) {
    double floor =
        Math.min(
            SplitLayout.inputRows(this, node) / MAX_TRUSTED_REDUCTION,
            (double) pool.slots() * (double) sizing.laneRows());
    return Math.max(estimator.rows(node), floor);
  }

  /** As {@link #cautiousRows}, but more if they are wide, so that their lanes fit a cache too. */
  double weighedRows(Node node) {
    double rows = cautiousRows(node);
    double most = (double) MAX_BUCKETS_FOR_WIDTH * (double) sizing.laneRows();
    return Math.max(rows, Math.min(rows * weight(node), most));
  }

  /** How many ordinary rows take as much of a cache as one of the node's. */
  int weight(Node node) {
    long rowBytes = (long) (estimator.bytes(node) / estimator.rows(node));
    return Math.clamp(rowBytes / ORDINARY_ROW_BYTES, 1, MAX_ROW_WEIGHT);
  }

  /** As {@link #sinkBy(List, Node)}, in buckets sized for so many rows. */
  Sink sinkBy(List<Symbol> keys, double rows) {
    if (keys.isEmpty()) {
      return new Sink.Single(List.of(), 0);
    }
    return new Sink.Hash(
        keys, Math.max(BucketCounts.of(rows, pool, sizing), bucketed.mostBuckets()));
  }

  /** The rows to size buckets for, if they are to be read beside the shared exchanges in a tree. */
  double rowsBesideShared(Node node) {
    return Nodes.find(node, Node.Read.class).stream()
        .filter(read -> sharing.stages().containsKey(read.stage()))
        .mapToDouble(
            read ->
                (double) sizing.laneRows()
                    * (input(read).sink() instanceof Sink.Refine refine
                        ? refine.wideBuckets()
                        : input(read).sink().buckets()))
        .reduce(0, Math::max);
  }

  /** How many splits the flow would have as a stage. */
  int splits(Flow flow, Sink sink) {
    double micros = costs.micros(flow.node(), sink);
    return new SplitLayout(this, flow.node(), micros).splits(flow.isSingle()).size();
  }

  /** The fewest tasks that the flow would take as a stage. */
  int tasks(Flow flow, Sink sink) {
    int splits = splits(flow, sink);
    return Math.ceilDiv(splits, maxRange(splits, costs.micros(flow.node(), sink)));
  }

  /** Makes the flow a stage, and returns the read that takes its place. */
  Node.Read cut(Flow flow, Sink sink) {
    return cut(flow, sink, false);
  }

  Node.Read cut(Flow flow, Sink sink, boolean shared) {
    double micros = costs.micros(flow.node(), sink);
    List<Split> splits = new SplitLayout(this, flow.node(), micros).splits(flow.isSingle());
    WorkerShares shares =
        flow.isSingle() ? null : WorkerShares.of(this, flow.node(), sink, micros, splits.size());
    int tasks = shares == null ? splits.size() : pool.workers();
    // The rows of a table have no order.
    Sink sampling =
        shared || query.output() != null ? sink : earlySamples.addTo(sink, flow.node(), tasks);
    return shares == null
        ? cut(flow.node(), sampling, splits, maxRange(splits.size(), micros), shared)
        : cut(flow.node(), sampling, shares.splits(), shares.maxRange(), shared);
  }

  boolean hashesReversibly() {
    return Routing.isReversible(query, this);
  }

  Node.Read cut(Node node, Sink sink, List<Split> splits, int maxRange, boolean shared) {
    Sink routed = hashesReversibly() ? Routing.reversible(sink) : sink;
    return addStage(node, routed, splits, maxRange, shared);
  }

  private Node.Read addStage(
      Node node, Sink sink, List<Split> splits, int maxRange, boolean shared) {
    Routing.requireOneHash(sink, inputs.values());
    Map<String, TableSchema> tables = new TreeMap<>();
    Nodes.find(node, Node.Scan.class)
        .forEach(scan -> tables.put(scan.table(), estimator.table(scan).schema()));
    Program program = new Program(node, sink, tables);
    if (nextStage == MAX_STAGES) {
      throw new JobException(
          ErrorCode.LIMIT_EXCEEDED,
          "The query needs more than %d stages. Split it into several jobs.".formatted(MAX_STAGES));
    }
    int id = nextStage++;

    boolean stores = !(Sink.uncounted(sink) instanceof Sink.Sample || sink instanceof Sink.Store);
    long bytes = stores ? storedBytes(node) : 0;
    stages.add(new Stage(id, Labels.of(program), program, splits, maxRange, bytes));
    remember(
        new Remainder.Input(
            id,
            node.outputs(),
            sink,
            splits.size(),
            maxRange,
            stores ? estimator.rows(node) : 0,
            estimator.beliefs(node),
            shared));
    return new Node.Read(ids.fresh(), id, false, node.outputs());
  }

  /**
   * Makes a stage of a flow that {@link Flow#readsAllBuckets}, and is hashed on these keys. Each
   * split writes just the buckets that it read, so the next stage runs beside its rows.
   */
  Node.Read cutInPlace(Flow flow, List<Symbol> keys) {
    Sink byHash = sinkBy(keys, flow.node());
    List<Split> splits =
        new SplitLayout(this, flow.node(), costs.micros(flow.node(), byHash)).splits(false);
    List<Slice> read =
        splits.stream()
            .map(split -> split.slices().stream().filter(not(Slice::whole)).toList().getFirst())
            .toList();
    int before = Objects.requireNonNull(inputs.get(read.getFirst().stage())).sink().buckets();
    var asRead = new Sink.Refine(keys, before, read.stream().map(Slice::fromBucket).toList());
    int buckets = Math.max(byHash.buckets(), asRead.wideBuckets());
    List<Integer> starts = asRead.starts().stream().map(start -> start * buckets / before).toList();
    return cut(flow.node(), new Sink.Refine(keys, buckets, starts), splits, 1, false);
  }

  /** Makes a stage of a subtree of one read, in up to so many splits of some producers each. */
  Node.Read cutByProducer(Node rows, Node.Read read, Sink sink, int count) {
    List<Slice> pieces = Lanes.byProducer(slice(read), input(read), count);
    long micros = 1 + (long) costs.micros(rows, sink) / pieces.size();
    List<Split> splits =
        pieces.stream()
            .map(piece -> new Split(List.of(), List.of(piece), 1, micros, null))
            .toList();
    return cut(rows, sink, splits, 1, false);
  }

  /** As {@link #aside}, of a stage that only samples these columns. */
  @Nullable StageSummary sample(List<Symbol> sampled, Supplier<Node.Read> cut) {
    return aside(each -> each.sink() instanceof Sink.Sample(var of, _) && of.equals(sampled), cut);
  }

  /**
   * The summary of a stage that only informs the stager, or null while it has yet to end. The first
   * call cuts that stage. No leaf reads it, so it is kept for as long as each step asks.
   */
  @Nullable StageSummary aside(Predicate<Remainder.Input> isIt, Supplier<Node.Read> cut) {
    return complete.get(keep(isIt, cut).stage());
  }

  /** A read of such a stage, for one whose rows may turn out to be of use. */
  Node.Read asideRead(Predicate<Remainder.Input> isIt, Supplier<Node.Read> cut) {
    Remainder.Input stage = keep(isIt, cut);
    return new Node.Read(ids.fresh(), stage.stage(), false, stage.columns());
  }

  private Remainder.Input keep(Predicate<Remainder.Input> isIt, Supplier<Node.Read> cut) {
    Optional<Remainder.Input> earlier = inputs.values().stream().filter(isIt).findFirst();
    Remainder.Input stage = earlier.isPresent() ? earlier.get() : input(cut.get());
    awaited.add(stage);
    return stage;
  }

  /** Another leaf that reads the same stage. */
  Node.Read again(Node.Read read) {
    return new Node.Read(
        ids.fresh(), read.stage(), false, read.outputs(), read.only(), read.except());
  }

  /** A subtree of one read, over another leaf that reads only some of that stage's buckets. */
  Node only(Node rows, int fromBucket, int toBucket) {
    var buckets = new Node.Read.Buckets(fromBucket, toBucket);
    return Nodes.rewrite(
        rows,
        each ->
            each instanceof Node.Read read
                ? new Node.Read(
                    ids.fresh(), read.stage(), false, read.outputs(), buckets, read.except())
                : each);
  }

  /** The subtree over other leaves that read the same stages. */
  Node readAgain(Node rows) {
    return Nodes.rewrite(rows, each -> each instanceof Node.Read read ? again(read) : each);
  }

  /** The stages cut so far, with this much of the query still to come. */
  Step step(Node rest) {
    List<Remainder.Input> needed =
        Stream.concat(awaited.stream(), ReadOrder.of(rest).reads().stream().map(this::input))
            .distinct()
            .toList();
    Sink output = new Sink.Encode(OutputStages.layout(query));
    return new Step(
        List.copyOf(stages),
        new Remainder(
            rest,
            needed,
            (long) costs.micros(rest, output),
            nextStage,
            ids.next(),
            sharing.uses().isEmpty()
                ? null
                : new Sharing(sharing.uses(), List.of(), sharing.stages()),
            storedBytes(rest),
            StoringStages.scannedBy(rest, stored)));
  }

  Step lastStep() {
    return new Step(List.copyOf(stages), null);
  }

  /** Runs and outputs hold narrowed columns, about half their size in memory. */
  private long storedBytes(Node node) {
    return (long) estimator.bytes(node) / 2;
  }

  /** Corrects the estimate of a stage that has just been cut. */
  void expect(Node.Read read, double rows) {
    remember(input(read).withRows(rows));
  }

  private void remember(Remainder.Input input) {
    inputs.put(input.stage(), input);
    estimator.learn(input);
  }

  int maxRange(int splits, double micros) {
    double rangeMicros =
        Math.clamp(
            micros / Math.max(MIN_RANGES, pool.slots() / SLOTS_PER_RANGE),
            sizing.minRangeMicros(),
            sizing.maxRangeMicros());
    return Integer.highestOneBit(
        (int) Math.clamp(rangeMicros * splits / Math.max(1, micros), 1, 2 * splits - 1));
  }
}
