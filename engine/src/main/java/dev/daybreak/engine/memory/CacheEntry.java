package dev.daybreak.engine.memory;

/** Bytes that the pool may take back at any moment, least recently used first. */
public final class CacheEntry implements AutoCloseable {
  private final MemoryPool pool;
  private final long bytes;
  private final Runnable onEvict;

  CacheEntry(MemoryPool pool, long bytes, Runnable onEvict) {
    this.pool = pool;
    this.bytes = bytes;
    this.onEvict = onEvict;
  }

  public long bytes() {
    return bytes;
  }

  /** Marks the entry as just used, so that it is evicted last. */
  public void touch() {
    pool.touch(this);
  }

  /** Gives the bytes back without calling the eviction callback. */
  @Override
  public void close() {
    pool.remove(this);
  }

  void evicted() {
    onEvict.run();
  }
}
