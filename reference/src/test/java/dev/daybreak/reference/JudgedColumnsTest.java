package dev.daybreak.reference;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.daybreak.sql.syntax.Language;
import java.io.IOException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A record is judged by the columns that Spark reads. The answers are those of Spark 4.1. */
class JudgedColumnsTest extends TextTableTests {
  /** Each kind of bad line comes a power of two times, so a count shows which were dropped. */
  @BeforeEach
  void writeFiles() throws IOException {
    write(
        "a.csv", "1,1,1\nx,2,2\n" + "3,x,3\n".repeat(2) + "4,4,x\n".repeat(4) + "5,5\n".repeat(8));
    write(
        "a.json",
        "{\"a\":1,\"b\":1,\"c\":1}\n{\"a\":2,\"b\":\"x\"}\n"
            + "{\"a\":3,\"c\":[1,\n".repeat(2)
            + "{\"a\":4,\"b\n".repeat(4));
  }

  private String query(String format, String options, String sql) throws IOException {
    return run(
        Language.SPARK,
        "CREATE TEMPORARY VIEW v (a INT, b INT, c INT, _corrupt_record STRING) USING %s OPTIONS (path '%s/a.%1$s', %s); %s"
            .formatted(format, table, options, sql));
  }

  private String dropping(String sql) throws IOException {
    return query("csv", "mode 'DROPMALFORMED'", sql);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          SELECT count(*) FROM v | 16
          SELECT count(*), count(a) FROM v | 15,15
          SELECT count(*) FROM v WHERE b > 0 | 14
          SELECT count(a), count(b), count(c) FROM v | 1,1,1
          SELECT count(x) FROM (SELECT a x FROM v UNION ALL SELECT b FROM v) | 29
          WITH w AS (SELECT * FROM v) SELECT count(x) FROM (SELECT a x FROM w UNION ALL SELECT b FROM w) | 29
          WITH w AS (SELECT *, rand() FROM v) SELECT count(x) FROM (SELECT a x FROM w UNION ALL SELECT b FROM w) | 26
          SELECT count(a) FROM v WHERE rand(1) < 2 | 15
          SELECT count(*) FROM (SELECT * FROM v ORDER BY c) | 16
          SELECT size(collect_list(a)) FROM (SELECT * FROM v ORDER BY c) | 11
          SELECT count(s.a) FROM (SELECT struct(*) s FROM v) | 15
          SELECT count(if(1 = 1, a, b)) FROM v | 15
          SELECT count(*) FROM v WHERE input_file_name() > '' | 16
          SELECT count(*) FROM v x LEFT JOIN (SELECT DISTINCT a FROM v) y ON x.c = y.a | 16
          SELECT count(*) FROM v x WHERE (SELECT count(*) FROM v y WHERE y.b < x.a) >= 0 AND b > 0 | 13
          SELECT (SELECT count(*) FROM v WHERE a > 0), (SELECT count(*) FROM v WHERE b > 0) | 15,14
          CACHE TABLE v; SELECT count(*) FROM v | 1
          SELECT count(*) FROM (SELECT DISTINCT a, b FROM v) | 3
          SELECT count(*) FROM (SELECT if(b > 1, 1, 2) k FROM v) WHERE k = 1 | 13
          SELECT count(*) FROM v x LEFT JOIN (SELECT DISTINCT a, 1 k FROM v) y ON x.b = y.a WHERE k IS NULL | 1
          CACHE LAZY TABLE v; SELECT count(*) FROM v | 1
          CACHE LAZY TABLE v; UNCACHE TABLE v; SELECT count(*) FROM v | 16
          """)
  void aLineIsDroppedOnlyForColumnsThatAreRead(String sql, String rows) throws IOException {
    assertThat(dropping(sql)).isEqualTo(rows);
  }

  @Test
  void csvOfManyLinesAlwaysHasItsFieldsCounted() throws IOException {
    assertThat(query("csv", "mode 'DROPMALFORMED', multiLine true", "SELECT count(*) FROM v"))
        .isEqualTo("8");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          csv | PERMISSIVE | SELECT count(a), count(_corrupt_record) FROM v | 15,1
          csv | PERMISSIVE | SELECT count(a + b + c), count(_corrupt_record) FROM v | 1,15
          json | DROPMALFORMED | SELECT count(*) FROM v | 2
          json | DROPMALFORMED | SELECT count(*), count(b) FROM v | 1,1
          json | PERMISSIVE | SELECT count(a) FROM v | 2
          json | PERMISSIVE | SELECT count(a), count(c) FROM v | 2,1
          json | PERMISSIVE | SELECT count(*), count(_corrupt_record), count(b) FROM v | 8,7,1
          json | PERMISSIVE | SELECT count(*) FROM v WHERE a IS NULL | 0
          json | PERMISSIVE | SELECT count(*) FROM v WHERE a IS NULL OR a > 3.5 | 4
          json | PERMISSIVE | SELECT count(*) FROM v WHERE coalesce(a, 0) = 0 | 6
          """)
  void otherModesFollowTheSameColumns(String format, String mode, String sql, String rows)
      throws IOException {
    assertThat(query(format, "mode '" + mode + "'", sql)).isEqualTo(rows);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT (SELECT count(a) FROM v), (SELECT count(b) FROM v)",
        "SELECT count(*) FROM (SELECT * FROM v DISTRIBUTE BY c)",
        "SELECT count(m['x']) FROM (SELECT map('x', a, 'y', b) m FROM v)",
        "SELECT count(a) FROM (SELECT *, 1 k FROM v) WHERE k = 1 OR b > 0",
        "SELECT a, explode(array(1, 2)) FROM (SELECT * FROM v ORDER BY c)",
        "SELECT DISTINCT a FROM (SELECT DISTINCT a, b FROM v)",
        "SELECT a FROM (SELECT DISTINCT * FROM (SELECT count(a) a, min(b) b, c FROM v GROUP BY c))",
        "SELECT count(n) FROM (SELECT count(a) n FROM v GROUP BY c)",
        "SELECT sum(a) FROM (SELECT a, sum(b) OVER (PARTITION BY a) s FROM (SELECT * FROM v ORDER BY b) ORDER BY s)",
        "SELECT m FROM (SELECT count(b) n, count(c) m FROM v) WHERE n = n",
        "SELECT count(*) FROM (SELECT if(b > 1, 1, 2) k FROM v) WHERE k > 0",
        "SELECT count(coalesce(b, 0)) FROM v"
      })
  void aRowThatDependsOnSparksOptimizerFailsTheJobUntilTheViewIsCached(String sql)
      throws IOException {
    assertThatThrownBy(() -> dropping(sql)).hasMessageContainingAll("a.csv, line", "Cache the");
    String cached = dropping("CACHE TABLE v; " + sql);
    write("a.csv", "1,1,1\n");
    assertThat(dropping(sql)).isEqualTo(cached).startsWith("1");
  }

  @Test
  void aSeededDrawDoesNotDependOnWhichColumnsAreJudged() throws IOException {
    String draw = "SELECT r FROM (SELECT *, rand(1) r FROM v) WHERE a = 1";
    assertThat(dropping(draw)).isNotEmpty().isEqualTo(dropping(draw + " AND b + c = 2"));
  }

  @Test
  void withoutALenientModeABadRecordStillFailsTheJob() {
    assertThatThrownBy(() -> query("csv", "mode 'FAILFAST'", "SELECT count(*) FROM v"))
        .hasMessageContaining("a.csv, line 2");
  }
}
