package dev.daybreak.reference;

import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.plan.Node;
import dev.daybreak.plan.Nodes;
import dev.daybreak.plan.stage.Sink;
import dev.daybreak.plan.stage.Stage;
import dev.daybreak.plan.table.TableSpec;
import dev.daybreak.plan.table.TableWrite;
import dev.daybreak.plan.table.TableWrite.Mode;
import dev.daybreak.planner.stage.Sizing;
import dev.daybreak.testkit.DuckDb;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.Table;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A table that lies by a key is joined and grouped on it in place. DuckDB has the same rows. */
class CarriedTotalsTest {
  /** Four buckets, and nearly enough for eight. */
  private static final String FIRST =
      "SELECT nullif(range, 77)::INTEGER AS k, count(*) AS n FROM range(1040000) GROUP BY ALL";

  private static final String TODAY =
      "SELECT nullif(range * 7919 % 1500000, 0)::INTEGER AS k, range AS n FROM range(60000)";
  private static final String BY_UNION =
      "SELECT k, sum(n)::BIGINT AS n FROM (SELECT k, n FROM t UNION ALL SELECT k, n FROM today) GROUP BY k";
  private static final String BY_JOIN =
      """
      SELECT k, (coalesce(t.n, 0) + coalesce(d.n, 0))::BIGINT AS n
      FROM t FULL JOIN (SELECT k, sum(n) AS n FROM today GROUP BY k) d USING (k)""";
  private static final String DIGEST =
      "SELECT count(*), count(k), count(DISTINCT k), sum(n), sum(k %% 1000 * n) FROM (%s)";

  @TempDir private Path folder;
  private TestTable tables;
  private Path today;
  private final List<Stage> stages = new ArrayList<>();

  @BeforeEach
  void open() {
    tables = new TestTable(folder);
    tables.write(FIRST, Mode.CREATE);
    today = tables.parquet(TODAY, "");
    tables.duck.execute("CREATE TABLE t AS " + FIRST + "; CREATE VIEW today AS " + TODAY);
  }

  @AfterEach
  void close() {
    tables.close();
  }

  private void run(String sql, String output, Reference.Options options) {
    stages.clear();
    Reference.run(
        sql,
        Map.of("t", TableSpec.of(tables.url()), "today", TableSpec.of(today.toString())),
        output,
        output.equals(tables.url()) ? new TableWrite(Mode.OVERWRITE, List.of()) : null,
        tables.store,
        options.withOnStage(stages::add));
  }

  private void replaceBy(String sql) {
    run(sql, tables.url(), TestTable.options());
    tables.duck.execute("CREATE OR REPLACE TABLE t AS " + sql);
    assertThat(tables.query(DIGEST.formatted("FROM t")))
        .isEqualTo(tables.expected(DIGEST.formatted("FROM t")));
  }

  private List<Stage> scansOf(String table) {
    return stages.stream()
        .filter(
            stage ->
                Nodes.find(stage.program().root(), Node.Scan.class).stream()
                    .anyMatch(scan -> scan.table().equals(table)))
        .toList();
  }

  /** The stage that scans the table makes the new one's rows, and each writer reads one run. */
  private void assertTableStayedInPlace() {
    Stage computing = stages.get(stages.size() - 2);
    assertThat(scansOf("t")).containsExactly(computing);
    assertThat(computing.splits()).hasSizeGreaterThan(1);
    assertThat(((Sink.Counted) computing.program().sink()).by()).isInstanceOf(Sink.Refine.class);
    assertThat(stages.getLast().splits())
        .flatMap(split -> split.slices())
        .allMatch(slice -> slice.toSplit() == slice.fromSplit() + 1);
  }

  @ParameterizedTest
  @ValueSource(strings = {BY_UNION, BY_JOIN})
  void onlyTodaysRowsMoveAsTheBucketsGrow(String sql) {
    assertThat(tables.liveFiles()).hasSize(4);
    for (int night = 0; night < 2; night++) {
      replaceBy(sql);
      assertTableStayedInPlace();
      assertThat(tables.liveFiles()).hasSize(8);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {BY_UNION, BY_JOIN})
  void filesThatAnotherEngineAddedOrRewroteMoveToo(String sql) {
    replaceBy(sql);
    Table table = tables.table();
    DataFile old = tables.liveFiles().getFirst();
    String added = "SELECT (range * 13)::INTEGER AS k, 5::BIGINT AS n FROM range(999)";
    Path rewritten = tables.parquet("FROM " + DuckDb.quote(old.location()), "k: 1, n: 2");
    table
        .newOverwrite()
        .deleteFile(old)
        .addFile(tables.dataFile(table, rewritten).build())
        .addFile(tables.dataFile(table, tables.parquet(added, "k: 1, n: 2")).build())
        .commit();
    tables.duck.execute("INSERT INTO t " + added);
    replaceBy(sql);
    assertTableStayedInPlace();
    assertThat(scansOf("other files of t")).hasSize(1);
  }

  @Test
  void otherGroupingsAndJoinsOnTheKeyAreInPlaceToo() {
    replaceBy(BY_UNION);
    tables.write("SELECT k, n FROM t WHERE k % 3 = 0 GROUP BY k, n", Mode.APPEND);
    tables.write("SELECT k, max(n) AS n FROM t WHERE k % 5 = 0 GROUP BY k", Mode.APPEND);
    tables.duck.execute(
        "INSERT INTO t SELECT * FROM t WHERE k % 3 = 0; INSERT INTO t SELECT k, max(n) FROM t WHERE k % 5 = 0 GROUP BY k");
    int answers = 0;
    for (String query :
        List.of(
            "SELECT k, count(*) AS n FROM t GROUP BY k",
            "SELECT k, avg(n)::BIGINT + count(DISTINCT n) AS n FROM (FROM today UNION ALL FROM t WHERE k > 9 UNION ALL SELECT 3, 4) GROUP BY k",
            "FROM (FROM today UNION ALL FROM t) QUALIFY row_number() OVER (PARTITION BY k ORDER BY n DESC) = 1",
            "SELECT k, sum(n) OVER (PARTITION BY k) AS n FROM (FROM t UNION ALL FROM today)",
            "SELECT a.k, a.n + b.n AS n FROM t a JOIN t b USING (k)",
            "SELECT t.k, d.n FROM t RIGHT JOIN (SELECT least(k, 9) AS k, n FROM today) d USING (k)",
            "FROM t WHERE NOT EXISTS (FROM today d WHERE d.k = t.k)",
            "SELECT k, count(*) AS n FROM t FULL JOIN today USING (k) GROUP BY k",
            "SELECT n AS k, count(*) AS n FROM (FROM t UNION ALL FROM today) GROUP BY 1")) {
      String sql = DIGEST.formatted(query);
      Path answer = folder.resolve("digest-" + answers++ + ".parquet");
      run(sql, answer.toString(), TestTable.options().withSizing(new Sizing(1 << 14)));
      assertThat(tables.duck.difference(sql, "FROM " + DuckDb.quote(answer))).as(sql).isEmpty();
      assertThat(
              stages.stream()
                  .flatMap(stage -> stage.splits().stream())
                  .flatMap(split -> split.parts().stream())
                  .anyMatch(part -> part.bucket() != null))
          .as("read by bucket: " + query)
          .isEqualTo(!query.startsWith("SELECT n AS k"));
    }
  }

  @Test
  void equalityOnTheKeyReadsOneBucketForAsLongAsItIsThatColumn() {
    for (int key : List.of(1, 2, 3, 500_000, 1_000_000)) {
      assertThat(tables.filesRead("k = " + key)).isEqualTo(1);
      assertThat(tables.query("SELECT n FROM t WHERE " + key + " = k")).containsExactly("1");
    }
    assertThat(tables.query("SELECT count(*) FROM t WHERE k IN (11, 12, 13, 14, 15, NULL)"))
        .containsExactly("5");
    tables
        .table()
        .updateSchema()
        .renameColumn("k", "id")
        .updateColumn("k", Types.LongType.get())
        .commit();
    tables.table().updateSchema().renameColumn("n", "k").commit();
    assertThat(tables.filesRead("id = 500000")).isEqualTo(1);
    assertThat(tables.query("SELECT k FROM t WHERE id = 500000")).containsExactly("1");
    assertThat(tables.query("SELECT count(*) FROM t WHERE k = 1")).containsExactly("1040000");
  }
}
