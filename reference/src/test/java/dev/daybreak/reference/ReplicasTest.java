package dev.daybreak.reference;

import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.planner.AdaptiveStager;
import dev.daybreak.planner.stage.Sizing;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReplicasTest extends StagedQueries {

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 43})
  void readersOfASmallSharedTableTakeItsReplicasInTurn(int earlierReaders) {
    table("boxes" + earlierReaders, "SELECT i AS id, i % 97 AS kg FROM range(4500) t(i)");
    String sql = "SELECT id, max(kg) AS kg FROM boxes%d GROUP BY id".formatted(earlierReaders);
    var sizing = new Sizing(32);
    var stager = new SharingStager(new AdaptiveStager(sizing), earlierReaders, 0);

    var replica = runRecorded(sql, sizing, 40, stager).labelled("gather").getFirst().replica();

    assertThat(replica.count()).isGreaterThan(1);
    assertThat(replica.number()).isEqualTo(earlierReaders % replica.count());
  }

  @Test
  void aTableWithFewReadersIsGatheredOnce() {
    table("crates", "SELECT i AS id, i % 97 AS kg FROM range(4500) t(i)");
    String sql = "SELECT id, max(kg) AS kg FROM crates GROUP BY id";
    var sizing = new Sizing(32);
    var few = new SharingStager(new AdaptiveStager(sizing), 1, 5);
    var more = new SharingStager(new AdaptiveStager(sizing), 1, 13);

    assertThat(runRecorded(sql, sizing, 40, few).labelled("gather").getFirst().replica()).isNull();
    assertThat(runRecorded(sql, sizing, 40, more).labelled("gather").getFirst().replica().count())
        .isEqualTo(2);
  }
}
