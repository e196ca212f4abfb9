package dev.daybreak.bench;

import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.script.CatalogChanges;
import dev.daybreak.script.CatalogIntent;
import dev.daybreak.storage.store.ObjectStore;
import dev.daybreak.storage.store.StoreException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Changes of the catalog whose leader dies, or whose requests come late. */
class CatalogFaultsTest {
  private static final String SETUP =
      "CREATE TABLE lake.t AS SELECT 1 AS n; INSERT INTO lake.t VALUES (2); CREATE VIEW lake.v AS SELECT 1 AS a";

  private static final String LATER =
      """
      DROP TABLE IF EXISTS lake.t; DROP TABLE IF EXISTS lake.u;
      CREATE TABLE lake.t AS SELECT 7 AS n; INSERT INTO lake.t VALUES (8);
      CREATE OR REPLACE VIEW lake.v AS SELECT 9 AS a
      """;

  @TempDir Path scratch;

  static Stream<String> statements() {
    return Stream.of(
        "CREATE TABLE lake.u (n INT)",
        "CREATE OR REPLACE TABLE lake.t (n INT, m INT)",
        "ALTER TABLE lake.t ADD COLUMN m INT",
        "DROP TABLE lake.t",
        "CREATE OR REPLACE VIEW lake.v AS SELECT 2 AS a",
        "DROP VIEW lake.v",
        "CALL system.expire_snapshots('lake.t', TIMESTAMP '2999-01-01 00:00:00')");
  }

  /** From the n-th on, its writes and deletes are held back, and their caller hears nothing. */
  private static ObjectStore holdingBack(ObjectStore store, int n, List<Callable<Object>> held) {
    var writes = new AtomicInteger();
    return (ObjectStore)
        Proxy.newProxyInstance(
            ObjectStore.class.getClassLoader(),
            new Class<?>[] {ObjectStore.class},
            (_, method, args) -> {
              if (method.getName().matches("put|delete") && writes.incrementAndGet() >= n) {
                // As a bucket that ignores the condition of a delete.
                held.add(
                    () -> {
                      if (method.getName().equals("put")) {
                        return method.invoke(store, args);
                      }
                      store.delete((String) args[0]);
                      return true;
                    });
                throw new StoreException(StoreException.Kind.DOUBTFUL, "No reply");
              }
              try {
                return method.invoke(store, args);
              } catch (InvocationTargetException e) {
                throw e.getCause();
              }
            });
  }

  @ParameterizedTest
  @MethodSource("statements")
  void aWarehousesStatementIsFinishedByTheNextLeaderAndHarmsNoNewerTable(String statement)
      throws Exception {
    for (int n = 1; ; n++) {
      try (var rig =
          new ScriptRig(
              ScriptRig.Kind.WAREHOUSE, Files.createDirectory(scratch.resolve("at" + n)))) {
        rig.run(SETUP);
        CatalogIntent intent = rig.intent(statement);
        List<Callable<Object>> held = new CopyOnWriteArrayList<>();
        try {
          CatalogChanges.apply(
              intent, "job", false, rig.resourcesOver(holdingBack(rig.stores, n, held)));
          assertThat(n).isGreaterThan(1);
          return;
        } catch (JobException e) {
          assertThat(e.code()).isEqualTo(ErrorCode.STORE_UNAVAILABLE);
        }
        rig.apply(intent, "job", true);
        if (statement.equals("DROP TABLE lake.t")) {
          assertThat(rig.files("t")).singleElement().asString().startsWith("dropped-");
        }
        rig.run(LATER);
        for (Callable<Object> late : List.copyOf(held)) {
          try {
            var _ = late.call();
          } catch (InvocationTargetException e) {
            assertThat(((StoreException) e.getCause()).kind())
                .isEqualTo(StoreException.Kind.CONDITION_FAILED);
          }
        }
        requireUntouchedByAnotherTry(rig, intent);
      }
    }
  }

  @ParameterizedTest
  @MethodSource("statements")
  void aRestCatalogsStatementActsOnce(String statement) throws Exception {
    try (var rig = new ScriptRig(ScriptRig.Kind.REST, scratch)) {
      rig.run(SETUP);
      CatalogIntent intent = rig.intent(statement);
      rig.apply(intent, "job", false);
      rig.apply(intent, "job", true);
      rig.run(LATER);
      requireUntouchedByAnotherTry(rig, intent);
    }
  }

  private static void requireUntouchedByAnotherTry(ScriptRig rig, CatalogIntent intent) {
    try {
      rig.apply(intent, "job", true);
    } catch (JobException e) {
      assertThat(e.code()).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
    }
    assertThat(rig.run("SHOW TABLES IN lake")).containsExactly("lake,t,false", "lake,v,false");
    assertThat(rig.run("SELECT * FROM lake.t UNION ALL SELECT * FROM lake.v"))
        .containsExactly("7", "8", "9");
  }
}
