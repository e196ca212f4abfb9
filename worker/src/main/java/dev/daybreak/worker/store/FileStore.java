package dev.daybreak.worker.store;

import static java.util.Objects.requireNonNull;

import dev.daybreak.engine.memory.Billing;
import dev.daybreak.engine.memory.DiskSpace;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.stage.StageSummary;
import dev.daybreak.protocol.Range;
import dev.daybreak.protocol.RunId;
import dev.daybreak.protocol.StageId;
import dev.daybreak.storage.store.FolderLock;
import dev.daybreak.task.run.Caching;
import dev.daybreak.task.run.CorruptRunException;
import dev.daybreak.task.run.ReadWindows;
import dev.daybreak.task.run.RunWriter;
import dev.daybreak.wire.Timers;
import dev.daybreak.worker.control.Event;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.core.JacksonException;

/**
 * The files that the control logic names by number. Thread-safe.
 *
 * <p>A new run stays in memory while there is room ({@link BlockMemory}). Most runs of a short job
 * are deleted there. A crash loses the young ones, which the leader makes again.
 */
public final class FileStore implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(FileStore.class);
  private static final int MOST_WRITE_BYTES = 4 << 20;
  private static final Pattern OWN_NAME = Pattern.compile("[0-9]{1,18}\\.(runs?|fetched)|spill-.*");
  private static final Set<PosixFilePermission> PRIVATE =
      PosixFilePermissions.fromString("rwx------");

  private final Path runs;
  private final Path spills;
  private final String cluster;
  private final FolderLock lock;
  private final BlockMemory memory;
  private final PageCache pageCache;
  private final Compaction compaction;
  private final long memoryBytes;
  private final DiskBudget budget;
  private final Ledger ledger = new Ledger();
  private final Map<Path, DiskBudget.Claim> claims = new ConcurrentHashMap<>();
  private final Map<Long, StoredFile> files = new ConcurrentHashMap<>();
  private final AtomicLong lastName = new AtomicLong();
  private final ScheduledThreadPoolExecutor writing = thread("write-out");
  private final ScheduledThreadPoolExecutor compacting = thread("compact");
  private final ScheduledThreadPoolExecutor deleting = thread("delete");

  /** A store that may fill its disk, and leaves the page cache alone. */
  public FileStore(Path dir, String cluster, long memoryBytes) {
    this(dir, cluster, memoryBytes, 0, DiskBudget.unbounded());
  }

  /**
   * Takes the folder for this process alone.
   *
   * @param cacheBytes how much of the page cache its files may take
   */
  public FileStore(Path dir, String cluster, long memoryBytes, long cacheBytes, DiskBudget budget) {
    this.budget = budget;
    this.cluster = cluster;
    runs = dir.resolve("runs");
    spills = dir.resolve("spill");
    memory = new BlockMemory(memoryBytes, this::merge, writing);
    compaction = new Compaction(this, memoryBytes, compacting);
    this.memoryBytes = memoryBytes;
    try {
      if (Files.notExists(dir.resolve("worker.lock"))) {
        requireNoStrangersIn(runs);
        requireNoStrangersIn(spills);
      }
      makeFolders();
      lock = FolderLock.take(dir, "worker");
      pageCache = PageCache.of(cacheBytes, spills.resolve("spill-trial"));
    } catch (IOException e) {
      throw unusable(dir, e);
    }
    Timers.every(Duration.ofSeconds(1), writing, memory::tick);
  }

  /**
   * Keeps the intact runs that an earlier process of this cluster left, and deletes its other
   * files.
   */
  public List<Event.Recovered> recover() {
    List<Event.Recovered> found = new ArrayList<>();
    try (Stream<Path> spilled = Files.list(spills);
        Stream<Path> stored = Files.list(runs)) {
      spilled.filter(FileStore::isOwn).forEach(this::deleteNow);
      for (Path path : stored.filter(FileStore::isOwn).toList()) {
        List<Event.Recovered> inFile = recover(path);
        if (inFile.isEmpty()) {
          deleteNow(path);
        }
        found.addAll(inFile);
      }
    } catch (IOException e) {
      throw unusable(runs, e);
    }
    return found;
  }

  public Ledger ledger() {
    return ledger;
  }

  /** What it has for blocks. */
  public long memoryBytes() {
    return memoryBytes;
  }

  public Path spillFolder() {
    return spills;
  }

  /** Room for the spills of the task that makes this file. */
  public DiskSpace spillSpace(long file) {
    return pageCache.forSpills(budget.open(file));
  }

  public RunDraft newRun(long file) {
    return new RunDraft(this, file, pathOfRun(file), memory);
  }

  /** Ends a run, and returns its size. */
  public long seal(long file, RunDraft draft, RunId run, StageSummary summary) {
    Backing sealed = draft.seal(new RunLabel(cluster, run, summary));
    long bytes = sealed instanceof DiskBacking disk ? disk.bytes : sealed.index().bytes();
    add(file, StoredFile.ofRun(run, bytes, sealed));
    return bytes;
  }

  /** Room for what a fold makes of fetched blocks. A restart deletes it, as it does those. */
  public RunDraft newFold(long file) {
    return new RunDraft(this, file, newPath(FileContents.FETCHED), memory);
  }

  /** The size of a file's blocks, and the part of that which is on disk. */
  public record Size(long bytes, long diskBytes) {}

  /** Ends a fold, which stands for these runs. They are in order. */
  public Size sealFold(long file, RunDraft draft, Kind kind, List<Range> runs) {
    Backing sealed = draft.sealAsFetched(runs.getFirst().start());
    long bytes = sealed.index().bytes();
    add(file, new StoredFile(kind, runs, bytes, sealed));
    return new Size(bytes, sealed instanceof DiskBacking ? bytes : 0);
  }

  /** Writes every run that is in memory to disk now. */
  public void writeOutAll() {
    memory.writeOutAll();
  }

  /** Room for fetched blocks: memory if it can be had, or else the disk. */
  public IncomingFile newFetch(long file, long bytes) {
    return new IncomingFile(this, file, newPath(FileContents.FETCHED), memory, bytes);
  }

  /** Room on disk for the copy of a run, which a restart will find like any other. */
  public IncomingFile newCopy(long file, long bytes) {
    return new IncomingFile(this, file, pathOfRun(file), null, bytes);
  }

  /** A file, whose backing the caller must release, or null if it has been deleted. */
  @Nullable StoredFile acquire(long file) {
    while (true) {
      // One that cannot be retained has just been deleted, or moved.
      StoredFile stored = files.get(file);
      if (stored == null) {
        return null;
      }
      if (stored.backing().retain()) {
        memory.used(stored.kind());
        return stored;
      }
    }
  }

  /** Notes one read of a stage's runs from disk for a peer. */
  public void noteRead(StageId stage, long bytes, long nanos) {
    compaction.noteRead(stage, bytes, nanos);
  }

  /** A run's summary, or throws {@link CorruptRunException}. */
  public StageSummary summary(long file) {
    try (HeldRuns held = new HeldRuns(this)) {
      StoredFile stored = held.hold(file);
      if (stored == null) {
        throw new CorruptRunException(file, "it has been deleted", null);
      }
      return RunLabel.decode(stored.backing().label(stored.runs().getFirst())).summary();
    }
  }

  /** Never waits for the disk. */
  public synchronized void delete(long file) {
    if (files.remove(file) instanceof StoredFile stored) {
      memory.deleted(file, stored);
      stored.backing().release();
    }
  }

  /** How much more the disk takes. It also restores the folders, if they were removed. */
  public long freeBytes() {
    try {
      makeFolders();
      return budget.freeBytes();
    } catch (IOException e) {
      return 0;
    }
  }

  /** Whether a failure to write says that the disk is full, or else that it is broken. */
  public static ErrorCode diskFault(Throwable failure) {
    for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
      if (cause instanceof JobException known && known.code() == ErrorCode.DISK_FULL) {
        return ErrorCode.DISK_FULL;
      }
      // The JDK gives no error number, only the C library's words.
      String message = String.valueOf(cause.getMessage());
      if (message.contains("No space left") || message.contains("quota exceeded")) {
        return ErrorCode.DISK_FULL;
      }
    }
    return ErrorCode.DISK_FAILED;
  }

  @Override
  public void close() {
    compacting.shutdownNow();
    compacting.close();
    writing.close();
    writeOutAll();
    deleting.close();
    lock.close();
  }

  synchronized void add(long file, StoredFile stored) {
    files.put(file, stored);
    if (stored.backing() instanceof MemoryBacking) {
      memory.added(file, stored);
    } else {
      memory.writing(file, stored);
    }
  }

  /** Has a file read from another backing, unless it has been deleted or moved meanwhile. */
  synchronized void move(long file, StoredFile from, Backing to) {
    if (from.equals(files.get(file)) && to.retain()) {
      files.put(file, from.movedTo(to));
      memory.removed(file, from);
      from.backing().release();
    }
  }

  /** The numbers of the files of a kind that are on disk, by where they lie. */
  Map<DiskBacking, List<Long>> onDisk(Kind kind) {
    Map<DiskBacking, List<Long>> found = new LinkedHashMap<>();
    files.forEach(
        (file, stored) -> {
          if (stored.kind().equals(kind) && stored.backing() instanceof DiskBacking disk) {
            found.computeIfAbsent(disk, _ -> new ArrayList<>()).add(file);
          }
        });
    return found;
  }

  /** Frees the heap that indexes of files on disk take. They are read again when needed. */
  public void dropIndexes() {
    for (StoredFile stored : files.values()) {
      if (stored.backing() instanceof DiskBacking disk) {
        disk.forgetContents();
      }
    }
  }

  /** How many stretches of files a merge can read ahead. */
  int mergeWindows() {
    return Math.clamp(memoryBytes / 8 / ReadWindows.WINDOW_BYTES, 8, 1024);
  }

  /** Starts a file of about this size. A direct write waits for the disk, so large ones are few. */
  RunWriter newWriter(long file, Path path, long bytes, Caching caching) {
    int pieceBytes =
        caching == Caching.CACHED
            ? RunWriter.PIECE_BYTES
            : Math.clamp(
                Math.min(bytes, memoryBytes / 64), RunWriter.PIECE_BYTES, MOST_WRITE_BYTES);
    return new RunWriter(path, claim(file, path), caching, Integer.highestOneBit(pieceBytes));
  }

  boolean hasRoomFor(long bytes) {
    return budget.hasRoomFor(bytes);
  }

  PageCache pageCache() {
    return pageCache;
  }

  Path pathOfRun(long file) {
    return runs.resolve(file + FileContents.RUN);
  }

  /** A fetch may be tried twice, and a run merged twice, before the first file has been deleted. */
  Path newPath(String extension) {
    return runs.resolve(lastName.incrementAndGet() + extension);
  }

  /** The room of a file that is about to be written. It is given back with {@link #deleteNow}. */
  DiskSpace claim(long file, Path path) {
    return claims.computeIfAbsent(path, _ -> budget.open(file));
  }

  /** Takes over a file that is whole. */
  DiskBacking written(Path path, FileContents contents) {
    if (claims.get(path) instanceof DiskBudget.Claim claim) {
      claim.finish();
    }
    return new DiskBacking(path, contents, this::deleteLater);
  }

  void deleteLater(Path path) {
    budget.willDelete(() -> deleteNow(path));
    deleting.execute(budget::runDeletions);
  }

  /** Merges files into one on disk, and returns whether the disk took it. */
  public boolean merge(List<Long> members) {
    try (Merge merge = new Merge(this, members)) {
      if (!merge.isEmpty()) {
        if (!budget.hasRoomFor(merge.bytes())) {
          return false;
        }
        Billing.run(merge.payer(), merge::write);
      }
      return true;
    } catch (JobException e) {
      // Once memory is full, tasks will meet the disk and report it.
      LOG.warn("{} Its blocks stay where they were.", e.getMessage());
      return false;
    }
  }

  private static ScheduledThreadPoolExecutor thread(String name) {
    return new ScheduledThreadPoolExecutor(
        1,
        Thread.ofPlatform().name(name).daemon().factory(),
        new ThreadPoolExecutor.DiscardPolicy());
  }

  /** The worker may have been given a folder that was in use, and "runs" is a common name. */
  private static boolean isOwn(Path path) {
    return OWN_NAME.matcher(String.valueOf(path.getFileName())).matches();
  }

  private List<Event.Recovered> recover(Path path) {
    String name = String.valueOf(path.getFileName());
    if (!name.endsWith(FileContents.RUN) && !name.endsWith(FileContents.MERGED)) {
      return List.of();
    }
    try {
      FileContents contents = FileContents.load(path);
      List<Event.Recovered> found = new ArrayList<>();
      Map<Integer, Long> bytes = contents.index().bytesByRun();
      for (Map.Entry<Integer, Long> member : contents.files().entrySet()) {
        RunLabel label = RunLabel.decode(requireNonNull(contents.labels().get(member.getKey())));
        // A crash just after a merge leaves a run in two files.
        if (label.cluster().equals(cluster) && !files.containsKey(member.getValue())) {
          long size = bytes.getOrDefault(member.getKey(), 0L);
          found.add(new Event.Recovered(member.getValue(), label.run(), size));
        }
      }
      if (!found.isEmpty()) {
        claims.put(path, budget.found(found.getFirst().file(), Files.size(path)));
        lastName.accumulateAndGet(Long.parseLong(name, 0, name.indexOf('.'), 10), Math::max);
        Backing backing = written(path, contents);
        for (Event.Recovered run : found) {
          backing.retain();
          add(run.file(), StoredFile.ofRun(run.run(), run.bytes(), backing));
        }
        backing.release();
      }
      return found;
    } catch (CorruptRunException | JacksonException | IOException e) {
      LOG.info("Deleting {}: {}", path, e.getMessage());
      return List.of();
    }
  }

  /** For a first start. A folder that a worker has made is private, and so is known by its mode. */
  private static void requireNoStrangersIn(Path folder) throws IOException {
    if (!Files.isDirectory(folder) || Files.getPosixFilePermissions(folder).equals(PRIVATE)) {
      return;
    }
    try (Stream<Path> files = Files.list(folder)) {
      for (Path file : files.filter(FileStore::isOwn).toList()) {
        if (Files.size(file) > 0 && !holdsRuns(file)) {
          throw new JobException(
              ErrorCode.INVALID_ARGUMENT,
              "%s is named like a worker's files, and would be deleted. Move it, or give the worker its own folder."
                  .formatted(file));
        }
      }
    }
  }

  private static boolean holdsRuns(Path file) {
    try {
      var _ = FileContents.load(file);
      return true;
    } catch (CorruptRunException | JacksonException | NumberFormatException _) {
      return false;
    }
  }

  private void makeFolders() throws IOException {
    for (Path folder : List.of(runs, spills)) {
      if (!Files.isDirectory(folder)) {
        Files.createDirectories(folder);
        Files.setPosixFilePermissions(folder, PRIVATE);
      }
    }
  }

  void deleteNow(Path path) {
    try {
      Files.deleteIfExists(path);
    } catch (IOException e) {
      LOG.warn("Cannot delete {}: {}", path, e.toString());
    }
    pageCache.forget(path);
    if (claims.remove(path) instanceof DiskBudget.Claim claim) {
      claim.close();
    }
  }

  private static JobException unusable(Path folder, IOException cause) {
    return new JobException(
        ErrorCode.DISK_FAILED,
        "Cannot use %s (%s). Give the worker a writable folder.".formatted(folder, cause),
        cause);
  }
}
