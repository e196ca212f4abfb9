package dev.daybreak.storage.parquet;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.engine.column.BatchStream;
import dev.daybreak.engine.memory.MemoryPool;
import dev.daybreak.engine.memory.TaskContext;
import dev.daybreak.storage.DuckFiles;
import dev.daybreak.storage.Reading;
import dev.daybreak.storage.scan.Scanner;
import dev.daybreak.storage.store.ObjectStores;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WideScanTest {
  @ParameterizedTest
  @ValueSource(strings = {"uncompressed", "snappy", "zstd", "zstd, PARQUET_VERSION v2"})
  void columnsThatShareAWindowKeepTheirOwnValues(String codec, @TempDir Path folder) {
    String columns =
        IntStream.range(0, 3)
            .mapToObj(
                """
                md5(i || '-%1$d') AS plain%1$d, md5((i %% 9000) || '-%1$d') AS coded%1$d,
                CASE WHEN i %% 7 > %1$d THEN hash(i, %1$d) // 2 END::BIGINT AS sparse%1$d,
                (hash(i %% 9000, %1$d) // 2)::BIGINT AS few%1$d"""
                    ::formatted)
            .collect(joining(", "));
    String query = "SELECT " + columns + " FROM range(50000) t(i)";
    try (DuckFiles files = new DuckFiles(folder)) {
      String options = "ROW_GROUP_SIZE 30000, DICTIONARY_SIZE_LIMIT 10000, COMPRESSION " + codec;
      Reading reading = Reading.of(files.write("t.parquet", query, options)).withMemory(100_000);

      files.assertSame(reading.csv(), query);
    }
  }

  @Test
  void chunksThatAreReadByThePageAreNotAlsoReservedWhole(@TempDir Path folder) {
    String value = "md5(i || '%1$s') || md5('%1$s' || i) AS %1$s";
    String query =
        Stream.of("a", "b", "c")
            .map(value::formatted)
            .collect(joining(", ", "SELECT ", " FROM range(40000) t(i)"));
    try (DuckFiles files = new DuckFiles(folder)) {
      Reading reading = Reading.of(files.write("t.parquet", query, "COMPRESSION zstd"));
      MemoryPool pool = new MemoryPool(32 << 20, 4);
      var scanner = new Scanner(ObjectStores.fromEnvironment(), pool, true);
      long held = 0;
      try (TaskContext task = pool.openTask(folder);
          BatchStream rows =
              scanner.open(
                  "job",
                  reading.scan(),
                  List.of(),
                  reading.table().schema(),
                  reading.pieces(),
                  task)) {
        while (rows.next() != null) {
          held = Math.max(held, task.reservedBytes());
        }
      }
      long pages = 3 * 40_000 * 68;
      long stored = reading.table().sumOfSizes();
      assertThat(held).isBetween(pages, pages + stored);
    }
  }
}
