package dev.daybreak.bench.cluster;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.daybreak.api.NodeStatus;
import dev.daybreak.api.client.Client;
import dev.daybreak.cli.io.ClusterFile;
import dev.daybreak.cli.io.ClusterFile.Node;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** A local cluster, run through the {@code daybreak} command as a user would run it. */
public final class RealCluster implements AutoCloseable {
  /** What a command printed, and its exit code. */
  public record Result(int exitCode, String out, String err) {
    /** The standard output of a command that must have succeeded. */
    public String orThrow() throws IOException {
      if (exitCode != 0) {
        throw new IOException("daybreak exited with %d:%n%s%s".formatted(exitCode, out, err));
      }
      return out.strip();
    }
  }

  private final Path dir;
  private final Map<String, String> environment;

  /**
   * Starts nothing yet.
   *
   * @param environment says where the store is; no other AWS variable is passed on
   */
  public RealCluster(Path dir, Map<String, String> environment) {
    this.dir = dir.toAbsolutePath();
    this.environment = Map.copyOf(environment);
  }

  /** Runs {@code daybreak up}; with no options, that restarts the nodes that are down. */
  public void up(Object... options) throws IOException, InterruptedException {
    List<Object> arguments = new ArrayList<>(List.of("up", "--dir", dir));
    arguments.addAll(List.of(options));
    run(arguments.toArray(new Object[0])).orThrow();
  }

  /** A command that is pointed at this cluster and its store. */
  public ProcessBuilder command(Object... arguments) {
    List<String> words = new ArrayList<>(List.of(launcher().toString()));
    List.of(arguments).forEach(argument -> words.add(argument.toString()));
    ProcessBuilder command = new ProcessBuilder(words);
    command.environment().keySet().removeIf(name -> name.startsWith("AWS_"));
    command.environment().putAll(environment);
    command.environment().put(ClusterFile.VARIABLE, clusterFile().toString());
    return command;
  }

  /** Runs a command to its end. */
  public Result run(Object... arguments) throws IOException, InterruptedException {
    Path out = Files.createTempFile("daybreak", ".out");
    Path err = Files.createTempFile("daybreak", ".err");
    Process process =
        command(arguments).redirectOutput(out.toFile()).redirectError(err.toFile()).start();
    try {
      return new Result(process.waitFor(), Files.readString(out), Files.readString(err));
    } finally {
      process.destroyForcibly();
      Files.delete(out);
      Files.delete(err);
    }
  }

  public Path clusterFile() {
    return dir.resolve(ClusterFile.NAME);
  }

  public Client client() {
    return ClusterFile.connect(clusterFile(), Client.DEFAULT_PATIENCE);
  }

  /** The nodes of one role, as they were last started. */
  public List<Node> nodes(NodeStatus.Role role) {
    return ClusterFile.read(clusterFile()).nodes().stream()
        .filter(node -> node.role() == role)
        .toList();
  }

  public Node leader() {
    String name = client().pool().leader();
    return nodes(NodeStatus.Role.COORDINATOR).stream()
        .filter(node -> node.name().equals(name))
        .findAny()
        .orElseThrow();
  }

  /** Ends a node with SIGKILL, and returns once it is gone. Its disk stays. */
  public void kill(Node node) throws InterruptedException {
    node.process().ifPresent(ProcessHandle::destroyForcibly);
    while (node.process().isPresent()) {
      Thread.sleep(5);
    }
  }

  /** Loses a whole machine: its process and its disk. */
  public void lose(Node node) throws IOException, InterruptedException {
    kill(node);
    delete(Path.of(node.dir()));
  }

  /** Deletes a folder and all that is in it. */
  public static void delete(Path folder) throws IOException {
    if (Files.exists(folder)) {
      MoreFiles.deleteRecursively(folder, RecursiveDeleteOption.ALLOW_INSECURE);
    }
  }

  @Override
  public void close() throws IOException, InterruptedException {
    if (Files.exists(clusterFile())) {
      run("down", "--dir", dir).orThrow();
    }
  }

  /** This installation's command or, under Maven, the checkout's. */
  private static Path launcher() {
    String home = System.getProperty("daybreak.home");
    return home == null ? Path.of("../daybreak").toAbsolutePath() : Path.of(home, "bin/daybreak");
  }
}
