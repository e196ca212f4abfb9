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
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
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
  private static final Pattern FROM_WILDCARD = Pattern.compile("(?s)(?<=/)[^/]*[*?\\[{].*");

  /** What is stored. A sighting that a race loses is made again at the folder's next use. */
  record Sightings(List<Sighting> all) {}

  private record Copy(List<Sighting> sightings, long readNanos) {}

  private final ObjectStore store;
  private final String url;
  private final List<Path> allowed;
  private final StateFolder state;
  private final AtomicBoolean missed = new AtomicBoolean();
  private volatile @Nullable Copy copy;

  /** Takes the allowed folders by their real paths. */
  public KnownDisks(ObjectStore store, StateFolder state, List<String> allowed) {
    this.store = store;
    this.state = state;
    this.url = state.url() + "/disks";
    this.allowed = allowed.stream().map(Path::of).toList();
  }

  /** Notes the allowed folders that this node has, before any job needs them. */
  public void lookAround() {
    for (Path folder : allowed) {
      try {
        requireMounted(folder.toString());
      } catch (StoreException _) {
        // It is looked at again whenever it is used.
      }
    }
  }

  /** Whether a call has missed a disk since this was last asked. */
  public boolean takeMiss() {
    return missed.getAndSet(false);
  }

  /** Fails if this node lacks a disk that holds the place, or a part of it. */
  public void requireMounted(String place) {
    check(place, false);
  }

  /** The same for a table that has been listed, whose files may show further disks. */
  public void requireMounted(String table, List<PinnedFile> files) {
    check(table, files.isEmpty());
    for (String file : oneOnEachMount(files)) {
      requireMounted(file);
    }
  }

  private static Collection<String> oneOnEachMount(List<PinnedFile> files) {
    Map<Path, String> byFolder = new HashMap<>();
    files.stream()
        .map(PinnedFile::url)
        .filter(ObjectStores::isLocal)
        .forEach(file -> byFolder.putIfAbsent(Path.of(Partitions.folderOf(file)), file));
    if (byFolder.isEmpty()) {
      return List.of();
    }
    try {
      MountPoints mounts = MountPoints.now();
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

  private static StoreException cannotLook(String place, IOException e) {
    return new StoreException(
        StoreException.Kind.TRY_AGAIN, "Cannot look at %s: %s.".formatted(place, e), e);
  }

  private void check(String place, boolean foundEmpty) {
    String path = IcebergUrl.place(place);
    if (!path.startsWith("/") || allowed.isEmpty()) {
      return;
    }
    try {
      String root = FROM_WILDCARD.matcher(path).replaceFirst("");
      // A name such as "scans [2026]" stands for itself if there is such a file or folder.
      root = Files.exists(Path.of(path)) ? path : root;
      check(FolderView.of(Path.of(root)), path.substring(root.length()), foundEmpty);
    } catch (AccessDeniedException _) {
      // The job's own call is refused too, and names the file.
    } catch (IOException e) {
      throw cannotLook(path, e);
    }
  }

  /** Takes a glob below the place, or nothing for all that is there. */
  private void check(FolderView place, String glob, boolean foundEmpty) throws IOException {
    Optional<Path> open =
        allowed.stream().filter(place.real()::startsWith).max(Comparator.naturalOrder());
    if (open.isEmpty()) {
      return;
    }
    // What lies above a mount point may be each machine's own.
    Path top = place.mountPoint().startsWith(open.get()) ? place.mountPoint() : open.get();
    List<Sighting> known = sightings();
    List<Sighting> left = new ArrayList<>(known);
    for (Sighting sighting : known) {
      Path folder = Path.of(sighting.folder());
      if (folder.startsWith(top) && overlaps(folder, place.real(), glob)) {
        FolderView view = FolderView.of(folder);
        if (view.inode() == FolderView.NO_FOLDER && !allowed.contains(view.real())) {
          // A mount point outlasts its disk, so one that has gone was removed on purpose.
          left.remove(sighting);
        } else {
          judge(sighting, view, foundEmpty);
        }
      }
    }
    note(FolderView.of(top), left);
    if (!left.equals(known)) {
      var _ =
          state.call(() -> store.put(url, Stored.encode(new Sightings(left)), Condition.ALWAYS));
      copy = null;
    }
  }

  private static boolean overlaps(Path folder, Path place, String glob) {
    return place.startsWith(folder)
        || (folder.startsWith(place)
            && (glob.isEmpty() || Mounts.reaches(glob, place.relativize(folder) + "/")));
  }

  private void judge(Sighting sighting, FolderView view, boolean foundEmpty) {
    if (view.inode() == sighting.inode()) {
      return;
    }
    // A new machine's mount point is new too, so only a file shows a disk for certain.
    if (!sighting.admits(view) || (foundEmpty && !Mounts.hasFile(view.real()))) {
      missed.set(true);
      throw new StoreException(
          StoreException.Kind.TRY_AGAIN,
          """
          The leader does not see the disk that the pool has had at %s. Check its mounts. \
          If that disk has gone for good, an operator can delete 'disks' in the pool's state."""
              .formatted(sighting.folder()));
    }
  }

  private static void note(FolderView view, List<Sighting> known) {
    String folder = view.real().toString();
    boolean isKnown =
        known.stream()
            .anyMatch(
                old ->
                    old.folder().equals(folder)
                        && old.inode() == view.inode()
                        && old.mountDepth() >= view.mountDepth());
    if (!isKnown && view.real().getParent() != null && Mounts.hasFile(view.real())) {
      known.removeIf(old -> old.folder().equals(folder));
      known.add(new Sighting(folder, view.inode(), view.mountDepth(), Instant.now()));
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

  private List<Sighting> sightings() {
    long now = System.nanoTime();
    if (copy instanceof Copy kept && now - kept.readNanos() < KEPT_FOR.toNanos()) {
      return kept.sightings();
    }
    List<Sighting> read = state.call(() -> store.get(url)).map(this::decode).orElse(List.of());
    copy = new Copy(read, now);
    return read;
  }
}
