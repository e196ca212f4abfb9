package dev.daybreak.reference;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.daybreak.engine.text.TextWriter;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.Node;
import dev.daybreak.plan.Nodes;
import dev.daybreak.plan.ValueTooLargeException;
import dev.daybreak.plan.stage.Stage;
import dev.daybreak.planner.stage.Sizing;
import dev.daybreak.testkit.DuckDb;
import dev.daybreak.testkit.KnownIssue;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A value is computed for just the rows that reach it. DuckDB's answers use TRY_CAST. */
class GuardsTest extends StagedQueries {
  /** Only a note's body is no number, and only notes have a device that is not in use. */
  @BeforeAll
  static void makeEvents() {
    table(
        "events",
        """
        SELECT i AS id, i % 600 AS device, ['count', 'size', 'note'][least(i % 600 % 30, 2) + 1] AS kind,
               CASE WHEN kind = 'note' THEN 'n/a' ELSE (i % 7)::VARCHAR END AS body, (i % 5)::INTEGER AS n
        FROM range(6000) t(i)""");
    table(
        "devices",
        "SELECT i AS device, i % 30 < 2 AS used, (i % 7)::INTEGER AS n FROM range(600) t(i)");
    table("kinds", "FROM (VALUES ('count'), ('size')) k(kind)");
    table("tied", "FROM (VALUES (1, 9, 0), (2, 5, 0)) t(a, b, c)");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "FROM events WHERE %s",
        "SELECT device, n + 1 AS n FROM (FROM events WHERE %s) WHERE n > 0",
        "SELECT device, max(n) AS n FROM events WHERE %s GROUP BY device",
        "SELECT device, n FROM events WHERE %s UNION ALL SELECT device, n FROM devices",
        "FROM (FROM events WHERE %s) JOIN tied ON a = n"
      })
  void aCorrelationGuardsADerivedTablesCondition(String rows) {
    String from =
        "FROM (%s) e WHERE e.device = d.device".formatted(rows.formatted("CAST(body AS INT) > 2"));
    for (String use : List.of("(SELECT count(*) %s)", "EXISTS (%s)", "d.n IN (SELECT e.n %s)")) {
      String sql =
          "SELECT device, %s AS x FROM devices d WHERE used".formatted(use.formatted(from));
      check(sql, SMALL);
      assertThatThrownBy(() -> check(sql + " OR device = 2", SMALL)).hasMessageContaining("'n/a'");
    }
  }

  @Test
  void aCorrelationGuardsADerivedTablesConditionBelowItsLimit() {
    String sql =
        """
        SELECT device, (SELECT count(*) FROM (FROM events WHERE CAST(body AS INT) > 2 ORDER BY id LIMIT 9) e
                        WHERE e.device = d.device) AS x FROM devices d WHERE n > %d""";
    check(sql.formatted(6), SMALL);
    assertThatThrownBy(() -> check(sql.formatted(5), SMALL)).hasMessageContaining("'n/a'");
  }

  @Test
  void aCorrelationGuardsTwoDerivedTablesThatEachHaveACast() {
    String sql =
        """
        SELECT device, (SELECT count(*) FROM (FROM events WHERE CAST(body AS INT) > 2) a
                        JOIN (FROM events WHERE CAST(body AS INT) < 5) b ON a.id = b.id
                        WHERE a.device = d.device) AS x FROM devices d WHERE used""";
    KnownIssue.shows("derived-cast-unguarded", "n/a", () -> check(sql, SMALL));
  }

  @Test
  void anUncorrelatedSubqueryIsComputedThoughNoRowReachesIt() {
    String sql =
        "SELECT CASE WHEN n > 9 THEN (SELECT sum(body::INT) FROM events) END AS x FROM devices";
    assertThatThrownBy(() -> write(sql, "csv", SMALL, new ArrayList<>()))
        .hasMessageContaining("n/a");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CASE WHEN used THEN %s END IN (SELECT a + 4 FROM tied)",
        "CASE WHEN used THEN %s ELSE n END NOT IN (SELECT a FROM tied)",
        "n = 1 OR CASE WHEN used THEN %s END IN (SELECT n FROM devices o WHERE o.device > d.device)",
        "CASE WHEN used THEN %s IN (SELECT a + 4 FROM tied) END",
        "NOT used OR %s NOT IN (SELECT a FROM tied)"
      })
  void aCaseBeforeAnInGuardsItsSubquery(String condition) {
    String sql =
        "SELECT device FROM devices d WHERE "
            + condition.formatted(
                "(SELECT max(CAST(body AS INT)) FROM events e WHERE e.device = d.device)");
    assertThatThrownBy(() -> check(sql.replace("used", "(used OR device = 2)"), SMALL))
        .hasMessageContaining("'n/a'");
    check(sql, SMALL);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "lpad('a', 2, replace(body, 'n/a', '%s')) = '3a'",
        "'3' LIKE replace(body, 'n/a', '!%s') ESCAPE '!'",
        "len(list_filter([replace(body, 'n/a', '\\%s')], lambda p: regexp_matches('3', p))) = 1",
        "month(if(kind = 'note' AND '%s' = '', DATE 'infinity', DATE '2026-01-30') + events.n) = 1"
      })
  void aConditionDoesNotFailOnARowThatTheJoinDrops(String condition) throws Exception {
    String sql = "SELECT count(*) FROM events JOIN kinds USING (kind) WHERE " + condition;
    assertThat(Files.readString(write(sql.formatted(""), "csv", SMALL, new ArrayList<>())))
        .isEqualTo(Files.readString(write(sql.formatted("s"), "csv", SMALL, new ArrayList<>())));
    check(sql.formatted("s"), SMALL);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"CAST(%s AS DATE) > DATE '2026-01-13'", "CAST(%s AS TIME) > TIME '10:13:00'"})
  void aCastOfAGuardedTimeKeepsItsValue(String test) {
    String condition =
        test.formatted("CAST(concat('2026-01-1', body, ' 10:1', body, ':00') AS TIMESTAMP)");
    check("SELECT count(*) AS n FROM events JOIN kinds USING (kind) WHERE " + condition, SMALL);
    check(
        "SELECT (SELECT count(*) FROM events e WHERE e.kind = k.kind AND %s) AS n FROM kinds k"
            .formatted(condition),
        SMALL);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT try(CASE WHEN used THEN (SELECT max(x) FROM %s) END) AS y FROM devices d",
        "SELECT (SELECT max(try(x + 1)) FROM %s) AS y FROM devices d WHERE used",
        "SELECT device FROM (SELECT device, (SELECT max(x) FROM %s) AS y FROM devices d WHERE used) WHERE try(y + 1) > 3"
      })
  void aTryHidesNoErrorOfASubquery(String form) {
    String sql =
        form.formatted("(SELECT CAST(body AS INT) AS x FROM events e WHERE e.device = d.device)");
    assertGives(
        sql, sql.replace("CAST(", "TRY_CAST(").replace("try(", "("), SMALL, new ArrayList<>());
    assertThatThrownBy(() -> write(sql.replace("used", "n < 9"), "csv", SMALL, new ArrayList<>()))
        .hasMessageContaining("'n/a'");
  }

  @Test
  void aCorrelationGuardsLimitsThatALaterItemCopies() {
    check(chainOfLimits(2), SMALL);
    String asked = chainOfLimits(2).replace("device < 2", "device < 3");
    assertThatThrownBy(() -> write(asked, "csv", Sizing.DEFAULT, new ArrayList<>()))
        .hasMessageContaining("'n/a'");
  }

  @ParameterizedTest
  @ValueSource(ints = {6, 8, 12})
  void aCorrelationGuardsALongChainOfLimits(int items) throws IOException {
    String sql = chainOfLimits(items);
    assertThat(Files.readString(write(sql, "csv", Sizing.DEFAULT, new ArrayList<>())))
        .isEqualTo("device\n0\n1\n");
    String asked = sql.replace("device < 2", "device < 3");
    assertThatThrownBy(() -> write(asked, "csv", Sizing.DEFAULT, new ArrayList<>()))
        .hasMessageContaining("'n/a'");
  }

  private static String chainOfLimits(int items) {
    String item =
        ", LATERAL (SELECT device, CAST(body AS INT) AS v FROM events WHERE device = b%d.device ORDER BY v LIMIT 1) b%d";
    return IntStream.range(0, items)
        .mapToObj(i -> item.formatted(i, i + 1))
        .collect(
            Collectors.joining(
                "",
                "SELECT device FROM devices d WHERE device < 2 AND EXISTS (FROM devices b0",
                " WHERE b0.device = d.device)"));
  }

  @Test
  void aRangeGuardsAJoinThatALateralItemCopies() {
    String sql =
        """
        SELECT (SELECT count(*) FROM events e JOIN tied ON CAST(body AS INT) = a, unnest([a, b])
                WHERE e.device <= d.device) AS x
        FROM devices d WHERE device < 2""";
    check(sql.replace(", unnest([a, b])", ""), SMALL);
    check(sql, SMALL);
    assertThatThrownBy(
            () -> write(sql.replace("device < 2", "device < 99"), "csv", SMALL, new ArrayList<>()))
        .hasMessageContaining("'n/a'");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "max(len(range(%s))) FROM events e WHERE",
        "max(length(repeat('ab', %s))) FROM events e WHERE",
        "count(*) FROM events e WHERE len(range(%s)) > 3 AND"
      })
  void aValueThatNoRowAsksForMayBeTooLarge(String subquery) throws IOException {
    assertThat(withUnaskedSize(subquery, 9_000_000_000L, "="))
        .isEqualTo(withUnaskedSize(subquery, 9, "="));
    assertThatThrownBy(() -> withUnaskedSize(subquery, 9_000_000_000L, "<>"))
        .isInstanceOfSatisfying(
            JobException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.LIMIT_EXCEEDED));
  }

  @Test
  void aTextThatOnlyASmallWorkerCannotMakeIsAFaultToo() {
    var ofSmallWorker = new TextWriter(4 << 20, _ -> {});
    KnownIssue.shows(
        "unasked-value-too-large",
        "to be an instance of",
        () ->
            assertThatThrownBy(() -> ofSmallWorker.reserve(5 << 20))
                .isInstanceOf(ValueTooLargeException.class));
  }

  private String withUnaskedSize(String subquery, long size, String comparison) throws IOException {
    String value = "CAST(replace(body, 'n/a', '%d') AS BIGINT)".formatted(size);
    String sql =
        "SELECT (SELECT %s e.kind %s k.kind) AS x FROM kinds k"
            .formatted(subquery.formatted(value), comparison);
    return Files.readString(write(sql, "csv", Sizing.DEFAULT, new ArrayList<>()));
  }

  @Test
  void aCastOfAConstantCostsASubqueryNoSecondScan() {
    String sql =
        "SELECT device FROM devices d WHERE EXISTS (FROM events e WHERE e.device = d.device AND id > CAST('5900' AS INT))";
    assertThat(check(sql, SMALL).stream().flatMap(stage -> find(stage, Node.Scan.class).stream()))
        .hasSize(2);
  }

  @Test
  void anInequalityGuardsTheCastKeysOfTwoTables() {
    String rows =
        """
        SELECT i::INT AS id, (i %% 5)::INT AS v, (i %% 3)::VARCHAR AS z FROM range(12) t(i)
        UNION ALL SELECT (%d + i)::INT, i::INT, 'n/a' FROM range(3) t(i)""";
    table("bad_last", rows.formatted(100));
    table("bad_first", rows.formatted(-200));
    String sql =
        """
        SELECT (SELECT count(*) FROM bad_first b, bad_first c
                WHERE c.id > o.id AND CAST(c.z AS INT) = o.v AND b.v = CAST(o.z AS INT)) AS n
        FROM bad_last o""";
    check(sql.replace("CAST(c.z AS INT)", "c.v"), SMALL);
    check(sql, SMALL);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "d.used AND %s > 3",
        "CASE WHEN d.used THEN %s END > 3",
        "CASE WHEN d.device IN (SELECT device FROM devices WHERE used) THEN %s END > 3"
      })
  void theOnOfAnOuterJoinGuardsItsSubquery(String condition) {
    String on =
        condition.formatted(
            "(SELECT max(CAST(body AS INT)) FROM events e WHERE e.device = d.device)");
    String expected =
        "SELECT d.device, a FROM (SELECT *, %s AS hit FROM devices d) d LEFT JOIN tied ON a = n AND hit"
            .formatted(on.replace("CAST(", "TRY_CAST("));
    for (String join : List.of("devices d LEFT JOIN tied", "tied RIGHT JOIN devices d")) {
      String sql = "SELECT d.device, a FROM %s ON a = n AND %s".formatted(join, on);
      assertGives(sql, expected, SMALL, new ArrayList<>());
    }
  }

  @ParameterizedTest
  @CsvSource({"SEMI, EXISTS", "ANTI, NOT EXISTS"})
  void theWhereGuardsALateralItemThatIsOnlyTested(String join, String test) {
    String item =
        "(FROM events e WHERE e.device = d.device AND id < 999 AND CAST(body AS INT) > 5)";
    assertGives(
        "SELECT device FROM devices d %s JOIN LATERAL %s ON true WHERE used".formatted(join, item),
        "SELECT device FROM devices d WHERE used AND " + test + item.replace("CAST(", "TRY_CAST("),
        SMALL,
        new ArrayList<>());
  }

  /** Its own row is dropped, but the value decides which partner is left to be padded. */
  @Test
  void aLateralCastFailsWhereItsValueDecidesAnOuterJoin() {
    String sql =
        """
        SELECT o.device, x FROM devices d
        CROSS JOIN LATERAL (SELECT CAST(body AS INT) AS x FROM events e WHERE e.device = d.device)
        RIGHT JOIN devices o ON o.device = x WHERE coalesce(d.used, true)""";
    assertThatThrownBy(() -> check(sql, SMALL)).hasMessageContaining("'n/a'");
    String mended = sql.replace("body", "replace(body, 'n/a', '%d')");
    assertThat(duck.difference(mended.formatted(8), mended.formatted(9))).isNotEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT id FROM events WHERE (kind = 'count' AND CAST(body AS INT) = n) OR (kind = 'size' AND CAST(body AS INT) = n)",
        "SELECT id FROM events e WHERE kind IN (FROM kinds) AND 100 < (SELECT count(*) FROM devices d WHERE d.n < CAST(e.body AS INT))",
        "SELECT id, (SELECT count(*) FROM devices d WHERE d.n < CAST(e.body AS INT)) AS c FROM events e WHERE kind IN (FROM kinds)",
        "SELECT (SELECT max(CAST(body AS INT)) FROM events e WHERE e.kind = k.kind) AS x FROM kinds k",
        "SELECT (SELECT CAST(body AS INT) FROM events e WHERE e.id = d.device) AS x FROM devices d WHERE used",
        "SELECT (SELECT sum(CAST(body AS INT)) FROM events e WHERE e.device = d.device) AS x FROM devices d WHERE device IN (SELECT device FROM devices WHERE used)",
        "SELECT (SELECT sum(CAST(body AS INT)) FROM events e WHERE e.device = d.device) AS x FROM (FROM devices ORDER BY used DESC LIMIT 40) d",
        "SELECT (SELECT count(*) FROM events e WHERE e.kind = k.kind AND CAST(body AS INT) = 3) AS x FROM kinds k",
        "SELECT (SELECT count(*) FROM events e WHERE e.device = d.device AND CAST(body AS INT) = d.n) AS x FROM devices d WHERE used",
        "SELECT device FROM devices d WHERE used AND EXISTS (FROM events e WHERE e.device = d.device AND CAST(body AS INT) > 5)",
        "SELECT device FROM devices d WHERE used AND n NOT IN (SELECT CAST(body AS INT) + 1 FROM events e WHERE e.device = d.device)",
        "SELECT o.device, x FROM devices d CROSS JOIN LATERAL (SELECT CAST(body AS INT) AS x FROM events e WHERE e.device = d.device) RIGHT JOIN devices o ON o.device = x WHERE d.used",
        "SELECT o.device, x FROM devices d CROSS JOIN LATERAL (SELECT CAST(body AS INT) AS x FROM events e WHERE e.device = d.device) FULL JOIN devices o ON o.device = x WHERE d.device % 30 < 2",
        "SELECT o.device, x FROM devices o RIGHT JOIN (devices d CROSS JOIN LATERAL (SELECT CAST(body AS INT) AS x FROM events e WHERE e.device = d.device)) ON o.device = x WHERE coalesce(d.used, true)",
        "SELECT o.device, x FROM devices o LEFT JOIN (devices d CROSS JOIN LATERAL (SELECT CAST(body AS INT) AS x FROM events e WHERE e.device = d.device)) ON o.device = x WHERE d.used",
        "SELECT o.device, x FROM (FROM devices WHERE used) d CROSS JOIN LATERAL (SELECT CAST(body AS INT) AS x FROM events e WHERE e.device = d.device) FULL JOIN devices o ON o.device = x WHERE coalesce(d.n, 9) > 5",
        "SELECT d.device, id FROM devices d LEFT JOIN LATERAL (FROM events e WHERE e.device = d.device AND CAST(body AS INT) > 3) ON true WHERE kind <> 'note'",
        "SELECT d.device, x FROM devices d, LATERAL (SELECT kind, max(CAST(body AS INT)) AS x FROM events e WHERE e.device = d.device GROUP BY kind) WHERE kind <> 'note'",
        "SELECT d.device, id FROM devices d, LATERAL (SELECT id, CAST(body AS INT) AS unused FROM events e WHERE e.device = d.device ORDER BY id LIMIT 1)",
        "SELECT device FROM devices d WHERE used AND EXISTS (FROM events e WHERE CAST(body AS INT) > 5 AND e.device = d.device)",
        "SELECT CASE WHEN used THEN (SELECT max(CAST(body AS INT)) FROM events e WHERE e.device = d.device) END AS x, count(*) AS c FROM devices d GROUP BY x",
        "SELECT (SELECT count(*) FROM events e JOIN tied ON CAST(body AS INT) = a WHERE e.device = d.device) AS x FROM devices d WHERE used",
        "SELECT (SELECT count(a) FROM events e LEFT JOIN tied ON CAST(body AS INT) = a WHERE e.device = d.device) AS x FROM devices d WHERE used",
        "SELECT (SELECT count(*) FROM events e WHERE n IN (SELECT a FROM tied) AND CAST(body AS INT) > 3 AND e.device = CAST(d.device::VARCHAR AS INT)) AS x FROM devices d WHERE used",
        "SELECT device FROM devices d, LATERAL (SELECT count(*) AS unused FROM events e WHERE e.device = d.device AND CAST(body AS INT) > 3)",
        "SELECT (SELECT max(q) FROM events e, LATERAL (SELECT CAST(e.body AS INT) AS q) WHERE e.device = d.device) AS x FROM devices d WHERE used",
        "SELECT (SELECT max(q) FROM events e, unnest([CAST(e.body AS INT)]) u(q) WHERE e.device = d.device) AS x FROM devices d WHERE used",
        "SELECT (SELECT count(*) FROM events e JOIN tied ON a IN (SELECT n FROM devices) AND CAST(body AS INT) = a WHERE e.device = d.device) AS x FROM devices d WHERE used",
        "SELECT (SELECT count(*) FROM events e JOIN tied ON CAST(body AS INT) = a, unnest([a, b]) WHERE e.device = d.device) AS x FROM devices d WHERE used",
        "SELECT (SELECT count(*) FROM events e JOIN tied ON CAST(body AS INT) = a AND (b = 9 OR a IN (SELECT n FROM devices)) WHERE e.device = d.device) AS x FROM devices d WHERE used",
        "SELECT device, x FROM (FROM devices WHERE used) d, LATERAL (SELECT CAST(body AS INT) AS x FROM events e WHERE e.device = d.device)",
        "SELECT (SELECT count(*) FROM (FROM events e WHERE e.kind = k.kind) e JOIN devices d ON CAST(body AS INT) = d.n) AS x FROM kinds k",
        "SELECT id, (SELECT count(*) FROM devices d WHERE e.kind <> 'note' AND d.n = CAST(e.body AS INT)) AS c FROM events e",
        "SELECT id, d.device FROM events e LEFT JOIN devices d ON kind <> 'note' AND d.device = CAST(body AS INT)",
        "SELECT id, CASE WHEN kind <> 'note' THEN (SELECT count(*) FROM devices d WHERE d.n < CAST(e.body AS INT)) END AS c FROM events e",
        "SELECT id, CASE WHEN kind = 'note' THEN 0 ELSE (SELECT n FROM devices d WHERE d.device = CAST(e.body AS INT)) END AS c FROM events e",
        "SELECT id, CASE WHEN kind <> 'note' THEN (SELECT count(*) + CAST(e.body AS INT) FROM kinds) END AS c FROM events e",
        "SELECT id, CASE WHEN kind IN (FROM kinds) THEN (SELECT count(*) FROM devices d WHERE d.n < CAST(e.body AS INT)) END AS c FROM events e",
        "SELECT CASE WHEN EXISTS (FROM devices u WHERE u.used AND u.device = d.device) THEN (SELECT max(CAST(body AS INT)) FROM events e WHERE e.device = d.device) END AS x FROM (FROM devices ORDER BY device LIMIT 99) d",
        "SELECT id FROM events e WHERE kind = 'note' OR EXISTS (FROM devices d WHERE d.device = CAST(e.body AS INT) + 597)",
        "SELECT coalesce(CASE WHEN NOT used THEN -1 END, (SELECT max(CAST(body AS INT)) FROM events e WHERE e.device = d.device)) AS x FROM devices d",
        "SELECT sum(CASE WHEN used THEN (SELECT max(CAST(body AS INT)) FROM events e WHERE e.device = d.device) END) AS x FROM devices d",
        "SELECT (SELECT max((SELECT max(CAST(body AS INT)) FROM events e WHERE e.device = d.device AND e.kind = k.kind)) FROM devices d) AS x FROM kinds k"
      })
  void noCastFailsOnARowThatIsRemovedBeforeIt(String sql) {
    check(sql, Sizing.DEFAULT);
    check(sql, SMALL);
  }

  @ParameterizedTest
  @ValueSource(strings = {"JOIN", "LEFT JOIN", "FULL JOIN", "SEMI JOIN"})
  void aGuardedEqualityInEveryBranchIsStillAKey(String join) {
    String sql =
        """
        SELECT id FROM events e %s devices d
        ON (kind = 'count' AND CAST(body AS INT) = d.device) OR (kind = 'size' AND used AND CAST(body AS INT) = d.device)"""
            .formatted(join);
    assertThat(check(sql, SMALL).stream().flatMap(s -> find(s, Node.Join.class).stream()))
        .isNotEmpty()
        .allMatch(each -> !each.keys().isEmpty());
  }

  /** With small lanes, a key filter could drop the notes of the last two before their casts. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT id FROM events e JOIN devices d ON (kind = 'note' AND CAST(body AS INT) = d.n) OR (kind = 'size' AND CAST(body AS INT) = d.n)",
        "SELECT (SELECT max(CAST(body AS INT)) FROM events e WHERE e.device = d.device) FROM devices d",
        "SELECT CASE WHEN NOT used THEN (SELECT max(CAST(body AS INT)) FROM events e WHERE e.device = d.device) END FROM devices d",
        "SELECT device FROM devices d WHERE EXISTS (FROM events e WHERE e.device = d.device AND CAST(body AS INT) > 99)",
        "SELECT c FROM devices d, LATERAL (SELECT kind, count(*) AS c FROM events e WHERE e.device = d.device AND CAST(body AS INT) > 3 GROUP BY kind) WHERE c > 0",
        "SELECT v FROM (SELECT CAST(body AS INT) AS v FROM events) WHERE try(v + 1) > 3",
        "SELECT sum(v) FROM (SELECT device, CAST(body AS INT) AS v FROM events) JOIN devices USING (device) WHERE used AND n = 1",
        "SELECT count(*) FROM (SELECT device FROM events WHERE CAST(body AS INT) > 0) JOIN devices USING (device) WHERE used AND n = 1"
      })
  void aRowThatReachesACastFailsItInEveryPlan(String sql) {
    for (Sizing sizing : List.of(Sizing.DEFAULT, SMALL)) {
      assertThatThrownBy(() -> write(sql, "parquet", sizing, new ArrayList<>()))
          .isInstanceOfSatisfying(
              JobException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.BAD_CAST));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"devices", "(FROM devices ORDER BY device LIMIT 500)"})
  void manyGuardedSubqueriesDoNotMultiply(String devices) {
    String columns =
        repeated(
            20,
            i ->
                ", (SELECT max(CAST(body AS INT) + %d) FROM events e WHERE e.device = d.device) AS x%d"
                    .formatted(i, i));
    String sql =
        "SELECT device%s FROM %s d WHERE device IN (SELECT device FROM devices WHERE used)";
    // Over the LIMIT, DuckDB 1.5 loses rows in one run of seven.
    String same = devices.replace("ORDER BY device LIMIT 500", "WHERE device < 500");
    assertGives(
        sql.formatted(columns, devices),
        sql.formatted(columns.replace("CAST(", "TRY_CAST("), same),
        Sizing.DEFAULT,
        new ArrayList<>());
  }

  @Test
  void manyGuardedConditionsAreNotRefused() {
    String tests =
        repeated(
            20,
            " AND EXISTS (FROM events e WHERE e.device = d.device AND CAST(body AS INT) > 4 - %d)"
                ::formatted);
    check("SELECT device FROM devices d WHERE used" + tests, Sizing.DEFAULT);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT a, b FROM tied WHERE a <= k ORDER BY c LIMIT 1",
        "SELECT DISTINCT ON (c) a, b FROM tied WHERE a <= k",
        "SELECT a, b FROM (SELECT a, b FROM tied ORDER BY c LIMIT 1) WHERE a <= k",
        "SELECT first_value(a) OVER o AS a, first_value(b) OVER o AS b FROM tied WHERE a <= k WINDOW o AS (ORDER BY c)"
      })
  void allUsesOfACorrelatedWithHaveTheSameRows(String with) {
    String sql =
        "SELECT DISTINCT a, b FROM (SELECT 5 AS k), LATERAL (WITH w AS (%s) SELECT x.a, y.b FROM w x, w y)"
            .formatted(with);
    assertGives(sql, "SELECT 1 AS a, 9 AS b", SMALL, new ArrayList<>());
  }

  @Test
  void aConditionGrowsNoDeeperThanAnExpressionMayBe() {
    String steps =
        repeated(
            12, i -> ", w%d AS (SELECT n%s AS n FROM w%d)".formatted(i + 1, " + 1".repeat(82), i));
    List<Stage> stages = new ArrayList<>();
    assertGives(
        "WITH w0 AS (SELECT n FROM events)%s SELECT count(*) AS n FROM w12 WHERE n > 985"
            .formatted(steps),
        "SELECT count(*) AS n FROM events WHERE n > 1",
        Sizing.DEFAULT,
        stages);
    assertThat(stages.stream().flatMap(stage -> find(stage, Node.Scan.class).stream()))
        .allMatch(scan -> scan.filters().isEmpty());
  }

  private static List<Stage> check(String sql, Sizing sizing) {
    List<Stage> stages = new ArrayList<>();
    assertGives(sql, sql.replace("CAST(", "TRY_CAST("), sizing, stages);
    return stages;
  }

  private static void assertGives(String sql, String expected, Sizing sizing, List<Stage> stages) {
    Path output = write(sql, "parquet", sizing, stages);
    assertThat(duck.difference(expected, "FROM " + DuckDb.quote(output))).as(sql).isEmpty();
  }

  private static <T extends Node> List<T> find(Stage stage, Class<T> type) {
    return Nodes.find(stage.program().root(), type);
  }

  private static String repeated(int count, IntFunction<String> part) {
    return IntStream.range(0, count).mapToObj(part).collect(Collectors.joining());
  }
}
