package dev.daybreak.coordinator.submit;

import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * A node marks its own folders, so that any leader that can see them closes them to jobs, under
 * whatever path it sees them and whether or not that node runs.
 */
public final class NodeFolders {
  static final String MARKER = ".daybreak-node";

  private NodeFolders() {}

  public static void mark(Path folder) throws IOException {
    try {
      if (!isMarked(folder)) {
        Files.createFile(folder.resolve(MARKER));
      }
    } catch (FileAlreadyExistsException _) {
      // Nodes that share their credentials may start together.
    }
  }

  static boolean isMarked(Path folder) {
    return Files.exists(folder.resolve(MARKER));
  }
}
