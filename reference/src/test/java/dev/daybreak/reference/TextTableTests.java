package dev.daybreak.reference;

import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.plan.Field;
import dev.daybreak.plan.table.TableSpec;
import dev.daybreak.plan.table.TextOptions;
import dev.daybreak.sql.Environment;
import dev.daybreak.sql.syntax.Language;
import dev.daybreak.storage.store.ObjectStores;
import dev.daybreak.testkit.DuckDb;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.io.TempDir;

/** Runs queries on a table {@code t} of text files that a test writes. */
abstract class TextTableTests {
  @TempDir Path table;
  @TempDir Path scratch;
  TextOptions options = TextOptions.NONE;
  List<Field> columns = List.of();
  List<Field> partitionColumns = List.of();

  Path write(String name, String text) throws IOException {
    Files.createDirectories(table.resolve(name).getParent());
    return Files.writeString(table.resolve(name), text);
  }

  String run(Language dialect, String sql) throws IOException {
    Path output = scratch.resolve("out.csv");
    Files.deleteIfExists(output);
    write(dialect, sql, output);
    return String.join(" ", Files.readAllLines(output).stream().skip(1).toList());
  }

  void write(Language dialect, String sql, Path output) {
    Reference.run(
        sql,
        Map.of("t", new TableSpec(table.toString(), null, columns, partitionColumns, options)),
        output.toString(),
        ObjectStores.fromEnvironment(),
        TestTable.options()
            .withEnvironment(new Environment(Instant.EPOCH, ZoneOffset.UTC, Map.of(), dialect)));
  }

  String run(String sql) throws IOException {
    return run(Language.DUCKDB, sql);
  }

  void assertAsInDuckDb(Path file, String sql) throws IOException {
    try (DuckDb db = DuckDb.open()) {
      db.execute("CREATE VIEW t AS FROM " + DuckDb.quote(file));
      assertThat(run(sql))
          .isEqualTo(
              String.join(" ", db.rows(sql).stream().map(row -> String.join(",", row)).toList()));
    }
  }
}
