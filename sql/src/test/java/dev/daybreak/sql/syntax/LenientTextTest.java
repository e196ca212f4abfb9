package dev.daybreak.sql.syntax;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;

class LenientTextTest {
  @Test
  void aFunctionLosesOnlyTheClausesThatWereIgnored() {
    String strict =
        LenientText.strict(
            "CREATE TEMPORARY FUNCTION f(language INT NOT NULL) RETURNS BOOLEAN LANGUAGE js RETURN language IS NOT NULL",
            Language.SPARK);
    assertThat(strict)
        .isEqualToNormalizingWhitespace(
            "CREATE TEMPORARY FUNCTION f(language INT ) RETURNS BOOLEAN RETURN language IS NOT NULL");
    assertThat(new StatementText(strict, 1, 1).parse(Language.SPARK, Map.of()))
        .isInstanceOf(Statement.ValueFunction.class);
  }

  @Test
  void defaultsAndFieldsStayAsTheyAre() {
    String sql =
        """
        CREATE TEMPORARY FUNCTION f(x INT DEFAULT if(1 < 2, 1, 2), y BOOLEAN DEFAULT 1 IS NOT NULL)
        RETURNS STRUCT<language INT, b STRUCT<a INT, language INT>> RETURN x IS NOT NULL""";
    assertThat(LenientText.strict(sql, Language.SPARK)).isEqualTo(sql);
  }
}
