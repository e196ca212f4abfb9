package dev.daybreak.coordinator.results;

import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.api.JobState;
import dev.daybreak.api.Rows;
import dev.daybreak.api.SlotSeconds;
import dev.daybreak.api.Submission;
import dev.daybreak.coordinator.log.Batch;
import dev.daybreak.coordinator.log.Change;
import dev.daybreak.coordinator.log.Ending;
import dev.daybreak.coordinator.log.JobLog;
import dev.daybreak.storage.store.ObjectInfo;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ExpiryTest {
  private static final Instant NOW = Instant.parse("2030-01-01T00:00:00Z");

  private final JobLog log = new JobLog();
  private final Map<String, ObjectInfo> results = new HashMap<>();

  private void result(String id, String team, long bytes, Integer minutesAgo) {
    var job = new Submission("", Map.of(), Map.of(), id, false, team, null, null, null, List.of());
    log.apply(new Batch(1, List.of(Change.Submitted.of(id, job, null, Instant.EPOCH))));
    if (minutesAgo != null) {
      Instant at = NOW.minusSeconds(60L * minutesAgo);
      var ending = new Ending(JobState.SUCCEEDED, null, null, at, 0, 0, SlotSeconds.NONE, null);
      log.apply(new Batch(1, List.of(new Change.Ended(id, ending, true))));
    }
    results.put(id, new ObjectInfo(id, bytes, "", null));
  }

  @Test
  void oldAndForgottenResultsGoAndSoDoATeamsOldestBeyondItsRoom() {
    result("old", "a", 1, 61);
    result("recent", "a", 1, 59);
    result("committing", "a", 1, null);
    result("crowded out", "b", 1, 2);
    result("newest", "b", Rows.MAX_BYTES_OF_TEAM, 1);
    results.put("forgotten", new ObjectInfo("forgotten", 1, "", null));
    assertThat(Expiry.due(results, log, NOW))
        .extracting(ObjectInfo::url)
        .containsExactlyInAnyOrder("old", "crowded out", "forgotten");
  }
}
