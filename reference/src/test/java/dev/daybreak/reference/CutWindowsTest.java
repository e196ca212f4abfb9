package dev.daybreak.reference;

import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.plan.Node;
import dev.daybreak.plan.Nodes;
import dev.daybreak.plan.stage.Stage;
import dev.daybreak.planner.stage.Sizing;
import dev.daybreak.testkit.DuckDb;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Windows whose hot partitions are many, far-reaching, or hard to tell apart. */
class CutWindowsTest extends StagedQueries {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "sum(v) OVER (ORDER BY id ROWS 2049 PRECEDING)::BIGINT",
        "max(v) OVER (ORDER BY id ROWS BETWEEN 4500 PRECEDING AND 2500 FOLLOWING)",
        "lag(v, 5000) OVER (ORDER BY id)",
        "lead('v' || v, 4097) OVER (ORDER BY id DESC)",
        "nth_value(v, 3000) OVER (ORDER BY id)",
      })
  void aCallReachesMoreRowsThanABatchHas(String call) {
    table("long" + TABLES.size(), "SELECT i AS id, i * 7 % 1000 AS v FROM range(1500000) t(i)");
    String sql =
        "SELECT count(x) AS n, sum(length(x::VARCHAR) * (id %% 97))::BIGINT AS a, count(DISTINCT x::VARCHAR || id %% 1000) AS b FROM (SELECT id, %s AS x FROM long%d)"
            .formatted(call, TABLES.size() - 1);
    assertThat(run(sql, new Sizing(8192)))
        .flatMap(stage -> Nodes.find(stage.program().root(), Node.CutWindow.class))
        .isNotEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {260, 2100})
  void textsThatBeginAlikeAreGroupedAtMostOnce(int prefix) {
    String sql =
        "SELECT id, rank() OVER w AS a, count(*) OVER w AS b FROM facts WHERE id < 8000 WINDOW w AS (ORDER BY repeat('x', %d) || id)"
            .formatted(prefix);
    assertThat(run(sql, new Sizing(64))).hasSizeLessThan(15);
  }

  @ParameterizedTest
  @ValueSource(strings = {"id", "id // 100000"})
  void aThousandEvenPartitionsAreNotCut(String order) {
    table("even" + TABLES.size(), "SELECT i AS id FROM range(2000000) t(i)");
    String sql =
        "SELECT sum(n)::BIGINT AS n FROM (SELECT rank() OVER (PARTITION BY id %% 1000 ORDER BY %s) AS n FROM even%d)"
            .formatted(order, TABLES.size() - 1);
    List<Stage> stages = new ArrayList<>();
    Path output = write(sql, "parquet", new Sizing(4), 600, stages);
    assertThat(duck.difference(sql, "FROM " + DuckDb.quote(output))).isEmpty();
    assertThat(stages).hasSizeLessThan(10);
  }
}
