package dev.daybreak.engine.memory;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.daybreak.engine.column.Bytes;
import dev.daybreak.plan.JobException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HeapTest {
  /** The smallest arrays are not counted, and are noticed as their holder's reservation grows. */
  @ParameterizedTest
  @ValueSource(ints = {2 << 10, 64 << 10, 1 << 20, 9 << 20, 30 << 20, 200 << 20})
  void arraysThatNobodyCountsFailTheTaskAndNotTheProcess(int length) throws Exception {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:+UseParallelGC",
                "-XX:+ExitOnOutOfMemoryError",
                "-Xms90m",
                "-Xmx90m",
                "-Xmn30m",
                "-cp",
                System.getProperty("java.class.path"),
                Greedy.class.getName(),
                Integer.toString(length))
            .redirectErrorStream(true)
            .start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertEquals(0, process.waitFor(), output);
    assertEquals("OUT_OF_MEMORY, with 0 cached", output.lines().toList().getLast());
  }

  static final class Greedy {
    public static void main(String[] args) {
      List<byte[]> cache = new ArrayList<>(List.of(new byte[10 << 20]));
      Heap.guard(cache::clear);
      List<byte[]> held = new ArrayList<>();
      try (TaskContext task = new MemoryPool(40 << 20, 1).openTask(Path.of("unused"))) {
        Reservation memory = task.newReservation();
        while (true) {
          held.add(Bytes.withRoom(new byte[0], Integer.parseInt(args[0])));
          memory.resize(held.getLast().length < 4 << 10 ? held.size() : 0);
        }
      } catch (JobException e) {
        System.out.println(e.code() + ", with " + cache.size() + " cached");
      }
    }
  }
}
