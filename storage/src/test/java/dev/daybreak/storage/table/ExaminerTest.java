package dev.daybreak.storage.table;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.function.IntUnaryOperator;
import java.util.function.ToIntFunction;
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

  @Test
  void largeFilesAreNotHeldWhileAnEarlierOneIsLate() throws InterruptedException {
    var late = new CompletableFuture<Integer>();
    var second = new CompletableFuture<Integer>();
    var seen = new CountDownLatch(1);
    var started = new CountDownLatch(Examiner.READS_IN_FLIGHT);
    List<Integer> used = new ArrayList<>();
    IntFunction<CompletableFuture<Integer>> read =
        file -> {
          started.countDown();
          return file == 0 ? late : file == 1 ? second : CompletableFuture.completedFuture(file);
        };
    ToIntFunction<Integer> bytesOf =
        file -> {
          if (file == 1) {
            seen.countDown();
          }
          return file == 1 ? ROOM_BYTES : 100;
        };
    var examiner = new Examiner(_ -> new CompletableFuture<>(), ROOM_BYTES);
    int[] files = IntStream.range(0, FILES).toArray();
    Thread pin =
        Thread.startVirtualThread(
            () -> examiner.each(files, read, bytesOf, (found, _) -> used.add(found)));
    started.await();

    second.complete(1);
    boolean counted = seen.await(30, TimeUnit.SECONDS);
    late.complete(0);
    pin.join();

    assertThat(counted).as("counted before the first file came").isTrue();
    assertThat(used).isEqualTo(IntStream.of(files).boxed().toList());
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
