package dev.daybreak.storage.parquet;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.daybreak.engine.column.DictionaryColumn;
import dev.daybreak.storage.DuckFiles;
import dev.daybreak.storage.Reading;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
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
}
