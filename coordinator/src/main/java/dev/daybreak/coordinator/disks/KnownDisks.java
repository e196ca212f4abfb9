package dev.daybreak.coordinator.disks;

import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.toSet;

import dev.daybreak.api.Grants;
import dev.daybreak.coordinator.log.Stored;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.table.IcebergUrl;
import dev.daybreak.plan.table.PinnedFile;
import dev.daybreak.storage.source.Partitions;
import dev.daybreak.storage.store.Condition;
import dev.daybreak.storage.store.ObjectContent;
import dev.daybreak.storage.store.ObjectStore;
import dev.daybreak.storage.store.ObjectStores;
import dev.daybreak.storage.store.StoreException;
import dev.daybreak.storage.table.Mounts;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Remembers, in the state store, the allowed folders and the disks that are mounted below them. By
 * itself a node cannot tell a bare mount point from an empty folder.
 *
 * <p>Invariant: a place is used only while this node sees each noted folder that it lies in or
 * reaches. A note is replaced or dropped only on a sign that no missing or hidden disk can give.
 *
 * <p>Calls block, and fail with a {@link StoreException} that a later try may not meet.
 */
public final class KnownDisks {
  private static final Duration KEPT_FOR = Duration.ofSeconds(1);
  private static final Duration WATCH_EVERY = Duration.ofSeconds(1);
  private static final Duration WATCHER_KEEPS_FOR = Duration.ofSeconds(30);
  private static final int MAX_AWAY = 1000;
  private static final Pattern FROM_WILDCARD = Pattern.compile("(?s)(?<=/)[^/]*[*?\\[{].*");

  /**
   * What is stored.
   *
   * @param away disks whose mount points went with a folder above them, which may only have been
   *     renamed. The newest is last. None is missed until that folder is back.
   */
  record Sightings(List<Sighting> all, List<Sighting> away) {
    Sightings {
      away = requireNonNullElse(away, List.of());
    }

    Sightings(List<Sighting> all) {
      this(all, List.of());
    }
  }

  /** Changes to the notes that have yet to be stored. */
  private static final class Draft {
    final List<Sighting> all;
    final List<Sighting> away;

    Draft(Sightings notes) {
      all = new ArrayList<>(notes.all());
      away = new ArrayList<>(notes.away());
    }

    void drop(Sighting sighting, FolderView view) {
      all.remove(sighting);
      if (!sighting.hasParentOf(view)) {
        away.add(sighting);
      }
    }

    void bringBack(Sighting sighting) {
      away.remove(sighting);
      if (all.stream().noneMatch(each -> each.folder().equals(sighting.folder()))) {
        all.add(sighting);
      }
    }

    Sightings notes() {
      return new Sightings(all, away.subList(Math.max(0, away.size() - MAX_AWAY), away.size()));
    }
  }

  private record Copy(Sightings notes, Condition unchanged, long readNanos) {
    List<Sighting> sightings() {
      return notes.all();
    }

    Set<String> withFiles() {
      return sightings().stream()
          .filter(each -> !each.isHollow())
          .map(Sighting::folder)
          .collect(toSet());
    }
  }

  /** Where a listing starts, and a glob below that, or nothing for all that is there. */
  private record Reach(Path start, String glob) {
    static Reach of(String path) {
      // A name such as "scans [2026]" stands for itself if there is such a file or folder.
      String start =
          Files.exists(Path.of(path)) ? path : FROM_WILDCARD.matcher(path).replaceFirst("");
      return new Reach(Path.of(start), path.substring(start.length()));
    }
  }

  private enum Need {
    /** Nobody waits for it, so a miss is no reason to hand over. */
    CHORE,
    JOB,
    EMPTY_TABLE
  }

  private final ObjectStore store;
  private final String url;
  private final List<Path> allowed;
  private final boolean oneMachine;
  private final StateFolder state;
  private final Path mountinfo;
  private final AtomicBoolean missed = new AtomicBoolean();

  /** The noted folders that this process has had, mounted or bare. */
  private final Set<String> hadHere = ConcurrentHashMap.newKeySet();

  /** For a noted disk, the id of the mount that this process has seen its mount point lie on. */
  private final Map<String, Long> mountBelow = new ConcurrentHashMap<>();

  private volatile @Nullable Copy copy;

  /** Takes the allowed folders by their real paths. */
  public KnownDisks(ObjectStore store, StateFolder state, List<String> allowed) {
    this(store, state, allowed, false);
  }

  /** The same, for a pool that may be known to have no other machine than this. */
  public KnownDisks(
      ObjectStore store, StateFolder state, List<String> allowed, boolean oneMachine) {
    this(store, state, allowed, oneMachine, Path.of("/proc/self/mountinfo"));
  }

  /** The same, with another table of mounts than the kernel's. */
  public KnownDisks(
      ObjectStore store,
      StateFolder state,
      List<String> allowed,
      boolean oneMachine,
      Path mountinfo) {
    this.oneMachine = oneMachine;
    this.mountinfo = mountinfo;
    this.store = store;
    this.state = state;
    this.url = state.url() + "/disks";
    this.allowed = allowed.stream().map(Path::of).toList();
  }

  /** Notes the allowed folders that this node has, before any job needs them. */
  public void lookAround() {
    for (Path folder : allowed) {
      // It is looked at again whenever it is used.
      var _ = tryToNote(folder.toString());
    }
  }

  /** Notes new disks among the allowed folders, and drops removed ones, until interrupted. */
  public void watchMounts() {
    Set<String> noted = new HashSet<>();
    try {
      while (!allowed.isEmpty()) {
        noteMounts(noted);
        Thread.sleep(WATCH_EVERY);
      }
    } catch (InterruptedException _) {
      // The node is stopping.
    }
  }

  /** Takes the mounts that have been dealt with, each with the record that it went into. */
  void noteMounts(Set<String> noted) {
    try {
      MountPoints mounts = MountPoints.read(mountinfo);
      List<String> shared = mounts.visible().keySet().stream().filter(this::isShared).toList();
      Copy stored =
          shared.isEmpty() && copy instanceof Copy kept ? kept : stored(WATCHER_KEEPS_FOR);
      dropRemoved(stored, mounts);
      Set<String> before = Set.copyOf(noted);
      noted.clear();
      for (String mount : shared) {
        // So a disk is noted again once an operator has deleted the record.
        String done = mount + mounts.holding(mount) + stored.unchanged();
        if (before.contains(done) || (tryToNote(mount) && !isNotedAsPlainFolder(mount))) {
          noted.add(done);
        }
      }
    } catch (IOException | StoreException | InvalidPathException _) {
      // The next look may fare better.
    }
  }

  /**
   * An empty disk does not replace the note of a mount point with files, but its first file must.
   */
  private boolean isNotedAsPlainFolder(String mount) {
    return stored(WATCHER_KEEPS_FOR).sightings().stream()
        .anyMatch(each -> each.folder().equals(mount) && !each.isHollow() && !each.isTop());
  }

  /** Most mounts are not the business of a pool that may use every folder. */
  private boolean isShared(String mount) {
    return allowed.stream()
        .anyMatch(folder -> folder.getParent() != null && Grants.holds(folder.toString(), mount));
  }

  private void dropRemoved(Copy stored, MountPoints mounts) throws IOException {
    var left = new Draft(stored.notes());
    for (Sighting sighting : stored.sightings()) {
      Path folder = Path.of(sighting.folder());
      if (mounts.has(folder)) {
        sawHere(folder, mounts);
      } else if (isAllowed(folder) && !mounts.holding(sighting.folder()).isAutomounter()) {
        try {
          FolderView view = viewOf(folder);
          if (wasRemoved(sighting, view, stored.sightings())) {
            left.drop(sighting, view);
          }
        } catch (IOException _) {
          // A faulty disk stays known, and keeps no other from being noted.
        }
      }
    }
    returned(stored, this::isAllowed).forEach(left::bringBack);
    if (!left.notes().equals(stored.notes())) {
      var _ = tryToReplace(stored, left.notes());
    }
  }

  /** Among the disks that are away, those whose mount point's parent is there again. */
  private List<Sighting> returned(Copy stored, Predicate<Path> matters) throws IOException {
    List<Sighting> away =
        stored.notes().away().stream()
            .filter(each -> matters.test(Path.of(each.folder())))
            .toList();
    if (away.isEmpty()) {
      return List.of();
    }
    MountPoints mounts = MountPoints.read(mountinfo);
    return away.stream().filter(each -> isBack(each, mounts)).toList();
  }

  private static boolean isBack(Sighting sighting, MountPoints mounts) {
    Path folder = Path.of(sighting.folder());
    try {
      FolderView view = FolderView.Look.at(folder).on(mounts);
      return view.real().equals(folder) && sighting.isBackAt(view);
    } catch (IOException _) {
      // A folder that cannot be looked at is not read either.
      return false;
    }
  }

  private void sawHere(Path folder, MountPoints mounts) {
    hadHere.add(folder.toString());
    if (mounts.has(folder) && folder.getParent() instanceof Path parent) {
      mountBelow.put(folder.toString(), mounts.holding(parent.toString()).id());
    }
  }

  private boolean isAllowed(Path real) {
    return allowed.stream().anyMatch(real::startsWith);
  }

  private boolean tryToNote(String folder) {
    try {
      var _ = check(folder, Need.CHORE);
      return true;
    } catch (StoreException | InvalidPathException _) {
      return false;
    }
  }

  /**
   * Makes a call that uses these places. What it finds below a bare mount point proves nothing, so
   * whatever its end, this fails unless their disks were there throughout.
   */
  public <T> T using(List<String> places, Function<HeldDisks, T> call) {
    return using(places, Need.JOB, call);
  }

  /** The same for tables, whose links may lead to further disks. An operator has no grants. */
  public <T> T reading(List<String> tables, @Nullable Grants grants, Supplier<T> call) {
    return using(tables, _ -> using(linkedFrom(tables, grants), _ -> call.get()));
  }

  /** One place for each set of known disks that a link leads to. */
  private List<String> linkedFrom(List<String> tables, @Nullable Grants grants) {
    List<String> local = tables.stream().filter(table -> table.startsWith("/")).toList();
    if (local.isEmpty() || allowed.isEmpty()) {
      return List.of();
    }
    Copy stored = stored(KEPT_FOR);
    List<Path> known =
        Stream.concat(stored.sightings().stream(), stored.notes().away().stream())
            .map(each -> Path.of(each.folder()))
            .toList();
    Predicate<Path> open =
        real ->
            !known.isEmpty()
                && isAllowed(real)
                && (grants == null || Grants.anyHolds(grants.read(), real.toString()));
    Map<List<Path>, String> byDisks = new LinkedHashMap<>();
    for (String table : local) {
      Reach reach = Reach.of(table);
      try {
        for (Path target : Links.below(FolderView.realPath(reach.start()), reach.glob(), open)) {
          byDisks.putIfAbsent(
              known.stream().filter(folder -> overlaps(folder, target, "")).toList(),
              target.toString());
        }
      } catch (AccessDeniedException _) {
        // The job's own call is refused too, and names the file.
      } catch (IOException e) {
        throw cannotLook(table, e);
      }
    }
    return List.copyOf(byDisks.values());
  }

  /** The same for a sweep, which can wait for the disk or for another leader. */
  public <T> T sweeping(String place, Function<HeldDisks, T> call) {
    return using(List.of(place), Need.CHORE, call);
  }

  private <T> T using(List<String> places, Need need, Function<HeldDisks, T> call) {
    Map<Path, FolderView> folders = new HashMap<>();
    places.forEach(place -> check(place, need).forEach(view -> folders.put(view.real(), view)));
    try (var held = new HeldDisks(folders.values(), mountinfo)) {
      held.hold();
      T result;
      try {
        result = call.apply(held);
      } catch (RuntimeException e) {
        held.requireUnmoved();
        throw e;
      }
      places.forEach(place -> check(place, need));
      held.requireUnmoved();
      return result;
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
    String place = IcebergUrl.place(url);
    if (!place.startsWith("/")) {
      return false;
    }
    Path path = Path.of(place);
    try {
      Path real = FolderView.realPath(path);
      return path.equals(path.normalize())
          && !real.equals(path)
          && (granted == null || Grants.anyHolds(granted, real.toString()));
    } catch (IOException _) {
      return false;
    }
  }

  /** Whether a call has missed a disk since this was last asked. */
  public boolean takeMiss() {
    return missed.getAndSet(false);
  }

  /** Fails if this node lacks a disk that holds the place, or a part of it. */
  public void requireMounted(String place) {
    var _ = check(place, Need.JOB);
  }

  /** The same for a table that has been listed, whose files may show further disks. */
  public void requireMounted(String table, List<PinnedFile> files) {
    Need need = files.isEmpty() ? Need.EMPTY_TABLE : Need.JOB;
    List<FolderView> seen = check(table, need);
    if (table.startsWith("/") && !allowed.isEmpty() && noteDisksWithin(table)) {
      seen = check(table, need);
    }
    Map<Path, String> unchecked = oneOnEachMount(files);
    if (!seen.isEmpty()) {
      Map<String, Sighting> notes = new HashMap<>();
      stored(KEPT_FOR).sightings().forEach(each -> notes.put(each.folder(), each));
      for (FolderView view : seen) {
        if (notes.get(view.real().toString()) instanceof Sighting note
            && note.isUpToDateWith(view)) {
          unchecked.remove(view.real());
        }
      }
    }
    unchecked.values().forEach(this::requireMounted);
  }

  /** A disk that holds only links is on no file's real path. Returns whether any was new. */
  private boolean noteDisksWithin(String table) {
    Reach reach = Reach.of(table);
    try {
      Path start = FolderView.realPath(reach.start());
      Set<String> withFiles = stored(KEPT_FOR).withFiles();
      List<Path> found = new ArrayList<>();
      for (String mount : MountPoints.read(mountinfo).visible().keySet()) {
        try {
          if (mount.startsWith(start + "/")
              && !isShared(mount)
              && !withFiles.contains(mount)
              && overlaps(Path.of(mount), start, reach.glob())
              && Mounts.hasFile(Path.of(mount))) {
            found.add(Path.of(mount));
          }
        } catch (InvalidPathException _) {
          // No listing names a file there.
        }
      }
      if (found.size() > 1) {
        noteTogether(found);
        withFiles = stored(KEPT_FOR).withFiles();
      }
      for (Path mount : found) {
        if (!withFiles.contains(mount.toString())) {
          var _ = tryToNote(mount.toString());
        }
      }
      return !found.isEmpty();
    } catch (IOException e) {
      throw cannotLook(table, e);
    }
  }

  /** Notes in one write the disks that have files of their own, and no note on or below them. */
  private void noteTogether(List<Path> disks) {
    try {
      Copy stored = stored(KEPT_FOR);
      List<Path> known = stored.sightings().stream().map(each -> Path.of(each.folder())).toList();
      List<Path> fresh =
          disks.stream()
              .filter(
                  disk ->
                      isAllowed(disk) && known.stream().noneMatch(each -> each.startsWith(disk)))
              .toList();
      List<FolderView> views = FolderView.ofAll(fresh, mountinfo);
      MountPoints mounts = MountPoints.read(mountinfo);
      Set<Path> filled = fresh.stream().filter(disk -> hasOwnFile(disk, mounts)).collect(toSet());
      List<FolderView> later = FolderView.ofAll(fresh, mountinfo);
      var left = new Draft(stored.notes());
      for (int i = 0; i < views.size(); i++) {
        FolderView view = views.get(i);
        if (filled.contains(view.real())
            && view.mountPoint().equals(view.real())
            && view.isStill(later.get(i))) {
          left.all.add(Sighting.of(view, true));
          sawHere(view.real(), mounts);
        }
      }
      if (!left.notes().equals(stored.notes())) {
        var _ = tryToReplace(stored, left.notes());
      }
    } catch (IOException | StoreException _) {
      // Each is then tried alone.
    }
  }

  private static boolean hasOwnFile(Path folder, MountPoints mounts) {
    return Mounts.hasFile(folder, entry -> !mounts.has(entry));
  }

  private Map<Path, String> oneOnEachMount(List<PinnedFile> files) {
    Map<Path, String> byFolder = new HashMap<>();
    files.stream()
        .map(PinnedFile::url)
        .filter(ObjectStores::isLocal)
        .forEach(file -> byFolder.putIfAbsent(Path.of(Partitions.folderOf(file)), file));
    if (byFolder.isEmpty()) {
      return new HashMap<>();
    }
    try {
      MountPoints mounts = MountPoints.read(mountinfo);
      Map<Path, String> byMount = new HashMap<>();
      for (var folder : byFolder.entrySet()) {
        // One that has just gone fails the job's own read, by name.
        if (Files.isDirectory(folder.getKey())) {
          byMount.putIfAbsent(mounts.of(folder.getKey().toRealPath()), folder.getValue());
        }
      }
      return byMount;
    } catch (IOException e) {
      throw cannotLook("a table's folders", e);
    }
  }

  static StoreException cannotLook(String place, IOException e) {
    return new StoreException(
        StoreException.Kind.TRY_AGAIN, "Cannot look at %s: %s.".formatted(place, e), e);
  }

  /** Returns the folders at the top of the disks that the place lies on. */
  private List<FolderView> check(String place, Need need) {
    String path = IcebergUrl.place(place);
    if (!path.startsWith("/") || allowed.isEmpty()) {
      return List.of();
    }
    try {
      Reach reach = Reach.of(path);
      return check(viewOf(reach.start()), reach.glob(), need);
    } catch (AccessDeniedException _) {
      // The job's own call is refused too, and names the file.
      return List.of();
    } catch (IOException e) {
      throw cannotLook(path, e);
    }
  }

  private FolderView viewOf(Path path) throws IOException {
    return FolderView.of(path, mountinfo);
  }

  /** Takes a glob below the place, or nothing for all that is there. */
  private List<FolderView> check(FolderView place, String glob, Need need) throws IOException {
    Optional<Path> open =
        allowed.stream().filter(place.real()::startsWith).max(Comparator.naturalOrder());
    if (open.isEmpty()) {
      return List.of();
    }
    // What lies above a mount point may be each machine's own.
    Path top = place.mountPoint().startsWith(open.get()) ? place.mountPoint() : open.get();
    FolderView topView = viewOf(top);
    List<FolderView> seen = new ArrayList<>(List.of(topView));
    Copy stored = stored(KEPT_FOR);
    List<Sighting> known = stored.sightings();
    var left = new Draft(stored.notes());
    returned(stored, folder -> overlaps(folder, place.real(), glob)).forEach(left::bringBack);
    if (!left.away.equals(stored.notes().away())) {
      var _ = tryToReplace(stored, left.notes());
      return check(place, glob, need);
    }
    Map<Path, Sighting> needed = new LinkedHashMap<>();
    for (Sighting sighting : known) {
      Path folder = Path.of(sighting.folder());
      if (folder.startsWith(top) && overlaps(folder, place.real(), glob)) {
        needed.put(folder, sighting);
      }
    }
    List<Path> below = needed.keySet().stream().filter(folder -> !folder.equals(top)).toList();
    Iterator<FolderView> views = FolderView.ofAll(below, mountinfo).iterator();
    for (var each : needed.entrySet()) {
      Sighting sighting = each.getValue();
      FolderView view = each.getKey().equals(top) ? topView : views.next();
      if (wasRemoved(sighting, view, known)) {
        left.drop(sighting, view);
      } else {
        judge(sighting, view, known, need);
        seen.add(view);
      }
    }
    note(topView, left.all);
    if (!left.notes().equals(stored.notes()) && !tryToReplace(stored, left.notes())) {
      return check(place, glob, need);
    }
    seen.removeIf(view -> view.inode() == FolderView.NO_FOLDER || view.real().getParent() == null);
    return seen;
  }

  /** Coordinators that start together may each know of a disk that the others lack. */
  private boolean tryToReplace(Copy old, Sightings notes) {
    byte[] bytes = Stored.encode(notes);
    try {
      var _ = state.call(() -> store.put(url, bytes, old.unchanged()));
      hadHere.retainAll(notes.all().stream().map(Sighting::folder).collect(toSet()));
      mountBelow.keySet().retainAll(hadHere);
      return true;
    } catch (StoreException e) {
      if (e.kind() != StoreException.Kind.CONDITION_FAILED) {
        throw e;
      }
      return false;
    } finally {
      copy = null;
    }
  }

  /** A mount point outlasts its disk, so one that has gone was removed on purpose. */
  private boolean wasRemoved(Sighting sighting, FolderView view, List<Sighting> known)
      throws IOException {
    if (view.inode() != FolderView.NO_FOLDER) {
      hadHere.add(sighting.folder());
      // A folder of its name in another parent may be a stray one, below an outer mount point.
      boolean isBare = view.mountDepth() < sighting.mountDepth() && sighting.hasParentOf(view);
      if (isBare && view.isUnmoved(mountinfo)) {
        mountBelow.putIfAbsent(sighting.folder(), view.mountId());
      }
      return false;
    }
    MountPoints mounts = MountPoints.read(mountinfo);
    return !allowed.contains(view.real())
        && !mounts.hidden().contains(sighting.folder())
        && !mounts.holding(sighting.folder()).isAutomounter()
        && seesFolderAbove(sighting, view, known)
        && view.isUnmoved(mountinfo);
  }

  private boolean seesFolderAbove(Sighting sighting, FolderView view, List<Sighting> known)
      throws IOException {
    Path folder = Path.of(sighting.folder());
    Optional<Sighting> above =
        known.stream()
            .filter(
                each -> folder.startsWith(each.folder()) && !folder.equals(Path.of(each.folder())))
            .max(Comparator.comparing(Sighting::folder));
    if (above.isEmpty()) {
      // Its parent may have gone with it, but not by way of an outer disk that nobody has noted.
      // A clone has the same parent, so that shows something only in a pool of one machine.
      return sighting.marks() == null
          || Objects.equals(mountBelow.get(sighting.folder()), view.mountId())
          || (oneMachine && sighting.hasParentOf(view) && !isShared(sighting.folder()));
    }
    // A machine's own folder may never have had the mount point, and a clone's has the same inode.
    return above.get().is(viewOf(Path.of(above.get().folder())))
        && (!above.get().isHollow() || hadHere.contains(sighting.folder()));
  }

  private static boolean overlaps(Path folder, Path place, String glob) {
    return place.startsWith(folder)
        || (folder.startsWith(place) && Mounts.isListed(glob, place.relativize(folder) + "/"));
  }

  private void judge(Sighting sighting, FolderView view, List<Sighting> known, Need need)
      throws IOException {
    if (sighting.is(view) || (sighting.isHollow() && hasDiskBelow(view, known))) {
      return;
    }
    // A new machine's mount point is new too, so only a file shows a disk for certain.
    boolean needsFile =
        need == Need.EMPTY_TABLE
            || sighting.hadFilesOnAMissingDiskAbove(view, MountPoints.read(mountinfo));
    if (!sighting.admits(view) || (needsFile && !Mounts.hasFile(view.real()))) {
      if (need != Need.CHORE) {
        missed.set(true);
      }
      throw new StoreException(
          StoreException.Kind.TRY_AGAIN,
          """
          The leader does not see the disk that the pool has had at %s. Check its mounts. \
          If that disk or folder has gone for good or been replaced, an operator can delete \
          'disks' in the pool's state."""
              .formatted(sighting.folder()));
    }
  }

  /** A folder that only holds mount points may be each machine's own. */
  private boolean hasDiskBelow(FolderView parent, List<Sighting> known) throws IOException {
    for (Sighting disk : known) {
      Path folder = Path.of(disk.folder());
      if (folder.startsWith(parent.real())
          && !folder.equals(parent.real())
          && disk.is(viewOf(folder))) {
        return true;
      }
    }
    return false;
  }

  private void note(FolderView view, List<Sighting> known) throws IOException {
    Path real = view.real();
    String folder = real.toString();
    Sighting old =
        known.stream().filter(each -> each.folder().equals(folder)).findAny().orElse(null);
    boolean isDeeper = old == null || old.rise(view) > 0;
    if ((old != null && old.isUpToDateWith(view)) || real.getParent() == null) {
      return;
    }
    MountPoints mounts = MountPoints.read(mountinfo);
    boolean hasFile = hasOwnFile(real, mounts);
    boolean liesOnADisk = view.mountDepth() > 0 && view.inode() != FolderView.NO_FOLDER;
    // In a container even a bare mount point is mounted, so without a file it replaces little.
    boolean isHollowDisk =
        (isDeeper || (old != null && old.isLocalInPlaceOf(view)))
            && (old == null || old.isHollow())
            && (mounts.has(real) || liesOnADisk || Mounts.hasFile(real));
    // What was just found there may have been on a disk that came or went meanwhile.
    if ((hasFile || isHollowDisk) && view.isUnmoved(mountinfo)) {
      known.removeIf(each -> each.folder().equals(folder));
      known.add(Sighting.of(view, hasFile));
      sawHere(real, mounts);
    }
  }

  private Sightings decode(ObjectContent content) {
    try {
      return Stored.decode(content.bytes(), Sightings.class);
    } catch (RuntimeException e) {
      throw new StoreException(
          StoreException.Kind.TRY_AGAIN,
          "'disks' in the pool's state is damaged. An operator can delete it.",
          e);
    }
  }

  private Copy stored(Duration keptFor) {
    long now = System.nanoTime();
    if (copy instanceof Copy kept && now - kept.readNanos() < keptFor.toNanos()) {
      return kept;
    }
    Copy read =
        state
            .call(() -> store.get(url))
            .map(found -> new Copy(decode(found), new Condition.IfMatch(found.etag()), now))
            .orElse(new Copy(new Sightings(List.of()), Condition.IF_ABSENT, now));
    copy = read;
    return read;
  }
}
