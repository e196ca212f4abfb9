package dev.daybreak.engine.memory;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Path;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class LongCallsTest {
  private static final int SLOTS = 2;
  private static final long TEXT_BYTES = 1 << 20;

  private final MemoryPool pool = new MemoryPool(64 << 20, SLOTS);

  @Test
  @Timeout(60)
  void callsOfCancelledTasksKeepTheirTurnsAndMemoryUntilTheyEnd() throws InterruptedException {
    var end = new CompletableFuture<Boolean>();
    try {
      for (int i = 0; i < 3 * SLOTS; i++) {
        assertThrows(CancellationException.class, () -> call(true, end::join));
      }
      assertEquals(SLOTS * TEXT_BYTES, pool.reservedBytes());
    } finally {
      end.complete(true);
    }
    while (pool.reservedBytes() > 0) {
      Thread.sleep(5);
    }
    for (int i = 0; i < 3 * SLOTS; i++) {
      assertTrue(call(false, () -> true));
    }
  }

  private boolean call(boolean cancelled, Supplier<Boolean> call) {
    try (TaskContext task = pool.openTask(Path.of("unused"))) {
      if (cancelled) {
        task.cancel();
      }
      return Effort.of(task, () -> LongCalls.await(TEXT_BYTES, call));
    }
  }
}
