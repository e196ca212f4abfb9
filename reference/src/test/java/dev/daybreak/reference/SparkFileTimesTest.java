package dev.daybreak.reference;

import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.plan.Field;
import dev.daybreak.plan.table.TableSpec;
import dev.daybreak.plan.table.TextOptions;
import dev.daybreak.sql.Environment;
import dev.daybreak.sql.SqlCompiler;
import dev.daybreak.sql.syntax.Language;
import dev.daybreak.storage.store.ObjectStores;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Dates and times of text files, in Los Angeles. The answers are those of Spark 4.1. */
class SparkFileTimesTest {
  @TempDir Path folder;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          t.csv | v~2026-07-01 03:00:00 |  | concat_ws(' ', typeof(v), unix_timestamp(v), bigint(v)) | timestamp 1782900000 1782900000
          t.csv | v~2026-07-01 03:00:00~2026-07-01T03:00:00Z~2026-01-01 |  | unix_seconds(v) | 1767254400;1782874800;1782900000
          t.csv | v~2026-03-08 02:30:00~2026-11-01 01:30:00~2026-11-01T01:30:00-08:00 |  | unix_seconds(v) | 1772965800;1793521800;1793525400
          t.csv | v~2026-07-01 03:00:00.1234567 |  | unix_micros(v) | 1782900000123456
          t.csv | v~2026-07-01 03:00:00~2026-07-02T02:00:00Z | TIMESTAMP | unix_seconds(v) | 1782900000;1782957600
          t.csv | v~2026-03-08 02:30:00 | TIMESTAMP_NTZ | concat_ws(' ', typeof(v), v) | timestamp_ntz 2026-03-08 02:30:00
          t.json | {"v":"2026-07-02T02:00:00Z"}~{"v":"2026-07-02 02:00:00"} | TIMESTAMP | to_date(v) | 2026-07-01;2026-07-02
          t.json | {"v":[{"timestamp":"2026-07-02 02:00:00"}]} | ARRAY<STRUCT<timestamp: TIMESTAMP>> | unix_seconds(v[0].timestamp) | 1782982800
          v=2026-07-01 03%3A00%3A00/t.csv | id~1 | TIMESTAMP | unix_seconds(v) | 1782900000
          t.csv | v~13/01/2026 |  | substr(v, 7, 4) | 2026
          t.csv | v~2026/01/13 |  | concat_ws(' ', typeof(v), v) | string 2026/01/13
          t.csv | v~1/13/2026 08:00:00 |  | concat_ws(' ', v, to_timestamp(v, 'M/d/yyyy HH:mm:ss')) | 1/13/2026 08:00:00 2026-01-13 08:00:00
          t.csv | v~2026-01-13 |  | typeof(v) | date
          t.csv | v~19:30:05 |  | concat_ws(' ', hour(v), minute(v), second(v), extract(HOUR FROM v)) | 19 30 5 19
          """)
  void areReadAsSparkReadsThem(
      String name, String lines, String declared, String value, String expected)
      throws IOException {
    Path table = folder.resolve("t");
    Files.createDirectories(table.resolve(name).getParent());
    Files.writeString(table.resolve(name), lines.replace('~', '\n'));
    List<Field> columns =
        declared == null
            ? List.of()
            : List.of(
                new Field("v", SqlCompiler.declaredType(declared, TextOptions.NONE.forSpark())));
    Path output = folder.resolve("out.csv");
    Reference.run(
        "SET TIME ZONE 'America/Los_Angeles'; SELECT string(%s) AS a FROM t".formatted(value),
        Map.of(
            "t",
            name.contains("=")
                ? new TableSpec(table.toString(), null, List.of(), columns)
                : new TableSpec(table.toString(), null, columns, List.of())),
        output.toString(),
        ObjectStores.fromEnvironment(),
        TestTable.options()
            .withEnvironment(
                new Environment(Instant.EPOCH, ZoneOffset.UTC, Map.of(), Language.SPARK)));
    assertThat(output).hasContent("a\n" + expected.replace(';', '\n'));
  }
}
