package dev.daybreak.bench;

import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.api.Submission;
import dev.daybreak.api.TableDefinition;
import dev.daybreak.coordinator.submit.PathGuard;
import dev.daybreak.coordinator.submit.PlanningBudget;
import dev.daybreak.coordinator.submit.SqlPlanning;
import dev.daybreak.plan.Query;
import dev.daybreak.plan.table.IcebergUrl;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReplannedStraysTest {
  @Test
  void aTableThatWasReadAsTwoKeepsAllItsFilesThroughAnUpgrade(@TempDir Path scratch)
      throws Exception {
    try (var rig = new ScriptRig(ScriptRig.Kind.WAREHOUSE, scratch)) {
      rig.run(
          "CREATE TABLE lake.s AS SELECT id % 5000 AS k, count(*) AS n FROM range(9000) GROUP BY 1; INSERT INTO lake.s VALUES (1, 1)");
      var planning =
          new SqlPlanning(
              rig.stores,
              rig.resourcesOver(rig.stores).catalog(),
              new PathGuard(List.of("/"), List.of()),
              PlanningBudget.unlogged());
      var job =
          new Submission(
              "SELECT sum(n) FROM s",
              Map.of("s", TableDefinition.of(IcebergUrl.inCatalog("lake.s"))),
              Map.of(),
              scratch + "/out.csv",
              false,
              "a",
              null,
              null,
              null,
              List.of());
      Query earlier = planning.compile(job, Instant.EPOCH, null);
      assertThat(earlier.tables()).hasSize(2);
      rig.run("INSERT INTO lake.s VALUES (2, 2)");

      assertThat(planning.compile(job, Instant.EPOCH, null, earlier)).isEqualTo(earlier);
    }
  }
}
