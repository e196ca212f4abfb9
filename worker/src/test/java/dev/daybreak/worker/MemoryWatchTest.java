package dev.daybreak.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.worker.control.Event;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class MemoryWatchTest {
  @Test
  void itSaysWhenTheLimitIsPassedByATwentiethAndWhenNoLonger() throws InterruptedException {
    BlockingQueue<Event> events = new LinkedBlockingQueue<>();
    Iterator<Long> used = List.of(900L, 1040L, 1060L, 1100L, 1040L).iterator();
    try (var watch =
        new MemoryWatch(1000, () -> used.hasNext() ? used.next() : 0, () -> true, events::add)) {
      watch.start();
      assertThat(events.take()).isEqualTo(new Event.OverMemory(60));
      assertThat(events.take()).isEqualTo(new Event.OverMemory(0));
    }
  }
}
