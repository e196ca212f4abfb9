package dev.daybreak.coordinator.disks;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.util.Objects.requireNonNull;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Writes {@link DiskMarkers} for an operator. Nodes never do, since theirs would land on bare mount
 * points too.
 */
public final class DiskMarking {
  private DiskMarking() {}

  /** Returns the id of a folder's disk, which is made if the folder has none. */
  public static String mark(Path folder) throws IOException {
    Path marker = DiskMarkers.on(folder);
    String id = DiskMarkers.read(marker);
    if (id == null) {
      id = UUID.randomUUID().toString();
      write(marker, id);
    } else if (id.isEmpty()) {
      throw invalid("%s is empty. Delete it, and mark the disk again.".formatted(marker));
    }
    return id;
  }

  /** The id that a folder is marked with, if any. */
  public static @Nullable String idOf(Path folder) throws IOException {
    return DiskMarkers.read(DiskMarkers.on(folder));
  }

  /** Marks a mounted disk, and declares that it belongs at this mount point. */
  public static void markMount(Path mountPoint) throws IOException {
    markMount(mountPoint.toRealPath(), MountPoints.read(MountPoints.OF_PROCESS));
  }

  static void markMount(Path real, MountPoints mounts) throws IOException {
    if (!mounts.has(real) || !Files.isDirectory(real)) {
      throw invalid(
          "No disk is mounted on a folder %s. Mount it first. For the folders in 'allowed', use --config."
              .formatted(real));
    }
    String expected = DiskMarkers.read(DiskMarkers.beside(real));
    if (expected == null) {
      write(DiskMarkers.beside(real), mark(real));
    } else if (!expected.equals(idOf(real))) {
      throw invalid(
          "Another disk belongs at %s. If this one replaces it, first run 'daybreak disk forget %s'."
              .formatted(real, real));
    }
  }

  /** The folders below this one on which a disk is mounted, the outer ones first. */
  public static List<Path> mountsBelow(Path folder) throws IOException {
    String prefix = folder.toRealPath() + "/";
    return MountPoints.read(MountPoints.OF_PROCESS).ids().keySet().stream()
        // Snapshots in ".zfs" or ".snapshot" are mounted on demand, and are no part of any table.
        .filter(mount -> mount.startsWith(prefix) && mount.indexOf("/.", prefix.length() - 1) < 0)
        .map(Path::of)
        .filter(Files::isDirectory)
        .toList();
  }

  /** Declares that no disk belongs at a mount point any longer. */
  public static void forget(Path mountPoint) throws IOException {
    Path real = RealPaths.of(mountPoint.toAbsolutePath());
    if (!Files.deleteIfExists(DiskMarkers.beside(real))) {
      throw invalid(
          "No disk is expected at %s. For a folder in 'allowed', remove it from 'disks' in the pool's file."
              .formatted(real));
    }
  }

  private static void write(Path marker, String id) throws IOException {
    Files.writeString(marker, id + "\n", CREATE_NEW, SYNC);
    // The nodes' user must read it, whatever the operator's umask. Some file systems have no modes.
    var _ = marker.toFile().setReadable(true, false);
    try (var folder = FileChannel.open(requireNonNull(marker.getParent()))) {
      folder.force(true);
    }
  }

  private static JobException invalid(String message) {
    return new JobException(ErrorCode.INVALID_ARGUMENT, message);
  }
}
