package dev.daybreak.reference;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.daybreak.plan.table.TableSpec;
import dev.daybreak.sql.Environment;
import dev.daybreak.sql.syntax.Language;
import dev.daybreak.storage.iceberg.Catalog;
import dev.daybreak.storage.iceberg.CatalogPlace;
import dev.daybreak.storage.store.ObjectStores;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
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
        CREATE TABLE t AS SELECT 1 AS n; CREATE SCHEMA shop; CREATE SCHEMA other;
        CREATE TABLE shop.t AS SELECT 2 AS n; CREATE TABLE other.t AS SELECT 3 AS n;
        CREATE TABLE shop.given AS SELECT 0 AS n;
        CREATE FUNCTION shop.f(x INT) RETURNS INT RETURN x * 10;
        USE other; CREATE VIEW shop.v AS SELECT n + 1 AS n FROM t;
        CREATE TABLE gone AS SELECT 1 AS n; CREATE VIEW shop.broken AS TABLE gone; DROP TABLE gone""",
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
          2    | duckdb | USE shop; FROM t
          4    | duckdb | USE shop; FROM v
          40   | duckdb | USE shop; CREATE TEMP VIEW t AS FROM v; SELECT f(n) AS n FROM t
          2    | spark  | USE other; USE spark_catalog.SHOP; USE spark_catalog; TABLE t
          1    | spark  | USE spark_catalog; TABLE t
          3    | spark  | SET s = other; USE ${s}; TABLE t
          7    | spark  | USE shop; TABLE given
          11   | spark  | USE shop; SELECT given.n + v.n AS n FROM given, v
          6    | spark  | USE shop; SELECT t.n + v.n AS n FROM t, v
          20   | spark  | USE shop; DECLARE x = (SELECT max(n) FROM t); SELECT f(x) AS n
          5    | spark  | USE shop; CREATE TEMP VIEW t AS SELECT n + 3 AS n FROM shop.t; TABLE t
          8    | spark  | USE shop; CREATE TEMP VIEW broken AS TABLE v; SELECT broken.n + v.n AS n FROM broken, v
          -4   | spark  | USE shop; CREATE TEMP FUNCTION f(x INT) RETURNS INT RETURN -x; SELECT f(n) AS n FROM v
          shop | spark  | USE shop; SELECT current_schema() AS n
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
          already has or reads   | duckdb | USE shop; CREATE TEMP VIEW a AS FROM t; CREATE TEMP VIEW T AS FROM v; FROM a
          already has or reads   | duckdb | CREATE TEMP VIEW a AS SELECT 1; CREATE TEMP VIEW a AS SELECT 2; FROM a
          after the job's query  | duckdb | USE shop; FROM t; FROM v
          change of the catalog  | duckdb | CREATE TABLE shop.u AS SELECT 1 AS n; FROM shop.u
          of a stored view       | duckdb | SET threads = 1; DROP VIEW IF EXISTS v; SELECT 1
          of a stored view       | spark  | USE shop; DROP VIEW IF EXISTS v; TABLE t
          no output              | spark  | USE shop; MSCK REPAIR TABLE t; TABLE t
          USE after a view       | spark  | USE shop; CREATE TEMP VIEW a AS TABLE t; USE other; TABLE a
          missing                | spark  | USE missing; TABLE t
          """)
  void whatWouldNotBeObeyedIsRefused(String words, String dialect, String sql) {
    assertThatThrownBy(() -> outputOf(sql, dialect)).hasMessageContaining(words);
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
