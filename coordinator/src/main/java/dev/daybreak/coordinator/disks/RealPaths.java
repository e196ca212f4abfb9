package dev.daybreak.coordinator.disks;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Follows every link in a path, even one that leads nowhere because its disk is missing. */
final class RealPaths {
  private static final int MAX_LINKS = 40;

  private RealPaths() {}

  static Path of(Path named) throws IOException {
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
    return nearest.toRealPath().resolve(nearest.relativize(path));
  }
}
