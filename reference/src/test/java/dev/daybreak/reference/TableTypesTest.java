package dev.daybreak.reference;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.daybreak.plan.Field;
import dev.daybreak.plan.Type;
import dev.daybreak.plan.table.TableFormat;
import dev.daybreak.plan.table.TableSpec;
import dev.daybreak.storage.store.ObjectStores;
import dev.daybreak.testkit.DuckDb;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Queries of tables whose files, or folders, disagree about a column or say nothing of it. */
class TableTypesTest {
  @TempDir Path folder;
  private final DuckDb db = DuckDb.open();

  @AfterEach
  void close() {
    db.close();
  }

  private void write(String name, String query) throws IOException {
    Path file = folder.resolve("t").resolve(name);
    Files.createDirectories(file.getParent());
    db.execute("COPY (%s) TO %s".formatted(query, DuckDb.quote(file)));
  }

  /** The rows, with a space between them. */
  private String run(String sql, Field... declared) throws IOException {
    return run(sql, new TableSpec(folder + "/t", null, List.of(declared), List.of()));
  }

  private String run(String sql, TableSpec table) throws IOException {
    Path output = folder.resolve("out.csv");
    Files.deleteIfExists(output);
    Reference.run(
        sql,
        Map.of("t", table),
        output.toString(),
        ObjectStores.fromEnvironment(),
        Reference.Options.defaults().withPool(1, 1, 64 << 20));
    return String.join(" ", Files.readAllLines(output).stream().skip(1).toList());
  }

  @ParameterizedTest
  @CsvSource(
      quoteCharacter = '"',
      value = {"true", "'10'", "DATE '2026-01-01'", "[1]"})
  void onlyAQueryThatUsesAColumnOfTwoTypesIsRefused(String other) throws IOException {
    write("a.parquet", "SELECT 1 id, 9 x");
    write("b.parquet", "SELECT 2 id, %s x".formatted(other));
    assertThat(run("SELECT sum(id) FROM t")).isEqualTo("3");
    assertThat(run("WITH w AS (SELECT id, x FROM t) SELECT count(*) FROM (SELECT * FROM w)"))
        .isEqualTo("2");
    for (String sql :
        List.of(
            "SELECT * FROM t",
            "SELECT max(x) FROM t",
            "SELECT sum(x) FROM t",
            "SELECT id FROM t WHERE x > 5",
            "SELECT count(*) FROM (SELECT DISTINCT * FROM t)",
            "SELECT id FROM t ORDER BY x LIMIT 1")) {
      assertThatThrownBy(() -> run(sql), sql).hasMessageContainingAll("\"x\"", "b.parquet");
    }
    assertThatThrownBy(() -> run("SELECT x, idd FROM t")).hasMessageContaining("no column \"idd\"");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT p.n, (lag(p) OVER (ORDER BY p.n))::VARCHAR FROM t",
        "SELECT p.n, coalesce(q, p) ->> 'n', q.n FROM t",
        "SELECT list_transform(s.a, x -> x ->> 'n') FROM t"
      })
  void jsonWhoseTextIsNotKeptIsNotPrinted(String sql) throws IOException {
    writeNestedJson();
    assertThatThrownBy(() -> run(sql)).hasMessageContaining("its JSON text is not kept");
  }

  private void writeNestedJson() throws IOException {
    Files.writeString(
        Files.createDirectories(folder.resolve("t")).resolve("a.jsonl"),
        """
        {"p": {"n": 1}, "tags": ["a"], "s": {"o": {"n": 1}, "a": [{"n": 1}, {"n": 0.5}]}}
        {"p": {"n": 2.50}, "tags": ["b"], "q": {"n": 3}, "s": {"o": {"n": 0.5}}}
        """);
  }

  @Test
  void aStructIsRead() throws IOException {
    write("a.parquet", "SELECT 1 id, {'city': 'Oslo'} addr");
    assertThat(run("SELECT addr FROM t")).contains("{'city': Oslo}");
    for (String field : List.of("addr.city", "t.addr.city", "addr['city']")) {
      assertThat(run("SELECT %s AS c FROM t".formatted(field)))
          .isEqualTo(run("SELECT 'Oslo' AS c FROM t"));
    }
  }

  @Test
  void filesWithoutValuesDoNotChangeAType() throws IOException {
    write("a.parquet", "SELECT 'a' x WHERE false");
    write("b.parquet", "SELECT unnest([9, 10]) x");
    write("c.parquet", "SELECT NULL::DATE x");
    write("d.parquet", "SELECT NULL::DOUBLE x");
    write("e.parquet", "SELECT [1] x WHERE false");
    assertThat(run("SELECT max(x), count(*) FROM t")).isEqualTo("10,4");
    assertThat(run("SELECT max(x) FROM t", new Field("x", Type.BIGINT))).isEqualTo("10");
  }

  @Test
  void aColumnWithoutValuesGoesWithAnyType() throws IOException {
    write("a.csv", "SELECT unnest([1, 2]) id, NULL x");
    assertThat(run("SELECT sum(coalesce(x, 5)), max(coalesce(x, 'a')), min(year(x)) FROM t"))
        .isEqualTo("10,a,");
    assertThat(run("SELECT count(*) FROM t WHERE x > DATE '2026-01-01' OR x LIKE 'a%'"))
        .isEqualTo("0");
    assertThat(run("SELECT x, count(*), count(x), sum(x) FROM t GROUP BY x ORDER BY x"))
        .isEqualTo(",2,0,");
    assertThat(run("SELECT x, count(*) FROM t WHERE id > 5 GROUP BY ALL")).isEmpty();
    assertThat(run("SELECT * FROM t LEFT JOIN (SELECT 'a' x) USING (x) ORDER BY id"))
        .isEqualTo("1, 2,");
  }

  @Test
  void idsBesideDoublesAreNotMerged() throws IOException {
    write("a.parquet", "SELECT 1::DOUBLE id");
    write("b.parquet", "SELECT 9007199254740992 id");
    assertThat(run("SELECT count(DISTINCT id) FROM t")).isEqualTo("2");
    write("c.parquet", "SELECT 9007199254740993 id");
    assertThatThrownBy(() -> run("SELECT count(DISTINCT id) FROM t"))
        .hasMessageContainingAll("a.parquet", "9007199254740993", "c.parquet", "Declare");
    assertThat(run("SELECT count(DISTINCT id) FROM t", new Field("id", Type.BIGINT)))
        .isEqualTo("3");
  }

  @ParameterizedTest
  @CsvSource({
    "1.1 1.10, VARCHAR",
    "1.10, VARCHAR",
    "1 1.0, VARCHAR",
    "0 -0, VARCHAR",
    "12e3, VARCHAR",
    "007 7, VARCHAR",
    "%FE %FF, VARCHAR",
    "0.5 1.0 10.25, DOUBLE",
    "-1 9 10, BIGINT"
  })
  void foldersKeepTheirValuesApartAndUnchanged(String values, String type) throws IOException {
    for (String value : values.split(" ", -1)) {
      write("v=" + value + "/a.csv", "SELECT 1 n");
    }
    assertThat(run("SELECT v FROM t GROUP BY v").split(" ", -1))
        .containsExactlyInAnyOrder(values.split(" ", -1));
    assertThat(run("SELECT DISTINCT typeof(v) FROM t")).isEqualTo(type);
  }

  @Test
  void aFolderDoesNotRetypeAColumnOfTheFiles() throws IOException {
    write("code=12/price=1.50/month=09/a.parquet", "SELECT '12' code, 1.50 price, 9 AS month");
    assertThat(run("SELECT length(code), price * 2, month FROM t")).isEqualTo("2,3.00,9");
  }

  @Test
  void zeroPaddedFoldersKeepTheirZeros() throws IOException {
    for (String month : List.of("01", "09", "10")) {
      write("month=" + month + "/a.csv", "SELECT 1 n");
    }
    assertThatThrownBy(() -> run("SELECT month FROM t WHERE month >= 9"))
        .hasMessageContaining("\"partition_columns\": {\"month\": \"BIGINT\"}");
    assertThat(run("SELECT month::INT + 1, '2026-' || month FROM t WHERE month = '09'"))
        .isEqualTo("10,2026-09");
    assertThat(
            run(
                "WITH w AS (SELECT * FROM t) SELECT max(month) FROM w WHERE month::INT BETWEEN 2 AND 9.5"))
        .isEqualTo("09");
    assertThat(run("SELECT make_date(2026, month::INT, 1) FROM t WHERE month = '09'"))
        .isEqualTo("2026-09-01");
  }

  @Test
  void twoSpellingsOfNullAreNotMergedInText() throws IOException {
    for (String name : List.of("Ng", "NULL", "__HIVE_DEFAULT_PARTITION__")) {
      write("name=" + name + "/a.csv", "SELECT 1 n");
    }
    assertThat(run("SELECT sum(n) FROM t")).isEqualTo("3");
    assertThatThrownBy(() -> run("SELECT count(name) FROM t")).hasMessageContaining("name=NULL");
  }

  @Test
  void anIdThatNoStatisticsShowIsNotMergedEither() throws IOException {
    write("a.parquet", "SELECT 1::DOUBLE id");
    write("b.parquet", "SELECT 9007199254740993::UBIGINT id");
    assertThatThrownBy(() -> run("SELECT count(DISTINCT id) FROM t"))
        .hasMessageContainingAll("9007199254740993", "b.parquet", "Declare");
  }

  @ParameterizedTest
  @CsvSource({"9 10 unknown", "9 10 N%2FA", "9.50 10.25", "9 010", "2026-01-01 latest"})
  void foldersThatMayBeNumbersOrDatesAreNotOrderedAsText(String values) throws IOException {
    List<String> all = List.of(values.split(" ", -1));
    for (String value : all) {
      write("v=" + value + "/a.csv", "SELECT 1 n");
    }
    assertThat(run("SELECT count(DISTINCT v) FROM t")).isEqualTo("" + all.size());
    assertThatThrownBy(() -> run("SELECT max(v) FROM t")).hasMessageContainingAll("/v=", "Declare");
    assertThat(run("SELECT count(m) FROM (SELECT max(v) m FROM t)", new Field("v", Type.VARCHAR)))
        .isEqualTo("1");
  }

  @Test
  void binaryColumnsGiveWhatDuckDbGivesAndSurviveAnOutput() throws IOException {
    write(
        "a.parquet",
        "SELECT i, CASE WHEN i % 7 > 0 THEN unhex(left(md5((i % 400)::VARCHAR), 2 * (i % 5))) END h FROM range(3000) t(i)");
    write("b.parquet", "SELECT -1::BIGINT i, 'a,\"b'::BLOB h");
    db.execute("CREATE VIEW t AS FROM " + DuckDb.quote(folder.resolve("t/*.parquet")));
    for (String sql :
        List.of(
            "SELECT count(DISTINCT h), min(h), max(h), arg_max(h, i) FROM t",
            "SELECT h, count(*), h::VARCHAR, hex(h), md5(h), sha256(h || h), octet_length(h) FROM t GROUP BY h ORDER BY h",
            "SELECT count(*) FROM t a JOIN t b USING (h) WHERE a.h > '\\x80a' OR a.h IN ('\\x16', '')",
            "SELECT i, rank() OVER (ORDER BY h), coalesce(h, '\\xFF') FROM t WHERE coalesce(h::VARCHAR::BLOB = h, true) ORDER BY i",
            "SELECT * FROM t ORDER BY h DESC, i LIMIT 5")) {
      Path expected = folder.resolve("expected.csv");
      db.execute("COPY (%s) TO %s (HEADER false)".formatted(sql, DuckDb.quote(expected)));
      assertThat(run(sql)).as(sql).isEqualTo(String.join(" ", Files.readAllLines(expected)));
    }
    assertThatThrownBy(() -> run("SELECT upper(h) FROM t")).hasMessageContaining("not BLOB");
    assertThatThrownBy(() -> run("SELECT h FROM t", new Field("h", Type.VARCHAR)))
        .hasMessageContaining("declare it as BLOB");

    // The bounds of these values are text, so only the writer's name shows that they are bytes.
    Reference.run(
        "SELECT unnest(['a', 'b\\xFF', 'c'])::BLOB g",
        Map.of(),
        folder + "/t/c.parquet",
        ObjectStores.fromEnvironment(),
        Reference.Options.defaults());
    assertThat(run("SELECT g FROM t WHERE g IS NOT NULL")).isEqualTo("a b\\xFF c");
  }

  @ParameterizedTest
  @CsvSource(
      quoteCharacter = '"',
      delimiter = '|',
      value = {
        "p=1/a.parquet | 1 | 2",
        "p=01/a.parquet | 1 | 0",
        "p=01/a.csv | 1 | 0",
        "p=Le%20Havre/a.parquet | 'Le Havre' | 'Lyon'",
        "p=Le%20Havre/a.jsonl | 'Le Havre' | 'Lyon'",
        "p=a-name-that-is-longer-than-a-bound/a.parquet | 'a-name-that-is-longer-than-a-bound' | 'b'",
        "p=2026-01-31/a.parquet | DATE '2026-01-31' | DATE '2026-02-01'",
        "p=__HIVE_DEFAULT_PARTITION__/a.parquet | NULL::INT | 1"
      })
  void aFolderNeverOverridesOtherValuesInItsFile(String file, String same, String other)
      throws IOException {
    write(file, "SELECT 1 n, %s p".formatted(same));
    assertThat(run("SELECT count(*) FROM (SELECT DISTINCT p FROM t)")).isEqualTo("1");

    write(file, "SELECT 1 n, %s p".formatted(other));
    assertThatThrownBy(() -> run("SELECT p FROM t")).hasMessageContainingAll(file, "other values");
    assertThat(run("SELECT n FROM t")).isEqualTo("1");
  }

  @ParameterizedTest
  @CsvSource({"parquet, NULL", "csv, NULL", "jsonl, NULL", "csv, 2", "jsonl, 2"})
  void aScanFindsTheValuesThatNoSampleShows(String format, String other) throws IOException {
    String rows = "SELECT repeat('x', 1000) s, if(range = 4999, %s, 1) p FROM range(5000)";
    write("p=1/a." + format, rows.formatted(1));
    write("p=2/a." + format, "SELECT 'x' s, 2 p");
    assertThat(run("SELECT p, count(*) FROM t GROUP BY p ORDER BY p")).isEqualTo("1,5000 2,1");
    assertThat(run("SELECT count(*) FROM t WHERE p = 2")).isEqualTo("1");

    write("p=1/a." + format, rows.formatted(other));
    for (String sql : List.of("SELECT max(p) FROM t", "SELECT s FROM t WHERE p = 2 OR p IS NULL")) {
      assertThatThrownBy(() -> run(sql), sql)
          .hasMessageContainingAll("p=1/a.", "such as", "Declare it as a partition column");
    }
    assertThat(run("SELECT count(s) FROM t")).isEqualTo("5001");
    var declared =
        new TableSpec(folder + "/t", null, List.of(), List.of(new Field("p", Type.BIGINT)));
    assertThat(run("SELECT sum(p) FROM t", declared)).isEqualTo("5002");
  }

  @Test
  void aScanChecksTheFilesThatWereNotExamined() throws IOException {
    write("p=1/0.parquet", "SELECT 1 p");
    write("p=2/0.parquet", "SELECT 2 p");
    link("p=1/0.parquet", "p=1/%04d.parquet", 4200);
    assertThat(run("SELECT count(*) FROM t WHERE p = 2")).isEqualTo("1");
    write("p=1/0000.parquet", "SELECT 2 p");
    assertThatThrownBy(() -> run("SELECT count(*) FROM t WHERE p = 2"))
        .hasMessageContainingAll("0000.parquet", "such as \"2\"");
  }

  private void link(String file, String names, int count) throws IOException {
    for (int i = 1; i < count; i++) {
      Files.createLink(folder.resolve("t/" + names.formatted(i)), folder.resolve("t/" + file));
    }
  }

  @Test
  void aFileOfEachFolderIsExamined() throws IOException {
    for (String p : List.of("p=1", "p=3")) {
      write(p + "/0.parquet", "SELECT 1 n");
      link(p + "/0.parquet", p + "/%04d.parquet", 2100);
    }
    write("p=2/late.parquet", "SELECT 1 n, 4 p");
    assertThatThrownBy(() -> run("SELECT count(*) FROM t WHERE p = 4"))
        .hasMessageContainingAll("late.parquet", "other values");
  }

  @Test
  void aLargeTableWhoseSamplesAgreeIsCheckedEverywhere() throws IOException {
    String rows = "SELECT repeat('x', 1000) s, if(range = 4999, 3, 1) p FROM range(5000)";
    write("p=1/0.csv", rows);
    link("p=1/0.csv", "p=1/%d.csv", 220);
    write("p=2/0.csv", "SELECT 'x' s, 2 p");
    assertThatThrownBy(() -> run("SELECT count(*) FROM t WHERE p = 3"))
        .hasMessageContaining("such as \"3\"");
    assertThatThrownBy(() -> run("SELECT count(*) FROM t WHERE p = 1"))
        .hasMessageContaining("such as \"3\"");
  }

  @ParameterizedTest
  @CsvSource({
    "20260131_080000_00012_abcde-%s.parquet, 20260131_080000_00012_abcde_%s.parquet",
    "ducklake-%s.parquet, lake-%s.parquet",
    "bucket-0/data-%s-0.parquet, data-%s-0.parquet"
  })
  void theDataOfOtherWritersWithALogIsRefused(String logged, String plain) throws IOException {
    String id = "0b4cbe2e-7d1f-4a55-9c07-52f1a3d6e8b9";
    write(plain.formatted(id), "SELECT 1 n");
    assertThat(run("SELECT n FROM t")).isEqualTo("1");
    write(logged.formatted(id), "SELECT 2 n");
    assertThatThrownBy(() -> run("SELECT n FROM t"))
        .hasMessageContainingAll(logged.formatted(id), "declare the format");
  }

  @Test
  void aPathThatGivesAColumnTwoValuesIsRefused() throws IOException {
    write("p=1/p=1/a.csv", "SELECT 1 n");
    assertThat(run("SELECT p FROM t")).isEqualTo("1");
    write("p=2/P=3/a.csv", "SELECT 1 n");
    assertThatThrownBy(() -> run("SELECT p FROM t")).hasMessageContaining("p=2/P=3");
  }

  @ParameterizedTest
  @CsvSource({"base_0000002", "delta_0000001_0000001_0000", "d=1/delta_0000001_0000004_v0000009"})
  void aTransactionalTableOfHiveIsRefused(String written) throws IOException {
    write(written + "/a.parquet", "SELECT 1 n");
    assertThatThrownBy(() -> run("SELECT n FROM t")).hasMessageContainingAll(written, "Hive");
  }

  @ParameterizedTest
  @CsvSource({"''", "-00001", "-0-00001", "-00001-deletes"})
  void dataThatAnIcebergTableKeepsElsewhereIsRefused(String suffix) throws IOException {
    String name = "00000-12-0b4cbe2e-7d1f-4a55-9c07-52f1a3d6e8b9%s.parquet".formatted(suffix);
    write("part-" + name, "SELECT 1 n");
    assertThat(run("SELECT sum(n) FROM t")).isEqualTo("1");
    write(name, "SELECT 2 n");
    assertThatThrownBy(() -> run("SELECT n FROM t")).hasMessageContainingAll(name, "iceberg:URL");
    var plain = new TableSpec(folder + "/t", TableFormat.PARQUET, List.of(), List.of());
    assertThat(run("SELECT sum(n) FROM t", plain)).isEqualTo("3");
  }

  @Test
  void aDeclaredKeyMustBeSomewhereInATableThatIsTooLargeToSearch() throws IOException {
    // Spaces make the size, so that there are few rows to parse.
    String padding = ("{\"n\": 1}" + " ".repeat(1 << 16) + "\n").repeat(2100);
    Files.writeString(
        Files.createDirectory(folder.resolve("t")).resolve("a.jsonl"),
        padding + "{\"n\": 1, \"rare\": \"x\"}\n");
    Field[] declared = {
      new Field("n", Type.BIGINT), new Field("rare", Type.VARCHAR), new Field("never", Type.BIGINT)
    };
    assertThat(run("SELECT sum(n), max(rare) FROM t", declared)).isEqualTo("2101,x");
    for (String sql :
        List.of("SELECT sum(never) FROM t", "SELECT n FROM t WHERE never > 0", "FROM t")) {
      assertThatThrownBy(() -> run(sql, declared), sql)
          .hasMessageContaining("\"never\" is declared, but no record");
    }
  }
}
