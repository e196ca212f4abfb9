package dev.daybreak.storage.iceberg.metadata;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.apache.iceberg.util.Tasks;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class ManifestThreadsTest {
  private final ManifestThreads threads = new ManifestThreads(2);

  @AfterEach
  void close() {
    threads.shutdownNow();
  }

  @Test
  void theFirstLookFindsATaskDone() {
    Future<?> task = threads.submit(() -> new CountDownLatch(1).await(50, TimeUnit.MILLISECONDS));
    assertThat(task.isDone()).isTrue();
  }

  @Test
  void theLibrarysTasksRunSideBySideAndTheirFailuresAreThrown() {
    var both = new CountDownLatch(2);
    assertThatThrownBy(
            () ->
                Tasks.range(2)
                    .executeWith(threads)
                    .throwFailureWhenFinished()
                    .run(
                        _ -> {
                          both.countDown();
                          throw new IllegalStateException("met " + both.await(1, TimeUnit.MINUTES));
                        },
                        InterruptedException.class))
        .hasMessage("met true");
  }

  @Test
  void anInterruptEndsTheWaitAndIsKept() {
    Future<?> task = threads.submit(() -> new CountDownLatch(1).await(1, TimeUnit.DAYS));
    Thread.currentThread().interrupt();
    assertThat(task.isDone()).isFalse();
    assertThat(Thread.interrupted()).isTrue();
  }
}
