package dev.daybreak.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.daybreak.plan.Nodes;
import dev.daybreak.reference.Reference;
import dev.daybreak.reference.ReferenceScript;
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

class RandomValuesTest {
  /** Each row is there ten times. */
  private static final String ROWS =
      "CREATE TEMP VIEW t AS SELECT id % 2000 k, id % 4 g, map(1, array(id % 2)) m FROM range(20000); ";

  @TempDir Path scratch;
  private ScriptRig rig;

  @BeforeEach
  void start() throws Exception {
    rig = new ScriptRig(ScriptRig.Kind.WAREHOUSE, scratch);
  }

  @AfterEach
  void stop() {
    rig.close();
  }

  private Reference.Options options(String seed, int workers) {
    return Reference.Options.defaults()
        .withPool(workers, 2, 256L << 20)
        .withCatalog(rig.catalog)
        .withEnvironment(
            new Environment(
                Instant.now(), ZoneOffset.UTC, Map.of(Environment.SEED, seed), Language.SPARK));
  }

  private List<String> run(String sql, String seed, int workers) throws IOException {
    Path rows = scratch.resolve(UUID.randomUUID() + ".csv");
    ReferenceScript.run(ROWS + sql, Map.of(), rows.toString(), rig.stores, options(seed, workers));
    return Files.readAllLines(rows).stream().skip(1).toList();
  }

  @Test
  void theSeedAloneDecidesTheValues() throws IOException {
    String sql =
        """
        SELECT k, rand() r, randn() n, uuid() u, monotonically_increasing_id() i
        FROM (SELECT id % 99000 k FROM range(300000)) TABLESAMPLE (50 PERCENT)""";
    List<String> rows = run(sql, "a", 1);
    assertThat(rows.equals(run(sql, "a", 40))).isTrue();
    assertThat(rows.equals(run(sql, "b", 1))).isFalse();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT count(DISTINCT rand()) = 20000 AND count(DISTINCT uuid()) = 20000 FROM t",
        "SELECT min(r) >= 0 AND max(r) < 1 AND abs(avg(r) - 0.5) < 0.01 AND abs(corr(r, s)) < 0.03 FROM (SELECT rand() r, rand() s FROM t)",
        "SELECT abs(avg(r)) < 0.03 AND abs(stddev(r) - 1) < 0.03 FROM (SELECT randn() r FROM t)",
        "SELECT every(uuid() RLIKE '^[0-9a-f]{8}-[0-9a-f]{4}-4[0-9a-f]{3}-[89ab][0-9a-f]{3}-[0-9a-f]{12}$') FROM t",
        "SELECT every(r = s) FROM (SELECT rand(7) r, rand(7) s FROM t)",
        "SELECT min(i) = 0 AND max(i) = 19999 AND count(DISTINCT i) = 20000 FROM (SELECT monotonically_increasing_id() i FROM t)",
        "SELECT every(i = 9 - id) FROM (SELECT id, monotonically_increasing_id() i FROM (SELECT id FROM range(10) ORDER BY id DESC))",
        "SELECT max(r) < 0.5 AND count(*) BETWEEN 9700 AND 10300 FROM (SELECT rand() r FROM t) WHERE r < 0.5",
        "SELECT count(*) BETWEEN 3800 AND 4200 FROM t WHERE rand() BETWEEN 0.4 AND 0.6",
        "WITH w AS (SELECT uuid() u, k FROM t) SELECT count(*) = 20000 FROM w a JOIN w b ON a.u = b.u AND a.k = b.k",
        "SELECT count(*) = 20000 FROM (SELECT uuid() u, k FROM t) a WHERE EXISTS (SELECT 1 FROM range(3) WHERE id < length(a.u))",
        "SELECT count(DISTINCT uuid()) = 60000 FROM t, range(3)",
        "SELECT count(DISTINCT u) = 3 FROM (SELECT u FROM (SELECT uuid() u FROM range(3)), t)",
        "SELECT count(*) BETWEEN 9700 AND 10300 FROM t JOIN range(4) ON g = id AND rand() < 0.5",
        "SELECT count(*) = 8 AND sum(n) = 20000 FROM (SELECT int(rand() * 8) salt, count(*) n FROM t GROUP BY 1)",
        "SELECT count(DISTINCT u) = 4 FROM (SELECT g, uuid() u, count(*) FROM t GROUP BY g)",
        "SELECT count(DISTINCT k) > 90 FROM (SELECT k FROM t ORDER BY rand() LIMIT 100)",
        "SELECT count(*) = 8 FROM (SELECT row_number() OVER (PARTITION BY g ORDER BY rand()) n FROM t) WHERE n <= 2",
        "SELECT count(*) BETWEEN 1850 AND 2150 AND max(t.k) > 0 FROM t TABLESAMPLE (10 PERCENT)",
        "SELECT count(s.k) BETWEEN 4800 AND 5200 FROM t TABLESAMPLE (BUCKET 1 OUT OF 4) s",
        "SELECT count(*) = 5 FROM t TABLESAMPLE (5 ROWS)",
        "SELECT abs(avg(rand(1)) - 0.5) < 0.03 FROM t TABLESAMPLE (10 PERCENT) REPEATABLE (1)",
        "SELECT count(*) BETWEEN 4800 AND 5200 FROM (TABLE t) TABLESAMPLE (50 PERCENT) REPEATABLE (1) WHERE rand(1) < 0.5",
        "SELECT (SELECT sum(k) FROM t WHERE rand(3) < 0.3) + (SELECT sum(k + 0 * g) FROM t WHERE rand(3) >= 0.3) = (SELECT sum(k) FROM t)",
        "SELECT min(u) = 3 AND max(u) = 6 AND count(DISTINCT s) = 20000 AND every(s RLIKE '^[0-9a-zA-Z]{9}$') FROM (SELECT uniform(3, 7) u, randstr(9) s FROM t)",
        "SELECT count(DISTINCT s) = 6 AND every(array_sort(s) = array(1, 2, 3)) FROM (SELECT shuffle(array(1, 2, 3)) s FROM t)",
        "CREATE TEMP FUNCTION f() RETURN rand(); SELECT count(DISTINCT f()) = 20000 AND every(f() != f()) FROM t",
        "DECLARE a = uuid(); DECLARE b = uuid(); SELECT count(DISTINCT a) = 1 AND every(a != b) FROM t",
        "CREATE TABLE lake.l (u STRING); INSERT INTO lake.l VALUES (uuid()), (uuid()); INSERT INTO lake.l VALUES (uuid()), (uuid()); SELECT count(DISTINCT u) = 4 FROM lake.l",
        "CREATE TABLE lake.l AS SELECT k, '' u FROM t; UPDATE lake.l SET u = uuid(); SELECT count(DISTINCT u) = 20000 FROM lake.l",
        "CREATE TABLE lake.l AS SELECT k FROM t; DELETE FROM lake.l WHERE k % 100 = 3; SELECT count(DISTINCT uuid()) = 19800 FROM lake.l",
        "CREATE TABLE lake.l AS SELECT k FROM t; DELETE FROM lake.l WHERE rand() < 0.5; SELECT count(*) BETWEEN 9700 AND 10300 FROM lake.l",
        "CREATE TABLE lake.l AS SELECT 0L k, '' u; MERGE INTO lake.l USING range(9) ON k = id WHEN MATCHED THEN UPDATE SET u = uuid() WHEN NOT MATCHED THEN INSERT (k, u) VALUES (id, uuid()); SELECT count(DISTINCT u) = 9 AND min(u) != '' FROM lake.l",
        "CREATE TEMP VIEW v AS SELECT id, now() n, uuid() u FROM range(90); CREATE TABLE lake.l AS SELECT id FROM v WHERE rand(3) < 0.5; CACHE TABLE v; INSERT INTO lake.l SELECT id FROM v WHERE rand(3) >= 0.5; SELECT count(*) = 90 AND count(DISTINCT id) = 90 FROM lake.l",
        "CACHE TABLE c AS SELECT * FROM t WHERE rand(1) < 0.5; SELECT count(*) BETWEEN 4700 AND 5300 FROM c WHERE rand(1) < 0.5",
        "CACHE TABLE c AS SELECT uuid() u FROM t; CREATE TABLE lake.l AS TABLE c; SELECT count(*) = 20000 FROM c JOIN lake.l USING (u)"
      })
  void holds(String sql) throws IOException {
    assertThat(run(sql, "a", 4)).containsExactly("true");
  }

  /** Each half is a statement of its own, with another clock and other unseeded draws. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT id, now() FROM range(50)",
        "SELECT id, uuid() FROM range(50)",
        "SELECT id, max(unix_micros(now()) - id) FROM range(50) GROUP BY id",
        "SELECT id, string(now()) FROM range(25) UNION ALL SELECT id, '' FROM range(25, 50)",
        "WITH w AS (SELECT id, now() t FROM range(50)) SELECT id, a.t FROM w a JOIN w b USING (id)",
        "SELECT id, t FROM range(50), (VALUES (now() - INTERVAL 1 DAY)) v(t)"
      })
  void aSeedPicksTheSameRowsBesideValuesOfTheMoment(String rows) throws IOException {
    String half = "SELECT id FROM (%s) AS r(id, x) WHERE rand(3) %s 0.5";
    List<String> first = run(half.formatted(rows, "<"), "a", 2);
    assertThat(Nodes.concat(first, run(half.formatted(rows, ">="), "b", 2)))
        .hasSize(50)
        .doesNotHaveDuplicates();
  }

  /** Two files are alike, and so are many rows in each. */
  @ParameterizedTest
  @ValueSource(strings = {"parquet", "orc", "csv", "json"})
  void rowsOfFilesAreNamedByTheirPlaces(String format) throws IOException {
    Path folder = scratch.resolve(format);
    rig.run(
        "INSERT OVERWRITE DIRECTORY '%s' USING %s OPTIONS (header true) SELECT id %% 50 k, 'x' v FROM range(30000)"
            .formatted(folder, format));
    Path written;
    try (var files = Files.newDirectoryStream(folder, "part-*")) {
      written = files.iterator().next();
    }
    Files.copy(written, folder.resolve("twin." + format));
    String view =
        "CREATE TEMP VIEW f USING %s OPTIONS (path '%s'%s); "
            .formatted(format, folder, format.equals("csv") ? ", header true" : "");
    assertThat(run(view + "SELECT count(DISTINCT uuid()) FROM f", "a", 4)).containsExactly("60000");
    String thinned = view + "SELECT * FROM (SELECT k, uuid() u FROM f) WHERE k = 7";
    List<String> rows = run(thinned, "a", 1);
    assertThat(rows).hasSize(1200).doesNotHaveDuplicates().isEqualTo(run(thinned, "a", 40));
    assertThat(
            run(
                view
                    + "WITH w AS (SELECT k, uuid() u FROM f) SELECT count(*) FROM w a JOIN w b ON a.u = b.u AND a.k = b.k WHERE a.k = 7",
                "a",
                4))
        .containsExactly("1200");
  }

  @Test
  void aVariableOfAJobWithAnOutputIsDrawnOnce() throws IOException {
    Path rows = scratch.resolve("out.csv");
    String sql =
        "DECLARE a = uuid(); DECLARE b = uuid(); SELECT count(DISTINCT a) n, every(a = a AND a != b) e FROM range(9)";
    Reference.run(sql, Map.of(), rows.toString(), rig.stores, options("a", 1));
    assertThat(rows).hasContent("n,e\n1,true");
  }

  @Test
  void duckDbsDialectDrawsToo() {
    assertThat(
            rig.run(
                Language.DUCKDB,
                "SELECT count(DISTINCT random()) a, count(DISTINCT uuid()) b FROM range(99)"))
        .containsExactly("a,b", "99,99");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "SELECT transform(array(1, 2), x -> rand()) a | in a lambda",
        "SELECT (SELECT rand() + k) a FROM t | correlated",
        "SELECT k FROM t LEFT JOIN range(2) ON rand() < 0.5 | join",
        "SELECT rand(k) a FROM t | A seed",
        "SELECT k FROM t TABLESAMPLE (101 PERCENT) | at most all rows"
      })
  void isRefused(String sql, String message) {
    assertThatThrownBy(() -> run(sql, "a", 1)).hasMessageContaining(message);
  }
}
