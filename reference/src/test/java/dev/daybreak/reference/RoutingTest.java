package dev.daybreak.reference;

import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.plan.stage.Sink;
import dev.daybreak.plan.stage.Stage;
import dev.daybreak.plan.table.TableWrite;
import dev.daybreak.storage.store.ObjectStores;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class RoutingTest extends StagedQueries {
  @Test
  void aJobThatMeetsNoTablesLayoutIsRoutedReversiblyThroughout() {
    String sql =
        """
        WITH t AS (SELECT v, count(*) AS n FROM facts GROUP BY v)
        SELECT region, sum(a.n * b.n)::BIGINT AS n
        FROM t a JOIN t b ON a.v = b.v + 1 JOIN owners ON owners.k = b.v GROUP BY region""";
    assertThat(run(sql).stream().map(stage -> stage.program().sink()))
        .filteredOn(Sink.Hash.class::isInstance)
        .hasSizeGreaterThan(1)
        .allMatch(sink -> ((Sink.Hash) sink).reversible());
  }

  @Test
  void noStageIsBesideASharedExchange() {
    String sql =
        "SELECT v, max(name) AS name FROM facts JOIN owners ON owners.k = facts.id GROUP BY v";
    assertThat(
            runRecorded(sql, SMALL, 8, true).stages().stream().map(stage -> stage.program().sink()))
        .filteredOn(Sink.Hash.class::isInstance)
        .hasSizeGreaterThan(2)
        .noneMatch(sink -> ((Sink.Hash) sink).reversible());
  }

  @Test
  void norIfGroupsByANumberMayStayInPlaceForATable() {
    List<Stage> stages = new ArrayList<>();
    Reference.run(
        "SELECT v, count(*) AS n FROM facts GROUP BY v",
        TABLES,
        "iceberg:" + dir.resolve("counts"),
        new TableWrite(TableWrite.Mode.CREATE, List.of()),
        ObjectStores.fromEnvironment(),
        Warehouse.PLAIN.withPool(8, 2, 256 << 20).withSizing(SMALL).withOnStage(stages::add));

    assertThat(stages.stream().map(stage -> stage.program().sink()))
        .filteredOn(Sink.Hash.class::isInstance)
        .isNotEmpty()
        .noneMatch(sink -> ((Sink.Hash) sink).reversible());
  }
}
