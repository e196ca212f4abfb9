package dev.daybreak.storage.parquet;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.daybreak.plan.table.PinnedFile;
import dev.daybreak.storage.MemoryStore;
import dev.daybreak.storage.store.Condition;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class FetchedFootersTest {
  private static final String URL = "s3://lake/t.parquet";

  /** One is held whole, and the other read through a window. */
  @ParameterizedTest
  @ValueSource(ints = {LargeFooter.WINDOW_BYTES, 2 * LargeFooter.WINDOW_BYTES})
  void howeverManyThreadsReadTheyHoldAnEighthOfTheHeap(int length) throws InterruptedException {
    var store = new MemoryStore();
    ByteBuffer bytes = ByteBuffer.allocate(length + 12).order(ByteOrder.LITTLE_ENDIAN);
    bytes.position(length + 4).putInt(length).put("PAR1".getBytes(US_ASCII));
    var file = new PinnedFile(URL, length + 12, store.put(URL, bytes.array(), Condition.ALWAYS));
    Set<Thread> sawTail = ConcurrentHashMap.newKeySet();
    var holding = new AtomicInteger();
    var answer = new CompletableFuture<Boolean>();
    store.beforeRead =
        () -> {
          if (!sawTail.add(Thread.currentThread())) {
            holding.incrementAndGet();
            answer.join();
          }
        };
    int most = (int) (Runtime.getRuntime().maxMemory() / 8 / LargeFooter.WINDOW_BYTES);
    Queue<Throwable> ends = new ConcurrentLinkedQueue<>();
    Runnable read = () -> ends.add(catchThrowable(() -> FooterReader.read(store, file)));

    List<Thread> threads =
        Stream.generate(() -> Thread.ofPlatform().start(read)).limit(most + 10).toList();
    try {
      while (holding.get() < most
          || !threads.stream().allMatch(thread -> thread.getState() == Thread.State.WAITING)) {
        Thread.sleep(10);
      }
      assertThat(holding).hasValue(most);
    } finally {
      answer.complete(true);
      for (Thread thread : threads) {
        thread.join();
      }
    }
    assertThat(ends).hasSameSizeAs(threads).allMatch(e -> e.toString().contains("is damaged"));
  }
}
