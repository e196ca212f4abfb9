package dev.daybreak.coordinator.disks;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.daybreak.storage.store.ObjectStores;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import org.jspecify.annotations.Nullable;

/**
 * The two files that identify a disk. Each holds one line, the disk's id.
 *
 * <pre>
 * sales/old/.daybreak-disk    on the disk: which disk this is
 * sales/.old.daybreak-disk    beside its mount point: which disk belongs there
 * </pre>
 *
 * <p>The second stays when the disk is unmounted, and follows when {@code sales} is renamed.
 */
final class DiskMarkers {
  static final String NAME = ObjectStores.DISK_MARKER;

  private static final int MAX_ID_BYTES = 256;
  private static final int MAX_FILE_NAME_BYTES = 255;

  private DiskMarkers() {}

  static Path on(Path folder) {
    return folder.resolve(NAME);
  }

  static Path beside(Path mountPoint) {
    return mountPoint.resolveSibling("." + mountPoint.getFileName() + NAME);
  }

  /** The name of the mount point that a file of this name lies beside, if it is such a marker. */
  static @Nullable String mountPointOf(String name) {
    return name.startsWith(".") && name.endsWith(NAME) && name.length() > NAME.length() + 1
        ? name.substring(1, name.length() - NAME.length())
        : null;
  }

  /** The id in a marker, or null if there is no such file. An unreadable one is a failure. */
  static @Nullable String read(Path marker) throws IOException {
    if (!exists(marker)) {
      return null;
    }
    try (InputStream content = Files.newInputStream(marker)) {
      return read(content);
    }
  }

  static String read(InputStream content) throws IOException {
    return new String(content.readNBytes(MAX_ID_BYTES), UTF_8).strip();
  }

  static boolean exists(Path marker) throws IOException {
    try {
      return String.valueOf(marker.getFileName()).getBytes(UTF_8).length <= MAX_FILE_NAME_BYTES
          && Files.isDirectory(requireNonNull(marker.getParent()))
          && Files.readAttributes(marker, BasicFileAttributes.class).isRegularFile();
    } catch (NoSuchFileException | AccessDeniedException _) {
      // No job can use anything in a folder that may not be entered.
      return false;
    }
  }
}
