package dev.daybreak.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WarmUpTest {
  @Test
  void reachesTheSchedulerAndLeavesNoFile(@TempDir Path folder) {
    assertThat(new WarmUp(folder).run()).isPositive();
    assertThat(folder).isEmptyDirectory();
  }
}
