package dev.daybreak.storage;

import static dev.daybreak.testkit.DuckDb.quote;
import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.testkit.DuckDb;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Seeded rows of every type, and DuckDB's files of them. */
public final class DuckFiles implements AutoCloseable {
  public final DuckDb db = DuckDb.open();
  private final Path folder;

  public DuckFiles(Path folder) {
    this.folder = folder;
  }

  /** Nulls come scattered, in long runs, and not at all; values are few, many, and extreme. */
  public static String everyType(int rows) {
    return """
        SELECT i AS id,
          CASE WHEN h %% 7 > 0 THEN h %% 3 = 0 END AS flag,
          (h %% 256 - 128)::TINYINT AS tiny,
          CASE WHEN i // 5000 %% 2 = 0 THEN (h %% 65536 - 32768)::SMALLINT END AS small,
          CASE WHEN h %% 50 > 0 THEN (h %% 4294967296 - 2147483648)::INTEGER END AS medium,
          CASE h %% 9 WHEN 0 THEN -9223372036854775808 WHEN 1 THEN 9223372036854775807
            WHEN 2 THEN NULL ELSE h - 4000000000000000000 END::BIGINT AS large,
          ((h %% 1000) * 0.01)::DECIMAL(4, 2) AS price,
          CASE WHEN h %% 11 > 0 THEN ((h %% 100000000000 - 50000000000) * 0.01)::DECIMAL(18, 2) END AS amount,
          CASE WHEN h %% 13 > 0 THEN ((h - 4000000000000000000)::HUGEINT
            * CASE WHEN i > 3000 THEN 1000000007 ELSE 1 END)::DECIMAL(38, 3) END AS wide,
          CASE WHEN h %% 5 > 0 THEN (h %% 1000 / 8)::FLOAT END AS single,
          CASE h %% 100 WHEN 0 THEN 'nan'::DOUBLE WHEN 1 THEN '-inf'::DOUBLE WHEN 2 THEN NULL
            ELSE h / 3e11 END AS precise,
          DATE '1960-01-01' + (i // 3)::INTEGER AS day,
          TIME '00:00:00' + to_microseconds(h %% 86400000000) AS clock,
          CASE WHEN h %% 17 > 0 THEN make_timestamp(h %% 4000000000000000 - 1000000000000000) END AS moment,
          ['', 'a,b', 'say "hi"', 'é日本', NULL, 'two' || chr(10) || 'lines', '#1', ' x '][1 + h %% 8] AS label,
          CASE WHEN h %% 19 > 0 THEN 'key-' || i || repeat('ü', h %% 3 * (h %% 100 // 99) * 100) END AS name,
          NULL::INTEGER AS nothing
        FROM (SELECT i, (hash(i) >> 1)::BIGINT AS h FROM range(%d) t(i)) ORDER BY id"""
        .formatted(rows);
  }

  /**
   * The rows of {@link #everyType} within lists, maps and structs that are null or empty at every
   * depth.
   */
  public static String nested(int rows) {
    return """
        SELECT id, tiny,
          CASE WHEN id %% 7 > 0 THEN [medium, NULL, small, id::INTEGER][:id %% 5] END AS numbers,
          CASE WHEN id %% 5 > 0 THEN struct_pack(flag, large, price, wide, single, precise, day, clock,
            moment, deep := CASE WHEN id %% 3 > 0 THEN {name: name} END) END AS fields,
          CASE id %% 6 WHEN 0 THEN NULL WHEN 1 THEN MAP {}
            ELSE MAP {'a': [amount], 'b' || id %% 9: NULL, 'c': []} END AS lookup,
          [{label: label, parts: [[name, label], NULL, []][:id %% 4]}, NULL, {label: NULL, parts: NULL}][:id %% 11] AS items
        FROM (%s) ORDER BY id"""
        .formatted(everyType(rows));
  }

  public Path write(String name, String query, String options) {
    Path file = folder.resolve(name);
    try {
      Files.createDirectories(file.getParent());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    db.execute("COPY (%s) TO %s (%s)".formatted(query, quote(file), options));
    return file;
  }

  public String csv(String query) {
    try {
      return Files.readString(write("expected/.rows", query, "FORMAT csv"));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Compares line by line, so that a failure shows one line and not megabytes. */
  public void assertSame(String actualCsv, String query) {
    List<String> expected = List.of(csv(query).split("\n", -1));
    List<String> actual = List.of(actualCsv.split("\n", -1));
    for (int i = 0; i < Math.min(expected.size(), actual.size()); i++) {
      assertThat(actual.get(i)).isEqualTo(expected.get(i));
    }
    assertThat(actual.size()).isEqualTo(expected.size());
  }

  @Override
  public void close() {
    db.close();
  }
}
