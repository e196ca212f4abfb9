package dev.daybreak.coordinator.trails;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;

/** Tells a refusal that lasts from one that passes, which only time can do. Thread-safe. */
final class Refusals {
  private static final Duration LASTING_AFTER = Duration.ofSeconds(5);
  private static final Duration PAUSE = Duration.ofMillis(500);

  private final Set<Object> lasting = ConcurrentHashMap.newKeySet();

  /** Tries again until that succeeds or the refusal has lasted. One that has is not waited for. */
  void waitOut(Object refuser, BooleanSupplier attempt) {
    long start = System.nanoTime();
    while (!lasting.contains(refuser)) {
      Uninterruptibles.sleepUninterruptibly(PAUSE);
      if (attempt.getAsBoolean()) {
        return;
      }
      if (System.nanoTime() - start > LASTING_AFTER.toNanos()) {
        lasting.add(refuser);
      }
    }
  }

  boolean hasLasted(Object refuser) {
    return lasting.contains(refuser);
  }

  void ended(Object refuser) {
    lasting.remove(refuser);
  }
}
