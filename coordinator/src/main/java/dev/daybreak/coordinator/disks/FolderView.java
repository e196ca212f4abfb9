package dev.daybreak.coordinator.disks;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.Map;

/**
 * What this node sees at a path. Where that is no folder, it sees the nearest one above.
 *
 * @param real the path with its links followed, even one that leads nowhere
 * @param inode the same on every node that has the disk, or {@link #NO_FOLDER}
 * @param mountDepth the number of names in the path of its file system's mount point
 * @param mountId this node's number for that mount
 */
record FolderView(Path real, long inode, int mountDepth, long mountId, Instant changed) {
  static final long NO_FOLDER = -1;

  private static final int MAX_LINKS = 40;

  static FolderView of(Path named, Path mountinfo) throws IOException {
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
    Path folder = nearest.toRealPath();
    Map<String, Object> status = statusOf(folder);
    MountPoints mounts = MountPoints.read(mountinfo);
    Path mountPoint = mounts.of(folder);
    return new FolderView(
        folder.resolve(nearest.relativize(path)),
        nearest.equals(path) ? (Long) requireNonNull(status.get("ino")) : NO_FOLDER,
        mountPoint.getNameCount(),
        mounts.ids().getOrDefault(mountPoint.toString(), 0L),
        ((FileTime) requireNonNull(status.get("ctime"))).toInstant());
  }

  /** Only a look inside it makes an automounter mount a folder. */
  private static Map<String, Object> statusOf(Path folder) throws IOException {
    return Files.readAttributes(folder.resolve("."), "unix:ino,ctime");
  }

  Path mountPoint() {
    Path root = requireNonNull(real.getRoot());
    return mountDepth == 0 ? root : root.resolve(real.subpath(0, mountDepth));
  }
}
