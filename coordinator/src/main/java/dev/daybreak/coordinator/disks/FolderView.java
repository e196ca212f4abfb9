package dev.daybreak.coordinator.disks;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What this node sees at a path. Where that is no folder, it sees the nearest one above.
 *
 * @param real the path with its links followed, even one that leads nowhere
 * @param inode the same on every node that has the disk, or {@link #NO_FOLDER}
 * @param above the same of the folder that it lies in
 * @param mountDepth the number of names in the path of its file system's mount point
 * @param layers as in {@link MountPoints.Mount}
 * @param mountId this node's number for that mount
 * @param storesBirth as in {@link MountPoints.Mount}
 * @param aboveBorn the birth of the folder that it lies in, if that is there
 */
record FolderView(
    Path real,
    long inode,
    long above,
    int mountDepth,
    int layers,
    long mountId,
    boolean storesBirth,
    Instant born,
    Instant written,
    Instant changed,
    @Nullable Instant aboveBorn,
    MountPoints.Scope scope) {
  static final long NO_FOLDER = -1;

  private static final int MAX_LINKS = 40;

  /** The part of a view that needs no table of mounts. */
  record Look(
      Path real, Path folder, Map<String, Object> status, @Nullable Map<String, Object> above) {
    static Look at(Path named) throws IOException {
      Path real = realPath(named);
      Path folder = real;
      while (!Files.isDirectory(folder)) {
        folder = requireNonNull(folder.getParent());
      }
      Path parent = real.getParent();
      return new Look(
          real,
          folder,
          statusOf(folder),
          parent != null && folder.startsWith(parent) ? statusOf(parent) : null);
    }

    FolderView on(MountPoints mounts) {
      MountPoints.Mount mount = mounts.holding(folder.toString());
      return new FolderView(
          real,
          folder.equals(real) ? inodeIn(status) : NO_FOLDER,
          above == null ? NO_FOLDER : inodeIn(above),
          mounts.of(folder).getNameCount(),
          mount.layers(),
          mount.id(),
          mount.storesBirth(),
          timeIn(status, "creationTime"),
          timeIn(status, "lastModifiedTime"),
          timeIn(status, "ctime"),
          above == null ? null : timeIn(above, "creationTime"),
          mount.scope());
    }
  }

  static FolderView of(Path named, Path mountinfo) throws IOException {
    return ofAll(List.of(named), mountinfo).getFirst();
  }

  /** Reads the table of mounts once, and last, since a look can make an automounter add to it. */
  static List<FolderView> ofAll(List<Path> named, Path mountinfo) throws IOException {
    if (named.isEmpty()) {
      return List.of();
    }
    List<Look> looks = new ArrayList<>();
    for (Path path : named) {
      looks.add(Look.at(path));
    }
    MountPoints mounts = MountPoints.read(mountinfo);
    return looks.stream().map(look -> look.on(mounts)).toList();
  }

  /** Follows every link, even one that leads nowhere. */
  static Path realPath(Path named) throws IOException {
    Path path = named;
    Path nearest = path;
    for (int links = 0; !Files.isDirectory(nearest); ) {
      Path above = requireNonNull(nearest.getParent());
      if (Files.isSymbolicLink(nearest) && links++ < MAX_LINKS) {
        Path target = above.toRealPath().resolve(Files.readSymbolicLink(nearest));
        path = target.resolve(nearest.relativize(path)).normalize();
        nearest = path;
      } else {
        nearest = above;
      }
    }
    return nearest.toRealPath().resolve(nearest.relativize(path));
  }

  /** Only a look inside it makes an automounter mount a folder. */
  private static Map<String, Object> statusOf(Path folder) throws IOException {
    return Files.readAttributes(
        folder.resolve("."), "unix:ino,creationTime,lastModifiedTime,ctime");
  }

  private static long inodeIn(Map<String, Object> status) {
    return (Long) requireNonNull(status.get("ino"));
  }

  private static Instant timeIn(Map<String, Object> status, String name) {
    return ((FileTime) requireNonNull(status.get(name))).toInstant();
  }

  /** Whether a second look finds the same folder on the same mount. */
  boolean isUnmoved(Path mountinfo) throws IOException {
    return isStill(of(real, mountinfo));
  }

  boolean isStill(FolderView now) {
    return now.inode == inode && now.mountId == mountId;
  }

  Path mountPoint() {
    Path root = requireNonNull(real.getRoot());
    return mountDepth == 0 ? root : root.resolve(real.subpath(0, mountDepth));
  }
}
