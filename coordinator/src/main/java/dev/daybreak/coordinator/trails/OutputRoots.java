package dev.daybreak.coordinator.trails;

import static java.util.Objects.requireNonNull;

import dev.daybreak.storage.store.ObjectStores;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Finds folders that are in an output's store, so that no image takes them back without it, and far
 * above it, so that whoever takes the output away leaves them.
 */
final class OutputRoots {
  /** Each costs a keyed script a listing. */
  private static final int MAX_DEPTH_IN_BUCKET = 5;

  private OutputRoots() {}

  /** The best first. On the state's own disk, that is the first one outside the state's folder. */
  static Stream<String> of(String output, String state) {
    if (!ObjectStores.isLocal(output)) {
      return above(output).limit(MAX_DEPTH_IN_BUCKET);
    }
    return Stream.concat(above(state).toList().reversed().stream().skip(1).limit(1), above(output))
        .filter(folder -> ObjectStores.isLocal(folder) && isWritableOnDiskOf(output, folder));
  }

  /** From a bucket, or from a folder in the machine's root, downwards. */
  private static Stream<String> above(String url) {
    return IntStream.range(ObjectStores.isLocal(url) ? 1 : url.indexOf("//") + 2, url.length())
        .filter(at -> url.charAt(at) == '/')
        .mapToObj(at -> url.substring(0, at));
  }

  private static boolean isWritableOnDiskOf(String output, String folder) {
    return Files.isWritable(trailsIn(folder)) && isOnDiskOf(output, folder);
  }

  /** Takes local ones. */
  static boolean isOnDiskOf(String output, String folder) {
    try {
      return Files.getAttribute(trailsIn(folder), "unix:dev")
          .equals(Files.getAttribute(nearestThatExists(Path.of(output)), "unix:dev"));
    } catch (IOException _) {
      return false;
    }
  }

  private static Path trailsIn(String folder) {
    return nearestThatExists(Path.of(folder, Trails.FOLDER));
  }

  private static Path nearestThatExists(Path path) {
    return Files.isDirectory(path) ? path : nearestThatExists(requireNonNull(path.getParent()));
  }
}
