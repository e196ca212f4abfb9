package dev.daybreak.coordinator.disks;

import dev.daybreak.coordinator.log.Stored;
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
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Remembers, in the state store, the allowed folders and the disks that are mounted below them. By
 * itself a node cannot tell a bare mount point from an empty folder.
 *
 * <p>Calls block, and fail with a {@link StoreException} that a later try may not meet.
 */
public final class KnownDisks {
  private static final Duration KEPT_FOR = Duration.ofSeconds(1);
  private static final Duration WATCH_EVERY = Duration.ofSeconds(1);
  private static final Pattern FROM_WILDCARD = Pattern.compile("(?s)(?<=/)[^/]*[*?\\[{].*");

  /** What is stored. */
  record Sightings(List<Sighting> all) {}

  private record Copy(List<Sighting> sightings, Condition unchanged, long readNanos) {}

  private enum Need {
    /** Nobody waits for it, so a miss is no reason to hand over. */
    CHORE,
    JOB,
    EMPTY_TABLE
  }

  private final ObjectStore store;
  private final String url;
  private final List<Path> allowed;
  private final StateFolder state;
  private final Path mountinfo;
  private final AtomicBoolean missed = new AtomicBoolean();
  private volatile @Nullable Copy copy;

  /** Takes the allowed folders by their real paths. */
  public KnownDisks(ObjectStore store, StateFolder state, List<String> allowed) {
    this(store, state, allowed, Path.of("/proc/self/mountinfo"));
  }

  /** The same, with another table of mounts than the kernel's. */
  public KnownDisks(ObjectStore store, StateFolder state, List<String> allowed, Path mountinfo) {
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

  /** Notes each disk that comes to be mounted among the allowed folders, until interrupted. */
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

  void noteMounts(Set<String> noted) {
    Set<String> mounts;
    try {
      mounts = MountPoints.read(mountinfo).ids().keySet();
    } catch (IOException _) {
      return;
    }
    noted.retainAll(mounts);
    for (String mount : mounts) {
      // A pool that may use every folder is one machine's, and most mounts are not its business.
      boolean shared =
          allowed.stream()
              .anyMatch(
                  folder -> folder.getParent() != null && (mount + "/").startsWith(folder + "/"));
      if (shared && !noted.contains(mount) && tryToNote(mount)) {
        noted.add(mount);
      }
    }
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
    var _ = check(table, files.isEmpty() ? Need.EMPTY_TABLE : Need.JOB);
    for (String file : oneOnEachMount(files)) {
      requireMounted(file);
    }
  }

  private Collection<String> oneOnEachMount(List<PinnedFile> files) {
    Map<Path, String> byFolder = new HashMap<>();
    files.stream()
        .map(PinnedFile::url)
        .filter(ObjectStores::isLocal)
        .forEach(file -> byFolder.putIfAbsent(Path.of(Partitions.folderOf(file)), file));
    if (byFolder.isEmpty()) {
      return List.of();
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
      return byMount.values();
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
      String root = FROM_WILDCARD.matcher(path).replaceFirst("");
      // A name such as "scans [2026]" stands for itself if there is such a file or folder.
      root = Files.exists(Path.of(path)) ? path : root;
      return check(viewOf(Path.of(root)), path.substring(root.length()), need);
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
    Copy stored = stored();
    List<Sighting> known = stored.sightings();
    List<Sighting> left = new ArrayList<>(known);
    for (Sighting sighting : known) {
      Path folder = Path.of(sighting.folder());
      if (folder.startsWith(top) && overlaps(folder, place.real(), glob)) {
        FolderView view = folder.equals(top) ? topView : viewOf(folder);
        if (view.inode() == FolderView.NO_FOLDER
            && !allowed.contains(view.real())
            && seesFolderAbove(folder, known)) {
          // A mount point outlasts its disk, so one that has gone was removed on purpose.
          left.remove(sighting);
        } else {
          judge(sighting, view, known, need);
          seen.add(view);
        }
      }
    }
    note(topView, left);
    if (!left.equals(known) && !tryToReplace(stored, left)) {
      return check(place, glob, need);
    }
    seen.removeIf(view -> view.inode() == FolderView.NO_FOLDER || view.real().getParent() == null);
    return seen;
  }

  /** Coordinators that start together may each know of a disk that the others lack. */
  private boolean tryToReplace(Copy old, List<Sighting> sightings) {
    byte[] bytes = Stored.encode(new Sightings(sightings));
    try {
      var _ = state.call(() -> store.put(url, bytes, old.unchanged()));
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

  /** In a folder of this machine's own, a mount point may never have been made. */
  private boolean seesFolderAbove(Path folder, List<Sighting> known) throws IOException {
    Optional<Sighting> above =
        known.stream()
            .filter(
                each -> folder.startsWith(each.folder()) && !folder.equals(Path.of(each.folder())))
            .max(Comparator.comparing(Sighting::folder));
    return above.isEmpty() || viewOf(Path.of(above.get().folder())).inode() == above.get().inode();
  }

  private static boolean overlaps(Path folder, Path place, String glob) {
    return place.startsWith(folder)
        || (folder.startsWith(place) && Mounts.isListed(glob, place.relativize(folder) + "/"));
  }

  private void judge(Sighting sighting, FolderView view, List<Sighting> known, Need need)
      throws IOException {
    if (view.inode() == sighting.inode() || (sighting.isHollow() && hasDiskBelow(view, known))) {
      return;
    }
    // A new machine's mount point is new too, so only a file shows a disk for certain.
    if (!sighting.admits(view) || (need == Need.EMPTY_TABLE && !Mounts.hasFile(view.real()))) {
      if (need != Need.CHORE) {
        missed.set(true);
      }
      throw new StoreException(
          StoreException.Kind.TRY_AGAIN,
          """
          The leader does not see the disk that the pool has had at %s. Check its mounts. \
          If that disk has gone for good, an operator can delete 'disks' in the pool's state."""
              .formatted(sighting.folder()));
    }
  }

  /** A folder that only holds mount points may be each machine's own. */
  private boolean hasDiskBelow(FolderView parent, List<Sighting> known) throws IOException {
    for (Sighting disk : known) {
      Path folder = Path.of(disk.folder());
      if (folder.startsWith(parent.real())
          && !folder.equals(parent.real())
          && viewOf(folder).inode() == disk.inode()) {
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
    boolean isDeeper = old == null || view.mountDepth() > old.mountDepth();
    boolean isKnown = old != null && old.inode() == view.inode() && !isDeeper && !old.isHollow();
    if (isKnown || real.getParent() == null) {
      return;
    }
    MountPoints mounts = MountPoints.read(mountinfo);
    boolean hasFile = Mounts.hasFile(real, entry -> !mounts.has(entry));
    // In a container even a bare mount point is mounted, so without a file it replaces little.
    boolean isHollowDisk =
        isDeeper && (old == null || old.isHollow()) && (mounts.has(real) || Mounts.hasFile(real));
    if (hasFile || isHollowDisk) {
      known.removeIf(each -> each.folder().equals(folder));
      Instant at = hasFile ? Instant.now() : Sighting.NEVER;
      known.add(new Sighting(folder, view.inode(), view.mountDepth(), at));
    }
  }

  private List<Sighting> decode(ObjectContent content) {
    try {
      return Stored.decode(content.bytes(), Sightings.class).all();
    } catch (RuntimeException e) {
      throw new StoreException(
          StoreException.Kind.TRY_AGAIN,
          "'disks' in the pool's state is damaged. An operator can delete it.",
          e);
    }
  }

  private Copy stored() {
    long now = System.nanoTime();
    if (copy instanceof Copy kept && now - kept.readNanos() < KEPT_FOR.toNanos()) {
      return kept;
    }
    Copy read =
        state
            .call(() -> store.get(url))
            .map(found -> new Copy(decode(found), new Condition.IfMatch(found.etag()), now))
            .orElse(new Copy(List.of(), Condition.IF_ABSENT, now));
    copy = read;
    return read;
  }
}
