package dev.daybreak.bench;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.bench.faults.StoreRequest;
import dev.daybreak.plan.table.TableSpec;
import dev.daybreak.script.CatalogIntent;
import dev.daybreak.sql.syntax.Language;
import dev.daybreak.sql.syntax.Names;
import dev.daybreak.testkit.KnownIssue;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.iceberg.Schema;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.inmemory.InMemoryFileIO;
import org.apache.iceberg.rest.RESTCatalog;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.view.View;
import org.apache.iceberg.view.ViewBuilder;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A view means what it did, also in DuckDB's dialect, and beside another engine. */
class ViewMeaningsTest {
  private static final TableIdentifier NAME = TableIdentifier.of("lake", "v");
  private static final String ALTER = "ALTER VIEW lake.v SET TBLPROPERTIES (team = 'pricing')";

  private final RESTCatalog other = new RESTCatalog();
  private ScriptRig rig;

  @BeforeEach
  void start(@TempDir Path scratch) throws Exception {
    rig = new ScriptRig(ScriptRig.Kind.REST, scratch);
    other.initialize(
        "other",
        Map.of("uri", rig.server.uri().toString(), "io-impl", InMemoryFileIO.class.getName()));
    rig.run("CREATE TABLE lake.t AS SELECT 'Oslo' AS origin, 'Lima' AS dest");
  }

  @AfterEach
  void stop() throws IOException {
    other.close();
    rig.close();
  }

  private ViewBuilder view(String sql, String... columns) {
    return view(Language.SPARK, sql, columns);
  }

  private ViewBuilder view(Language language, String sql, String... columns) {
    var schema =
        new Schema(
            IntStream.range(0, columns.length)
                .mapToObj(
                    i -> Types.NestedField.optional(i + 1, columns[i], Types.StringType.get()))
                .toList());
    return other
        .buildView(NAME)
        .withSchema(schema)
        .withDefaultNamespace(NAME.namespace())
        .withQuery(Names.fold(language.name()), sql);
  }

  @Test
  void aChangeOfPropertiesLeavesEveryVersionAsItIs() {
    view("SELECT 'old' AS x", "x").create();
    View before =
        view("SELECT 'new' AS x", "x")
            .withQuery("trino", "SELECT 'new' x")
            .withDefaultCatalog("far")
            .replace();
    rig.run(ALTER);
    View after = other.loadView(NAME);
    assertThat(after.versions()).hasSize(2).containsExactlyElementsOf(before.versions());
    assertThat(after.properties())
        .containsEntry("team", "pricing")
        .doesNotContainKey("version.history.num-entries");
  }

  @Test
  void aChangeOfPropertiesUndoesNoReplacement() {
    rig.run("CREATE VIEW lake.v AS SELECT 'old' AS x");
    CatalogIntent alter = rig.intent(ALTER);
    rig.run("CREATE OR REPLACE VIEW lake.v AS SELECT 'new' AS x");
    rig.apply(alter, "job", false);
    assertThat(rig.run("SELECT * FROM lake.v")).containsExactly("new");
    assertThat(other.loadView(NAME).properties()).containsEntry("team", "pricing");
  }

  @Test
  void aViewOfAnotherCatalogDoesNotReadThisOne() {
    view("SELECT origin FROM t", "origin").withDefaultCatalog("far").create();
    rig.refuses("SELECT * FROM lake.v", "another catalog");
  }

  @Test
  void theNamesOfAnEarlierQuerySwapNothing() {
    rig.run("CREATE VIEW lake.v AS SELECT origin, dest FROM lake.t");
    view("SELECT dest, origin FROM t", "dest", "origin").replace();
    assertThat(rig.run("SELECT origin, dest FROM lake.v")).containsExactly("Oslo,Lima");
  }

  @Test
  void sparksOwnViewIsReadInItsUsersZone() {
    view("SELECT from_unixtime(0, 'HH')", "h")
        .withProperty("spark.query-column-names", "from_unixtime(0, HH)")
        .create();
    assertThat(rig.run("SET TIME ZONE 'America/Chicago'; SELECT * FROM lake.v"))
        .containsExactly("18");
  }

  @ParameterizedTest
  @ValueSource(strings = {"SELECT *, 2 AS price FROM t", "FROM (SELECT *, 2 AS price FROM t)"})
  void inDuckDbANewColumnTakesNoOthersPlace(String query) {
    assertThat(
            rig.run(
                Language.DUCKDB,
                "USE lake; CREATE VIEW v AS %s; ALTER TABLE t ADD COLUMN dest_2 INT; FROM v"
                    .formatted(query)))
        .containsExactly("origin,dest,price", "Oslo,Lima,2");
    rig.refuses(
        "ALTER TABLE lake.t ADD COLUMN price INT; SELECT * FROM lake.v", "Create the view again");
  }

  @Test
  void aReplacementKeepsAnotherEnginesHistory() {
    var first = view("SELECT 'old' AS x", "x").create().currentVersion();
    rig.run("CREATE OR REPLACE VIEW lake.v AS SELECT 'new' AS x");
    assertThat(view("SELECT 'newer' AS x", "x").replace().versions()).hasSize(3).contains(first);
  }

  @ParameterizedTest
  @CsvSource({"x,1", "y,1", "x,12", "y,12"})
  void aLateCopyOfAReplacementUndoesNoLaterOneInAHistory(String column, int later)
      throws Exception {
    view("SELECT 'old' AS x", "x").create();
    List<StoreRequest> sent = new CopyOnWriteArrayList<>();
    rig.proxy.follow(
        request -> {
          if (request.method().equals("POST") && request.target().endsWith("/v")) {
            sent.add(request);
          }
          return request.pass();
        });
    rig.run("CREATE OR REPLACE VIEW lake.v AS SELECT 'late' AS " + column);
    for (int n = 1; n <= later; n++) {
      view("SELECT '%d' AS x".formatted(n), "x")
          .withProperty("spark.query-column-names", "x")
          .replace();
    }
    var _ = sent.getFirst().pass();
    assertThat(rig.run("SELECT * FROM lake.v")).containsExactly(String.valueOf(later));
  }

  @Test
  void twoReplacementsThatRaceInAHistoryEachActOnce() {
    view("SELECT 'old' AS x", "x").create();
    CatalogIntent rival =
        rig.intent("CREATE OR REPLACE VIEW lake.v (x) AS SELECT concat('a', 'b')");
    var due = new AtomicBoolean(true);
    rig.proxy.follow(
        request -> {
          if (request.method().equals("POST")
              && request.target().endsWith("/v")
              && due.getAndSet(false)) {
            rig.apply(rival, "rival", false);
          }
          return request.pass();
        });
    rig.run("CREATE OR REPLACE VIEW lake.v AS SELECT 'last' AS x");
    rig.apply(rival, "rival", true);
    assertThat(rig.run("SELECT * FROM lake.v")).containsExactly("last");
    assertThat(other.loadView(NAME).versions()).hasSize(3);
  }

  @Test
  void aCachedViewSeesRowsThatItsScriptHasWrittenSince() {
    String script =
        """
        CREATE OR REPLACE TABLE lake.ev AS SELECT 1 AS id, now() AS ts;
        CACHE TABLE due AS SELECT * FROM lake.ev WHERE ts <= now();
        CREATE OR REPLACE TABLE lake.early AS SELECT * FROM due; INSERT INTO lake.ev SELECT 2, now();
        """;
    assertThat(rig.run(script + "CLEAR CACHE; SELECT count(*) FROM due")).containsExactly("2");
    var cached = rig.run(script + "SELECT count(*) FROM due");
    assertThat(cached).containsExactly("2");
  }

  @Test
  void aViewKeepsItsOwnClockBesideACachedViewOfIt() {
    var same =
        rig.run(
            """
    CREATE TEMPORARY VIEW v AS SELECT id, now() AS at FROM range(2);
    CACHE TABLE c AS SELECT max(at) AS at FROM v; CREATE TABLE lake.log AS SELECT * FROM c;
    SELECT DISTINCT c.at = v.at FROM c, v
    """);
    assertThat(same).containsExactly("false");
  }

  /** With the properties that 0.4.0 gave it. */
  private ViewBuilder oldView(String query, String... columns) {
    return view(query, columns)
        .withProperty("spark.query-column-names", String.join(",", columns))
        .withProperty("daybreak.setting.ansi", "true")
        .withProperty("daybreak.setting.zone", "Z")
        .withProperty(
            "daybreak.settings-of", UUID.nameUUIDFromBytes(query.getBytes(UTF_8)).toString());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT n FROM VALUES (1), (3) v(n) -- from C:\\feeds\\\nWHERE n > 2",
        "SELECT length('a\\\nb') AS n -- it's C:\\\nFROM t",
        "SELECT n FROM t, (SELECT length(t.dest) - 1 AS n)",
        "SELECT z.b AS n FROM VALUES (struct(1 AS a, 3 AS b)) v(z)",
        "SELECT day(max(a)) AS n FROM VALUES (DATE '2026-01-01'), ('2026-01-03') v(a)",
        "SELECT sum(id) AS n FROM range(5) NATURAL JOIN (SELECT 3 AS ID)"
      })
  void anOldViewKeepsItsMeaning(String query) {
    oldView(query, "n").create();
    assertThat(rig.run("TABLE lake.v")).containsExactly("3");
  }

  @ParameterizedTest
  @EnumSource(Language.class)
  void anOldPivotKeepsItsGroupsBesideAStructsField(Language language) {
    rig.run(
        """
        CREATE TABLE lake.p AS SELECT * FROM VALUES ('air', named_struct('kg', 1), 7),
          ('air', named_struct('kg', 2), 7), ('air', named_struct('kg', 2), 8) v(kind, parcel, kg)""");
    String query = "SELECT * FROM p PIVOT (sum(parcel.kg) FOR kind IN ('air'))";
    (language == Language.SPARK
            ? oldView(query, "parcel", "air")
            : view(language, query, "parcel", "air")
                .withProperty("spark.query-column-names", "parcel,air"))
        .create();
    assertThat(rig.run("SELECT parcel.kg, air FROM lake.v")).containsExactly("1,1", "2,4");
    assertThat(
            rig.run(language, "USE lake; CREATE OR REPLACE VIEW v AS %s; TABLE v".formatted(query)))
        .containsExactly("kg,air", "7,3", "8,2");
  }

  @Test
  void anOldPivotKeepsItsGroupsBesideALambda() {
    String query =
        """
        SELECT * FROM VALUES (1, 'a', array(1, 2)), (2, 'a', array(3)) v(x, kind, a)
        PIVOT (sum(size(filter(a, x -> x > 1))) FOR kind IN ('a'))""";
    oldView(query, "a").create();
    assertThat(rig.run("TABLE lake.v")).containsExactly("2");
    assertThat(rig.run("CREATE OR REPLACE VIEW lake.v AS %s; TABLE lake.v".formatted(query)))
        .containsExactly("1,1", "2,1");
  }

  private void giveJson(Path folder, String... strings) throws IOException {
    Path file = folder.resolve("e.jsonl");
    Files.write(file, Stream.of(strings).map("{\"d\": \"%s\"}"::formatted).toList());
    rig.tables.put("e", TableSpec.of(file.toString()));
  }

  private void oldViewOfJson(String value) {
    oldView("SELECT %s AS n FROM e".formatted(value), "n")
        .withProperty("daybreak.setting.tables", "e")
        .create();
  }

  @ParameterizedTest
  @CsvSource({
    "2026-01-14, 2026-01-02, max(d + 1), 2026-01-15",
    "2026-01-14, '', max(d + 1), 2026-01-15",
    "2026-01-14, '', count(d), 1",
    "9999-12-31, '', max(d - 1), 9999-12-30",
    "0001-01-01, 9999-12-31, min(d + 1), 0001-01-02",
    "9999-12-31 23:59:59.999999, '', hour(max(d)), 23",
    "1970-01-01T01:00:03+01:00, 1970-01-01T00:00:04Z, max(unix_timestamp(d)), 4",
    "2026-01-14T08:00:00, 2026-01-14 09:00:00, hour(max(d)), 9"
  })
  void anOldViewKeepsTheDatesOfJson(
      String first, String second, String value, String expected, @TempDir Path folder)
      throws IOException {
    giveJson(folder, first, second);
    oldViewOfJson(value);
    for (Language language : Language.values()) {
      assertThat(rig.run(language, "TABLE lake.v")).containsExactly("n", expected);
    }
  }

  @Test
  void aNewViewOfDuckDbsIsNotTakenForAnOldOne(@TempDir Path folder) throws IOException {
    giveJson(folder, "2026-01-14", "");
    assertThat(
            rig.run(Language.DUCKDB, "CREATE VIEW lake.v AS SELECT count(d) n FROM e; FROM lake.v"))
        .containsExactly("n", "2");
  }

  @Test
  void aNewViewOfDuckDbsKeepsTheDatesOfJsonForSpark(@TempDir Path folder) throws IOException {
    giveJson(folder, "2026-01-14");
    rig.run(Language.DUCKDB, "CREATE VIEW lake.v AS SELECT d + 1 AS n FROM e");
    assertThat(rig.run("TABLE lake.v")).containsExactly("2026-01-15");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "p.d <> '' | true",
        "p.d LIKE '2026-01-%' | true",
        "p.l[0] | 14-01-2026",
        "substr(p.b, 1, 2) | 08",
        "get_json_object(p, '$.b') | 08:00:00",
        "left(to_json(p), 4) = concat('{', chr(34), 'd', chr(34)) | true"
      })
  void anOldViewKeepsTheNestedStringsOfJson(String value, String expected, @TempDir Path folder)
      throws IOException {
    String record =
        "{\"p\": {\"d\": \"2026-01-14\", \"l\": [\"14-01-2026\"], \"b\": \"08:00:00\"}}";
    rig.tables.put(
        "e", TableSpec.of(Files.writeString(folder.resolve("e.jsonl"), record).toString()));
    oldViewOfJson(value);
    for (Language language : Language.values()) {
      assertThat(rig.run(language, "TABLE lake.v")).containsExactly("n", expected);
    }
  }

  @Test
  void aViewOfDuckDbsKeepsTheFoldersTextForSpark(@TempDir Path folder) throws IOException {
    Files.writeString(
        Files.createDirectory(folder.resolve("month=01")).resolve("a.csv"), "id\n1\n");
    rig.tables.put("e", TableSpec.of(folder.toString()));
    String view = "CREATE VIEW lake.v AS SELECT concat('2026-', month) AS n FROM e; FROM lake.v";
    assertThat(rig.run(Language.DUCKDB, view)).containsExactly("n", "2026-01");
    KnownIssue.shows(
        "view-answers-by-readers-dialect",
        "2026-1",
        () -> assertThat(rig.run("TABLE lake.v")).containsExactly("2026-01"));
  }

  @Test
  void besideSuchAViewTheyAreDates(@TempDir Path folder) throws IOException {
    Path file = Files.writeString(folder.resolve("e.jsonl"), "{\"p\": {\"d\": \"2026-01-14\"}}");
    rig.tables.put("e", TableSpec.of(file.toString()));
    oldViewOfJson("p.d <> ''");
    assertThat(rig.run(Language.DUCKDB, "SELECT n, p.d + 1 d, p ->> 'd' t FROM lake.v, e"))
        .containsExactly("n,d,t", "true,2026-01-15,2026-01-14");
  }

  @Test
  void anOldViewKeepsTheZerosOfAFolder(@TempDir Path folder) throws IOException {
    Files.writeString(
        Files.createDirectory(folder.resolve("month=01")).resolve("a.csv"), "id\n1\n");
    rig.tables.put("e", TableSpec.of(folder.toString()));
    oldViewOfJson("concat('2026-', month)");
    assertThat(rig.run(Language.DUCKDB, "TABLE lake.v")).containsExactly("n", "2026-01");
    KnownIssue.shows(
        "old-view-gets-new-file-types",
        "2026-1",
        () -> assertThat(rig.run("TABLE lake.v")).containsExactly("2026-01"));
  }

  @Test
  void anOldViewIsNotHeldToTheTypesThatItsReleaseComputed() {
    oldView("SELECT 1.25 AS n", "n")
        .withSchema(new Schema(Types.NestedField.optional(1, "n", Types.DecimalType.of(9, 1))))
        .create();
    assertThat(rig.run("TABLE lake.v")).containsExactly("1.25");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT * FROM t x(a)",
        "SELECT * FROM (SELECT origin, dest FROM t) x(a)",
        "WITH x(a) AS (TABLE t) TABLE x"
      })
  void anOldViewMayNameOnlyTheFirstColumns(String query) {
    rig.refuses("USE lake; CREATE VIEW v AS " + query, "2 columns to name");
    oldView(query, "a", "dest").create();
    assertThat(rig.run("SELECT dest, a FROM lake.v")).containsExactly("Lima,Oslo");
    assertThat(rig.run(ALTER + "; CREATE VIEW lake.w AS TABLE lake.v; TABLE lake.w"))
        .containsExactly("Oslo,Lima");
    rig.refuses("SELECT * FROM lake.v y(b)", "2 columns to name");
  }

  @Test
  void aNewColumnShiftsNoAliasesOfAView() {
    rig.run("CREATE VIEW lake.v AS SELECT a, b FROM lake.t x(a, b)");
    rig.refuses(
        "ALTER TABLE lake.t ADD COLUMN via STRING FIRST; TABLE lake.v", "3 columns to name");
  }
}
