package dev.daybreak.storage.table;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ExaminerTest {
  private static final int FILES = 500;
  private static final int ROOM_BYTES = 1 << 20;

  @Test
  void smallFilesAreReadAheadAgainAfterALargeOne() {
    int[] ahead = readsAhead(file -> file == 0 ? 4 * ROOM_BYTES : 100);

    assertThat(ahead[2]).isEqualTo(1);
    assertThat(ahead[50]).isEqualTo(Examiner.READS_IN_FLIGHT);
  }

  @Test
  void largeFilesAmongSmallOnesKeepWithinTheRoom() {
    int[] ahead = readsAhead(file -> file % 2 == 0 ? ROOM_BYTES / 4 : 100);

    assertThat(IntStream.of(ahead).skip(2).max()).hasValue(4);
  }

  /** For each file, how far the last read that had been started was ahead as it was used. */
  private static int[] readsAhead(IntUnaryOperator bytesOf) {
    int[] ahead = new int[FILES];
    int[] last = {0};
    new Examiner(_ -> new CompletableFuture<>(), ROOM_BYTES)
        .each(
            IntStream.range(0, FILES).toArray(),
            file -> {
              last[0] = file;
              return CompletableFuture.completedFuture(file);
            },
            bytesOf::applyAsInt,
            (_, file) -> ahead[file] = last[0] - file + 1);
    return ahead;
  }
}
