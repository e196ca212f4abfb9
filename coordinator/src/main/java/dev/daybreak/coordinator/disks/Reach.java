package dev.daybreak.coordinator.disks;

import dev.daybreak.storage.table.Mounts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;

/**
 * All that a path or a glob can name.
 *
 * @param start the real path at which its listing starts
 * @param glob what follows that, or nothing for all that is there
 */
record Reach(Path start, String glob) {
  private static final Pattern FROM_WILDCARD = Pattern.compile("(?s)(?<=/)[^/]*[*?\\[{].*");

  static Reach of(String path) throws IOException {
    // A name such as "scans [2026]" stands for itself if there is such a file or folder.
    String start =
        Files.exists(Path.of(path)) ? path : FROM_WILDCARD.matcher(path).replaceFirst("");
    return new Reach(RealPaths.of(Path.of(start)), path.substring(start.length()));
  }

  /** Whether this lies in the folder, or can name a file in it. */
  boolean overlaps(Path folder) {
    return start.startsWith(folder) || enters(folder);
  }

  /** Whether this can name a file in a folder at or below its start. */
  boolean enters(Path folder) {
    return folder.startsWith(start) && Mounts.isListed(glob, start.relativize(folder) + "/");
  }
}
