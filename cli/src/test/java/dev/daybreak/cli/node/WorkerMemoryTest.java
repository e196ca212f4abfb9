package dev.daybreak.cli.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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

  @ParameterizedTest
  @CsvSource({"256m, 140", "512m, 140", "999m, 140", "1g, 200", "4g, 200", "1t, 200"})
  void theSharesLeaveTheJvmWhatItTakes(String size, long jvmMebibytes) {
    WorkerMemory memory = new WorkerMemory(Size.parse(size));
    long shares = memory.heapBytes() + memory.blockBytes() + memory.zstdBytes();

    assertThat(shares + (jvmMebibytes << 20)).isLessThan(memory.total().bytes());
    assertThat(memory.affordsPreTouch()).isEqualTo(jvmMebibytes == 200);
  }

  @Test
  void everyWorkerHasRoomForAUsualZstdWindowAndOneOfTwoGigabytesForALongOne() {
    assertThat(new WorkerMemory(Size.parse("256m")).zstdBytes()).isGreaterThan(9 << 20);
    assertThat(new WorkerMemory(Size.parse("2g")).zstdBytes()).isGreaterThan(129 << 20);
  }
}
