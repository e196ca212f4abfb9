package dev.daybreak.coordinator.crashes;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;

/**
 * Gives one piece of work at a time the leader to itself. That lasts only for a while, since either
 * side may be waiting for a store that is down. Thread-safe.
 */
final class Isolation {
  private final Semaphore turn = new Semaphore(1, true);
  private final Set<CompletableFuture<Boolean>> underWay = ConcurrentHashMap.newKeySet();
  private CompletableFuture<Boolean> reopened = CompletableFuture.completedFuture(true);

  <T> T amongOthers(Supplier<T> work) {
    var ended = new CompletableFuture<Boolean>();
    try {
      var _ = enter(ended).join();
      return work.get();
    } finally {
      underWay.remove(ended);
      ended.complete(true);
    }
  }

  private synchronized CompletableFuture<Boolean> enter(CompletableFuture<Boolean> ended) {
    underWay.add(ended);
    return reopened;
  }

  /** It waits so long for earlier work to end, and later work waits as long again for it. */
  <T> T alone(Duration patience, Supplier<T> work) {
    var over = new CompletableFuture<Boolean>();
    turn.acquireUninterruptibly();
    try {
      var _ = closeUntil(over).completeOnTimeout(false, patience.toMillis(), MILLISECONDS).join();
      var _ = over.completeOnTimeout(false, patience.toMillis(), MILLISECONDS);
      return work.get();
    } finally {
      over.complete(true);
      turn.release();
    }
  }

  /** Gives the end of all work that has entered so far. */
  private synchronized CompletableFuture<Boolean> closeUntil(CompletableFuture<Boolean> over) {
    reopened = over;
    return CompletableFuture.allOf(underWay.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> true);
  }
}
