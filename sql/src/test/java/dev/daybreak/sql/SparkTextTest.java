package dev.daybreak.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Splitter;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.Select;
import dev.daybreak.sql.syntax.Language;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Parameters, refusals and limits of scripts in Spark's dialect. */
class SparkTextTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
          """
      SELECT '${p}' | x' OR '1'='1 | SELECT "x' OR '1'='1"
      SELECT '${p}' | a\\ | SELECT r'a\\'
      SELECT 'a${hivevar:p}' | \\t; b | SELECT 'a\\t; b'
      SELECT 1 AS `${p}` | a`b | SELECT 1 AS `a``b`
      SELECT 1 AS day_${p} | 2026_01 | SELECT 1 AS day_2026_01
      SELECT 9 -${p} AS a | -1 | SELECT 9 - -1 AS a
      SELECT 'a' IN (${p}) | 'a', "b" | SELECT 'a' IN ('a', 'b')
      SELECT ${p} FROM range(2) r | r.id -- the rest | SELECT id FROM range(2)
      SELECT 1 /* ${other} */ | 1 | SELECT 1
      SET q = '${p}'; SELECT ${q} | it's | SELECT "it's"
      SET spark.sql.ansi.enabled=${p}; SELECT int('x') | false | SET spark.sql.ansi.enabled=false; SELECT int('x')
      """)
  void aParameterIsPartOfOneThing(String script, String value, String same) {
    assertThat(compile(script, value)).isEqualTo(compile(same, ""));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
          """
      SELECT ${p} | 1; SELECT 2
      SELECT ${p} | 1 UNION SELECT 2
      SELECT 1 ${p} true | WHERE
      SELECT ${p} | (SELECT 1)
      SELECT 1 AS a${p} | b FROM range(2)
      SELECT r'${p}' | a', 'b
      SELECT '\\${p}' | ', 2 --
      SET q=${p}; SELECT ${q} | 1 FROM range(2)
      """)
  void aParameterAddsNoClause(String script, String value) {
    assertThatThrownBy(() -> compile(script, value))
        .hasMessageContaining("would change the statement");
  }

  static Stream<String> refused() {
    return """
      change of a table's rows => WITH w AS (SELECT 1) INSERT OVERWRITE TABLE t PARTITION (day = 1, hub) SELECT * FROM w DISTRIBUTE BY 1
      change of a table's rows => FROM t INSERT INTO a SELECT x WHERE x > 1 INSERT INTO b (y) SELECT y
      change of a table's rows => MERGE INTO t USING (SELECT 1 k) s ON t.k = s.k WHEN MATCHED AND k > 1 THEN UPDATE SET * WHEN NOT MATCHED THEN INSERT (k) VALUES (s.k) WHEN NOT MATCHED BY SOURCE THEN DELETE
      change of a table's rows => UPDATE t r SET r.n = aggregate(a, 0, (x, y) -> x + y) WHERE n IS NULL
      change of a table's rows => SELECT 1; DELETE FROM t WHERE k IN (SELECT 1)
      Java => CREATE TEMPORARY FUNCTION f AS 'a.B'
      format csv => CREATE TABLE t (a INT) USING csv
      NOT NULL => ALTER TABLE t ALTER COLUMN a SET NOT NULL
      Partition by => CREATE TABLE t (a DATE) PARTITIONED BY (weeks(a))
      SHOW => SHOW GRANTS
      checkpoint with no query => CACHE TABLE t OPTIONS ('checkpoint' 'true')
      anything but a query => CREATE TEMP VIEW v (a INT)
      spark.sql.caseSensitive => SET spark.sql.caseSensitive=true; SELECT 1
      after a view => CREATE TEMP VIEW v AS SELECT 1; SET TIME ZONE 'Asia/Tokyo'; SELECT 1
      after the job's query => SELECT 1; SELECT 2
      no plain literal => SELECT * FROM t VERSION AS OF 1 + 2
      Sampling => SELECT * FROM t a TABLESAMPLE (10 PERCENT)
      pipe => FROM t |> WHERE true
      no parameter "q" => SELECT '${q}'
      """
        .lines();
  }

  @ParameterizedTest
  @MethodSource("refused")
  void whatCannotRunIsRefusedByName(String line) {
    List<String> parts = Splitter.on(" => ").limit(2).splitToList(line);
    assertThatThrownBy(() -> compile(parts.getLast(), ""))
        .isInstanceOfSatisfying(
            SqlException.class,
            e ->
                assertThat(e.getMessage().lines().findFirst().orElseThrow())
                    .contains(parts.getFirst()));
  }

  @Test
  void definitionsCannotGrowWithoutBound() {
    assertThatThrownBy(() -> compile("SET a=x;" + "SET a=${a}${a};".repeat(40) + "SELECT 1", ""))
        .hasMessageContaining("more than 1048576 characters");
    assertThatThrownBy(
            () -> compile("DECLARE a = 1;" + "SET VAR a = a + 1;".repeat(500) + "SELECT a", ""))
        .hasMessageContaining("more than 32 deep");
    assertThatThrownBy(
            () -> compile("DECLARE a = 1;" + "SET VAR a = a + a;".repeat(30) + "SELECT a", ""))
        .hasMessageContaining("parts");
    assertThatThrownBy(
            () ->
                compile(
                    "DECLARE a = 1;"
                        + ("SET VAR a = a" + " + 1".repeat(150) + ";").repeat(30)
                        + "SELECT a",
                    ""))
        .hasMessageContaining("calls deep");
  }

  @Test
  void aDamagedTextIsBoundOrRefusedInEitherDialect() {
    List<List<String>> texts =
        Stream.concat(
                refused().map(line -> line.split(" => ", 2)[1]),
                """
      CREATE TEMP FUNCTION f(x INT DEFAULT 1) RETURNS TABLE (y INT) RETURN SELECT x; DECLARE v = 2; SET VAR v = v + 1; SELECT * FROM f(v)
      CREATE TEMP VIEW w (a) AS VALUES (1), (2); CACHE TABLE w; SELECT a, count(*) FILTER (WHERE a > ${p}) FROM w GROUP BY a GROUPING SETS (a, ()) ORDER BY 1 DESC LIMIT 2
      SELECT id, sum(id) OVER (ORDER BY id ROWS BETWEEN 1 PRECEDING AND CURRENT ROW) FROM range(3) t(id) LEFT JOIN (SELECT 1 id) u USING (id) QUALIFY id NOT IN (1, 2)
      SELECT CASE x WHEN 1 THEN trim(BOTH 'a' FROM 'ab') END, DATE '2026-01-01' + INTERVAL 1 DAY, CAST(NULL AS ARRAY<INT>)[1] FROM range(1) LATERAL VIEW explode(array(1)) e AS x
      WITH w AS (SELECT 1 a, 2 b) (FROM w PIVOT (sum(a) FOR b IN (2))) UNION (SELECT v FROM w UNPIVOT (v FOR k IN (a, b)) WHERE EXISTS (FROM w, w z WHERE v BETWEEN w.a AND 3))
      SELECT {a: [x + 1 FOR x IN [1] IF x > 0][1:]}.a, MAP {1: 2}, 'a'.upper() LIKE ANY ('A'), * EXCLUDE (b) FROM (VALUES (1, 2)) t(a, b)
      """
                    .lines())
            .map(
                text ->
                    Pattern.compile("'[^']*'|\\$\\{p}|->|=>|\\w+|\\S")
                        .matcher(text)
                        .results()
                        .map(found -> found.group())
                        .toList())
            .toList();
    Random random = new Random(1);
    int bound = 0;
    for (int i = 0; i < Integer.getInteger("damaged.count", 5000); i++) {
      List<String> words =
          new ArrayList<>(
              texts.get(texts.size() - 1 - random.nextInt(i % 2 == 0 ? 6 : texts.size())));
      List<String> other = texts.get(random.nextInt(texts.size()));
      int at = random.nextInt(words.size());
      int from = random.nextInt(other.size());
      words.subList(at, Math.min(words.size(), at + random.nextInt(4))).clear();
      words.addAll(at, other.subList(from, Math.min(other.size(), from + random.nextInt(4))));
      String sql = String.join(" ", words);
      for (Language language : Language.values()) {
        try {
          bound += compile(sql, "1", language).names().isEmpty() ? 0 : 1;
        } catch (RuntimeException e) {
          assertThat(e).as("%s in %s", sql, language).isInstanceOf(JobException.class);
        }
      }
    }
    assertThat(bound).isGreaterThan(100);
  }

  private static Select compile(String sql, String value) {
    return compile(sql, value, Language.SPARK);
  }

  private static Select compile(String sql, String value, Language language) {
    return SqlCompiler.compile(
        sql,
        Map.of(),
        new Environment(Instant.EPOCH, ZoneOffset.UTC, Map.of("p", value), language));
  }
}
