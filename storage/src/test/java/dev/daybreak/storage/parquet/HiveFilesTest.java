package dev.daybreak.storage.parquet;

import static dev.daybreak.testkit.DuckDb.quote;
import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.storage.DuckFiles;
import dev.daybreak.storage.Reading;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A hundred random rows as the ParquetHiveSerDe of Hive 2.3.9 saved them, and as JSON. */
class HiveFilesTest {
  private static final Path SAVED = Path.of("src/test/resources/hive");

  @Test
  void nestedColumnsHaveTheValuesThatHiveWasGiven(@TempDir Path scratch) {
    try (DuckFiles files = new DuckFiles(scratch)) {
      String given =
          files.csv(
              """
          SELECT * FROM read_json(%s, columns = {
            id: 'INT', ints: 'INT[]', lists: 'VARCHAR[][]', single: 'STRUCT(x BIGINT)[]',
            named: 'STRUCT(array_element INT)[]',
            structs: 'STRUCT(price DECIMAL(9, 2), day DATE, ts TIMESTAMP)[]',
            tags: 'MAP(VARCHAR, DOUBLE)', deep: 'MAP(INT, MAP(VARCHAR, BOOLEAN)[])',
            place: 'STRUCT(city VARCHAR, geo STRUCT(lat DOUBLE, n TINYINT[]))'})"""
                  .formatted(quote(SAVED.resolve("nested.json.gz"))));
      assertThat(Reading.of(SAVED.resolve("nested.parquet")).csv().lines().toList())
          .hasSize(101)
          .containsExactlyElementsOf(given.lines().toList());
    }
  }
}
