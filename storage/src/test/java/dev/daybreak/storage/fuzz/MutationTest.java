package dev.daybreak.storage.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A quick, seeded share of what the coverage-guided fuzzer does. */
class MutationTest {
  @Test
  void damagedFilesGiveRowsOrAClearError(@TempDir Path scratch) throws IOException {
    Random random = new Random(1);
    int refused = 0;
    for (byte[] seed : Seeds.make(scratch)) {
      assertThat(DecoderFuzzer.reads(seed)).isTrue();
      for (int trial = 0; trial < 60; trial++) {
        byte[] damaged = seed.clone();
        for (int changes = 1 + random.nextInt(3); changes > 0; changes--) {
          damaged[1 + random.nextInt(damaged.length - 1)] = (byte) random.nextInt();
        }
        refused += DecoderFuzzer.reads(damaged) ? 0 : 1;
      }
    }
    assertThat(refused).isGreaterThan(1000);
  }
}
