package dev.daybreak.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.daybreak.coordinator.leader.ScriptCalls;
import dev.daybreak.coordinator.log.Stored;
import dev.daybreak.plan.table.StoredRows;
import dev.daybreak.plan.table.TableSpec;
import dev.daybreak.reference.Reference;
import dev.daybreak.reference.ReferenceScript;
import dev.daybreak.script.SessionState;
import dev.daybreak.sql.Environment;
import dev.daybreak.sql.syntax.Language;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.node.ObjectNode;

/** A session with cached views, while others change their tables. It is stored after each call. */
class CachedRowsTest {
  @TempDir Path scratch;
  private ScriptRig others;
  private SessionState session = SessionState.INITIAL;

  @BeforeEach
  void start() throws Exception {
    others = new ScriptRig(ScriptRig.Kind.WAREHOUSE, scratch);
    call("USE lake; CREATE TABLE live AS SELECT 1 id; CREATE TABLE arch (id INT)");
  }

  @AfterEach
  void stop() {
    others.close();
  }

  private List<String> call(String sql) throws IOException {
    Path rows = scratch.resolve(UUID.randomUUID() + ".csv");
    var options =
        Reference.Options.defaults()
            .withPool(1, 2, 256L << 20)
            .withCatalog(others.catalog)
            .withEnvironment(
                new Environment(Instant.now(), ZoneOffset.UTC, Map.of(), Language.SPARK));
    SessionState left =
        ReferenceScript.run(
            sql,
            session,
            scratch.resolve("rows"),
            others.tables,
            rows.toString(),
            others.stores,
            options);
    session = ScriptCalls.unpack(ScriptCalls.pack(left), "spark");
    return Files.exists(rows) ? Files.readAllLines(rows).stream().skip(1).toList() : List.of();
  }

  private void deliver(String file, int id) throws IOException {
    Path path = scratch.resolve("in").resolve(file);
    Files.createDirectories(path.getParent());
    Files.writeString(path, "id\n" + id + "\n");
    others.tables.put("incoming", TableSpec.of(scratch.resolve("in").toString()));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DELETE FROM live WHERE id IN (SELECT id FROM batch)",
        "MERGE INTO live USING batch ON live.id = batch.id WHEN MATCHED THEN DELETE"
      })
  void aRowThatArrivesAfterTheCopyIsNotDeleted(String delete) throws IOException {
    call("CACHE LAZY TABLE batch AS SELECT id FROM live WHERE id > 0");
    call("INSERT INTO arch TABLE batch");
    others.run("ALTER TABLE lake.live ADD COLUMN z INT FIRST; INSERT INTO lake.live VALUES (0, 2)");
    assertThat(call(delete + "; SELECT id FROM live")).containsExactly("2");
    assertThat(call("TABLE batch")).containsExactly("2");
  }

  @Test
  void theRowsOutliveAReplacementOfTheirTable() throws IOException {
    call("CACHE TABLE batch AS TABLE live");
    others.run("CREATE OR REPLACE TABLE lake.live AS SELECT 2 id");
    assertThat(call("TABLE batch")).containsExactly("1");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DROP TABLE live; CREATE TABLE live AS SELECT 2 id",
        "ALTER TABLE live RENAME COLUMN id TO old; ALTER TABLE live ADD COLUMN id INT; UPDATE live SET id = 2",
        "UPDATE live SET id = 2; CALL system.expire_snapshots('lake.live', TIMESTAMP '2999-01-01 00:00:00')"
      })
  void theRowsOutliveAnyChangeOfTheirTable(String change) throws IOException {
    call("CACHE TABLE batch AS SELECT id FROM live");
    others.run("USE lake; " + change);
    assertThat(call("TABLE batch")).containsExactly("1");
    assertThat(call("REFRESH TABLE batch; TABLE batch")).containsExactly("2");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CACHE TABLE c AS TABLE alias; UPDATE live SET id = 2",
        "CACHE TABLE c AS TABLE live; UPDATE alias SET id = 2",
        "CACHE TABLE c AS TABLE live; DROP SCHEMA lake CASCADE; CREATE SCHEMA lake; CREATE TABLE live AS SELECT 2 id"
      })
  void itsOwnChangeShowsUnderAnyName(String script) throws IOException {
    others.tables.put("alias", TableSpec.of("catalog:lake.live"));
    assertThat(call(script + "; TABLE c")).containsExactly("2");
  }

  @Test
  void aViewOfFilesKeepsThoseThatItHasRead() throws IOException {
    deliver("day=1/a.csv", 1);
    deliver("day=2/a.csv", 2);
    call("CACHE TABLE batch AS SELECT id FROM incoming WHERE day >= 2");
    deliver("day=2/b.csv", 3);
    Files.delete(scratch.resolve("in/day=1/a.csv"));
    assertThat(call("SELECT id, (SELECT sum(id) FROM incoming) s FROM batch"))
        .containsExactly("2,5");
    deliver("day=2/a.csv", 40);
    assertThat(call("TABLE batch")).containsExactly("2");
    assertThat(call("REFRESH TABLE incoming; TABLE batch")).containsExactly("3", "40");
  }

  @Test
  void aViewThatIsNoLongerCachedJudgesOnlyWhatIsRead() throws IOException {
    Path file = Files.writeString(scratch.resolve("dirty.csv"), "1,1\n2,x\n");
    call(
        "CREATE TEMPORARY VIEW dirty (a INT, b INT) USING csv OPTIONS (path '%s', mode 'DROPMALFORMED')"
            .formatted(file));
    assertThat(call("CACHE TABLE c AS SELECT a, b FROM dirty; SELECT count(*) FROM c"))
        .containsExactly("1");
    assertThat(call("UNCACHE TABLE c; SELECT count(*) FROM c")).containsExactly("2");
  }

  @Test
  void aNewFileChangesNoCachedType() throws IOException {
    deliver("a.csv", 9);
    call("CACHE TABLE c AS SELECT concat('k', id) k FROM incoming");
    Files.writeString(scratch.resolve("in/b.csv"), "id\n5.5\n");
    assertThat(call("TABLE c")).containsExactly("k9");
  }

  @ParameterizedTest
  @CsvSource({
    "USING iceberg, a, '', 1 2 3 4",
    "'', A, '', 1 2 3 4",
    "'', alias, '', 1 2 3 4",
    "USING parquet, a, '', 1 2 2 3 4",
    "USING parquet, a, REFRESH TABLE a;, 1 2 2 3 4"
  })
  void aWriteToASubquerysTableShowsAsInSparksTableOfThatFormat(
      String using, String read, String between, String expected) throws IOException {
    others.tables.put("alias", TableSpec.of("catalog:lake.a"));
    var rows =
        call(
            """
            CREATE TABLE A %s AS SELECT 1L id;
            CACHE TABLE c AS SELECT id FROM range(1, 5) WHERE id NOT IN (SELECT id FROM %s);
            INSERT INTO a SELECT id FROM c WHERE id < 3; %s INSERT INTO a TABLE c; TABLE a
            """
                .formatted(using, read, between));
    assertThat(String.join(" ", rows)).isEqualTo(expected);
  }

  @Test
  void aRefreshOfASubquerysIcebergTableShowsAnothersWrite() throws IOException {
    call("CACHE TABLE c AS SELECT (SELECT max(id) FROM live) m");
    others.run("INSERT INTO lake.live VALUES (2)");
    assertThat(call("TABLE c")).containsExactly("1");
    assertThat(call("REFRESH TABLE live; TABLE c")).containsExactly("2");
  }

  @Test
  void manyViewsOfManyFilesFitASession() throws IOException {
    for (int i = 0; i < 3000; i++) {
      deliver(i + ".csv", i);
    }
    call("CACHE TABLE v0 AS SELECT count(id) n FROM incoming");
    for (int i = 1; i <= 12; i++) {
      call("CACHE TABLE v%d AS SELECT n FROM v%d".formatted(i, i - 1));
    }
    deliver("late.csv", 1);
    assertThat(call("TABLE v12")).containsExactly("3000");
  }

  @Test
  void theRowsOutliveTheirFile() throws IOException {
    deliver("a.csv", 1);
    call("CACHE TABLE batch AS TABLE incoming");
    deliver("a.csv", 20);
    assertThat(call("TABLE batch")).containsExactly("1");
  }

  @Test
  void rowsThatAreGoneAreNotReplacedByOthers() throws IOException {
    call("CACHE TABLE batch AS TABLE live");
    Files.delete(Path.of(session.rowFolders().getFirst(), StoredRows.LIST));
    assertThatThrownBy(() -> call("TABLE batch")).hasMessageContaining("REFRESH TABLE batch");
    assertThat(call("REFRESH TABLE batch; TABLE batch")).containsExactly("1");
  }

  @Test
  void aViewThatAnEarlierReleaseFilledMustBeRefreshed() throws IOException {
    call("CACHE LAZY TABLE batch AS TABLE live");
    var old = Stored.decode(Stored.encode(session), ObjectNode.class);
    ((ObjectNode) old.findValue("cache")).putArray("readings").addObject().put("id", "a");
    session = Stored.decode(Stored.encode(old), SessionState.class);
    call("SET a = 1");
    assertThatThrownBy(() -> call("TABLE batch")).hasMessageContaining("REFRESH TABLE batch");
    assertThat(call("REFRESH TABLE batch; TABLE batch")).containsExactly("1");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CACHE TABLE c AS SELECT id, if(id > 0, raise_error('stop'), 0) bad FROM live",
        "CACHE TABLE gate",
        "CACHE TABLE c AS SELECT id, ok FROM live, gate",
        "CREATE TEMPORARY FUNCTION f(x INT) RETURN assert_true(x < 0, 'stop'); CACHE TABLE c AS SELECT f(id) FROM live",
        "CREATE VIEW s AS SELECT array(named_struct('a', assert_true(id < 0, 'stop'))) v FROM live; CACHE TABLE s",
        "CACHE LAZY TABLE gate; SELECT count(*) FROM gate",
        "CACHE LAZY TABLE gate; CACHE TABLE gate"
      })
  void aCheckInAnyColumnStopsTheScript(String statements) throws IOException {
    call("CREATE TEMPORARY VIEW gate AS SELECT assert_true(min(id) < 0, 'stop') ok FROM live");
    assertThatThrownBy(() -> call(statements + "; DELETE FROM live")).hasMessageContaining("stop");
    assertThat(call("TABLE live")).containsExactly("1");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "1Y, -1S, 1, -9223372036854775808L, 1.50, 99999999999999999999999999999999999999BD, true, NULL",
        "float('NaN'), -0.0F, -0.0D, double('-inf'), '', X'C3A900'",
        "DATE '0001-01-01', DATE '+200000-01-01', TIMESTAMP '1500-01-01 00:00:00.000001', TIMESTAMP_NTZ '9999-12-31 23:59:59'",
        "INTERVAL '-1 02:03:04.000005' DAY TO SECOND, INTERVAL 3 HOUR, array(INTERVAL -1 DAY)",
        "array(), array(NULL), map(), map(1, array('a', NULL)), named_struct('a', NULL, 'a', -0.0D), CAST(NULL AS ARRAY<INT>)"
      })
  void everyValueAndTypeIsKept(String values) throws IOException {
    call(
        "CREATE TEMPORARY VIEW v AS SELECT inline(array(struct(%s))) FROM range(3)"
            .formatted(values));
    String show = "SELECT typeof(struct(*)) t, string(struct(*)) s FROM v";
    List<String> computed = call(show);
    assertThat(call("CACHE TABLE v; " + show)).isEqualTo(computed).hasSize(3);
  }

  @Test
  void aCheckpointOutlivesItsSources() throws IOException {
    call(
        "CREATE TEMPORARY VIEW v AS TABLE live; CACHE TABLE c OPTIONS ('checkpoint' 'true') AS TABLE v");
    call(
        "INSERT OVERWRITE live SELECT id + 1 FROM c; DROP VIEW v; REFRESH TABLE c; CACHE TABLE c; CLEAR CACHE");
    assertThat(call("SELECT * FROM c, live")).containsExactly("1,2");
    call("DROP VIEW c");
    assertThat(session.rowFolders()).isEmpty();
  }

  @Test
  void aVariantIsKept() throws IOException {
    call("CACHE TABLE c AS SELECT parse_json('[1, 7]') v");
    assertThat(call("SELECT variant_get(v, '$[1]', 'int') n FROM c")).containsExactly("7");
  }

  @Test
  void theOrderOfAViewIsKept() throws IOException {
    call("CACHE TABLE c AS SELECT id FROM range(100) ORDER BY id % 10 DESC, -id");
    assertThat(call("SELECT * FROM c LIMIT 2")).containsExactlyInAnyOrder("99", "89");
  }

  @Test
  void manyRowsAndNoneAreKept() throws IOException {
    call(
        "CACHE TABLE c AS SELECT id, id % 7 k FROM range(3000000); CACHE TABLE e AS SELECT * FROM c WHERE id < 0");
    assertThat(
            call("SELECT count(*), sum(id), (SELECT count(*) FROM e) n FROM c JOIN c d USING (id)"))
        .containsExactly("3000000,4499998500000,0");
  }

  @Test
  void aColumnOfAnEmptyNightStillTakesAnyType() throws IOException {
    deliver("a.csv", 1);
    Files.writeString(scratch.resolve("in/a.csv"), "id,kg,day\n1,,\n");
    call("CACHE TABLE c AS TABLE incoming; CREATE TABLE t (id INT, kg DOUBLE, day DATE)");
    assertThat(call("INSERT INTO t TABLE c; SELECT count(*), sum(kg) FROM c"))
        .containsExactly("1,");
  }

  @Test
  void itsOwnExportShows() throws IOException {
    String export = "INSERT OVERWRITE DIRECTORY '%s/out' USING parquet SELECT %d id";
    others.run(export.formatted(scratch, 1));
    others.tables.put("exported", TableSpec.of(scratch + "/out/*.parquet"));
    call("CACHE TABLE c AS TABLE exported; " + export.formatted(scratch, 2));
    assertThat(call("TABLE c")).containsExactly("2");
  }
}
