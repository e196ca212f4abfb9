package dev.daybreak.storage.store;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Counts the heap that listings and tables' metadata take, before they take it. Thread-safe.
 *
 * <p>Each piece of work has one lease, which grows as it reads. Leases share a pool, and wait when
 * that is full. Large ones leave a quarter of it to small ones, and one owner's take half at most.
 *
 * <p>Invariant: while any lease waits, one is <em>favoured</em>, and grows without waiting. So the
 * work always ends, if it waits for room with nothing else in hand that other work needs.
 */
public final class HeapBudget {
  private static final long HEAP_BYTES = Runtime.getRuntime().maxMemory();
  public static final HeapBudget OF_PROCESS = new HeapBudget(HEAP_BYTES / 6, HEAP_BYTES / 3);

  private static final int SMALL_LEASES_IN_POOL = 128;
  private static final int LISTED_FILE_BYTES = 200;
  private static final ScopedValue<Share> CURRENT = ScopedValue.newInstance();

  /** What work counts its memory against. */
  public interface Share {
    /** For a thread that counts nothing. */
    Share NONE =
        new Share() {
          @Override
          public void take(long bytes) {}

          @Override
          public void give(long bytes) {}
        };

    /** Waits for room, or fails as {@code LIMIT_EXCEEDED} if there could never be enough. */
    void take(long bytes);

    /** Takes room only if that needs no wait. */
    default boolean tryTake(long bytes) {
      take(bytes);
      return true;
    }

    void give(long bytes);
  }

  private final long poolBytes;
  private final long leaseBytes;
  private final ReentrantLock lock = new ReentrantLock();
  private final Condition changed = lock.newCondition();

  // The favoured lease is in none of these.
  private long pooled;
  private final Map<String, Long> pooledByOwner = new HashMap<>();
  private final Set<Lease> waiting = new LinkedHashSet<>();

  private @Nullable Lease favoured;
  private final Map<String, Long> lastFavoured = new HashMap<>();
  private long favours;

  public HeapBudget(long poolBytes, long leaseBytes) {
    this.poolBytes = poolBytes;
    this.leaseBytes = leaseBytes;
  }

  /** What a listed file takes until its job is planned. */
  public static long ofName(String name) {
    return LISTED_FILE_BYTES + name.length();
  }

  /** The share that this thread's work was given. */
  public static Share current() {
    return CURRENT.orElse(Share.NONE);
  }

  public static <T extends @Nullable Object> T within(Share share, Supplier<T> work) {
    return ScopedValue.where(CURRENT, share).call(work::get);
  }

  /** Runs work in the thread's share, if any. What it took is given back if it has no result. */
  public static <T> Optional<T> tentatively(Supplier<Optional<T>> work) {
    if (!CURRENT.isBound()) {
      return work.get();
    }
    var part = new Part(current(), new AtomicLong());
    Optional<T> result = within(part, work);
    if (result.isEmpty()) {
      part.give(part.held.get());
    }
    return result;
  }

  /** Runs work in the thread's share, which keeps what it takes, or else in a lease of its own. */
  public <T extends @Nullable Object> T keeping(String owner, Supplier<T> work) {
    if (CURRENT.isBound()) {
      return work.get();
    }
    var lease = new Lease(owner);
    try {
      return within(lease, work);
    } finally {
      lease.close();
    }
  }

  /** The same, but what it takes is given back as it ends. */
  public <T extends @Nullable Object> T briefly(String owner, Supplier<T> work) {
    return keeping(
        owner,
        () -> {
          var part = new Part(current(), new AtomicLong());
          try {
            return within(part, work);
          } finally {
            part.give(part.held.get());
          }
        });
  }

  /** Fails if no lease could take so much, so that a count can stop early. */
  public void requireAtMost(long bytes) {
    if (bytes > leaseBytes) {
      throw new JobException(
          ErrorCode.LIMIT_EXCEEDED,
          """
          The listings and the table metadata that this job reads need over %,d MiB of memory. \
          Merge its files, or expire the tables' snapshots and compact their delete files."""
              .formatted(leaseBytes >> 20));
    }
  }

  private record Part(Share whole, AtomicLong held) implements Share {
    @Override
    public void take(long bytes) {
      whole.take(bytes);
      held.addAndGet(bytes);
    }

    @Override
    public boolean tryTake(long bytes) {
      boolean fits = whole.tryTake(bytes);
      held.addAndGet(fits ? bytes : 0);
      return fits;
    }

    @Override
    public void give(long bytes) {
      held.addAndGet(-bytes);
      whole.give(bytes);
    }
  }

  /** One piece of work's count. Several threads may use it. */
  private final class Lease implements Share {
    private final String owner;
    private long held;
    private int waits;
    private boolean closed;

    private Lease(String owner) {
      this.owner = owner;
    }

    @Override
    public boolean tryTake(long bytes) {
      lock.lock();
      try {
        if (closed) {
          throw new StoreException(StoreException.Kind.TRY_AGAIN, "The work was given up.");
        }
        requireAtMost(held + bytes);
        boolean fits = favoured == this || fitsInPool(bytes);
        add(fits ? bytes : 0);
        return fits;
      } finally {
        lock.unlock();
      }
    }

    private boolean fitsInPool(long bytes) {
      long room = held + bytes <= poolBytes / SMALL_LEASES_IN_POOL ? poolBytes : poolBytes / 4 * 3;
      return pooled + bytes <= room && pooledByOwner.getOrDefault(owner, 0L) + bytes <= room / 2;
    }

    @Override
    public void take(long bytes) {
      lock.lock();
      waits++;
      try {
        while (!tryTake(bytes)) {
          waiting.add(this);
          if (favoured == null) {
            favourNext();
          } else {
            changed.awaitUninterruptibly();
          }
        }
      } finally {
        if (--waits == 0) {
          waiting.remove(this);
        }
        lock.unlock();
      }
    }

    @Override
    public void give(long bytes) {
      lock.lock();
      try {
        add(-Math.min(bytes, held));
        changed.signalAll();
      } finally {
        lock.unlock();
      }
    }

    private void add(long bytes) {
      held += bytes;
      if (favoured != this) {
        pool(bytes);
      }
    }

    private void pool(long bytes) {
      pooled += bytes;
      pooledByOwner.merge(owner, bytes, Long::sum);
      pooledByOwner.remove(owner, 0L);
    }

    private void close() {
      lock.lock();
      try {
        closed = true;
        give(held);
        waiting.remove(this);
        if (favoured == this) {
          favoured = null;
          if (waiting.isEmpty()) {
            lastFavoured.clear();
          }
        }
      } finally {
        lock.unlock();
      }
    }
  }

  /** Owners take turns. */
  private void favourNext() {
    Lease next =
        waiting.stream()
            .min(Comparator.comparingLong(lease -> lastFavoured.getOrDefault(lease.owner, 0L)))
            .orElseThrow();
    next.pool(-next.held);
    favoured = next;
    lastFavoured.put(next.owner, ++favours);
    changed.signalAll();
  }
}
