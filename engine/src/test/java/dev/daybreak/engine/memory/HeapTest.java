package dev.daybreak.engine.memory;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.daybreak.engine.column.Batch;
import dev.daybreak.engine.column.Bytes;
import dev.daybreak.engine.column.Column;
import dev.daybreak.engine.column.RandomRows;
import dev.daybreak.engine.sort.RowOrder;
import dev.daybreak.engine.sort.SortedRows;
import dev.daybreak.engine.sort.Sorter;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.SortKey;
import dev.daybreak.plan.Symbol;
import dev.daybreak.plan.Type;
import java.lang.ref.Reference;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HeapTest {
  /** The smallest arrays are not counted, and are noticed as their holder's reservation grows. */
  @ParameterizedTest
  @ValueSource(ints = {2 << 10, 64 << 10, 1 << 20, 9 << 20, 30 << 20, 200 << 20})
  void arraysThatNobodyCountsFailTheTaskAndNotTheProcess(int length) throws Exception {
    assertEquals("OUT_OF_MEMORY, with 0 cached", lastLineOf(Greedy.class, "" + length));
  }

  @Test
  void aSortSpillsIfThePoolHasRoomForItsArraysAndTheHeapHasNot(@TempDir Path folder)
      throws Exception {
    assertEquals("65536 rows", lastLineOf(CrowdedSort.class, folder.toString()));
  }

  private static String lastLineOf(Class<?> main, String argument) throws Exception {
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
                main.getName(),
                argument)
            .redirectErrorStream(true)
            .start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertEquals(0, process.waitFor(), output);
    return output.lines().toList().getLast();
  }

  static final class CrowdedSort {
    public static void main(String[] args) {
      Heap.guard(() -> {});
      byte[] uncounted = new byte[25 << 20];
      List<Type> types = List.of(Type.VARCHAR);
      List<Symbol> layout = new RandomRows(0).symbols(types);
      RowOrder order = RowOrder.of(List.of(new SortKey(layout.getFirst(), false, false)), layout);
      try (TaskContext task = new MemoryPool(100 << 20, 1).openTask(Path.of(args[0]));
          Sorter sorter = new Sorter(types, types, order, 0, task)) {
        for (int from = 0; from < 1 << 16; from += 1024) {
          List<String> texts =
              IntStream.range(from, from + 1024).mapToObj(row -> row + "x".repeat(900)).toList();
          sorter.add(new Batch(1024, new Column[] {RandomRows.column(Type.VARCHAR, texts, false)}));
        }
        System.out.println(((SortedRows.Merged) sorter.sort()).rowCount() + " rows");
      }
      Reference.reachabilityFence(uncounted);
    }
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
