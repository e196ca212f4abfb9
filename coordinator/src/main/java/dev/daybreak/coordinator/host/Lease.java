package dev.daybreak.coordinator.host;

import dev.daybreak.coordinator.leader.Moment;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The time for which a leader knows that no successor has changed a token or a grant. Thread-safe.
 *
 * <p>Invariant: a leader whose entry is committed still led when it began to append it, and a new
 * leader changes none until a lease from before its term has run out.
 */
final class Lease {
  static final Duration LENGTH = Duration.ofSeconds(1);

  /** A little longer, since two machines' clocks may run at different rates. */
  private static final Duration OF_PREDECESSOR = LENGTH.plus(LENGTH.dividedBy(10));

  private final Supplier<Moment> clocks;
  private final Runnable append;
  private final long termMicros;
  private @Nullable Moment since;
  private CompletableFuture<@Nullable Void> renewal = CompletableFuture.completedFuture(null);

  /** Takes a call that commits an entry of this term, or throws. */
  Lease(Supplier<Moment> clocks, Runnable append) {
    this.clocks = clocks;
    this.append = append;
    termMicros = clocks.get().micros();
  }

  /** Null if the lease has held at some time since then. Otherwise ask again once this is done. */
  synchronized @Nullable CompletableFuture<@Nullable Void> pending(Moment asked) {
    if (!isWithin(LENGTH.dividedBy(2), asked) && renewal.isDone()) {
      Moment now = clocks.get();
      renewal = CompletableFuture.runAsync(() -> renew(now), Thread::startVirtualThread);
    }
    return isWithin(LENGTH, asked) ? null : renewal;
  }

  private void renew(Moment began) {
    append.run();
    committed(began);
  }

  /** An entry of this term is committed, whose append began then. */
  synchronized void committed(Moment began) {
    if (since == null || began.micros() > since.micros()) {
      since = began;
    }
  }

  /** Both clocks are asked, for the monotonic one stops while a machine is suspended. */
  private boolean isWithin(Duration span, Moment asked) {
    if (since == null) {
      return false;
    }
    long micros = asked.micros() - since.micros();
    return micros < 0
        || (micros < TimeUnit.MICROSECONDS.convert(span)
            && Duration.between(since.wall(), asked.wall()).abs().compareTo(span) < 0);
  }

  /** How much longer an earlier leader's lease may last. */
  Duration leftOfPredecessor() {
    Duration left = OF_PREDECESSOR.minusNanos((clocks.get().micros() - termMicros) * 1000);
    return left.isNegative() ? Duration.ZERO : left;
  }
}
