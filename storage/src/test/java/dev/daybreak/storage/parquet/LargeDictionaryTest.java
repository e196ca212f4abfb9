package dev.daybreak.storage.parquet;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import dev.daybreak.engine.column.DictionaryColumn;
import dev.daybreak.storage.DuckFiles;
import dev.daybreak.storage.Reading;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LargeDictionaryTest {
  private static final long DICTIONARY_BYTES = 400 * 100_000;

  @Test
  void aDictionaryOfTextIsNotHeldTwice(@TempDir Path folder) {
    try (DuckFiles files = new DuckFiles(folder)) {
      Path file =
          files.write(
              "t.parquet",
              "SELECT repeat('x', 100000) || i % 400 AS doc FROM range(800) t(i)",
              "COMPRESSION zstd, DICTIONARY_SIZE_LIMIT 1000, STRING_DICTIONARY_PAGE_SIZE_LIMIT 100000000");
      Reading reading = Reading.of(file);
      var pieces = reading.pieces();
      var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
      long before = threads.getCurrentThreadAllocatedBytes();

      reading.forEach(
          pieces, batch -> assertThat(batch.column(0)).isInstanceOf(DictionaryColumn.class));

      assertThat(threads.getCurrentThreadAllocatedBytes() - before)
          .isBetween(DICTIONARY_BYTES, DICTIONARY_BYTES * 7 / 4);
    }
  }

  @Test
  void aDecodedDictionaryIsReserved(@TempDir Path folder) {
    try (DuckFiles files = new DuckFiles(folder)) {
      // Each column's 250,000 entries take 1 MB as they are stored, and 2 MB when decoded.
      String columns =
          IntStream.range(0, 22).mapToObj(i -> "(i % 250000)::INT AS c" + i).collect(joining(", "));
      Path file =
          files.write(
              "t.parquet",
              "SELECT " + columns + " FROM range(500000) t(i)",
              "ROW_GROUP_SIZE 500000, DICTIONARY_SIZE_LIMIT 300000");
      Reading reading = Reading.of(file).withMemory(1 << 20);

      assertThatThrownBy(() -> reading.forEach(reading.pieces(), _ -> {}))
          .hasMessageContaining("cannot spill");
    }
  }
}
