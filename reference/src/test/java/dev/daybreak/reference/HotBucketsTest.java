package dev.daybreak.reference;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.HashCode;
import com.google.common.io.MoreFiles;
import dev.daybreak.plan.Node;
import dev.daybreak.plan.Nodes;
import dev.daybreak.plan.stage.Sink;
import dev.daybreak.plan.stage.Slice;
import dev.daybreak.plan.stage.Stage;
import dev.daybreak.plan.table.IcebergUrl;
import dev.daybreak.planner.stage.Sizing;
import dev.daybreak.testkit.DuckDb;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Of rows that already lie by a key, only the hot buckets move. Two keys have a tenth of the rows
 * each, so a shared exchange cuts their buckets among several workers.
 */
class HotBucketsTest {
  private static final Reference.Options SHARED = Warehouse.SHARING.withPool(24, 2, 256 << 20);

  @TempDir static Path folder;
  @TempDir static Path scratch;
  private static Warehouse warehouse;

  @BeforeAll
  static void makeTables() throws IOException {
    try (DuckDb db = DuckDb.open(1)) {
      String rows =
          """
          SELECT CASE WHEN hash(i) %% 10 < %d THEN nullif(hash(i) %% 10, 0) ELSE 2 + hash(i, 1) %% 6000 END::BIGINT AS k,
                 i AS id, (hash(i, 2) %% 1000)::BIGINT AS v
          FROM range(40000) t(i)""";
      write(db, "hot", rows.formatted(2));
      write(db, "even", rows.formatted(0));
      write(db, "few", "SELECT i AS w FROM range(7) t(i)");
      write(db, "owners", "SELECT i::INTEGER AS k, i % 7 AS w FROM range(6000) t(i)");
    }
    warehouse = new Warehouse(folder, scratch, 2);
  }

  @AfterAll
  static void close() {
    warehouse.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "lag(v) OVER (PARTITION BY k ORDER BY id)",
        "sum(v) OVER (PARTITION BY k ORDER BY id + v, id)",
        "dense_rank() OVER (PARTITION BY k ORDER BY v)",
        "rank() OVER (PARTITION BY k ORDER BY v % 2)",
        "count(*) OVER (PARTITION BY k ORDER BY id RANGE 50 PRECEDING)"
      })
  void aWindowSamplesHotBucketsWhereTheyLie(String call) throws IOException {
    List<Stage> stages = run("SELECT id, %s AS x FROM hot WHERE v > 99".formatted(call), SHARED);

    assertThat(((Sink.Refine) stages.get(1).program().sink()).starts().stream().distinct().count())
        .isLessThan(stages.get(1).splits().size());
    assertThat(stages.get(2).label()).isEqualTo("sample");
    assertOnlyTheWindowReadsMostOf(stages, 1);
  }

  @Test
  void aWindowOfMoreKeysSpreadsOnlyTheHotBucketsByThem() throws IOException {
    List<Stage> stages =
        run("SELECT id, lag(id) OVER (PARTITION BY k, v ORDER BY id) AS x FROM hot", SHARED);

    assertThat(stages.get(2).label()).isEqualTo("redistribute");
    assertOnlyTheWindowReadsMostOf(stages, 1);
  }

  @Test
  void aWindowOverAStoredWithMovesOnlyItsHotBuckets() throws IOException {
    List<Stage> stages =
        run(
            """
            WITH t AS (SELECT k, id, max(v) AS v FROM hot GROUP BY ALL)
            SELECT id, lag(v) OVER (PARTITION BY k ORDER BY id) AS x FROM t WHERE v > 99
            UNION ALL SELECT id, lead(id) OVER (PARTITION BY k ORDER BY v, id) FROM t""",
            SHARED.withSizing(new Sizing(32)));

    Stage last = stages.get(stages.size() - 2);
    assertOnlyTheWindowReadsMostOf(stages, last.inputs().getFirst());
  }

  @Test
  void evenKeysAreNotSampled() throws IOException {
    assertThat(run("SELECT id, lag(v) OVER (PARTITION BY k ORDER BY id) AS x FROM even", SHARED))
        .map(Stage::label)
        .startsWith("scan even", "gather", "window, combine");
  }

  @Test
  void nothingMovesIfAFilterDropsTheHotKeys() throws IOException {
    String sql = "SELECT id, lag(v) OVER (PARTITION BY k ORDER BY id) AS x FROM hot WHERE k > 1";
    assertThat(run(sql, SHARED))
        .map(Stage::label)
        .startsWith("scan hot", "gather", "sample", "window, combine");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT k AS id, sum(v) AS x FROM hot GROUP BY k",
        "SELECT k AS id, count(DISTINCT v % 9) + count(DISTINCT id) AS x FROM hot GROUP BY k",
        "SELECT id, k AS x FROM hot QUALIFY row_number() OVER (PARTITION BY k ORDER BY v, id) < 3",
        "SELECT k AS id, avg(v * w)::BIGINT AS x FROM hot JOIN few ON v % 7 = w WHERE v > 9 GROUP BY k"
      })
  void onlyTheCutBucketsAreCombinedFirst(String sql) throws IOException {
    List<Stage> stages = run(sql, SHARED);

    Stage gather = gatherOfHot(stages);
    List<Stage> readers =
        stages.stream().filter(stage -> stage.inputs().contains(gather.id())).toList();
    assertThat(readers).hasSize(2);
    assertThat(bucketsRead(readers.getFirst(), gather)).isLessThan(gather.buckets() / 8);
    assertThat(bucketsRead(readers.getLast(), gather))
        .isEqualTo(gather.buckets() - bucketsRead(readers.getFirst(), gather));
  }

  @ParameterizedTest
  @ValueSource(strings = {"JOIN", "LEFT JOIN", "FULL JOIN"})
  void theirGroupsStillLieByTheKeyForTheNextJoin(String join) throws IOException {
    List<Stage> stages =
        run(
            """
            SELECT k AS id, total + most AS x FROM (SELECT k, sum(v) AS total FROM hot GROUP BY k)
            %s (SELECT k, max(id) AS most FROM even GROUP BY k) USING (k)"""
                .formatted(join),
            SHARED);

    assertThat(stages)
        .filteredOn(stage -> stage.label().contains("join"))
        .singleElement()
        .matches(stage -> stage.inputs().contains(gatherOfHot(stages).id()));
  }

  @Test
  void aCutBucketWithManyGroupsIsSpreadAgainByAllTheKeys() throws IOException {
    assertThat(run("SELECT id, max(v) + k AS x FROM hot GROUP BY k, id", SHARED))
        .anyMatch(stage -> stage.program().sink() instanceof Sink.Hash by && by.keys().size() == 2);
  }

  @Test
  void theCombinedBucketsShowHowManyGroupsThereWillBe() throws IOException {
    List<Stage> stages =
        run(
            """
            SELECT k AS id, rank() OVER (PARTITION BY total % 500 ORDER BY k) AS x
            FROM (SELECT k, sum(v) AS total FROM hot WHERE k * k % 31 < 2 GROUP BY k, id // 1000000)""",
            SHARED);

    // About 600 groups. No footer tells how few values the second key has.
    assertThat(stages.get(3).outputBytes()).isLessThan(5000 * 16);
  }

  @Test
  void aTableOfSuchGroupsHasTheSameFiles() throws IOException {
    List<Set<HashCode>> files = new ArrayList<>();
    for (Reference.Options shape : List.of(Warehouse.PLAIN, SHARED)) {
      Path table = scratch.resolve("table" + files.size());
      warehouse.write(
          "SELECT k, sum(v) AS v FROM hot GROUP BY k", IcebergUrl.of(table.toString()), shape);
      files.add(new HashSet<>());
      for (Path file : MoreFiles.fileTraverser().breadthFirst(table)) {
        if (file.toString().endsWith(".parquet")) {
          files.getLast().add(Warehouse.digest(file));
        }
      }
    }

    assertThat(files.getLast()).isNotEmpty().isEqualTo(files.getFirst());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT k AS id, s + w AS x FROM %s g JOIN owners USING (k)",
        "SELECT k AS id, s AS x FROM %s g RIGHT JOIN few ON k = w",
        "SELECT k AS id, s AS x FROM %s g FULL JOIN (SELECT w FROM few ORDER BY w LIMIT 5) ON k = w",
        "SELECT k AS id, s AS x FROM %s g WHERE NOT EXISTS (SELECT 1 FROM even e WHERE e.k = g.k AND e.v > s)",
        "SELECT id, s AS x FROM %s g JOIN hot USING (k)",
        "SELECT k AS id, lag(s) OVER (PARTITION BY k ORDER BY m) AS x FROM %s g",
        "SELECT k AS id, max(s) AS x FROM %s g GROUP BY ROLLUP (k, m)",
        "SELECT k AS id, a.s - 2 * b.s AS x FROM %1$s a JOIN %1$s b USING (k)",
        "SELECT k AS id, max(s) AS x FROM (SELECT k, s FROM %s g UNION ALL SELECT k, min(id) FROM hot GROUP BY k) GROUP BY k",
        "SELECT k AS id, s AS x FROM %s g ORDER BY s DESC, k, m LIMIT 900"
      })
  void whateverFollowsReadsEachGroupOnce(String sql) throws IOException {
    String groups = "(SELECT k, v % 3 AS m, sum(v) AS s FROM hot GROUP BY ALL)";

    assertThat(run(sql.formatted(groups), SHARED))
        .flatMap(stage -> Nodes.find(stage.program().root(), Node.Union.class))
        .anyMatch(Nodes::isParted);
  }

  @Test
  void evenKeysAreGroupedInOneStage() throws IOException {
    assertThat(run("SELECT k AS id, sum(v) AS x FROM even GROUP BY k", SHARED))
        .map(Stage::label)
        .startsWith("scan even", "gather", "aggregate, combine");
  }

  @Test
  void theCombinedRowsOfAJoinStayWhereTheyWereRead() throws IOException {
    List<Stage> stages =
        run(
            "SELECT k AS id, max(v * w) AS x FROM hot LEFT JOIN owners USING (k) GROUP BY k",
            SHARED);

    Stage combining =
        stages.stream()
            .filter(stage -> stage.label().endsWith("combine"))
            .findFirst()
            .orElseThrow();
    assertThat(combining.program().sink()).isInstanceOf(Sink.Refine.class);
    assertThat(slices(stages.get(combining.id() + 1), combining.id()))
        .isNotEmpty()
        .allMatch(slice -> slice.toSplit() - slice.fromSplit() < combining.splits().size() / 4);
  }

  @Test
  void rowsThatAreCombinedByAnotherKeyMove() throws IOException {
    List<Stage> stages =
        run(
            "SELECT v + w AS id, max(id) AS x FROM hot JOIN owners USING (k) GROUP BY v + w",
            SHARED);

    assertThat(stages)
        .filteredOn(stage -> stage.label().equals("join, combine"))
        .singleElement()
        .matches(stage -> stage.program().sink() instanceof Sink.Hash);
  }

  private static void assertOnlyTheWindowReadsMostOf(List<Stage> stages, int stored) {
    int buckets = stages.get(stored).buckets();
    assertThat(stages)
        .filteredOn(
            stage ->
                slices(stage, stored).stream()
                        .mapToInt(slice -> slice.toBucket() - slice.fromBucket())
                        .sum()
                    > buckets / 4)
        .map(Stage::label)
        .singleElement()
        .asString()
        .contains("window", "combine");
  }

  private static Stage gatherOfHot(List<Stage> stages) {
    return stages.stream()
        .filter(stage -> stage.label().equals("gather"))
        .filter(stage -> stages.get(stage.inputs().getFirst()).label().equals("scan hot"))
        .findFirst()
        .orElseThrow();
  }

  private static long bucketsRead(Stage reader, Stage stored) {
    return slices(reader, stored.id()).stream()
        .flatMapToInt(slice -> IntStream.range(slice.fromBucket(), slice.toBucket()))
        .distinct()
        .count();
  }

  private static List<Slice> slices(Stage reader, int stage) {
    return reader.splits().stream()
        .flatMap(split -> split.slices().stream())
        .filter(slice -> slice.stage() == stage)
        .toList();
  }

  private static List<Stage> run(String rows, Reference.Options shape) throws IOException {
    List<Stage> stages = new ArrayList<>();
    warehouse.check(
        "SELECT count(*) AS n, sum((2 * x)::BIGINT * (id %% 97))::BIGINT AS total FROM (%s)"
            .formatted(rows),
        List.of(shape.withOnStage(stages::add)));
    return stages;
  }

  private static void write(DuckDb db, String table, String rows) throws IOException {
    Path file = Files.createDirectory(folder.resolve(table)).resolve("0.parquet");
    db.execute("COPY (%s) TO %s (ROW_GROUP_SIZE 2048)".formatted(rows, DuckDb.quote(file)));
  }
}
