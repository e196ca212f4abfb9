package dev.daybreak.storage.source;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;

/**
 * Facts about versions of files, each read once in the background however many ask for it. A key
 * must hold the ETag. Failures are neither kept nor logged: they go to those who asked.
 */
public final class FileMemo<K, V> {
  private final Executor threads;
  private final Cache<K, V> known;
  private final ConcurrentMap<K, CompletableFuture<V>> reading = new ConcurrentHashMap<>();

  public FileMemo(long capacityBytes, ToIntFunction<V> bytesOf) {
    this(Caffeine.newBuilder(), capacityBytes, bytesOf, BackgroundReads.EXECUTOR);
  }

  /**
   * Keeps a fact only for so long. Its reads have threads of their own, and may wait for others.
   */
  public FileMemo(long capacityBytes, ToIntFunction<V> bytesOf, Duration kept) {
    this(
        Caffeine.newBuilder().expireAfterWrite(kept),
        capacityBytes,
        bytesOf,
        Thread::startVirtualThread);
  }

  private FileMemo(
      Caffeine<Object, Object> builder,
      long capacityBytes,
      ToIntFunction<V> bytesOf,
      Executor threads) {
    this.threads = threads;
    known =
        builder
            .executor(Runnable::run)
            .maximumWeight(capacityBytes)
            .weigher((K _, V value) -> bytesOf.applyAsInt(value))
            .build();
  }

  /** Whether the fact is at hand, or is being read. */
  public boolean has(K key) {
    return known.asMap().containsKey(key) || reading.containsKey(key);
  }

  public CompletableFuture<V> get(K key, Supplier<V> read) {
    V value = known.getIfPresent(key);
    if (value != null) {
      return CompletableFuture.completedFuture(value);
    }
    return reading.computeIfAbsent(
        key, _ -> CompletableFuture.supplyAsync(() -> load(key, read), threads));
  }

  private V load(K key, Supplier<V> read) {
    try {
      V value = read.get();
      known.put(key, value);
      return value;
    } finally {
      reading.remove(key);
    }
  }
}
