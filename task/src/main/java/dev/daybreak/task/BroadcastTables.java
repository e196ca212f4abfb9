package dev.daybreak.task;

import dev.daybreak.engine.memory.CacheEntry;
import dev.daybreak.engine.memory.MemoryPool;
import dev.daybreak.engine.memory.Reservation;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * The join tables and key filters that a worker has made of copied inputs, shared by its slots. One
 * that is in use holds reserved memory; an idle one may be evicted, and is then made again.
 */
final class BroadcastTables {
  /** Makes a value within the reservation, or gives null if it does not fit. */
  interface Maker<T> {
    @Nullable T make(Reservation memory);
  }

  /** One task's use of a value. */
  record Loan(@Nullable Object value, Runnable giveBack) implements AutoCloseable {
    @Override
    public void close() {
      giveBack.run();
    }
  }

  /** A job that is planned again may give the same numbers to other stages and reads. */
  private record Key(String job, int stage, String digest, int read) {}

  private final MemoryPool pool;
  private final Map<Key, Copy> broadcasts = new ConcurrentHashMap<>();

  BroadcastTables(MemoryPool pool) {
    this.pool = pool;
  }

  Loan borrow(Task task, int read, Maker<?> maker) {
    Key key = new Key(task.job(), task.stage(), task.digest(), read);
    return broadcasts.computeIfAbsent(key, _ -> new Copy()).borrow(maker);
  }

  void release(String job) {
    broadcasts.forEach(
        (key, copy) -> {
          if (key.job().equals(job) && broadcasts.remove(key, copy)) {
            copy.release();
          }
        });
  }

  private final class Copy {
    private final Reservation memory = pool.newReservation();

    /** Eviction clears this without the lock, which a maker may hold while it asks for memory. */
    private AtomicReference<@Nullable Object> value = new AtomicReference<>();

    private @Nullable CacheEntry idle;
    private int borrowers;
    private boolean released;

    synchronized Loan borrow(Maker<?> maker) {
      Object held = value.get();
      if (idle != null) {
        idle.close();
        if (held != null) {
          memory.resize(idle.bytes());
        }
        idle = null;
      }
      try {
        held = held == null ? maker.make(memory) : held;
      } finally {
        if (held == null) {
          memory.close();
        }
      }
      if (held == null) {
        return new Loan(null, () -> {});
      }
      // A new holder, so that an eviction that was already under way cannot take a value in use.
      value = new AtomicReference<>(held);
      borrowers++;
      return new Loan(held, this::giveBack);
    }

    synchronized void release() {
      released = true;
      if (idle != null) {
        idle.close();
      }
    }

    private synchronized void giveBack() {
      if (--borrowers > 0) {
        return;
      }
      long bytes = memory.bytes();
      memory.close();
      AtomicReference<@Nullable Object> holder = value;
      idle = released ? null : pool.tryCache(bytes, () -> holder.set(null));
      if (idle == null) {
        holder.set(null);
      }
    }
  }
}
