package dev.daybreak.scheduler;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.scheduler.Rig.Held;
import org.junit.jupiter.api.Test;

class CrewSizesTest {
  private static final int WORKERS = 8;
  private static final int JOBS = 8;
  private static final int SPLITS = 256;

  @Test
  void aFewLargeJobsDoNotEachLeaveTheirRunsBehindOneLink() {
    Rig rig = new Rig(WORKERS, 1);
    for (int job = 0; job < JOBS; job++) {
      rig.submit("job" + job, Rig.scan(0, SPLITS));
    }
    rig.finishAll();

    assertThat(rig.finished).hasSize(JOBS * SPLITS);
    assertThat(
            rig.finished.stream()
                .collect(groupingBy((Held task) -> task.job() + task.worker(), counting()))
                .values())
        .allMatch(splits -> splits <= 2 * SPLITS / WORKERS);
  }
}
