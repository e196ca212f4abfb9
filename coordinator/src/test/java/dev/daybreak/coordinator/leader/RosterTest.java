package dev.daybreak.coordinator.leader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.coordinator.log.Entry;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class RosterTest {
  @Test
  void aWorkersTimeToReturnCountsFromWhenTheLeaderBeginsToListen() {
    var roster = new Roster(List.of(new Entry.Worker("w", "host:1", null, 1, null, false)));
    List<String> lost = new ArrayList<>();
    for (int second : List.of(60, 69)) {
      roster.update(List.of(), at(second), lost::add);
    }
    assertThat(lost).isEmpty();
    roster.update(List.of(), at(71), lost::add);
    assertThat(lost).containsExactly("w");
  }

  private static Moment at(int second) {
    return new Moment(second * 1_000_000L, Instant.ofEpochSecond(second));
  }
}
