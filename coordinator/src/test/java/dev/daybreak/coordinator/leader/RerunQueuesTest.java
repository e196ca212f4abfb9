package dev.daybreak.coordinator.leader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.api.JobState;
import dev.daybreak.api.SlotSeconds;
import dev.daybreak.coordinator.log.Batch;
import dev.daybreak.coordinator.log.Change;
import dev.daybreak.coordinator.log.Ending;
import dev.daybreak.coordinator.log.JobLog;
import dev.daybreak.plan.ErrorCode;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class RerunQueuesTest {
  private final JobLog log = new JobLog();
  private final List<String> woken = new ArrayList<>();
  private final RerunQueues queues = new RerunQueues(log, woken::add);

  private RerunQueues.Place loser(String script) {
    String job = script + "-1";
    log.apply(
        new Batch(
            1,
            List.of(
                Change.Submitted.of(job, World.job("iceberg:/lake/dim"), null, Instant.EPOCH),
                new Change.Ended(
                    job,
                    new Ending(
                        JobState.FAILED,
                        ErrorCode.WRITE_CONFLICT,
                        "Lost.",
                        Instant.EPOCH,
                        0,
                        0,
                        SlotSeconds.NONE,
                        null)))));
    RerunQueues.Place place = queues.placeFor(script);
    place.excuses(0, log.get(job));
    return place;
  }

  @Test
  void aScriptWhoseBindingHasGonePastItsStatementLeavesTheQueue() {
    RerunQueues.Place first = loser("a");
    RerunQueues.Place second = loser("b");
    assertThat(first.givesWay(0, List.of())).isFalse();
    assertThat(second.awaited(0)).isEqualTo("a");

    assertThat(first.givesWay(1, List.of())).isFalse();
    assertThat(woken).containsExactly("b");
    assertThat(second.awaited(0)).isNull();
  }
}
