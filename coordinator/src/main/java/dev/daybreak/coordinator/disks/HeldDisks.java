package dev.daybreak.coordinator.disks;

import dev.daybreak.storage.store.StoreException;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The disks that one call uses, which may go and come back between any two looks at them.
 *
 * <p>Invariant: while a file on a disk is open, a plain unmount fails, and the mount that follows a
 * lazy one has another id. So the same id shows that the disk has been there all the time.
 */
public final class HeldDisks implements AutoCloseable {
  private final Path mountinfo;
  private final MountPoints before;
  private final Runnable onMiss;
  private final Map<Path, String> ids = new LinkedHashMap<>();
  private final Set<Path> watched = new LinkedHashSet<>();
  private final Set<Path> openMounts = new HashSet<>();
  private final List<Closeable> handles = new ArrayList<>();

  HeldDisks(Path mountinfo, MountPoints before, Runnable onMiss) {
    this.mountinfo = mountinfo;
    this.before = before;
    this.onMiss = onMiss;
  }

  /** Fails unless the folder is marked with this id, and keeps its marker open. */
  void hold(Path folder, String id) throws IOException {
    if (ids.putIfAbsent(folder, id) != null) {
      return;
    }
    watched.add(folder);
    if (!DiskMarkers.exists(DiskMarkers.on(folder))) {
      throw missing(folder, "it finds no " + DiskMarkers.NAME + " there");
    }
    InputStream marker = Files.newInputStream(DiskMarkers.on(folder));
    handles.add(marker);
    if (!DiskMarkers.read(marker).equals(id)) {
      throw missing(folder, "another disk is there");
    }
  }

  /** Keeps the mount that a place lies on, whether or not it is marked. */
  @SuppressWarnings("StreamResourceLeak") // It is closed with the other handles.
  void holdMountOf(Path place) throws IOException {
    watched.add(place);
    Path mountPoint = before.of(place);
    if (before.has(mountPoint) && openMounts.add(mountPoint) && Files.isDirectory(mountPoint)) {
      try {
        handles.add(Files.newDirectoryStream(mountPoint));
      } catch (AccessDeniedException _) {
        // It can still be watched, though its mount's id may be given out again.
      }
    }
  }

  boolean has(Path folder) {
    return ids.containsKey(folder);
  }

  private StoreException missing(Path folder, String sign) {
    return miss(
        """
        The leader does not see the disk that belongs at %s: %s. Check its mounts. If the disk \
        was retired or replaced, see 'daybreak disk forget --help'."""
            .formatted(folder, sign));
  }

  StoreException miss(String message) {
    onMiss.run();
    return new StoreException(StoreException.Kind.TRY_AGAIN, message);
  }

  boolean areUnmovedIn(MountPoints now) {
    return watched.stream().allMatch(place -> before.idAt(place) == now.idAt(place));
  }

  /** Fails unless all that has been read or written so far was on those disks. */
  public void requireUnmoved() {
    if (watched.isEmpty()) {
      return;
    }
    try {
      MountPoints now = MountPoints.read(mountinfo);
      for (Path place : watched) {
        if (before.idAt(place) != now.idAt(place)
            || (ids.get(place) instanceof String id && !id.equals(DiskMarking.idOf(place)))) {
          throw new StoreException(
              StoreException.Kind.TRY_AGAIN,
              "The disk at %s was unmounted while the leader used it.".formatted(place));
        }
      }
    } catch (IOException e) {
      throw SharedDisks.cannotLook(e);
    }
  }

  @Override
  public void close() {
    for (Closeable handle : handles) {
      try {
        handle.close();
      } catch (IOException _) {
        // Nothing was written through it.
      }
    }
  }
}
