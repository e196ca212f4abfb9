package dev.daybreak.cli.command;

import dev.daybreak.api.client.Client;
import dev.daybreak.cli.io.ClusterFile;
import dev.daybreak.cli.io.UserFiles;
import java.nio.file.Path;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Finds the cluster that a command is for. */
final class ClusterOption {
  @Option(
      names = "--cluster",
      paramLabel = "FILE",
      description = "The cluster.json; by default $" + ClusterFile.VARIABLE + ".")
  private @Nullable Path file;

  private Optional<Path> find() {
    return Optional.ofNullable(file)
        .or(
            () ->
                Optional.ofNullable(System.getenv(ClusterFile.VARIABLE))
                    .filter(path -> !path.isEmpty())
                    .map(Path::of));
  }

  boolean isGiven() {
    return find().isPresent();
  }

  Path file() {
    return find()
        .orElseThrow(
            () ->
                UserFiles.invalid(
                    "Set DAYBREAK_CLUSTER to the path of a cluster.json. `daybreak up` writes one."));
  }

  Client connect() {
    return ClusterFile.connect(file(), Client.DEFAULT_PATIENCE);
  }
}
