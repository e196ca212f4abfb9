package dev.daybreak.cli.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class WorkerMemoryTest {
  private static final long MACHINE_BYTES = 10L << 30;

  @Test
  void workersTakeNoMoreThanTheirMachineCanGive() {
    assertThat(WorkerMemory.fit(Size.parse("4g"), 2, MACHINE_BYTES)).hasToString("4g");
    assertThat(WorkerMemory.fit(Size.parse("4g"), 3, MACHINE_BYTES)).hasToString("3g");
    assertThat(WorkerMemory.fit(Size.parse("28g"), 1, MACHINE_BYTES)).hasToString("9g");
  }

  @Test
  void workersThatCannotFitAreRefused() {
    assertThatThrownBy(() -> WorkerMemory.fit(Size.parse("256m"), 40, MACHINE_BYTES))
        .hasMessageContaining("would get 230m");
  }
}
