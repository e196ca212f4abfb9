package dev.daybreak.engine.memory;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CancellationException;
import org.junit.jupiter.api.Test;

class MemoryPoolTest {
  private static final long MIB = 1 << 20;

  private final MemoryPool pool = new MemoryPool(400 * MIB, 4);

  private Reservation holder() {
    return pool.openTask(Path.of("unused")).newReservation();
  }

  private static long takeAll(Reservation holder) {
    while (holder.tryResize(holder.bytes() + MIB)) {
      assertTrue(holder.bytes() <= 400 * MIB);
    }
    return holder.bytes() / MIB;
  }

  @Test
  void everySlotGetsItsGuaranteeAndThePoolIsNeverPassed() {
    for (int slot = 0; slot < 4; slot++) {
      assertTrue(takeAll(holder()) >= 25);
    }
    assertTrue(pool.peakBytes() <= pool.capacityBytes());
  }

  @Test
  void tasksThatBorrowSlotsDoNotTakeThePoolPastItsSize() {
    List<TaskContext> tasks = new ArrayList<>();
    for (int started = 0; started < 12; started++) {
      tasks.add(pool.openTask(Path.of("unused")));
      takeAll(tasks.getLast().newReservation());
    }
    assertTrue(pool.peakBytes() <= pool.capacityBytes());
    tasks.get(3).close();
    assertTrue(takeAll(holder()) >= 25);
  }

  @Test
  void theFirstComerIsAskedToGiveMemoryBack() {
    Reservation first = holder();
    assertEquals(200, takeAll(first));
    Reservation second = holder();
    takeAll(second);
    assertFalse(first.tryResize(first.bytes()));
    first.close();
    assertEquals(200, takeAll(second));
  }

  @Test
  void cachesGiveWayLeastRecentlyUsedFirst() {
    List<String> evicted = new ArrayList<>();
    CacheEntry first = pool.tryCache(150 * MIB, () -> evicted.add("first"));
    assertNotNull(pool.tryCache(150 * MIB, () -> evicted.add("second")));
    first.touch();
    assertTrue(holder().tryResize(150 * MIB));
    assertEquals(List.of("second"), evicted);
    assertNull(pool.tryCache(300 * MIB, () -> evicted.add("too large")));
    first.close();
    assertEquals(0, pool.cachedBytes());
    assertEquals(List.of("second"), evicted);
  }

  @Test
  void theGreedyHolderFailsAndNotItsNeighbour() {
    Reservation greedy = holder();
    greedy.resize(390 * MIB);
    holder().resize(20 * MIB);
    assertEquals(
        ErrorCode.OUT_OF_MEMORY,
        assertThrows(JobException.class, () -> greedy.resize(391 * MIB)).code());
  }

  @Test
  void aCancelledTaskStopsAndClosingItFreesEverything() {
    TaskContext task = pool.openTask(Path.of("unused"));
    Reservation holder = task.newReservation();
    holder.resize(5 * MIB);
    task.cancel();
    assertThrows(CancellationException.class, () -> holder.tryResize(MIB));
    task.close();
    assertEquals(0, pool.reservedBytes());
  }
}
