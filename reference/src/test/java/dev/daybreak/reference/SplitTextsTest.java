package dev.daybreak.reference;

import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.plan.Function;
import dev.daybreak.plan.Node;
import dev.daybreak.plan.Nodes;
import dev.daybreak.plan.stage.Stage;
import dev.daybreak.testkit.DuckDb;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The parts of a text cost no more than the text. */
class SplitTextsTest extends StagedQueries {
  @BeforeAll
  static void makeTexts() {
    table(
        "texts",
        """
        SELECT i AS id, CASE WHEN i % 7 = 0 THEN 'n/a' ELSE i::VARCHAR END AS code,
               CASE WHEN i % 7 = 0 THEN NULL WHEN i % 7 = 1 THEN '' WHEN i % 7 = 2 THEN ';;é;;;'
                    ELSE repeat('a;bc;;', if(i < 14, 1500, 12)) || i % 50 END AS s
        FROM range(3000) t(i)""");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "id, p FROM texts, unnest(string_split(s, ';')) v(p)",
        "id, unnest(string_split(s, ';;')) AS p FROM texts",
        "count(*) AS n FROM texts, unnest(string_split(s, 'é'))",
        "id, p FROM texts JOIN unnest(string_split(s, ';')) v(p) ON p = (id % 50)::VARCHAR",
        "id, p FROM texts LEFT JOIN unnest(string_split(s, ';')) v(p) ON true",
        "id, p FROM texts LEFT JOIN unnest(string_split(s || id % 2, ';')) v(p) ON p > 'b'",
        "id, (SELECT count(DISTINCT p) FROM unnest(string_split(s, ';')) v(p)) AS n FROM texts",
        "id, (SELECT p FROM unnest(string_split(s, ';')) v(p) ORDER BY p DESC LIMIT 1) AS p FROM texts",
        "id FROM texts WHERE '12' IN (SELECT unnest(string_split(s, ';')))",
        "id FROM texts WHERE '12' NOT IN (SELECT unnest(string_split(s, ';')))",
        "id, q FROM texts, unnest(string_split(s, ';;')) v(p), unnest(string_split(p, ';')) w(q)",
        "id, name, p FROM texts, owners, unnest(string_split(s, ';')) v(p) WHERE k = id AND p > 'b'",
        "tag, (SELECT count(*) FROM (FROM texts WHERE id = tag), unnest(string_split(s, ';'))) AS n FROM tags"
      })
  void aTextIsWalkedOnceAndNoPartCarriesIt(String query) {
    List<Stage> stages = run("SELECT " + query);
    assertThat(stages.stream().map(stage -> stage.program().root().toString()))
        .noneMatch(plan -> plan.contains(Function.SPLIT_PART.name()));
    assertCarriesNoText(stages);
  }

  @Test
  void partsAreJoinedAgainInTheirOrder() {
    String sql =
        "SELECT id, string_agg(p, ';') AS s FROM texts, unnest(string_split(s, ';')) v(p) GROUP BY id";
    List<Stage> stages = new ArrayList<>();
    Path output = write(sql, "parquet", SMALL, stages);
    assertThat(
            duck.difference(
                "SELECT id, s FROM texts WHERE s IS NOT NULL", "FROM " + DuckDb.quote(output)))
        .isEmpty();
    assertCarriesNoText(stages);
  }

  @Test
  void aTextMayHaveAnyNumberOfParts() {
    run("SELECT count(*) AS n FROM tags, unnest(string_split(repeat('x,', 60000 + tag), ','))");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "id, p FROM texts, unnest(string_split(s, ';')) v(p) WHERE CAST(code AS INT) > 2990",
        "id, p FROM texts, unnest(string_split(code, '/')) v(p) WHERE p > '2' AND p < '3' AND CAST(code AS INT) > 2990",
        "id, CASE WHEN id % 7 > 0 THEN (SELECT max(p) FROM unnest(string_split(CAST(code AS INT)::VARCHAR, '1')) v(p)) END AS p FROM texts"
      })
  void guardsHoldBesideIt(String query) {
    Path output = write("SELECT " + query, "parquet", SMALL, new ArrayList<>());
    assertThat(
            duck.difference(
                "SELECT " + query.replace("CAST(", "TRY_CAST("), "FROM " + DuckDb.quote(output)))
        .isEmpty();
  }

  private static void assertCarriesNoText(List<Stage> stages) {
    assertThat(
            stages.stream()
                .flatMap(stage -> Nodes.find(stage.program().root(), Node.Unnest.class).stream()))
        .isNotEmpty()
        .allMatch(
            unnest ->
                unnest.outputs().stream()
                    .noneMatch(
                        column -> column.name().equals("s") || column.equals(unnest.text())));
  }
}
