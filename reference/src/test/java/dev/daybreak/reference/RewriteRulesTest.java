package dev.daybreak.reference;

import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.sql.Environment;
import dev.daybreak.sql.syntax.Language;
import dev.daybreak.storage.store.ObjectStores;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What {@code RankFilters} and {@code Simplifier} make of a plan, and what they leave alone. */
class RewriteRulesTest extends StagedQueries {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          row_number | n = 1            | 1 by [tag] order [id]
          row_number | n <= 3           | 3 by [tag] order [id]
          row_number | n < 3 AND v > 5  | 2 by [tag] order [id]
          row_number | n < 3 OR v > 5   | ''
          row_number | n > 3            | ''
          row_number | n % 10 = 1       | ''
          row_number | n <= 1001        | ''
          row_number | v <= 3           | ''
          rank       | n > 3            | ''
          """)
  void onlyABoundOnARowNumberBecomesATopPerGroup(String function, String filter, String top) {
    String sql =
        "SELECT * FROM (SELECT v, %s() OVER (PARTITION BY tag ORDER BY id) AS n FROM facts) WHERE %s"
            .formatted(function, filter);
    for (Language language : Language.values()) {
      assertThat(operators("Top", sql, language)).as("%s", language).isEqualTo(top);
    }
  }

  /** A top would drop rows that tie. It may only find the best values, in a second scan. */
  @ParameterizedTest
  @CsvSource({"tag, 2, true", "v, 1, false"})
  void aBoundOnARankNeverCutsTheRowsThemselves(String partition, int scans, boolean hasTop) {
    String sql =
        "SELECT * FROM (SELECT v, rank() OVER (PARTITION BY %s ORDER BY id) AS n FROM facts) WHERE n <= 3"
            .formatted(partition);
    for (Language language : Language.values()) {
      assertThat(operators("Top", sql, language).isEmpty()).isNotEqualTo(hasTop);
      assertThat(operators("Scan", sql, language).split("facts", -1)).hasSize(scans + 1);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          named_struct('a', k, 'b', v).b                      | v
          named_struct('a', k) IS NOT NULL                    | true
          transform(array(1, 2), x -> x + 1)[1]               | 3
          if(tag = 1, named_struct('a', k), NULL).a           | field(case(equal(tag, 1), make_nested(k), NULL), 0)
          if(tag = 1, named_struct('a', k), NULL) IS NOT NULL | is_not_null(case(equal(tag, 1), make_nested(k), NULL))
          transform(array(1), x -> v)                         | transform([1], lambda(variable(0), variable(1), v))
          """)
  void aNestedValueIsTakenApartOnlyIfEveryRowHasIt(String value, String simplified) {
    assertThat(
            operators(
                "Project", "SELECT id + v, %s AS x FROM facts".formatted(value), Language.SPARK))
        .isEqualTo("add(id, v), " + simplified);
  }

  /** What the plan says after each operator of that name. */
  private static String operators(String name, String sql, Language language) {
    var environment = new Environment(Instant.EPOCH, ZoneOffset.UTC, Map.of(), language);
    return Reference.explain(sql, TABLES, ObjectStores.fromEnvironment(), environment)
        .lines()
        .map(String::strip)
        .filter(line -> line.startsWith(name + " "))
        .map(line -> line.substring(name.length() + 1, line.lastIndexOf("  (about")))
        .collect(Collectors.joining("\n"));
  }
}
