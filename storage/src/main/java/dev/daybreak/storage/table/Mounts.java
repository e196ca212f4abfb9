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

  /** Whether a listing, of a glob or of everything, takes files from a folder below its start. */
  public static boolean isListed(String glob, String folder) {
    // A glob that begins with a name such as "scans [2026]" may start below a hidden folder.
    boolean mayNameHidden = glob.contains("/.") || glob.contains("/_");
    return (mayNameHidden || !Listing.isHidden("/" + folder, 1))
        && (glob.isEmpty() || reaches(glob, folder));
  }

  /** Whether a glob can name a file below a folder, whose path ends in a slash. */
  private static boolean reaches(String glob, String folder) {
    // A name such as "scans [2026]" may stand for itself, and the glob begin further down.
    int name = folder.indexOf('/') + 1;
    if (name > 0 && glob.startsWith(folder.substring(0, name))) {
      if (name == folder.length()
          || name == glob.length()
          || reaches(glob.substring(name), folder.substring(name))) {
        return true;
      }
    }
    try {
      Glob.Match match = new Glob(glob, Glob.MAX_STEPS).match(folder);
      return match.named() || match.reached() == folder.length();
    } catch (JobException _) {
      return true;
    }
  }

  /** Folders and hidden files show nothing: a leader makes those below a bare mount point too. */
  public static boolean hasFile(Path folder) {
    return hasFile(folder, _ -> true);
  }

  /** The same, among the entries that count. */
  public static boolean hasFile(Path folder, Predicate<Path> counts) {
    try (var entries = Files.newDirectoryStream(folder, "[!.]*")) {
      for (Path entry : entries) {
        if (counts.test(entry)
            && (!Files.isDirectory(entry, LinkOption.NOFOLLOW_LINKS) || hasFile(entry, counts))) {
          return true;
        }
      }
    } catch (IOException | DirectoryIteratorException _) {
      // Then this folder shows nothing.
    }
    return false;
  }
}
