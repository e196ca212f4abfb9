package dev.daybreak.bench;

import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.api.JobState;
import dev.daybreak.api.JobStatus;
import dev.daybreak.api.NodeStatus.Role;
import dev.daybreak.api.Submission;
import dev.daybreak.bench.cluster.EmbeddedCatalog;
import dev.daybreak.bench.cluster.RealCluster;
import dev.daybreak.plan.table.TableWrite;
import dev.daybreak.plan.table.TableWrite.Mode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableOperations;
import org.apache.iceberg.catalog.TableIdentifier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** An image brings the very same files back. So does moving them aside while a copy runs. */
@Timeout(value = 5, unit = TimeUnit.MINUTES)
class RestoredImagesTest {
  @TempDir Path folder;

  @Test
  void rowsThatHaveBeenRewrittenAreNotAddedAgain() throws Exception {
    Path pool = folder.resolve("cluster");
    Path image = folder.resolve("image");
    Path answer = folder.resolve("answer.csv");
    String warehouse = folder.toRealPath().resolve("warehouse").toString();
    try (var catalog = new EmbeddedCatalog(warehouse, "lake", 0);
        var cluster = new RealCluster(pool, Map.of())) {
      cluster.up(
          "--coordinators", 1, "--workers", 1, "--memory", "512m", "--catalog", catalog.uri());
      succeed(cluster, writing("SELECT 1 AS n", Mode.APPEND));
      cluster.kill(cluster.nodes(Role.WORKER).getFirst());
      JobStatus job = cluster.client().submit(writing("SELECT 2 AS n", Mode.APPEND));
      cluster.kill(cluster.leader());
      Files.move(pool, image);
      var copy = new ProcessBuilder("cp", "-a", image.toString(), pool.toString());
      assertThat(copy.start().waitFor()).isZero();

      cluster.up();
      assertThat(Waiting.forEnd(cluster.client(), job).state()).isEqualTo(JobState.SUCCEEDED);
      TableOperations table =
          ((BaseTable) catalog.tables().loadTable(TableIdentifier.of("lake", "t"))).operations();
      long own = table.current().currentSnapshot().snapshotId();
      succeed(cluster, writing("FROM lake.t", Mode.OVERWRITE));
      TableMetadata base = table.refresh();
      table.commit(base, TableMetadata.buildFrom(base).removeSnapshots(List.of(own)).build());
      cluster.kill(cluster.nodes(Role.WORKER).getFirst());
      cluster.kill(cluster.leader());
      RealCluster.delete(pool);
      Files.move(image, pool);
      cluster.up();
      assertThat(Waiting.forEnd(cluster.client(), job).errorCode()).isEqualTo("OUTCOME_UNKNOWN");
      succeed(cluster, Submission.of("FROM lake.t ORDER BY n", Map.of(), answer.toString()));
    }

    String rows = String.join(",", Files.readAllLines(answer));
    assertThat(rows).isEqualTo("n,1,2");
  }

  private static Submission writing(String sql, Mode mode) {
    return Submission.of(sql, Map.of(), "lake.t").writing(new TableWrite(mode, List.of()));
  }

  private static void succeed(RealCluster cluster, Submission job) {
    JobStatus end = Waiting.finish(cluster.client(), job);
    assertThat(end.state()).as(end.reason()).isEqualTo(JobState.SUCCEEDED);
  }
}
