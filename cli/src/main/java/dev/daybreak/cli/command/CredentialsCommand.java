package dev.daybreak.cli.command;

import dev.daybreak.api.OperatorToken;
import dev.daybreak.api.Token;
import dev.daybreak.api.client.Client;
import dev.daybreak.cli.Exit;
import dev.daybreak.cli.io.ClusterFile;
import dev.daybreak.cli.io.Terminal;
import dev.daybreak.cli.io.UserFiles;
import dev.daybreak.cli.node.PoolConfig;
import dev.daybreak.coordinator.http.Authentication;
import dev.daybreak.coordinator.submit.NodeFolders;
import dev.daybreak.wire.NodeCredentials;
import dev.daybreak.wire.TlsFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "credentials",
    description = "Make a new pool's secrets, or replace the operator's token.")
public final class CredentialsCommand implements Callable<Integer> {
  @Option(names = "--config", required = true, description = "The pool's configuration file.")
  Path config;

  @Option(
      names = "--spare-host",
      paramLabel = "HOST",
      description = "Another host where a coordinator may run later. Repeat for each.")
  List<String> spareHosts = new ArrayList<>();

  @Option(
      names = "--replace-operator",
      description =
          "On a running pool: put a new token in the operator's cluster.json, and stop the old one from working.")
  boolean replaceOperator;

  @Override
  public Integer call() throws IOException {
    PoolConfig pool = PoolConfig.read(config);
    if (replaceOperator) {
      replaceOperator(pool);
    } else {
      create(pool);
    }
    return Exit.SUCCESS;
  }

  // The pool's secret vouches for the request, so after any failure it can simply be made again.
  private void replaceOperator(PoolConfig pool) throws IOException {
    if (!spareHosts.isEmpty()) {
      throw UserFiles.invalid("--replace-operator changes no certificate. Leave out --spare-host.");
    }
    NodeCredentials credentials = pool.loadCredentials();
    TlsFiles tls = credentials.tls();
    // `up` makes no certificate, and keeps the operator's file beside the pool's.
    Path file =
        (tls == null ? UserFiles.folderOf(config) : Path.of(pool.credentials()))
            .resolve(ClusterFile.NAME);
    if (!Files.isWritable(UserFiles.folderOf(file))) {
      throw UserFiles.invalid("Cannot replace %s: its folder is not writable.".formatted(file));
    }
    ClusterFile cluster =
        pool.clusterFile(
            tls == null ? null : String.valueOf(tls.authority().getFileName()),
            Files.exists(file) ? ClusterFile.read(file).nodes() : List.of());
    String secret = Token.newSecret();
    cluster
        .withToken(credentials.derive(Authentication.REPLACING_PURPOSE))
        .connectFrom(file, Client.DEFAULT_PATIENCE)
        .replaceOperator(new OperatorToken(secret));
    UserFiles.writePrivateJson(file, cluster.withToken(secret));
    Terminal.note("%s has the new token. Its older copies no longer work.".formatted(file));
  }

  private void create(PoolConfig pool) throws IOException {
    Path folder = Path.of(pool.credentials());
    Path clusterFile = folder.resolve(ClusterFile.NAME);
    if (Files.exists(clusterFile, LinkOption.NOFOLLOW_LINKS)) {
      throw UserFiles.invalid(
          "%s exists, and credentials are never replaced. Choose a new folder for a new pool."
              .formatted(clusterFile));
    }
    List<String> hosts = new ArrayList<>(spareHosts);
    pool.coordinators().forEach(member -> hosts.add(member.host()));
    NodeCredentials credentials = NodeCredentials.create(folder, hosts);
    NodeFolders.mark(folder);
    Path authority = folder.relativize(Objects.requireNonNull(credentials.tls()).authority());
    UserFiles.writePrivateJson(clusterFile, pool.clusterFile(authority.toString(), List.of()));
    Terminal.note(
        """
        Copy %s to every node, readable by Daybreak's user only.
        Operators need %s, and %s beside it."""
            .formatted(folder, clusterFile, authority));
  }
}
