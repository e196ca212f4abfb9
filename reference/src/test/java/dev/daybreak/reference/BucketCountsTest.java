package dev.daybreak.reference;

import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.plan.stage.PoolShape;
import dev.daybreak.planner.stage.BucketCounts;
import dev.daybreak.planner.stage.Sizing;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BucketCountsTest {
  /** Each worker of two slots has 8 million rows. */
  @ParameterizedTest
  @CsvSource({
    "4, 600, 128",
    "30, 600, 1024",
    "220, 600, 4096",
    "600, 600, 8192",
    "600, 100, 16384"
  })
  void bucketsGrowWithThePoolAsFarAsASlotsMemoryAllows(int workers, long slotMib, int buckets) {
    var pool = new PoolShape(workers, 2 * workers, slotMib << 20);
    assertThat(BucketCounts.of(8e6 * workers, pool, Sizing.DEFAULT)).isEqualTo(buckets);
  }
}
