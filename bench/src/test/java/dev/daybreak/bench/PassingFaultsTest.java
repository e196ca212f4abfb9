package dev.daybreak.bench;

import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.api.NodeStatus.Role;
import dev.daybreak.bench.cluster.RealCluster;
import dev.daybreak.cli.io.ClusterFile.Node;
import dev.daybreak.testkit.DuckDb;
import dev.daybreak.testkit.EmbeddedS3;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A fault of one node's machine neither disables it for good, nor fails a job. */
@Timeout(value = 3, unit = TimeUnit.MINUTES)
class PassingFaultsTest {
  @TempDir private Path root;
  private RealCluster cluster;

  private Node start(Map<String, String> environment) throws Exception {
    cluster = new RealCluster(root.resolve("pool"), environment);
    cluster.up("--coordinators", 1, "--workers", 1, "--slots", 1, "--memory", "256m");
    return cluster.nodes(Role.WORKER).getFirst();
  }

  @AfterEach
  void stop() throws Exception {
    cluster.close();
  }

  private String submit(String query, String output, String option) throws Exception {
    Path sql = Files.writeString(root.resolve("q.sql"), query);
    return cluster.run("submit", sql, "--output", root.resolve(output), option).orThrow();
  }

  private String zstdTable() throws Exception {
    Path table = root.resolve("t.parquet");
    try (DuckDb duckDb = DuckDb.open()) {
      duckDb.execute("COPY (SELECT 1 AS one) TO " + DuckDb.quote(table) + " (COMPRESSION zstd)");
    }
    return "--table=t=" + table;
  }

  private static void limitDescriptors(Node node, int most) throws Exception {
    var limit = new ProcessBuilder("prlimit", "--pid=" + node.pid(), "--nofile=" + most + ":");
    assertThat(limit.start().waitFor()).isZero();
  }

  private void awaitLog(Node node, String text) throws Exception {
    Path log = root.resolve("pool/logs/" + node.name() + ".log");
    while (!Files.readString(log).contains(text)) {
      Thread.sleep(20);
    }
  }

  @Test
  void aWorkerThatHadNoDescriptorForItsLinkReconnects() throws Exception {
    Node worker = start(Map.of());
    Node leader = cluster.leader();
    limitDescriptors(worker, 3);
    cluster.kill(leader);
    awaitLog(worker, "Too many open files");
    limitDescriptors(worker, 1024);
    cluster.up();

    cluster.run("wait", submit("SELECT 1 AS one", "out.csv", "--name=one")).orThrow();
    assertThat(worker.process()).isPresent();
  }

  @Test
  void aWorkerThatHadNoDescriptorForItsFirstLocalFileReadsItLater() throws Exception {
    Node worker = start(Map.of());
    limitDescriptors(worker, 3);
    String job = submit("FROM t", "out.csv", zstdTable());
    awaitLog(worker, " failed");
    if (worker.process().isPresent()) {
      limitDescriptors(worker, 1024);
    }
    cluster.up();

    cluster.run("wait", job).orThrow();
    assertThat(root.resolve("out.csv")).hasContent("one\n1\n");
  }

  @Test
  void aLeaderThatAloneCannotReachS3HandsOver() throws Exception {
    try (var s3 = EmbeddedS3.start(root.resolve("s3"))) {
      Map<String, String> cutOff = new HashMap<>(s3.environment());
      try (var closed = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
        cutOff.put("AWS_ENDPOINT_URL", "http://127.0.0.1:" + closed.getLocalPort());
      }
      new RealCluster(root.resolve("pool"), cutOff)
          .up("--workers", 1, "--slots", 1, "--memory", "256m");
      cluster = new RealCluster(root.resolve("pool"), s3.environment());
      Node leader = cluster.leader();
      for (Role role : Role.values()) {
        for (Node node : cluster.nodes(role)) {
          if (!node.equals(leader)) {
            cluster.kill(node);
            cluster.up();
          }
        }
      }
      Path sql = Files.writeString(root.resolve("q.sql"), "SELECT 1 AS one");
      String output = s3.createBucket("lake") + "/out.csv";
      while (cluster.run("submit", sql, "--output", output, "--key=k", "--wait").exitCode() != 0) {
        Thread.sleep(100);
      }
      assertThat(cluster.leader().name()).isNotEqualTo(leader.name());
    }
  }

  @Test
  void nodesWithNoTemporaryFolderReadAndWriteZstd() throws Exception {
    String option = "-Djava.io.tmpdir=" + Files.createFile(root.resolve("no-folder"));
    start(Map.of("DAYBREAK_WORKER_OPTS", option));
    cluster.run("wait", submit("FROM t", "out.parquet", zstdTable())).orThrow();
    assertThat(root.resolve("out.parquet")).isNotEmptyFile();
  }
}
