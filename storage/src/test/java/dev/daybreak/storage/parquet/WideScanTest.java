package dev.daybreak.storage.parquet;

import static java.util.stream.Collectors.joining;

import dev.daybreak.storage.DuckFiles;
import dev.daybreak.storage.Reading;
import java.nio.file.Path;
import java.util.stream.IntStream;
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
}
