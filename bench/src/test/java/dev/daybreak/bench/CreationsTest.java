package dev.daybreak.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.script.CatalogChanges;
import dev.daybreak.script.CatalogIntent;
import dev.daybreak.script.Resources;
import dev.daybreak.storage.iceberg.Attempt;
import dev.daybreak.storage.iceberg.TableNeeds;
import dev.daybreak.testkit.KnownIssue;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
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

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
"""
WAREHOUSE | CREATE SCHEMA IF NOT EXISTS Twin | SHOW SCHEMAS LIKE 'twin'
REST | CREATE SCHEMA IF NOT EXISTS Twin | SHOW SCHEMAS LIKE 'twin'
REST | CREATE TABLE IF NOT EXISTS lake.Twin (n INT) | SHOW TABLES IN lake
""")
  void aCreationIsBoundAgainOnceAnotherSpellingExists(
      ScriptRig.Kind kind, String creation, String list) throws Exception {
    try (var rig = new ScriptRig(kind, scratch)) {
      CatalogIntent late = rig.intent(creation);
      rig.run(creation.replace("Twin", "TWIN"));
      assertThatThrownBy(() -> rig.apply(late, "job", false))
          .isInstanceOfSatisfying(
              JobException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.WRITE_CONFLICT));
      assertThat(rig.run(list)).hasSize(1);
    }
  }

  @ParameterizedTest
  @CsvSource({"CREATE SCHEMA Twin,/namespaces", "CREATE TABLE lake.Twin (n INT),/rename"})
  void andWaitsWhileItsLeaderCreatesOne(String creation, String path) throws Exception {
    try (var rig = new ScriptRig(ScriptRig.Kind.REST, scratch)) {
      Resources leader = rig.resourcesOver(rig.stores);
      CatalogIntent rival = rig.intent(creation.replace("Twin", "TWIN"));
      var due = new AtomicBoolean(true);
      var end = new AtomicReference<Throwable>();
      rig.proxy.follow(
          request -> {
            if (request.method().equals("POST")
                && request.target().endsWith(path)
                && due.getAndSet(false)) {
              end.set(catchThrowable(() -> CatalogChanges.apply(rival, "rival", false, leader)));
            }
            return request.pass();
          });
      CatalogChanges.apply(rig.intent(creation), "job", false, leader);
      assertThat(end.get()).hasMessageContaining("in another letter case");
    }
  }

  @Test
  void theLoserOfTwoDropsIfExistsSucceeds() throws Exception {
    try (var rig = new ScriptRig(ScriptRig.Kind.REST, scratch)) {
      var due = new AtomicBoolean(true);
      rig.proxy.follow(
          request -> {
            if (request.method().equals("POST") && due.getAndSet(false)) {
              rig.run("DROP SCHEMA lake");
            }
            return request.pass();
          });
      assertThat(rig.run("DROP SCHEMA IF EXISTS lake; SHOW SCHEMAS")).isEmpty();
    }
  }

  @Test
  void aSweepRemovesATombstoneThatHasLandedAgain() throws Exception {
    try (var rig = new ScriptRig(ScriptRig.Kind.WAREHOUSE, scratch)) {
      rig.run("CREATE TABLE lake.t AS SELECT 1 AS n");
      CatalogIntent drop = rig.intent("DROP TABLE lake.t");
      Runnable sweep =
          () ->
              CatalogChanges.sweep(
                  drop, "job", rig.resourcesOver(rig.stores), _ -> TableNeeds.NONE);
      sweep.run();
      assertThat(rig.run("SELECT * FROM lake.t")).containsExactly("1");
      Path tombstone = Path.of(rig.folder, "lake/t/metadata/v2.metadata.json");
      Interrupted.run(
          rig,
          "DROP TABLE lake.t; CREATE TABLE lake.t AS SELECT 2 AS n",
          Interrupted.COMMIT,
          call -> {
            Object reply = call.call();
            Files.copy(tombstone, scratch.resolve("copy"));
            return reply;
          });
      Files.copy(scratch.resolve("copy"), tombstone);
      sweep.run();
      assertThat(tombstone).doesNotExist();
      assertThat(rig.run("SELECT * FROM lake.t")).containsExactly("2");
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

  /** The second begins while the first one's request is on its way, and gets time to overtake. */
  @Test
  void soDoesOneOfALeadersTwoInARestCatalog() throws Exception {
    try (var rig = new ScriptRig(ScriptRig.Kind.REST, scratch)) {
      CatalogIntent drop = rig.intent("DROP SCHEMA lake");
      Resources leader = rig.resourcesOver(rig.stores);
      var failure = new AtomicReference<Throwable>();
      Thread second =
          Thread.ofVirtual()
              .unstarted(
                  () ->
                      failure.set(
                          catchThrowable(() -> CatalogChanges.apply(drop, "b", false, leader))));
      var begun = new AtomicBoolean();
      rig.proxy.follow(
          request -> {
            if (request.method().equals("DELETE") && !begun.getAndSet(true)) {
              second.start();
              second.join(2_000);
            }
            return request.pass();
          });
      CatalogChanges.apply(drop, "a", false, leader);
      second.join();
      assertThat(failure.get()).hasMessageContaining("Another writer has dropped");
    }
  }

  @Test
  void aLeaderThatIsDeposedBeforeItsTurnDropsNothing() throws Exception {
    try (var rig = new ScriptRig(ScriptRig.Kind.REST, scratch)) {
      CatalogIntent drop = rig.intent("DROP SCHEMA lake");
      var noted = new AtomicBoolean();
      var deposed = new AtomicBoolean();
      rig.proxy.follow(
          request -> {
            noted.compareAndSet(false, request.method().equals("POST"));
            return request.pass();
          });
      // It leads until it has been asked once after its note.
      var attempt = new Attempt("job", false, () -> !deposed.getAndSet(noted.get()));
      assertThatThrownBy(
              () ->
                  CatalogChanges.apply(
                      drop, attempt, rig.resourcesOver(rig.stores), _ -> TableNeeds.NONE))
          .hasMessageContaining("Another leader");
      assertThat(rig.run("SHOW SCHEMAS")).contains("lake");
    }
  }

  @Test
  void andOneOfTwoPools() throws Exception {
    try (var rig = new ScriptRig(ScriptRig.Kind.REST, scratch)) {
      CatalogIntent drop = rig.intent("DROP SCHEMA lake");
      var due = new AtomicBoolean(true);
      rig.proxy.follow(
          request -> {
            if (request.method().equals("DELETE") && due.getAndSet(false)) {
              rig.apply(drop, "b", false);
            }
            return request.pass();
          });
      KnownIssue.shows(
          "two-pools-drop-one-schema",
          "to raise a throwable",
          () -> assertThatThrownBy(() -> rig.apply(drop, "a", false)).hasMessageContaining("lake"));
    }
  }

  @Test
  void andACascadeThatHasOnlyEmptiedIt() throws Exception {
    try (var rig = new ScriptRig(ScriptRig.Kind.WAREHOUSE, scratch)) {
      rig.run("CREATE TABLE lake.t (n INT)");
      String drop = "DROP SCHEMA lake CASCADE";
      Throwable end =
          catchThrowable(
              () -> Interrupted.run(rig, drop, "put .*_schema.json", Interrupted.after(rig, drop)));
      KnownIssue.shows("two-cascades-succeed", "not to be null", () -> assertThat(end).isNotNull());
    }
  }

  /** If each rival could spoil the write of the one that is furthest on, none might end. */
  @ParameterizedTest
  @CsvSource({
    "CREATE VIEW IF NOT EXISTS lake.v AS SELECT 1 AS n,view",
    "CREATE FUNCTION IF NOT EXISTS lake.v() RETURNS INT RETURN 1,function"
  })
  void aRivalCreationWritesNothingThatStopsTheFirst(String creation, String kind) throws Exception {
    try (var rig = new ScriptRig(ScriptRig.Kind.WAREHOUSE, scratch)) {
      String write = "put .*/%s.json".formatted(kind);
      Interrupted.run(
          rig,
          creation,
          write,
          2,
          last -> {
            CompletableFuture.runAsync(
                    () ->
                        Interrupted.run(
                            rig,
                            creation,
                            write,
                            first -> {
                              Object reply = first.call();
                              assertThat(Path.of(rig.folder, "lake/v/metadata", kind + ".json"))
                                  .content()
                                  .contains("\"value\"");
                              return reply;
                            }),
                    Thread::startVirtualThread)
                .join();
            return last.call();
          });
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

  @ParameterizedTest
  @CsvSource({"Sales,sales,_spelling", "Sales,sales,_schema", "sales,SALES,_schema"})
  void soDoesOneOfTwoPoolsSchemas(String slow, String rival, String file) throws Exception {
    try (var rig = new ScriptRig(ScriptRig.Kind.WAREHOUSE, scratch)) {
      assertThatThrownBy(
              () ->
                  Interrupted.run(
                      rig,
                      "CREATE SCHEMA " + slow,
                      "put .*/" + file + ".*",
                      Interrupted.after(rig, "CREATE SCHEMA " + rival)))
          .hasMessageContaining("already");
      assertThat(rig.run("SHOW SCHEMAS LIKE 's*'")).containsExactly(rival);
      assertThat(
              rig.run(
                  "DROP SCHEMA sales; CREATE SCHEMA %s; SHOW SCHEMAS LIKE 's*'".formatted(slow)))
          .containsExactly(slow);
    }
  }

  @Test
  void aDamagedTableFailsNoList() throws Exception {
    try (var rig = new ScriptRig(ScriptRig.Kind.WAREHOUSE, scratch)) {
      rig.run("CREATE TABLE lake.bad (n INT); CREATE TABLE lake.good (n INT)");
      Files.writeString(Path.of(rig.folder, "lake/bad/metadata/v1.metadata.json"), "{");
      assertThat(rig.run("SHOW TABLES IN lake"))
          .containsExactly("lake,bad,false", "lake,good,false");
      assertThat(rig.run("SHOW TABLE EXTENDED IN lake LIKE '*'"))
          .contains("Table: bad", "Table: good");
      rig.refuses("DROP SCHEMA lake CASCADE", "damaged");
    }
  }
}
