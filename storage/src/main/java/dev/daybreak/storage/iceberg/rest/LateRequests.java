package dev.daybreak.storage.iceberg.rest;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.time.Duration;
import java.util.Map;
import java.util.function.LongSupplier;

/** Tells when a request that got no reply can no longer arrive. Thread-safe. */
public final class LateRequests {
  /** How long after a call was given up, or its leader fell, it is taken to have had its effect. */
  public static final Duration LONGEST = Duration.ofMinutes(15);

  private final LongSupplier nanoTime;
  private final Cache<String, Long> quietFromNanos =
      Caffeine.newBuilder().maximumSize(10_000).build();

  private final Cache<String, String> erasedNotes =
      Caffeine.newBuilder().maximumSize(10_000).build();

  LateRequests(LongSupplier nanoTime) {
    this.nanoTime = nanoTime;
  }

  /** The time counts from the first question, which only the leader may ask. */
  boolean mayArrive(String key) {
    long now = nanoTime.getAsLong();
    return now - requireNonNull(quietFromNanos.get(key, _ -> now + LONGEST.toNanos())) < 0;
  }

  void answered(String key) {
    quietFromNanos.put(key, nanoTime.getAsLong());
  }

  /** Takes the keys of requests, by job, whose notes are about to go with their schema. */
  void remember(Map<String, String> keys) {
    erasedNotes.putAll(keys);
  }

  boolean mayArriveFrom(String job) {
    return erasedNotes.getIfPresent(job) instanceof String key && mayArrive(key);
  }
}
