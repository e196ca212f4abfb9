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
 * @param real the path with the links among its folders followed
 * @param inode the same on every node that has the disk, or {@link #NO_FOLDER}
 * @param mountDepth the number of names in the path of its file system's mount point
 */
record FolderView(Path real, long inode, int mountDepth, Instant changed) {
  static final long NO_FOLDER = -1;

  static FolderView of(Path path) throws IOException {
    Path nearest = path;
    while (!Files.isDirectory(nearest)) {
      nearest = requireNonNull(nearest.getParent());
    }
    Path folder = nearest.toRealPath();
    Map<String, Object> status = statusOf(folder);
    return new FolderView(
        folder.resolve(nearest.relativize(path)),
        nearest.equals(path) ? (Long) requireNonNull(status.get("ino")) : NO_FOLDER,
        MountPoints.now().of(folder).getNameCount(),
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
