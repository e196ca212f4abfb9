package dev.daybreak.worker.store;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The memory for blocks: who may have how much of it, and which files leave it for the disk.
 * Thread-safe.
 *
 * <p>Files leave by {@link Kind}, many at once and merged by bucket, so that what a consumer wants
 * of them is one long read. Runs go before fetched blocks, which are about to be read. First go
 * those that have been read just once, which only a repair will want, then the longest unused.
 */
final class BlockMemory {

  /** Merging takes about 100 bytes of heap a block, however short, so their number is bounded. */
  private static final int BYTES_PER_MERGED_BLOCK = 512;

  private static final int ALWAYS_MERGED_BLOCKS = 1 << 15;

  /** With nothing stored for so long, the disk may as well prepare for a restart. */
  private static final int QUIET_SECONDS = 10;

  /** A restart finds all runs that are older than this. */
  private static final int MOST_AGE_SECONDS = 60;

  private record Young(StoredFile stored, long sinceSecond) {
    /** Writing a file that is being read would free nothing yet. */
    boolean isFree() {
      return stored.backing().references() == 1;
    }

    boolean isSpent() {
      return isFree() && stored.wasReadOnce();
    }
  }

  private final PagePool pool;
  private final long limitBytes;
  private final Predicate<List<Long>> writeOut;
  private final Executor background;
  private final AtomicBoolean due = new AtomicBoolean();
  // Fair, so that a task which waits for room takes it before the next file is begun.
  private final Lock writing = new ReentrantLock(true);
  // In order of use.
  private final SequencedMap<Kind, Map<Long, Young>> young = new LinkedHashMap<>(16, 0.75f, true);
  private final List<StoredFile> leaving = new ArrayList<>();

  /** The sizes of the runs that went to disk unread, and are still there. */
  private final Map<Long, Long> writtenUnread = new HashMap<>();

  private long writtenUnreadBytes;
  private long runBytes;
  private long second;
  private long lastStoredSecond;
  private volatile boolean diskRefuses;

  /** {@code writeOut} merges files onto the disk, and returns whether it could. */
  BlockMemory(long limitBytes, Predicate<List<Long>> writeOut, Executor background) {
    pool = new PagePool(limitBytes);
    this.limitBytes = pool.limitBytes();
    this.writeOut = writeOut;
    this.background = background;
  }

  Pages newPages() {
    return new Pages(pool);
  }

  /**
   * Makes room for more of a run, or returns false if what it has should go to disk. It may have as
   * much as it leaves for other runs.
   */
  boolean growDraft(Pages pages, long bytes) {
    if (pages.hasRoomFor(bytes)) {
      return true;
    }
    boolean modest = pages.size() + bytes <= limitBytes / 16;
    return (modest || pages.size() + 2 * bytes <= pool.freeBytes() + runBytes())
        && (reserve(pages, bytes) || makeRoom(() -> reserve(pages, bytes), modest));
  }

  /** Room for a fetch, if that takes no writing. */
  @Nullable Pages tryForFetch(long bytes) {
    Pages pages = newPages();
    return fitsFetch(bytes) && reserveForFetch(pages, bytes) ? pages : null;
  }

  /** The same, waiting for other files to be written. */
  @Nullable Pages forFetch(long bytes) {
    Pages pages = newPages();
    return fitsFetch(bytes) && makeRoom(() -> reserveForFetch(pages, bytes), true) ? pages : null;
  }

  synchronized void added(long file, StoredFile stored) {
    young
        .computeIfAbsent(stored.kind(), _ -> new LinkedHashMap<>())
        .put(file, new Young(stored, second));
    runBytes += stored.kind().fetched() ? 0 : stored.bytes();
    lastStoredSecond = second;
  }

  /** The file is going to disk, or has gone there straight. Writing it counts as reading it. */
  synchronized void writing(long file, StoredFile stored) {
    if (!stored.kind().fetched()
        && !stored.wasReadOnce()
        && writtenUnread.putIfAbsent(file, stored.bytes()) == null) {
      writtenUnreadBytes += stored.bytes();
    }
  }

  synchronized void deleted(long file, StoredFile stored) {
    writtenUnreadBytes -= Objects.requireNonNullElse(writtenUnread.remove(file), 0L);
    removed(file, stored);
  }

  /** The file has been deleted or written. */
  synchronized void removed(long file, StoredFile stored) {
    if (young.get(stored.kind()) instanceof Map<Long, Young> files && files.remove(file) != null) {
      runBytes -= stored.kind().fetched() ? 0 : stored.bytes();
      leaving.add(stored);
      if (files.isEmpty()) {
        young.remove(stored.kind());
      }
    }
  }

  synchronized void used(Kind kind) {
    var _ = young.get(kind);
  }

  /** Call once a second. */
  void tick() {
    diskRefuses = false;
    synchronized (this) {
      second++;
      var _ = leavingBytes();
    }
    while (writeNext(this::overdue)) {
      // Each round writes one file.
    }
  }

  /** Writes each run to a file of its own. */
  void writeOutAll() {
    writing.lock();
    try {
      for (long file : runs()) {
        var _ = writeOut.test(List.of(file));
      }
    } finally {
      writing.unlock();
    }
  }

  private boolean fitsFetch(long bytes) {
    return bytes <= limitBytes / 4;
  }

  private boolean reserve(Pages pages, long bytes) {
    boolean granted = pages.reserve(bytes, 0);
    writeIfShort();
    return granted;
  }

  private boolean reserveForFetch(Pages pages, long bytes) {
    boolean granted = pages.reserveWhole(bytes, limitBytes / 8);
    writeIfShort();
    return granted;
  }

  private void writeIfShort() {
    if (isShort() && due.compareAndSet(false, true)) {
      background.execute(
          () -> {
            try {
              while (writeNext(() -> isShort() ? leastUsedEvenIfRead() : List.of())) {
                // Each round writes one file.
              }
            } finally {
              due.set(false);
            }
          });
    }
  }

  /** Below this, runs are written in the background, so that nobody need wait for it. */
  private boolean isShort() {
    long lacking = limitBytes / 4 - pool.freeBytes();
    return lacking > 0 && !diskRefuses && runBytes() > limitBytes / 8 && leavingBytes() < lacking;
  }

  /** Of files that are gone from memory, but for those who were reading them. */
  private synchronized long leavingBytes() {
    leaving.removeIf(stored -> stored.backing().references() == 0);
    return leaving.stream().mapToLong(StoredFile::bytes).sum();
  }

  private boolean makeRoom(BooleanSupplier reserve, boolean evenOfFetches) {
    writing.lock();
    try {
      while (!reserve.getAsBoolean()) {
        if (!writeNext(() -> leastUsed(evenOfFetches))) {
          return false;
        }
      }
      return true;
    } finally {
      writing.unlock();
    }
  }

  private boolean writeNext(Supplier<List<Long>> choice) {
    writing.lock();
    try {
      List<Long> files = diskRefuses ? List.of() : choice.get();
      if (files.isEmpty()) {
        return false;
      }
      diskRefuses = !writeOut.test(files);
      return !diskRefuses;
    } finally {
      writing.unlock();
    }
  }

  /** Some task or peer is always reading a stage that is being consumed, so it is never free. */
  private synchronized List<Long> leastUsedEvenIfRead() {
    List<Long> files = leastUsed(false);
    return files.isEmpty() ? leastUsed(false, _ -> true, limitBytes / 128) : files;
  }

  /** Writing a few bytes would cost a read later, and free next to nothing. */
  private synchronized List<Long> leastUsed(boolean evenOfFetches) {
    List<Long> files = leastUsed(false, Young::isSpent, limitBytes / 128);
    if (files.isEmpty()) {
      files = leastUsed(false, Young::isFree, limitBytes / 128);
    }
    if (files.isEmpty() && runBytes > limitBytes / 16) {
      files = leastUsed(false, Young::isFree, 0);
    }
    return files.isEmpty() && evenOfFetches ? leastUsed(true, Young::isFree, 1) : files;
  }

  private List<Long> leastUsed(boolean fetched, Predicate<Young> wanted, long leastBytes) {
    var kinds = young.sequencedEntrySet();
    // The latest fetches are for the task that will run last.
    for (var entry : fetched ? kinds.reversed() : kinds) {
      if (entry.getKey().fetched() == fetched) {
        var sizes =
            entry.getValue().values().stream()
                .filter(wanted)
                .mapToLong(file -> file.stored.bytes())
                .summaryStatistics();
        if (sizes.getCount() > 0 && sizes.getSum() >= leastBytes) {
          return batch(entry.getValue(), wanted, writtenUnreadBytes / 2);
        }
      }
    }
    return List.of();
  }

  private synchronized List<Long> overdue() {
    for (var entry : young.entrySet()) {
      long age = second - entry.getValue().values().iterator().next().sinceSecond;
      if (!entry.getKey().fetched()
          && (age > MOST_AGE_SECONDS || second - lastStoredSecond > QUIET_SECONDS)) {
        return batch(entry.getValue(), _ -> true, limitBytes);
      }
    }
    return List.of();
  }

  /**
   * Of runs, from a sixteenth to half of the memory at once: none is free until all are written. A
   * worker that only just overflows should write little, since every reader will wait for its disk.
   * One that has written much needs long reads. Runs that have been read go an eighth at a time.
   */
  private List<Long> batch(Map<Long, Young> files, Predicate<Young> wanted, long aboutBytes) {
    long mostBytes =
        files.values().stream().filter(wanted).allMatch(Young::isSpent)
            ? limitBytes / 8
            : Math.clamp(aboutBytes, limitBytes / 16, limitBytes / 2);
    List<Long> batch = new ArrayList<>();
    long bytes = 0;
    long blocks = 0;
    long mostBlocks = Math.max(ALWAYS_MERGED_BLOCKS, limitBytes / BYTES_PER_MERGED_BLOCK);
    for (var entry : files.entrySet()) {
      if (bytes < mostBytes && blocks < mostBlocks && wanted.test(entry.getValue())) {
        batch.add(entry.getKey());
        StoredFile stored = entry.getValue().stored;
        writing(entry.getKey(), stored);
        bytes += stored.kind().fetched() ? 0 : stored.bytes();
        blocks += stored.backing() instanceof MemoryBacking held ? held.index().blocks() : 0;
      }
    }
    return batch;
  }

  private synchronized List<Long> runs() {
    return young.entrySet().stream()
        .filter(entry -> !entry.getKey().fetched())
        .flatMap(entry -> entry.getValue().keySet().stream())
        .toList();
  }

  private synchronized long runBytes() {
    return runBytes;
  }
}
