package dev.daybreak.bench;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.daybreak.bench.faults.StoreRequest;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.script.CatalogChanges;
import dev.daybreak.script.CatalogIntent;
import dev.daybreak.script.Resources;
import dev.daybreak.storage.iceberg.Catalog;
import dev.daybreak.storage.iceberg.CatalogSettings;
import dev.daybreak.storage.store.Condition;
import dev.daybreak.storage.store.ObjectStore;
import dev.daybreak.storage.store.StoreException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Changes of the catalog whose leader dies, or whose requests come late. */
class CatalogFaultsTest {
  private static final String SETUP =
      "CREATE TABLE lake.t AS SELECT 1 AS n; INSERT INTO lake.t VALUES (2); CREATE VIEW lake.v AS SELECT 1 AS a";

  private static final String LATER =
      """
      DROP TABLE IF EXISTS lake.t; DROP TABLE IF EXISTS lake.u; DROP VIEW IF EXISTS lake.w;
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
        "CREATE VIEW lake.w AS SELECT 2 AS a",
        "DROP VIEW lake.v",
        "CALL system.expire_snapshots('lake.t', TIMESTAMP '2999-01-01 00:00:00')");
  }

  /** From the n-th on, its writes and deletes are held back, and their caller hears nothing. */
  private static ObjectStore holdingBack(ObjectStore store, int n, List<Callable<Object>> held) {
    var writes = new AtomicInteger();
    return beforeWrites(
        store,
        (method, args) -> {
          if (writes.incrementAndGet() >= n) {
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
        });
  }

  private static ObjectStore beforeWrites(ObjectStore store, BiConsumer<Method, Object[]> before) {
    return (ObjectStore)
        Proxy.newProxyInstance(
            ObjectStore.class.getClassLoader(),
            new Class<?>[] {ObjectStore.class},
            (_, method, args) -> {
              if (method.getName().matches("put|delete")) {
                before.accept(method, args);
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

  /** The first try's note gets an error, and lands just before the second try's. */
  @ParameterizedTest
  @CsvSource({
    "TABLE lake.u (n INT), DOUBTFUL",
    "TABLE lake.u (n INT), GIVEN_UP",
    "VIEW lake.u AS SELECT 1 AS n, GIVEN_UP"
  })
  void aCreationsLateNoteStillFindsWhatItNames(String what, StoreException.Kind error)
      throws Exception {
    try (var rig = new ScriptRig(ScriptRig.Kind.REST, scratch)) {
      CatalogIntent intent = rig.intent("CREATE " + what);
      List<Object[]> notes = new CopyOnWriteArrayList<>();
      Resources late = withLateNote(rig, error, notes);
      assertThatThrownBy(() -> CatalogChanges.apply(intent, "job", false, late))
          .hasMessageContaining("No reply");

      CatalogChanges.apply(intent, "job", true, late);
      assertThat(notes).hasSize(2);
      assertThat(namesInLake(rig)).containsExactly("u");
    }
  }

  @Test
  void aCatalogThatAllowsOneTableInAFolderIsRidOfAnEarlierTrys() throws Exception {
    try (var rig = new ScriptRig(ScriptRig.Kind.REST, scratch)) {
      CatalogIntent intent = rig.intent("CREATE TABLE lake.u (n INT)");
      var first = new AtomicBoolean(true);
      rig.proxy.follow(
          request -> {
            if (!new String(request.body(), UTF_8).contains("assert-create")) {
              return request.pass();
            }
            if (!namesInLake(rig).isEmpty()) {
              return request.reply(403, "The folder is taken");
            }
            byte[] reply = request.pass();
            return first.getAndSet(false) ? request.reply(504, "No reply") : reply;
          });
      assertThatThrownBy(() -> rig.apply(intent, "job", false)).hasMessageContaining("No reply");

      rig.apply(intent, "job", true);
      assertThat(namesInLake(rig)).containsExactly("u");
    }
  }

  @Test
  void andThereALateNoteNamesATableThatIsKnownToBeWithdrawn() throws Exception {
    try (var rig = new ScriptRig(ScriptRig.Kind.REST, scratch)) {
      CatalogIntent intent = rig.intent("CREATE TABLE lake.u (n INT)");
      rig.proxy.follow(
          request ->
              new String(request.body(), UTF_8).contains("assert-create")
                      && !namesInLake(rig).isEmpty()
                  ? request.reply(403, "The folder is taken")
                  : request.pass());
      Resources late =
          withLateNote(rig, StoreException.Kind.DOUBTFUL, new CopyOnWriteArrayList<>());
      assertThatThrownBy(() -> CatalogChanges.apply(intent, "job", false, late))
          .hasMessageContaining("No reply");

      CatalogChanges.apply(intent, "job", true, late);
      assertThat(namesInLake(rig)).containsExactly("u");
    }
  }

  private static Resources withLateNote(
      ScriptRig rig, StoreException.Kind error, List<Object[]> notes) {
    return rig.resourcesOver(
        beforeWrites(
            rig.stores,
            (_, args) -> {
              if (args[0] instanceof String url && url.endsWith(".created")) {
                notes.add(args);
                if (notes.size() == 1) {
                  throw new StoreException(error, "No reply");
                }
                if (url.equals(notes.getFirst()[0])) {
                  rig.stores.put(url, (byte[]) notes.getFirst()[1], Condition.IF_ABSENT);
                }
              }
            }));
  }

  /** With those that SHOW hides. */
  private static List<String> namesInLake(ScriptRig rig) {
    var lake = Namespace.of("lake");
    return Stream.of(rig.server.tables().listTables(lake), rig.server.tables().listViews(lake))
        .flatMap(List::stream)
        .map(TableIdentifier::name)
        .toList();
  }

  /** Its n-th change is held back, or lands with no reply. Later all of them come again. */
  @ParameterizedTest
  @MethodSource("statements")
  @ValueSource(strings = {"ALTER TABLE lake.t RENAME TO u", "ALTER VIEW lake.v RENAME TO w"})
  void soIsARestCatalogs(String statement) throws Exception {
    for (int n = 2; ; n++) {
      try (var rig =
          new ScriptRig(ScriptRig.Kind.REST, Files.createDirectory(scratch.resolve("at" + n)))) {
        rig.run(SETUP);
        CatalogIntent intent = rig.intent(statement);
        List<StoreRequest> sent = new CopyOnWriteArrayList<>();
        int last = n / 2;
        boolean lands = n % 2 == 1;
        rig.proxy.follow(
            request -> {
              if (request.method().equals("GET") || (sent.add(request) && sent.size() < last)) {
                return request.pass();
              }
              var _ = lands ? request.pass() : null;
              return request.reply(504, "No reply");
            });
        try {
          rig.apply(intent, "job", false);
          assertThat(last).isGreaterThan(1);
          return;
        } catch (JobException e) {
          assertThat(e.code()).isEqualTo(ErrorCode.STORE_UNAVAILABLE);
        }
        rig.proxy.heal();
        rig.apply(intent, "job", true);
        assertThat(rig.server.tables().listNamespaces()).hasSize(1);

        rig.run(LATER);
        for (StoreRequest late : sent.reversed()) {
          var _ = late.pass();
        }
        requireUntouched(rig);
        requireUntouchedByAnotherTry(rig, intent);
      }
    }
  }

  /** Runs this just before the next rename reaches the catalog. */
  private static void beforeRename(ScriptRig rig, Runnable other) {
    var due = new AtomicBoolean(true);
    rig.proxy.follow(
        request -> {
          if (request.target().endsWith("/rename") && due.getAndSet(false)) {
            other.run();
          }
          return request.pass();
        });
  }

  @ParameterizedTest
  @CsvSource({
    "DROP TABLE lake.t,true",
    "DROP TABLE lake.t,false",
    "ALTER TABLE lake.t RENAME TO u,true",
    "ALTER TABLE lake.t RENAME TO u,false"
  })
  void aTableThatIsMadeAgainWhileTheRequestIsOnItsWayKeepsItsName(
      String statement, boolean byAnotherEngine) throws Exception {
    try (var rig = new ScriptRig(ScriptRig.Kind.REST, scratch)) {
      rig.run("CREATE TABLE lake.t AS SELECT 1 AS n; CREATE TABLE lake.newer AS SELECT 7 AS n");
      CatalogIntent intent = rig.intent(statement);
      beforeRename(
          rig,
          () -> {
            if (byAnotherEngine) {
              var name = TableIdentifier.parse("lake.t");
              rig.server.tables().dropTable(name, false);
              rig.server.tables().renameTable(TableIdentifier.parse("lake.newer"), name);
            } else {
              rig.run("DROP TABLE lake.t; ALTER TABLE lake.newer RENAME TO t");
            }
          });

      assertThatThrownBy(() -> rig.apply(intent, "job", false))
          .hasMessageContaining("Another writer has dropped");
      assertThat(rig.run("SELECT * FROM lake.t")).containsExactly("7");
      assertThat(rig.server.tables().listNamespaces()).hasSize(1);
    }
  }

  /** Its leader is paused as it opens its transit, or closes it, and the next one goes on. */
  @ParameterizedTest
  @CsvSource({"TABLE,t,POST", "TABLE,t,DELETE", "VIEW,v,POST", "VIEW,v,DELETE"})
  void aRenameThatHasBeenUndoneIsNotMadeAgain(String kind, String name, String pausedAt)
      throws Exception {
    try (var rig = new ScriptRig(ScriptRig.Kind.REST, scratch)) {
      rig.run(SETUP);
      CatalogIntent intent = rig.intent("ALTER %s lake.%s RENAME TO u".formatted(kind, name));
      var due = new AtomicBoolean(true);
      rig.proxy.follow(
          request -> {
            if (request.method().equals(pausedAt) && due.getAndSet(false)) {
              rig.apply(intent, "job", true);
              rig.run("ALTER %s lake.u RENAME TO %s".formatted(kind, name));
            }
            return request.pass();
          });

      rig.apply(intent, "job", false);
      assertThat(rig.run("SHOW TABLES IN lake")).containsExactly("lake,t,false", "lake,v,false");
      assertThat(rig.server.tables().listNamespaces()).hasSize(1);
    }
  }

  @Test
  void aRenameThatIsHalfDoneIsFinishedByWhoeverWantsEitherName() throws Exception {
    try (var rig = new ScriptRig(ScriptRig.Kind.REST, scratch)) {
      rig.run("CREATE TABLE lake.t AS SELECT 1 AS n");
      CatalogIntent intent = rig.intent("ALTER TABLE lake.t RENAME TO u");
      var renames = new AtomicInteger();
      rig.proxy.follow(
          request ->
              request.target().endsWith("/rename") && renames.incrementAndGet() == 2
                  ? request.reply(504, "No reply")
                  : request.pass());
      assertThatThrownBy(() -> rig.apply(intent, "job", false)).hasMessageContaining("No reply");

      rig.run("CREATE TABLE IF NOT EXISTS lake.u (n INT); INSERT INTO lake.u VALUES (2)");
      rig.apply(intent, "job", true);
      assertThat(rig.run("SELECT * FROM lake.u")).containsExactly("1", "2");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"/namespaces", "/rename"})
  void aCatalogThatAllowsNoTransitGetsNoDropOrRename(String refused) throws Exception {
    try (var rig = new ScriptRig(ScriptRig.Kind.REST, scratch)) {
      rig.run(SETUP);
      rig.proxy.follow(
          request ->
              request.target().endsWith(refused)
                      && new String(request.body(), UTF_8).contains("daybreak_transit_")
                  ? request.reply(403, "No")
                  : request.pass());
      rig.refuses("ALTER TABLE lake.t RENAME TO u", "Cannot rename lake.t safely");
      rig.refuses("DROP VIEW lake.v", "Let the pool create and drop namespaces");
      assertThat(rig.run("SHOW TABLES IN lake")).containsExactly("lake,t,false", "lake,v,false");
      assertThat(rig.server.tables().listNamespaces()).hasSize(1);
    }
  }

  /** One statement runs whole before the other's n-th write. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aViewAndATableThatAreMadeAtOnceDoNotShareAName(boolean viewWaits) throws Exception {
    try (var rig = new ScriptRig(ScriptRig.Kind.WAREHOUSE, scratch)) {
      for (int n = 1; ; n++) {
        String name = "lake.both" + n;
        CatalogIntent view = rig.intent("CREATE VIEW %s AS SELECT 1 AS n".formatted(name));
        CatalogIntent table = rig.intent("CREATE TABLE %s (n INT)".formatted(name));
        List<Boolean> made = new CopyOnWriteArrayList<>();
        var left = new AtomicInteger(n);
        ObjectStore overtaken =
            beforeWrites(
                rig.stores,
                (_, _) -> {
                  if (left.decrementAndGet() == 0) {
                    made.add(
                        creates(viewWaits ? table : view, "other", rig.resourcesOver(rig.stores)));
                  }
                });
        made.add(creates(viewWaits ? view : table, "job", rig.resourcesOver(overtaken)));
        if (made.size() == 1) {
          return;
        }
        assertThat(made).containsExactlyInAnyOrder(true, false);
        assertThat(rig.run("SHOW TABLES IN lake")).hasSize(n);
      }
    }
  }

  private static boolean creates(CatalogIntent intent, String job, Resources resources) {
    try {
      CatalogChanges.apply(intent, job, false, resources);
      return true;
    } catch (JobException e) {
      assertThat(e.code()).isEqualTo(ErrorCode.OUTPUT_EXISTS);
      return false;
    }
  }

  private static void requireUntouchedByAnotherTry(ScriptRig rig, CatalogIntent intent) {
    try {
      rig.apply(intent, "job", true);
    } catch (JobException e) {
      assertThat(e.code()).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
    }
    requireUntouched(rig);
  }

  private static void requireUntouched(ScriptRig rig) {
    assertThat(rig.run("SHOW TABLES IN lake")).containsExactly("lake,t,false", "lake,v,false");
    assertThat(rig.run("SELECT * FROM lake.t UNION ALL SELECT * FROM lake.v"))
        .containsExactly("7", "8", "9");
  }

  @Test
  void aTokenIsRenewedBeforeItExpires() throws Exception {
    try (var rig = new ScriptRig(ScriptRig.Kind.REST, scratch)) {
      var token = new AtomicInteger();
      rig.proxy.follow(
          request -> {
            if (request.target().endsWith("/oauth/tokens")) {
              return request.reply(
                  200,
                  "{\"access_token\": \"t%s\", \"token_type\": \"bearer\", \"expires_in\": 0}"
                      .formatted(token));
            }
            return request.header("Authorization").orElse("").equals("Bearer t" + token)
                ? request.pass()
                : request.reply(501, "Expired");
          });
      Path secret = Files.writeString(scratch.resolve("secret"), "id:secret");
      var catalog =
          new Catalog(
              new CatalogSettings(
                  rig.proxy.endpoint().toString(), null, null, secret.toString(), null, null));

      String url = catalog.locate("lake.t");
      token.incrementAndGet();
      assertThat(catalog.locate("lake.t")).isEqualTo(url);
    }
  }

  @Test
  void onlyOneOfTwoDropsOfAWarehousesTableSucceeds() throws Exception {
    try (var rig = new ScriptRig(ScriptRig.Kind.WAREHOUSE, scratch)) {
      rig.run("CREATE TABLE lake.t (n INT)");
      CatalogIntent drop = rig.intent("DROP TABLE lake.t");
      rig.apply(drop, "first", false);
      rig.apply(drop, "first", true);
      assertThatThrownBy(() -> rig.apply(drop, "second", true))
          .hasMessageContaining("Another writer has dropped");
    }
  }
}
