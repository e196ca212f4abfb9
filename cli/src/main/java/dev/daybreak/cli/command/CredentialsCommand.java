package dev.daybreak.cli.command;

import dev.daybreak.cli.Exit;
import dev.daybreak.cli.io.ClusterFile;
import dev.daybreak.cli.io.Terminal;
import dev.daybreak.cli.io.UserFiles;
import dev.daybreak.cli.node.PoolConfig;
import dev.daybreak.wire.NodeCredentials;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "credentials", description = "Make a new pool's secret and TLS certificates.")
public final class CredentialsCommand implements Callable<Integer> {
  @Option(names = "--config", required = true, description = "The pool's configuration file.")
  Path config;

  @Option(
      names = "--spare-host",
      paramLabel = "HOST",
      description = "Another host where a coordinator may run later. Repeat for each.")
  List<String> spareHosts = new ArrayList<>();

  @Override
  public Integer call() throws IOException {
    PoolConfig pool = PoolConfig.read(config);
    Path folder = Path.of(pool.credentials());
    List<String> hosts = new ArrayList<>(spareHosts);
    pool.coordinators().forEach(member -> hosts.add(member.host()));
    NodeCredentials credentials = NodeCredentials.create(folder, hosts);
    Path authority = folder.relativize(Objects.requireNonNull(credentials.tls()).authority());
    Path clusterFile = folder.resolve(ClusterFile.NAME);
    UserFiles.writePrivateJson(clusterFile, pool.clusterFile(authority.toString(), List.of()));
    Terminal.note(
        """
        Copy %s to every node, readable by Daybreak's user only.
        Operators need %s, and %s beside it."""
            .formatted(folder, clusterFile, authority));
    return Exit.SUCCESS;
  }
}
