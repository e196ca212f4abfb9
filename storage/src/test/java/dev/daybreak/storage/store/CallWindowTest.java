package dev.daybreak.storage.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.daybreak.engine.memory.Billing;
import dev.daybreak.plan.Use;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import software.amazon.awssdk.services.s3.model.S3Exception;

class CallWindowTest {
  private static final long QUICK = 1;
  private static final long SLOW = Duration.ofSeconds(3).toNanos();

  private final CallWindow window = new CallWindow(16, Duration.ofSeconds(5));

  @Test
  void growsToItsLimitWhileFullAndQuickThenHalvesOnEachSlowRead() throws IOException {
    widen();
    assertThat(window.size()).isEqualTo(16);
    for (int expected : new int[] {8, 4, 2, 1, 1}) {
      window.leave(window.enter(), SLOW);
      assertThat(window.size()).isEqualTo(expected);
    }
    widen();
    assertThat(window.size()).isEqualTo(16);
  }

  @Test
  void doesNotGrowWhileItIsNotUsed() throws IOException {
    for (int read = 0; read < 100; read++) {
      window.leave(window.enter(), QUICK);
    }
    assertThat(window.size()).isEqualTo(CallWindow.FIRST);
  }

  @Test
  void aFailedReadNarrowsItAndGivesItsPlaceBack() throws IOException {
    S3Calls.Attempt<String> failing =
        () -> {
          throw new IOException("timed out");
        };
    assertThatThrownBy(() -> window.run(1, failing)).hasMessage("timed out");
    assertThat(window.size()).isEqualTo(CallWindow.LEAST);
    assertThat(window.run(1, () -> "read")).isEqualTo("read");
  }

  @Test
  void oneSlowServerInFourLeavesItWide() throws IOException {
    widen();
    for (int round = 0; round < 20; round++) {
      List<Long> calls = enter(window.size());
      long first = calls.getFirst();
      calls.stream().filter(c -> (c - first) % 4 != 1).forEach(c -> window.leave(c, QUICK));
      calls.stream().filter(c -> (c - first) % 4 == 1).forEach(c -> window.leave(c, SLOW));
    }
    assertThat(window.size()).isGreaterThanOrEqualTo(8);
  }

  @Test
  void aStoreThatIsSlowUnderAnyLoadIsUsedWidelyAndOneThatQueuesIsNot() throws IOException {
    for (boolean queues : List.of(false, true)) {
      for (int round = 0; round < 20; round++) {
        List<Long> calls = enter(window.size());
        calls.forEach(
            call -> window.leave(call, window.queued(queues ? calls.size() * SLOW : SLOW)));
      }
      assertThat(window.size()).isBetween(queues ? 1 : 16, queues ? 4 : 16);
    }
  }

  @Test
  void promptRefusalsLeaveItAsItIs() throws IOException {
    widen();
    S3Calls.Attempt<String> refused =
        () -> {
          throw S3Exception.builder().statusCode(503).build();
        };
    for (int read = 0; read < 8; read++) {
      assertThatThrownBy(() -> window.run(1, refused)).isInstanceOf(S3Exception.class);
    }
    assertThat(window.size()).isEqualTo(16);
  }

  @Test
  @Timeout(60)
  void aPinHasOnePlaceThoughAnothersSlowReadsFillTheWindow() throws Exception {
    var patient = new CallWindow(16, Duration.ofDays(1));
    for (int read = 0; read < CallWindow.FIRST; read++) {
      patient.enter();
    }
    var other = new FutureTask<>(() -> patient.run(1, () -> "read"));
    Thread.startVirtualThread(other);
    assertThat(other.get()).isEqualTo("read");
  }

  @Test
  @Timeout(120)
  void aStageIsNotHeldUpByAnothersSlowReads() throws Exception {
    var slowReads = new AtomicInteger();
    var othersDone = new AtomicBoolean();
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (int read = 0; read < 200; read++) {
        threads.execute(
            () ->
                readAs(
                    "slow",
                    () -> {
                      // It is not quick, and never becomes overdue.
                      LockSupport.parkNanos(othersDone.get() ? 0 : 1_500_000_000);
                      return slowReads.incrementAndGet();
                    }));
      }
      while (slowReads.get() == 0) {
        Thread.sleep(10);
      }
      for (int read = 0; read < 100; read++) {
        readAs("other", () -> 0);
      }
      assertThat(slowReads).hasValueLessThan(100);
      othersDone.set(true);
    }
  }

  @Test
  void aCallIsChargedWithItsTimeAtTheStore() {
    List<Use> charged = new ArrayList<>();
    Billing.run(
        charged::add,
        () ->
            readAs(
                "stage",
                () -> {
                  for (long start = System.nanoTime(); Billing.microsSince(start) < 2000; ) {
                    Thread.onSpinWait();
                  }
                  return 0;
                }));
    assertThat(charged.getFirst().storeCalls()).isOne();
    assertThat(charged.getFirst().storeCallMicros()).isGreaterThanOrEqualTo(2000);
  }

  private void readAs(String stage, S3Calls.Attempt<Integer> read) {
    new Caller(stage)
        .serve(
            () -> {
              try {
                var _ = window.run(1, read);
              } catch (IOException e) {
                throw new UncheckedIOException(e);
              }
            });
  }

  private List<Long> enter(int count) throws IOException {
    List<Long> calls = new ArrayList<>();
    while (calls.size() < count) {
      calls.add(window.enter());
    }
    return calls;
  }

  private void widen() throws IOException {
    for (int round = 0; round < 20; round++) {
      int reads = window.size();
      for (long call : enter(reads)) {
        window.leave(call, QUICK);
      }
    }
  }
}
