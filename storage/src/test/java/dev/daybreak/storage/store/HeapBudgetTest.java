package dev.daybreak.storage.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class HeapBudgetTest {
  private static final long POOL = 128_000;
  private static final long LEASE = 200_000;

  private final HeapBudget room = new HeapBudget(POOL, LEASE);

  /** Takes so much, and keeps it until it is let go. */
  private final class Holder {
    final CompletableFuture<Void> has = new CompletableFuture<>();
    final CompletableFuture<Void> mayEnd = new CompletableFuture<>();
    final Thread thread;

    Holder(String owner, long bytes) {
      Runnable work =
          () ->
              room.keeping(
                  owner,
                  () -> {
                    HeapBudget.current().take(bytes);
                    has.complete(null);
                    return mayEnd.join();
                  });
      thread = Thread.ofPlatform().daemon().start(work);
      while (thread.getState() != Thread.State.WAITING) {
        Thread.yield();
      }
    }
  }

  private boolean fits(String owner, long bytes) {
    return room.keeping(owner, () -> HeapBudget.current().tryTake(bytes));
  }

  @Test
  void anyNumberOfLeasesGrowAtOnceWithinTheBoundAndAllEnd() {
    var held = new AtomicLong();
    var most = new AtomicLong();
    IntStream.range(0, 200)
        .mapToObj(
            n ->
                CompletableFuture.runAsync(
                    () ->
                        room.keeping(
                            "team" + n % 7,
                            () -> {
                              for (int step = 0; step < n; step++) {
                                HeapBudget.current().take(1000);
                                most.accumulateAndGet(held.addAndGet(1000), Math::max);
                                Thread.yield();
                              }
                              return held.addAndGet(-1000L * n);
                            }),
                    Thread::startVirtualThread))
        .toList()
        .forEach(CompletableFuture::join);
    assertThat(most.get()).isLessThanOrEqualTo(POOL + LEASE);
  }

  @Test
  void slowLargeWorkLeavesRoomForOtherOwnersAndForSmallWork() {
    new Holder("red", LEASE).has.join();
    new Holder("red", POOL * 3 / 8).has.join();
    assertThat(fits("red", POOL / 8)).isFalse();
    new Holder("blue", POOL * 3 / 8).has.join();
    assertThat(fits("green", POOL / 8)).isFalse();
    assertThat(fits("red", POOL / 128)).isTrue();
  }

  @Test
  void aLocalListingCountsToo(@TempDir Path folder) throws IOException {
    Files.createFile(folder.resolve("a.csv"));
    try (var store = ObjectStores.fromEnvironment()) {
      assertThatThrownBy(
              () -> new HeapBudget(1, 1).keeping("red", () -> store.list(folder.toString(), 10)))
          .hasMessageContaining("need over");
    }
  }

  @Test
  void ownersTakeTurns() {
    var first = new Holder("red", LEASE);
    first.has.join();
    var second = new Holder("red", LEASE);
    var other = new Holder("blue", LEASE);
    first.mayEnd.complete(null);
    other.has.join();
    assertThat(second.has).isNotDone();
    other.mayEnd.complete(null);
    second.has.join();
  }

  @Test
  void whatIsGivenBackDoesNotCountTowardsTheLimit() {
    Runnable take = () -> HeapBudget.current().take(LEASE / 2 + 1);
    room.keeping(
        "red",
        () -> {
          room.briefly("red", () -> HeapBudget.current().tryTake(POOL / 4));
          take.run();
          HeapBudget.current().take(LEASE / 2 - 1);
          return assertThatThrownBy(take::run).hasMessageContaining("need over");
        });
  }
}
