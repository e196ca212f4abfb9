package dev.daybreak.bench;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.bench.faults.StoreRequest;
import dev.daybreak.plan.Field;
import dev.daybreak.plan.Type;
import dev.daybreak.plan.table.TableSpec;
import dev.daybreak.script.CatalogIntent;
import dev.daybreak.sql.syntax.Language;
import dev.daybreak.sql.syntax.Names;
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

  private void giveFile(Path folder, String name, String text) throws IOException {
    Files.createDirectories(folder.resolve(name).getParent());
    Files.writeString(folder.resolve(name), text);
    rig.tables.put("e", TableSpec.of(folder.toString()));
  }

  @Test
  void aViewReadsItsFilesInItsOwnDialect(@TempDir Path folder) throws IOException {
    giveFile(folder, "month=01/a.csv", "id,hub\n1,\"\"\n");
    String view = "CREATE VIEW lake.%s AS SELECT concat(month, '-', hub IS NULL) AS n FROM e";
    rig.run(Language.DUCKDB, view.formatted("duck"));
    rig.run(view.formatted("spark"));
    String all = "SELECT d.n d, s.n s, concat(month, '') e FROM lake.duck d, lake.spark s, e";
    assertThat(rig.run(Language.DUCKDB, all)).containsExactly("d,s,e", "01-false,1-true,01");
    assertThat(rig.run(all)).containsExactly("01-false,1-true,1");
  }

  @Test
  void aViewReadsItsFilesInItsOwnZone(@TempDir Path folder) throws IOException {
    giveFile(folder, "a.csv", "id,ts\n1,1970-01-01 09:00:00\n");
    String view = "CREATE VIEW lake.%s AS SELECT unix_timestamp(ts) AS n FROM e";
    String inTokyo = "SET TIME ZONE 'Asia/Tokyo';";
    rig.run(view.formatted("utc") + ";" + inTokyo + view.formatted("tokyo"));
    String both = "SELECT u.n u, t.n t FROM lake.utc u, lake.tokyo t";
    assertThat(rig.run(both)).containsExactly("32400,0");
    assertThat(rig.run(inTokyo + both)).containsExactly("32400,0");
    assertThat(rig.run(Language.DUCKDB, both)).containsExactly("u,t", "32400,0");
  }

  @Test
  void aViewKeepsTheTypesAndTheOrderOfItsFiles(@TempDir Path folder) throws IOException {
    giveFile(folder, "a.json", "{\"to\": 1.5, \"a\": 2, \"p\": {\"y x\": 1, \"b\": 2}}\n");
    rig.run(Language.DUCKDB, "CREATE VIEW lake.v AS FROM e UNION ALL SELECT 7, 8, NULL");
    giveFile(folder, "a.json", "{\"to\": 1, \"a\": null, \"p\": {\"b\": 2, \"y x\": 1}}\n");
    assertThat(rig.run("SELECT `to`, a, p.* FROM lake.v")).containsExactly("1.0,,1,2", "7.0,8,,");
    giveFile(folder, "a.json", "{\"to\": 1, \"a\": 2.5, \"p\": null}\n");
    rig.refuses("SELECT a FROM lake.v", "does not fit BIGINT");
    var declared = List.of(new Field("a", Type.DOUBLE));
    rig.tables.put("e", new TableSpec(folder.toString(), null, declared, List.of()));
    rig.refuses("SELECT a FROM lake.v", "has recorded column \"a\"");
  }

  @Test
  void aStoredFunctionDoesSoToo(@TempDir Path folder) throws IOException {
    giveFile(folder, "month=01/a.csv", "id\n1\n");
    rig.run(
        "CREATE FUNCTION lake.f() RETURNS STRING RETURN (SELECT max(concat(month, '')) FROM e)");
    assertThat(rig.run(Language.DUCKDB, "SELECT lake.f() f")).containsExactly("f", "1");
  }

  @Test
  void anOldViewNeedsDeclaredFiles(@TempDir Path folder) throws IOException {
    giveFile(folder, "month=01/a.csv", "id,hub\n1,\"\"\n");
    oldViewOfJson("concat(month, '-', hub IS NULL)");
    List<Field> hub = List.of(new Field("hub", Type.VARCHAR));
    for (List<Field> columns : List.of(List.<Field>of(), hub)) {
      rig.tables.put("e", new TableSpec(folder.toString(), null, columns, List.of()));
      rig.refuses("TABLE lake.v", "Create it again");
    }
    rig.tables.put(
        "e",
        new TableSpec(folder.toString(), null, hub, List.of(new Field("month", Type.VARCHAR))));
    assertThat(rig.run("TABLE lake.v")).containsExactly("01-false");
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
