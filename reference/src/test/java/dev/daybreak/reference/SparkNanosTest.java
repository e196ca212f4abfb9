package dev.daybreak.reference;

import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.plan.table.TableSpec;
import dev.daybreak.sql.Environment;
import dev.daybreak.sql.syntax.Language;
import dev.daybreak.storage.store.ObjectStores;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.Map;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Spark reads a file's nanoseconds as microseconds. The answers are those of Spark 4.1. */
class SparkNanosTest {
  @TempDir Path folder;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          SELECT sum(id) AS v FROM t WHERE ts >= '2026-01-31' AND ts < '2026-02-01' | 2
          SELECT sum(id) AS v FROM t WHERE ts IN ('2026-01-31 08:00:00.123456') | 2
          SELECT bigint(max(ts)) AS v FROM t | 1769932800
          SELECT string(ts) AS v FROM t WHERE id = 1 | 2026-01-30 23:59:59.999999
          SELECT unix_micros(ts) AS v FROM t WHERE id = 8 | -1
          """)
  void nanosecondsAreCut(String sql, String expected) throws IOException {
    Path file =
        Files.writeString(
            folder.resolve("t.csv"),
            """
            id,ts
            1,2026-01-30T23:59:59.9999999Z
            2,2026-01-31T08:00:00.1234567Z
            4,2026-02-01T08:00:00.1234567Z
            8,1969-12-31T23:59:59.9999999Z
            """);
    Path output = folder.resolve("out.csv");
    Reference.run(
        sql,
        Map.of("t", TableSpec.of(file.toString())),
        output.toString(),
        ObjectStores.fromEnvironment(),
        TestTable.options()
            .withEnvironment(
                new Environment(Instant.EPOCH, ZoneOffset.UTC, Map.of(), Language.SPARK)));
    assertThat(output).hasContent("v\n" + expected);
  }
}
