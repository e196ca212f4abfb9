package dev.daybreak.reference;

import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.plan.Field;
import dev.daybreak.plan.Node;
import dev.daybreak.plan.Nodes;
import dev.daybreak.plan.OutputFormat;
import dev.daybreak.plan.Query;
import dev.daybreak.plan.Select;
import dev.daybreak.plan.Symbol;
import dev.daybreak.plan.Type;
import dev.daybreak.plan.stage.PoolShape;
import dev.daybreak.plan.stage.Sink;
import dev.daybreak.plan.stage.Split;
import dev.daybreak.plan.stage.Stage;
import dev.daybreak.plan.stage.Stager;
import dev.daybreak.plan.table.FilePiece;
import dev.daybreak.plan.table.PinnedFile;
import dev.daybreak.plan.table.PinnedTable;
import dev.daybreak.plan.table.TableSchema;
import dev.daybreak.planner.AdaptiveStager;
import dev.daybreak.planner.Explain;
import dev.daybreak.planner.Optimizer;
import dev.daybreak.planner.stage.Sizing;
import dev.daybreak.sql.SqlCompiler;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The stager's choices, each with its answer checked against DuckDB's. */
class StagingTest extends StagedQueries {
  @Test
  void aLongChainOfUnionsByNameIsPlanned() {
    run("SELECT * FROM tags" + " UNION ALL BY NAME SELECT label, tag FROM tags".repeat(90));
  }

  @Test
  void aSmallQueryIsOneSplit() {
    assertThat(run("SELECT label, count(*) AS n FROM tags GROUP BY label", Sizing.DEFAULT))
        .singleElement()
        .satisfies(stage -> assertThat(stage.splits()).hasSize(1));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"v, id", "v DESC, id DESC", "k NULLS FIRST, id", "k DESC, v DESC NULLS FIRST, id"})
  void theEndsOfFewGroupsNeedNoSort(String order) {
    String sql =
        "SELECT tag, first(k ORDER BY %s) AS a, last(id ORDER BY %s) AS b, max(v) AS c FROM facts GROUP BY tag"
            .formatted(order, order);
    assertThat(run(sql))
        .allMatch(stage -> Nodes.find(stage.program().root(), Node.Window.class).isEmpty());
  }

  @Test
  void aSmallSideIsCopiedAndTheLargeOneStaysWhereItIs() {
    List<Stage> stages =
        run(
            "SELECT label, max(v + length(label)) AS v FROM tags JOIN facts USING (tag) GROUP BY label");
    Node root = scanning(stages, "facts").program().root();
    assertThat(Nodes.find(root, Node.Join.class)).hasSize(1);
    assertThat(Nodes.find(root, Node.Read.class)).singleElement().matches(Node.Read::whole);
  }

  @Test
  void rowsThatAreSpreadByTheKeyAreNotMovedAgain() {
    List<Stage> stages =
        run(
            "SELECT max(n) AS n, min(name) AS name FROM (SELECT k, count(*) AS n FROM facts GROUP BY k) JOIN owners USING (k)");
    assertThat(stages).filteredOn(stage -> stage.program().sink() instanceof Sink.Hash).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"JOIN", "LEFT JOIN", "SEMI JOIN", "ANTI JOIN"})
  void aJoinThatNeedsNoMoveComesFirst(String join) {
    List<Stage> stages =
        run(
            """
            SELECT max(n) AS n, min(seen) AS seen, count(*) AS c
            FROM (SELECT v, count(*) AS n, max(id) AS id FROM facts GROUP BY v) f
            JOIN hours USING (id) %s owners o ON o.k = f.v"""
                .formatted(join));
    assertThat(stages)
        .map(stage -> stage.program().root())
        .filteredOn(root -> !Nodes.find(root, Node.Join.class).isEmpty())
        .first()
        .satisfies(
            root ->
                assertThat(Nodes.find(root, Node.Join.class).getLast().rightKeys())
                    .map(Symbol::name)
                    .containsAnyOf("k", "v"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"=", "IS NOT DISTINCT FROM"})
  void aWithThatIsJoinedToItsOwnTotalsIsNotStored(String equals) {
    List<Stage> stages =
        run(
            """
            WITH w AS (SELECT k, tag, max(v) AS v FROM facts GROUP BY k, tag)
            SELECT w.k, tag, n, low FROM w
            JOIN (SELECT k, count(*) AS n, avg(v + 1) AS mean, min(v) AS low FROM w GROUP BY k) t
              ON w.k %s t.k AND v > mean"""
                .formatted(equals));
    assertThat(stages)
        .allMatch(stage -> Nodes.find(stage.program().root(), Node.Join.class).isEmpty());
  }

  @ParameterizedTest
  @ValueSource(strings = {"LEFT", "FULL"})
  void anOuterJoinWithAConditionSharesItsHotKey(String kind) {
    List<Stage> stages =
        run(
            "SELECT o.k, name, id FROM owners o %s JOIN facts f ON o.k = f.k AND v > 290 * nullif(region, 3)"
                .formatted(kind));
    assertThat(stages)
        .flatMap(stage -> Nodes.find(stage.program().root(), Node.Join.class))
        .noneMatch(join -> join.kind().emitsLeft() && join.kind().keepsUnmatchedRight())
        .anyMatch(join -> !join.residual().isEmpty() && !join.kind().keepsUnmatchedLeft());
  }

  /** Each owner comes twice, and some have a null in the condition. */
  @ParameterizedTest
  @ValueSource(strings = {"EXISTS", "NOT EXISTS"})
  void aRowThatMatchesInManyPiecesOfAHotKeyCountsOnce(String test) {
    List<Stage> stages =
        run(
            """
            SELECT k, name FROM (SELECT k // 2 AS k, name, nullif(region // 2, 3) AS r FROM owners) o
            WHERE %s (SELECT 1 FROM facts f WHERE f.k = o.k AND v > coalesce(500 * r, 20000))"""
                .formatted(test));
    assertThat(stages)
        .flatMap(stage -> Nodes.find(stage.program().root(), Node.Join.class))
        .anyMatch(join -> join.keys().size() == 2 && join.residual().isEmpty());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "PARTITION BY k ORDER BY nullif(tag % 2, 0) DESC NULLS FIRST",
        "PARTITION BY k ORDER BY k, greatest(v, 25000) RANGE BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING",
        "ORDER BY k NULLS LAST RANGE BETWEEN CURRENT ROW AND CURRENT ROW"
      })
  void aWindowWithManyTiesRunsOverGroupsOfPeers(String window) {
    List<Stage> stages =
        run(
            """
            SELECT id, rank() OVER w AS a, dense_rank() OVER w AS b, count(*) OVER w AS c, count(k) OVER w AS d,
                   (sum(v) OVER w)::BIGINT AS e, min('v' || v) OVER w AS f, max(id) OVER w AS g
            FROM facts WINDOW w AS (%s)"""
                .formatted(window));
    assertThat(stages)
        .flatMap(stage -> Nodes.find(stage.program().root(), Node.Join.class))
        .isNotEmpty();
  }

  @Test
  void theGreatestOfDistinctValuesIsNotMovedBesideThem() {
    List<Stage> stages =
        run("SELECT k, count(DISTINCT v) AS n, max(v) AS top FROM facts GROUP BY k");
    assertThat(scanning(stages, "facts").program().root().outputs()).hasSize(2);
  }

  @Test
  void aSelectiveSideFiltersTheScanUnderAnAggregate() {
    List<Stage> stages =
        run(
            "SELECT name, n FROM (SELECT k, count(*) AS n FROM facts GROUP BY k) JOIN owners USING (k) WHERE region = 7");
    assertThat(Nodes.find(scanning(stages, "facts").program().root(), Node.KeyFilter.class))
        .hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {8, 600})
  void aFilterIsNotMadeIfItsCopiesOutweighWhatItDrops(int workers) {
    String sql =
        "SELECT count(*) AS n FROM calls JOIN (SELECT name FROM owners WHERE k < 12000) USING (name)";
    List<Stage> stages = new ArrayList<>();
    write(sql, "parquet", new Sizing(16), workers, stages);
    assertThat(Nodes.find(scanning(stages, "calls").program().root(), Node.KeyFilter.class))
        .hasSize(workers == 8 ? 1 : 0);
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 600})
  void norIfOneWorkerWouldTakeLongerToServeThem(int workers) {
    String sql =
        "SELECT count(*) AS n FROM calls JOIN (SELECT name FROM owners WHERE k < 3000) USING (name)";
    List<Stage> stages = new ArrayList<>();
    write(sql, "parquet", new Sizing(16), workers, stages);
    assertThat(Nodes.find(scanning(stages, "calls").program().root(), Node.KeyFilter.class))
        .hasSize(workers == 4 ? 1 : 0);
  }

  @Test
  void aLargerSideFiltersTheScanUnderASmallerOne() {
    List<Stage> stages =
        run(
            "SELECT name, n FROM owners JOIN (SELECT k, count(*) AS n FROM facts GROUP BY k HAVING min(v) = 5) USING (k) WHERE region < 30");
    assertThat(Nodes.find(scanning(stages, "facts").program().root(), Node.KeyFilter.class))
        .hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"JOIN", "LEFT JOIN"})
  void rowsAreAggregatedBeforeAJoinThatOnlyDescribesThem(String join) {
    List<Stage> stages =
        run(
            "SELECT name, count(*) AS n, sum(v * 2 + 1) AS v, avg(id) AS id FROM facts %s owners ON tag = region AND owners.k < 300 GROUP BY name"
                .formatted(join));
    assertThat(Nodes.find(scanning(stages, "facts").program().root(), Node.Join.class)).isEmpty();
  }

  @Test
  void anArgumentThatCouldFailSeesOnlyTheRowsThatJoin() {
    run(
        "SELECT name, max((tag * 200)::TINYINT) AS a FROM facts JOIN owners ON tag = region WHERE name LIKE '%00' GROUP BY name");
    run(
        "SELECT name, max(tag * 2000000000) AS a FROM facts JOIN owners ON tag = region WHERE name LIKE '%01' GROUP BY name");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          v * 2          | (SELECT tag, v FROM facts UNION ALL SELECT -1, v FROM outlier)
          v * 2          | mixed
          whole::INTEGER | (SELECT tag, (v * 2)::DECIMAL(10, 0) AS whole FROM facts UNION ALL SELECT -1, 9999999999::DECIMAL(10, 0))
          """)
  void onlyARangeThatIsKnownOfEveryRowRulesOutAnOverflow(String argument, String rows) {
    run(
        "SELECT name, max(%s) AS a FROM %s JOIN owners ON tag = region AND k < 300 GROUP BY name"
            .formatted(argument, rows));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT * FROM facts ORDER BY v DESC, id LIMIT 5 OFFSET 2",
        "SELECT * FROM facts ORDER BY k NULLS FIRST, id LIMIT 5",
        "SELECT * FROM facts ORDER BY k DESC NULLS FIRST, id LIMIT 5",
        "SELECT id, name FROM facts LEFT JOIN owners USING (k) WHERE tag < 9 ORDER BY id DESC LIMIT 7"
      })
  void theBestKeysOfALimitFilterItsScan(String sql) {
    assertThat(run(sql))
        .anyMatch(stage -> !Nodes.find(stage.program().root(), Node.KeyFilter.class).isEmpty());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "LIMIT 5",
        "ORDER BY id DESC LIMIT 5 OFFSET 9",
        "WHERE id > 99 ORDER BY id LIMIT 5"
      })
  void aLimitInTheStoredOrderSkipsRowGroups(String tail) {
    assertThat(run("SELECT * FROM facts " + tail))
        .flatMap(stage -> Nodes.find(stage.program().root(), Node.Scan.class))
        .singleElement()
        .matches(scan -> scan.filters().size() == (tail.startsWith("WHERE") ? 2 : 1));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "id > (SELECT max(k) + 70000 FROM owners)",
        "(SELECT max(k) - 30000 FROM owners) >= id"
      })
  void aSubquerysValuePrunesRowGroups(String condition) {
    List<Stage> stages = run("SELECT sum(v) AS v FROM facts WHERE " + condition);
    assertThat(Nodes.find(scanning(stages, "facts").program().root(), Node.Scan.class))
        .singleElement()
        .matches(scan -> scan.filters().size() == 1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"year(seen) = 2021", "date_trunc('month', seen) <= DATE '2020-03-01'"})
  void aYearOrAMonthPrunesRowGroups(String condition) {
    long all = bytesRead(run("SELECT sum(id) AS n FROM hours"));
    assertThat(bytesRead(run("SELECT sum(id) AS n FROM hours WHERE " + condition)))
        .isBetween(1L, all / 3);
  }

  @Test
  void oneOfSeveralKeysFiltersTheScanThatHasIt() {
    List<Stage> stages =
        run(
            "SELECT count(*) AS n FROM (SELECT v, region FROM facts FULL JOIN owners USING (k)) a JOIN (SELECT k, region FROM owners WHERE name LIKE '%77') b ON a.v = b.k AND a.region = b.region");
    assertThat(Nodes.find(scanning(stages, "facts").program().root(), Node.KeyFilter.class))
        .hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({"k, 0", "'k, tag', 1"})
  void anUnusedLeftJoinGoesUnlessItCanRepeatRows(String keys, long scans) {
    List<Stage> stages =
        run(
            "SELECT region, count(*) AS n FROM owners LEFT JOIN (SELECT %s, max(v) FROM facts GROUP BY ALL) USING (k) GROUP BY region"
                .formatted(keys));
    assertThat(
            stages.stream().filter(stage -> stage.program().tables().containsKey("facts")).count())
        .isEqualTo(scans);
  }

  @Test
  void aFilterOfNarrowKeysReachesAWideColumnThatEqualsThem() {
    table("narrow", "SELECT i::DECIMAL(9, 0) AS n, i % 100 AS part FROM range(3000) t(i)");
    table(
        "wide",
        "SELECT (CASE WHEN i % 9 = 0 THEN 1e30 ELSE i % 3000 END)::DECIMAL(38, 0) AS w FROM range(9000) t(i)");
    List<Stage> stages =
        run(
            "SELECT count(*) AS n FROM (SELECT a.n FROM narrow a LEFT JOIN wide ON a.n = w GROUP BY a.n, w) JOIN narrow b USING (n) WHERE b.part = 7");
    assertThat(Nodes.find(scanning(stages, "wide").program().root(), Node.KeyFilter.class))
        .hasSize(1);
  }

  @Test
  void groupingSetsRepeatGroupsAndNotRows() {
    List<Stage> stages =
        run("SELECT tag, k, count(*) AS n, sum(v + 1) AS v FROM facts GROUP BY CUBE (tag, k)");
    assertThat(Nodes.find(scanning(stages, "facts").program().root(), Node.Expand.class)).isEmpty();
  }

  @Test
  void aSharedSubqueryReadsOnlyWhatSomeUseKeeps() {
    List<Stage> stages =
        run(
            "WITH t AS (SELECT tag, k, count(*) AS n FROM facts GROUP BY ALL) SELECT k, a.n - b.n AS n FROM t a JOIN t b USING (k) WHERE a.tag = 1 AND b.tag = 2");
    assertThat(Nodes.find(scanning(stages, "facts").program().root(), Node.Scan.class))
        .singleElement()
        .matches(scan -> !scan.filters().isEmpty());
  }

  @Test
  void aWithIsSpreadOnceByTheKeyThatItsUsesShare() {
    List<Stage> stages =
        run(
            """
            WITH t AS (SELECT tag, v, sum(id) AS total FROM facts GROUP BY ALL)
            SELECT count(*) AS n FROM t LEFT JOIN (SELECT v, min(total) AS least FROM t GROUP BY v) u USING (v)
            WHERE total > coalesce(least, 0)""");
    assertThat(hashKeys(stages)).containsExactly("[v]", "[v]");
  }

  @Test
  void aSideIsStoredByTheKeyThatTheOtherWillComeBy() {
    List<Stage> stages =
        run(
            """
            SELECT count(c.id) AS n, sum(b.v) AS v
            FROM facts a JOIN facts b ON a.id = b.id
            LEFT JOIN (SELECT id, tag FROM facts WHERE v % 7 > 0) c ON c.id = b.id AND c.tag = a.tag AND b.v > c.tag""");
    assertThat(hashKeys(stages)).containsExactly("[id]", "[id]", "[id]");
  }

  @Test
  void tablesInAnUnluckyOrderMakeNoCrossJoin() {
    List<Stage> stages =
        run(
            "SELECT count(*) AS n FROM tags, owners, facts WHERE facts.tag = tags.tag AND facts.k = owners.k");
    assertThat(
            stages.stream()
                .flatMap(stage -> Nodes.find(stage.program().root(), Node.Join.class).stream()))
        .hasSize(2)
        .noneMatch(join -> join.keys().isEmpty());
  }

  @Test
  void aSubqueryThatIsUsedTwiceIsScannedOnce() {
    List<Stage> stages =
        run(
            "WITH t AS (SELECT v, count(*) AS n FROM facts GROUP BY v) SELECT count(*) AS n FROM t a JOIN t b ON a.v = b.v + 1 WHERE a.n > b.n");
    assertThat(
            stages.stream()
                .flatMap(stage -> Nodes.find(stage.program().root(), Node.Scan.class).stream()))
        .hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT k, max(v) AS v FROM facts GROUP BY k",
        "SELECT k, count(DISTINCT v) AS n, min(id) AS id FROM facts GROUP BY k",
        "SELECT region, count(*) AS n, max(v) AS v, min(name) AS name FROM facts JOIN owners USING (k) GROUP BY region",
        "SELECT k, count(*) AS n, max(id + region) AS v, min(name) AS name FROM facts JOIN owners USING (k) GROUP BY k",
        "SELECT region, count(*) AS n, max(v) AS v, min(name) AS name FROM facts LEFT JOIN owners USING (k) GROUP BY region",
        "SELECT region, count(*) AS n, max(v) AS v, min(name) AS name FROM owners LEFT JOIN facts USING (k) GROUP BY region",
        "SELECT region, count(*) AS n, max(v) AS v, min(name) AS name FROM owners FULL JOIN facts USING (k) GROUP BY region",
        "SELECT tag, max(v) AS v FROM facts WHERE NOT EXISTS (SELECT 1 FROM owners WHERE owners.k = facts.k) GROUP BY tag",
        "SELECT region, max(name) AS name FROM owners WHERE k IN (SELECT k FROM facts) GROUP BY region",
        "SELECT k, id FROM facts QUALIFY row_number() OVER (PARTITION BY k ORDER BY v DESC, id) <= 2"
      })
  void noSplitCarriesAHotKeyAlone(String sql) {
    for (Stage stage : run(sql)) {
      long total = stage.splits().stream().mapToLong(Split::costMicros).sum();
      long longest = stage.splits().stream().mapToLong(Split::costMicros).max().orElseThrow();
      // The output's stages go by order, not by key, and a short stage has too few splits to judge.
      Sink sink = stage.program().sink();
      if (total > 500 && (sink instanceof Sink.Hash || sink instanceof Sink.Single)) {
        assertThat(longest).as(Explain.of(stage)).isLessThan(total / 4);
      }
    }
  }

  /**
   * Each level names the one below three times, so a filter pushed to the bottom has 3^40 terms.
   */
  @Test
  void aFilterOverManyLevelsOfExpressionsDoesNotGrowWithoutBound() {
    String level = "SELECT CASE WHEN tag > 30 THEN tag - 7 ELSE tag + 1 END AS tag FROM (";
    Path output =
        write(
            "SELECT max(tag) AS tag FROM ("
                + level.repeat(40)
                + "SELECT tag FROM tags"
                + ")".repeat(41)
                + " WHERE tag < 28",
            "csv",
            SMALL,
            new ArrayList<>());
    assertThat(output).hasContent("tag\n27");
  }

  @Test
  void aTableOfManyTinyFilesIsSharedAmongManySplits() {
    List<PinnedFile> files =
        IntStream.range(0, 300_000)
            .mapToObj(i -> new PinnedFile("s3://b/t/" + i + ".parquet", 300, "e"))
            .toList();
    TableSchema schema = new TableSchema(List.of(new Field("n", Type.BIGINT)), 0);
    Map<String, PinnedTable> tables =
        Map.of("t", new PinnedTable(schema, files, files.size(), Map.of()));
    Select select =
        SqlCompiler.compile(
            "SELECT sum(n) FROM t",
            Map.of("t", schema),
            Reference.Options.defaults().environment());
    Query query = new Query(Optimizer.optimize(select, tables), tables, OutputFormat.CSV);
    Stager stager = new AdaptiveStager();
    List<Split> splits =
        stager
            .advance(query, stager.start(query), Map.of(), new PoolShape(8, 64, 1 << 28))
            .stages()
            .getFirst()
            .splits();
    assertThat(splits.size()).isBetween(4 * 64, files.size() / 100);
    assertThat(splits.stream().mapToInt(split -> split.parts().getFirst().pieces().size()).sum())
        .isEqualTo(files.size());
  }

  @Test
  void aDistinctCountOfSmallGroupsMovesItsRowsOnce() {
    table("visits", "SELECT i % 1000 AS page, hash(i)::VARCHAR AS guest FROM range(100000) t(i)");
    List<Stage> stages = run("SELECT page, count(DISTINCT guest) AS n FROM visits GROUP BY page");
    assertThat(stages)
        .map(stage -> stage.program().sink())
        .filteredOn(Sink.Hash.class::isInstance)
        .singleElement()
        .satisfies(sink -> assertThat(((Sink.Hash) sink).keys()).hasSize(1));
  }

  private static long bytesRead(List<Stage> stages) {
    return stages.stream()
        .flatMap(stage -> stage.splits().stream())
        .flatMap(split -> split.parts().stream())
        .flatMap(part -> part.pieces().stream())
        .mapToLong(FilePiece::length)
        .sum();
  }

  private static Stage scanning(List<Stage> stages, String table) {
    return stages.stream()
        .filter(stage -> stage.program().tables().containsKey(table))
        .findFirst()
        .orElseThrow();
  }
}
