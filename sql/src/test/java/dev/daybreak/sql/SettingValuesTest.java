package dev.daybreak.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.sql.syntax.Language;
import dev.daybreak.sql.syntax.Statement;
import dev.daybreak.sql.syntax.StatementText;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SettingValuesTest {
  private static List<String> valuesIn(String script) {
    return StatementText.split(script, Language.SPARK).stream()
        .map(text -> ((Statement.Setting) text.parse(Language.SPARK, Map.of())).value())
        .toList();
  }

  /** Spark 4.1 keeps each of these whole. */
  @ParameterizedTest
  @ValueSource(
      strings = {"eu--07", "--x", "'x--y'", "x/*y*/z", "/d/*/e/*/f", "/d/*.csv", "eu--07\nmore"})
  void aValueKeepsWhatLooksLikeAComment(String value) {
    assertThat(valuesIn("SET a=" + value)).containsExactly(value);
    assertThat(valuesIn("SET a=%s; SET b=%<s;\nSET c=1".formatted(value)))
        .containsExactly(value, value, "1");
    var script = new StatementText("SET a=%s; SELECT \"${a}\"".formatted(value), 1, 1);
    assertThat(script.filled(Map.of(), Map.of()).sql()).endsWith("SELECT \"" + value + "\"");
  }

  @Test
  void aCommentThatStandsApartOrInAnotherStatementIsOne() {
    assertThat(valuesIn("SET a=1 -- it's; one\n; SET b=2/* it's; two */;--three"))
        .containsExactly("1", "2");
    assertThat(StatementText.split("SET VAR a=1--x;y\n; UPDATE t SET a=2--x;y", Language.SPARK))
        .extracting(StatementText::sql)
        .containsExactly("SET VAR a=1", "UPDATE t SET a=2");
  }
}
