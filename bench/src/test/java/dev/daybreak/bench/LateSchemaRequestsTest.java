package dev.daybreak.bench;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.daybreak.bench.faults.StoreProxy;
import dev.daybreak.bench.faults.StoreRequest;
import dev.daybreak.reference.LocalResources;
import dev.daybreak.script.CatalogChanges;
import dev.daybreak.script.CatalogIntent;
import dev.daybreak.script.Resources;
import dev.daybreak.storage.iceberg.Catalog;
import dev.daybreak.storage.iceberg.CatalogSettings;
import dev.daybreak.storage.iceberg.rest.LateRequests;
import dev.daybreak.testkit.KnownIssue;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.iceberg.catalog.Namespace;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A schema's request gets no reply from a REST catalog that ignores Idempotency-Key. */
class LateSchemaRequestsTest {
  private final AtomicLong nanos = new AtomicLong();
  private final List<StoreRequest> held = new CopyOnWriteArrayList<>();
  private ScriptRig rig;
  private Resources leader;
  private CatalogIntent change;

  @BeforeEach
  void start(@TempDir Path scratch) throws Exception {
    rig = new ScriptRig(ScriptRig.Kind.REST, scratch);
    var catalog = new Catalog(CatalogSettings.of(rig.proxy.endpoint().toString()), nanos::get);
    leader = new LocalResources(rig.stores, catalog, rig.tables);
  }

  @AfterEach
  void stop() {
    rig.close();
  }

  private StoreProxy.Rule holding(String text) {
    return request ->
        held.isEmpty()
                && (request.head() + new String(request.body(), UTF_8)).contains(text)
                && held.add(request)
            ? request.reply(504, "Late")
            : ScriptRig.passWithoutKey(request);
  }

  private void hold(String statement, String text) {
    change = rig.intent(statement);
    rig.proxy.follow(holding(text));
    assertThatThrownBy(() -> CatalogChanges.apply(change, "job", false, leader))
        .hasMessageContaining("504");
  }

  private void tryAgain() {
    CatalogChanges.apply(change, "job", true, leader);
  }

  private void waitsUntilItCannotArrive() {
    assertThatThrownBy(this::tryAgain).hasMessageContaining("is sent again");
    nanos.addAndGet(LateRequests.LONGEST.toNanos() - 1);
    assertThatThrownBy(this::tryAgain).hasMessageContaining("is sent again");
    nanos.incrementAndGet();
  }

  private String namespaces() {
    return rig.server.tables().listNamespaces().toString();
  }

  @ParameterizedTest
  @CsvSource({"DROP SCHEMA lake,DELETE,[]", "CREATE SCHEMA s,[\"s\"],'[lake, s]'"})
  void aLostOneIsSentAgain(String statement, String text, String left) {
    hold(statement, text);
    waitsUntilItCannotArrive();
    tryAgain();
    assertThat(namespaces()).isEqualTo(left);
  }

  @Test
  void soIsAChangeOfProperties() {
    hold("ALTER SCHEMA lake SET DBPROPERTIES ('a' = 'pricing')", "pricing");
    waitsUntilItCannotArrive();
    tryAgain();
    assertThat(rig.run("DESCRIBE SCHEMA EXTENDED lake")).anyMatch(row -> row.contains("pricing"));
  }

  @ParameterizedTest
  @CsvSource({"DROP SCHEMA lake,DELETE,[]", "CREATE SCHEMA s,[\"s\"],'[lake, s]'"})
  void oneThatArrivesEndsTheWait(String statement, String text, String left) throws Exception {
    hold(statement, text);
    assertThatThrownBy(this::tryAgain).hasMessageContaining("is sent again");
    var _ = ScriptRig.passWithoutKey(held.getFirst());
    tryAgain();
    assertThat(namespaces()).isEqualTo(left);
  }

  @Test
  void aCreationThatLosesToAnotherWaitsToo() {
    hold("CREATE SCHEMA s", "[\"s\"]");
    rig.run("CREATE SCHEMA s");
    waitsUntilItCannotArrive();
    assertThatThrownBy(this::tryAgain).hasMessageContaining("already is");
  }

  @Test
  void whereKeysAreHeededItSpendsItsKey() throws Exception {
    hold("CREATE SCHEMA s", "[\"s\"]");
    rig.proxy.heal();
    rig.run("CREATE SCHEMA s");
    assertThatThrownBy(this::tryAgain).hasMessageContaining("already is");
    rig.run("DROP SCHEMA s");
    var _ = held.getFirst().pass();
    assertThat(namespaces()).isEqualTo("[lake]");
  }

  @Test
  void aDroppedSchemaStaysDroppedThoughNoNoteMayBeKept() throws Exception {
    CatalogNamesTest.forbid(
        rig, request -> request.contains("daybreak_transit"), holding("[\"s\"]"));
    change = rig.intent("CREATE SCHEMA s");
    assertThatThrownBy(() -> CatalogChanges.apply(change, "job", false, leader))
        .hasMessageContaining("504");
    tryAgain();
    rig.run("DROP SCHEMA s");
    var _ = ScriptRig.passWithoutKey(held.getFirst());
    KnownIssue.shows(
        "late-request-revives-schema",
        "lake, s",
        () -> assertThat(namespaces()).isEqualTo("[lake]"));
  }

  @Test
  void aLostOneHoldsNothingUp() {
    hold("DROP SCHEMA lake", "DELETE");
    KnownIssue.shows("lost-schema-request-waits", "is sent again", this::tryAgain);
  }

  @Test
  void oneThatIsThrottledIsSentAgainAtOnce() {
    change = rig.intent("DROP SCHEMA lake");
    rig.proxy.follow(
        request ->
            request.method().equals("DELETE") ? request.reply(429, "Slow down") : request.pass());
    assertThatThrownBy(this::tryAgain).hasMessageContaining("429");
    rig.proxy.follow(ScriptRig::passWithoutKey);
    tryAgain();
    assertThat(namespaces()).isEqualTo("[]");
  }

  @Test
  void aDropThatAnotherOvertakesIsNoSuccess() {
    hold("DROP SCHEMA lake", "DELETE");
    CatalogChanges.apply(change, "other", false, leader);
    assertThatThrownBy(this::tryAgain).hasMessageContaining("may still act");
  }

  @Test
  void aChangeOfPropertiesThatADropOvertakesFindsNoSchema() {
    hold("ALTER SCHEMA lake SET DBPROPERTIES ('a' = 'pricing')", "pricing");
    CatalogChanges.apply(rig.intent("DROP SCHEMA lake"), "other", false, leader);
    KnownIssue.shows(
        "overtaken-schema-change-is-unknown",
        "may still act",
        () -> assertThatThrownBy(this::tryAgain).hasMessageNotContaining("got no reply"));
  }

  @Test
  void norIfThatIsAnotherPools() {
    hold("DROP SCHEMA lake", "DELETE");
    rig.run("DROP SCHEMA lake");
    KnownIssue.shows(
        "overtaken-schema-drop-lands-late",
        "to raise a throwable",
        () -> assertThatThrownBy(this::tryAgain).hasMessageContaining("got no reply"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anAnsweredChangeSucceedsThoughItsSchemaIsThenDropped(boolean madeAgain) {
    rig.run("ALTER SCHEMA lake SET DBPROPERTIES ('a' = 'billing')");
    change = rig.intent("ALTER SCHEMA lake SET DBPROPERTIES ('a' = 'pricing')");
    rig.proxy.follow(
        request -> {
          byte[] reply = ScriptRig.passWithoutKey(request);
          if (new String(request.body(), UTF_8).contains("pricing")) {
            rig.server.tables().dropNamespace(Namespace.of("lake"));
            if (madeAgain) {
              rig.server.tables().createNamespace(Namespace.of("lake"));
            }
          }
          return reply;
        });
    CatalogChanges.apply(change, "job", false, leader);
    assertThat(namespaces()).isEqualTo(madeAgain ? "[lake]" : "[]");
  }

  @Test
  void anAnsweredChangeIsNotSentAgainOverARivals() {
    Map<String, String> rivals = Map.of("a", "billing", "daybreak.receipts", "rival");
    change = rig.intent("ALTER SCHEMA lake SET DBPROPERTIES ('a' = 'pricing')");
    rig.proxy.follow(
        request -> {
          byte[] reply = ScriptRig.passWithoutKey(request);
          if (new String(request.body(), UTF_8).contains("pricing")
              && held.add(request)
              && held.size() == 1) {
            rig.server.tables().setProperties(Namespace.of("lake"), rivals);
          }
          return reply;
        });
    CatalogChanges.apply(change, "job", false, leader);
    assertThat(held).hasSize(1);
    assertThat(rig.run("DESCRIBE SCHEMA EXTENDED lake")).anyMatch(row -> row.contains("billing"));
  }
}
