package dev.daybreak.coordinator.disks;

import dev.daybreak.coordinator.disks.MountPoints.Scope;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A folder as a coordinator saw it.
 *
 * @param mountDepth the number of names in the path of its file system's mount point
 * @param at when it had a file of its own, or {@link #NEVER}
 */
record Sighting(String folder, long inode, int mountDepth, Instant at, @Nullable Marks marks) {
  static final Instant NEVER = Instant.EPOCH;

  /**
   * What tells it from a folder on another disk.
   *
   * @param layers as in {@link MountPoints.Mount}
   * @param above the inode of the folder that it lay in
   * @param born null where the file system may keep no such time
   * @param storesBirth as in {@link MountPoints.Mount}
   * @param aboveBorn as in {@link FolderView}
   */
  record Marks(
      int layers,
      long above,
      @Nullable Instant born,
      boolean storesBirth,
      @Nullable Instant aboveBorn,
      @Nullable Scope scope) {}

  Sighting(String folder, long inode, int mountDepth, Instant at) {
    this(folder, inode, mountDepth, at, null);
  }

  static Sighting of(FolderView view, boolean hasFile) {
    // For want of a time of birth Java gives that of the last write, which an unused disk keeps.
    Instant born = hasFile && view.born().equals(view.written()) ? null : view.born();
    return new Sighting(
        view.real().toString(),
        view.inode(),
        view.mountDepth(),
        hasFile ? Instant.now() : NEVER,
        new Marks(
            view.layers(), view.above(), born, view.storesBirth(), view.aboveBorn(), view.scope()));
  }

  /** Whether it was an empty disk, or had files only on the disks below it. */
  boolean isHollow() {
    return at.equals(NEVER);
  }

  /** Positive if that is mounted further down or on more layers, as a disk on its mount point. */
  int rise(FolderView view) {
    return view.mountDepth() != mountDepth || marks == null
        ? view.mountDepth() - mountDepth
        : view.layers() - marks.layers();
  }

  /**
   * Whether that is this folder. The tops of all disks of one kind have the same inode, so one that
   * is mounted otherwise, or whose age can be trusted, must be of the same age too.
   */
  boolean is(FolderView view) {
    if (marks == null || marks.born() == null) {
      return view.inode() == inode;
    }
    boolean ageTells =
        rise(view) != 0 || (isTop() && !isHollow() && marks.storesBirth() && view.storesBirth());
    return view.inode() == inode && (!ageTells || view.born().equals(marks.born()));
  }

  /** Whether a new note of that folder would add nothing to this one. */
  boolean isUpToDateWith(FolderView view) {
    return is(view) && rise(view) <= 0 && !isHollow();
  }

  /** Whether this was a machine's own folder, and that is a network disk which is mounted alike. */
  boolean isLocalInPlaceOf(FolderView view) {
    return hadScope(Scope.MACHINE) && view.scope() == Scope.NETWORK && rise(view) == 0;
  }

  private boolean hadScope(Scope scope) {
    return marks != null && marks.scope() == scope;
  }

  boolean isTop() {
    return Path.of(folder).getNameCount() <= mountDepth;
  }

  /**
   * Then that may be a container's volume, which was bound before its host had the disk. Where the
   * mount above is there too, it is rather a new disk, and this was its bare mount point.
   */
  boolean hadFilesOnAMissingDiskAbove(FolderView view, MountPoints mounts) {
    return !isHollow()
        && mountDepth > 0
        && view.mountDepth() > mountDepth
        && !mounts.has(Path.of("/").resolve(view.real().subpath(0, mountDepth)));
  }

  boolean hasParentOf(FolderView view) {
    return marks == null || view.above() == marks.above();
  }

  /**
   * Whether the folder that it lay in is at its old path again. A new folder may be given the inode
   * of a deleted one, so it must also be of the same age, or have the disk.
   */
  boolean isBackAt(FolderView view) {
    return marks != null
        && hasParentOf(view)
        && (Objects.equals(marks.aboveBorn(), view.aboveBorn()) || (rise(view) >= 0 && is(view)));
  }

  /**
   * Whether that is this folder, or has replaced it. Invariant: no write to a bare mount point
   * makes it so, since a call that is under way when the disk goes does write there.
   */
  boolean admits(FolderView view) {
    // Only its server has a network disk as one of its own, and then with the same inode.
    if (view.inode() != inode && hadScope(Scope.NETWORK) && view.scope() == Scope.MACHINE) {
      return false;
    }
    if (is(view) || view.mountDepth() > mountDepth) {
      return true;
    }
    if (isHollow()) {
      // In a container it may itself have been the bare mount point.
      return rise(view) >= 0;
    }
    // Only a plain folder is made anew, and that within the folder that had the old one.
    return rise(view) == 0 && !isTop() && hasParentOf(view) && view.changed().isAfter(at);
  }
}
