package dev.daybreak.reference.kernels;

import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.plan.Node;
import dev.daybreak.plan.Nodes;
import dev.daybreak.plan.stage.Split;
import dev.daybreak.plan.stage.Stage;
import dev.daybreak.plan.table.TableSpec;
import dev.daybreak.planner.stage.Sizing;
import dev.daybreak.reference.Reference;
import dev.daybreak.storage.store.ObjectStores;
import dev.daybreak.testkit.DuckDb;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Windows over a partition that has half the rows, run in stages and checked against DuckDB. */
class HotWindowsTest {
  @TempDir static Path dir;
  private static DuckDb db;
  private static int outputs;

  @BeforeAll
  static void makeTable() throws IOException {
    db = DuckDb.open();
    db.execute(MemoryTable.lines("ordered-table.sql").collect(Collectors.joining("\n")));
    db.execute(
        "COPY t TO %s (ROW_GROUP_SIZE 2048)".formatted(DuckDb.quote(dir.resolve("t.parquet"))));
  }

  @AfterAll
  static void closeDatabase() {
    db.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "row_number() OVER w, ntile(7) OVER w FROM t WINDOW w AS (PARTITION BY hot ORDER BY k, id)",
        "rank() OVER w, percent_rank() OVER w, cume_dist() OVER w, sum(x) OVER w FROM t WINDOW w AS (PARTITION BY hot ORDER BY k DESC)",
        "lag(big) OVER w, lead(s, 3, few) OVER w FROM t WINDOW w AS (PARTITION BY hot ORDER BY w NULLS FIRST, id)",
        "first_value(s) OVER w, nth_value(k, 2) OVER w, row_number() OVER w FROM t WINDOW w AS (PARTITION BY hot ORDER BY id DESC)",
        "last_value(s) OVER w, min(s) OVER w FROM t WINDOW w AS (PARTITION BY hot ORDER BY s, id ROWS BETWEEN 1 FOLLOWING AND UNBOUNDED FOLLOWING)",
        "sum(w) OVER w, count(*) OVER w FROM t WINDOW w AS (PARTITION BY hot ORDER BY id ROWS BETWEEN UNBOUNDED PRECEDING AND 1 PRECEDING)",
        "sum(k) OVER w FROM t WINDOW w AS (PARTITION BY hot ORDER BY id ROWS BETWEEN UNBOUNDED PRECEDING AND 2 FOLLOWING)",
        "max(big) OVER w FROM t WINDOW w AS (PARTITION BY hot ORDER BY x, id ROWS BETWEEN 4 PRECEDING AND 1 FOLLOWING)",
        "sum(big) OVER (PARTITION BY hot), count(s) OVER (PARTITION BY hot) FROM t",
        "sum(k) OVER (PARTITION BY few), rank() OVER (PARTITION BY few ORDER BY s) FROM t",
        "row_number() OVER w, lag(k) OVER w, sum(k) OVER w FROM t WINDOW w AS (ORDER BY big, id)"
      })
  void aHotPartitionIsSharedAmongSplits(String calls) {
    List<Stage> stages = run("SELECT id, " + calls);
    Stage pieces =
        stages.stream()
            .filter(s -> !Nodes.find(s.program().root(), Node.WindowPiece.class).isEmpty())
            .findFirst()
            .orElseThrow();
    long total = pieces.splits().stream().mapToLong(Split::costMicros).sum();
    assertThat(pieces.splits()).allMatch(split -> split.costMicros() < total / 5);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "dense_rank() OVER w, rank() OVER w FROM t WINDOW w AS (PARTITION BY hot ORDER BY k DESC)",
        "last_value(s IGNORE NULLS) OVER w, lag(k) OVER w FROM t WINDOW w AS (PARTITION BY hot ORDER BY x, id)",
        "lag(w IGNORE NULLS) OVER w, lead(x IGNORE NULLS) OVER w FROM t WINDOW w AS (PARTITION BY hot ORDER BY id)",
        "first_value(k IGNORE NULLS) OVER w FROM t WINDOW w AS (ORDER BY id ROWS BETWEEN 1 FOLLOWING AND 3 FOLLOWING)",
        "sum(big) OVER w FROM t WINDOW w AS (PARTITION BY hot ORDER BY k RANGE BETWEEN 20 PRECEDING AND 7 FOLLOWING)",
        "min(s) OVER w FROM t WINDOW w AS (PARTITION BY hot ORDER BY k DESC RANGE BETWEEN 3 FOLLOWING AND 32 FOLLOWING)",
        "count(*) OVER (w RANGE 64 PRECEDING), dense_rank() OVER w, lag(s) OVER w FROM t WINDOW w AS (PARTITION BY hot ORDER BY id)",
        "rank() OVER (PARTITION BY nullif(hot, 7) ORDER BY k) FROM t",
        "rank() OVER (PARTITION BY other ORDER BY k) FROM t JOIN (SELECT id, hot AS other FROM t) USING (id)",
        "rank() OVER (PARTITION BY hot ORDER BY k) FROM t JOIN (SELECT DISTINCT hot FROM t) USING (hot)",
        "rank() OVER (PARTITION BY hot ORDER BY n, id) FROM (SELECT hot, id, count(*) AS n FROM t GROUP BY hot, id)",
        "rank() OVER (PARTITION BY hot ORDER BY k), row_number() OVER (PARTITION BY hot ORDER BY id) FROM t"
      })
  void noSplitOfAnyWindowStageHasTheWholeHotPartition(String calls) {
    List<Stage> stages =
        run("SELECT id, " + calls).stream().filter(s -> s.label().contains("window")).toList();
    assertThat(stages).isNotEmpty();
    for (Stage stage : stages) {
      long total = stage.splits().stream().mapToLong(Split::costMicros).sum();
      assertThat(stage.splits().stream().map(Split::costMicros))
          .as(stage.label())
          .allMatch(cost -> cost < total / 4);
    }
  }

  @ParameterizedTest
  @MethodSource("dev.daybreak.reference.kernels.OrderedOperatorsTest#windows")
  void everyWindowIsRightWhetherOrNotItCanBeCut(String calls) {
    assertThat(run("SELECT id, " + calls + " FROM t")).hasSizeGreaterThan(1);
  }

  private static List<Stage> run(String sql) {
    List<Stage> stages = new ArrayList<>();
    Path output = dir.resolve("output" + outputs++ + ".parquet");
    Reference.run(
        sql + " ORDER BY id",
        Map.of("t", TableSpec.of(dir.resolve("t.parquet").toString())),
        output.toString(),
        ObjectStores.fromEnvironment(),
        Reference.Options.defaults()
            .withPool(8, 2, 256 << 20)
            .withSizing(new Sizing(256))
            .withOnStage(stages::add));
    assertThat(db.difference(sql, "FROM " + DuckDb.quote(output))).isEmpty();
    return stages;
  }
}
