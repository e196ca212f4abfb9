package dev.daybreak.reference;

import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.plan.stage.Slice;
import dev.daybreak.plan.stage.Stage;
import dev.daybreak.planner.stage.Sizing;
import dev.daybreak.testkit.DuckDb;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;

/** What every worker copies lies in few runs, however many splits made it. */
class BroadcastsTest extends StagedQueries {
  static final List<String> QUERIES =
      List.of(
          "SELECT count(*) AS n, max(v) AS v FROM hours LEFT JOIN (FROM facts WHERE v = 77) USING (id)",
          "SELECT max(seen) AS seen, max(tag) AS tag FROM hours JOIN facts USING (id) WHERE v = 77");

  @ParameterizedTest
  @FieldSource("QUERIES")
  void aSideOfManyRunsIsCollectedOnceOnALargePool(String sql) {
    assertThat(runsOfEachCopy(sql, 200)).singleElement().matches(runs -> runs <= 8);
  }

  @ParameterizedTest
  @FieldSource("QUERIES")
  void aSmallPoolTakesNoStageForThat(String sql) {
    assertThat(runsOfEachCopy(sql, 16)).singleElement().matches(runs -> runs > 32);
  }

  private static List<Integer> runsOfEachCopy(String sql, int workers) {
    List<Stage> stages = new ArrayList<>();
    Path output = write(sql, "parquet", new Sizing(32), workers, stages);
    assertThat(duck.difference(sql, "FROM " + DuckDb.quote(output))).isEmpty();
    return stages.stream()
        .flatMap(stage -> stage.splits().getFirst().slices().stream())
        .filter(Slice::whole)
        .map(Slice::stage)
        .distinct()
        .map(stage -> stages.get(stage).splits().size())
        .toList();
  }
}
