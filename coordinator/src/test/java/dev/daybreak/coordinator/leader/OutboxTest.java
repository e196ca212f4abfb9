package dev.daybreak.coordinator.leader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.api.Api;
import dev.daybreak.api.JobProfile;
import dev.daybreak.api.JobState;
import dev.daybreak.api.SlotSeconds;
import dev.daybreak.api.Submission;
import dev.daybreak.api.TableDefinition;
import dev.daybreak.coordinator.log.Blob;
import dev.daybreak.coordinator.log.Change;
import dev.daybreak.coordinator.log.Ending;
import dev.daybreak.coordinator.log.Stored;
import dev.daybreak.plan.table.TextOptions;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OutboxTest {
  private static final int RATIS_ENTRY_LIMIT = 4 << 20;

  @Test
  void aSubmissionIsJudgedByALogThatHasEveryEarlierEnd() {
    var ending =
        new Ending(
            JobState.SUCCEEDED,
            null,
            null,
            Instant.EPOCH,
            0,
            0,
            SlotSeconds.NONE,
            Blob.of(JobProfile.EMPTY));
    Change ended = new Change.Ended("first", ending);
    Change submitted =
        Change.Submitted.of("next", Submission.of("", Map.of(), "/o.csv"), null, Instant.EPOCH);
    var outbox = new Outbox(1);
    for (Change change : List.of(ended, new Change.Barrier(), submitted)) {
      outbox.add(new Outbox.Proposal(List.of(change), null));
    }
    assertThat(outbox.next(_ -> null).changes()).contains(ended).doesNotContain(submitted);
    outbox.committed();
    assertThat(outbox.next(_ -> null).changes()).containsExactly(submitted);
  }

  @ParameterizedTest
  @ValueSource(strings = {"sql", "column", "parameter", "upstream", "option"})
  void aBatchFitsARaftEntryWhereverItsBulkLies(String place) {
    var outbox = new Outbox(1);
    var random = new Random(1);
    for (int i = 0; i < 16; i++) {
      byte[] noise = new byte[400_000];
      random.nextBytes(noise);
      Map<String, String> text = Map.of(place, HexFormat.of().formatHex(noise));
      String json = "{\"null_text\": [\"%s\"]}".formatted(text.getOrDefault("option", ""));
      TextOptions options = Api.JSON.readValue(json, TextOptions.class);
      var table =
          new TableDefinition(
              "/t", null, Map.of(text.getOrDefault("column", "k"), "INT"), Map.of(), options);
      var job =
          new Submission(
              text.getOrDefault("sql", ""),
              Map.of("t", table),
              Map.of(text.getOrDefault("parameter", "p"), ""),
              "/o.csv",
              false,
              "a",
              null,
              null,
              null,
              List.of(text.getOrDefault("upstream", "j")));
      var submitted = Change.Submitted.of("j" + i, job, null, Instant.EPOCH);
      outbox.add(new Outbox.Proposal(List.of(submitted), null));
    }
    assertThat(Stored.encode(outbox.next(_ -> null)).length).isLessThan(RATIS_ENTRY_LIMIT);
  }
}
