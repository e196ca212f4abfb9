package dev.daybreak.bench;

import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.api.NodeStatus;
import dev.daybreak.api.NodeStatus.Role;
import dev.daybreak.bench.cluster.RealCluster;
import dev.daybreak.cli.io.ClusterFile.Node;
import dev.daybreak.testkit.EmbeddedS3;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Real workers die again and again under one split, which the store holds up until they have. */
@Timeout(value = 5, unit = TimeUnit.MINUTES)
class CrashTest {
  @TempDir static Path folder;
  private static EmbeddedS3 store;
  private static RealCluster cluster;

  @BeforeAll
  static void start() throws Exception {
    store = EmbeddedS3.start(folder.resolve("store"));
    store.createBucket("out");
    var environment = new HashMap<>(store.environment());
    environment.put(
        "DAYBREAK_WORKER_OPTS",
        "-XX:-CreateCoredumpOnCrash -XX:ErrorFile=" + folder.resolve("crash%p"));
    // The folder's name passes through the JVM's crash command, and a shell.
    cluster = new RealCluster(folder.resolve("it's 100%p; odd"), environment);
    cluster.up("--workers", 3, "--slots", 1, "--memory", "512m", "--coordinators", 1);
  }

  @AfterAll
  static void stop() throws Exception {
    cluster.close();
    store.close();
  }

  @Test
  void sixKillsFromOutsideOnlyCostTime() throws Exception {
    String job = signalItsWorkers("KILL", 6);

    assertThat(cluster.run("wait", job).orThrow()).isEqualTo("succeeded");
    assertThat(store.fileOf("s3://out/KILL.csv")).hasContent("one\n1\n");
  }

  @Test
  void threeFatalErrorsFailTheJob() throws Exception {
    String job = signalItsWorkers("SEGV", 3);

    assertThat(cluster.run("wait", job).exitCode()).isOne();
    assertThat(cluster.run("status", job).out()).contains("ran alone", "fatal error");
  }

  private static String signalItsWorkers(String signal, int times) throws Exception {
    Path sql = Files.writeString(folder.resolve("one.sql"), "SELECT 1 AS one");
    try (var _ = store.holdParts()) {
      String job = cluster.run("submit", sql, "--output", "s3://out/" + signal + ".csv").orThrow();
      for (int i = 0; i < times; i++) {
        Node worker = busyWorker(job);
        assertThat(
                new ProcessBuilder("sh", "-c", "kill -s " + signal + " " + worker.pid())
                    .start()
                    .waitFor())
            .isZero();
        while (worker.process().isPresent()) {
          Thread.sleep(10);
        }
        cluster.up();
      }
      return job;
    }
  }

  private static Node busyWorker(String job) throws InterruptedException {
    while (true) {
      assertThat(cluster.client().status(job).state().ended()).isFalse();
      List<String> busy =
          cluster.client().nodes().stream()
              .filter(node -> node.tasksRunning() > 0)
              .map(NodeStatus::name)
              .toList();
      for (Node worker : cluster.nodes(Role.WORKER)) {
        if (busy.contains(worker.name())) {
          return worker;
        }
      }
      Thread.sleep(10);
    }
  }
}
