package dev.daybreak.coordinator.disks;

import java.time.Instant;

/**
 * A folder as a coordinator saw it, with files in it.
 *
 * @param mountDepth the number of names in the path of its file system's mount point
 */
record Sighting(String folder, long inode, int mountDepth, Instant at) {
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
