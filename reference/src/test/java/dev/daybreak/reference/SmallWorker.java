package dev.daybreak.reference;

import dev.daybreak.engine.memory.Heap;
import dev.daybreak.engine.memory.Slot;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.sql.syntax.Language;
import dev.daybreak.storage.store.ObjectStores;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** Runs a file's queries, each after its dialect, and prints those that would harm a worker. */
final class SmallWorker {
  /** As for the least memory that a worker can have. */
  static final List<String> HEAP = List.of("-Xms87m", "-Xmx87m");

  private static final long POOL_BYTES = 43 << 20;
  private static final Duration CANCELLED_AFTER_CPU = Duration.ofMillis(300);

  private SmallWorker() {}

  public static void main(String[] args) throws IOException, InterruptedException {
    Heap.guard(() -> {});
    List<String> lines = Files.readAllLines(Path.of(args[0]));
    Path output = Path.of(args[0] + ".csv");
    try (ObjectStores store = ObjectStores.fromEnvironment()) {
      for (String line : lines) {
        String[] parts = line.split(" ", 2);
        String harm =
            LargeArgumentsTest.harmOf(
                () -> run(Language.valueOf(parts[0]), parts[1], output, store));
        if (!harm.isEmpty()) {
          System.out.println(line + ": " + harm);
        }
        Files.deleteIfExists(output);
      }
    }
    System.out.println(lines.size() + " calls");
  }

  private static void run(Language language, String sql, Path output, ObjectStores store) {
    var options =
        Reference.Options.defaults()
            .withPool(1, 1, POOL_BYTES)
            .withEnvironment(LargeQueries.environmentOf(language))
            .withSlot(new Cancelling());
    try {
      Reference.run(sql, Map.of(), output.toString(), store, options);
    } catch (JobException e) {
      if (e.code() == ErrorCode.INTERNAL_ERROR) {
        throw e;
      }
    } catch (CancellationException _) {
      // Only its own job is harmed.
    }
  }

  /** A task asks its slot wherever it looks for a cancellation. */
  private static final class Cancelling implements Slot {
    @Override
    public <T> T lendDuring(Supplier<T> wait) {
      return wait.get();
    }

    @Override
    public boolean isWanted() {
      if (ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime()
          > CANCELLED_AFTER_CPU.toNanos()) {
        throw new CancellationException();
      }
      return false;
    }

    @Override
    public void giveWay(BooleanSupplier mayWait) {}
  }
}
