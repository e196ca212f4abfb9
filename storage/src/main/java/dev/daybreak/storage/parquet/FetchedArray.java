package dev.daybreak.storage.parquet;

import dev.daybreak.engine.memory.MemoryPool;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * The array that some neighbouring chunks were fetched into. It goes back to the pool with its last
 * claim, or else is left to the collector, which would otherwise copy every chunk that waits.
 *
 * <p>Invariant: only a holder of a claim reads it, since the next fetch overwrites it.
 */
final class FetchedArray {
  final byte[] bytes;
  private final MemoryPool pool;
  private final AtomicInteger claims;

  /** It starts with a claim for each chunk. */
  FetchedArray(int length, int chunks, MemoryPool pool) {
    this.pool = pool;
    bytes = pool.takeSlab(length);
    claims = new AtomicInteger(chunks);
  }

  /** Returns false if the array has gone back. */
  boolean tryClaim() {
    return claims.updateAndGet(count -> count == 0 ? 0 : count + 1) > 0;
  }

  void release() {
    if (claims.decrementAndGet() == 0) {
      pool.keepSlab(bytes);
    }
  }
}
