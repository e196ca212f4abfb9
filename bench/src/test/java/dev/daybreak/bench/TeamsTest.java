package dev.daybreak.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.daybreak.api.Api;
import dev.daybreak.api.Explanation;
import dev.daybreak.api.Grants;
import dev.daybreak.api.JobState;
import dev.daybreak.api.JobStatus;
import dev.daybreak.api.NodeStatus;
import dev.daybreak.api.NodeStatus.Role;
import dev.daybreak.api.OperatorToken;
import dev.daybreak.api.Submission;
import dev.daybreak.api.TableDefinition;
import dev.daybreak.api.Token;
import dev.daybreak.api.client.Client;
import dev.daybreak.api.client.RefusedException;
import dev.daybreak.bench.cluster.RealCluster;
import dev.daybreak.cli.io.ClusterFile;
import dev.daybreak.testkit.EmbeddedS3;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What one team can reach and see of another's, on real processes. */
@Timeout(value = 5, unit = TimeUnit.MINUTES)
class TeamsTest {
  private static final String ALL = "SELECT * FROM t";

  @TempDir static Path shared;
  private static EmbeddedS3 s3;
  private static RealCluster cluster;

  @TempDir Path folder;
  private final String team = "team-" + UUID.randomUUID();
  private Client operator;
  private Client red;
  private Path own;
  private Path other;

  @BeforeAll
  static void start() throws Exception {
    s3 = EmbeddedS3.start(shared.resolve("store"));
    s3.createBucket("lake");
    cluster = new RealCluster(shared.resolve("cluster"), s3.environment());
    cluster.up("--workers", 1, "--slots", 2, "--memory", "512m");
  }

  @AfterAll
  static void stop() throws Exception {
    cluster.close();
    s3.close();
  }

  @BeforeEach
  void makeATeam() throws IOException {
    operator = cluster.client();
    red = client(operator.createToken(team).secret());
    own = write(folder.resolve("red/t/a.csv"), "own").getParent().getParent();
    other = write(folder.resolve("red-too/t/private-name.csv"), "secret").getParent().getParent();
  }

  @Test
  void aTokenReachesNothingUntilItIsGrantedAndAfterItIsRevoked() throws Exception {
    assertDenied(() -> red.submit(job(own + "/t", own + "/out.csv")));
    cluster.run("team", "grant", team, "--write", own).orThrow();
    assertDenied(() -> red.submit(job(own + "/t", own + "/out.csv")));
    cluster.run("team", "grant", team, "--read", own + "/t/").orThrow();

    assertThat(end(red.submit(job(own + "/t", own + "/out.csv"))).state())
        .isEqualTo(JobState.SUCCEEDED);
    assertThat(own.resolve("out.csv")).hasContent("k\nown\n");
    assertThat(cluster.run("team", "grants", team).orThrow()).contains(own + "/t");
    assertThat(cluster.run("team", "revoke", team, "--write", own + "/t").err())
        .contains("leave that open");
    assertThat(cluster.run("team", "revoke", team, "--read", other).exitCode()).isEqualTo(2);
    cluster.run("team", "revoke", team, "--read", own).orThrow();
    assertThat(red.grants())
        .isEqualTo(Map.of(team, new Grants(List.of(), List.of(own.toString()))));
    assertDenied(() -> red.submit(job(own + "/t", own + "/again.csv")));
  }

  @Test
  void theFolderOfANodeThatIsNotDeniedIsClosedToo() throws Exception {
    Path dir = own.resolve("node");
    Path config = cluster.clusterFile().resolveSibling("pool.json");
    Process worker =
        cluster
            .command("worker", "--config", config, "--name=extra", "--host=127.0.0.1", "--dir", dir)
            .redirectErrorStream(true)
            .redirectOutput(folder.resolve("extra.log").toFile())
            .start();
    try {
      while (worker.isAlive() && !Files.exists(dir.resolve("worker.lock"))) {
        Thread.sleep(20);
      }
    } finally {
      worker.destroyForcibly().waitFor();
    }
    write(dir.resolve("runs/private-name.csv"), "secret");
    grant(own);
    for (Client client : List.of(red, operator)) {
      assertDenied(() -> client.submit(job(dir + "/runs", own + "/out.csv")));
      assertDenied(() -> client.submit(job(own + "/*/runs/*", own + "/out.csv")));
      assertDenied(() -> client.submit(job(own + "/t", dir + "/out.csv")));
    }
  }

  @Test
  void aWorkerWritesNoDataFileThroughALinkThatIsMadeAfterTheCheck() throws Exception {
    grant(own);
    cluster.kill(cluster.nodes(NodeStatus.Role.WORKER).getFirst());
    JobStatus job;
    try {
      job = red.submit(job(own + "/t", "iceberg:" + own + "/table"));
      Path data = own.resolve("table/data/" + job.id());
      // Only once the leader has made this folder, and has been idle since, are its checks over.
      while (!Files.exists(data)) {
        Thread.sleep(20);
      }
      Thread.sleep(500);
      Files.delete(data);
      Files.createSymbolicLink(data, Files.createDirectory(other.resolve("closed")));
    } finally {
      cluster.up();
    }
    assertThat(end(job).errorCode()).isEqualTo("ACCESS_DENIED");
    assertThat(other.resolve("closed")).isEmptyDirectory();
  }

  @Test
  void noSpellingOfAPlaceLeadsOutOfTheGrants() throws IOException {
    grant(own, "s3://lake/red");
    write(s3.fileOf("s3://lake/red/t/a.csv"), "own");
    write(s3.fileOf("s3://lake/red-too/t/a.csv"), "secret");
    Files.createSymbolicLink(own.resolve("link"), other);
    Files.createSymbolicLink(own.resolve("t/deep"), other);
    Files.createSymbolicLink(own.resolve("file.csv"), other.resolve("t/private-name.csv"));
    List<String> places =
        List.of(
            other + "/t",
            other + "/none",
            folder.toString(),
            own + "*/t",
            folder + "/{red,red-too}/t",
            own + "/../red-too/t",
            other + "/../red/t/a.csv",
            own + "/link/t",
            own + "/file.csv",
            "s3://lake",
            "s3://lake/red-too/t",
            "s3://lake/red*/t",
            "s3a://lake/red-too/t");
    for (String place :
        Stream.concat(places.stream(), Stream.of(own + "/t", own + "/l*/t")).toList()) {
      Map<String, TableDefinition> tables = Map.of("t", TableDefinition.of(place));
      assertDenied(() -> red.submit(job(place, own + "/out.csv")));
      assertDenied(() -> red.explain(new Explanation.Request(ALL, tables, Map.of(), null)));
      operator.declareTable(team, "t", tables.get("t"));
      assertDenied(() -> red.submit(Submission.of(ALL, Map.of(), own + "/out.csv")));
    }
    for (String place : places) {
      assertDenied(() -> red.declareTable(team, "t", TableDefinition.of(place)));
      String output = place.endsWith(".csv") ? place : place + "/out.csv";
      assertDenied(() -> red.submit(Submission.of("SELECT 1", Map.of(), output)));
    }
    assertThatThrownBy(() -> red.submit(job("s3://lake/red/../red-too/t", own + "/out.csv")))
        .hasMessageContaining("'..'");
    assertThat(end(red.submit(job("s3://lake/red/t/*.csv", "s3://lake/red/out.csv"))).state())
        .isEqualTo(JobState.SUCCEEDED);
  }

  @Test
  void aJobThatWaitsIsJudgedByTheLinksAndGrantsOfWhenItRuns() throws IOException {
    Path moved = Files.createDirectory(folder.resolve("moved"));
    Path revoked = write(folder.resolve("revoked/a.csv"), "was own").getParent();
    grant(own, moved, revoked);
    List<JobStatus> jobs;
    try (Closeable _ = s3.holdParts()) {
      String first = operator.submit(job(own + "/t", "s3://lake/" + team + ".csv")).id();
      jobs =
          Stream.of(
                  job(own + "/later", own + "/1.csv"),
                  job(moved + "/t", own + "/2.csv"),
                  job(own + "/t", own + "/later/3.csv"),
                  job(revoked.toString(), own + "/4.csv"),
                  job(own + "/t", revoked + "/5.csv"))
              .map(
                  job ->
                      red.submit(
                          new Submission(
                              ALL,
                              job.tables(),
                              Map.of(),
                              job.output(),
                              false,
                              null,
                              null,
                              null,
                              null,
                              List.of(first))))
              .toList();
      Files.createSymbolicLink(own.resolve("later"), other.resolve("t"));
      Files.delete(moved);
      Files.createSymbolicLink(moved, other);
      operator.revoke(team, new Grants(List.of(revoked.toString()), List.of(revoked.toString())));
    }
    assertThat(jobs.stream().map(job -> end(job).errorCode())).containsOnly("ACCESS_DENIED");
    assertThat(jobs).noneMatch(job -> Files.exists(Path.of(job.output())));
  }

  @Test
  void aLinkThatIsTurnedAfterItsFileWasPinnedIsNotFollowed() throws IOException {
    grant(own);
    Path link =
        Files.createSymbolicLink(own.resolve("link.csv"), write(own.resolve("six.csv"), "public"));
    Path secret = other.resolve("t/private-name.csv");
    Files.setLastModifiedTime(secret, Files.getLastModifiedTime(link));
    operator.setDraining("worker-1", true);
    JobStatus job = red.submit(job(link.toString(), own + "/out.csv"));
    Files.delete(link);
    Files.createSymbolicLink(link, secret);
    operator.setDraining("worker-1", false);

    assertThat(end(job).errorCode()).isEqualTo("INPUT_CHANGED");
    assertThat(own.resolve("out.csv")).doesNotExist();
  }

  @Test
  void neitherAnotherTeamNorTheLogsSeeAJobsPlacesOrValues() throws IOException {
    operator.grant("blue", new Grants(List.of(other.toString()), List.of()));
    Map<String, TableDefinition> tables = job(other + "/t", "").tables();
    JobStatus failed =
        end(
            operator.submit(
                Submission.of(
                    "SELECT CAST(k || 'ive' AS INTEGER) FROM t", tables, other + "/out.csv")));
    assertThat(failed.reason()).contains("secretive");

    List<Object> seen =
        List.of(
            red.status(failed.id()),
            red.jobs(Map.of()),
            red.watch(List.of(failed.id()), Duration.ZERO),
            red.pool(),
            red.nodes(),
            red.grants());
    assertThat(Api.JSON.writeValueAsString(seen))
        .contains(failed.id())
        .doesNotContain("red-too", "secretive");
    assertDenied(() -> red.detail(failed.id()));
    for (String closed : List.of("logs", "state", "nodes/coordinator-1")) {
      assertThat(modeOf(shared.resolve("cluster").resolve(closed))).isEqualTo("rwx------");
    }
    assertThat(Files.readString(shared.resolve("cluster/logs/worker-1.log"))).contains("BAD_CAST");
    try (Stream<Path> logs = Files.list(shared.resolve("cluster/logs"))) {
      assertThat(logs).allSatisfy(log -> assertThat(log).content().doesNotContain("secretive"));
    }
  }

  @Test
  void aReplacedFileKeepsItsMode() throws IOException {
    for (String mode : List.of("rw-------", "rw-rw----")) {
      Path output = Files.writeString(folder.resolve("out.csv"), "old");
      Files.setPosixFilePermissions(output, PosixFilePermissions.fromString(mode));
      end(
          operator.submit(
              new Submission(
                  "SELECT 1 AS k",
                  Map.of(),
                  Map.of(),
                  output.toString(),
                  true,
                  null,
                  null,
                  null,
                  null,
                  List.of())));
      assertThat(output).hasContent("k\n1\n");
      assertThat(modeOf(output)).isEqualTo(mode);
    }
  }

  @Test
  void aTokenStopsWorkingWhenItExpires() throws Exception {
    Path file = folder.resolve("team.json");
    String id =
        cluster.run("token", "create", team, "--expires-in", "30d", "--output", file).orThrow();
    Token lasting =
        operator.tokens().stream().filter(token -> token.id().equals(id)).findAny().orElseThrow();
    assertThat(Duration.between(lasting.createdAt(), lasting.expiresAt())).hasDays(30);
    assertThat(client(ClusterFile.read(file).token()).identity().team()).isEqualTo(team);

    Token brief = operator.createToken(new Token.Request(team, 1e-6));
    assertThatThrownBy(client(brief.secret())::pool).hasMessageContaining("expired");
  }

  @Test
  void theOperatorsTokenIsReplacedOnALivePoolAndStaysSo() throws Exception {
    assertDenied(() -> operator.replaceOperator(new OperatorToken(Token.newSecret())));
    cluster
        .run("credentials", "--config", shared.resolve("cluster/pool.json"), "--replace-operator")
        .orThrow();
    assertThatThrownBy(operator::tokens).hasMessageContaining("replaced");

    cluster.lose(cluster.leader());
    cluster.up();
    assertThatThrownBy(operator::tokens).hasMessageContaining("replaced");
    assertThat(cluster.client().tokens()).isNotEmpty();
    assertThat(cluster.nodes(Role.WORKER)).allMatch(node -> node.process().isPresent());
    assertThat(red.identity().team()).isEqualTo(team);
  }

  @Test
  void aNightsJobWaitsForThoseThatItComesAfter() throws Exception {
    Files.writeString(folder.resolve("first.sql"), "SELECT 'new' AS k");
    Files.writeString(folder.resolve("second.sql"), ALL);
    Files.writeString(folder.resolve("wrong.sql"), "SELEC");
    write(folder.resolve("out/first.csv"), "stale");
    Path night =
        Files.writeString(
            folder.resolve("night.json"),
            """
            {"tables": {"t": "out/first.csv"}, "faults": [],
             "jobs": [{"name": "second", "sql": "second.sql", "submit_at_s": 0, "after": ["first"]},
                      {"name": "first", "sql": "first.sql", "submit_at_s": 0.5},
                      {"name": "wrong", "sql": "wrong.sql", "submit_at_s": 0},
                      {"name": "never", "sql": "first.sql", "submit_at_s": 0, "after": ["wrong"]}]}""");

    var result =
        cluster.run(
            "night",
            night,
            "--data",
            folder,
            "--output",
            folder.resolve("out"),
            "--format=csv",
            "--overwrite");
    assertThat(result.out()).contains("2 of 4 jobs succeeded");
    assertThat(result.err()).contains("Job wrong, which this one comes after");
    assertThat(folder.resolve("out/second.csv")).hasContent("k\nnew\n");
  }

  private void grant(Object... folders) {
    List<String> urls = Stream.of(folders).map(Object::toString).toList();
    operator.grant(team, new Grants(urls, urls));
  }

  private JobStatus end(JobStatus job) {
    JobStatus status = job;
    while (!status.state().ended()) {
      status = operator.watch(List.of(job.id()), Duration.ofSeconds(10)).getFirst();
    }
    return status;
  }

  private static Client client(String token) {
    Path file = cluster.clusterFile();
    return ClusterFile.read(file).withToken(token).connectFrom(file, Client.DEFAULT_PATIENCE);
  }

  private static Submission job(String table, String output) {
    return Submission.of(ALL, Map.of("t", TableDefinition.of(table)), output);
  }

  private static Path write(Path file, String value) throws IOException {
    Files.createDirectories(file.getParent());
    return Files.writeString(file, "k\n" + value + "\n");
  }

  private static String modeOf(Path file) throws IOException {
    return PosixFilePermissions.toString(Files.getPosixFilePermissions(file));
  }

  private static void assertDenied(ThrowingCallable call) {
    assertThatThrownBy(call)
        .hasMessageNotContaining("private-name")
        .isInstanceOfSatisfying(
            RefusedException.class,
            e -> assertThat(e.code()).as(e.getMessage()).isEqualTo("ACCESS_DENIED"));
  }
}
