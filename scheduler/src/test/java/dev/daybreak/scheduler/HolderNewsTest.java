package dev.daybreak.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.plan.stage.Slice;
import dev.daybreak.plan.stage.Stage;
import dev.daybreak.protocol.ToWorker;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class HolderNewsTest {
  private static final int WORKERS = 36;

  private final Rig rig = new Rig(WORKERS, 1);
  private final Stage scan = Rig.scan(0, WORKERS);

  @Test
  void aTaskThatReadsEverySplitIsToldOfEveryHolder() {
    assertThat(mostNamedToOneWorker(Rig.shuffle(1, WORKERS, scan))).isEqualTo(WORKERS);
  }

  @Test
  void oneThatReadsAFewIsToldOfOnlyTheirs() {
    Stage sixths =
        Rig.stage(
            1,
            WORKERS,
            i -> List.of(new Slice(0, 0, i % 6, i % 6 + 1, i / 6 * 6, i / 6 * 6 + 6, false, 1)));
    assertThat(mostNamedToOneWorker(sixths)).isBetween(5, 6);
  }

  private int mostNamedToOneWorker(Stage reader) {
    rig.submit("job", scan);
    rig.finishAll();
    rig.tell(Rig.stages("job", reader));
    return IntStream.range(0, WORKERS)
        .map(
            i ->
                rig.sent("w" + i, ToWorker.Holders.class).stream()
                    .mapToInt(news -> news.holders().size())
                    .sum())
        .max()
        .orElseThrow();
  }
}
