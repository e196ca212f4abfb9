package dev.daybreak.storage.table;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import java.io.IOException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.function.Predicate;

/** Tells a local folder that is missing, as that of a day with no rows, from a disk that is. */
public final class Mounts {
  private Mounts() {}

  /** Fails for a missing folder, unless the nearest one above it shows that the disk is there. */
  static void requireDiskOf(Path folder, Predicate<String> allowed) {
    if (Files.exists(folder)) {
      return;
    }
    Path above = folder.getParent();
    while (above != null && !Files.exists(above, LinkOption.NOFOLLOW_LINKS)) {
      Path next = above.getParent();
      // Further up are other disks.
      above = next != null && next.getParent() != null && isOpen(next, allowed) ? next : null;
    }
    if (above == null || !hasFile(above)) {
      throw new JobException(
          ErrorCode.TABLE_NOT_FOUND,
          "There is no file with data at %s, and none beside it. Check the path, and that its disk is mounted. If the table is empty, make its folder."
              .formatted(folder));
    }
  }

  private static boolean isOpen(Path folder, Predicate<String> allowed) {
    try {
      return allowed.test(folder + "/");
    } catch (JobException refusal) {
      return false;
    }
  }

  /** Folders and hidden files show nothing: a leader makes those below a bare mount point too. */
  public static boolean hasFile(Path folder) {
    try (var entries = Files.newDirectoryStream(folder, "[!.]*")) {
      for (Path entry : entries) {
        if (!Files.isDirectory(entry, LinkOption.NOFOLLOW_LINKS) || hasFile(entry)) {
          return true;
        }
      }
    } catch (IOException | DirectoryIteratorException _) {
      // Then this folder shows nothing.
    }
    return false;
  }
}
