package dev.daybreak.coordinator.disks;

import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The local folders that jobs may use, by their real paths.
 *
 * @param ids the disk that the pool's file expects in each
 */
public record AllowedFolders(List<Path> folders, Map<Path, String> ids) {
  /** Only {@code /} cannot be missing. */
  public static boolean needsMarker(Path folder) {
    return folder.getParent() != null;
  }

  /** The innermost one that holds a real path. What lies above it may be each machine's own. */
  @Nullable Path holding(Path real) {
    return folders.stream().filter(real::startsWith).max(Comparator.naturalOrder()).orElse(null);
  }
}
