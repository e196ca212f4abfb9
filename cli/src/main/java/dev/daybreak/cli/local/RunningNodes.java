package dev.daybreak.cli.local;

import dev.daybreak.api.NodeStatus.Role;
import dev.daybreak.cli.io.ClusterFile.Node;
import dev.daybreak.cli.node.NodeMain;
import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/**
 * Finds a local cluster's processes by their working folder. No file could say which they are: it
 * may be a copy's, or {@code up} may have been stopped before it wrote them down.
 */
final class RunningNodes {
  private static final Charset NAMES =
      Charset.forName(System.getProperty("sun.jnu.encoding", "UTF-8"));

  private RunningNodes() {}

  static List<Node> in(Path dir) {
    return ProcessHandle.allProcesses()
        .flatMap(process -> nodeOf(process.pid(), dir).stream())
        .toList();
  }

  private static Optional<Node> nodeOf(long pid, Path dir) {
    Path process = Path.of("/proc", Long.toString(pid));
    try {
      Path workingFolder = process.resolve("cwd");
      // A folder may have been deleted and put back, while its nodes ran on.
      if (!Files.isSameFile(workingFolder, dir)
          && !Files.readSymbolicLink(workingFolder)
              .toString()
              .equals(dir.toRealPath() + " (deleted)")) {
        return Optional.empty();
      }
      byte[] command = Files.readAllBytes(process.resolve("cmdline"));
      List<String> words = List.of(new String(command, NAMES).split("\0", -1));
      int main = words.indexOf(NodeMain.class.getName());
      if (main < 0 || words.size() < main + 5) {
        return Optional.empty();
      }
      var node =
          new Node(
              words.get(main + 3), Role.valueOf(words.get(main + 1)), pid, words.get(main + 4));
      // Another pool's node may have been started by hand from this folder.
      Path config = Path.of(words.get(main + 2));
      return Optional.of(node)
          .filter(_ -> config.resolveSibling("nodes/" + node.name()).equals(Path.of(node.dir())));
    } catch (IOException _) {
      return Optional.empty(); // It has ended, or is another user's.
    }
  }
}
