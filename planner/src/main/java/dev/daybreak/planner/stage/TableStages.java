package dev.daybreak.planner.stage;

import static java.util.function.Predicate.not;

import dev.daybreak.engine.column.Columns;
import dev.daybreak.plan.ColumnPruning;
import dev.daybreak.plan.Node;
import dev.daybreak.plan.Nodes;
import dev.daybreak.plan.Query;
import dev.daybreak.plan.Select;
import dev.daybreak.plan.SortKey;
import dev.daybreak.plan.Symbol;
import dev.daybreak.plan.stage.Sink;
import dev.daybreak.plan.stage.Sink.ByPartition.Group;
import dev.daybreak.plan.stage.Split;
import dev.daybreak.plan.stage.StageSummary;
import dev.daybreak.plan.stage.Step;
import dev.daybreak.plan.table.KeyBucket;
import dev.daybreak.plan.table.TableOutput;
import dev.daybreak.planner.cost.Estimator;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The stages that write a job's rows as the files of a table. The rows are stored by the hash of
 * the table's keys, and counted. The counts give the {@link FileLayout}, and then each split sorts
 * one bucket and writes its files.
 *
 * <p>Rows that are spread by those keys already are stored in place, so that the scheduler puts
 * each writer beside its rows. Only rows of many partitions move again. Most loads are not stored
 * at all: see {@link InputOrder}.
 */
public final class TableStages {
  /** Buckets cannot be cut later, so there are enough for this many times the rows expected. */
  private static final int SPARE_BUCKETS = 4;

  /**
   * Splits are joined, to keep a bucket's rows in one run, only up to so many lanes of input. The
   * ragged end of a stage of longer ones costs more than moving its far fewer results.
   */
  private static final int MOST_LANES_JOINED = 32;

  /** Buckets come in powers of two, so a good guess may give twice the files. */
  private static final int MOST_FILES_PER_NEEDED = 2;

  private static final int MAX_FILES_PER_SPLIT = 1 << 17;

  private final Cutter cutter;
  private final Query query;
  private final TableOutput table;
  private final List<Symbol> keys;
  private final List<Symbol> partition;
  private final List<Symbol> wholeRow;
  private final int weight;

  /** Null unless the job takes rows out of files. */
  private final @Nullable Removals removals;

  /** The stored result of such a job, which every step keeps until the last. */
  private Node.@Nullable Read result;

  public TableStages(Query query, TableOutput table, Cutter cutter) {
    this.cutter = cutter;
    this.query = query;
    this.table = table;
    List<Symbol> columns = query.select().columns();
    keys = keysOf(query, table);
    partition = table.partition().stream().map(columns::get).toList();
    wholeRow = columns.stream().limit(table.columns().size()).distinct().toList();
    weight = FileLayout.weightOf(table.ownColumns());
    removals = table.removesRows() ? new Removals(query, table, cutter) : null;
  }

  static List<Symbol> keysOf(Query query, TableOutput table) {
    return table.keys().stream().map(query.select().columns()::get).distinct().toList();
  }

  /** A load's files follow its splits, so it must not read rows that other jobs have spread. */
  public static boolean isLoad(Query query, Estimator estimator) {
    return InputOrder.of(query, estimator) != null || ChosenRows.of(query, estimator) != null;
  }

  /** The next step, given what is left of the query. */
  public Step finish(Node rest) {
    if (removals != null) {
      return edit(rest, removals);
    }
    if ((ChosenRows.isSearch(rest) || !hasBeenStored(rest))
        && ChosenRows.of(query, cutter.estimator()) instanceof ChosenRows chosen) {
      return choose(chosen, rest);
    }
    // The query decides, since what is left of it may have come to look like a load.
    InputOrder load = InputOrder.of(query, cutter.estimator());
    return load == null || hasBeenStored(rest) ? add(rest) : load(load, rest);
  }

  private static boolean hasBeenStored(Node rest) {
    return !Nodes.find(rest, Node.Read.class).isEmpty();
  }

  private Step load(InputOrder load, Node rest) {
    Node rows = query.select().root();
    double micros = cutter.costs().micros(rows, sinkOf(List.of()));
    if (partition.isEmpty() && load.keepsEveryRow()) {
      return writeAsRead(rows, load.splits(micros));
    }
    StageSummary tried =
        cutter.aside(stage -> stage.sink().equals(trial()), () -> tryOut(load, rows));
    if (tried == null) {
      return cutter.step(rest);
    }
    List<Split> splits = load.splitsAfter(tried, weight, micros);
    if (!splits.isEmpty()) {
      return writeAsRead(rows, splits);
    }
    if (!(load.neighbours(tried, partition, weight) instanceof Sink by)) {
      return add(rest);
    }
    Sink sink = new Sink.Counted(by, partition);
    return cutter.step(
        cutter.cut(rows, sink, load.splits(cutter.costs().micros(rows, sink)), 1, false));
  }

  private Step choose(ChosenRows chosen, Node rest) {
    if (!ChosenRows.isSearch(rest)) {
      return cutter.step(chosen.search(cutter));
    }
    if (!(rest instanceof Node.Read winners)) {
      Flow flow = new Distributor(cutter).visit(rest);
      return cutter.step(flow.isWaiting() ? flow.node() : cutter.cut(flow, chosen.sinkOf(rest)));
    }
    if (!cutter.isComplete(winners)) {
      return cutter.step(rest);
    }
    if (chosen.hasTies(cutter, winners)) {
      return add(query.select().root());
    }
    Node rows = chosen.rows(cutter, winners);
    List<Split> splits =
        chosen.splits(cutter, winners, cutter.costs().micros(rows, sinkOf(List.of())));
    if (partition.isEmpty() && chosen.fillsFiles(cutter, winners, weight)) {
      return writeAsRead(rows, splits);
    }
    Sink byKeys = counted(keys, bucketsFor(cutter.summary(winners).rows()));
    return cutter.step(cutter.cut(rows, byKeys, splits, 1, false));
  }

  private Step writeAsRead(Node rows, List<Split> splits) {
    return upload(List.of(rows), splits, Collections.nCopies(splits.size(), KeyBucket.UNKNOWN));
  }

  private Sink trial() {
    return new Sink.Counted(new Sink.Sample(List.of(), 0), partition);
  }

  private Node.Read tryOut(InputOrder load, Node rows) {
    Node narrow = ColumnPruning.apply(rows, partition.stream().distinct().toList());
    return cutter.cut(narrow, trial(), load.splitsToTry(cutter.costs().micros(narrow)), 1, false);
  }

  private Step edit(Node rest, Removals removals) {
    Node.Read stored = removals.resultIn(rest);
    if (stored == null) {
      Flow flow = new Distributor(cutter).visit(rest);
      return cutter.step(
          flow.isWaiting()
              ? flow.node()
              : cutter.cut(
                  flow.with(Nodes.select(flow.node(), query.select().columns())), removals.sink()));
    }
    if (!cutter.isComplete(stored)) {
      return cutter.step(rest);
    }
    result = stored;
    for (Node.Read rows : Nodes.find(rest, Node.Read.class)) {
      if (rows.stage() != stored.stage()) {
        return add(rows);
      }
    }
    Node.Read rows = removals.storeRowsToWrite(stored, count -> counted(keys, bucketsFor(count)));
    return rows == null ? upload(List.of(), List.of(), List.of()) : step(rows);
  }

  private Step step(Node rows) {
    return cutter.step(
        result == null ? rows : new Node.Union(List.of(rows, result), rows.outputs()));
  }

  private Step add(Node rest) {
    Flow flow = new Distributor(cutter).visit(rest, keys.equals(wholeRow) ? List.of() : keys);
    if (flow.isWaiting()) {
      return step(flow.node());
    }
    if (flow.node() instanceof Node.Read read) {
      switch (cutter.input(read).sink()) {
        case Sink.Counted(Sink.Hash hash, _) -> {
          return layOut(read, hash.keys());
        }
        case Sink.Counted(Sink.Refine refine, _) -> {
          return layOut(read, refine.keys());
        }
        case Sink.Counted(Sink.ByPartition guess, _) -> {
          return hasHeld(guess, cutter.summary(read))
              ? write(read, guess)
              : storeAgain(read, counted(keys, bucketsFor(cutter.summary(read).rows())));
        }
        case Sink.ByPartition by -> {
          return write(read, by);
        }
        default -> {}
      }
    }
    double rows =
        Math.max(cutter.cautiousRows(flow.node()), (double) FileLayout.SMALL_BUCKET_ROWS / weight);
    int buckets = bucketsFor((long) (SPARE_BUCKETS * rows));
    boolean otherHash = Routing.isLoneNumber(Columns.types(keys)) && cutter.hashesReversibly();
    return cutter.step(
        flow.isSpreadBy(keys) && !otherHash
            ? storeInPlace(flow.node(), buckets)
            : cutter.cut(flow, counted(keys, buckets)));
  }

  /** Whether the groups that a trial gave have led to no long writer, and to few more files. */
  private boolean hasHeld(Sink.ByPartition guess, StageSummary counted) {
    FileLayout exact = FileLayout.of(counted, weight);
    long longest = Arrays.stream(counted.bucketRows()).max().orElse(0);
    return longest * weight <= FileLayout.mostRowsPerWriter(counted.rows() * weight)
        && exact.files(guess.groups()) <= MOST_FILES_PER_NEEDED * exact.files(exact.groups());
  }

  private int bucketsFor(long rows) {
    return FileLayout.bucketsFor((long) ((double) rows * weight));
  }

  private Sink counted(List<Symbol> by, int buckets) {
    return new Sink.Counted(new Sink.Hash(by, buckets), partition);
  }

  private Node storeInPlace(Node node, int leastBuckets) {
    double micros = cutter.costs().micros(node, counted(keys, leastBuckets));
    List<Split> splits =
        new SplitLayout(cutter, node, micros).inRanges(usual -> splitsFor(node, usual));
    int lanes = splits.stream().mapToInt(Split::lanes).sum();
    int buckets = Math.max(leastBuckets, lanes);
    List<Integer> starts = new ArrayList<>();
    for (int split = 0, lane = 0; split < splits.size(); lane += splits.get(split++).lanes()) {
      starts.add(lane * (buckets / lanes));
    }
    Sink sink = new Sink.Counted(new Sink.Refine(keys, buckets, starts), partition);
    return cutter.cut(node, sink, splits, 1, false);
  }

  /** No more than the table is likely to have buckets, if the pool can do with so few. */
  private int splitsFor(Node node, int usual) {
    int buckets = bucketsFor((long) cutter.estimator().rows(node));
    int enough =
        Math.max(Math.min(buckets, FileLayout.AMPLE_BUCKETS), 4 * cutter.pool().slots() - 1);
    double mostRows = (double) (MOST_LANES_JOINED * cutter.sizing().laneRows());
    double fewest = 2 * SplitLayout.inputRows(cutter, node) / mostRows;
    return Integer.highestOneBit((int) Math.min(usual + usual / 2, Math.max(enough, fewest)));
  }

  private Step layOut(Node.Read read, List<Symbol> by) {
    FileLayout layout = FileLayout.of(cutter.summary(read), weight);
    int count = layout.commonBuckets();
    if (count == 0) {
      return storeAgain(read, new Sink.ByPartition(partition, by, layout.groups(), null));
    }
    return count <= cutter.buckets(read).to()
        ? write(read, by, List.of(count))
        : storeAgain(read, counted(by, count));
  }

  /** Each split takes one run, so its rows stay on their worker until they are written. */
  private Step storeAgain(Node.Read read, Sink sink) {
    return step(cutter.cutByProducer(read, read, sink, Integer.MAX_VALUE));
  }

  private Step write(Node.Read read, Sink.ByPartition by) {
    return write(read, by.keys(), by.groups().stream().map(Group::buckets).toList());
  }

  /**
   * @param groups how many buckets each group of partitions has
   */
  private Step write(Node.Read read, List<Symbol> by, List<Integer> groups) {
    Select select = query.select();
    List<TableOutput.Column> columns = Nodes.pick(table.columns(), select.columns(), by);
    List<KeyBucket> buckets = new ArrayList<>();
    for (int count : groups) {
      IntStream.range(0, count).forEach(i -> buckets.add(KeyBucket.of(columns, i, count)));
    }
    Node sorted = new Node.Sort(read, order(read, by), 0, Node.Sort.NO_LIMIT);
    StageSummary summary = cutter.summary(read);
    double microsPerRow =
        cutter.costs().micros(sorted, sinkOf(buckets)) / (double) Math.max(1, summary.rows());
    List<Split> splits = new ArrayList<>();
    int stored = summary.bucketRows().length;
    for (int from = 0, width = stored / buckets.size(); from < stored; from += width) {
      long rows = Arrays.stream(summary.bucketRows(), from, from + width).sum();
      if (rows * weight > FileLayout.mostRowsPerWriter(summary.rows() * weight)
          && !by.equals(wholeRow)) {
        return storeAgain(read, counted(wholeRow, bucketsFor(summary.rows())));
      }
      splits.add(
          new Split(
              List.of(),
              List.of(cutter.slice(read, from, from + width)),
              1,
              1 + (long) (microsPerRow * (double) rows),
              null));
    }
    return upload(List.of(sorted), splits, buckets);
  }

  /** The last stage: any that writes sorted rows, with the splits that rewrite files after it. */
  private Step upload(List<Node> sorted, List<Split> writers, List<KeyBucket> ofWriters) {
    if (removals == null || result == null) {
      cutter.cut(sorted.getFirst(), sinkOf(ofWriters), writers, 1, false);
      return cutter.lastStep();
    }
    List<Split> splits = new ArrayList<>(writers);
    List<KeyBucket> buckets = new ArrayList<>(ofWriters);
    for (Removals.Rewrite rewrite : removals.rewrites(result)) {
      splits.add(rewrite.split());
      buckets.add(rewrite.bucket());
    }
    if (splits.isEmpty()) {
      splits.add(new Split(List.of(), List.of(), 1, 1, null));
      buckets.add(KeyBucket.UNKNOWN);
    }
    cutter.cut(
        new Node.Union(Nodes.concat(sorted, List.of(result)), result.outputs()),
        sinkOf(buckets),
        splits,
        1,
        false);
    return cutter.lastStep();
  }

  private Sink sinkOf(List<KeyBucket> buckets) {
    Select select = query.select();
    TableOutput told = table.edit() == null ? table : table.with(table.edit().forWorkers());
    var files = new Sink.DataFiles(told, MAX_FILES_PER_SPLIT, buckets);
    return new Sink.Upload(
        new Sink.Layout(
            query.format(), select.columns(), select.fields(), Sink.Layout.VERSION, files),
        false,
        null);
  }

  /** A key's rows lie together, since they often share other values, which then compress well. */
  private List<SortKey> order(Node.Read read, List<Symbol> by) {
    Select select = query.select();
    Map<Symbol, SortKey> order = new LinkedHashMap<>();
    Stream.of(
            table.partition().stream().map(select.columns()::get).map(SortKey::ascending),
            select.order().stream(),
            by.stream().filter(_ -> !by.equals(wholeRow)).map(SortKey::ascending))
        .flatMap(some -> some)
        .forEach(key -> order.putIfAbsent(key.symbol(), key));
    List<Symbol> others =
        select.columns().stream().filter(not(order::containsKey)).distinct().toList();
    // A sort breaks ties on its other columns by itself, and then reads only as many as it must.
    if (!others.equals(read.outputs().stream().filter(not(order::containsKey)).toList())) {
      others.forEach(column -> order.put(column, SortKey.ascending(column)));
    }
    return List.copyOf(order.values());
  }
}
