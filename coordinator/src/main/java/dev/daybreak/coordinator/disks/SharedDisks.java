package dev.daybreak.coordinator.disks;

import dev.daybreak.api.Grants;
import dev.daybreak.api.TableDefinition;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.table.IcebergUrl;
import dev.daybreak.plan.table.PinnedFile;
import dev.daybreak.plan.table.PinnedTable;
import dev.daybreak.storage.source.Partitions;
import dev.daybreak.storage.store.ObjectStore;
import dev.daybreak.storage.store.StoreException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Guards a leader's use of local folders. By itself a node cannot tell a bare mount point from an
 * empty folder, so the operator marks each disk. Of an unmarked one, the pool keeps only {@link
 * MountNotes}.
 *
 * <p>Invariant: a place is used only while every disk that it lies on or reaches has the id that is
 * declared for it, in the pool's file or in {@link DiskMarkers}.
 *
 * <p>Calls block. They fail with a {@link StoreException} that a later try may not meet, or with an
 * {@link UnmarkedDiskException}.
 */
public final class SharedDisks {
  private static final Logger LOG = LoggerFactory.getLogger(SharedDisks.class);

  /** Finds the disks of one place. */
  private interface Survey {
    void add(DiskSurvey to, String place) throws IOException;
  }

  private final AllowedFolders allowed;
  private final MountNotes notes;
  private final Path mountinfo;
  private final AtomicBoolean missed = new AtomicBoolean();

  public SharedDisks(ObjectStore store, StateFolder state, AllowedFolders allowed) {
    this(store, state, allowed, MountPoints.OF_PROCESS);
  }

  /** The same, with another table of mounts than the kernel's. */
  public SharedDisks(ObjectStore store, StateFolder state, AllowedFolders allowed, Path mountinfo) {
    this.allowed = allowed;
    this.notes = new MountNotes(store, state);
    this.mountinfo = mountinfo;
  }

  /** For a pool that allows no local folder. */
  public static SharedDisks none(ObjectStore store, StateFolder state) {
    return new SharedDisks(store, state, new AllowedFolders(List.of(), Map.of()));
  }

  /** Logs what the operator has yet to do. It touches no disk, since one may hang. */
  public void warnOfUnmarked() {
    for (Path folder : allowed.folders()) {
      if (AllowedFolders.needsMarker(folder) && !allowed.ids().containsKey(folder)) {
        LOG.warn(UnmarkedDiskException.ofAllowed(folder).getMessage());
      }
    }
  }

  /**
   * Makes a call that uses these places. What it finds below a bare mount point proves nothing, so
   * whatever its end, this fails unless their disks were there throughout.
   */
  public <T> T using(List<String> places, Function<HeldDisks, T> call) {
    return holding(places, ofTable(_ -> false), this::noteMiss, call);
  }

  /** The same for tables, which may have further disks inside. An operator has no grants. */
  public <T> T reading(List<String> tables, @Nullable Grants grants, Supplier<T> call) {
    Predicate<Path> listed =
        real ->
            allowed.holding(real) != null
                && (grants == null || Grants.anyHolds(grants.read(), real.toString()));
    return holding(tables, ofTable(listed), this::noteMiss, _ -> call.get());
  }

  /** The same for one object or folder, whose name is no glob. Nothing within it is walked. */
  <T> T at(String url, Supplier<T> call) {
    Survey one = (survey, place) -> survey.require(new Reach(RealPaths.of(Path.of(place)), ""));
    return holding(List.of(url), one, this::noteMiss, _ -> call.get());
  }

  /** The same for a sweep. Nobody waits for it, so a miss is no reason to hand over. */
  public <T> T sweeping(String place, Function<HeldDisks, T> call) {
    return holding(List.of(place), ofTable(_ -> false), () -> {}, call);
  }

  /** Fails if this node lacks a disk that holds the place. */
  public void requireMounted(String place) {
    var _ = using(List.of(place), _ -> true);
  }

  /** The same for the files that an Iceberg table names, which may lie anywhere. */
  public void requireMounted(List<PinnedFile> files) {
    List<String> folders =
        files.stream()
            .map(PinnedFile::url)
            .filter(SharedDisks::isLocal)
            .map(Partitions::folderOf)
            .distinct()
            .toList();
    var _ = using(folders, _ -> true);
  }

  /** The same for tables that have just been pinned, by their names. */
  public void requireMounted(Map<String, TableDefinition> tables, Map<String, PinnedTable> pinned) {
    tables.forEach(
        (name, table) -> {
          if (!table.columns().isEmpty()) {
            requireMarkedIfMountPoint(table.path());
          }
          if (IcebergUrl.is(table.path()) && pinned.get(name) instanceof PinnedTable found) {
            requireMounted(found.files());
          }
        });
  }

  /** For a table that may be empty, as which its bare mount point would be read. */
  public void requireMarkedIfMountPoint(String table) {
    if (!table.startsWith("/")) {
      return;
    }
    try {
      Path start = Reach.of(table).start();
      if (allowed.holding(start) instanceof Path top
          && !top.equals(start)
          && MountPoints.read(mountinfo).has(start)
          && Files.isDirectory(start)
          && !DiskMarkers.exists(DiskMarkers.beside(start))) {
        throw UnmarkedDiskException.ofMount(start);
      }
    } catch (IOException e) {
      throw cannotLook(e);
    }
  }

  private <T> T holding(
      List<String> places, Survey of, Runnable onMiss, Function<HeldDisks, T> call) {
    List<String> local = places.stream().filter(SharedDisks::isLocal).toList();
    if (local.isEmpty() || allowed.folders().isEmpty()) {
      return call.apply(new HeldDisks(mountinfo, new MountPoints(Map.of()), onMiss));
    }
    try {
      for (boolean first = true; ; first = false) {
        try (var held = new HeldDisks(mountinfo, MountPoints.read(mountinfo), onMiss)) {
          var survey = new DiskSurvey(allowed, held);
          for (String place : local) {
            of.add(survey, place);
          }
          MountPoints mounts = MountPoints.read(mountinfo);
          if (first && !held.areUnmovedIn(mounts)) {
            continue; // The survey itself makes an automounter mount its disks.
          }
          survey.requireNoted(notes, mounts);
          survey.requireMarked(mounts);
          survey.noteUnmarked(notes, mounts);
          T result = whileUnmoved(held, call);
          survey.requireMarked(MountPoints.read(mountinfo));
          return result;
        }
      }
    } catch (IOException e) {
      throw cannotLook(e);
    }
  }

  private static Survey ofTable(Predicate<Path> listed) {
    return (survey, url) -> {
      if (IcebergUrl.is(url)) {
        for (String part : List.of("", "metadata", "data")) {
          survey.require(new Reach(RealPaths.of(Path.of(IcebergUrl.place(url), part)), ""));
        }
      } else {
        Reach reach = Reach.of(url);
        survey.require(reach);
        if (!reach.glob().isEmpty()) {
          // A new output in "scans [2026]" only looks like a glob.
          survey.require(new Reach(RealPaths.of(Path.of(url)), ""));
        }
        new TableWalk(survey, reach, listed).run();
      }
    };
  }

  private static <T> T whileUnmoved(HeldDisks held, Function<HeldDisks, T> call) {
    held.requireUnmoved();
    try {
      return call.apply(held);
    } finally {
      held.requireUnmoved();
    }
  }

  /**
   * Asks a guard about a place. A link to a missing disk leads nowhere, so its refusal stands only
   * with that disk there. Takes the folders that are granted, or null for an operator.
   */
  public String guarding(String url, @Nullable List<String> granted, Supplier<String> guard) {
    try {
      return guard.get();
    } catch (JobException refusal) {
      if (refusal.code() != ErrorCode.ACCESS_DENIED || !isLinkedInto(granted, url)) {
        throw refusal;
      }
      return using(List.of(url), _ -> guard.get());
    }
  }

  /** A team learns nothing of what lies outside its grants, not even by way of "..". */
  private static boolean isLinkedInto(@Nullable List<String> granted, String url) {
    if (!isLocal(url)) {
      return false;
    }
    Path path = Path.of(IcebergUrl.place(url));
    try {
      Path real = RealPaths.of(path);
      return path.equals(path.normalize())
          && !real.equals(path)
          && (granted == null || Grants.anyHolds(granted, real.toString()));
    } catch (IOException _) {
      return false;
    }
  }

  private static boolean isLocal(String url) {
    return IcebergUrl.place(url).startsWith("/");
  }

  private void noteMiss() {
    missed.set(true);
  }

  /** Whether a call has missed a disk since this was last asked. */
  public boolean takeMiss() {
    return missed.getAndSet(false);
  }

  static StoreException cannotLook(IOException e) {
    return new StoreException(
        StoreException.Kind.TRY_AGAIN, "Cannot look at a shared disk: %s.".formatted(e), e);
  }
}
