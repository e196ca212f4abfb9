package dev.daybreak.coordinator.leader;

import static java.util.Objects.requireNonNull;

import dev.daybreak.plan.stage.PoolShape;
import dev.daybreak.plan.stage.SharedExchange;
import dev.daybreak.plan.stage.TableUse;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/**
 * Decides which tables are redistributed once for several jobs. It logs nothing: each job's own
 * steps say what it reads.
 *
 * <p>Jobs come one by one, and the first cannot see the others. If its last run had sharers, it
 * opens their exchange at once. If it is new, it waits out a burst in which other jobs share.
 * Otherwise it starts alone, and starts over if enough others come while it has little to lose. See
 * journal/idle-pool.md.
 */
final class SharedExchanges {
  private static final int MIN_JOBS = 3;

  /** The jobs must between them need this many times the columns that the exchange carries. */
  private static final double MIN_REUSE = 1.5;

  /** A job that has done this much of its work does not start over. */
  private static final double MAX_PROGRESS = 0.25;

  /** Jobs that come closer together than this are a burst. */
  private static final long BURST_GAP_MICROS = 750_000;

  private static final long MAX_HOLD_MICROS = 3_000_000;

  /** A smaller table is scanned in less time than its job would wait. */
  private static final long MIN_HELD_BYTES_PER_WORKER = 8 << 20;

  /** So many of a table's last scans say what its next ones should share. */
  private static final int MAX_SCANS_SEEN = 256;

  private record Candidate(String job, String team, TableUse use) {}

  private record Reader(String team, Staging plan) {}

  private static final class Table {
    final Map<String, Reader> jobs = new LinkedHashMap<>();

    /** Those of ended jobs too, since the table last had no reader. */
    final Deque<Candidate> seen = new ArrayDeque<>();

    boolean withdrawn;
    int readersEver;
  }

  private final Supplier<@Nullable PoolShape> pool;
  private final ToDoubleFunction<String> progress;
  private final Map<String, Table> tables = new LinkedHashMap<>();
  private final SharingHistory history = new SharingHistory();

  /** When each live job that could share was first seen. */
  private final Map<String, Long> arrivals = new HashMap<>();

  private long lastArrivalMicros;

  SharedExchanges(Pool pool) {
    this(pool::shape, pool::progress);
  }

  SharedExchanges(Supplier<@Nullable PoolShape> pool, ToDoubleFunction<String> progress) {
    this.pool = pool;
    this.progress = progress;
  }

  List<SharedExchange> open() {
    return tables.keySet().stream().flatMap(table -> open(table).stream()).toList();
  }

  /** Call when a job's plan has begun, or was loaded. Returns the jobs that are to start over. */
  List<String> began(String job, String team, Staging plan, long nowMicros) {
    if (plan.uses().isEmpty() || arrivals.putIfAbsent(job, nowMicros) != null) {
      return List.of();
    }
    lastArrivalMicros = nowMicros;
    for (TableUse use : plan.uses()) {
      Table table = tables.computeIfAbsent(use.table(), _ -> new Table());
      if (table.jobs.put(job, new Reader(team, plan)) == null) {
        plan.setTurn(use.table(), table.readersEver++);
      }
      table.seen.addLast(new Candidate(job, team, use));
      if (table.seen.size() > MAX_SCANS_SEEN) {
        table.seen.removeFirst();
      }
    }
    return plan.uses().stream()
        .map(TableUse::table)
        .distinct()
        .flatMap(table -> review(table).stream())
        .toList();
  }

  /**
   * For how long a job that has not started should wait for sharers of a large table; 0 if it
   * should not. A scan asks the store for much at once, and giving it up calls nothing back.
   */
  long holdMicros(String job, String team, Staging plan, long nowMicros) {
    long until =
        Math.min(
            arrivals.getOrDefault(job, nowMicros - MAX_HOLD_MICROS) + MAX_HOLD_MICROS,
            lastArrivalMicros + BURST_GAP_MICROS);
    boolean waits =
        until > nowMicros
            && plan.uses().stream().anyMatch(use -> mayFindSharers(team, plan, use))
            && !isMostlyServed(plan)
            && !open().isEmpty();
    return waits ? until - nowMicros : 0;
  }

  /** Such a job's wait would keep back a larger scan than it could save, and the pool idle. */
  private static boolean isMostlyServed(Staging plan) {
    long served =
        plan.uses().stream()
            .filter(use -> isServed(use, plan.exchanges()))
            .mapToLong(plan::bytesOf)
            .sum();
    return 2 * served > plan.uses().stream().mapToLong(plan::bytesOf).sum();
  }

  private boolean mayFindSharers(String team, Staging plan, TableUse use) {
    return !use.keys().isEmpty()
        && !history.knows(team, use)
        && !isServed(use, plan.exchanges())
        && pool.get() instanceof PoolShape shape
        && plan.bytesOf(use) >= MIN_HELD_BYTES_PER_WORKER * shape.workers();
  }

  boolean isLive(String job) {
    return arrivals.containsKey(job);
  }

  /** Offers the job's tables to nobody else, as sharing them has failed or does not fit. */
  void withdraw(Staging plan) {
    for (SharedExchange exchange : plan.exchanges()) {
      if (tables.get(exchange.table()) instanceof Table table) {
        table.withdrawn = true;
      }
    }
  }

  void ended(String job, Staging plan) {
    arrivals.remove(job);
    for (TableUse use : plan.uses()) {
      if (tables.get(use.table()) instanceof Table table
          && table.jobs.remove(job) != null
          && table.jobs.isEmpty()) {
        tables.remove(use.table());
        remember(table);
      }
    }
  }

  /** Records what would have been best had all the table's readers been known from the start. */
  private void remember(Table table) {
    List<Candidate> left = new ArrayList<>(table.seen);
    while (!table.withdrawn
        && pool.get() instanceof PoolShape shape
        && worthMaking(left, shape).orElse(null) instanceof SharedExchange exchange) {
      List<Candidate> served = left.stream().filter(c -> exchange.serves(c.use)).toList();
      served.forEach(c -> history.record(c.team, c.use, exchange.readBy(served.size())));
      left.removeIf(c -> exchange.serves(c.use));
    }
    left.forEach(c -> history.record(c.team, c.use, null));
  }

  private List<SharedExchange> open(String name) {
    Table table = requireNonNull(tables.get(name));
    return table.jobs.values().stream()
        .flatMap(reader -> reader.plan.exchanges().stream())
        .filter(exchange -> !table.withdrawn && exchange.table().equals(name))
        .distinct()
        .toList();
  }

  private List<String> review(String name) {
    Table table = requireNonNull(tables.get(name));
    PoolShape shape = pool.get();
    if (table.withdrawn || shape == null) {
      return List.of();
    }
    List<Candidate> alone = new ArrayList<>();
    table.jobs.forEach(
        (job, reader) ->
            reader.plan.uses().stream()
                .filter(use -> use.table().equals(name) && !isServed(use, reader.plan.exchanges()))
                .filter(
                    _ -> !reader.plan.hasLayout() && progress.applyAsDouble(job) <= MAX_PROGRESS)
                .forEach(use -> alone.add(new Candidate(job, reader.team, use))));
    List<SharedExchange> exchanges = new ArrayList<>(open(name));
    List<Candidate> unserved = alone.stream().filter(c -> !isServed(c.use, exchanges)).toList();
    unserved.stream()
        .flatMap(c -> history.expected(c.team, c.use, shape).stream())
        .findFirst()
        .or(() -> worthMaking(unserved, shape))
        .ifPresent(exchanges::add);
    return alone.stream()
        .filter(
            c ->
                exchanges.stream()
                    .filter(e -> e.serves(c.use))
                    .findFirst()
                    .filter(requireNonNull(table.jobs.get(c.job)).plan::offer)
                    .isPresent())
        .map(Candidate::job)
        .toList();
  }

  private static boolean isServed(TableUse use, List<SharedExchange> exchanges) {
    return exchanges.stream().anyMatch(exchange -> exchange.serves(use));
  }

  private static Optional<SharedExchange> worthMaking(List<Candidate> candidates, PoolShape shape) {
    return candidates.stream()
        .flatMap(candidate -> candidate.use.keys().stream())
        .distinct()
        .flatMap(key -> worthMaking(key, candidates, shape).stream())
        .findFirst();
  }

  private static Optional<SharedExchange> worthMaking(
      String key, List<Candidate> candidates, PoolShape shape) {
    List<Candidate> keyed = candidates.stream().filter(c -> c.use.keys().contains(key)).toList();
    if (keyed.stream().map(Candidate::job).distinct().count() < MIN_JOBS) {
      return Optional.empty();
    }
    SortedSet<String> needed = new TreeSet<>();
    keyed.forEach(candidate -> needed.addAll(candidate.use.columns()));
    SortedSet<String> all = new TreeSet<>(needed);
    all.addAll(keyed.getFirst().use.spare());
    Set<String> carried = all.size() <= 2 * needed.size() ? all : needed;
    int scanned = keyed.stream().mapToInt(candidate -> candidate.use.columns().size()).sum();
    return scanned >= MIN_REUSE * carried.size()
        ? Optional.of(
            new SharedExchange(keyed.getFirst().use.table(), key, List.copyOf(carried), shape))
        : Optional.empty();
  }
}
