package dev.daybreak.reference;

import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.plan.table.TableWrite;
import dev.daybreak.sql.Environment;
import dev.daybreak.sql.syntax.Language;
import java.nio.file.Path;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** In July, Los Angeles is seven hours behind UTC. */
class OutputZonesTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "TIMESTAMPTZ | DATE '2026-07-01' | c | 7",
        "TIMESTAMPTZ | TIMESTAMP_NTZ '2026-07-01 10:00:00' | c | 17",
        "TIMESTAMPTZ | TIMESTAMP '2026-07-01 10:00:00' | c | 17",
        "TIMESTAMP | TIMESTAMP '2026-07-01 10:00:00' | c | 10",
        "TIMESTAMP | DATE '2026-07-01' | c | 0",
        "STRUCT(n BIGINT, ts TIMESTAMPTZ)[] | array(named_struct('TS', DATE '2026-07-01', 'n', 1)) | c[1].ts | 7",
        "MAP(INT, TIMESTAMP) | map(1, TIMESTAMP '2026-07-01 10:00:00') | c[1] | 10"
      })
  void aTableTakesAJobsTimesInItsZone(
      String type, String value, String part, String hour, @TempDir Path folder) {
    try (var table = new TestTable(folder)) {
      table.write("SELECT NULL::%s AS c LIMIT 0".formatted(type), TableWrite.Mode.CREATE);
      table.write(
          "SET TIME ZONE 'America/Los_Angeles'; SELECT %s AS C".formatted(value),
          new TableWrite(TableWrite.Mode.APPEND, List.of()),
          TestTable.options()
              .withEnvironment(
                  new Environment(Instant.EPOCH, ZoneOffset.UTC, Map.of(), Language.SPARK)));
      assertThat(table.query("SELECT hour(%s) FROM t".formatted(part))).containsExactly(hour);
    }
  }
}
