package dev.daybreak.coordinator.leader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.api.Rates;
import dev.daybreak.coordinator.log.Change;
import dev.daybreak.coordinator.log.Footprint;
import dev.daybreak.coordinator.log.JobLog;
import dev.daybreak.coordinator.log.Ledger;
import dev.daybreak.scheduler.Command;
import dev.daybreak.scheduler.Tuning;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RecorderTest {
  @Test
  void theLossOfManyWorkersIsLoggedWholeInPiecesThatEachFitABatch() {
    var now = new Moment(0, Instant.EPOCH);
    var log = new JobLog();
    var pool = new Pool("leader", 1, Tuning.DEFAULT, Rates.UNKNOWN, log, now);
    pool.step(now);
    List<Command.Notice.Cost> costs =
        IntStream.range(0, 100)
            .mapToObj(i -> new Command.Notice.Cost("job".repeat(40) + i, 1, 1))
            .toList();
    for (int i = 0; i < Ledger.MAX_EVENTS; i++) {
      pool.record(new Command.Notice(Command.Notice.Kind.LOST, "w" + i, "went", costs), log, now);
    }

    List<Change> changes =
        new Recorder(log, pool, Map.of(), new Forecasts(log, Map.of(), pool), now).due(now);

    assertThat(Footprint.of(changes)).isGreaterThan(Outbox.BATCH_BYTES);
    assertThat(changes.stream().map(Footprint::of)).allMatch(bytes -> bytes <= Outbox.BATCH_BYTES);
    assertThat(
            changes.stream()
                .mapToInt(
                    change -> change instanceof Change.Entered piece ? piece.entries().size() : 0)
                .sum())
        .isEqualTo(Ledger.MAX_EVENTS);
  }
}
