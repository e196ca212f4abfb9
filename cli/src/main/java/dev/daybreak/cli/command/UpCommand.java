package dev.daybreak.cli.command;

import dev.daybreak.cli.Exit;
import dev.daybreak.cli.io.ClusterFile;
import dev.daybreak.cli.io.Terminal;
import dev.daybreak.cli.io.UserFiles;
import dev.daybreak.cli.local.LocalCluster;
import dev.daybreak.storage.iceberg.CatalogSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "up", description = "Start a local cluster, or restart its nodes that are down.")
public final class UpCommand implements Callable<Integer> {
  @Option(names = "--dir", required = true, description = "Holds the nodes' state and logs.")
  Path dir;

  @Option(names = "--workers", description = "Worker processes; needed the first time.")
  @Nullable Integer workers;

  @Mixin WorkerOptions worker;

  @Option(names = "--coordinators", description = "1, 3 (the default), 5 or 7.")
  @Nullable Integer coordinators;

  @Option(
      names = "--state",
      paramLabel = "URL",
      description = "Where the cluster keeps its own records; by default a folder in --dir.")
  @Nullable String state;

  @Option(
      names = "--catalog",
      paramLabel = "URI",
      description = "An Iceberg REST catalog that asks for no secret. Set any other in pool.json.")
  @Nullable String catalog;

  @Mixin WarehouseOption warehouse;

  @Option(
      names = "--sql",
      description = "Serve HiveServer2's clients, such as dbt and JDBC, on every coordinator.")
  boolean sql;

  @Option(
      names = "--connect",
      description = "Serve Spark Connect, for PySpark, on every coordinator.")
  boolean connect;

  @Option(
      names = "--python",
      paramLabel = "PATH",
      description = "The interpreter with which workers run PySpark's functions, in a sandbox.")
  @Nullable Path python;

  @Mixin JsonOption json;

  @Option(
      names = "--state-is-current",
      description =
          "Declare that the state has not gone back, if the pool waits to be told. Give it for one start only.")
  boolean stateIsCurrent;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (catalog != null && warehouse.url() != null) {
      throw UserFiles.invalid("Give --catalog or --warehouse, not both.");
    }
    if (python != null && !(Files.isRegularFile(python) && Files.isExecutable(python))) {
      throw UserFiles.invalid(
          "--python must be the path of an interpreter, which %s is not.".formatted(python));
    }
    LocalCluster cluster = new LocalCluster(dir).withCurrentState(stateIsCurrent);
    String stateUrl = state == null ? null : UserFiles.absolute(state);
    List<ClusterFile.Node> started =
        cluster.up(
            new LocalCluster.Shape(
                workers,
                worker.slots(),
                worker.memory(),
                coordinators,
                stateUrl,
                catalog == null ? null : CatalogSettings.of(catalog),
                warehouse.url(),
                sql,
                connect,
                python == null ? null : python.toAbsolutePath().normalize().toString()));
    String ui = ClusterFile.read(cluster.clusterFile()).coordinators().getFirst();
    Terminal.note("Nodes started: %d. The web UI is at %s".formatted(started.size(), ui));
    for (ClusterFile.SqlServer server : ClusterFile.read(cluster.clusterFile()).sql()) {
      Terminal.note(
          "%s serves SQL clients at jdbc:hive2://%s:%d"
              .formatted(server.name(), server.host(), server.port()));
    }
    for (ClusterFile.ConnectServer server : ClusterFile.read(cluster.clusterFile()).connect()) {
      Terminal.note(
          "%s serves PySpark at sc://localhost:%d/;token=TOKEN"
              .formatted(server.name(), server.port()));
    }
    json.print(
        Map.of("cluster", cluster.clusterFile().toString(), "ui", ui, "started", started),
        () ->
            Terminal.print(
                "export %s='%s'"
                    .formatted(
                        ClusterFile.VARIABLE,
                        cluster.clusterFile().toString().replace("'", "'\\''"))));
    return Exit.SUCCESS;
  }
}
