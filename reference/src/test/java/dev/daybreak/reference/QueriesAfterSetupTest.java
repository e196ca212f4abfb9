package dev.daybreak.reference;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.daybreak.plan.table.TableSpec;
import dev.daybreak.sql.Environment;
import dev.daybreak.sql.syntax.Language;
import dev.daybreak.storage.iceberg.Catalog;
import dev.daybreak.storage.iceberg.CatalogPlace;
import dev.daybreak.storage.store.ObjectStores;
import dev.daybreak.testkit.KnownIssue;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A job with an output gives what the same text gives as a script, or is refused. */
class QueriesAfterSetupTest {
  private static final ObjectStores STORE = ObjectStores.fromEnvironment();
  @TempDir private static Path lake;
  @TempDir private Path folder;

  @BeforeAll
  static void createTables() throws IOException {
    Files.writeString(lake.resolve("given.csv"), "n\n7\n");
    ReferenceScript.run(
        """
        CREATE SCHEMA shop; CREATE TABLE shop.t AS SELECT 2 AS n;
        CREATE FUNCTION shop.f(x INT) RETURNS INT RETURN x * 10;
        CREATE VIEW shop.v AS SELECT n + 2 AS n FROM shop.t""",
        Map.of(),
        null,
        STORE,
        options("spark"));
  }

  @AfterAll
  static void close() {
    STORE.close();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          1    | duckdb | CREATE TEMP VIEW v AS SELECT 1 AS n; FROM v
          2    | duckdb | SET threads = 4; SET memory_limit = '1GB'; FROM shop.t;
          5    | duckdb | CREATE OR REPLACE TEMP VIEW a(n) AS SELECT $p::INT; CREATE TEMP VIEW b AS FROM a; FROM b
          40   | duckdb | CREATE TEMP VIEW t AS FROM shop.v; SELECT shop.f(n) AS n FROM t
          2    | duckdb | CREATE TEMP VIEW given AS FROM shop.t; FROM given
          7    | spark  | CREATE TEMP VIEW a AS TABLE given; CREATE TEMP VIEW given AS SELECT 0 AS n; TABLE a
          """)
  void aQueryWithAnOutputMayFollowItsSetup(String value, String dialect, String sql) {
    Path ofScript = folder.resolve("script.csv");
    ReferenceScript.run(sql, given(), ofScript.toString(), STORE, options(dialect));
    assertThat(outputOf(sql, dialect)).hasContent("n\n" + value).hasSameTextualContentAs(ofScript);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          may change an answer   | duckdb | SET default_null_order = 'nulls_first'; FROM shop.t
          already has or reads   | duckdb | CREATE TEMP VIEW a AS SELECT 1; CREATE TEMP VIEW a AS SELECT 2; FROM a
          already has or reads   | duckdb | CREATE TEMP VIEW a AS FROM given; CREATE TEMP VIEW Given AS SELECT 0 AS n; FROM a
          after the job's query  | duckdb | SET threads = 1; FROM shop.t; FROM shop.v
          change of the catalog  | duckdb | CREATE TABLE shop.u AS SELECT 1 AS n; FROM shop.u
          of a stored view       | duckdb | SET threads = 1; DROP VIEW IF EXISTS v; SELECT 1
          """)
  void whatWouldNotBeObeyedIsRefused(String words, String dialect, String sql) {
    assertThatThrownBy(() -> outputOf(sql, dialect)).hasMessageContaining(words);
  }

  @Test
  void aQueryWithAnOutputMayFollowUse() {
    KnownIssue.shows(
        "night-refuses-query-after-setup",
        "given an output",
        () -> assertThat(outputOf("USE shop; TABLE t", "spark")).hasContent("n\n2"));
  }

  @Test
  void aViewMayNotTakeTheNameOfATableThatAnEarlierFunctionReads() {
    String sql =
        """
        CREATE TEMP FUNCTION top() RETURNS BIGINT RETURN (SELECT max(n) FROM given);
        CREATE TEMP VIEW given AS SELECT 0 AS n; SELECT top() AS n""";
    Path ofScript = folder.resolve("script.csv");
    ReferenceScript.run(sql, given(), ofScript.toString(), STORE, options("spark"));
    assertThat(ofScript).hasContent("n\n0");
    assertThatThrownBy(() -> outputOf(sql, "spark"))
        .hasMessageContaining("an earlier view or function uses");
  }

  private Path outputOf(String sql, String dialect) {
    Path output = folder.resolve("out.csv");
    Reference.run(sql, given(), output.toString(), STORE, options(dialect));
    return output;
  }

  private static Map<String, TableSpec> given() {
    return Map.of("given", TableSpec.of(lake + "/given.csv"));
  }

  private static Reference.Options options(String dialect) {
    var environment =
        new Environment(Instant.EPOCH, ZoneOffset.UTC, Map.of("p", "5"), Language.named(dialect));
    return TestTable.options()
        .withEnvironment(environment)
        .withCatalog(Catalog.at(new CatalogPlace.Folder(lake + "/warehouse"), STORE));
  }
}
