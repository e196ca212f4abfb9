package dev.daybreak.reference;

import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.plan.Node;
import dev.daybreak.plan.Nodes;
import dev.daybreak.plan.stage.Stage;
import dev.daybreak.planner.AdaptiveStager;
import dev.daybreak.planner.stage.Sizing;
import dev.daybreak.storage.store.ObjectStores;
import dev.daybreak.testkit.DuckDb;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The rules that spare rows a move, and where they must not. DuckDB checks each answer. */
class FewerMovesTest extends StagedQueries {
  private static final String GROUPS =
      """
      (SELECT tag, v, count(*) AS n, sum(k) AS s, min(k) AS lo, max('k' || k) AS hi, bit_xor(id) AS x,
              sum(k / 4) AS floating, sum(k::DECIMAL(38, 0)) AS wide
       FROM facts GROUP BY tag, v)""";

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT tag, sum(n) AS a, sum(s) AS b, min(lo) AS c, max(hi) AS d, bit_xor(x) AS e, max(v) AS f FROM %s GROUP BY tag",
        "SELECT v // 2 AS pair, sum(s) AS a FROM %s GROUP BY pair",
        "SELECT label, max(hi) AS a, max(v) AS b FROM %s LEFT JOIN tags USING (tag) GROUP BY label",
        "SELECT sum(n) AS a FROM (SELECT n FROM %s UNION ALL SELECT k FROM owners)"
      })
  void groupsThatAreOnlyAddedUpAreNeverFinished(String sql) {
    assertThat(finishesGroups(run(sql.formatted(GROUPS)))).isFalse();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT tag, count(*) AS a, sum(n) AS b FROM %s GROUP BY tag",
        "SELECT tag, count(n) AS a FROM %s GROUP BY tag",
        "SELECT tag, max(n) AS a FROM %s GROUP BY tag",
        "SELECT tag, max(lo) AS a FROM %s GROUP BY tag",
        "SELECT tag, sum(v) AS a FROM %s GROUP BY tag",
        "SELECT tag, sum(n * n) AS a FROM %s GROUP BY tag",
        "SELECT tag, min(-lo) AS a FROM %s GROUP BY tag",
        "SELECT tag, sum(DISTINCT n) AS a FROM %s GROUP BY tag",
        "SELECT tag, sum(floating) AS a FROM %s GROUP BY tag",
        "SELECT tag, sum(wide) AS a FROM %s GROUP BY tag",
        "SELECT n, sum(n) AS a FROM %s GROUP BY n",
        "SELECT tag, sum(n) AS a FROM %s WHERE n > 1 GROUP BY tag",
        "SELECT label, sum(s) AS a FROM %s g JOIN tags t ON t.tag = g.n GROUP BY label"
      })
  void groupsWhoseOwnResultsMatterAreFinished(String sql) {
    assertThat(finishesGroups(run(sql.formatted(GROUPS)))).isTrue();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          SELECT max(n * region) AS a FROM %s JOIN owners ON k = v                                       | [[v], [k]]
          SELECT max(n * m) AS a FROM %s JOIN (SELECT v, k, count(*) AS m FROM facts GROUP BY ALL) USING (v) | [[v], [v]]
          SELECT max(n * m) AS a FROM %s JOIN (SELECT v, tag, max(id) AS m FROM facts GROUP BY ALL) USING (v, tag) | [[v, tag], [v, tag]]
          SELECT max(id * region) AS a FROM (FROM facts QUALIFY row_number() OVER (PARTITION BY tag, v ORDER BY id) = 1) JOIN owners o ON o.k = v | [[v], [k]]
          SELECT max(n * length(label)) AS a FROM %s JOIN tags USING (tag)                               | [[tag, v], [tag]]
          """)
  void groupsAreSpreadByTheKeysOfTheirJoinIfThoseAreMany(String sql, String moves) {
    assertThat(hashKeys(run(sql.formatted(GROUPS)))).hasToString(moves);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          (v, n), (v, x) | 1
          (v, n), (x)    | 2
          """)
  void groupingSetsStayInPlaceOnlyIfEachHasTheKey(String sets, int moves) {
    String sql = "SELECT v, n, x, median(s) AS m FROM %s GROUP BY GROUPING SETS (%s)";
    assertThat(hashKeys(run(sql.formatted(GROUPS, sets)))).hasSize(moves);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          facts a FULL JOIN hours h USING (id) JOIN owners o ON o.k = a.v AND region = 7 | 1
          facts a FULL JOIN hours h USING (id) JOIN owners o ON o.k = a.v                | 0
          facts a JOIN owners o ON o.k = a.v AND region = 7                              | 0
          """)
  void aSelectiveJoinFiltersSharedRowsThatAnotherJoinTakesFirst(String from, int filters) {
    String sql = "SELECT count(*) AS n, max(name) AS name FROM " + from;
    List<Stage> stages = new ArrayList<>();
    Path output = dir.resolve(UUID.randomUUID() + ".parquet");
    Reference.run(
        sql,
        TABLES,
        output.toString(),
        ObjectStores.fromEnvironment(),
        Warehouse.SHARING.withOnStage(stages::add),
        new SharingStager(new AdaptiveStager(SMALL)));

    assertThat(duck.difference(sql, "FROM " + DuckDb.quote(output))).isEmpty();
    assertThat(stages)
        .flatMap(stage -> Nodes.find(stage.program().root(), Node.KeyFilter.class))
        .hasSize(filters);
  }

  @ParameterizedTest
  @CsvSource({"2000, true", "30000, false"})
  void aLargerSideThatIsLittleWorkDoesNotWaitForTheSmallerOne(int rows, boolean ahead) {
    table(
        "names" + rows,
        "SELECT i %% 1500 AS v, 'name ' || i AS name FROM range(%d) t(i)".formatted(rows));
    table("sales" + rows, "SELECT i % 1500 AS v, i AS amount FROM range(500000) t(i)");
    String sql =
        """
        SELECT name, total FROM (SELECT v, max(amount) AS total FROM sales%d GROUP BY v)
        JOIN names%d USING (v)"""
            .formatted(rows, rows);
    Run run = runRecorded(sql, SMALL, 8, false);

    assertThat(run.firstStep().contains(run.labelled("scan names").getFirst())).isEqualTo(ahead);
  }

  /** No lane has enough rows for many of its groups to repeat. */
  @Test
  void groupsBelowASmallJoinAreCombinedAcrossLanes() {
    table(
        "legs",
        "SELECT i AS id, i // 4 AS k, (hash(i) % 20)::INTEGER AS tag, (hash(i, 1) % 2500)::INTEGER AS day FROM range(2000000) t(i)");
    String sql =
        """
        SELECT label, day, max(most) AS most
        FROM (SELECT tag, day, max(gap) AS most
              FROM (SELECT tag, day, id - lag(id) OVER (PARTITION BY k ORDER BY id) AS gap FROM legs)
              GROUP BY tag, day)
        JOIN tags USING (tag) GROUP BY label, day""";
    Run run = runRecorded(sql, new Sizing(1 << 15), 1, false);

    Stage combining = run.labelled("window").getFirst();
    assertThat(Nodes.find(combining.program().root(), Node.Aggregate.class)).hasSize(2);
    assertThat(run.rowsOf(combining)).isLessThanOrEqualTo(50_000L * combining.splits().size());
  }

  @ParameterizedTest
  @CsvSource({"false, 1", "true, 0"})
  void aSharedTableHasNoReplicasBesideALargerOne(boolean joined, int replicas) {
    table("parcels" + joined, "SELECT i AS id, i % 97 AS kg FROM range(4500) t(i)");
    String from = "parcels" + joined + (joined ? " JOIN hours USING (id)" : "");
    String sql = "SELECT id, max(kg) AS kg FROM %s GROUP BY id".formatted(from);

    assertThat(runRecorded(sql, new Sizing(32), 40, true).labelled("gather"))
        .hasSize(joined ? 2 : 1)
        .filteredOn(stage -> stage.replica() != null)
        .hasSize(replicas);
  }

  @ParameterizedTest
  @CsvSource({"2, 32", "60, 128"})
  void aSmallSharedTableHasABucketForEachSlotThatMayJoinIt(int workers, int buckets) {
    Run run =
        runRecorded(
            "SELECT k, max(name) AS name FROM owners GROUP BY k", new Sizing(2048), workers, true);

    assertThat(run.labelled("gather").getFirst().buckets()).isEqualTo(buckets);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "lead(v) | tag | id | 1",
        "sum(twice) | tag | id | 1",
        "sum(before) | tag | id | 2",
        "lead(v) | tag | id DESC | 2",
        "lead(v) | twice | id | 2"
      })
  void stackedWindowsWithTheSameKeysAreOne(
      String call, String partition, String order, int windows) {
    List<Stage> stages =
        run(
            """
            SELECT id, before, %s OVER (PARTITION BY %s ORDER BY %s) AS later
            FROM (SELECT id, tag, v, 2 * v AS twice, lag(v) OVER (PARTITION BY tag ORDER BY id) + 1 AS before
                  FROM facts WHERE id < 200)"""
                .formatted(call, partition, order),
            Sizing.DEFAULT);

    assertThat(
            stages.stream()
                .flatMap(stage -> Nodes.find(stage.program().root(), Node.Window.class).stream()))
        .hasSize(windows);
  }

  private static boolean finishesGroups(List<Stage> stages) {
    return stages.stream()
        .flatMap(stage -> Nodes.find(stage.program().root(), Node.Aggregate.class).stream())
        .anyMatch(
            each ->
                !each.partial()
                    && each.keys().size() == 2
                    && each.keys().getLast().name().equals("v"));
  }
}
