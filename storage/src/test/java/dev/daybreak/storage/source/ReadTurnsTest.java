package dev.daybreak.storage.source;

import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.storage.store.Caller;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;

/** A caller with many slow reads does not keep another waiting for all of them. */
class ReadTurnsTest {
  private final BlockingQueue<String> order = new LinkedBlockingQueue<>();

  @Test
  void aFreedThreadGoesToTheCallerWithFewest() throws InterruptedException {
    var threads = new ReadThreads(2, 0);
    var freed = new Semaphore(0);
    try {
      for (int i = 0; i < 10; i++) {
        threads.execute(new Caller("slow"), i, freed::acquireUninterruptibly);
      }
      threads.execute(new Caller("slow"), 10, () -> order.add("slow"));
      threads.execute(new Caller("other"), 11, () -> order.add("other"));
      // One slow read keeps its thread, so the rest run on the other, one by one.
      freed.release(9);
      assertThat(order.take()).isEqualTo("other");
    } finally {
      freed.release(10);
    }
  }

  @Test
  void callersTakeTurnsAtABudget() throws InterruptedException {
    var budget = new ReadBudget(1024, 0);
    List<Thread> reads = new ArrayList<>();
    try (ReadBudget.Share all = budget.newShare()) {
      all.take(1024);
      for (String caller : List.of("slow", "slow", "slow", "other")) {
        Thread read =
            Thread.ofPlatform().start(() -> new Caller(caller).serve(() -> read(budget, caller)));
        reads.add(read);
        while (read.getState() != Thread.State.WAITING) {
          Thread.sleep(1);
        }
      }
    }
    for (Thread read : reads) {
      read.join();
    }
    assertThat(order).containsExactly("slow", "other", "slow", "slow");
  }

  private void read(ReadBudget budget, String caller) {
    try (ReadBudget.Share share = budget.newShare()) {
      share.take(1024);
      order.add(caller);
    }
  }
}
