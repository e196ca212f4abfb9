package dev.daybreak.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.iceberg.catalog.TableIdentifier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A new name needs its schema, and must be free in every letter case. */
class CreationsTest {
  @TempDir Path scratch;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
"""
WAREHOUSE | CREATE TABLE lake.t AS SELECT 1 AS n | put .*avro | 1
REST | CREATE TABLE lake.t AS SELECT 1 AS n | put .*avro | 1
WAREHOUSE | CREATE TABLE lake.t AS SELECT 1 AS n | put .*metadata.json | 1
BUCKET | CREATE TABLE lake.t (n INT) | put .*metadata.json | 1
WAREHOUSE | CREATE VIEW lake.v AS SELECT 1 AS n | put .*view.json | 1
WAREHOUSE | CREATE VIEW lake.v AS SELECT 1 AS n | put .*view.json | 2
WAREHOUSE | CREATE FUNCTION lake.f() RETURNS INT RETURN 1 | put .*function.json | 1
WAREHOUSE | CREATE FUNCTION lake.f() RETURNS INT RETURN 1 | put .*function.json | 2
""")
  void aSchemasDropStopsACreation(ScriptRig.Kind kind, String creation, String call, int nth)
      throws Exception {
    try (var rig = new ScriptRig(kind, scratch)) {
      assertThatThrownBy(
              () ->
                  Interrupted.run(
                      rig, creation, call, nth, Interrupted.after(rig, "DROP SCHEMA lake")))
          .hasMessageContaining("has no namespace lake");
      assertThat(rig.run("CREATE SCHEMA lake; SHOW TABLES IN lake")).isEmpty();
      rig.run("DROP SCHEMA lake");
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aCreationStopsASchemasDrop(int nth) throws Exception {
    try (var rig = new ScriptRig(ScriptRig.Kind.WAREHOUSE, scratch)) {
      assertThatThrownBy(
              () ->
                  Interrupted.run(
                      rig,
                      "DROP SCHEMA lake",
                      "put .*_schema.json",
                      nth,
                      Interrupted.after(rig, "CREATE TABLE lake.t (n INT)")))
          .hasMessageContaining("has created something");
      assertThat(rig.run("SHOW TABLES IN lake")).hasSize(1);
      assertThat(rig.files("t")).noneMatch(name -> name.startsWith("creating"));
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"WAREHOUSE", "REST"})
  void aListHasTablesWhoseNamesOnlyOtherEnginesAllow(ScriptRig.Kind kind) throws Exception {
    try (var rig = new ScriptRig(kind, scratch)) {
      rig.run("CREATE TABLE lake.t (n INT)");
      if (rig.server == null) {
        Files.move(Path.of(rig.folder, "lake/t"), Path.of(rig.folder, "lake/old rates"));
      } else {
        rig.server
            .tables()
            .renameTable(TableIdentifier.of("lake", "t"), TableIdentifier.of("lake", "old rates"));
      }
      assertThat(rig.run("SHOW TABLES IN lake")).containsExactly("lake,old rates,false");
    }
  }

  @Test
  void ofTwoDropsOfASchemaOneFails() throws Exception {
    try (var rig = new ScriptRig(ScriptRig.Kind.WAREHOUSE, scratch)) {
      assertThatThrownBy(
              () ->
                  Interrupted.run(
                      rig,
                      "DROP SCHEMA lake",
                      "put .*_schema.json",
                      Interrupted.after(rig, "DROP SCHEMA lake")))
          .hasMessageContaining("has no schema lake");
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"WAREHOUSE", "REST"})
  void aNameIsFoundInAnyCase(ScriptRig.Kind kind) throws Exception {
    try (var rig = new ScriptRig(kind, scratch)) {
      assertThat(
              rig.run(
"""
CREATE SCHEMA Sales; CREATE SCHEMA IF NOT EXISTS sales;
CREATE TABLE SALES.Orders (n INT); CREATE TABLE IF NOT EXISTS sales.orders (n INT);
INSERT INTO sales.orders VALUES (1); INSERT INTO Sales.Orders VALUES (2);
CREATE VIEW sales.v AS SELECT * FROM sales.ORDERS;
SELECT * FROM SALES.V"""))
          .containsExactly("1", "2");
      assertThat(rig.run("SHOW SCHEMAS LIKE 's*'")).containsExactly("Sales");
      assertThat(rig.run("SHOW TABLES IN sales")).hasSize(2);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
"""
CREATE TABLE lake.Twin (n INT) | CREATE TABLE lake.twin (n INT)
CREATE TABLE lake.twin AS SELECT 1 AS n | CREATE TABLE lake.Twin (n INT)
CREATE TABLE lake.Twin (n INT) | CREATE VIEW lake.twin AS SELECT 1 AS n
CREATE VIEW lake.twin AS SELECT 1 AS n | CREATE TABLE lake.Twin (n INT)
""")
  void ofTwoCreationsThatDifferInCaseOneFails(String slow, String rival) throws Exception {
    try (var rig = new ScriptRig(ScriptRig.Kind.WAREHOUSE, scratch)) {
      assertThatThrownBy(
              () -> Interrupted.run(rig, slow, Interrupted.COMMIT, Interrupted.after(rig, rival)))
          .hasMessageFindingMatch("already|has a view|there is one");
      assertThat(rig.run("SHOW TABLES IN lake")).hasSize(1);
    }
  }
}
