package dev.daybreak.worker.store;

import dev.daybreak.protocol.Range;
import dev.daybreak.task.run.FileInput;
import dev.daybreak.task.run.RunBlocks;
import dev.daybreak.task.run.RunBytes;
import dev.daybreak.task.run.RunIndex;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The disjoint runs that one task, reply or merge reads, by where they lie. Their bytes stay until
 * this is closed. One thread uses it at a time.
 */
public final class HeldRuns implements AutoCloseable {
  private static final int MOST_OPEN_FILES = 64;

  /** Those of the runs that lie in one file on disk, or in one stretch of memory. */
  public final class Group implements RunBytes {
    private final Backing backing;
    // Each is a run's first split in the high half, and its place in the files in the low half.
    private long[] runs = new long[1];
    private long[] files = new long[1];
    private int count;
    private boolean sorted = true;
    private @Nullable FileInput input;

    private Group(Backing backing) {
      this.backing = backing;
    }

    /** It may read the disk, and throws {@link CorruptRunException} if that fails. */
    public RunIndex index() {
      return backing.index();
    }

    /** A whole run's label. It may fail as {@link #index} does. */
    public byte[] label(Range run) {
      return backing.label(run);
    }

    /** Some buckets of its runs. It may fail as {@link #index} does. */
    public RunBlocks.Part part(int fromBucket, int toBucket) {
      Object name = backing instanceof DiskBacking disk ? disk.path : "in memory";
      return new RunBlocks.Part(name, index(), this, this::has, fromBucket, toBucket);
    }

    /** Whether the run that starts at this split is one of them. */
    public boolean has(int run) {
      return find(run) >= 0;
    }

    public long fileOf(int run) {
      return files[(int) runs[find(run)]];
    }

    public LongStream files() {
      return Arrays.stream(files, 0, count).distinct();
    }

    @Override
    public boolean isOnDisk() {
      return backing instanceof DiskBacking;
    }

    /** Whether a read would say nothing of the disk's speed. */
    public boolean isCached() {
      return !(backing instanceof DiskBacking disk) || store.pageCache().has(disk.path);
    }

    @Override
    public void read(long offset, ByteBuffer into) throws IOException {
      switch (backing) {
        case MemoryBacking memory -> memory.read(offset, into);
        case DiskBacking disk -> open(disk).read(offset, into);
      }
    }

    private FileInput open(DiskBacking disk) throws IOException {
      if (input == null) {
        if (open.size() == MOST_OPEN_FILES) {
          open.removeLast().closeInput();
        }
        input = new FileInput(disk.path, store.pageCache().forReading(disk.path, disk.bytes));
        open.add(this);
      }
      return input;
    }

    private void closeInput() {
      try (FileInput _ = input) {
        input = null;
      } catch (IOException _) {
        // Nothing was written, so nothing is lost.
      }
    }

    private void add(int run, long file) {
      if (count == runs.length) {
        runs = Arrays.copyOf(runs, 2 * count);
        files = Arrays.copyOf(files, 2 * count);
      }
      runs[count] = (long) run << Integer.SIZE | count;
      files[count++] = file;
      sorted = false;
    }

    private int find(int run) {
      if (!sorted) {
        Arrays.sort(runs, 0, count);
        sorted = true;
      }
      int found = Arrays.binarySearch(runs, 0, count, (long) run << Integer.SIZE);
      int at = found >= 0 ? found : -found - 1;
      return at < count && runs[at] >>> Integer.SIZE == run ? at : -1;
    }
  }

  private final FileStore store;
  private final Map<Long, StoredFile> held = new HashMap<>();
  private final Map<Backing, Group> groups = new LinkedHashMap<>();
  private final List<Group> open = new ArrayList<>();

  public HeldRuns(FileStore store) {
    this.store = store;
  }

  /** Returns false if the file has been deleted, or lacks the run. It never waits for the disk. */
  public boolean add(long file, Range run) {
    StoredFile stored = hold(file);
    if (stored == null || !stored.has(run)) {
      return false;
    }
    groups.computeIfAbsent(stored.backing(), Group::new).add(run.start(), file);
    return true;
  }

  /** The file as it is now and will stay here, or null if it has been deleted. */
  @Nullable StoredFile hold(long file) {
    if (!held.containsKey(file) && store.acquire(file) instanceof StoredFile stored) {
      held.put(file, stored);
    }
    return held.get(file);
  }

  public Collection<Group> groups() {
    return groups.values();
  }

  @Override
  public void close() {
    open.forEach(Group::closeInput);
    open.clear();
    held.values().forEach(stored -> stored.backing().release());
    held.clear();
    groups.clear();
  }
}
