package dev.daybreak.storage.parquet;

import dev.daybreak.engine.memory.CacheEntry;
import dev.daybreak.engine.memory.MemoryPool;
import dev.daybreak.engine.memory.TaskContext;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.table.PinnedFile;
import dev.daybreak.storage.parquet.page.Buffer;
import dev.daybreak.storage.parquet.page.Bytes;
import dev.daybreak.storage.parquet.page.LoadedChunk;
import dev.daybreak.storage.source.BackgroundReads;
import dev.daybreak.storage.store.ObjectStore;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The column chunks of one table that a worker has at hand: those fetched ahead of need, and, while
 * several running jobs read the table, those that one of them has decompressed.
 *
 * <p>Invariant: everything here is in memory that the pool can take back, or has granted to a read
 * that is under way, and is keyed by ETag. A chunk that is missing is simply read again, so the
 * shelf never decides an answer.
 */
public final class ChunkShelf {
  /** Chunks this close are fetched together: the gap costs less than another request. */
  private static final long MAX_GAP_BYTES = 64 << 10;

  private static final long MAX_MERGED_BYTES = 8 << 20;
  private static final long MAX_FETCH_BYTES = 256 << 20;

  /** No chunk is shared that would take more than this fraction of the pool. */
  private static final int SHARED_CHUNKS_IN_POOL = 64;

  private record Key(PinnedFile file, long offset, long length) {}

  /** What a scan gets for a chunk. */
  sealed interface Held {
    /** The scan gives the array back once it has finished with the chunk. */
    record Stored(Bytes bytes, FetchedArray array) implements Held {}

    record Loaded(LoadedChunk chunk) implements Held {}

    /** It was not asked for, or there was no room for it. */
    record Missing() implements Held {}
  }

  private static final class Slot {
    final Key key;
    volatile CompletableFuture<Held> content = new CompletableFuture<>();
    volatile @Nullable CacheEntry entry;

    /** Whether a task has reserved memory for it. Reads that are only ahead may be left out. */
    volatile boolean reserved;

    /** Whether some scan has been given the stored chunk. Guarded by the slot. */
    boolean taken;

    Slot(Key key) {
      this.key = key;
    }
  }

  private final ObjectStore store;
  private final MemoryPool pool;
  private final Set<String> jobs = ConcurrentHashMap.newKeySet();
  private final Map<Key, Slot> slots = new ConcurrentHashMap<>();

  public ChunkShelf(ObjectStore store, MemoryPool pool) {
    this.store = store;
    this.pool = pool;
  }

  public void join(String job) {
    jobs.add(job);
  }

  /** Forgets a job. If it was the last, drops every chunk and returns true. */
  public boolean leave(String job) {
    jobs.remove(job);
    if (!jobs.isEmpty()) {
      return false;
    }
    slots.values().forEach(this::drop);
    return true;
  }

  ObjectStore store() {
    return store;
  }

  /**
   * Starts to fetch those chunks of one file's row groups that are not here, as far as memory
   * allows.
   *
   * @param reserved whether the caller has reserved memory for them
   */
  void request(List<GroupPlan> plans, boolean reserved) {
    List<Key> keys =
        plans.stream()
            .flatMap(
                plan ->
                    plan.chunks().stream()
                        .map(chunk -> new Key(plan.file(), chunk.offset(), chunk.length())))
            .sorted(Comparator.comparingLong(Key::offset))
            .toList();
    if (reserved) {
      plans.forEach(this::reserve);
    }
    List<Slot> run = new ArrayList<>();
    for (Key chunk : keys) {
      Slot slot = new Slot(chunk);
      slot.reserved = reserved;
      if (chunk.length() > MAX_FETCH_BYTES || slots.putIfAbsent(slot.key, slot) != null) {
        continue;
      }
      // Another scan may already be waiting for the slot, so it is answered even if it is dropped.
      account(slot, chunk.length());
      if (!run.isEmpty() && !continues(run, slot.key)) {
        fetch(List.copyOf(run));
        run.clear();
      }
      run.add(slot);
    }
    if (!run.isEmpty()) {
      fetch(run);
    }
  }

  /** Claims the reads that are under way, before {@link #giveUp} drops them or not at all. */
  private synchronized void reserve(GroupPlan plan) {
    for (Footer.Chunk chunk : plan.chunks()) {
      if (slots.get(new Key(plan.file(), chunk.offset(), chunk.length())) instanceof Slot slot) {
        slot.reserved = true;
      }
    }
  }

  /** Drops a read ahead that found no room, unless a task has claimed it meanwhile. */
  private synchronized boolean giveUp(List<Slot> run) {
    if (run.stream().anyMatch(slot -> slot.reserved)) {
      return false;
    }
    run.forEach(this::drop);
    return true;
  }

  private static boolean continues(List<Slot> run, Key next) {
    long gap = next.offset - run.getLast().key.offset - run.getLast().key.length;
    return gap >= 0
        && gap <= MAX_GAP_BYTES
        && next.offset + next.length - run.getFirst().key.offset <= MAX_MERGED_BYTES;
  }

  private void fetch(List<Slot> run) {
    Key first = run.getFirst().key;
    Key last = run.getLast().key;
    int length = (int) (last.offset + last.length - first.offset);
    BackgroundReads.EXECUTOR.execute(
        () -> {
          try {
            List<Slot> wanted = run.stream().filter(slot -> slots.get(slot.key) == slot).toList();
            if (!wanted.isEmpty()) {
              boolean reserved = wanted.stream().anyMatch(slot -> slot.reserved);
              pool.ifRoomToRead(length, reserved, () -> read(run, length));
              if (!reserved && !run.getFirst().content.isDone() && !giveUp(wanted)) {
                pool.ifRoomToRead(length, true, () -> read(run, length));
              }
            }
          } catch (RuntimeException | Error e) {
            if (!(e instanceof JobException known && known.code() == ErrorCode.OUT_OF_MEMORY)) {
              for (Slot slot : run) {
                drop(slot);
                slot.content.completeExceptionally(e);
              }
            }
          }
          for (Slot slot : run) {
            if (!slot.content.isDone()) {
              drop(slot);
              slot.content.complete(new Held.Missing());
            }
          }
        });
  }

  private void read(List<Slot> run, int length) {
    Key first = run.getFirst().key;
    var array = new FetchedArray(pool.arrays(), length + Buffer.PADDING, run.size());
    store.read(first.file.url(), first.file.etag(), first.offset, array.bytes, 0, length);
    for (Slot slot : run) {
      int start = (int) (slot.key.offset - first.offset);
      slot.content.complete(
          new Held.Stored(new Bytes(array.bytes, start, start + (int) slot.key.length), array));
    }
  }

  /**
   * Waits for a chunk that was requested.
   *
   * @param loader decompresses the chunk, if it is worth keeping for other jobs; null if it must
   *     not be kept
   */
  Held take(
      PinnedFile file,
      Footer.Chunk chunk,
      @Nullable Function<Bytes, LoadedChunk> loader,
      TaskContext task) {
    Slot slot = slots.get(new Key(file, chunk.offset(), chunk.length()));
    if (slot == null) {
      return new Held.Missing();
    }
    BackgroundReads.await(slot.content, task);
    synchronized (slot) {
      Held held = slot.content.resultNow();
      CacheEntry entry = slot.entry;
      if (!(held instanceof Held.Stored(var bytes, var array))) {
        if (entry != null) {
          entry.touch();
        }
        return held;
      }
      if (slot.taken) {
        return array.tryShare() ? held : new Held.Missing();
      }
      slot.taken = true;
      if (loader == null
          || jobs.size() < 2
          || !hasSpareMemory()
          || chunk.uncompressedLength() > pool.capacityBytes() / SHARED_CHUNKS_IN_POOL) {
        drop(slot);
        return held;
      }
      LoadedChunk loaded = loader.apply(bytes);
      if (!loaded.shows(array.bytes)) {
        array.giveBack();
      }
      slot.content = CompletableFuture.completedFuture(new Held.Loaded(loaded));
      account(slot, loaded.retainedBytes());
      return slot.content.resultNow();
    }
  }

  /**
   * Jobs pass over a large table one after another, so a chunk that pushed out another would be
   * gone before its next use. It would only have filled the collector's old generation.
   */
  private boolean hasSpareMemory() {
    return pool.reservedBytes() + pool.cachedBytes() <= pool.capacityBytes() / 2;
  }

  private void account(Slot slot, long bytes) {
    CacheEntry before = slot.entry;
    if (before != null) {
      before.close();
    }
    slot.entry = pool.tryCache(bytes, () -> slots.remove(slot.key, slot));
    // Checked after the entry is set, so that a slot dropped meanwhile leaves no entry behind.
    if (slot.entry == null || jobs.isEmpty() || slots.get(slot.key) != slot) {
      drop(slot);
    }
  }

  private void drop(Slot slot) {
    slots.remove(slot.key, slot);
    CacheEntry entry = slot.entry;
    if (entry != null) {
      entry.close();
    }
  }
}
