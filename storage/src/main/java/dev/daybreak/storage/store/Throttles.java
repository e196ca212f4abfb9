package dev.daybreak.storage.store;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.daybreak.engine.memory.Billing.Haste;
import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/**
 * Paces the repeats of calls that a busy store has turned away. Those of a stage for one folder go
 * one after another, with the process's one {@link Pause} between them.
 *
 * <p>A refusal costs a server too, and a large pool's can take half of its time. So only {@link
 * Haste#EAGER} calls keep their pauses short, and the leader lets few be that.
 *
 * <p>Invariant: a store that is only full fails no call. An eager one is given up once its folder
 * has served it nothing for the whole patience. Later calls there are then tried just once, so that
 * their tasks wait at the leader, and hold no thread that other jobs' reads need.
 */
final class Throttles {
  private static final int MOST_LINES = 10_000;
  private static final long FIRST_PAUSE_NANOS = 10_000_000;
  private static final long LEAST_PAUSE_NANOS = 1_000_000;
  private static final long LONGEST_EAGER_PAUSE_NANOS = 400_000_000;
  private static final long LONGEST_PAUSE_NANOS = 25_600_000_000L;

  /**
   * A call may be refused for so many times the patience, while others of its folder are served.
   */
  private static final int PATIENCES_OF_A_CALL = 6;

  private record Key(String folder, @Nullable Caller stage) {
    static Key of(String url) {
      Caller caller = Caller.current();
      return new Key(url.substring(0, url.lastIndexOf('/')), caller.isStage() ? caller : null);
    }
  }

  /**
   * It grows when a repeat is refused and shrinks when one is served. Other calls show nothing, as
   * their files may lie on other servers. With a pause of its own, each new stage would be refused
   * many times before it learned what the last one knew.
   *
   * <p>Eager repeats hold it level if one in three is served, so a store that turns calls away at
   * random slows them little. The others need two in three.
   */
  static final class Pause {
    private long nanos = FIRST_PAUSE_NANOS;
    private long refusedAtNanos = System.nanoTime();

    synchronized void refused(boolean again, Haste haste) {
      long now = System.nanoTime();
      if (now - refusedAtNanos > 2 * LONGEST_PAUSE_NANOS) {
        nanos = FIRST_PAUSE_NANOS;
      }
      refusedAtNanos = now;
      if (again) {
        nanos = Math.min(LONGEST_PAUSE_NANOS, nanos * (haste == Haste.EAGER ? 2 : 4));
      }
    }

    synchronized void repeatWasServed(Haste haste) {
      nanos = Math.max(LEAST_PAUSE_NANOS, nanos / (haste == Haste.EAGER ? 4 : 2));
    }

    synchronized long nanosFor(Haste haste) {
      return haste == Haste.EAGER ? Math.min(nanos, LONGEST_EAGER_PAUSE_NANOS) : nanos;
    }
  }

  static final class Line {
    final ReentrantLock turn = new ReentrantLock(true);
    private @Nullable Long refusingSinceNanos;
    private @Nullable Long yieldedAtNanos;

    synchronized void refused() {
      if (refusingSinceNanos == null) {
        refusingSinceNanos = System.nanoTime();
      }
    }

    synchronized void served() {
      refusingSinceNanos = null;
    }

    /** Time in which it hardly asked says nothing against the store. */
    synchronized boolean isHopeless(Haste haste, long startNanos, long patienceNanos) {
      long now = System.nanoTime();
      if (haste != Haste.EAGER) {
        refusingSinceNanos = null;
        yieldedAtNanos = now;
        return haste == Haste.UNAWAITED && now - startNanos > PATIENCES_OF_A_CALL * patienceNanos;
      }
      long eagerNanos =
          Math.min(
              now - startNanos, yieldedAtNanos == null ? Long.MAX_VALUE : now - yieldedAtNanos);
      return (refusingSinceNanos != null && now - refusingSinceNanos > patienceNanos)
          || eagerNanos > PATIENCES_OF_A_CALL * patienceNanos;
    }
  }

  final Pause pause = new Pause();
  private final long patienceNanos;
  private final Cache<Key, Line> lines =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .maximumSize(MOST_LINES)
          .expireAfterAccess(Duration.ofMinutes(1))
          .build();

  Throttles(Duration patience) {
    patienceNanos = patience.toNanos();
  }

  /**
   * Waits until a refused call may be sent again, or says that it is given up.
   *
   * @param again whether it has been refused before
   * @param startNanos when it was first sent
   */
  boolean awaitRepeat(String url, boolean again, long startNanos) throws InterruptedException {
    Caller caller = Caller.current();
    Line line = lines.get(Key.of(url), _ -> new Line());
    line.refused();
    pause.refused(again, caller.haste());
    line.turn.lockInterruptibly();
    try {
      long sinceNanos = System.nanoTime();
      double jitter = ThreadLocalRandom.current().nextDouble(0.5, 1);
      for (Haste haste; !line.isHopeless(haste = caller.haste(), startNanos, patienceNanos); ) {
        long left =
            sinceNanos + (long) (jitter * (double) pause.nanosFor(haste)) - System.nanoTime();
        TimeUnit.NANOSECONDS.sleep(Math.min(left, LONGEST_EAGER_PAUSE_NANOS));
        if (left <= LONGEST_EAGER_PAUSE_NANOS) {
          return true;
        }
      }
      return false;
    } finally {
      line.turn.unlock();
    }
  }

  void served(String url, boolean wasRefused) {
    if (lines.getIfPresent(Key.of(url)) instanceof Line line) {
      line.served();
    }
    if (wasRefused) {
      pause.repeatWasServed(Caller.current().haste());
    }
  }

  static boolean isBusy(int status) {
    return status == 503 || status == 429;
  }
}
