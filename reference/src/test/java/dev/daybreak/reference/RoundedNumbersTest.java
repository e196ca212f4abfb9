package dev.daybreak.reference;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.daybreak.plan.Field;
import dev.daybreak.plan.Type;
import dev.daybreak.plan.table.TableSpec;
import dev.daybreak.storage.store.ObjectStores;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Integers and decimals that meet floating values without a cast. */
class RoundedNumbersTest {
  private static final List<String> MEETINGS =
      List.of(
          "SELECT coalesce(x, f) FROM t",
          "SELECT CASE WHEN f > 0 THEN x ELSE f END FROM t",
          "SELECT greatest(x, f) FROM t",
          "SELECT x % f FROM t",
          "SELECT x FROM t UNION SELECT f FROM t",
          "SELECT x FROM t EXCEPT SELECT f FROM t",
          "SELECT v FROM t, LATERAL (VALUES (x), (f)) u(v)",
          "SELECT v FROM t UNPIVOT (v FOR k IN (x, f))",
          "SELECT x IN (f, f + f) FROM t",
          "SELECT count(*) FROM t WHERE x IN (SELECT f FROM t)",
          "SELECT count(*) FROM t a JOIN t b ON a.x = b.f");

  @TempDir Path folder;

  private String run(String sql, String value, String exact, String floating) throws IOException {
    Path table = Files.writeString(folder.resolve("t.csv"), "x,f\n%s,0.5\n".formatted(value));
    Path output = folder.resolve("out.csv");
    Files.deleteIfExists(output);
    Reference.run(
        "WITH t AS (SELECT x::%s x, f::%s f FROM s) %s".formatted(exact, floating, sql),
        Map.of(
            "s",
            new TableSpec(
                table.toString(),
                null,
                List.of(new Field("x", Type.VARCHAR), new Field("f", Type.VARCHAR)),
                List.of())),
        output.toString(),
        ObjectStores.fromEnvironment(),
        Reference.Options.defaults().withPool(1, 1, 64 << 20));
    return Files.readAllLines(output).get(1);
  }

  @ParameterizedTest
  @CsvSource({"1000000.01, 1000000, false", "999999.99, 1000000, false", "0.10, 0.1, true"})
  void anAmountKeepsItsHundredthsWhenOrderedBesideAFloat(String amount, String other, String same)
      throws IOException {
    String sql =
        "SELECT x BETWEEN g AND g, g BETWEEN x AND x, NOT (x < g OR g < x) FROM (SELECT x, (f * 2 * %s)::FLOAT AS g FROM t)";
    assertThat(run(sql.formatted(other), amount, "DECIMAL(12,2)", "FLOAT").split(","))
        .containsExactly(same, same, same);
  }

  @ParameterizedTest
  @CsvSource({"floor", "ceil"})
  void aWholeNumberIsNotMadeAnother(String function) throws IOException {
    String sql = "SELECT %s(x) FROM t".formatted(function);
    assertThat(run(sql, "7", "BIGINT", "DOUBLE")).isEqualTo("7.0");
    assertThatThrownBy(() -> run(sql, "9007199254740993", "BIGINT", "DOUBLE"))
        .hasMessageContaining("9007199254740993 would be rounded");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "INTEGER | FLOAT | 16777218 | 16777217",
        "BIGINT | DOUBLE | 9007199254740994 | 9007199254740993",
        "DECIMAL(38,0) | DOUBLE | 9007199254740994 | 9007199254740993",
        "DECIMAL(12,2) | FLOAT | 99999.99 | 1234567.89",
        "DECIMAL(38,18) | DOUBLE | 0.333333333333333333 | 9007199254740993"
      })
  void aValueThatIsPassedOnOrMatchedIsNotRounded(
      String exact, String floating, String kept, String rounded) throws IOException {
    for (String sql : MEETINGS) {
      assertThat(run(sql, kept, exact, floating)).as(sql).isNotEmpty();
      assertThatThrownBy(() -> run(sql, rounded, exact, floating), sql)
          .hasMessageContainingAll(rounded, floating, "Cast one side");
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "(sum(x) / 1e6)::BIGINT | 9007199255",
        "(x * f)::BIGINT | 4503599627370496",
        "least(x, f) | 0.5",
        "('[1234567890123456.78]'->>0) | 1234567890123456.78",
        "least(f, 9223372036854775807) | 0.5",
        "coalesce(f, x) | 0.5",
        "if(f > 0, f, 9007199254740993) | 0.5",
        "x::DECIMAL(38,2) > f | true",
        "coalesce(x::DOUBLE, f)::BIGINT | 9007199254740992"
      })
  void arithmeticAndValuesThatAreNotChosenStillWork(String value, String expected)
      throws IOException {
    String sql = "SELECT %s FROM t".formatted(value);
    assertThat(run(sql, "9007199254740993", "BIGINT", "DOUBLE")).isEqualTo(expected);
  }
}
