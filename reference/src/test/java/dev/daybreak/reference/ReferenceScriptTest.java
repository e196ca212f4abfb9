package dev.daybreak.reference;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.daybreak.plan.table.TableSpec;
import dev.daybreak.sql.Environment;
import dev.daybreak.sql.syntax.Language;
import dev.daybreak.sql.syntax.StatementText;
import dev.daybreak.storage.iceberg.Catalog;
import dev.daybreak.storage.iceberg.CatalogPlace;
import dev.daybreak.storage.store.ObjectStores;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReferenceScriptTest {
  @TempDir Path dir;

  private String run(String script) throws IOException {
    Path table = Files.writeString(dir.resolve("t.csv"), "id,name\n1,a\n2,b\n3,c\n");
    Path output = dir.resolve("out.csv");
    Files.deleteIfExists(output);
    var environment =
        new Environment(Instant.EPOCH, ZoneOffset.UTC, Map.of("least", "2"), Language.SPARK);
    try (ObjectStores store = ObjectStores.fromEnvironment()) {
      ReferenceScript.run(
          script,
          Map.of("t", TableSpec.of(table.toString())),
          output.toString(),
          store,
          Reference.Options.defaults()
              .withEnvironment(environment)
              .withCatalog(
                  Catalog.at(new CatalogPlace.Folder(dir.resolve("warehouse").toString()), store)));
    }
    return Files.readString(output);
  }

  @Test
  void aVariableTakesItsValueFromAQuery() throws IOException {
    assertThat(
            run(
                """
                DECLARE n INT DEFAULT 1;
                DECLARE names ARRAY<STRING>;
                SET VAR n = n + (SELECT count(*) FROM t WHERE id >= ${least});
                SET VAR names = (SELECT collect_list(name) FROM t);
                SELECT n, typeof(n) AS type, names[2] AS last
                """))
        .isEqualTo("n,type,last\n3,int,c\n");
  }

  @Test
  void aViewKeepsItsSettingsAndLooksItsNamesUpAtEachUse() throws IOException {
    assertThat(
            run(
                """
                SET spark.sql.ansi.enabled = false;
                CREATE TEMP VIEW base AS SELECT 'none' AS name;
                CREATE TEMP VIEW lenient AS SELECT CAST(name AS INT) AS n FROM base;
                SET spark.sql.ansi.enabled = true;
                SET source = t;
                CREATE OR REPLACE TEMP VIEW base AS SELECT name FROM ${source};
                SELECT count(*) AS rows, count(n) AS numbers FROM lenient
                """))
        .isEqualTo("rows,numbers\n3,0\n");
  }

  @Test
  void aFailureNamesItsStatementAndItsPlaceInTheScript() {
    assertThatThrownBy(() -> run("SELECT 1;\n\nSELECT 2; SELECT nme FROM t;\nSELECT 4"))
        .hasMessageContainingAll(
            "Statement 3 of 4", "Nothing before it has changed", "Line 3, column 18");
    assertThatThrownBy(() -> run("CREATE TABLE made (n INT); SELECT 1; SELECT nme FROM t"))
        .hasMessageContaining("Statements 1 to 2 have run");
  }

  @Test
  void sparksSyntaxIsRefusedWithAHintInDuckDbsDialect() {
    assertThatThrownBy(
            () ->
                new StatementText("SELECT 1 DISTRIBUTE BY 1", 1, 1)
                    .parse(Language.DUCKDB, Map.of()))
        .hasMessageContaining("--dialect spark");
    assertThatThrownBy(() -> new StatementText("SELECT 1 +", 1, 1).parse(Language.DUCKDB, Map.of()))
        .hasMessageNotContaining("--dialect spark");
  }

  @Test
  void aViewCannotComeToUseItself() {
    assertThatThrownBy(
            () ->
                run(
                    "CREATE TEMP VIEW v AS SELECT 1; CREATE OR REPLACE TEMP VIEW v AS SELECT * FROM v; SELECT 1"))
        .hasMessageContaining("v would use itself");
  }

  @Test
  void settingsAndPlansCanBeShown() throws IOException {
    assertThat(run("SET b = ${least}; SET a = 1; SET c = 3; RESET c; SET"))
        .isEqualTo("key,value\na,1\nb,2\n");
    assertThat(run("SET spark.sql.ansi.enabled")).endsWith("enabled,true\n");
    assertThat(run("EXPLAIN SELECT name FROM t WHERE id > 2")).containsIgnoringCase("scan t");
  }

  @Test
  void aJobWithAnOutputReadsStoredViews() throws IOException {
    try (ObjectStores store = ObjectStores.fromEnvironment()) {
      var options =
          Reference.Options.defaults()
              .withEnvironment(
                  new Environment(Instant.EPOCH, ZoneOffset.UTC, Map.of(), Language.SPARK))
              .withCatalog(
                  Catalog.warehouse(
                      store, Files.createDirectory(dir.resolve("warehouse")).toString()));
      ReferenceScript.run(
          "CREATE TABLE t AS SELECT 1 AS n; CREATE VIEW v AS SELECT n + 1 AS m FROM t",
          Map.of(),
          null,
          store,
          options);
      String query =
          "CREATE TEMP VIEW w AS SELECT abs(m) AS m FROM default.v; SELECT m, n FROM w, default.t";
      Reference.run(query, Map.of(), dir.resolve("v.csv").toString(), store, options);
      assertThatThrownBy(
              () ->
                  Reference.run(
                      "FROM default.x", Map.of(), dir.resolve("x.csv").toString(), store, options))
          .hasMessageContaining("no table default.x");
    }
    assertThat(dir.resolve("v.csv")).hasContent("m,n\n2,1\n");
  }
}
