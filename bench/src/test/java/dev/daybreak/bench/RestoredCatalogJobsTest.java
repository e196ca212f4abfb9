package dev.daybreak.bench;

import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.api.JobState;
import dev.daybreak.api.JobStatus;
import dev.daybreak.api.NodeStatus.Role;
import dev.daybreak.api.Submission;
import dev.daybreak.api.TableDefinition;
import dev.daybreak.bench.cluster.EmbeddedCatalog;
import dev.daybreak.bench.cluster.RealCluster;
import dev.daybreak.plan.table.TableWrite;
import dev.daybreak.plan.table.TableWrite.Mode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.TableOperations;
import org.apache.iceberg.catalog.TableIdentifier;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A pool is backed up while some appends are unfinished. They succeed, their tables are used, and
 * the pool is restored. Each table has the row 1, and its job adds the row 2.
 */
@Timeout(value = 3, unit = TimeUnit.MINUTES)
class RestoredCatalogJobsTest {
  private static final List<String> OLD_TABLES =
      List.of("untouched", "swapped", "expired", "rewritten");

  /** They go with each expiry here, or the jobs would need no other evidence. */
  private static final Set<String> RECEIPTS = Set.of("daybreak.receipts");

  private static final Map<String, JobStatus> JOBS = new HashMap<>();

  @TempDir static Path folder;
  private static EmbeddedCatalog catalog;
  private static RealCluster cluster;

  @BeforeAll
  @Timeout(value = 5, unit = TimeUnit.MINUTES)
  static void backUpGoOnAndRestore() throws Exception {
    catalog = new EmbeddedCatalog(folder.toRealPath().resolve("warehouse").toString(), "lake", 0);
    cluster = new RealCluster(folder.resolve("cluster"), Map.of());
    up();
    OLD_TABLES.forEach(table -> succeed(writing("SELECT 1 AS n", table, Mode.APPEND)));
    List.of(
            "waited",
            "waited_rewritten",
            "waited_behind",
            "waited_long_ago",
            "waited_rebuilt",
            "waited_replaced",
            "failing")
        .forEach(table -> succeed(writing("SELECT 1 AS n", table, Mode.APPEND)));
    writeAndExpire("FROM lake.waited_long_ago", "waited_long_ago", Mode.OVERWRITE);
    TableMetadata longAgo = table("waited_long_ago").operations().current();
    cluster.kill(cluster.nodes(Role.WORKER).getFirst());
    OLD_TABLES.forEach(table -> submit(table));
    List.of("created", "created_expired", "created_rewritten", "created_rebuilt", "created_dropped")
        .forEach(table -> submit(table));
    List.of(
            "waited",
            "waited_rewritten",
            "waited_behind",
            "waited_long_ago",
            "waited_rebuilt",
            "waited_replaced",
            "waited_new_rebuilt")
        .forEach(table -> submit(table, JOBS.get("untouched").id()));
    Path input = Files.writeString(folder.resolve("input.csv"), "n\n2\n");
    var reading =
        Submission.of(
            "SELECT n::INTEGER AS n FROM t",
            Map.of("t", TableDefinition.of(input.toString())),
            "lake.failing");
    JOBS.put(
        "failing",
        cluster.client().submit(reading.writing(new TableWrite(Mode.APPEND, List.of()))));
    Path state = folder.resolve("cluster/state");
    cluster.kill(cluster.leader());
    copy(state, folder.resolve("backup"));

    up();
    JOBS.keySet().forEach(job -> assertThat(end(job).state()).isEqualTo(JobState.SUCCEEDED));
    useTheTables();
    // As if its job had not run, and a writer whose clock is ahead had made the last snapshot.
    restamp("waited_long_ago", longAgo, System.currentTimeMillis());
    Files.writeString(input, "n\n200\n");
    cluster.kill(cluster.nodes(Role.WORKER).getFirst());

    cluster.lose(cluster.leader());
    RealCluster.delete(state);
    copy(folder.resolve("backup"), state);
    up();
  }

  private static void useTheTables() throws IOException {
    catalog.tables().dropTable(name("created_dropped"), false);
    for (String table : List.of("waited_rebuilt", "waited_new_rebuilt", "created_rebuilt")) {
      catalog.tables().dropTable(name(table), false);
      succeed(writing("FROM (VALUES (1), (2)) v(n)", table, Mode.CREATE));
    }
    // REPLACE TABLE keeps the table's id, and gives its next snapshot no parent.
    TableOperations replaced = table("waited_replaced").operations();
    TableMetadata old = replaced.current();
    List<Long> snapshots = old.snapshots().stream().map(Snapshot::snapshotId).toList();
    replaced.commit(
        old,
        TableMetadata.buildFrom(old)
            .removeRef("main")
            .removeSnapshots(snapshots)
            .removeProperties(RECEIPTS)
            .build());
    succeed(writing("FROM (VALUES (1), (2)) v(n)", "waited_replaced", Mode.APPEND));
    writeAndExpire("FROM lake.created_rewritten", "created_rewritten", Mode.OVERWRITE);
    deleteManifests("created_rewritten");
    rename("created_rewritten");
    writeAndExpire("FROM lake.waited_behind", "waited_behind", Mode.OVERWRITE);
    restamp("waited_behind", table("waited_behind").operations().current(), 1000);
    for (String table : List.of("swapped", "failing")) {
      rename(table);
      catalog.tables().createTable(name(table), table(table + "_live").schema());
    }
    writeAndExpire("FROM lake.waited_rewritten", "waited_rewritten", Mode.OVERWRITE);
    writeAndExpire("SELECT 3 AS n", "created_expired", Mode.APPEND);
    rename("created_expired");
    writeAndExpire("SELECT 3 AS n", "expired", Mode.APPEND);
    rename("expired");
    writeAndExpire("FROM lake.rewritten", "rewritten", Mode.OVERWRITE);
    rename("created");
  }

  /** Those of the job's snapshot, as an expiry does. */
  private static void deleteManifests(String table) throws IOException {
    try (Stream<Path> files = Files.list(Path.of(table(table).location(), "metadata"))) {
      for (Path file : files.toList()) {
        if (file.getFileName().toString().startsWith(JOBS.get(table).id())) {
          Files.delete(file);
        }
      }
    }
  }

  /** Makes the table what this version says, with every time in it set to another. */
  private static void restamp(String table, TableMetadata version, long millis) {
    String json = TableMetadataParser.toJson(version).replaceAll("(?<=-ms\":)\\d+", "" + millis);
    String file = version.location() + "/metadata/restamped.metadata.json";
    TableMetadataParser.write(
        TableMetadataParser.fromJson(json), table(table).io().newOutputFile(file));
    catalog.tables().dropTable(name(table), false);
    catalog.tables().registerTable(name(table), file);
  }

  @AfterAll
  static void stop() throws Exception {
    cluster.close();
    catalog.close();
  }

  @Test
  void aJobDoesNotCommitAgain() throws IOException {
    assertThat(end("untouched").errorCode()).isEqualTo("OUTCOME_UNKNOWN");
    assertThat(rows("untouched")).containsExactly("1", "2");
  }

  @Test
  void norToATableWhoseNameAnotherHasTaken() throws IOException {
    assertThat(end("swapped").errorCode()).isEqualTo("OUTCOME_UNKNOWN");
    assertThat(rows("swapped_live")).containsExactly("1", "2");
    assertThat(rows("swapped")).isEmpty();
  }

  @Test
  void aRenamedTableKeepsTheFilesOfASnapshotThatHasExpired() throws IOException {
    assertThat(end("expired").errorCode()).isEqualTo("OUTCOME_UNKNOWN");
    assertThat(rows("expired_live")).containsExactly("1", "2", "3");
  }

  @Test
  void rowsThatHaveBeenRewrittenAreNotAddedAgain() throws IOException {
    assertThat(end("rewritten").errorCode()).isEqualTo("OUTCOME_UNKNOWN");
    assertThat(rows("rewritten")).containsExactly("1", "2");
  }

  @Test
  void aNewTableThatHasBeenRenamedIsNotMadeAgain() throws IOException {
    assertThat(end("created").errorCode()).isEqualTo("OUTCOME_UNKNOWN");
    assertThat(catalog.tables().tableExists(name("created"))).isFalse();
    assertThat(rows("created_live")).containsExactly("2");
  }

  @Test
  void aNewTableThatHasBeenDroppedIsNotMadeAgain() {
    assertThat(end("created_dropped").errorCode()).isEqualTo("OUTCOME_UNKNOWN");
    assertThat(catalog.tables().tableExists(name("created_dropped"))).isFalse();
  }

  @Test
  void aNewTableThatHasBeenRenamedKeepsItsFiles() throws IOException {
    assertThat(end("created_expired").errorCode()).isEqualTo("OUTCOME_UNKNOWN");
    assertThat(catalog.tables().tableExists(name("created_expired"))).isFalse();
    assertThat(rows("created_expired_live")).containsExactly("2", "3");
  }

  @Test
  void aJobThatPinsItsTableAgainAddsNothingTwice() throws IOException {
    assertThat(end("waited").errorCode()).isEqualTo("OUTCOME_UNKNOWN");
    assertThat(rows("waited")).containsExactly("1", "2");
    assertThat(end("waited_rewritten").errorCode()).isEqualTo("OUTCOME_UNKNOWN");
    assertThat(rows("waited_rewritten")).containsExactly("1", "2");
  }

  @Test
  void aNewTableThatHasLostEveryFileOfTheJobsIsNotMadeAgain() throws IOException {
    assertThat(end("created_rewritten").errorCode()).isEqualTo("OUTCOME_UNKNOWN");
    assertThat(catalog.tables().tableExists(name("created_rewritten"))).isFalse();
    assertThat(rows("created_rewritten_live")).containsExactly("2");
  }

  @Test
  void aClockThatIsBehindHidesNoGapInTheHistory() throws IOException {
    assertThat(end("waited_behind").errorCode()).isEqualTo("OUTCOME_UNKNOWN");
    assertThat(rows("waited_behind")).containsExactly("1", "2");
  }

  @Test
  void aJobWhoseTableHasGoneBackTooDoesNotGoOn() throws IOException {
    assertThat(end("waited_long_ago").errorCode()).isEqualTo("OUTCOME_UNKNOWN");
    assertThat(rows("waited_long_ago")).containsExactly("1");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"waited_rebuilt", "waited_replaced", "waited_new_rebuilt", "created_rebuilt"})
  void aTableThatWasRebuiltWithTheJobsRowsDoesNotGetThemAgain(String table) throws IOException {
    assertThat(end(table).errorCode()).isEqualTo("OUTCOME_UNKNOWN");
    assertThat(rows(table)).containsExactly("1", "2");
  }

  @Test
  void aJobThatFailsBeforeItsCommitLeavesARenamedTablesFiles() throws Exception {
    assertThat(end("failing").errorCode()).isEqualTo("OUTCOME_UNKNOWN");
    assertThat(rows("failing_live")).containsExactly("1", "2");
  }

  private static void up() throws Exception {
    cluster.up("--coordinators", 1, "--workers", 1, "--memory", "512m", "--catalog", catalog.uri());
  }

  private static void copy(Path from, Path to) throws Exception {
    assertThat(new ProcessBuilder("cp", "-a", from.toString(), to.toString()).start().waitFor())
        .isZero();
  }

  private static Submission writing(String sql, String table, Mode mode) {
    return Submission.of(sql, Map.of(), "lake." + table).writing(new TableWrite(mode, List.of()));
  }

  private static void submit(String table, String... after) {
    var job =
        new Submission(
            "SELECT 2 AS n",
            Map.of(),
            Map.of(),
            "lake." + table,
            false,
            null,
            null,
            null,
            null,
            List.of(after));
    JOBS.put(table, cluster.client().submit(job.writing(new TableWrite(Mode.APPEND, List.of()))));
  }

  private static JobStatus end(String job) {
    return Waiting.forEnd(cluster.client(), JOBS.get(job));
  }

  private static void succeed(Submission job) {
    JobStatus end = Waiting.finish(cluster.client(), job);
    assertThat(end.state()).as(end.reason()).isEqualTo(JobState.SUCCEEDED);
  }

  private static List<String> rows(String table) throws IOException {
    Path answer = folder.resolve(UUID.randomUUID() + ".csv");
    succeed(Submission.of("FROM lake." + table, Map.of(), answer.toString()));
    return Files.readAllLines(answer).stream().skip(1).toList();
  }

  private static TableIdentifier name(String table) {
    return TableIdentifier.of("lake", table);
  }

  private static BaseTable table(String table) {
    return (BaseTable) catalog.tables().loadTable(name(table));
  }

  private static void rename(String table) {
    catalog.tables().renameTable(name(table), name(table + "_live"));
  }

  /** Another job writes, and the snapshot before its own expires. */
  private static void writeAndExpire(String sql, String table, Mode mode) {
    long old = table(table).currentSnapshot().snapshotId();
    succeed(writing(sql, table, mode));
    TableOperations operations = table(table).operations();
    TableMetadata base = operations.current();
    operations.commit(
        base,
        TableMetadata.buildFrom(base)
            .removeSnapshots(List.of(old))
            .removeProperties(RECEIPTS)
            .build());
  }
}
