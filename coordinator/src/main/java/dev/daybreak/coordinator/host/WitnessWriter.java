package dev.daybreak.coordinator.host;

import dev.daybreak.coordinator.witness.Testimony;
import dev.daybreak.coordinator.witness.Witness;
import dev.daybreak.coordinator.witness.WitnessSession;
import dev.daybreak.storage.store.StoreException;
import dev.daybreak.storage.store.Transfer;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps the witness up with one leader's log. All that waits at one time shares one write. */
final class WitnessWriter {
  private static final Logger LOG = LoggerFactory.getLogger(WitnessWriter.class);
  private static final long RETRY_MILLIS = 100;

  /** Each time that a testimony has got this much further, its wait begins anew. */
  private static final long STEP_BYTES = 64 << 10;

  /** How long a change that nothing waits for may stay unwitnessed. */
  private static final long LINGER_MILLIS = 1000;

  /** What the writer reports. */
  interface Listener {
    void witnessed(Testimony testimony);

    void lost(WitnessSession.Standing standing);
  }

  private final Witness witness;
  private final WitnessSession witnessSession;
  private final StorePatience patience;
  private final Listener listener;
  private final Semaphore urged = new Semaphore(1);
  private final AtomicBoolean behind = new AtomicBoolean();
  private volatile boolean stopped;
  private final LongSupplier nanoClock;
  private final Watchdog watchdog;
  private long beganNanos;
  private long prunedUpTo;
  private volatile boolean checkpoint;

  /** Of this try, and of the furthest. A store that takes bytes and then fails gets no further. */
  private long movedBytes;

  private long furthestBytes;

  WitnessWriter(
      Witness witness,
      WitnessSession witnessSession,
      StorePatience patience,
      LongSupplier nanoClock,
      Listener listener) {
    this.nanoClock = nanoClock;
    watchdog = new Watchdog(nanoClock);
    this.patience = patience;
    this.witness = witness;
    this.witnessSession = witnessSession;
    this.listener = listener;
  }

  void urge() {
    urged.release();
  }

  void logGrew() {
    behind.set(true);
  }

  void stop() {
    stopped = true;
    urge();
  }

  boolean isOverdue() {
    return watchdog.isOverdue(patience.forTestimony(isCheckpoint()));
  }

  private boolean isCheckpoint() {
    return checkpoint || witnessSession.catchesUp();
  }

  /** Call it if the term ends because this is overdue. */
  void ranOut() {
    patience.ranOut(isCheckpoint());
  }

  void run() throws InterruptedException {
    while (!stopped) {
      if (urged.tryAcquire(LINGER_MILLIS, TimeUnit.MILLISECONDS) || behind.get()) {
        checkpoint = witnessSession.isCheckpointDue();
        furthestBytes = 0;
        watchdog.expectWithin(Duration.ZERO);
        while (!stopped && !write()) {
          Thread.sleep(RETRY_MILLIS);
        }
        watchdog.done();
      }
    }
  }

  private boolean write() {
    urged.drainPermits();
    behind.set(false);
    movedBytes = 0;
    beganNanos = nanoClock.getAsLong();
    try {
      WitnessSession.Standing standing = Transfer.observe(this::moved, witnessSession::testify);
      if (standing != WitnessSession.Standing.LEADING) {
        stopped = true;
        listener.lost(standing);
        return true;
      }
    } catch (StoreException e) {
      LOG.warn("Cannot write to the state store: {}", e.getMessage());
      return false;
    }
    patience.testified(isCheckpoint(), Duration.ofNanos(nanoClock.getAsLong() - beganNanos));
    Testimony last = witnessSession.last();
    listener.witnessed(last);
    witnessSession
        .markPruning()
        .ifPresent(pruning -> Thread.startVirtualThread(() -> pruneMark(pruning)));
    if (last.checkpoint() > prunedUpTo) {
      prunedUpTo = last.checkpoint();
      Thread.startVirtualThread(() -> prune(last));
    }
    return true;
  }

  private void moved(int bytes) throws IOException {
    movedBytes += bytes;
    if (movedBytes >= furthestBytes + STEP_BYTES) {
      furthestBytes = movedBytes;
      watchdog.expectWithin(
          Transfer.lag(movedBytes, Duration.ofNanos(nanoClock.getAsLong() - beganNanos)));
    }
    if (stopped && movedBytes >= STEP_BYTES) {
      // It would share a slow link with its successor's.
      throw new IOException("this coordinator no longer leads");
    }
  }

  private void prune(Testimony last) {
    try {
      witness.prune(last);
      List<Long> takeovers = witness.oldTakeovers(last);
      if (!takeovers.isEmpty()) {
        Thread.sleep(Witness.TAKEOVER_KEPT_FOR);
        witness.forget(takeovers);
      }
    } catch (StoreException | InterruptedException e) {
      LOG.warn("Old records stay in the state store until the next checkpoint: {}", e.getMessage());
    }
  }

  private static void pruneMark(Runnable pruning) {
    try {
      pruning.run();
    } catch (StoreException e) {
      LOG.warn("Old names stay in the mark's folder for now: {}", e.getMessage());
    }
  }
}
