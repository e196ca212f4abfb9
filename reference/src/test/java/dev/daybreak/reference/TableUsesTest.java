package dev.daybreak.reference;

import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.plan.Query;
import dev.daybreak.plan.stage.PoolShape;
import dev.daybreak.plan.stage.Remainder;
import dev.daybreak.plan.stage.StageSummary;
import dev.daybreak.plan.stage.Stager;
import dev.daybreak.plan.stage.Step;
import dev.daybreak.plan.stage.TableUse;
import dev.daybreak.planner.AdaptiveStager;
import dev.daybreak.storage.store.ObjectStores;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Which scans ask for a shared exchange. */
class TableUsesTest extends StagedQueries {
  @ParameterizedTest
  @CsvSource({"region >= 0, 1", "region = 3, 0"})
  void aScanAsksOnlyIfItsJoinKeepsMuchOfIt(String filter, int keys) {
    List<TableUse> uses = new ArrayList<>();
    Stager real = new AdaptiveStager(SMALL);
    Stager watched =
        new Stager() {
          @Override
          public Remainder start(Query query) {
            Remainder first = real.start(query);
            uses.addAll(first.shared().uses());
            return first;
          }

          @Override
          public Step advance(
              Query query,
              Remainder remainder,
              Map<Integer, StageSummary> complete,
              PoolShape pool) {
            return real.advance(query, remainder, complete, pool);
          }
        };
    Reference.run(
        "SELECT count(seen) AS n FROM hours JOIN owners ON id = k WHERE " + filter,
        TABLES,
        dir.resolve(keys + ".csv").toString(),
        ObjectStores.fromEnvironment(),
        Reference.Options.defaults(),
        watched);

    assertThat(uses)
        .filteredOn(use -> use.columns().contains("seen"))
        .singleElement()
        .satisfies(use -> assertThat(use.keys()).hasSize(keys));
  }
}
