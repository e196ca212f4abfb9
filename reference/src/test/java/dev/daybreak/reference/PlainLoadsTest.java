package dev.daybreak.reference;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.hash.HashCode;
import dev.daybreak.plan.stage.Stage;
import dev.daybreak.plan.stage.Stager;
import dev.daybreak.plan.table.IcebergUrl;
import dev.daybreak.plan.table.TableSpec;
import dev.daybreak.plan.table.TableWrite;
import dev.daybreak.planner.AdaptiveStager;
import dev.daybreak.planner.stage.Sizing;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.iceberg.DataFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The files of loads that only compute columns, and of wide rows. */
class PlainLoadsTest {
  private static final String ROWS =
      "SELECT 700000 - range AS id, md5(range::VARCHAR) || md5((-range)::VARCHAR) AS s FROM range(700000)";
  private static final String DIGEST =
      "SELECT count(*), count(DISTINCT id), sum(id), min(s), max(s) FROM ";

  @TempDir Path folder;

  @ParameterizedTest
  @CsvSource({"in.parquet,FORMAT parquet", "in.jsonl,FORMAT json", "in.csv,FORMAT csv"})
  void aLoadIsOneStageWithTheSameFilesOnEveryShapeOfPool(String name, String format)
      throws IOException {
    List<Map<String, HashCode>> runs = new ArrayList<>();
    Path input = folder.resolve(name);
    String load = "SELECT id + 1 AS id, upper(s) AS s FROM ";
    for (Reference.Options pool :
        List.of(
            TestTable.options(),
            TestTable.options().withPool(8, 2, 128 << 20).withSizing(new Sizing(2000)))) {
      try (var tables = new TestTable(Files.createDirectory(folder.resolve("" + runs.size())))) {
        if (runs.isEmpty()) {
          String rows =
              name.endsWith("parquet") ? ROWS : "SELECT id, s || s AS s FROM (" + ROWS + ")";
          tables.duck.execute("COPY (%s) TO '%s' (%s)".formatted(rows, input, format));
        }
        List<Stage> stages = new ArrayList<>();
        Reference.run(
            load + "input",
            Map.of("input", TableSpec.of(input.toString())),
            tables.url(),
            new TableWrite(TableWrite.Mode.CREATE, List.of()),
            tables.store,
            pool.withOnStage(stages::add));
        assertThat(stages).hasSize(1);
        assertThat(tables.query(DIGEST + "t"))
            .isEqualTo(tables.expected("%s(%s'%s')".formatted(DIGEST, load, input)));
        assertThat(tables.filesRead("id BETWEEN 5 AND 50")).isEqualTo(1);
        runs.add(digestsOf(tables));
      }
    }
    assertThat(runs.getFirst()).hasSizeGreaterThan(3).isEqualTo(runs.getLast());
  }

  /** Ids fall through the input, whose row groups have 200,000 rows. */
  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        "id % 9 > 0; ; true",
        "id % 3 = 0; ; true",
        "id % 1000 = 0; ; false",
        "true; id // 500000; true",
        "id % 9 > 0; CASE WHEN id % 400000 < 30000 AND id % 2 = 0 THEN 'x' END; true",
        "true; id % 50; false"
      })
  void aFilterOrPartitionsKeepTheOrderUnlessFilesWouldBeSmall(
      String filter, String partition, boolean kept) throws IOException {
    List<Map<String, HashCode>> runs = new ArrayList<>();
    Path input = folder.resolve("in.parquet");
    String load =
        "SELECT id, s, %s AS p FROM %%s WHERE %%s"
            .formatted(partition == null ? "0" : partition.replace("%", "%%"));
    for (Reference.Options pool :
        List.of(
            TestTable.options(),
            TestTable.options().withPool(8, 2, 128 << 20).withSizing(new Sizing(20_000)))) {
      try (var tables = new TestTable(Files.createDirectory(folder.resolve("" + runs.size())))) {
        if (runs.isEmpty()) {
          tables.duck.execute(
              "COPY (SELECT 1600000 - range AS id, left(md5(range::VARCHAR), 12) AS s FROM range(1600000)) TO '%s' (ROW_GROUP_SIZE 200000, COMPRESSION uncompressed)"
                  .formatted(input));
        }
        List<Stage> stages = new ArrayList<>();
        Reference.run(
            load.formatted("input", filter),
            Map.of("input", TableSpec.of(input.toString())),
            tables.url(),
            new TableWrite(TableWrite.Mode.CREATE, partition == null ? List.of() : List.of("p")),
            tables.store,
            pool.withOnStage(stages::add));
        assertThat(stages.getLast().label().contains("scan")).isEqualTo(kept);
        String digest =
            "SELECT p, count(*), sum(id), min(s) FROM (%s) GROUP BY p ORDER BY p NULLS LAST";
        assertThat(tables.query(digest.formatted("FROM t")))
            .isEqualTo(
                tables.expected(digest.formatted(load.formatted("'" + input + "'", filter))));
        Map<String, HashCode> files = new TreeMap<>();
        for (DataFile file : tables.liveFiles()) {
          Path path = Path.of(file.location());
          files.put(path.getFileName().toString(), Warehouse.digest(path));
          String falls =
              "SELECT bool_and(last IS NULL OR id < last) FROM (SELECT id, lag(id) OVER (ORDER BY file_row_number) AS last FROM read_parquet('%s', file_row_number = true))";
          assertThat(tables.duck.rows(falls.formatted(path))).containsExactly(List.of("" + kept));
        }
        runs.add(files);
      }
    }
    assertThat(runs.getFirst()).isEqualTo(runs.getLast());
  }

  /** The trial reads the first 500,000 ids of each half. The second case misleads it. */
  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        "true; CASE WHEN id % 10 > 0 THEN 0 ELSE id % 300 END; 3",
        "id % 1000 = 0 OR id % 2000000 >= 500000; 0; 4"
      })
  void mixedPartitionsMoveOnceUnlessTheTrialIsMisled(String filter, String partition, int count)
      throws IOException {
    List<Map<String, HashCode>> runs = new ArrayList<>();
    Path input = folder.resolve("in.parquet");
    String load = "SELECT id, " + partition + " AS p FROM input WHERE " + filter;
    for (Reference.Options pool :
        List.of(TestTable.options(), TestTable.options().withPool(8, 2, 128 << 20))) {
      try (var tables = new TestTable(Files.createDirectory(folder.resolve("" + runs.size())))) {
        if (runs.isEmpty()) {
          tables.duck.execute(
              "COPY (SELECT range AS id FROM range(4000000)) TO '%s' (ROW_GROUP_SIZE 20000, COMPRESSION uncompressed)"
                  .formatted(input));
        }
        List<Stage> stages = new ArrayList<>();
        Reference.run(
            load,
            Map.of("input", TableSpec.of(input.toString())),
            tables.url(),
            new TableWrite(TableWrite.Mode.CREATE, List.of("p")),
            tables.store,
            pool.withOnStage(stages::add));
        assertThat(stages).hasSize(count);
        String digest = "SELECT p, count(*), sum(id) FROM (%s) GROUP BY p ORDER BY p";
        assertThat(tables.query(digest.formatted("FROM t")))
            .isEqualTo(tables.expected(digest.formatted(load.replace("input", "'" + input + "'"))));
        if (count == 3) {
          assertThat(tables.filesRead("id = 1234567 AND p = 0")).isEqualTo(1);
        }
        runs.add(digestsOf(tables));
      }
    }
    assertThat(runs.getFirst()).hasSizeGreaterThan(7).isEqualTo(runs.getLast());
  }

  @Test
  void aLoadWritesTheSameFilesBesideJobsThatShareItsInput() throws IOException {
    List<Map<String, HashCode>> runs = new ArrayList<>();
    Path input = folder.resolve("in.parquet");
    Reference.Options pool = TestTable.options().withSizing(new Sizing(20_000));
    Stager alone = new AdaptiveStager(pool.sizing());
    for (Stager stager : List.of(alone, new SharingStager(alone))) {
      try (var tables = new TestTable(Files.createDirectory(folder.resolve("" + runs.size())))) {
        if (runs.isEmpty()) {
          tables.duck.execute("COPY (%s) TO '%s'".formatted(ROWS, input));
        }
        Reference.run(
            "FROM input",
            Map.of("input", TableSpec.of(input.toString())),
            tables.url(),
            new TableWrite(TableWrite.Mode.CREATE, List.of()),
            tables.store,
            pool,
            stager);
        runs.add(digestsOf(tables));
      }
    }
    assertThat(runs.getFirst()).isNotEmpty().isEqualTo(runs.getLast());
  }

  /** Later rows repeat the ids of earlier ones, in other row groups. */
  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        "nullif(id, 5), c0 % 1 ORDER BY c1 % 2, nullif(v, 7) NULLS FIRST; c2 % 9 > 0; true; false; true",
        "id % 9000 ORDER BY v DESC; true; c3 % 3 = 0; true; false",
        "id % 40000 ORDER BY CASE WHEN id = 3 THEN 0 ELSE v END; true; true; false; false"
      })
  void theLatestWideRowsAreChosenByTheirKeysAlone(
      String window, String before, String after, boolean partitioned, boolean asRead)
      throws IOException {
    Path input = folder.resolve("in.parquet");
    String columns =
        IntStream.range(0, 40)
            .mapToObj(c -> "(hash(range, %1$d) %% 999)::INT AS c%1$d".formatted(c))
            .collect(Collectors.joining(", "));
    String sql =
        "SELECT *, id %% 2 AS p FROM (SELECT *, row_number() OVER (PARTITION BY %s) n FROM @ WHERE %s) WHERE n = 1 AND %s"
            .formatted(window, before, after);
    List<Map<String, HashCode>> runs = new ArrayList<>();
    for (Reference.Options pool :
        List.of(
            TestTable.options(),
            TestTable.options().withPool(8, 2, 128 << 20).withSizing(new Sizing(2000)))) {
      try (var tables = new TestTable(Files.createDirectory(folder.resolve("" + runs.size())))) {
        if (runs.isEmpty()) {
          tables.duck.execute(
              "COPY (SELECT range %% 80000 AS id, range AS v, [range]::VARCHAR AS s, %s, %s FROM range(100000)) TO '%s' (ROW_GROUP_SIZE 9000)"
                  .formatted(columns, texts(), input));
        }
        List<Stage> stages = new ArrayList<>();
        Reference.run(
            sql.replace("@", "input"),
            Map.of("input", TableSpec.of(input.toString())),
            tables.url(),
            new TableWrite(TableWrite.Mode.CREATE, partitioned ? List.of("p") : List.of()),
            tables.store,
            pool.withOnStage(stages::add));
        assertThat(stages.getFirst().program().root().outputs()).hasSizeLessThan(6);
        assertThat(stages.getLast().label().contains("scan")).isEqualTo(asRead);
        // Of two rows that tie, that with the lesser v comes first.
        String digest = "SELECT count(*), sum(id), sum(v), sum(v * c39), max(s) FROM ";
        assertThat(tables.query(digest + "t"))
            .isEqualTo(
                tables.expected(
                    "%s(%s)"
                        .formatted(
                            digest, sql.replace("@", "'" + input + "'").replace(") n", ", v) n"))));
        runs.add(digestsOf(tables));
      }
    }
    assertThat(runs.getFirst()).isEqualTo(runs.getLast());
  }

  private static String texts() {
    return IntStream.range(0, 100).mapToObj(c -> "'x' AS t" + c).collect(Collectors.joining(", "));
  }

  private static Map<String, HashCode> digestsOf(TestTable tables) throws IOException {
    Map<String, HashCode> files = new TreeMap<>();
    for (DataFile file : tables.liveFiles()) {
      Path path = Path.of(file.location());
      files.put(path.getFileName().toString(), Warehouse.digest(path));
    }
    return files;
  }

  @Test
  void aCsvFileThatEndsInItsTotalIsRefusedThoughNoTaskReadsItWhole() {
    Path input = folder.resolve("in.csv");
    try (var tables = new TestTable(folder)) {
      tables.duck.execute(
          "COPY (SELECT repeat('x', 700) || range AS name, 1 + range %% 7 AS amount FROM range(98000) UNION ALL SELECT 'Total', 392000) TO '%s'"
              .formatted(input));
      List<Stage> stages = new ArrayList<>();
      assertThatThrownBy(
              () ->
                  Reference.run(
                      "FROM input",
                      Map.of("input", TableSpec.of(input.toString())),
                      tables.url(),
                      new TableWrite(TableWrite.Mode.CREATE, List.of()),
                      tables.store,
                      TestTable.options().withOnStage(stages::add)))
          .hasMessageContaining("total");
      assertThat(stages).singleElement().matches(stage -> stage.splits().size() > 1);
      assertThat(tables.store.list(IcebergUrl.place(tables.url()), 1)).isEmpty();
    }
  }

  @Test
  void wideRowsGetMoreWriters() {
    try (var tables = new TestTable(folder)) {
      String columns =
          IntStream.range(0, 256)
              .mapToObj(i -> "range % 7 AS c" + i)
              .collect(Collectors.joining(", "));
      tables.write(
          "SELECT range AS id, %s FROM range(70000)".formatted(columns), TableWrite.Mode.CREATE);
      assertThat(tables.liveFiles()).hasSize(4);
    }
  }
}
