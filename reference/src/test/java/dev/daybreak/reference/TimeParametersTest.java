package dev.daybreak.reference;

import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.plan.Literal;
import dev.daybreak.script.SessionChanges;
import dev.daybreak.script.SessionState;
import dev.daybreak.sql.Environment;
import dev.daybreak.storage.iceberg.Catalog;
import dev.daybreak.storage.iceberg.CatalogPlace;
import dev.daybreak.storage.store.ObjectStores;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The answers with an untyped parameter are those that 0.4.0 gives. */
class TimeParametersTest {
  private static final String MOMENT = "2030-01-02 01:30:00+02:00";
  private static final String IN_UTC = "2030-01-01 23:30:00";

  @TempDir Path folder;

  /** As the last script has left it. */
  private SessionState session;

  private String lastRow(String script, String parameter) throws IOException {
    return lastRow(SessionState.INITIAL, script, parameter);
  }

  private String lastRow(SessionState start, String script, String parameter) throws IOException {
    Path output = Files.createTempDirectory(folder, "run").resolve("out.csv");
    try (ObjectStores store = ObjectStores.fromEnvironment()) {
      var warehouse = new CatalogPlace.Folder(output.resolveSibling("warehouse").toString());
      session =
          ReferenceScript.run(
              script,
              start,
              null,
              Map.of(),
              output.toString(),
              store,
              TestTable.options()
                  .withEnvironment(
                      new Environment(Instant.EPOCH, ZoneOffset.UTC, Map.of("p", parameter)))
                  .withCatalog(Catalog.at(warehouse, store)));
    }
    return Files.readAllLines(output).getLast();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT $p::TIMESTAMP",
        "SELECT TIMESTAMP $p",
        "SELECT TRY_CAST(nullif(trim($p), '') AS TIMESTAMP(3))",
        "SELECT greatest(TIMESTAMP '2020-01-01', $p)",
        "SELECT ([$p]::TIMESTAMP[])[1]",
        "SELECT list_transform([$p], x -> x::TIMESTAMP)[1]",
        "WITH given AS (SELECT trim($p) AS v) SELECT (SELECT max(v) FROM given)::TIMESTAMP",
        "SELECT max(v::TIMESTAMP) FROM (VALUES ('2020-01-01'), ($p)) t(v)",
        "SELECT max(v::TIMESTAMP) FROM (SELECT '2020-01-01' AS v UNION SELECT $p)",
        "SELECT v::TIMESTAMP FROM unnest(string_split($p, ',')) t(v)",
        "SELECT (lag(v, 1, $p) OVER ())::TIMESTAMP FROM (SELECT 'x' AS v)",
        "SELECT max(x.a)::TIMESTAMP FROM (VALUES ({'a': '2020-01-01'}), ({'a': $p})) t(x)",
        "DECLARE v = replace($p, '01:30:00+02', '02:30:00+03'); SELECT v::TIMESTAMP",
        "DECLARE v = $p; SELECT v::TIMESTAMP",
        "DECLARE v VARCHAR DEFAULT $p; DECLARE w = trim(v); SELECT w::TIMESTAMP",
        "DECLARE v VARCHAR; SET VAR v = (SELECT max($p) FROM range(2)); SELECT v::TIMESTAMP",
        "DECLARE v = {'d': INTERVAL 1 DAY, 'z': -0e0, 'a': $p}; SELECT v.a::TIMESTAMP",
        "DECLARE v STRUCT(n BIGINT, a VARCHAR) = {'n': 1, 'a': $p}; SELECT v.a::TIMESTAMP",
        "SELECT ([{'n': 1, 'a': $p}]::STRUCT(a VARCHAR, z INT)[])[1].a::TIMESTAMP",
        "DECLARE v = MAP {'k': $p}; SELECT v['k']::TIMESTAMP",
        "DECLARE v VARCHAR[] = [$p]; SELECT v[1]::TIMESTAMP",
        "CREATE TEMP VIEW g AS SELECT $p AS a; DECLARE v = (FROM g); SELECT v::TIMESTAMP",
        "DECLARE v = (SELECT list($p) FROM range(2)); SELECT v[1]::TIMESTAMP",
        "CREATE TABLE t (ts TIMESTAMP); INSERT INTO t VALUES ($p); SELECT ts FROM t",
        "CREATE TABLE t (ts TIMESTAMP); INSERT INTO t SELECT $p; SELECT ts FROM t",
        "CREATE TABLE t AS SELECT TIMESTAMP '2020-01-01' AS ts; UPDATE t SET ts = $p; SELECT ts FROM t"
      })
  void itsOffsetCountsWhereverItBecomesATimestamp(String script) throws IOException {
    assertThat(lastRow(script, MOMENT)).isEqualTo(IN_UTC);
  }

  @ParameterizedTest
  @ValueSource(strings = {MOMENT, IN_UTC, "2030-01-01T17:30:00-06:00", "2030-01-01T23:30:00Z"})
  void oneMomentDeletesTheSameRowsInAnyZone(String moment) throws IOException {
    String script =
        """
        CREATE TABLE t AS SELECT TIMESTAMP '2030-01-01' + INTERVAL (n) HOUR AS ts FROM range(48) r(n);
        DELETE FROM t WHERE ts < $p;
        SELECT count(*), min(ts) FROM t""";
    assertThat(lastRow(script, moment)).isEqualTo("24,2030-01-02 00:00:00");
  }

  @Test
  void itsOffsetCountsInATimeAndBesideNanoseconds() throws IOException {
    assertThat(lastRow("SELECT $p::TIME", MOMENT)).isEqualTo("23:30:00");
    assertThat(lastRow("SELECT $p::TIME", "01:30:00+02")).isEqualTo("23:30:00");
    assertThat(lastRow("SELECT $p::TIME", "24:00:00")).isEqualTo("24:00:00");
    assertThat(lastRow("SELECT $p::TIMESTAMP", "2030-01-02 01:30:00.123456789+02"))
        .isEqualTo(IN_UTC + ".123456789");
  }

  @Test
  void besideADateItKeepsItsDayAndItsTime() throws IOException {
    String sql =
        "SELECT d >= $p, d < $p, d IN ($p), d = $p::DATE FROM (SELECT DATE '2030-01-02' AS d)";
    assertThat(lastRow(sql, MOMENT)).isEqualTo("false,true,false,true");
    assertThat(lastRow(sql, "2030-01-02 10:00:00")).isEqualTo("false,true,false,true");
    assertThat(lastRow(sql, "2030-01-02T00:00:00-06:00")).isEqualTo("true,false,true,true");
    assertThat(lastRow("SELECT $p BETWEEN DATE '2030-01-02' AND TIMESTAMP '2030-01-02'", MOMENT))
        .isEqualTo("true");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DECLARE v = '%s'; SELECT v::TIMESTAMP",
        "DECLARE v = (SELECT list('%s') FROM range(2) WHERE $p <> ''); SELECT v[1]::TIMESTAMP",
        "DECLARE v = $p; SET VAR v = '%s'; SELECT v::TIMESTAMP",
        "DECLARE v = [$p]; SET VAR v = ['%s']; SELECT v[1]::TIMESTAMP",
        "DECLARE v STRUCT(a TEXT, r TEXT) = {'r': $p, 'a': '%s'}; SELECT v.a::TIMESTAMP",
        "DECLARE v = {'ratio': $p, 'at': '%s'}; SELECT v.at::TIMESTAMP"
      })
  void aVariableOfOtherTextKeepsItsOwnClock(String script) throws IOException {
    assertThat(lastRow(script.formatted(MOMENT), "16:9")).isEqualTo("2030-01-02 01:30:00");
  }

  @Test
  void aVariableMeansTheSameInALaterCallOfItsSession() throws IOException {
    lastRow("DECLARE v = '%s'; DECLARE w = v; SELECT 1".formatted(MOMENT), "");
    SessionState before = session;
    lastRow(before, "SET VAR v = $p; SELECT 1", MOMENT);
    SessionState merged =
        new SessionChanges(session, Set.of("variable v"), Set.of()).applyTo(before);
    String hours = "SELECT hour(v::TIMESTAMP), hour(w::TIMESTAMP)";
    assertThat(lastRow(merged, hours, "")).isEqualTo("23,1");
    assertThat(lastRow(merged, hours, "16:9")).isEqualTo("23,1");
  }

  @Test
  void aVariableThatAnOlderReleaseLoggedMayBeOfItsJobsParameter() throws IOException {
    SessionState old = SessionState.INITIAL.withVariable("v", Literal.of(MOMENT));
    assertThat(lastRow(old, "SELECT v::TIMESTAMP", MOMENT)).isEqualTo(IN_UTC);
  }

  @Test
  void itIsStillText() throws IOException {
    assertThat(lastRow("SELECT $p, typeof($p), $p = '%s'".formatted(MOMENT), MOMENT))
        .isEqualTo(MOMENT + ",VARCHAR,true");
  }

  @Test
  void anEqualLiteralKeepsItsOwnClockAsInDuckDb() throws IOException {
    String sql =
        "SELECT hour($p::TIMESTAMP), hour('%s'::TIMESTAMP), hour(v::TIMESTAMP) FROM (SELECT '%<s' AS v) WHERE v = $p";
    assertThat(lastRow(sql.formatted(MOMENT), MOMENT)).isEqualTo("23,1,1");
  }
}
