package dev.daybreak.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertThrows;

import com.google.common.collect.Sets;
import dev.daybreak.plan.Call;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.Field;
import dev.daybreak.plan.JoinKind;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.Node;
import dev.daybreak.plan.Nodes;
import dev.daybreak.plan.Select;
import dev.daybreak.plan.Type;
import dev.daybreak.plan.table.TableSchema;
import dev.daybreak.sql.scalar.Aggregates;
import dev.daybreak.sql.scalar.Functions;
import dev.daybreak.sql.syntax.Limits;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Refusals, limits and the shapes of plans. Answers are checked in the reference module. */
class SqlCompilerTest {
  private static final Environment ENVIRONMENT =
      new Environment(
          Instant.parse("2026-03-01T23:30:00Z"),
          ZoneId.of("Europe/Paris"),
          Map.of("name", "x' OR '1'='1", "count", "7"));
  private static final Map<String, TableSchema> TABLES =
      Map.of(
          "shipments",
              new TableSchema(
                  List.of(
                      new Field("shipment_id", Type.BIGINT),
                      new Field("Service", Type.VARCHAR),
                      new Field("date", Type.DATE)),
                  0),
          "scans",
              new TableSchema(
                  List.of(
                      new Field("shipment_id", Type.BIGINT),
                      new Field("charge", Type.decimal(12, 2))),
                  0));

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      SELECT shipmnt_id FROM scans | UNKNOWN_NAME | 8 | Did you mean "shipment_id"?
      SELECT s.charg FROM scans s | UNKNOWN_NAME | 8 | Did you mean "s.charge"?
      SELECT 1 FROM shipment | UNKNOWN_NAME | 15 | Did you mean "shipments"?
      SELECT uper(service) FROM shipments | UNKNOWN_NAME | 8 | Did you mean "upper"
      SELECT $nam | UNKNOWN_NAME | 8 | Did you mean "name"?
      SELECT shipment_id FROM scans, shipments | UNKNOWN_NAME | 8 | is ambiguous
      SELECT charge, count(*) FROM scans | UNKNOWN_NAME | 8 | must be in GROUP BY
      SELECT 1 FROM scans ORDER BY 2 | UNKNOWN_NAME | 30 | numbered from 1 to 1
      SELECT 1 FROM scans WHERE sum(charge) > 1 | SYNTAX_ERROR | 27 | cannot stand in WHERE
      SELECT 1 FROM scans WHERE rank() OVER () = 1 | SYNTAX_ERROR | 27 | Use QUALIFY
      SELECT sum(max(charge)) FROM scans | SYNTAX_ERROR | 12 | another aggregate
      SELECT 1 FROM scans JOIN shipments | SYNTAX_ERROR | 21 | write CROSS JOIN
      SELECT (1 FROM scans | SYNTAX_ERROR | 8 | never closed
      SELECT 1 FROM scans GROUP charge | SYNTAX_ERROR | 27 | near "charge"
      SELECT 1; SELECT 2 | SYNTAX_ERROR | 9 | near ";"
      DROP TABLE scans | SYNTAX_ERROR | 1 | one SELECT
      SELECT 'open | SYNTAX_ERROR | 8 | Syntax error
      SELECT 1 + service FROM shipments | TYPE_MISMATCH | 8 | INTEGER and VARCHAR
      SELECT upper(charge) FROM scans | TYPE_MISMATCH | 8 | must be a string
      SELECT (SELECT 1, 2) | TYPE_MISMATCH | 8 | 1 column
      SELECT 1 FROM shipments WHERE date > 'soon' | BAD_CAST | 31 | soon
      SELECT random(1) | TYPE_MISMATCH | 8 | takes 0
      SELECT INTERVAL 1 MONTH | NOT_SUPPORTED | 8 | Add it to a date
      SELECT 1 /* a /* b */ + 1 | SYNTAX_ERROR | 10 | left open
      SELECT sum(charge) BY shipment_id FROM scans | SYNTAX_ERROR | 23 | near "shipment_id"
      SELECT 1 LIMIT -1 | INVALID_ARGUMENT | 16 | 0 or more
      SELECT 1 + | SYNTAX_ERROR | 11 | ends too early
      SELECT list_filter([1], lambda x: sum(x) > 0) | NOT_SUPPORTED | 35 | lambda
      SELECT upper([1, 2]) | TYPE_MISMATCH | 8 | INTEGER[]
      WITH RECURSIVE r AS (FROM r) SELECT * FROM r | NOT_SUPPORTED | 16 | reads itself
      SELECT charge FORM scans | SYNTAX_ERROR | 20 | Is "FORM" meant to be FROM?
      SELECT "express" FROM scans | UNKNOWN_NAME | 8 | single quotes
      SELECT regr_slope(DISTINCT charge, 1) FROM scans | NOT_SUPPORTED | 8 | DISTINCT
      FROM scans ASOF FULL JOIN shipments ON true | SYNTAX_ERROR | 12 | ASOF
      SELECT TOP 3 charge FROM scans | SYNTAX_ERROR | 12 | Write LIMIT
      SELECT 1 FROM lake.prod.scans | UNKNOWN_NAME | 15 | Did you mean "scans"?
      SELECT split(service, '-')[0] FROM shipments | INVALID_ARGUMENT | 8 | count from 1
      SELECT hour(avg(date - now())) FROM shipments | NOT_SUPPORTED | 8 | justify_hours
      FROM range(1000000000000) | LIMIT_EXCEEDED | 6 | values at most
      SELECT quantile_cont(charge, 0.5 ORDER BY shipment_id) FROM scans | NOT_SUPPORTED | 8 | its value alone
      SELECT approx_quantile(charge, 0.1 ORDER BY charge DESC) FROM scans | NOT_SUPPORTED | 8 | no ORDER BY
      SELECT 100000000000000000000000000000000000001 | OVERFLOW | 8 | 38 digits
      SELECT * EXCLUDE (a) FROM (SELECT 1 a) | SYNTAX_ERROR | 1 | no columns
      SELECT unnest([1, 2]) FILTER (WHERE false) | SYNTAX_ERROR | 8 | FILTER
      SELECT len(split(service, ',')) OVER () FROM shipments | SYNTAX_ERROR | 8 | neither
      SELECT $$open | SYNTAX_ERROR | 8 | left open
      SELECT 1 FROM scans POSITIONAL JOIN shipments | NOT_SUPPORTED | 21 | POSITIONAL
      """)
  void refusesWithPositionAndCause(String sql, ErrorCode code, int column, String cause) {
    SqlException refusal = refusal("\n" + sql);
    assertThat(refusal)
        .hasMessageContaining(cause)
        .hasMessageStartingWith("Line 2, column " + column + ":");
    assertThat(refusal.code()).isEqualTo(code);
    assertThat(List.of(refusal.line(), refusal.column())).containsExactly(2, column);
  }

  static Stream<String> oversized() {
    return Stream.of(
        "SELECT 1" + " ".repeat(Limits.CHARACTERS),
        "SELECT " + "(".repeat(5000) + "1" + ")".repeat(5000),
        "SELECT " + "CASE WHEN true THEN ".repeat(100) + "1" + " END".repeat(100),
        "SELECT " + "CASE ".repeat(60) + "1" + " WHEN 1 THEN 2 WHEN 2 THEN 1 END".repeat(60),
        "SELECT 1" + " + 1".repeat(20_000),
        "SELECT 1" + " + 1".repeat(300),
        "SELECT " + "- ".repeat(20_000) + "a",
        "SELECT a" + "[1]".repeat(20_000),
        "SELECT a" + " = NOT a".repeat(990),
        "SELECT a" + " IS NULL".repeat(20_000),
        "SELECT 1::INT" + "[]".repeat(20_000),
        "SELECT 1::" + "ARRAY<".repeat(20_000),
        "SELECT " + "CASE WHEN t.end THEN ".repeat(5000),
        "SELECT " + "(".repeat(60) + "1" + (" + 1".repeat(900) + ")").repeat(60),
        "FROM scans" + ", scans".repeat(20_000),
        "SELECT " + "NOT ".repeat(20_000) + "true",
        "SELECT 1" + ", 1".repeat(Limits.COLUMNS),
        "SELECT " + "nullif(".repeat(60) + "1" + ", 2)".repeat(60),
        "SELECT 1 FROM scans GROUP BY CUBE(charge" + ", charge".repeat(20) + ")",
        "SELECT 1 AS a0" + repeated(60, ", a%1$d + a%1$d AS a%2$d"),
        "WITH q0 AS (SELECT 1 AS a)"
            + repeated(60, ", q%2$d AS (SELECT x.a FROM q%1$d x, q%1$d y)")
            + " SELECT * FROM q60",
        "WITH q0 AS (SELECT 1 AS a)"
            + repeated(5000, ", q%2$d AS (SELECT a FROM q%1$d)")
            + " SELECT * FROM q5000",
        "SELECT 1 FROM scans" + repeated(900, ", scans s%d"));
  }

  @ParameterizedTest(name = "{index}")
  @MethodSource("oversized")
  void refusesBeyondTheLimits(String sql) {
    assertThat(refusal(sql).code()).isEqualTo(ErrorCode.LIMIT_EXCEEDED);
  }

  @Test
  void takesLongListsAndDeepNestingWithinTheLimits() {
    assertThat(
            compile("SELECT 1 FROM scans WHERE charge IN (0" + repeated(10_000, ", %d") + ")")
                .names())
        .hasSize(1);
    assertThat(
            compile("SELECT 1 FROM scans WHERE false" + repeated(900, " OR charge = %d")).names())
        .hasSize(1);
    assertThat(compile("SELECT 1" + repeated(900, " UNION ALL SELECT %d")).names()).hasSize(1);
    assertThat(compile("SELECT " + "abs((1 + ".repeat(30) + "1" + "))".repeat(30)).names())
        .hasSize(1);
    assertThat(compile("SELECT * FROM (".repeat(60) + "SELECT 1" + ")".repeat(60)).names())
        .hasSize(1);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "SELECT 1 FROM scans WHERE false%s | ' OR charge = %d'",
        "WITH w AS (SELECT 1 AS a FROM scans WHERE true%s) FROM w | ' AND charge <> %d'",
        "SELECT CASE WHEN false%s THEN 1 END AS a FROM scans | ' OR charge = %d'",
        "WITH w AS (SELECT 1 AS a%s) FROM w | ' UNION ALL SELECT %d'"
      })
  void takesAChainOfJustTheStatedLength(String query, String link) {
    assertThat(compile(query.formatted(repeated(999, link))).names()).hasSize(1);
    assertThat(refusal(query.formatted(repeated(1000, link))))
        .hasMessageContaining("More than 1000 terms");
  }

  @ParameterizedTest
  @ValueSource(strings = {" EXCEPT SELECT %d", " INTERSECT SELECT %d"})
  void refusesAChainThatIsTooDeepBeforeItBindsATerm(String link) {
    assertThat(compile("SELECT 0 AS a" + repeated(90, link)).names()).hasSize(1);
    assertThat(refusal("SELECT no_such_column" + repeated(999, link)))
        .hasMessageContaining("more than 500 operators deep");
  }

  @Test
  void findsTheTablesThatAreReadButNotThoseThatWithHides() {
    String sql =
        "WITH scans AS (SELECT 1 AS a) SELECT (SELECT count(*) FROM SHIPMENTS s) FROM scans";
    assertThat(SqlCompiler.tablesUsed(sql, TABLES.keySet(), ENVIRONMENT))
        .containsExactly("shipments");
  }

  @Test
  void bindsParametersAsValues() {
    Node root = compile("SELECT 1 FROM shipments WHERE service = $name LIMIT $count").root();
    Call test = (Call) Nodes.find(root, Node.Filter.class).getFirst().conjuncts().getFirst();
    assertThat(test.args().getLast()).isEqualTo(Literal.of("x' OR '1'='1"));
    assertThat(Nodes.find(root, Node.Sort.class).getFirst().limit()).isEqualTo(7);
  }

  @ParameterizedTest
  @CsvSource({"9-$count", "a-$count", "t.a-$count", "$count-$count", "a-b$c"})
  void findsAParameterAfterAMinus(String difference) {
    String query = "SELECT %s AS d FROM (SELECT 9 AS a, 1 AS b$c) t";
    assertThat(compile(query.formatted(difference)))
        .isEqualTo(compile(query.formatted(difference.replace("-", " - "))));
  }

  @Test
  void readsThePinnedClockInThePinnedZone() {
    Node.Project root = (Node.Project) compile("SELECT current_date").root();
    assertThat(root.exprs())
        .containsExactly(Literal.of(Type.DATE, LocalDate.of(2026, 3, 2).toEpochDay()));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      EXISTS (SELECT 1 FROM scans s WHERE s.shipment_id = p.shipment_id) | SEMI
      NOT EXISTS (SELECT 1 FROM scans s WHERE s.charge > p.shipment_id LIMIT 1) | ANTI
      shipment_id IN (SELECT shipment_id FROM scans GROUP BY 1 HAVING sum(charge) > 1) | SEMI
      shipment_id > (SELECT sum(charge) FROM scans s WHERE s.shipment_id = p.shipment_id) | LEFT
      """)
  void joinsASubqueryOnce(String condition, JoinKind kind) {
    Node root = compile("SELECT service FROM shipments p WHERE " + condition).root();
    assertThat(Nodes.find(root, Node.Join.class)).extracting(Node.Join::kind).containsExactly(kind);
  }

  @Test
  void sharesAWithQueryOnlyIfItIsUsedTwice() {
    String with = "WITH q AS (SELECT charge FROM scans) ";
    assertThat(Nodes.find(compile(with + "SELECT 1 FROM q").root(), Node.Shared.class)).isEmpty();
    assertThat(Nodes.find(compile(with + "SELECT 1 FROM q a, q b").root(), Node.Shared.class))
        .hasSize(2);
  }

  @Test
  void theManualListsEveryFunction() throws IOException {
    String manual = Files.readString(Path.of("../docs/sql.md"));
    assertThat(Sets.union(Functions.names(), Aggregates.names()))
        .filteredOn(name -> name.matches("[a-z0-9_]+"))
        .filteredOn(
            name -> !Pattern.compile("(?i)`[^`]*\\b" + name + "\\b[^`]*`").matcher(manual).find())
        .isEmpty();
  }

  @Test
  void namesColumns() {
    assertThat(
            compile(
                    "SELECT service, p.SERVICE, count(*), sum(shipment_id + 1) AS total, max(date) FROM shipments p GROUP BY 1")
                .names())
        .containsExactly("Service", "Service_1", "count_star()", "total", "max(date)");
  }

  private static String repeated(int times, String format) {
    return IntStream.range(0, times)
        .mapToObj(i -> format.formatted(i, i + 1))
        .collect(Collectors.joining());
  }

  private static Select compile(String sql) {
    return SqlCompiler.compile(sql, TABLES, ENVIRONMENT);
  }

  private static SqlException refusal(String sql) {
    return assertThrows(SqlException.class, () -> compile(sql));
  }
}
