package dev.daybreak.bench;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.daybreak.api.Explanation;
import dev.daybreak.api.JobState;
import dev.daybreak.api.JobStatus;
import dev.daybreak.api.NodeStatus.Role;
import dev.daybreak.api.Submission;
import dev.daybreak.api.TableDefinition;
import dev.daybreak.api.client.Client;
import dev.daybreak.bench.cluster.RealCluster;
import dev.daybreak.cli.io.ClusterFile.Node;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Jobs that cost too much to plan or to run harm only themselves, on real processes. */
@Timeout(value = 5, unit = TimeUnit.MINUTES)
class CostlyJobsTest {
  /** Gigabytes of constants, each of which is small enough to fold. */
  private static final String GLUTTON = inList(2000, 3_000_000);

  private static final String RUNAWAY =
      "SELECT sum(a.k * b.k % (c.k + d.k + 1)) FROM big a, big b, big c, big d";

  @TempDir Path folder;
  private Map<String, TableDefinition> tables;

  @BeforeEach
  void writeTables() throws IOException {
    Path small = Files.writeString(folder.resolve("t.csv"), "k,v\n1,1\n2,2\n3,3\n");
    Path big =
        Files.writeString(
            folder.resolve("big.csv"), "k\n" + list(10_000, "\n", i -> "" + i) + "\n");
    tables =
        Map.of(
            "t", TableDefinition.of(small.toString()), "big", TableDefinition.of(big.toString()));
  }

  @Test
  void costlyPlanningHarmsNoOtherTeam() throws Exception {
    try (RealCluster cluster =
        start(3, "-Xmx1g -XX:ActiveProcessorCount=3 -Ddaybreak.planningSeconds=60")) {
      Client client = cluster.client();
      String first = client.submit(job("quiet", "SELECT 1")).id();
      long term = client.pool().term();
      String subqueries =
          "SELECT " + list(480, ", ", i -> "(SELECT max(k) FROM t WHERE v > " + i + ") AS c" + i);
      List<JobStatus> loud =
          Stream.of(
                  joins(150),
                  joins(150),
                  joins(150),
                  GLUTTON,
                  inList(8, 3_000_000),
                  inList(80, 50_000_000),
                  subqueries)
              .map(sql -> client.submit(job("loud", sql, first)))
              .toList();

      JobStatus quiet = end(client, client.submit(job("quiet", "SELECT sum(v) AS v FROM t")));
      assertThat(Path.of(quiet.output())).hasContent("v\n6\n");
      List<JobStatus> ended = loud.stream().map(job -> end(client, job)).toList();
      assertThat(ended.subList(0, 3))
          .allSatisfy(job -> assertThat(Path.of(job.output())).hasContent("n\n3\n"));
      assertThat(ended.get(3).reason()).contains("MiB of memory");
      // It is over two limits, and the collector's timing decides which is met first.
      assertThat(ended.get(4).reason()).containsAnyOf("plan is over 16 MiB", "MiB of memory");
      assertThatThrownBy(() -> client.submit(job("loud", GLUTTON)))
          .hasMessageContaining("MiB of memory");
      assertThatThrownBy(
              () -> client.explain(new Explanation.Request(GLUTTON, tables, Map.of(), "loud")))
          .hasMessageContaining("MiB of memory");
      assertThat(client.pool().term()).isEqualTo(term);
      assertThat(Stream.of(Role.values()).flatMap(role -> cluster.nodes(role).stream()))
          .allMatch(node -> node.process().isPresent());
    }
  }

  @Test
  void aPlanThatIsTooLargeIsRefusedWhateverTheBudget() throws Exception {
    try (RealCluster cluster = start(3, "-Xmx1g -Ddaybreak.planningBytes=" + (1L << 40))) {
      Client client = cluster.client();
      String first = client.submit(job("quiet", "SELECT 1")).id();
      long term = client.pool().term();
      assertFails(client, job("loud", inList(8, 3_000_000), first), "plan is over 16 MiB");
      assertThat(client.pool().term()).isEqualTo(term);
    }
  }

  @Test
  void aJobThatKeepsBringingItsLeaderDownIsFailed() throws Exception {
    // The budget is set above the heap, to stand for a cost that it does not see.
    try (RealCluster cluster = start(1, "-Xmx256m -Ddaybreak.planningBytes=" + (1L << 40))) {
      Client client = cluster.client();
      JobStatus first = client.submit(job("quiet", "SELECT 1"));
      JobStatus fatal = client.submit(job("loud", GLUTTON, first.id()));
      for (int lost = 0; lost < 3; lost++) {
        Node leader = cluster.nodes(Role.COORDINATOR).getFirst();
        while (leader.process().isPresent()) {
          Thread.sleep(20);
        }
        // It may die again before it has been seen to be up.
        var _ = cluster.run("up", "--dir", folder.resolve("cluster"));
      }
      assertThat(end(client, fatal).reason()).contains("3 leaders were lost");
      assertThat(end(client, client.submit(job("quiet", "SELECT 1"))).state())
          .isEqualTo(JobState.SUCCEEDED);
    }
  }

  @Test
  void aRunawayEndsAtItsTeamsLimit() throws Exception {
    try (RealCluster cluster = start(1, "-Ddaybreak.planningSeconds=3")) {
      Client client = cluster.client();
      cluster.run("team", "limit", "timed", "--time", "1s").orThrow();
      cluster.run("team", "limit", "metered", "--slot-time", "1s").orThrow();
      cluster.run("team", "limit", "metered", "--written", "1t").orThrow();
      cluster.run("team", "limit", "writing", "--written", "1m").orThrow();
      assertThat(cluster.run("team", "limits").orThrow())
          .containsPattern("metered +any +1.0 s +1.1 TB");

      assertFails(client, job("timed", RUNAWAY), "1.0 s of time");
      assertFails(client, job("metered", RUNAWAY), "1.0 s of slot time");
      assertFails(
          client, job("writing", "SELECT k, repeat('x', 200) FROM big"), "1,048,576 bytes written");
      assertFails(
          client, job("writing", "SELECT a.k, b.k, c.k FROM big a, big b, big c"), "bytes written");

      assertThat(end(client, client.submit(job("writing", "SELECT k FROM big"))).state())
          .isEqualTo(JobState.SUCCEEDED);
      assertThatThrownBy(() -> client.submit(job("timed", joins(450))))
          .hasMessageContaining("more than 3 s");
      cluster.run("team", "limit", "writing", "--clear").orThrow();
      assertThat(client.limits()).containsOnlyKeys("timed", "metered");
    }
  }

  private RealCluster start(int coordinators, String options) throws Exception {
    var cluster =
        new RealCluster(folder.resolve("cluster"), Map.of("DAYBREAK_COORDINATOR_OPTS", options));
    cluster.up("--coordinators", coordinators, "--workers", 1, "--slots", 2, "--memory", "1g");
    return cluster;
  }

  private static void assertFails(Client client, Submission job, String words) {
    JobStatus status = end(client, client.submit(job));
    assertThat(status.reason()).contains(words);
    assertThat(status.errorCode()).isEqualTo("LIMIT_EXCEEDED");
    assertThat(Path.of(job.output())).doesNotExist();
  }

  private static JobStatus end(Client client, JobStatus job) {
    JobStatus status = job;
    while (!status.state().ended()) {
      status = client.watch(List.of(job.id()), Duration.ofSeconds(10)).getFirst();
    }
    return status;
  }

  private Submission job(String team, String sql, String... after) {
    String output = folder.resolve(UUID.randomUUID() + ".csv").toString();
    return new Submission(
        sql, tables, Map.of(), output, false, team, null, null, null, List.of(after));
  }

  private static String joins(int tables) {
    return "SELECT count(*) AS n FROM t t0 "
        + list(tables - 1, " ", i -> "JOIN t t%d ON t%d.k = t%d.v".formatted(i + 1, i + 1, i));
  }

  private static String inList(int items, int length) {
    return "SELECT k FROM t WHERE k::VARCHAR IN ("
        + list(items, ", ", i -> "repeat('x', " + (length + i) + ")")
        + ")";
  }

  private static String list(int count, String separator, IntFunction<String> item) {
    return IntStream.range(0, count).mapToObj(item).collect(joining(separator));
  }
}
