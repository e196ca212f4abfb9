package dev.daybreak.scheduler;

import static dev.daybreak.scheduler.core.Micros.MILLI;
import static dev.daybreak.scheduler.core.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.plan.stage.Program;
import dev.daybreak.plan.stage.Split;
import dev.daybreak.plan.stage.Stage;
import dev.daybreak.plan.table.TableSchema;
import dev.daybreak.plan.table.TextSchema;
import dev.daybreak.scheduler.Rig.Held;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;

class SharedScansTest {
  private static final int WORKERS = 4;
  private static final int LANE_SPLITS = 4;
  private static final int JOBS = 12;

  /** So many that each one's crew is a single worker. */
  private static final int CROWD = 64;

  @Test
  void jobsThatScanOneTableSendMostPiecesToTheSameWorkers() {
    assertThat(shareInOwnLanes(_ -> "s3://one")).isGreaterThan(0.85);
    assertThat(shareInOwnLanes(job -> "s3://own" + job)).isLessThan(0.6);
  }

  @Test
  void anIdleWorkerTakesTheLaneOfOneThatIsStuck() {
    Rig rig = submitAll(JOBS, _ -> "s3://one");
    rig.finishWhile(task -> !task.worker().equals("w0"));

    assertThat(rig.finished).hasSize(JOBS * WORKERS * LANE_SPLITS - rig.on("w0").size());
  }

  @Test
  void aBusyPoolDoesNotWaitLongForAnOwnerThatIsStuck() {
    Rig rig = submitAll(JOBS, _ -> "s3://one");
    rig.submit("endless", Rig.scan(0, 100_000));
    rig.on("w0").forEach(rig::begin);
    for (long end = rig.now + 30 * SECOND; rig.now < end; rig.pass(100 * MILLI)) {
      List.copyOf(rig.tasks).stream().filter(t -> !t.worker().equals("w0")).forEach(rig::finish);
    }

    assertThat(rig.finished)
        .filteredOn(task -> !task.job().equals("endless"))
        .hasSizeGreaterThanOrEqualTo(JOBS * WORKERS * LANE_SPLITS - rig.on("w0").size());
  }

  private static double shareInOwnLanes(IntFunction<String> tableOfJob) {
    Rig rig = submitAll(CROWD, tableOfJob);
    rig.finishAll();
    assertThat(rig.finished).hasSize(CROWD * WORKERS * LANE_SPLITS);
    return rig.finished.stream().filter(SharedScansTest::isInOwnLane).count()
        / (double) rig.finished.size();
  }

  private static boolean isInOwnLane(Held task) {
    return task.worker().equals("w" + task.range().start() / LANE_SPLITS);
  }

  private static Rig submitAll(int jobs, IntFunction<String> tableOfJob) {
    Rig rig = new Rig(WORKERS, 1);
    for (int job = 0; job < jobs; job++) {
      rig.submit("job" + job, scanOf(tableOfJob.apply(job)));
    }
    return rig;
  }

  private static Stage scanOf(String url) {
    Program plain = Rig.scan(0, 1).program();
    var table =
        new TableSchema(
            List.of(),
            0,
            url,
            null,
            TableSchema.Origin.DECLARED,
            Map.of(),
            List.of(),
            List.of(),
            Map.of(),
            Map.of(),
            TextSchema.PLAIN,
            null);
    var split = new Split(List.of(), List.of(), 1, 100 * MILLI, null);
    Program program = new Program(plain.root(), plain.sink(), Map.of("t", table));
    return new Stage(0, "", program, Collections.nCopies(WORKERS * LANE_SPLITS, split), 1, 0);
  }
}
