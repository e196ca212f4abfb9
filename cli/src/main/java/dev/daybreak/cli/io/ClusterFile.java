package dev.daybreak.cli.io;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import dev.daybreak.api.NodeStatus;
import dev.daybreak.api.client.Client;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A {@code cluster.json}: all that a client needs.
 *
 * @param coordinators their URLs
 * @param authority for a cluster with TLS, its certificate's path, relative to this file
 * @param nodes the processes of a local cluster
 * @param sql where SQL clients connect
 * @param connect where Spark Connect's do
 */
public record ClusterFile(
    int version,
    List<String> coordinators,
    @JsonProperty(required = true) String token,
    @Nullable String authority,
    List<Node> nodes,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<SqlServer> sql,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<ConnectServer> connect) {
  public static final String NAME = "cluster.json";
  public static final String VARIABLE = "DAYBREAK_CLUSTER";
  public static final int VERSION = 1;

  /** One process, as it was last started. {@code dir} holds all its state. */
  public record Node(String name, NodeStatus.Role role, long pid, String dir) {
    /** Its process, unless that has died: the pid may be a zombie's or a stranger's by now. */
    public Optional<ProcessHandle> process() {
      return ProcessHandle.of(pid)
          .filter(
              process -> (process.info().commandLine().orElse("") + " ").contains(" " + dir + " "));
    }
  }

  /** A coordinator's ports for HiveServer2's clients: in binary, and over HTTP. */
  public record SqlServer(String name, String host, int port, int httpPort) {}

  public record ConnectServer(String name, String host, int port) {}

  public ClusterFile(
      int version,
      List<String> coordinators,
      String token,
      @Nullable String authority,
      List<Node> nodes) {
    this(version, coordinators, token, authority, nodes, List.of(), List.of());
  }

  public ClusterFile {
    if (version > VERSION) {
      throw UserFiles.invalid("version %d needs a newer Daybreak.".formatted(version));
    }
    if (coordinators.isEmpty() || !coordinators.stream().allMatch(ClusterFile::isUrl)) {
      throw UserFiles.invalid("\"coordinators\" must list URLs such as https://host:7400.");
    }
    if (!token.strip().matches("[!-~]*")) {
      throw UserFiles.invalid("\"token\" has a character that no token has. Copy it again.");
    }
  }

  public static ClusterFile read(Path file) {
    return UserFiles.readJson(file, ClusterFile.class);
  }

  public static Client connect(Path file, Duration patience) {
    return read(file).connectFrom(file, patience);
  }

  /** Takes the path that {@code authority} is relative to. */
  public Client connectFrom(Path file, Duration patience) {
    return new Client(
        coordinators, token, authority == null ? null : file.resolveSibling(authority), patience);
  }

  public ClusterFile withToken(String other) {
    return new ClusterFile(version, coordinators, other, authority, nodes, sql, connect);
  }

  private static boolean isUrl(String text) {
    return text.matches("https?://[-\\w.:\\[\\]]+");
  }

  /** Leaves out the token. */
  @Override
  public String toString() {
    return "cluster at " + coordinators;
  }
}
