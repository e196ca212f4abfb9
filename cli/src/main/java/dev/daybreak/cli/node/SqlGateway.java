package dev.daybreak.cli.node;

import dev.daybreak.api.client.Client;
import dev.daybreak.cli.io.ClusterFile;
import dev.daybreak.connect.ConnectServer;
import dev.daybreak.gateway.Gateway;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.wire.TlsFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;

/**
 * Starts a coordinator's ports for SQL clients and Spark Connect, if the pool's file gives it any.
 * They last as long as the process.
 */
final class SqlGateway {
  private SqlGateway() {}

  static void start(PoolConfig pool, String name) {
    TlsFiles tls = pool.loadCredentials().tls();
    // Its own coordinator comes first, and names the leader.
    List<String> urls =
        pool.coordinators().stream()
            .sorted(Comparator.comparing(member -> !member.name().equals(name)))
            .map(member -> member.url(tls != null))
            .toList();
    Path authority = tls == null ? null : tls.authority();
    for (ClusterFile.ConnectServer own : pool.connectServers()) {
      if (own.name().equals(name)) {
        try {
          var _ =
              new ConnectServer(
                  own.host(),
                  own.port(),
                  tls == null ? null : tls.serverBuilder(),
                  token -> new Client(urls, token, authority, Client.DEFAULT_PATIENCE));
        } catch (IOException e) {
          throw new JobException(
              ErrorCode.NODE_FAILED,
              "Cannot serve Spark Connect on the port %d: %s".formatted(own.port(), e.getMessage()),
              e);
        }
      }
    }
    for (ClusterFile.SqlServer own : pool.sqlServers()) {
      if (own.name().equals(name)) {
        try {
          var _ =
              new Gateway(
                  own.host(),
                  own.port(),
                  own.httpPort(),
                  tls == null ? null : tls.forServer(),
                  token -> new Client(urls, token, authority, Client.DEFAULT_PATIENCE));
        } catch (IOException e) {
          throw new JobException(
              ErrorCode.NODE_FAILED,
              "Cannot serve SQL clients on the ports %d and %d: %s"
                  .formatted(own.port(), own.httpPort(), e.getMessage()),
              e);
        }
      }
    }
  }
}
