package dev.daybreak.planner.stage;

import dev.daybreak.plan.Field;
import dev.daybreak.plan.Node;
import dev.daybreak.plan.Nodes;
import dev.daybreak.plan.Symbol;
import dev.daybreak.plan.stage.Replica;
import dev.daybreak.plan.stage.SharedExchange;
import dev.daybreak.plan.stage.Sharing;
import dev.daybreak.plan.stage.Sink;
import dev.daybreak.plan.stage.Slice;
import dev.daybreak.plan.stage.Split;
import dev.daybreak.plan.stage.TableUse;
import dev.daybreak.plan.table.PinnedTable;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;

/**
 * Cuts the two stages of a shared exchange. The first scans the whole table into wide buckets. The
 * second gathers each worker's share of those, and cuts it into lanes. Jobs then read it in place,
 * each through its own filter.
 *
 * <p>Both stages depend on the table and the exchange alone, never on the job or the present pool,
 * or they would not be equal in every job. A job only chooses which replica of a small table it
 * reads.
 */
public final class SharedStages {
  /** With this many, the fullest worker's share is at most a quarter above the mean. */
  private static final int BUCKETS_PER_WORKER = 4;

  private static final int MIN_LANES_PER_WORKER = 4;
  private static final int MIN_LANES_PER_SCAN = 2;
  private static final int LANES_PER_SCAN = 8;
  private static final int MIN_LANES_PER_GATHER = 16;
  private static final int LANES_PER_GATHER = 48;
  private static final int MAX_LANES_PER_BUCKET = 128;
  private static final int MAX_BUCKETS_PER_LANE = 16;

  /** A bucket is cut among gatherers once it has this many slots' shares of the rows. */
  private static final int HOT_SHARES = 2;

  /**
   * A table of which each worker would hold more lanes is too dear to gather twice. The limit grows
   * with the pool, as the requests of the table's readers do: journal/uneven-load.md.
   */
  private static final int REPLICA_LANES_ON_SMALL_POOL = 16;

  private static final int REPLICA_LANES_ON_LARGE_POOL = 48;
  private static final int WORKERS_PER_REPLICA_LANE = 14;

  /**
   * Each replica moves the whole table again while all readers wait, which a few do not repay. With
   * 1 in the system property they get one each, as a figure to compare with:
   * journal/elastic-crews.md.
   */
  private static final int READERS_PER_REPLICA =
      Integer.getInteger("daybreak.readersPerReplica", 4);

  /** What a job is taken to spend on a row in the stage that reads it. */
  private static final double READER_MICROS_PER_ROW = 0.05;

  private final Cutter cutter;
  private final long laneRows;
  private final Map<String, Integer> turns;

  public SharedStages(Cutter cutter) {
    this.cutter = cutter;
    laneRows = cutter.sizing().laneRows();
    turns = Objects.requireNonNullElse(cutter.sharing().turns(), Map.of());
  }

  /** The tree after every cut of a shared stage that can be made now. */
  public Node advance(Node root) {
    Sharing sharing = cutter.sharing();
    if (!sharing.stages().isEmpty()) {
      return Nodes.rewrite(
          root, node -> node instanceof Node.Read read && isScattered(read) ? gather(read) : node);
    }
    if (sharing.offered().isEmpty()) {
      return root;
    }
    Map<Integer, TableUse> uses = TableUses.of(root, cutter.estimator(), cutter.sizing());
    return Nodes.rewrite(
        root,
        node ->
            node instanceof Node.Scan scan && uses.get(scan.id()) instanceof TableUse use
                ? best(sharing.offered(), use).map(exchange -> through(exchange, scan)).orElse(scan)
                : node);
  }

  /** Whether one key has so many of the rows that its readers should not keep them together. */
  static boolean isSkewed(Sink.Refine sink) {
    return sink.starts().stream().distinct().count() < sink.starts().size();
  }

  private static Optional<SharedExchange> best(List<SharedExchange> offered, TableUse use) {
    return offered.stream()
        .filter(exchange -> exchange.serves(use))
        .max(Comparator.comparing(exchange -> use.keys().contains(exchange.key())));
  }

  private boolean isScattered(Node.Read read) {
    return cutter.sharing().stages().containsKey(read.stage())
        && cutter.input(read).sink() instanceof Sink.Hash
        && cutter.isComplete(read);
  }

  private Node through(SharedExchange exchange, Node.Scan scan) {
    PinnedTable table = cutter.estimator().table(scan);

    Map<String, Symbol> used =
        scan.columns().stream().collect(Collectors.toMap(Symbol::name, column -> column));
    List<Symbol> own = new ArrayList<>();
    for (Field field : table.schema().columns()) {
      if (exchange.columns().contains(field.name())) {

        own.add(
            used.get(field.name()) instanceof Symbol column
                // Other jobs may use the fields of a struct that this one does not.
                ? new Symbol(
                    column.id(),
                    column.name(),
                    column.type().nested() ? field.type() : column.type())
                : cutter.ids().symbol(field.name(), field.type()));
      }
    }

    Node.Scan rows = new Node.Scan(scan.id(), scan.table(), own, List.of(), own);
    int buckets =
        buckets(
            Math.max(
                (long) BUCKETS_PER_WORKER * workers(exchange, table),
                table.rows() / (laneRows * MAX_LANES_PER_BUCKET)));
    var byKey = new Sink.Hash(keyAmong(own, exchange), buckets);
    Sink sink =
        replicaFor(exchange, table).count() == 1
            ? OwnedExchanges.among(workers(exchange, table), byKey)
            : byKey;
    double micros = cutter.costs().micros(rows, sink);
    // A small table is served sooner by more holders.
    long splitRows =
        Math.clamp(
            table.rows() / Math.max(1, exchange.pool().workers()),
            laneRows * MIN_LANES_PER_SCAN,
            laneRows * LANES_PER_SCAN);
    List<Split> splits = new SplitLayout(cutter, rows, micros).splitsOf((double) splitRows);
    Node.Read read =
        cutter.cutShared(
            rows,
            sink,
            splits,
            cutter.maxRange(splits.size(), micros),
            new Sharing.Source(exchange, rows));
    return Nodes.select(Nodes.filter(read, scan.filters()), scan.outputs());
  }

  private Node gather(Node.Read scattered) {
    Sharing.Source source =
        Objects.requireNonNull(cutter.sharing().stages().get(scattered.stage()));
    Node.Scan rows = source.rows();
    SharedExchange exchange = source.exchange();
    long[] bucketRows = cutter.summary(scattered).bucketRows();
    long total = cutter.summary(scattered).rows();
    // A join has no more splits than its coarser side has buckets, however large the other is.
    long forJoins = Math.min(exchange.pool().slots(), total * MAX_BUCKETS_PER_LANE / laneRows);
    int buckets = Math.max(bucketRows.length, buckets(Math.max(total / laneRows, forJoins)));
    Replica replica = besideLarger(replicaFor(exchange, cutter.estimator().table(rows)), rows);
    long hotRows =
        Math.max(
            laneRows * LANES_PER_SCAN, HOT_SHARES * total / Math.max(1, exchange.pool().slots()));
    hotRows = Math.max(hotRows, HOT_SHARES * total / bucketRows.length);
    // Every job waits for this stage, so a long share is cut among its worker's slots.
    long mostRows =
        Math.clamp(
            total / Math.max(1, exchange.pool().slots()) + total / bucketRows.length / 2,
            laneRows * MIN_LANES_PER_GATHER / cutter.weight(rows),
            laneRows * LANES_PER_GATHER);
    double microsPerRow =
        cutter.costs().micros(scattered, new Sink.Single(List.of(), 0))
            / (double) Math.max(1, total);
    List<Split> splits = new ArrayList<>();
    List<Integer> starts = new ArrayList<>();
    for (int from = 0, to; from < bucketRows.length; from = to) {
      long taken = bucketRows[from];
      for (to = from + 1;
          to < bucketRows.length
              && replica.owner(to, to + 1, bucketRows.length)
                  == replica.owner(from, from + 1, bucketRows.length)
              && Math.max(bucketRows[from], bucketRows[to]) <= hotRows
              && taken + bucketRows[to] <= mostRows;
          to++) {
        taken += bucketRows[to];
      }
      int pieces = bucketRows[from] > hotRows ? (int) Math.ceilDiv(HOT_SHARES * taken, hotRows) : 1;
      List<Slice> slices =
          Lanes.byProducer(cutter.slice(scattered, from, to), cutter.input(scattered), pieces);
      for (Slice slice : slices) {
        splits.add(
            new Split(
                List.of(),
                List.of(slice),
                1,
                1 + (long) (microsPerRow * (double) taken / slices.size()),
                null));
        starts.add(from * (buckets / bucketRows.length));
      }
    }
    Sink sink =
        new Sink.Refine(
            keyAmong(rows.columns(), exchange),
            buckets,
            starts,
            replica.count() == 1 ? null : replica);
    Node.Read gathered = cutter.cutShared(scattered, sink, splits, 1, source);
    return gathered;
  }

  /**
   * Readers run where the rows lie. Were a small table spread over half of a large pool, so would
   * each of them be, and its exchanges would be mostly requests. Such a table is gathered several
   * times, each on no more workers than a reader has work for. Readers take the replicas in turn.
   */
  private Replica replicaFor(SharedExchange exchange, PinnedTable table) {
    int workers = workers(exchange, table);
    double readerMicros = READER_MICROS_PER_ROW * (double) table.rows();
    int mostLanes =
        Math.clamp(
            workers / WORKERS_PER_REPLICA_LANE,
            REPLICA_LANES_ON_SMALL_POOL,
            REPLICA_LANES_ON_LARGE_POOL);
    long fewest =
        Math.max(
            Math.max(cutter.sizing().minReplicaOwners(), table.rows() / (laneRows * mostLanes)),
            cutter.sizing().partOf(exchange.pool(), readerMicros).workers());
    if (exchange.readers() > 0) {
      int mostReplicas = Math.max(1, exchange.readers() / READERS_PER_REPLICA);
      fewest = Math.max(fewest, exchange.pool().workers() / mostReplicas);
    }
    if (workers < 2 * fewest) {
      return new Replica(0, 1, workers);
    }
    // All readers become ready at once, so the replicas take the whole pool between them.
    int owners = (int) (workers / (workers / fewest));
    int count = exchange.pool().workers() / owners;
    return new Replica(turn() % count, count, owners);
  }

  /** That of the job's largest table counts for all, so that replicas which it joins lie alike. */
  private int turn() {
    return cutter.sharing().stages().values().stream()
        .max(Comparator.comparingLong(source -> cutter.estimator().table(source.rows()).rows()))
        .map(largest -> turns.get(largest.exchange().table()))
        .orElse(0);
  }

  /**
   * A job that also reads a table too large for replicas runs wherever that lies. So it takes this
   * one from the same owners, and a join of the two moves nothing.
   */
  private Replica besideLarger(Replica own, Node.Scan rows) {
    return cutter.sharing().stages().values().stream()
        .filter(other -> own.count() > 1 && !other.rows().equals(rows))
        .map(other -> replicaFor(other.exchange(), cutter.estimator().table(other.rows())))
        .filter(other -> other.count() == 1 && other.owners() > own.owners())
        .max(Comparator.comparingInt(Replica::owners))
        .orElse(own);
  }

  /** Large tables all have the whole pool, and the same owners, so joins of them move nothing. */
  private int workers(SharedExchange exchange, PinnedTable table) {
    return Math.clamp(
        table.rows() / (laneRows * MIN_LANES_PER_WORKER),
        1,
        Math.max(1, exchange.pool().workers()));
  }

  private static int buckets(long wanted) {
    return Integer.highestOneBit(2 * Math.clamp(wanted, 1, BucketCounts.MAX) - 1);
  }

  private static List<Symbol> keyAmong(List<Symbol> columns, SharedExchange exchange) {
    return columns.stream().filter(column -> column.name().equals(exchange.key())).toList();
  }
}
