package dev.daybreak.coordinator.disks;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import java.nio.file.Path;

/** An operator has yet to mark a disk. A submission is refused, and an accepted job waits. */
public final class UnmarkedDiskException extends JobException {
  private static final long serialVersionUID = 1;

  private UnmarkedDiskException(String message) {
    super(ErrorCode.INVALID_ARGUMENT, message);
  }

  static UnmarkedDiskException ofAllowed(Path folder) {
    return new UnmarkedDiskException(
        """
        The allowed folder %s is not marked. On a machine that has all the shared disks, an \
        operator must run 'daybreak disk mark --config pool.json', then copy that file to every \
        coordinator and restart them."""
            .formatted(folder));
  }

  static UnmarkedDiskException ofMount(Path mountPoint) {
    return new UnmarkedDiskException(
        """
        The disk that is mounted at %s is not marked, so its absence would go unnoticed. An \
        operator must run 'daybreak disk mark %s'."""
            .formatted(mountPoint, mountPoint));
  }
}
