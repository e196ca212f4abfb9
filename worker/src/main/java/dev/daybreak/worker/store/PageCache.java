package dev.daybreak.worker.store;

import dev.daybreak.engine.memory.DiskSpace;
import dev.daybreak.task.run.Caching;
import dev.daybreak.task.run.FileOutput;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Chooses the files that the kernel's page cache may hold: as many as surely fit. The others go
 * past it. Thread-safe.
 *
 * <p>Invariant: unwritten pages never fill the cache. They would push out the JVM's own code, and
 * the answer to the leader's ping would wait for a page of it, behind all those writes. Nor is a
 * file read through a cache that has dropped it, for the kernel would read ahead megabytes that
 * nobody wants yet.
 */
final class PageCache {
  private static final Logger LOG = LoggerFactory.getLogger(PageCache.class);

  /** Linux starts to write a page after 30 s. From then on, it costs nothing to drop. */
  private static final long WRITTEN_NANOS = Duration.ofMinutes(1).toNanos();

  private record Entry(long bytes, long sinceNanos) {}

  private final long limitBytes;
  private final LongSupplier nanoClock;
  private final SequencedMap<Path, Entry> cached = new LinkedHashMap<>();
  private final AtomicLong spilledBytes = new AtomicLong();
  private long cachedBytes;

  PageCache(long limitBytes, LongSupplier nanoClock) {
    this.limitBytes = limitBytes;
    this.nanoClock = nanoClock;
  }

  /** With no limit if the file system cannot be used past the cache, as a trial file shows. */
  static PageCache of(long limitBytes, Path trial) throws IOException {
    Files.deleteIfExists(trial);
    try (var file = new FileOutput(trial, Caching.DIRECT, Caching.SECTOR_BYTES, _ -> {})) {
      file.append(ByteBuffer.allocate(Caching.SECTOR_BYTES));
      return new PageCache(limitBytes, System::nanoTime);
    } catch (IOException | UnsupportedOperationException refused) {
      LOG.info("All runs will pass through the page cache: {}", refused.toString());
      return new PageCache(Long.MAX_VALUE, System::nanoTime);
    } finally {
      Files.deleteIfExists(trial);
    }
  }

  /** How to write a new file of about this size. */
  synchronized Caching admit(Path path, long bytes) {
    long now = nanoClock.getAsLong();
    while (bytes <= limitBytes
        && bytes > limitBytes - cachedBytes
        && cached.firstEntry() instanceof Map.Entry<Path, Entry> oldest
        && now - oldest.getValue().sinceNanos > WRITTEN_NANOS) {
      forget(oldest.getKey());
    }
    if (bytes > limitBytes - cachedBytes) {
      return Caching.DIRECT;
    }
    forget(path);
    cached.put(path, new Entry(bytes, now));
    cachedBytes += bytes;
    return Caching.CACHED;
  }

  /** How to write a new file that may grow to any size, or may never be read. */
  Caching bypass() {
    return limitBytes == Long.MAX_VALUE ? Caching.CACHED : Caching.DIRECT;
  }

  /** How to read a file. One that has gone past the cache joins it if there is room by now. */
  synchronized Caching forReading(Path path, long bytes) {
    if (cached.containsKey(path)) {
      return Caching.CACHED;
    }
    return bytes <= limitBytes - cachedBytes ? admit(path, bytes) : Caching.DIRECT;
  }

  /** Spills are read in short pieces, so all are cached. They have half as much room again. */
  DiskSpace forSpills(DiskSpace space) {
    return new DiskSpace() {
      @Override
      public void take(long bytes) {
        space.take(bytes);
        spilledBytes.addAndGet(bytes);
      }

      @Override
      public void giveBack(long bytes) {
        space.giveBack(bytes);
        spilledBytes.addAndGet(-bytes);
      }

      @Override
      public boolean overflowsPageCache() {
        return spilledBytes.get() > limitBytes / 2;
      }
    };
  }

  /** Without a limit, it is not known what the kernel has kept. */
  synchronized boolean has(Path path) {
    return limitBytes < Long.MAX_VALUE && cached.containsKey(path);
  }

  synchronized void forget(Path path) {
    if (cached.remove(path) instanceof Entry entry) {
      cachedBytes -= entry.bytes;
    }
  }
}
