package dev.daybreak.storage.iceberg.metadata;

import dev.daybreak.storage.store.HeapBudget;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;

/**
 * The threads and the memory of one piece of work on a table. The library's own threads are shared
 * by all tables, so a slow one would hold up the rest. Thread-safe.
 */
public final class TableWork {
  public static final int THREADS = 8;

  private static final int HEAP_PER_ENTRY = 1024;

  /** So much of a data file's entry may be its columns' statistics, most of which are not kept. */
  private static final int DROPPED_PER_ENTRY = 4096;

  /** A block's buffer doubles as it is unpacked. */
  private static final int HEAP_PER_BLOCK_BYTE = 3;

  public final HeapBudget.Share room = HeapBudget.current();
  public final SmallManifests small = new SmallManifests();
  public final ExecutorService threads = new ManifestThreads(THREADS);

  private final Set<String> counted = ConcurrentHashMap.newKeySet();
  private int opened;
  private long largestBytes;
  private long forOpenFiles;

  /** Counts a file that is about to be read. As many of the largest as there are threads may be. */
  void opens(long bytes) {
    room.take(grown(1, bytes));
  }

  /** Counts what is kept of a file's entries, once however often it is read. */
  void parses(String url, AvroFile file, boolean ofDataFiles) {
    long kept = file.unpackedBytes() - (ofDataFiles ? DROPPED_PER_ENTRY * file.records() : 0);
    room.take(
        grown(0, HEAP_PER_BLOCK_BYTE * file.largestBlockBytes())
            + (counted.add(url) ? HEAP_PER_ENTRY * file.records() + 2 * Math.max(0, kept) : 0));
  }

  private synchronized long grown(int files, long bytes) {
    long before = forOpenFiles;
    opened = Math.min(THREADS, opened + files);
    largestBytes = Math.max(largestBytes, bytes);
    forOpenFiles = opened * largestBytes;
    return forOpenFiles - before;
  }
}
