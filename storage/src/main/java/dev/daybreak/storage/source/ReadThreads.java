package dev.daybreak.storage.source;

import dev.daybreak.storage.store.Caller;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Runs reads on a bounded number of threads, the earliest first. Its threads end when they are
 * idle. While a caller that has long been busy has reads queued, threads are shared evenly instead.
 *
 * <p>Invariant: a read that hangs counts only against its own caller. So others always get threads,
 * and the reads of a caller that the store does not answer wait in its queue, and hold none.
 */
final class ReadThreads {
  private static final long HUNG_NANOS = 2_000_000_000;
  private static final long REVIEW_MILLIS = 250;

  /** Once this many times the usual threads are taken, a caller has only {@link #FEW}. */
  private static final int CROWD = 4;

  private static final int FEW = 4;
  private static final Comparator<Read> EARLIEST =
      (a, b) -> Long.signum(a.askedNanos - b.askedNanos);

  private static final Comparator<Read> EVENLY =
      Comparator.<Read>comparingInt(read -> read.share.running).thenComparing(EARLIEST);

  private static final class Share {
    final long busySinceNanos = System.nanoTime();
    final Caller caller;
    final Queue<Read> queued = new PriorityQueue<>(EARLIEST);
    int running;

    Share(Caller caller) {
      this.caller = caller;
    }
  }

  private static final class Read {
    final Share share;
    final long askedNanos;
    final Runnable work;

    Read(Share share, long askedNanos, Runnable work) {
      this.share = share;
      this.askedNanos = askedNanos;
      this.work = work;
    }
  }

  private final int usual;
  private final long longBusyNanos;
  private final Executor threads =
      Executors.newCachedThreadPool(Thread.ofPlatform().daemon().name("store-read-", 0).factory());
  private final Map<Caller, Share> shares = new HashMap<>();
  private final Map<Read, Long> startedNanos = new HashMap<>();
  private boolean reviewIsDue;

  ReadThreads(int usual, long longBusyNanos) {
    this.longBusyNanos = longBusyNanos;
    this.usual = usual;
  }

  synchronized void execute(Caller caller, long askedNanos, Runnable work) {
    Share share = shares.computeIfAbsent(caller, Share::new);
    share.queued.add(new Read(share, askedNanos, work));
    startMore();
  }

  private synchronized void review() {
    reviewIsDue = false;
    startMore();
  }

  private void startMore() {
    for (Read read; (read = takeNext()) != null; ) {
      Read first = read;
      threads.execute(() -> runFrom(first));
    }
    if (!reviewIsDue && shares.values().stream().anyMatch(share -> !share.queued.isEmpty())) {
      reviewIsDue = true;
      CompletableFuture.delayedExecutor(REVIEW_MILLIS, TimeUnit.MILLISECONDS, threads)
          .execute(this::review);
    }
  }

  private void runFrom(Read first) {
    for (Read read = first; read != null; read = nextAfter(read)) {
      try {
        read.share.caller.serve(read.work);
      } catch (RuntimeException | Error e) {
        end(read);
        throw e;
      }
    }
  }

  private synchronized @Nullable Read nextAfter(Read done) {
    end(done);
    return takeNext();
  }

  private synchronized void end(Read read) {
    startedNanos.remove(read);
    if (--read.share.running == 0 && read.share.queued.isEmpty()) {
      shares.remove(read.share.caller);
    }
  }

  private @Nullable Read takeNext() {
    long now = System.nanoTime();
    if (startedNanos.size() >= usual
        && startedNanos.values().stream().filter(at -> now - at < HUNG_NANOS).count() >= usual) {
      return null;
    }
    int most = startedNanos.size() < CROWD * usual ? usual : FEW;
    Comparator<Read> order = isAnyLongBusy(now) ? EVENLY : EARLIEST;
    Read next = null;
    for (Share share : shares.values()) {
      Read head = share.running < most ? share.queued.peek() : null;
      if (head != null && (next == null || order.compare(head, next) < 0)) {
        next = head;
      }
    }
    if (next != null) {
      next.share.queued.remove();
      next.share.running++;
      startedNanos.put(next, now);
    }
    return next;
  }

  private boolean isAnyLongBusy(long now) {
    return shares.values().stream()
        .anyMatch(share -> !share.queued.isEmpty() && now - share.busySinceNanos >= longBusyNanos);
  }
}
