package dev.daybreak.cli.night;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ScriptTextsTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          false | duckdb | SELECT 1
          false | duckdb | CREATE TEMPORARY VIEW v AS SELECT 1 AS n; SELECT * FROM v
          false |        | USE shop; SELECT $day
          false | spark  | CREATE TEMPORARY VIEW v AS SELECT 1; SET TIME ZONE 'CET'; SELECT * FROM v
          false | spark  | USE shop; SET t = sales; SELECT * FROM ${t} WHERE day = ${day}
          false | spark  | DECLARE a INT; SET VAR (a) = (SELECT 1); SELECT a; UNCACHE TABLE v
          true  | spark  | SELECT assert_true(true); SELECT assert_true(true)
          true  | spark  | USE shop; INSERT INTO t VALUES (1); SELECT * FROM t
          false | spark  | SELECT assert_true(count(*) > 0) FROM shop.t
          true  | spark  | USE shop; SELECT ASSERT_TRUE(count(*) > 0) FROM t
          true  |        | USE shop; SELECT if(n < 0, raise_error('a'), 1) AS ok FROM t
          false | spark  | USE shop; SELECT n, assert_true(n > 0) FROM t
          true  | duckdb | DELETE FROM shop.t
          """)
  void oneQueryIsNoScriptWhateverSetsItUp(boolean script, String dialect, String sql) {
    assertThat(ScriptTexts.isScript(sql, dialect, Map.of("day", "1"))).isEqualTo(script);
  }
}
