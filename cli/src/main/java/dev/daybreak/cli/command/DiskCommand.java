package dev.daybreak.cli.command;

import static dev.daybreak.cli.io.UserFiles.invalid;

import dev.daybreak.api.Api;
import dev.daybreak.cli.io.Terminal;
import dev.daybreak.cli.io.UserFiles;
import dev.daybreak.cli.node.PoolConfig;
import dev.daybreak.coordinator.disks.AllowedFolders;
import dev.daybreak.coordinator.disks.DiskMarking;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.node.ObjectNode;

@Command(name = "disk", description = "Mark shared disks, so that a missing one is noticed.")
public final class DiskCommand {
  @Command(name = "mark", description = "Give disks their ids. Run it where they are mounted.")
  void mark(
      @Parameters(
              paramLabel = "MOUNT_POINT",
              arity = "0..1",
              description = "One disk inside an allowed folder. It takes effect at once.")
          @Nullable Path mountPoint,
      @Option(
              names = "--config",
              paramLabel = "FILE",
              description =
                  "Mark the pool's allowed folders and all disks inside them, and add the ids to this file.")
          @Nullable Path config) {
    try {
      if (config != null && mountPoint == null) {
        markAllowed(config);
      } else if (config == null && mountPoint != null) {
        markMount(mountPoint);
      } else {
        throw invalid("Name either a mount point, or the pool's file with --config.");
      }
    } catch (IOException e) {
      throw invalid("Cannot mark the disk: %s.".formatted(causeOf(e)));
    }
  }

  @Command(
      name = "forget",
      description = {
        "Stop expecting a disk that was retired or replaced.",
        "For a folder in 'allowed', remove it from 'disks' in the pool's file instead. Then mark the new disk, if there is one."
      })
  void forget(@Parameters(paramLabel = "MOUNT_POINT") Path mountPoint) {
    try {
      DiskMarking.forget(mountPoint);
    } catch (IOException e) {
      throw invalid("Cannot forget the disk: %s.".formatted(causeOf(e)));
    }
    Terminal.note("No disk is expected at %s now.".formatted(mountPoint));
  }

  private static void markMount(Path mountPoint) throws IOException {
    DiskMarking.markMount(mountPoint);
    noteMarked(mountPoint);
  }

  private static void markAllowed(Path config) throws IOException {
    PoolConfig pool = PoolConfig.read(config);
    Map<String, String> ids = new LinkedHashMap<>();
    for (String name : pool.allowed()) {
      Path folder = Path.of(name).toRealPath();
      if (!AllowedFolders.needsMarker(folder)) {
        continue;
      }
      if (pool.disks().get(name) instanceof String id && !id.equals(DiskMarking.idOf(folder))) {
        throw invalid(
            "The disk that belongs at %s is not there. Mount it. If it was replaced, first remove it from 'disks' in %s."
                .formatted(name, config));
      }
      ids.put(name, DiskMarking.mark(folder));
      noteMarked(folder);
      for (Path inner : DiskMarking.mountsBelow(folder)) {
        if (pool.allowed().stream().map(Path::of).noneMatch(inner::equals)) {
          markMount(inner);
        }
      }
    }
    if (ids.equals(pool.disks())) {
      Terminal.note("%s needs no change.".formatted(config));
    } else {
      writeIds(config.toRealPath(), ids);
      Terminal.note("Copy %s to every coordinator, and restart those that run.".formatted(config));
    }
  }

  /** The file keeps its owner and mode, and its paths stay as they were written. */
  private static void writeIds(Path config, Map<String, String> ids) throws IOException {
    var pool = (ObjectNode) Api.JSON.readTree(UserFiles.readText(config));
    ids.forEach(pool.putObject("disks")::put);
    Path next = config.resolveSibling("." + config.getFileName() + ".new");
    Files.copy(
        config, next, StandardCopyOption.COPY_ATTRIBUTES, StandardCopyOption.REPLACE_EXISTING);
    Files.writeString(next, UserFiles.json(pool));
    Files.move(next, config, StandardCopyOption.ATOMIC_MOVE);
  }

  /** Names the file system, so that the operator can see if a bare mount point was marked. */
  private static void noteMarked(Path folder) throws IOException {
    Terminal.note("%s is marked. It lies on %s.".formatted(folder, Files.getFileStore(folder)));
  }

  private static String causeOf(IOException e) {
    return switch (e) {
      case NoSuchFileException _ -> e.getMessage() + " does not exist";
      case AccessDeniedException _ -> "permission for " + e.getMessage() + " is denied";
      default -> String.valueOf(e.getMessage());
    };
  }
}
