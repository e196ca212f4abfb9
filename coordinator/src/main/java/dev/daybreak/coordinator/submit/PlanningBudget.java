package dev.daybreak.coordinator.submit;

import dev.daybreak.coordinator.crashes.CrashGuard;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryType;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the time and memory of planning, so that one team's SQL cannot hold up another's.
 *
 * <p>Work is first tried beside others, with a small allowance in which garbage counts. Nearly all
 * ends there. The rest is stopped, waits with nothing in hand, and is done again alone. Only then
 * is the heap's growth its own, and so is the blame if the leader dies.
 */
public final class PlanningBudget {
  private static final long HEAP_BYTES = Runtime.getRuntime().maxMemory();
  private static final int CORES = Runtime.getRuntime().availableProcessors();
  private static final int QUICK_AT_ONCE = Math.clamp(CORES, 4, 8);
  private static final Allowance QUICK =
      new Allowance(Duration.ofSeconds(2).toNanos(), HEAP_BYTES / 32);
  private static final Allowance OF_FILE = new Allowance(50_000, 1500);

  /**
   * The CPU time that work may still use, once it is told to stop, before it is taken to be deaf to
   * that. Its bytes are not judged: they may be garbage, and giving up on it would free none.
   */
  private static final long TO_STOP_NANOS = QUICK.cpuNanos();

  private static final List<MemoryPoolMXBean> SURVIVING =
      ManagementFactory.getMemoryPoolMXBeans().stream()
          .filter(pool -> pool.getType() == MemoryType.HEAP && !pool.getName().contains("Eden"))
          .toList();

  private record Allowance(long cpuNanos, long bytes) {
    Allowance plus(long times, Allowance other) {
      return new Allowance(cpuNanos + times * other.cpuNanos, bytes + times * other.bytes);
    }

    boolean isPassedBy(PlanningRun<?> run) {
      return run.cpuNanos() > cpuNanos || run.allocatedBytes() > bytes;
    }
  }

  /** A team asks for a shared turn only while it has one of its own, so teams alternate. */
  private record Turns(Semaphore quick, Semaphore alone) {
    Turns(int quick) {
      this(new Semaphore(quick, true), new Semaphore(1, true));
    }
  }

  private final Allowance whole =
      new Allowance(
          Duration.ofSeconds(Long.getLong("daybreak.planningSeconds", 20)).toNanos(),
          Long.getLong("daybreak.planningBytes", HEAP_BYTES / 8));

  /** Planning recurses as deep as a query's limits allow. Untouched stack costs nothing. */
  private static final long STACK_BYTES = 8 << 20;

  private final CrashGuard crashes;
  private final ThreadFactory threads;
  private final Turns shared = new Turns(QUICK_AT_ONCE);
  private final Map<String, Turns> byTeam = new ConcurrentHashMap<>();
  private final Semaphore asideTurns = new Semaphore(QUICK_AT_ONCE, true);

  /** All that work has allocated beside others, which may be what makes the heap grow. */
  private final AtomicLong othersBytes = new AtomicLong();

  public PlanningBudget(CrashGuard crashes) {
    this(crashes, Thread.ofPlatform().name("planner").stackSize(STACK_BYTES).daemon().factory());
  }

  PlanningBudget(CrashGuard crashes, ThreadFactory threads) {
    this.threads = threads;
    this.crashes = crashes;
  }

  /** For work that no team has sent. */
  public static PlanningBudget unlogged() {
    return new PlanningBudget(CrashGuard.NONE);
  }

  <T> T run(String team, String subject, long files, Supplier<T> work) {
    Turns own = byTeam.computeIfAbsent(team, _ -> new Turns(QUICK_AT_ONCE / 2));
    Allowance quick = QUICK.plus(files, OF_FILE);
    // However many files there are, work that runs beside others must leave them room.
    quick = new Allowance(quick.cpuNanos(), Math.min(quick.bytes(), HEAP_BYTES / 8));
    PlanningRun<T> first = tryQuickly(own.quick(), quick, work);
    return first != null ? first.result() : alone(own.alone(), subject, files, work);
  }

  /** Null if the work has used up the allowance. */
  private <T> @Nullable PlanningRun<T> tryQuickly(
      Semaphore own, Allowance allowance, Supplier<T> work) {
    own.acquireUninterruptibly();
    shared.quick().acquireUninterruptibly();
    var run = new PlanningRun<>(work, othersBytes::addAndGet, threads);
    // Work that does not stop keeps its team's turn, and so no team can pile up such threads.
    run.whenEnded(own::release);
    try {
      if (run.endsBefore(() -> allowance.isPassedBy(run))) {
        return run;
      }
      if (!stop(run)) {
        throw tooCostly("could not be stopped when it passed its budget");
      }
      return null;
    } finally {
      shared.quick().release();
    }
  }

  private <T> T alone(Semaphore own, String subject, long files, Supplier<T> work) {
    own.acquireUninterruptibly();
    shared.alone().acquireUninterruptibly();
    var begun = new AtomicBoolean();
    try {
      return crashes.runAlone(
          subject,
          () -> {
            var run = new PlanningRun<>(work, _ -> {}, threads);
            begun.set(true);
            run.whenEnded(own::release);
            return watch(run, whole.plus(files, new Allowance(OF_FILE.cpuNanos(), 0)));
          },
          () -> {
            throw tooCostly(
                "was under way, alone, each time that %d leaders were lost to crashes"
                    .formatted(CrashGuard.MAX_CRASHES));
          });
    } finally {
      shared.alone().release();
      if (!begun.get()) {
        own.release();
      }
    }
  }

  private <T> T watch(PlanningRun<T> run, Allowance allowance) {
    var growth = new HeapGrowth();
    if (run.endsBefore(
        () ->
            run.cpuNanos() > allowance.cpuNanos()
                || (growth.exceeds(allowance.bytes())
                    && run.allocatedBytes() > allowance.bytes()))) {
      return run.result();
    }
    String excess =
        run.cpuNanos() > allowance.cpuNanos()
            ? "takes more than %d s".formatted(Duration.ofNanos(allowance.cpuNanos()).toSeconds())
            : "takes more than %d MiB of memory".formatted(allowance.bytes() >> 20);
    var _ = stop(run);
    throw tooCostly(excess);
  }

  private static boolean stop(PlanningRun<?> run) {
    long mostNanos = run.cpuNanos() + TO_STOP_NANOS;
    run.interrupt();
    return run.endsBefore(() -> run.cpuNanos() > mostNanos);
  }

  <T> T aside(Supplier<T> work) {
    asideTurns.acquireUninterruptibly();
    try {
      return new PlanningRun<>(work, othersBytes::addAndGet, threads).result();
    } finally {
      asideTurns.release();
    }
  }

  private static JobException tooCostly(String how) {
    return new JobException(
        ErrorCode.LIMIT_EXCEEDED,
        "Planning this query %s. Give it fewer joins, subqueries or long constants, or split it into jobs."
            .formatted(how));
  }

  /** How far what survives collections has risen above its lowest since this was made. */
  private final class HeapGrowth {
    private final long othersBefore = othersBytes.get();
    private long lowest = surviving();

    boolean exceeds(long bytes) {
      long now = surviving();
      lowest = Math.min(lowest, now);
      // Others' work is an excuse only while the heap has room.
      long excused = now < HEAP_BYTES / 2 ? othersBytes.get() - othersBefore : 0;
      return now - lowest - excused > bytes;
    }

    private static long surviving() {
      return SURVIVING.stream().mapToLong(pool -> pool.getUsage().getUsed()).sum();
    }
  }
}
