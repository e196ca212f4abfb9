package dev.daybreak.reference;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.daybreak.plan.Field;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.Type;
import dev.daybreak.plan.table.TableSpec;
import dev.daybreak.storage.store.ObjectStores;
import dev.daybreak.testkit.DuckDb;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Offsets and nanoseconds, where DuckDB drops them too and so cannot be the judge. */
class TimesTest {
  private static final String TICKS =
      """
      (SELECT v::TIMESTAMP_NS AS ts, id FROM (VALUES ('2026-01-31 00:00:00.0000009', 1),
        ('2026-01-31 00:00:00.0000001', 2), ('2026-01-31 00:00:00.0000015', 3),
        ('9999-12-31 23:59:59.999999999', 4), ('0001-01-01 00:00:00.000000001', 5)) texts(v, id))""";

  @TempDir Path folder;

  private Path file(String name) throws IOException {
    Path file = folder.resolve("t").resolve(name);
    Files.createDirectories(file.getParent());
    return file;
  }

  private void write(String sql, Path output, Field... declared) {
    Reference.run(
        sql.replace("TICKS", TICKS),
        Map.of("t", new TableSpec(folder + "/t", null, List.of(declared), List.of())),
        output.toString(),
        ObjectStores.fromEnvironment(),
        Reference.Options.defaults().withPool(1, 1, 64 << 20));
  }

  /** The rows, with a semicolon between them. */
  private String run(String sql, Field... declared) throws IOException {
    Path output = folder.resolve("out.csv");
    Files.deleteIfExists(output);
    write(sql, output, declared);
    return String.join(";", Files.readAllLines(output).stream().skip(1).toList());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          SELECT id FROM TICKS ORDER BY ts | 5;2;1;3;4
          SELECT count(DISTINCT ts), min(ts), max(ts) FROM TICKS | 5,0001-01-01 00:00:00.000000001,9999-12-31 23:59:59.999999999
          SELECT count(*) FROM TICKS a JOIN TICKS b USING (ts) | 5
          SELECT count(*) FROM TICKS a JOIN TICKS b ON a.ts < b.ts | 10
          SELECT a.id, b.id FROM TICKS a ASOF JOIN TICKS b ON a.ts > b.ts | 1,2;2,5;3,1;4,3
          SELECT id FROM TICKS WHERE ts > TIMESTAMP '2026-01-31' AND ts < '2026-01-31 00:00:00.0000009' | 2
          SELECT id FROM TICKS WHERE ts IN ('2026-01-31', '2026-01-31 01:00:00.0000001+01') | 2
          SELECT id FROM TICKS WHERE ts > DATE '9999-12-31' | 4
          SELECT ts + INTERVAL '1 month 1 second', ts - INTERVAL 1 MONTH FROM TICKS WHERE id = 1 | 2026-02-28 00:00:01.0000009,2025-12-31 00:00:00.0000009
          SELECT ts - INTERVAL 1 HOUR, ts::TIMESTAMP, ts::DATE FROM TICKS WHERE id = 4 | 9999-12-31 22:59:59.999999999,9999-12-31 23:59:59.999999,9999-12-31
          SELECT ts::TIMESTAMP, nanosecond(ts), strftime(ts, '%Y %n') FROM TICKS WHERE id = 5 | 0001-01-01 00:00:00,1,0001 000000001
          SELECT ts AT TIME ZONE 'Asia/Tokyo', from_utc_timestamp(ts, '+01:00') FROM TICKS WHERE id = 1 | 2026-01-30 15:00:00.0000009+00,2026-01-31 01:00:00.0000009
          SELECT to_timestamp(1767225600.000000007), timestamp_seconds(-0.0000001) | 2026-01-01 00:00:00.000000007+00,1969-12-31 23:59:59.9999999
          SELECT median(ts) FROM TICKS WHERE id < 3 | 2026-01-31 00:00:00.0000005
          SELECT id, count(*) OVER (ORDER BY ts RANGE INTERVAL 1 MICROSECOND PRECEDING) FROM TICKS | 1,2;2,1;3,2;4,1;5,1
          SELECT id, lag(ts) OVER (ORDER BY ts) FROM TICKS ORDER BY ts LIMIT 2 | 5,;2,0001-01-01 00:00:00.000000001
          SELECT arg_max(id, ts), arg_min(ts, id) FROM TICKS | 4,2026-01-31 00:00:00.0000009
          SELECT ts + INTERVAL 1 DAY - ts FROM TICKS WHERE id = 1 | 1 day
          SELECT TIMESTAMP '2026-01-01 00:00:00.000000007', TIMESTAMP(9) WITH TIME ZONE '2026-01-01 01:00:00.1234567+01' | 2026-01-01 00:00:00.000000007,2026-01-01 00:00:00.1234567+00
          SELECT year(ts::VARCHAR), ts::VARCHAR::TIMESTAMP(6) FROM TICKS WHERE id = 3 | 2026,2026-01-31 00:00:00.000001
          SELECT TIMESTAMP '2026-01-01 00:00:00' < '2026-01-01 01:00:00.000000001 Europe/Oslo', typeof(now()) | true,TIMESTAMPTZ
          """)
  void keepsNanoseconds(String sql, String rows) throws IOException {
    assertThat(run(sql)).isEqualTo(rows);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          SELECT date_sub('second', s, s) FROM (VALUES ('2026-01-01 00:00:00.000000001')) v(s) | nanoseconds
          SELECT max(ts) - min(ts) FROM TICKS | epoch_ns
          SELECT date_sub('second', min(ts), max(ts)) FROM TICKS | nanoseconds
          SELECT '2026-01-01'::TIMESTAMP(12) | at most 9 digits
          SELECT '2026-01-01' AT TIME ZONE 'UTC' | takes no text
          SELECT now() AT TIME ZONE 'Mars/Olympus' | no time zone
          SELECT now() AT TIME ZONE id::VARCHAR FROM TICKS | constant
          SELECT DATE '2026-01-01' + INTERVAL '2' hr | no unit of an INTERVAL
          SELECT DATE '2026-01-01' + INTERVAL 2 min | no unit of an INTERVAL
          SELECT DATE '2026-01-01' + INTERVAL (id) nanosecond FROM TICKS | no unit of an INTERVAL
          """)
  void refusesWhatWouldBeLost(String sql, String words) {
    assertThatThrownBy(() -> run(sql)).isInstanceOf(JobException.class).hasMessageContaining(words);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          a.csv | id,ts~1,2025-10-26 02:30:00+02~2,2025-10-26 02:10:00+01
          a.json | {"id":1,"ts":"2025-10-25T18:30:00-06:00"}~{"id":2,"ts":"2025-10-26T01:10:00Z"}
          """)
  void anOffsetInAFileCounts(String name, String lines) throws IOException {
    Files.writeString(file(name), lines.replace('~', '\n'));
    assertThat(run("SELECT ts FROM t")).isEqualTo("2025-10-26 00:30:00+00;2025-10-26 01:10:00+00");
    assertThat(run("SELECT arg_max(id, ts) FROM t")).isEqualTo("2");
    assertThat(run("SELECT ts FROM t", new Field("ts", Type.TIMESTAMP)))
        .isEqualTo("2025-10-26 00:30:00;2025-10-26 01:10:00");
    assertThat(run("SELECT DISTINCT ts FROM t", new Field("ts", Type.DATE)))
        .isEqualTo(name.equals("a.csv") ? "2025-10-26" : "2025-10-25;2025-10-26");
  }

  @Test
  void strptimeTakesAFilesDateInItsOwnFormat() throws IOException {
    Files.writeString(file("a.json"), "{\"v\":\"2026/01/14\"}");
    assertThat(
            run(
                "SELECT day(coalesce(try_strptime(v, '%Y%m%d'), try_strptime(v, '%Y/%m/%d'))) FROM t"))
        .isEqualTo("14");
  }

  @ParameterizedTest
  @CsvSource({
    "01/14/2026,%m/%d/%Y,2026-01-14 00:00:00",
    "2026/03/04,%Y/%d/%m,2026-04-03 00:00:00",
    "2026-03-04T10:00:00+02:00,%Y-%m-%dT%H:%M:%S+02:00,2026-03-04 10:00:00"
  })
  void strptimeNeverIgnoresItsFormat(String text, String format, String time) throws IOException {
    Files.writeString(file("a.json"), "{\"v\":\"%s\"}".formatted(text));
    String sql = "SELECT try_strptime(v, '%s') FROM t".formatted(format);
    assertThatThrownBy(() -> run(sql)).hasMessageContaining("declare it as VARCHAR");
    assertThat(run(sql, new Field("v", Type.VARCHAR))).isEqualTo(time);
  }

  @Test
  void anOffsetInAFolderCounts() throws IOException {
    Files.writeString(file("at=2026-01-01 23%3A30%3A00-06%3A00/a.csv"), "id\n1\n");
    Files.writeString(file("at=2026-01-02 01%3A00%3A00+01%3A00/a.csv"), "id\n2\n");
    assertThat(run("SELECT id, \"at\" FROM t WHERE \"at\" > TIMESTAMP '2026-01-02 01:00:00'"))
        .isEqualTo("1,2026-01-02 05:30:00+00");
  }

  @Test
  void textKeepsNanosecondsIfTheyAreDeclared() throws IOException {
    Files.writeString(
        file("a.csv"), "ts\n2026-01-01 00:00:00.0000001\n9999-12-31 23:59:59.9999999\n");
    assertThat(run("SELECT * FROM t")).isEqualTo("2026-01-01 00:00:00;9999-12-31 23:59:59.999999");
    assertThat(run("SELECT * FROM t", new Field("ts", Type.TIMESTAMP_NS)))
        .isEqualTo("2026-01-01 00:00:00.0000001;9999-12-31 23:59:59.9999999");
    assertThatThrownBy(() -> run("SELECT * FROM t", new Field("ts", Type.TIMESTAMP)))
        .hasMessageContainingAll("a.csv", "00.0000001", "TIMESTAMP_NS");
    assertThatThrownBy(
            () ->
                write(
                    "SELECT ts FROM (VALUES ('9999-12-31 23:59:59.9999999'::TIMESTAMP_NS)) v(ts)",
                    folder.resolve("out.parquet")))
        .hasMessageContainingAll("9999-12-31", "2262", "\"ts\"");
  }

  @Test
  void parquetKeepsTheZoneAndTheUnit() throws IOException {
    Path file = file("a.parquet");
    write(
        """
        SELECT v::TIMESTAMP(6) a, v::TIMESTAMPTZ(6) b, v::TIMESTAMP_NS c, v::TIMESTAMPTZ_NS d
        FROM (VALUES ('1969-12-31 23:59:59.9999999'), ('infinity'), (NULL)) texts(v)""",
        file);
    String second = "1969-12-31 23:59:59.999999";
    assertThat(run("SELECT * FROM t"))
        .isEqualTo(
            "%1$s,%1$s+00,%1$s9,%1$s9+00;infinity,infinity,infinity,infinity;,,,"
                .formatted(second));
    assertThat(run("SELECT count(*) FROM t WHERE d > DATE '9999-12-31'")).isEqualTo("1");
    try (DuckDb db = DuckDb.open()) {
      assertThat(
              db.rows(
                  "SELECT logical_type FROM parquet_schema(%s) OFFSET 1"
                      .formatted(DuckDb.quote(file))))
          .map(row -> row.getFirst().replaceAll(".*UTC=(.).*?(MICROS|NANOS)=[MN].*", "$1 $2"))
          .containsExactly("0 MICROS", "1 MICROS", "0 NANOS", "1 NANOS");
    }
  }

  @Test
  void noMedianLiesBetweenATimeAndInfinity() throws IOException {
    for (String type : List.of("DATE", "TIMESTAMPTZ", "TIMESTAMP_NS")) {
      String sql = "SELECT median(x::%s)::DATE FROM (VALUES ('2026-01-31'), %s) v(x)";
      for (String end : List.of("('infinity')", "('-infinity')")) {
        assertThatThrownBy(() -> run(sql.formatted(type, end)))
            .hasMessageContaining("between a time and infinity");
      }
      assertThat(run(sql.formatted(type, "('infinity'), ('2026-01-01')"))).isEqualTo("2026-01-31");
    }
  }

  @Test
  void filesOfSeveralUnitsMeetInTheFinest() throws IOException {
    write("SELECT TIMESTAMPTZ '9999-12-31' ts", file("a.parquet"));
    write("SELECT TIMESTAMP_NS '2026-01-01' ts", file("b.parquet"));
    Field declared = new Field("ts", Type.TIMESTAMP);
    assertThat(run("SELECT * FROM t", declared))
        .isEqualTo("2026-01-01 00:00:00;9999-12-31 00:00:00");

    write("SELECT TIMESTAMP_NS '2026-01-01 00:00:00.0000001' ts", file("c.parquet"));
    assertThat(run("SELECT * FROM t WHERE ts > DATE '2026-01-01'"))
        .isEqualTo("2026-01-01 00:00:00.0000001+00;9999-12-31 00:00:00+00");
    assertThatThrownBy(() -> run("SELECT * FROM t", declared))
        .hasMessageContainingAll("c.parquet", "nanoseconds");
  }
}
