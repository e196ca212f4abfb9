package dev.daybreak.storage.store;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Caffeine;
import dev.daybreak.engine.memory.Billing;
import dev.daybreak.plan.Use;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.awscore.exception.AwsServiceException;

/**
 * Limits how many reads, or uploads, one process has in flight, as TCP does packets: one more for
 * each quick call, and half as many after a slow or failed one.
 *
 * <p>Without it a large pool queues so many calls at the store that each times out and is sent
 * again, and none ever ends. A slow call that a later one has passed shows no such queue, only a
 * slow server among others, and costs one place. A prompt refusal says nothing of other prefixes.
 * Nor does the time that even the narrowest window takes, which is that of a slow or distant store.
 *
 * <p>Invariant: a {@link Caller} whose calls go unanswered holds up others for one timeout at most.
 * An overdue call takes a place from its own caller alone. Once one has timed out, that caller
 * sends one call at a time, outside the window, until one is answered.
 *
 * <p>Stages whose calls are not quick share a second window. So the readers of a slow server queue
 * behind each other, and neither hold up the other stages nor narrow their window more than once.
 *
 * <p>A leader's pin or commit always has one place, so that it does not queue behind another's slow
 * prefix. A stage has none, since that would multiply the least load of a large pool.
 */
final class CallWindow {
  static final int LEAST = 1;
  static final int FIRST = 2;
  private static final long FAILED = Long.MAX_VALUE;
  private static final long USUAL_BYTES = 16 << 20;

  private static final int MOST_SILENT_CALLERS = 10_000;
  private static final int LOOKS_PER_TIMEOUT = 20;

  /** A call in flight. It is a probe if its caller was silent. */
  private record Call(Caller caller, long startNanos, long weight, @Nullable Silence probed) {}

  private static final class Window {
    /** It changes only under the lock. */
    volatile int size = FIRST;

    long lastQuick;
  }

  private static final class Silence {
    boolean probing;
    int failedProbes;
  }

  private final Map<Long, Call> calls = new LinkedHashMap<>();
  private final Map<Caller, Silence> silent =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .maximumSize(MOST_SILENT_CALLERS)
          .expireAfterAccess(Duration.ofHours(1))
          .<Caller, Silence>build()
          .asMap();
  private final Map<Caller, Boolean> slowStages;
  private final Window usual = new Window();
  private final Window ofSlowStages = new Window();
  private final long overdueNanos;
  private final int most;
  private final long quickNanos;
  private final long slowNanos;
  private final ReentrantLock lock = new ReentrantLock(true);
  private final java.util.concurrent.locks.Condition room = lock.newCondition();
  private long entered;
  private final AtomicLong leastNanos = new AtomicLong();

  /** Keeps calls well short of the time after which they are given up. */
  CallWindow(int most, Duration stallTimeout) {
    this.most = most;
    overdueNanos = stallTimeout.toNanos();
    quickNanos = stallTimeout.toNanos() / 5;
    slowNanos = stallTimeout.toNanos() * 2 / 5;
    slowStages =
        Caffeine.newBuilder()
            .executor(Runnable::run)
            .expireAfterWrite(stallTimeout.multipliedBy(2))
            .<Caller, Boolean>build()
            .asMap();
  }

  /** A call that moves many bytes is judged by its time for each {@link #USUAL_BYTES}. */
  <T> T run(long bytes, S3Calls.Attempt<T> attempt) throws IOException {
    long asked = System.nanoTime();
    long weight = Math.max(1, bytes / USUAL_BYTES);
    long call = enter(weight);
    long start = System.nanoTime();
    long tookNanos = FAILED;
    try {
      T result = attempt.run();
      tookNanos = queued((System.nanoTime() - start) / weight);
      return result;
    } catch (AwsServiceException | StoreException answered) {
      tookNanos = Math.max(quickNanos, System.nanoTime() - start);
      throw answered;
    } finally {
      leave(call, tookNanos);
      Billing.charge(Use.storeCall((start - asked) / 1000, Billing.microsSince(start)));
    }
  }

  /** How much of a successful call's time a narrower window might have saved. */
  long queued(long tookNanos) {
    boolean narrow = size() <= FIRST;
    long least = leastNanos.getAndUpdate(old -> narrow ? tookNanos : Math.min(old, tookNanos));
    return Math.max(0, tookNanos - least);
  }

  long enter() throws InterruptedIOException {
    return enter(1);
  }

  /** Waits for a place, and returns the call's number. */
  private long enter(long weight) throws InterruptedIOException {
    Caller caller = Caller.current();
    lock.lock();
    try {
      Silence silence;
      while ((silence = silent.get(caller)) == null ? isFullFor(caller) : silence.probing) {
        int failed = silence == null ? 0 : silence.failedProbes;
        var _ = room.awaitNanos(overdueNanos / LOOKS_PER_TIMEOUT);
        if (silence != null && silence.failedProbes > failed) {
          // Otherwise each read of a job that has long ended would wait out a timeout of its own.
          throw new StoreException(
              StoreException.Kind.TRY_AGAIN, "The store leaves this job's calls unanswered.");
        }
      }
      if (silence != null) {
        silence.probing = true;
      }
      calls.put(++entered, new Call(caller, System.nanoTime(), weight, silence));
      return entered;
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("Interrupted while waiting for the store");
    } finally {
      lock.unlock();
    }
  }

  private boolean isFullFor(Caller caller) {
    long now = System.nanoTime();
    noteSlowStages(now);
    Window window = windowOf(caller);
    return calls.size() >= window.size
        && !hasPlaceOfItsOwn(caller)
        && callsIn(window)
                .filter(call -> call.caller.equals(caller) || holdsUpOthers(call, now))
                .count()
            >= window.size;
  }

  private Window windowOf(Caller caller) {
    return caller.isStage() && slowStages.containsKey(caller) ? ofSlowStages : usual;
  }

  private Stream<Call> callsIn(Window window) {
    Stream<Call> all = calls.values().stream();
    return anyIsSlow() ? all.filter(call -> windowOf(call.caller) == window) : all;
  }

  private void noteSlowStages(long now) {
    for (Call call : calls.values()) {
      if (now - call.startNanos < quickNanos) {
        // The rest are younger.
        return;
      }
      if (call.caller.isStage() && (now - call.startNanos) / call.weight >= quickNanos) {
        noteSlow(call.caller);
      }
    }
  }

  /** The map's size would count entries that have expired. */
  private boolean anyIsSlow() {
    return slowStages.keySet().iterator().hasNext();
  }

  private void noteSlow(Caller stage) {
    if (!anyIsSlow()) {
      ofSlowStages.size = usual.size;
    }
    if (slowStages.put(stage, true) == null) {
      // If it is the whole store that is slow, each new stage must begin with fewer calls.
      usual.size = Math.max(LEAST, usual.size / 2);
    }
  }

  private boolean hasPlaceOfItsOwn(Caller caller) {
    return !caller.isStage()
        && calls.size() < most
        && calls.values().stream().noneMatch(call -> call.caller.equals(caller));
  }

  private boolean holdsUpOthers(Call call, long now) {
    return call.probed == null && now - call.startNanos < overdueNanos;
  }

  void leave(long number, long tookNanos) {
    lock.lock();
    try {
      long now = System.nanoTime();
      noteSlowStages(now);
      boolean someAreStuck = !calls.values().stream().allMatch(call -> holdsUpOthers(call, now));
      Call call = requireNonNull(calls.remove(number));
      boolean timedOut = tookNanos == FAILED && now - call.startNanos > slowNanos;
      if (timedOut) {
        silent.putIfAbsent(call.caller, new Silence());
      } else {
        silent.remove(call.caller);
      }
      if (call.probed == null) {
        resize(windowOf(call.caller), number, tookNanos);
      } else {
        call.probed.probing = false;
        call.probed.failedProbes += timedOut ? 1 : 0;
      }
      if (someAreStuck || timedOut || anyIsSlow()) {
        // The first who wait may be those who cannot go.
        room.signalAll();
      } else {
        room.signal();
        room.signal();
      }
    } finally {
      lock.unlock();
    }
  }

  private void resize(Window window, long call, long tookNanos) {
    if (tookNanos > slowNanos) {
      window.size = Math.max(LEAST, call < window.lastQuick ? window.size - 1 : window.size / 2);
    } else if (tookNanos < quickNanos) {
      window.lastQuick = Math.max(window.lastQuick, call);
      // A window that is not in use has shown nothing about a wider one.
      if (2 * (callsIn(window).count() + 1) > window.size) {
        window.size = Math.min(most, window.size + 1);
      }
    }
  }

  /** That of the calling thread's window. */
  int size() {
    return windowOf(Caller.current()).size;
  }
}
