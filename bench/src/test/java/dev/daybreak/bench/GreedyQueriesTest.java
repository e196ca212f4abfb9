package dev.daybreak.bench;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.api.JobState;
import dev.daybreak.api.JobStatus;
import dev.daybreak.api.NodeStatus.Role;
import dev.daybreak.api.Submission;
import dev.daybreak.api.TableDefinition;
import dev.daybreak.api.client.Client;
import dev.daybreak.bench.cluster.RealCluster;
import dev.daybreak.testkit.DuckDb;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Queries that would hold a slot for hours, or take more than the heap, on real processes. */
@Timeout(value = 2, unit = TimeUnit.MINUTES)
class GreedyQueriesTest {
  private static final int SLOTS = 2;
  private static final int COLUMNS = 1001;

  @TempDir static Path shared;
  private static RealCluster cluster;
  private static Client client;

  @TempDir Path folder;

  @BeforeAll
  static void start() throws Exception {
    cluster =
        new RealCluster(shared.resolve("cluster"), Map.of("AWS_EC2_METADATA_DISABLED", "true"));
    cluster.up("--workers", 1, "--slots", SLOTS, "--memory", "256m");
    client = cluster.client();
  }

  @AfterAll
  static void stop() throws Exception {
    cluster.close();
  }

  /** Each takes an hour or so, nearly all of it inside single calls or one join. */
  static Stream<String> endless() {
    String rows = " FROM (SELECT repeat('a', %d + i) AS s FROM range(100) r(i))";
    return Stream.of(
        "SELECT " + repeated(1000, "levenshtein(s, substr(s, #))", ", ") + rows.formatted(8000),
        "SELECT strpos(s, repeat('a', length(s) // 4) || 'b' || repeat('a', length(s) // 4))"
            + rows.formatted(2_000_000),
        "SELECT s LIKE '%' || repeat('a_', 10000) || 'b%'" + rows.formatted(2_000_000),
        "SELECT translate(s, repeat('b', length(s)), '')" + rows.formatted(2_000_000),
        "SELECT regexp_replace(s, 'a*b|a', '', 'g')" + rows.formatted(2_000_000),
        "SELECT count(*) FROM range(100000000) a(x), range(1000000) b(y) WHERE x + y < 0 OR x * y < 0");
  }

  @ParameterizedTest(name = "{index}")
  @MethodSource("endless")
  void anEndlessJobGivesWayAndStopsWhenItIsCancelled(String sql) throws Exception {
    List<JobStatus> endless =
        IntStream.range(0, SLOTS)
            .mapToObj(i -> submit(sql, Map.of(), "endless-" + i + ".csv"))
            .toList();
    while (computing() < SLOTS) {
      endless.forEach(
          job ->
              assertThat(client.status(job.id()))
                  .matches(now -> !now.state().ended(), "is unfinished"));
      Thread.sleep(20);
    }

    assertThat(end(submit("SELECT 1", Map.of(), "brief.csv")).state())
        .isEqualTo(JobState.SUCCEEDED);
    endless.forEach(job -> client.cancel(job.id()));
    endless.forEach(job -> assertThat(end(job).state()).isEqualTo(JobState.CANCELLED));
    while (computing() > 0) {
      Thread.sleep(20);
    }
  }

  @Test
  void endlessJobsInEverySlotLetAnotherTeamPass() throws Exception {
    String sql = endless().toList().getLast();
    List<JobStatus> endless =
        IntStream.range(0, SLOTS)
            .mapToObj(i -> submit(sql, Map.of(), "hog-" + i + ".csv"))
            .toList();
    try {
      while (computing() < SLOTS) {
        Thread.sleep(20);
      }
      Path output = folder.resolve("other.csv");
      var other =
          new Submission(
              "SELECT 1 AS n",
              Map.of(),
              Map.of(),
              output.toString(),
              false,
              "other",
              null,
              null,
              null,
              List.of());
      assertThat(end(client.submit(other)).state()).isEqualTo(JobState.SUCCEEDED);
      assertThat(output).hasContent("n\n1\n");
    } finally {
      endless.forEach(job -> client.cancel(job.id()));
    }
    while (computing() > 0) {
      Thread.sleep(20);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"hash(i + #) % 1000000000", "hash(i + #) % 4", "(hash(i + #) % 1000)::VARCHAR"})
  void aWideDistinctRunsOrIsRefused(String value) throws Exception {
    Path table = folder.resolve("wide.parquet");
    try (DuckDb db = DuckDb.open(1)) {
      db.execute(
          "COPY (SELECT %s FROM range(3000) r(i)) TO %s (ROW_GROUP_SIZE 2048)"
              .formatted(repeated(COLUMNS, value + " AS c#", ", "), DuckDb.quote(table)));
      runsOrIsRefused(db, "SELECT DISTINCT * FROM t", table);
    }
  }

  @Test
  void aggregatesOfLongValuesRunOrAreRefused() throws Exception {
    Path table = folder.resolve("long.parquet");
    try (DuckDb db = DuckDb.open(1)) {
      db.execute(
          "COPY (SELECT i AS id, repeat(md5(i::VARCHAR), 100000) AS v FROM range(24) r(i)) TO %s (COMPRESSION zstd, DICTIONARY_SIZE_LIMIT 0)"
              .formatted(DuckDb.quote(table)));
      runsOrIsRefused(
          db,
          "SELECT id % 50, md5(min(v)), md5(max(v)), count(DISTINCT v), md5(arg_max(v, id)) FROM t GROUP BY 1",
          table);
    }
  }

  @Test
  void aHotStringAggRunsOrIsRefused() throws Exception {
    Path table = folder.resolve("hot.parquet");
    try (DuckDb db = DuckDb.open(1)) {
      db.execute(
          "COPY (SELECT i %% 2 * (hash(i) %% 300000)::INT AS k, i / 64 AS x, 'label' AS label FROM range(2000000) r(i)) TO %s"
              .formatted(DuckDb.quote(table)));
      runsOrIsRefused(db, "SELECT k, avg(x), md5(string_agg(label, '|')) FROM t GROUP BY k", table);
    }
  }

  @Test
  void theLeastWorkerWritesFullRowGroups() throws Exception {
    String sql = "SELECT repeat('segment/', 40) || md5(i::VARCHAR) AS path FROM range(60000) r(i)";
    JobStatus job = end(submit(sql, Map.of(), "paths.parquet"));
    assertThat(job.state()).as(job.reason()).isEqualTo(JobState.SUCCEEDED);
  }

  private void runsOrIsRefused(DuckDb db, String sql, Path table) throws Exception {
    ProcessHandle worker = worker();
    JobStatus job = submit(sql, Map.of("t", TableDefinition.of(table.toString())), "out.parquet");
    while (!job.state().ended()) {
      assertThat(worker.isAlive()).as("the worker lives").isTrue();
      job = client.watch(List.of(job.id()), Duration.ofSeconds(1)).getFirst();
    }
    if (job.state() == JobState.SUCCEEDED) {
      assertThat(db.rows("SELECT count(*) FROM " + DuckDb.quote(folder.resolve("out.parquet"))))
          .isEqualTo(
              db.rows(
                  "WITH t AS (FROM %s) SELECT count(*) FROM (%s)"
                      .formatted(DuckDb.quote(table), sql)));
    } else {
      assertThat(job.reason()).contains("--memory");
    }
    assertThat(worker.isAlive()).as("the worker lives").isTrue();
  }

  @AfterEach
  void theWorkerIsWithinItsMemory() throws IOException {
    if (OS.LINUX.isCurrentOs()) {
      String status = Files.readString(Path.of("/proc/%d/status".formatted(worker().pid())));
      long kibibytes = Long.parseLong(status.replaceFirst("(?s).*RssAnon:\\s+(\\d+).*", "$1"));
      assertThat(kibibytes >> 10).as("MiB that the kernel cannot drop").isLessThan(256);
    }
  }

  /**
   * The tasks on the worker's threads. It asks the JVM, since the leader forgets a task as soon as
   * it has cancelled it.
   */
  private static long computing() throws Exception {
    Process dump =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "jstack").toString(),
                Long.toString(worker().pid()))
            .redirectErrorStream(true)
            .start();
    String stacks = new String(dump.getInputStream().readAllBytes(), UTF_8);
    assertThat(dump.waitFor()).as(stacks).isZero();
    return stacks.lines().filter(line -> line.contains("TaskRunner.run(")).count();
  }

  private static ProcessHandle worker() {
    return cluster.nodes(Role.WORKER).getFirst().process().orElseThrow();
  }

  private JobStatus submit(String sql, Map<String, TableDefinition> tables, String output) {
    return client.submit(Submission.of(sql, tables, folder.resolve(output).toString()));
  }

  private static JobStatus end(JobStatus job) {
    JobStatus status = job;
    while (!status.state().ended()) {
      status = client.watch(List.of(job.id()), Duration.ofSeconds(10)).getFirst();
    }
    return status;
  }

  /** So many copies, each with its number in place of #. */
  private static String repeated(int count, String template, String separator) {
    return IntStream.range(0, count)
        .mapToObj(i -> template.replace("#", Integer.toString(i)))
        .collect(Collectors.joining(separator));
  }
}
