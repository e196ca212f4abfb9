package dev.daybreak.bench;

import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.plan.table.IcebergUrl;
import dev.daybreak.storage.iceberg.Attempt;
import dev.daybreak.storage.iceberg.TableNeeds;
import dev.daybreak.storage.iceberg.commit.Targets;
import dev.daybreak.storage.iceberg.expiry.Expiry;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Statements that must leave a table readable, and with just the rows that were asked for. */
class TableSafetyTest {
  @TempDir Path scratch;
  private ScriptRig rig;

  @AfterEach
  void stop() {
    rig.close();
  }

  private void overtake(String script, String rival) {
    Interrupted.run(rig, script, Interrupted.COMMIT, Interrupted.after(rig, rival));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      WAREHOUSE | 2 | days(c)      | TIMESTAMP '2026-01-02 03:00:00' | STRING | x
      WAREHOUSE | 1 | days(c)      | TIMESTAMP '2026-01-02 03:00:00' | STRING | x
      REST      | 2 | days(c)      | TIMESTAMP '2026-01-02 03:00:00' | STRING | x
      WAREHOUSE | 2 | hours(c)     | TIMESTAMP '2026-01-02 03:00:00' | DATE   | 2026-01-02
      WAREHOUSE | 3 | bucket(4, c) | 7                               | DOUBLE | 1.5
      WAREHOUSE | 2 | c            | 7                               | STRING | x
      WAREHOUSE | 1 | c            | 7                               | STRING | x
      WAREHOUSE | 2 | c            | 7                               | BIGINT | 8
      """)
  void aReplacementChangesTheTypeOfAPartitionsSource(
      ScriptRig.Kind kind, int format, String field, String old, String type, String value)
      throws Exception {
    rig = new ScriptRig(kind, scratch);
    String row = "SELECT 2 AS id, CAST('%s' AS %s) AS c".formatted(value, type);
    for (String table : List.of("lake.t", "lake.u")) {
      rig.run(
          "CREATE TABLE %s PARTITIONED BY (%s) TBLPROPERTIES ('format-version' = '%d') AS SELECT 1 AS id, %s AS c"
              .formatted(table, field, format, old));
    }
    List<String> before = rig.run("SELECT * FROM lake.t");
    String first = rig.run("SELECT snapshot_id FROM lake.t.snapshots").getFirst();
    rig.run(
        "CREATE OR REPLACE TABLE lake.t %s AS %s; INSERT INTO lake.t %s"
            .formatted(type.equals("DOUBLE") ? "" : "PARTITIONED BY (c)", row, row));
    assertThat(rig.run("SELECT * FROM lake.t VERSION AS OF " + first)).isEqualTo(before);
    rig.run("CALL system.expire_snapshots('lake.t', TIMESTAMP '2999-01-01 00:00:00')");
    assertThat(rig.files("t")).filteredOn(name -> name.endsWith(".parquet")).hasSize(2);
    assertThat(rig.run("SELECT * FROM lake.t")).containsExactly("2," + value, "2," + value);
    rig.run(
        "CREATE OR REPLACE TABLE lake.u (id INT, c %s); INSERT INTO lake.u %s"
            .formatted(type, row));
    assertThat(rig.run("SELECT * FROM lake.u")).containsExactly("2," + value);
    rig.run("DROP TABLE lake.t; DROP TABLE lake.u");
  }

  @Test
  void aReplacementInFormatOneKeepsEachValueInItsColumn() throws Exception {
    rig = new ScriptRig(ScriptRig.Kind.WAREHOUSE, scratch);
    rig.run(
        """
        CREATE TABLE lake.t PARTITIONED BY (origin, dest) TBLPROPERTIES ('format-version' = '1')
        AS SELECT 1 AS id, 'a' AS origin, 'b' AS dest;
        CREATE OR REPLACE TABLE lake.t PARTITIONED BY (dest, origin)
        AS SELECT 2 AS id, 'c' AS origin, 'd' AS dest""");
    assertThat(rig.run("SELECT * FROM lake.t")).containsExactly("2,c,d");
    rig.run(
        """
        CREATE OR REPLACE TABLE lake.t PARTITIONED BY (dest) AS SELECT 3 AS id, 'e' AS dest;
        INSERT INTO lake.t VALUES (4, 'f')""");
    assertThat(rig.run("SELECT * FROM lake.t")).containsExactly("3,e", "4,f");
  }

  @Test
  void aVersionThatCannotBeParsedIsNotCommitted() throws Exception {
    rig = new ScriptRig(ScriptRig.Kind.WAREHOUSE, scratch);
    rig.run("CREATE TABLE lake.t TBLPROPERTIES ('format-version' = '3') AS SELECT 1.5D AS cap");
    rig.refuses(
        "ALTER TABLE lake.t ALTER COLUMN cap SET DEFAULT double('infinity')", "could not be read");
    assertThat(rig.run("SELECT * FROM lake.t")).containsExactly("1.5");
  }

  @Test
  void anInsertRunsAgainAfterItsColumnWasRenamed() throws Exception {
    rig = new ScriptRig(ScriptRig.Kind.WAREHOUSE, scratch);
    rig.run("CREATE TABLE lake.t (id INT, amount INT)");
    overtake(
        "INSERT INTO lake.t (id, amount) VALUES (2, 200)",
        "ALTER TABLE lake.t RENAME COLUMN amount TO was; ALTER TABLE lake.t ADD COLUMN amount INT");
    assertThat(rig.run("SELECT id, was, amount FROM lake.t")).containsExactly("2,,200");
  }

  @Test
  void anInsertRunsAgainAfterAColumnWasAdded() throws Exception {
    rig = new ScriptRig(ScriptRig.Kind.WAREHOUSE, scratch);
    rig.run("CREATE TABLE lake.t (id INT); CREATE TABLE lake.s AS SELECT 1 AS id");
    overtake(
        "INSERT INTO lake.t SELECT * FROM lake.s",
        "ALTER TABLE lake.t ADD COLUMN n INT; CREATE OR REPLACE TABLE lake.s AS SELECT 1 AS id, 5 AS n");
    assertThat(rig.run("SELECT * FROM lake.t")).containsExactly("1,5");
  }

  @Test
  void aDropThatIsSentTwiceSparesTheNextTable() throws Exception {
    rig = new ScriptRig(ScriptRig.Kind.WAREHOUSE, scratch);
    rig.run("CREATE TABLE lake.t AS SELECT 1 AS n");
    Interrupted.run(
        rig,
        "DROP TABLE lake.t",
        Interrupted.COMMIT,
        put -> {
          put.call();
          Interrupted.aside(rig, "CREATE TABLE lake.t AS SELECT 2 AS n");
          return put.call();
        });
    assertThat(rig.run("SELECT * FROM lake.t")).containsExactly("2");
  }

  @Test
  void aChangeOfTheCodecRacesForTheSameKey() throws Exception {
    rig = new ScriptRig(ScriptRig.Kind.WAREHOUSE, scratch);
    rig.run("CREATE TABLE lake.t AS SELECT 1 AS n");
    overtake(
        "ALTER TABLE lake.t SET TBLPROPERTIES ('write.metadata.compression-codec' = 'gzip')",
        "INSERT INTO lake.t VALUES (2)");
    assertThat(rig.run("INSERT INTO lake.t VALUES (3); SELECT * FROM lake.t"))
        .containsExactly("1", "2", "3");
    assertThat(rig.files("t")).contains("v4.gz.metadata.json");
  }

  @Test
  void anExpiryDeletesNothingOnALookThatIsOlderThanItsChoice() throws Exception {
    rig = new ScriptRig(ScriptRig.Kind.WAREHOUSE, scratch);
    rig.run(
        "CREATE TABLE lake.t AS SELECT 1 AS n; INSERT INTO lake.t VALUES (2); INSERT INTO lake.t VALUES (3)");
    String url = IcebergUrl.of(rig.folder + "/lake/t");
    String uuid = Targets.versionAt(rig.stores, rig.catalog, url, _ -> {}).uuid();
    var expiry = new Expiry(rig.catalog, rig.stores, _ -> {}, url, uuid);
    List<Expiry.Expired> chosen = expiry.choose(new Expiry.Rule(Long.MAX_VALUE, 1, List.of()));
    assertThat(chosen).hasSize(2);
    Path metadata = Path.of(rig.folder, "lake/t/metadata");
    List<String> newer = List.of("v2.metadata.json", "v3.metadata.json", "version-hint.text");
    for (String name : newer) {
      Files.move(metadata.resolve(name), scratch.resolve(name));
    }
    expiry.run(chosen, () -> TableNeeds.NONE, new Attempt("job", false));
    Files.deleteIfExists(metadata.resolve("version-hint.text"));
    for (String name : newer) {
      Files.move(scratch.resolve(name), metadata.resolve(name));
    }
    assertThat(rig.run("SELECT * FROM lake.t")).containsExactly("1", "2", "3");
  }

  @ParameterizedTest
  @EnumSource(names = {"WAREHOUSE", "REST"})
  void aReplacementBringsBackAColumnThatTheTableWasPartitionedBy(ScriptRig.Kind kind)
      throws Exception {
    rig = new ScriptRig(kind, scratch);
    rig.run(
        """
        CREATE TABLE lake.t PARTITIONED BY (hub) AS SELECT 1 AS id, 'a' AS hub;
        CREATE OR REPLACE TABLE lake.t AS SELECT 2 AS id;
        CREATE OR REPLACE TABLE lake.t AS SELECT 3 AS id, 'c' AS hub""");
    assertThat(rig.run("SELECT * FROM lake.t")).containsExactly("3,c");
  }

  @ParameterizedTest
  @CsvSource({"WAREHOUSE,1", "WAREHOUSE,2", "REST,2"})
  void aTableTakesRowsOnceAPartitionsSourceWasDroppedAndAddedAgain(ScriptRig.Kind kind, int format)
      throws Exception {
    rig = new ScriptRig(kind, scratch);
    assertThat(
            rig.run(
"""
CREATE TABLE lake.t PARTITIONED BY (day) TBLPROPERTIES ('format-version' = '%d') AS SELECT 1 AS id, 'x' AS day;
ALTER TABLE lake.t DROP PARTITION FIELD day;
ALTER TABLE lake.t DROP COLUMN day;
ALTER TABLE lake.t ADD COLUMN day INT;
INSERT INTO lake.t VALUES (2, 7);
UPDATE lake.t SET day = 8 WHERE id = 1;
SELECT * FROM lake.t"""
                    .formatted(format)))
        .containsExactly("1,8", "2,7");
    assertThat(
            rig.run(
                "CREATE OR REPLACE TABLE lake.t AS SELECT 3 AS id, array(9) AS day; SELECT id, day[0] FROM lake.t"))
        .containsExactly("3,9");
  }

  @Test
  void aTableMayHaveItsOwnColumnOfTheNameOfRowIds() throws Exception {
    rig = new ScriptRig(ScriptRig.Kind.WAREHOUSE, scratch);
    assertThat(
            rig.run(
"""
CREATE TABLE lake.t TBLPROPERTIES ('format-version' = '3') AS SELECT id, nullif(id * 100, 200) AS _row_id FROM range(3);
DELETE FROM lake.t WHERE _row_id = 0;
CALL system.rewrite_data_files(table => 'lake.t', options => map('rewrite-all', 'true'));
SELECT * FROM lake.t"""))
        .containsExactly("1,100", "2,");
  }

  @Test
  void anInsertRunsAgainAfterItsColumnsWereReordered() throws Exception {
    rig = new ScriptRig(ScriptRig.Kind.WAREHOUSE, scratch);
    rig.run("CREATE TABLE lake.t (a INT, b INT)");
    overtake("INSERT INTO lake.t VALUES (1, 2)", "ALTER TABLE lake.t ALTER COLUMN b FIRST");
    assertThat(rig.run("SELECT a, b FROM lake.t")).containsExactly("2,1");
  }
}
