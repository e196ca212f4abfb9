package dev.daybreak.storage.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.daybreak.engine.memory.Billing;
import dev.daybreak.plan.Use;
import dev.daybreak.storage.source.BackgroundReads;
import java.io.IOException;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/**
 * One stage's calls are never answered. Without their isolation these tests would wait for ever.
 */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SilentReaderTest {
  private static final Duration STALL = Duration.ofMillis(100);

  private record Stage(String name) implements Consumer<Use> {
    @Override
    public void accept(Use use) {}
  }

  private final CallWindow window = new CallWindow(16, STALL);
  private final Semaphore timeouts = new Semaphore(0);

  @AfterEach
  void endTheSilence() {
    timeouts.release(1000);
  }

  private FutureTask<String> call(String stage, S3Calls.Attempt<String> attempt) {
    var call = new FutureTask<>(() -> window.run(1, attempt));
    Thread.ofPlatform().daemon().start(() -> Billing.run(new Stage(stage), call));
    return call;
  }

  private FutureTask<String> unanswered(Semaphore sent) {
    return call(
        "silent",
        () -> {
          sent.release();
          Uninterruptibles.sleepUninterruptibly(STALL);
          timeouts.acquireUninterruptibly();
          throw new SocketTimeoutException();
        });
  }

  @Test
  void unansweredCallsDoNotKeepAnotherStageFromTheStore() throws Exception {
    var sent = new Semaphore(0);
    for (int i = 0; i < 8; i++) {
      var _ = unanswered(sent);
    }
    sent.acquire(CallWindow.FIRST);
    assertThat(call("other", () -> "read").get()).isEqualTo("read");
  }

  @Test
  void afterATimeoutAStageHasOneCallOutUntilOneIsAnswered() throws Exception {
    var sent = new Semaphore(0);
    timeouts.release();
    assertThatThrownBy(unanswered(sent)::get).hasCauseInstanceOf(IOException.class);
    FutureTask<String> probe = unanswered(sent);
    sent.acquire(2);
    var waiter = new CompletableFuture<Thread>();
    var behind =
        new FutureTask<>(
            () -> {
              waiter.complete(Thread.currentThread());
              return window.run(1, () -> "sent");
            });
    Thread.ofPlatform().daemon().start(() -> Billing.run(new Stage("silent"), behind));
    assertThat(call("other", () -> "read").get()).isEqualTo("read");
    while (waiter.get().getState() != Thread.State.TIMED_WAITING) {
      assertThat(behind).isNotDone();
      Thread.yield();
    }
    timeouts.release();
    assertThatThrownBy(probe::get).isInstanceOf(ExecutionException.class);
    assertThatThrownBy(behind::get).hasCauseInstanceOf(StoreException.class);
    assertThat(call("silent", () -> "read").get()).isEqualTo("read");
  }

  @Test
  void unansweredReadsDoNotKeepAnotherStageFromAThread() throws InterruptedException {
    Billing.run(
        new Stage("silent"),
        () -> {
          for (int i = 0; i < 500; i++) {
            BackgroundReads.EXECUTOR.execute(timeouts::acquireUninterruptibly);
          }
        });
    var read = new CountDownLatch(1);
    Billing.run(new Stage("other"), () -> BackgroundReads.EXECUTOR.execute(read::countDown));
    read.await();
    assertThat(timeouts.getQueueLength()).isLessThanOrEqualTo(64);
  }
}
