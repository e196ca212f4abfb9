package dev.daybreak.bench;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import dev.daybreak.bench.faults.StoreRequest;
import dev.daybreak.plan.JobException;
import dev.daybreak.script.CatalogIntent;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.iceberg.GenericStatisticsFile;
import org.apache.iceberg.Table;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.util.JsonUtil;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** REST catalogs that keep to the specification, but differ from Iceberg's test server. */
class CatalogTraitsTest {
  @TempDir Path scratch;
  private ScriptRig rig;
  private final AtomicBoolean due = new AtomicBoolean(true);

  @BeforeEach
  void start() throws Exception {
    rig = new ScriptRig(ScriptRig.Kind.REST, scratch);
    rig.run("CREATE TABLE lake.t AS SELECT 1 AS n");
  }

  @AfterEach
  void stop() {
    rig.close();
  }

  private static byte[] error(StoreRequest request, int status, String type) {
    return request.reply(
        status,
        "{\"error\":{\"message\":\"No\",\"type\":\"%s\",\"code\":%d}}".formatted(type, status));
  }

  private static String bodyOf(byte[] reply) {
    return new String(reply, UTF_8).replaceFirst("(?s)^[^{]*(\\{.*}).*", "$1");
  }

  private static boolean is(StoreRequest request, String pattern) {
    return (request.method() + " " + request.target()).matches(pattern);
  }

  private List<String> tables() {
    return rig.server.tables().listTables(Namespace.of("lake")).stream()
        .map(TableIdentifier::name)
        .toList();
  }

  @Test
  void aRenameFindsItsTransitWithoutProperties() {
    CatalogIntent rename = rig.intent("ALTER TABLE lake.t RENAME TO u");
    rig.proxy.follow(
        request -> {
          byte[] reply = request.pass();
          if (is(request, "GET .*/daybreak_transit_\\w+") && !bodyOf(reply).contains("error")) {
            return request.reply(200, "{\"namespace\":[\"any\"]}");
          }
          return is(request, "POST .*/rename") && due.getAndSet(false)
              ? request.reply(502, "Lost")
              : reply;
        });
    assertThatThrownBy(() -> rig.apply(rename, "job", false)).isInstanceOf(JobException.class);
    rig.apply(rename, "job", true);
    assertThat(tables()).containsExactly("u");
  }

  @Test
  void noTableEntersATransitThatCouldNotBeFound() {
    rig.proxy.follow(
        request ->
            is(request, "GET .*/namespaces") ? error(request, 403, "Forbidden") : request.pass());
    rig.refuses("ALTER TABLE lake.t RENAME TO u", "namespaces, list them");
    assertThat(tables()).containsExactly("t");
  }

  @ParameterizedTest
  @ValueSource(ints = {403, 409})
  void aTransitThatCannotBeDroppedHoldsUpNothingAndGivesBackWhatComesLate(int status)
      throws Exception {
    List<StoreRequest> moves = new CopyOnWriteArrayList<>();
    rig.proxy.follow(
        request -> {
          if (is(request, "POST .*/rename")) {
            moves.add(request);
          }
          return is(request, "DELETE .*/daybreak_transit_\\w+")
              ? error(request, status, "NotNow")
              : request.pass();
        });
    rig.run("ALTER TABLE lake.t RENAME TO u; ALTER TABLE lake.u RENAME TO t");
    var _ = moves.getFirst().pass();
    assertThat(rig.run("INSERT INTO lake.t VALUES (2); SELECT * FROM lake.t"))
        .containsExactly("1", "2");
    assertThat(
            rig.run(
                "DROP TABLE lake.t; CREATE TABLE lake.t AS SELECT 3 AS n; SELECT * FROM lake.t"))
        .containsExactly("3");
    assertThat(tables()).containsExactly("t");
  }

  @Test
  void aStagedTableGivesUpItsFolder() {
    Map<String, String> owners = new ConcurrentHashMap<>();
    rig.proxy.follow(
        request -> {
          if (!is(request, "POST .*/(tables|views)")) {
            return request.pass();
          }
          JsonNode asked = JsonUtil.mapper().readTree(request.body());
          String name = asked.path("name").asText();
          if (!owners.getOrDefault(asked.path("location").asText(), name).equals(name)) {
            return error(request, 409, "LocationAlreadyTaken");
          }
          byte[] reply = request.pass();
          owners.values().remove(name);
          owners.put(
              JsonUtil.mapper().readTree(bodyOf(reply)).at("/metadata/location").asText("none"),
              name);
          return reply;
        });
    assertThat(
            rig.run(
"""
CREATE TABLE lake.a AS SELECT 2 AS n;
CREATE FUNCTION lake.f(x INT) RETURNS INT RETURN x * 3;
CREATE VIEW lake.v AS SELECT lake.f(n) AS n FROM lake.a;
SELECT * FROM lake.v"""))
        .containsExactly("6");
  }

  @Test
  void racingCreatorsGetOneFolderThoughTheCatalogDrawsThem() {
    var drawn = new AtomicInteger();
    rig.proxy.follow(
        request ->
            is(request, "POST .*/tables") && !new String(request.body(), UTF_8).contains("/lake/a")
                ? request.reply(
                    200,
                    bodyOf(request.pass())
                        .replace("/lake/a\"", "/lake/a-" + drawn.incrementAndGet() + "\""))
                : request.pass());
    String first = rig.catalog.locate("lake.a");
    assertThat(rig.catalog.locate("lake.a")).isEqualTo(first).endsWith("/a-1");
    rig.run("CREATE TABLE lake.a (n INT); DROP TABLE lake.a");
    assertThat(rig.catalog.locate("lake.a")).isNotEqualTo(first);
  }

  @Test
  void anExpiryDeletesTheStatisticsOfItsSnapshotsAlone() throws IOException {
    for (String name : List.of("old.stats", "new.stats")) {
      rig.run("INSERT INTO lake.t VALUES (2)");
      Table table = rig.server.tables().loadTable(TableIdentifier.of("lake", "t"));
      Path file = Files.createFile(Path.of(rig.folder, "lake/t/metadata", name));
      table
          .updateStatistics()
          .setStatistics(
              new GenericStatisticsFile(
                  table.currentSnapshot().snapshotId(), file.toString(), 0, 0, List.of()))
          .commit();
    }
    rig.run("CALL system.expire_snapshots('lake.t', TIMESTAMP '2100-01-01 00:00:00')");
    assertThat(rig.files("t")).contains("new.stats").doesNotContain("old.stats");
  }

  @Test
  void theLoserOfACreationEndsThoughItMayDropNothing() {
    rig.proxy.follow(
        request -> {
          if (is(request, "POST .*/rename") && due.getAndSet(false)) {
            rig.run("CREATE TABLE lake.a AS SELECT 2 AS n");
          }
          return request.method().equals("DELETE") ? request.reply(501, "No") : request.pass();
        });
    assertThat(rig.run("CREATE OR REPLACE TABLE lake.a AS SELECT 3 AS n; SELECT * FROM lake.a"))
        .containsExactly("3");
  }

  @Test
  void aCreationThatIsSentTwiceLeavesOneTable() {
    rig.proxy.follow(
        request -> {
          if (is(request, "POST .*/daybreak_new_\\w+") && due.getAndSet(false)) {
            var _ = request.pass();
            return error(request, 409, "AlreadyExistsException");
          }
          return request.pass();
        });
    rig.apply(rig.intent("CREATE TABLE lake.a (n INT)"), "job", false);
    assertThat(due).isFalse();
    assertThat(tables()).containsExactlyInAnyOrder("a", "t");
  }

  @Test
  void aLostReplyToItsNoteLeavesAChangeOfASchemaInNoDoubt() {
    rig.proxy.follow(
        request -> {
          byte[] reply = request.pass();
          return is(request, "POST .*/properties") && due.getAndSet(false)
              ? request.reply(504, "Lost")
              : reply;
        });
    assertThat(
            rig.run(
                "ALTER SCHEMA lake SET DBPROPERTIES ('team' = 'pricing'); DESCRIBE SCHEMA EXTENDED lake"))
        .anyMatch(row -> row.contains("pricing"));
  }

  /** After each write, the next two reads show the catalog as it was before. */
  @Test
  void statementsWaitForAReplica() {
    Map<String, byte[]> replica = new ConcurrentHashMap<>();
    var stale = new AtomicInteger();
    rig.proxy.follow(
        request -> {
          if (!request.method().equals("GET")) {
            if (stale.getAndSet(2) <= 0) {
              replica.clear();
              copy(request, "/v1/namespaces", replica);
            }
          } else if (stale.getAndDecrement() > 0) {
            return replica.getOrDefault(
                request.target().replaceFirst("\\?.*", ""), error(request, 404, "NoSuchEntity"));
          }
          return request.pass();
        });
    assertThat(
            rig.run(
"""
CREATE TABLE lake.a (n INT);
ALTER TABLE lake.a RENAME TO b;
DROP TABLE lake.t;
INSERT INTO lake.b VALUES (2);
SELECT * FROM lake.b"""))
        .containsExactly("2");
    assertThat(tables()).containsExactly("b");
  }

  private static void copy(StoreRequest beside, String path, Map<String, byte[]> replica)
      throws IOException {
    byte[] reply =
        new StoreRequest(
                beside.store(),
                "GET " + path + " HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n",
                new byte[0])
            .pass();
    replica.put(path, reply);
    JsonNode json = JsonUtil.mapper().readTree(bodyOf(reply));
    for (JsonNode namespace : json.path("namespaces")) {
      copy(beside, path + "/" + namespace.path(0).asText(), replica);
      copy(beside, path + "/" + namespace.path(0).asText() + "/tables", replica);
    }
    for (JsonNode table : json.path("identifiers")) {
      copy(beside, path + "/" + table.path("name").asText(), replica);
    }
  }

  @Test
  void aCatalogWithNoRenameRefusesCreationsAndDrops() {
    rig.proxy.follow(
        request ->
            is(request, "POST .*/rename")
                ? request.reply(
                    404,
                    "{\"error\":{\"message\":\"Path not found\",\"type\":\"NotFound\",\"code\":404}}")
                : request.pass());
    rig.refuses("CREATE TABLE lake.u (n INT)", "has no rename");
    rig.refuses("CREATE TABLE lake.u AS SELECT 1 AS n", "has no rename");
    rig.refuses("DROP TABLE lake.t", "has no rename");
    assertThat(rig.run("SHOW TABLES IN lake")).containsExactly("lake,t,false");
  }
}
