package dev.daybreak.coordinator.disks;

import java.time.Instant;

/**
 * A folder as a coordinator saw it.
 *
 * @param mountDepth the number of names in the path of its file system's mount point
 * @param at when it had a file of its own, or {@link #NEVER}
 */
record Sighting(String folder, long inode, int mountDepth, Instant at) {
  static final Instant NEVER = Instant.EPOCH;

  /** Whether it was an empty disk, or had files only on the disks below it. */
  boolean isHollow() {
    return at.equals(NEVER);
  }

  /**
   * Whether that is the same folder, or has replaced it. A bare mount point lies on a file system
   * further up. In a container it does not, but it is older than what was mounted on it.
   */
  boolean admits(FolderView view) {
    return view.inode() == inode
        || view.mountDepth() > mountDepth
        || (view.mountDepth() == mountDepth && view.changed().isAfter(at));
  }
}
