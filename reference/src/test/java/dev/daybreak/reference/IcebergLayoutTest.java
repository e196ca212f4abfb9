package dev.daybreak.reference;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.daybreak.plan.stage.Sink;
import dev.daybreak.plan.stage.Stage;
import dev.daybreak.plan.table.TableSpec;
import dev.daybreak.plan.table.TableWrite;
import dev.daybreak.plan.table.TableWrite.Mode;
import dev.daybreak.planner.stage.Sizing;
import dev.daybreak.testkit.DuckDb;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Table;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Which rows go in which of a table's files, and how they get there. */
class IcebergLayoutTest {
  private static final Reference.Options WIDE =
      TestTable.options().withPool(40, 2, 256 << 20).withSizing(new Sizing(1 << 12));

  @TempDir private Path folder;
  private TestTable tables;
  private final List<Stage> stages = new ArrayList<>();

  @BeforeEach
  void open() {
    tables = new TestTable(folder);
  }

  @AfterEach
  void close() {
    tables.close();
  }

  /** The query's table {@code r} has the numbers {@code i} up to {@code rows}. */
  private void write(String sql, int rows, List<String> partitionBy, Reference.Options options) {
    tables.duck.execute("CREATE OR REPLACE VIEW r AS FROM range(%d) t(i)".formatted(rows));
    stages.clear();
    Reference.run(
        sql,
        Map.of("r", TableSpec.of(tables.parquet("FROM r", "").toString())),
        tables.url(),
        new TableWrite(Mode.OVERWRITE, partitionBy),
        tables.store,
        options.withOnStage(stages::add));
  }

  private static String nameOf(DataFile file) {
    return String.valueOf(Path.of(file.location()).getFileName());
  }

  private String digestOf(DataFile file) {
    return tables.duck.value(
        "SELECT md5(content) FROM read_blob(%s)".formatted(DuckDb.quote(file.location())));
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          two large partitions | 8 | 1100000 | SELECT i % 2 AS p, i // 2 AS i, count(*) AS n FROM r GROUP BY 1, 2
          far more rows than expected | 4 | 600000 | SELECT 1 AS p, i FROM r WHERE i % 1 = 0 AND i // 600000 = 0
          a year of days | 365 | 2200000 | SELECT i % 365 AS p, i FROM r
          a large partition among small | 15 | 700000 | SELECT CASE WHEN i < 99999 THEN nullif(i % 11, 3) ELSE -1 END AS p, i FROM r
          one key with all the rows | 8 | 2700000 | SELECT 1 AS p, k, i FROM (SELECT i // 2700000 AS k, i FROM r) JOIN (SELECT 0::BIGINT AS k) USING (k)
          no rows | 0 | 10 | SELECT i AS p, i FROM r WHERE i % 20 = 11
          """)
  void theFilesDependOnNeitherThePoolNorHowWorkIsCut(String what, int files, int rows, String sql) {
    Set<List<String>> outcomes = new HashSet<>();
    for (Reference.Options options : List.of(TestTable.options(), WIDE)) {
      write(sql, rows, List.of("p"), options);
      outcomes.add(tables.liveFiles().stream().map(file -> nameOf(file) + digestOf(file)).toList());
    }
    assertThat(outcomes).singleElement().satisfies(names -> assertThat(names).hasSize(files));
    String totals = "SELECT p, count(*), count(DISTINCT i), sum(i) FROM %s GROUP BY p ORDER BY p";
    assertThat(tables.query(totals.formatted("t")))
        .isEqualTo(tables.expected(totals.formatted("(" + sql + ")")));
  }

  @ParameterizedTest
  @CsvSource({"60000, i % 16, 16, 1", "160000, i % 16, 16, 8", "160000, i // 159000, 2, 1"})
  void aSmallTablesPartitionsGetSeveralWritersIfThatPaysForTheMove(
      int rows, String partition, int files, int writers) {
    String sql = "SELECT DISTINCT %s AS p, i FROM r".formatted(partition);
    write(sql, rows, List.of("p"), TestTable.options());
    assertThat(stages.getLast().splits()).hasSize(writers);
    assertThat(tables.liveFiles()).hasSize(files);
    assertThat(tables.query("SELECT count(DISTINCT i) FROM t")).containsExactly("" + rows);
  }

  @Test
  void groupsAreWrittenFromTheRunsThatTheyWereComputedIn() {
    String sql = "SELECT DATE '2030-01-01' AS day, i // 2 AS k, count(*) AS n FROM r GROUP BY ALL";
    write(sql, 2_200_000, List.of("day"), TestTable.options().withPool(1, 1, 256 << 20));
    assertThat(stages).hasSize(3);
    assertThat(stages.get(1).program().sink())
        .isInstanceOfSatisfying(
            Sink.Counted.class, sink -> assertThat(sink.by()).isInstanceOf(Sink.Refine.class));
    assertThat(stages.getLast().splits())
        .flatMap(split -> split.slices())
        .allMatch(slice -> slice.toSplit() == slice.fromSplit() + 1);
    // Tables that exist were laid out by this hash, and their files' names say so.
    assertThat(tables.liveFiles().stream().map(file -> nameOf(file) + " " + file.recordCount()))
        .containsExactly(
            "00000-00000.h1-2int.0of8.parquet 137200",
            "00001-00000.h1-2int.1of8.parquet 137171",
            "00002-00000.h1-2int.2of8.parquet 138107",
            "00003-00000.h1-2int.3of8.parquet 137155",
            "00004-00000.h1-2int.4of8.parquet 137793",
            "00005-00000.h1-2int.5of8.parquet 137746",
            "00006-00000.h1-2int.6of8.parquet 137970",
            "00007-00000.h1-2int.7of8.parquet 136858");
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          a huge grouping by a number | SELECT i // 2 * 999 AS k, count(*) AS n FROM r GROUP BY 1
          keys of text | SELECT concat(j) AS k, max(m) AS n FROM (SELECT i // 2 * 999 AS j, count(*) AS m FROM r GROUP BY 1) GROUP BY 1
          """)
  void rowsThatMovedByTheReversibleHashReachTheTablesBuckets(String what, String sql) {
    write(sql, 1_100_000, List.of(), TestTable.options().withSizing(new Sizing(1L << 30)));
    assertThat(stages).noneMatch(IcebergLayoutTest::isReversible);
    List<String> files = tables.liveFiles().stream().map(f -> nameOf(f) + digestOf(f)).toList();
    write(sql, 1_100_000, List.of(), TestTable.options().withSizing(new Sizing(70)));
    assertThat(stages).anyMatch(IcebergLayoutTest::isReversible);
    assertThat(tables.liveFiles().stream().map(file -> nameOf(file) + digestOf(file)))
        .hasSize(4)
        .containsExactlyElementsOf(files);
  }

  private static boolean isReversible(Stage stage) {
    return stage.program().sink() instanceof Sink.Hash hash && hash.reversible();
  }

  @Test
  void tooManyPartitionsAreRefused() {
    assertThatThrownBy(() -> write("SELECT i, 1 AS n FROM r", 40_000, List.of("i"), WIDE))
        .hasMessageContaining("at most 32,768 partitions");
  }

  @Test
  void theNameOfAFileThatNoJobOfTheTableWroteSaysNothing() throws IOException {
    Table table =
        tables.create(
            new Schema(Types.NestedField.optional(1, "k", Types.LongType.get())),
            PartitionSpec.unpartitioned(),
            2);
    for (int i = 0; i < 2; i++) {
      Path file =
          Files.move(
              tables.parquet("SELECT range AS k FROM range(10)", "k: 1"),
              folder.resolve("0000%d-00000.h1-1int.%dof2.parquet".formatted(i, i)));
      table.newAppend().appendFile(tables.dataFile(table, file).build()).commit();
    }
    assertThat(tables.query("SELECT count(*) FROM t WHERE k = 3")).containsExactly("2");
    assertThat(tables.query("SELECT count(*) FROM (SELECT k FROM t GROUP BY k)"))
        .containsExactly("10");
  }
}
