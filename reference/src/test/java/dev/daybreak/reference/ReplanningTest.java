package dev.daybreak.reference;

import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.plan.Query;
import dev.daybreak.plan.stage.PoolShape;
import dev.daybreak.plan.stage.Remainder;
import dev.daybreak.plan.stage.StageSummary;
import dev.daybreak.plan.stage.Stager;
import dev.daybreak.plan.stage.Step;
import dev.daybreak.planner.AdaptiveStager;
import dev.daybreak.storage.store.ObjectStores;
import dev.daybreak.testkit.DuckDb;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A stage that ends far off its estimate has the rest of its query planned again. */
class ReplanningTest extends StagedQueries {
  /** Finds every stage far smaller than it expected. */
  private record Surprised(Stager stager) implements Stager {
    @Override
    public Remainder start(Query query) {
      return stager.start(query);
    }

    @Override
    public Step advance(
        Query query, Remainder rest, Map<Integer, StageSummary> complete, PoolShape pool) {
      Remainder mistaken =
          new Remainder(
              rest.node(),
              rest.inputs().stream().map(input -> input.withRows(1e12)).toList(),
              rest.costMicros(),
              rest.nextStage(),
              rest.nextId());
      return stager.advance(query, mistaken, complete, pool);
    }
  }

  /** Four rows tie on ts, and x and y order them in opposite ways. */
  @BeforeAll
  static void makeTies() {
    table("tied", "SELECT i // 4 AS ts, i % 4 AS x, 3 - i % 4 AS y FROM range(80000) t(i)");
  }

  @ParameterizedTest
  @ValueSource(strings = {"row_number()", "lag(y)"})
  void theSecondPassOfAWindowBreaksTiesOnEveryColumn(String call, @TempDir Path folder) {
    String sql =
        """
        SELECT sum(n * (y + ts)) AS numbered, sum(nearby) AS nearby
        FROM (SELECT y, ts, %s OVER (ORDER BY %s) AS n,
                     sum(x) OVER (ORDER BY ts RANGE 5 PRECEDING) AS nearby FROM tied)""";
    Path output = folder.resolve("output.parquet");
    Reference.run(
        sql.formatted(call, "ts"),
        TABLES,
        output.toString(),
        ObjectStores.fromEnvironment(),
        Reference.Options.defaults().withPool(8, 2, 256 << 20).withSizing(SMALL),
        new Surprised(new AdaptiveStager(SMALL)));
    assertThat(duck.difference(sql.formatted(call, "ts, x, y"), "FROM " + DuckDb.quote(output)))
        .isEmpty();
  }
}
