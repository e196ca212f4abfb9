package dev.daybreak.reference;

import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.plan.Query;
import dev.daybreak.plan.stage.PoolShape;
import dev.daybreak.plan.stage.Remainder;
import dev.daybreak.plan.stage.StageSummary;
import dev.daybreak.plan.stage.Stager;
import dev.daybreak.plan.stage.Step;
import dev.daybreak.planner.AdaptiveStager;
import dev.daybreak.planner.stage.Sizing;
import dev.daybreak.storage.store.ObjectStores;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class WideStageSplitsTest extends StagedQueries {
  /** With one split for each slot and a few left over, those few would double the stage's time. */
  @Test
  void anInputOnManyDisksStillGivesEachSlotSeveralSplits() {
    var large = new PoolShape(220, 440, 512 << 20);
    var sizing = new Sizing(8);
    Stager real = new AdaptiveStager(sizing);
    List<Integer> splits = new ArrayList<>();
    Stager asIfEachHolderHad635Mb =
        new Stager() {
          @Override
          public Remainder start(Query query) {
            return real.start(query);
          }

          @Override
          public Step advance(
              Query query, Remainder rest, Map<Integer, StageSummary> complete, PoolShape pool) {
            if (rest.nextStage() == 1) {
              long[] rows = complete.get(0).bucketRows();
              long[] bytes = new long[rows.length];
              int holders = Math.min(large.workers(), rest.inputs().getFirst().splits());
              Arrays.fill(bytes, 635_000_000L * holders / rows.length);
              Step step = real.advance(query, rest, Map.of(0, StageSummary.of(rows, bytes)), large);
              splits.add(step.stages().getFirst().splits().size());
            }
            return real.advance(query, rest, complete, rest.nextStage() == 0 ? large : pool);
          }
        };
    Reference.run(
        "SELECT max(n) AS most FROM (SELECT count(*) AS n FROM facts GROUP BY id)",
        TABLES,
        dir.resolve("wide.csv").toString(),
        ObjectStores.fromEnvironment(),
        Reference.Options.defaults().withSizing(sizing),
        asIfEachHolderHad635Mb);

    assertThat(splits.getFirst()).isBetween(3 * large.slots(), 6 * large.slots());
  }
}
