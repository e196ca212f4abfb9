package dev.daybreak.bench;

import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.api.NodeStatus.Role;
import dev.daybreak.api.Rows;
import dev.daybreak.api.Submission;
import dev.daybreak.bench.cluster.RealCluster;
import dev.daybreak.bench.cluster.RealCluster.Result;
import dev.daybreak.cli.io.ClusterFile;
import dev.daybreak.cli.io.ClusterFile.Node;
import dev.daybreak.wire.NodeCredentials;
import java.io.BufferedReader;
import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** What operators do with a pool's folders and files, on real processes. */
@Timeout(value = 5, unit = TimeUnit.MINUTES)
class OperatingTest {
  @TempDir private Path root;
  private final List<RealCluster> clusters = new ArrayList<>();
  private Path dir;
  private RealCluster cluster;
  private Path sql;

  @BeforeEach
  void name() throws Exception {
    dir = root.resolve("pool");
    cluster = in(dir);
    sql = Files.writeString(root.resolve("q.sql"), "SELECT 1 AS one");
  }

  @AfterEach
  void stop() throws Exception {
    for (RealCluster each : clusters) {
      each.close();
    }
  }

  private RealCluster in(Path folder) {
    clusters.add(new RealCluster(folder, Map.of()));
    return clusters.getLast();
  }

  private void up() throws Exception {
    cluster.up("--coordinators", 1, "--workers", 1, "--slots", 1, "--memory", "256m");
  }

  private String runJob(RealCluster on, String key) throws Exception {
    return on.run("submit", sql, "--output", root.resolve(key + ".csv"), "--key", key, "--wait")
        .orThrow();
  }

  private List<Node> nodes() {
    return Stream.of(Role.values()).flatMap(role -> cluster.nodes(role).stream()).toList();
  }

  private static void copy(Path from, Path to) throws Exception {
    assertThat(new ProcessBuilder("cp", "-a", from.toString(), to.toString()).start().waitFor())
        .isZero();
  }

  @Test
  void aMovedFolderStillServesItsResults() throws Exception {
    up();
    String job = cluster.client().submit(Submission.of("SELECT 7", Map.of(), Rows.OUTPUT)).id();
    var _ = cluster.client().watch(List.of(job), Duration.ofMinutes(1));
    cluster.close();
    RealCluster moved = in(Files.move(dir, root.resolve("moved")));
    moved.up();
    assertThat(moved.client().rows(job, 0).rows()).containsExactly(List.of("7"));
  }

  @Test
  void aCopyOfAFolderDoesNotStartOnTheWarehouseInTheOriginal() throws Exception {
    cluster.up(
        "--coordinators",
        1,
        "--workers",
        1,
        "--memory",
        "256m",
        "--warehouse",
        dir.resolve("lake"));
    cluster.close();
    Path copied = root.resolve("copy");
    copy(dir, copied);
    RealCluster copy = in(copied);

    assertThat(copy.run("up", "--dir", copied).err()).contains("tables cannot move");

    Path pool = copied.resolve("pool.json");
    Files.writeString(pool, Files.readString(pool).replace(dir + "/lake", copied + "/empty"));
    copy.up();
  }

  /** The steps of "Back up and restore" in docs/operating.md. */
  @Test
  void aPoolIsBackedUpAndRestoredWhileItsWorkerRuns() throws Exception {
    up();
    Node worker = cluster.nodes(Role.WORKER).getFirst();
    String kept = runJob(cluster, "kept");
    cluster.kill(cluster.leader());
    copy(dir.resolve("state"), root.resolve("backup"));
    cluster.up();

    cluster.lose(cluster.leader());
    cluster.up();
    cluster.lose(cluster.leader());
    cluster.up();
    String lost = runJob(cluster, "lost");

    cluster.lose(cluster.leader());
    RealCluster.delete(dir.resolve("state"));
    copy(root.resolve("backup"), dir.resolve("state"));
    cluster.up();

    assertThat(runJob(cluster, "kept")).isEqualTo(kept);
    assertThat(cluster.run("status", lost).exitCode()).isEqualTo(2);
    assertThat(cluster.run("team", "reopen", "default").exitCode()).isZero();
    runJob(cluster, "new");
    assertThat(worker.process()).isPresent();
  }

  @Test
  void aCopyOfAFolderTouchesNeitherTheOriginalsNodesNorItsFiles() throws Exception {
    up();
    String first = runJob(cluster, "first");
    cluster.close();
    Path copied = root.resolve("copy");
    copy(dir, copied);
    cluster.up();
    Files.writeString(copied.resolve("cluster.json"), Files.readString(cluster.clusterFile()));
    RealCluster copy = in(copied);

    copy.close();
    assertThat(nodes()).allMatch(node -> node.process().isPresent());
    assertThat(copy.run("up", "--dir", copied).exitCode()).isNotZero();

    cluster.close();
    RealCluster.delete(dir);
    copy.up();
    assertThat(runJob(copy, "first")).isEqualTo(first);
    assertThat(dir).doesNotExist();
    Result secrets =
        copy.run(
            "submit",
            sql,
            "--output",
            copied.resolve("nodes/out.csv"),
            "--key",
            "denied",
            "--wait");
    assertThat(secrets.exitCode()).isEqualTo(2);
  }

  @Test
  void nodesThatUpHadNoTimeToWriteDownAreStillItsOwn() throws Exception {
    up();
    cluster.close();
    String stale = Files.readString(cluster.clusterFile());
    cluster.up();
    List<Node> started = nodes();
    try {
      Files.writeString(cluster.clusterFile(), stale);
      cluster.up();
      assertThat(nodes()).isEqualTo(started);

      Files.writeString(cluster.clusterFile(), stale);
      cluster.close();
      assertThat(started).allMatch(node -> node.process().isEmpty());
    } finally {
      started.forEach(node -> node.process().ifPresent(ProcessHandle::destroyForcibly));
    }
  }

  @Test
  void theNodesOfADeletedFolderAreStoppedAndNotAdopted() throws Exception {
    up();
    List<Node> old = nodes();
    try {
      Files.delete(dir.resolve("pool.json"));
      Files.delete(cluster.clusterFile());
      assertThat(cluster.run("up", "--dir", dir, "--workers", 1).err()).contains("Run down first");
      cluster.run("down", "--dir", dir).orThrow();
      assertThat(old).allMatch(node -> node.process().isEmpty());
    } finally {
      old.forEach(node -> node.process().ifPresent(ProcessHandle::destroyForcibly));
    }
  }

  @Test
  void aTokensCertificateReplacesNoOther() throws Exception {
    Path other = Files.createDirectories(root.resolve("other"));
    NodeCredentials.create(other, List.of("localhost"));
    Files.writeString(
        other.resolve("cluster.json"),
        """
        {"version": 1, "coordinators": ["https://127.0.0.1:1"], "token": "t", "authority": "ca.pem"}""");
    Path kept = Files.writeString(root.resolve("a.json.pem"), "another pool's");
    Result result = in(other).run("token", "create", "a", "--output", root.resolve("a.json"));
    assertThat(result.err()).contains("is another certificate");
    assertThat(kept).hasContent("another pool's");
  }

  /** On a terminal it also asks for the job's stages, which only its own team may see. */
  @Test
  @EnabledOnOs(OS.LINUX)
  void anotherTeamsJobCanBeWaitedForOnATerminal() throws Exception {
    up();
    cluster.kill(cluster.nodes(Role.WORKER).getFirst());
    String job =
        cluster.run("submit", sql, "--output", root.resolve("a.csv"), "--team", "a").orThrow();
    Path token = root.resolve("b.json");
    cluster.run("token", "create", "b", "--output", token).orThrow();
    ProcessBuilder wait = cluster.command("wait", job);
    wait.environment().put(ClusterFile.VARIABLE, token.toString());
    wait.environment().put("TERM", "xterm");
    String words = "'" + String.join("' '", wait.command()) + "'";
    Process waiting = wait.command("script", "-qec", words, "/dev/null").start();
    try (BufferedReader screen = waiting.inputReader()) {
      assertThat(screen.readLine()).contains("\033[", "0%");
    } finally {
      cluster.run("cancel", job);
      waiting.destroy();
    }
  }

  @Test
  void noCommandReplacesAnotherPoolsFiles() throws Exception {
    Path other = Files.createDirectories(root.resolve("other"));
    Path config =
        Files.writeString(
            root.resolve("pool.json"),
            """
            {"version": 1, "credentials": "other", "state": "state", "workers": {"slots": 1, "memory": "512m"},
             "coordinators": [{"name": "c", "host": "localhost", "http_port": 1, "worker_port": 2, "raft_port": 3}]}""");
    String text = "{\"version\": 1, \"coordinators\": [\"http://127.0.0.1:1\"], \"token\": \"t\"}";
    for (String name : List.of("node.key", "cluster.json")) {
      RealCluster.delete(other);
      Path file = Files.writeString(Files.createDirectories(other).resolve(name), text);
      assertThat(cluster.run("credentials", "--config", config).exitCode()).isEqualTo(2);
      assertThat(other.toFile().list()).containsExactly(name);
      assertThat(file).hasContent(text);
    }
    assertThat(in(other).run("up", "--dir", other, "--workers", 1).exitCode()).isEqualTo(2);
    assertThat(other.resolve("cluster.json")).hasContent(text);
  }

  @Test
  void aCommandFailsIfItDidNotDoWhatItSays() throws Exception {
    up();
    Path errors = root.resolve("errors");
    Process submit =
        cluster
            .command("submit", sql, "--output", root.resolve("a.csv"), "--key", "a")
            .redirectOutput(new File("/dev/full"))
            .redirectError(errors.toFile())
            .start();
    assertThat(submit.waitFor()).isOne();
    assertThat(errors).content().contains(runJob(cluster, "a"));

    Node worker = cluster.nodes(Role.WORKER).getFirst();
    cluster.kill(worker);
    Result drain = cluster.run("drain", worker.name(), "--wait");
    assertThat(drain.exitCode()).isOne();
    assertThat(drain.err()).contains("was not drained");
  }
}
