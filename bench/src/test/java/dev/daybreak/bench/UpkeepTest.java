package dev.daybreak.bench;

import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.plan.table.TableSpec;
import dev.daybreak.script.Bound;
import dev.daybreak.script.CatalogIntent;
import dev.daybreak.sql.syntax.Language;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

/** Compaction and the expiry of snapshots, in both kinds of catalog. */
@ParameterizedClass
@EnumSource(
    names = {"WAREHOUSE", "REST"},
    value = ScriptRig.Kind.class)
class UpkeepTest {
  private static final String EXPIRE =
      "CALL system.expire_snapshots('lake.t', TIMESTAMP '2999-01-01 00:00:00'%s);";

  @Parameter ScriptRig.Kind kind;
  @TempDir Path scratch;
  private ScriptRig rig;

  /** Five files in each of two partitions. */
  @BeforeEach
  void start() throws Exception {
    rig = new ScriptRig(kind, scratch);
    rig.run("CREATE TABLE lake.t (n INT, p STRING) PARTITIONED BY (p)");
    for (int n = 1; n <= 5; n++) {
      rig.run("INSERT INTO lake.t VALUES (%1$d, 'a'), (%1$d, 'b')".formatted(n));
    }
  }

  @AfterEach
  void stop() {
    rig.close();
  }

  private long dataFiles() {
    return rig.files("t").stream().filter(name -> name.endsWith(".parquet")).count();
  }

  @Test
  void aCompactionKeepsTheRowsAndAnExpiryDeletesWhatItReplaced() {
    List<String> rows = rig.run("SELECT * FROM lake.t");
    String files = "; SELECT count(*), sum(record_count) FROM lake.t.files";

    assertThat(
            rig.run(
                "CALL system.rewrite_data_files(table => 'lake.t', options => map('min-input-files', '6'))"
                    + files))
        .containsExactly("10,10");
    assertThat(
            rig.run(
                "USE lake; CALL system.rewrite_data_files(table => 't', where => 'p = \"a\" AND n > 0')"
                    + files))
        .containsExactly("6,10");
    assertThat(
            rig.run(
                "CALL spark_catalog.system.rewrite_data_files('lake.t', 'sort', 'n DESC')" + files))
        .containsExactly("2,10");
    assertThat(
            rig.run(
                "CALL system.rewrite_data_files('lake.t'); SELECT operation, summary['total-records'], count(*) FROM lake.t.snapshots WHERE operation <> 'append' GROUP BY ALL"))
        .containsExactly("replace,10,2");
    assertThat(
            rig.run(
                "CALL system.expire_snapshots(table => 'lake.t', retain_last => 2); SELECT count(*) FROM lake.t.history"))
        .containsExactly("7");
    assertThat(dataFiles()).isEqualTo(12);

    rig.run(EXPIRE.formatted(", 2"));
    assertThat(dataFiles()).isEqualTo(7);
    rig.run(
        Language.DUCKDB,
        "CALL system.expire_snapshots('lake.t', older_than => now() + INTERVAL 1 HOUR)");
    assertThat(dataFiles()).isEqualTo(2);
    assertThat(rig.files("t")).filteredOn(name -> name.contains("snap-")).hasSize(1);
    assertThat(rig.run("SELECT * FROM lake.t")).isEqualTo(rows);
  }

  @Test
  void aCompactionMovesFilesToThePresentPartitioning() {
    rig.run(
        "ALTER TABLE lake.t REPLACE PARTITION FIELD p WITH truncate(4, n); CALL system.rewrite_data_files('lake.t')");
    assertThat(rig.run("SHOW PARTITIONS lake.t")).containsExactly("n_trunc_4=0", "n_trunc_4=4");
    assertThat(rig.run("SELECT count(*) FROM lake.t")).containsExactly("10");
  }

  @Test
  void anEarlierSnapshotHasItsOwnRowsAndColumns() {
    List<String> second =
        List.of(
            rig.run(
                    "SELECT snapshot_id, CAST(committed_at AS STRING) FROM lake.t.snapshots ORDER BY committed_at LIMIT 2")
                .getLast()
                .split(",", -1));
    rig.run(
        "ALTER TABLE lake.t RENAME COLUMN n TO m; ALTER TABLE lake.t ADD COLUMN k INT; ALTER TABLE lake.t ADD PARTITION FIELD k");

    assertThat(
            rig.run(
                "USE lake; SELECT max(t.n), max(now.m) FROM t VERSION AS OF %s, t AS now"
                    .formatted(second.getFirst())))
        .containsExactly("2,5");
    assertThat(
            rig.run(
                "SELECT count(*) FROM lake.t FOR SYSTEM_TIME AS OF '%s' AS old"
                    .formatted(second.getLast())))
        .containsExactly("4");
    assertThat(
            rig.run(
                "SET TIME ZONE 'Asia/Tokyo'; SELECT count(*) FROM lake.t TIMESTAMP AS OF '%s+00:00'"
                    .formatted(second.getLast())))
        .containsExactly("4");
    assertThat(
            rig.run(
                Language.DUCKDB,
                "FROM lake.t AT (VERSION => %s) LIMIT 1".formatted(second.getFirst())))
        .containsExactly("n,p", "1,a");
    assertThat(rig.run("SELECT count(k), count(*) FROM lake.t VERSION AS OF 'main'"))
        .containsExactly("0,10");
    rig.refuses(
        "SET TIME ZONE 'Asia/Tokyo'; SELECT * FROM lake.t TIMESTAMP AS OF '%s'"
            .formatted(second.getLast()),
        "has no snapshot as of");
    rig.refuses(
        "SELECT * FROM lake.t TIMESTAMP AS OF '2026-01-01'",
        "has no snapshot as of 2026-01-01T00:00:00Z");
    rig.refuses("SELECT * FROM lake.t TIMESTAMP AS OF now()", "no plain literal");
    rig.tables.put("own", TableSpec.of("catalog:lake.t"));
    assertThat(rig.run("SELECT count(*) FROM own VERSION AS OF " + second.getFirst()))
        .containsExactly("4");
    rig.refuses(
        EXPIRE.formatted("") + "SELECT * FROM lake.t VERSION AS OF " + second.getFirst(),
        "has no snapshot");
  }

  @Test
  void noArgumentLeavesARowOut() {
    rig.refuses(
        "CALL system.rewrite_data_files(table => 'lake.t', sort_order => 'n LIMIT 1')",
        "only what follows");
    rig.refuses(
        "CALL system.rewrite_data_files(table => 'lake.t', options => map('speed', '9'))",
        "[speed]");
    rig.refuses("CALL system.expire_snapshots(table => 'lake.t', retain_last => 0)", "at least 1");
    rig.refuses("CALL system.expire_snapshots(tabel => 'lake.t')", "takes each of");
    rig.refuses("CALL system.remove_orphan_files('lake.t')", "A procedure other than");
    rig.run(
        "CALL system.rewrite_data_files(table => 'lake.t', where => 'n % 2 = 1', options => map('rewrite-all', 'true'))");
    assertThat(rig.run("SELECT count(*) FROM lake.t")).containsExactly("10");
  }

  @Test
  void anExpirySparesTheInputAndTheBaseOfUnfinishedJobs() {
    var reader = (Bound.Rows) rig.bind("SELECT * FROM lake.t");
    rig.run("INSERT OVERWRITE lake.t VALUES (6, 'a')");
    var writer = (Bound.Writes) rig.bind("INSERT INTO lake.t VALUES (7, 'a')");
    rig.run("INSERT OVERWRITE lake.t VALUES (8, 'a'); INSERT OVERWRITE lake.t VALUES (9, 'a')");
    CatalogIntent expiry = rig.intent(EXPIRE.formatted(""));
    String left = "SELECT count(*) FROM lake.t.snapshots";

    rig.apply(expiry, "first", false, reader.query(), writer.writes().getFirst().query());
    assertThat(dataFiles()).isEqualTo(13);

    rig.apply(expiry, "first", true, writer.writes().getFirst().query());
    assertThat(rig.run(left)).containsExactly("3");
    assertThat(dataFiles()).isEqualTo(3);
  }
}
