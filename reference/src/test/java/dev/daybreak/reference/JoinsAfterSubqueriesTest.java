package dev.daybreak.reference;

import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.plan.JoinKind;
import dev.daybreak.plan.Node;
import dev.daybreak.plan.Nodes;
import dev.daybreak.plan.stage.Stage;
import dev.daybreak.storage.store.ObjectStores;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Subqueries beside casts and keys that may fail. */
class JoinsAfterSubqueriesTest extends StagedQueries {
  @BeforeAll
  static void makeSides() {
    table("a", "SELECT i AS id FROM range(30000) t(i)");
    table(
        "b",
        """
        SELECT id AS bid, id::DOUBLE AS wide, id::VARCHAR AS good,
               CASE WHEN id % 10 > 0 THEN good ELSE 'none' END AS code,
               CASE WHEN id % 10 > 0 THEN id ELSE 9007199254740993 END AS huge FROM a""");
    table("m", "SELECT id AS mid, CASE WHEN id % 10 > 0 THEN 'ok' ELSE 'void' END AS state FROM a");
    table("twice", "SELECT mid FROM m UNION ALL SELECT mid FROM m WHERE state = 'void'");
    table("steps", "SELECT i AS p, i AS q, i AS r, step FROM range(10) t(i), range(6) u(step)");
    table("g", "SELECT i AS id, i % 365 AS dy, i::VARCHAR AS code FROM range(100000) t(i)");
    table("ex", "SELECT i AS id, i % 365 AS dy FROM range(0, 3000000, 3001) t(i)");
  }

  @Test
  void anExistsCastsAnOuterColumnThatIsNotSelected() {
    run("SELECT bid FROM b WHERE EXISTS (SELECT 1 FROM m WHERE mid = bid AND good::INT > 1)");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "(SELECT state FROM m WHERE mid = bid) = 'ok'",
        "good::INT IN (SELECT mid FROM m WHERE state = 'ok')",
        "wide IN (SELECT mid FROM m WHERE state = 'ok')",
        "EXISTS (SELECT 1 FROM m WHERE mid = wide AND state = 'ok')"
      })
  void aKeyComesAfterAGuardThatMayFail(String guard) throws IOException {
    assertCount("SELECT count(*) AS n FROM a, b WHERE " + guard + " AND id = code::BIGINT", 27_000);
  }

  @ParameterizedTest
  @ValueSource(strings = {"id::DOUBLE = huge", "id = (SELECT mid FROM twice WHERE mid = bid)"})
  void otherKeysComeAfterTheirGuard(String key) throws IOException {
    String guard = "(SELECT state FROM m WHERE mid = bid) = 'ok'";
    assertCount("SELECT count(*) AS n FROM a, b WHERE " + guard + " AND " + key, 27_000);
  }

  @Test
  void aChainOfRowsNotInEachOtherIsNotTooLarge() throws IOException {
    StringBuilder sql = new StringBuilder("WITH s0 AS (SELECT p, q, r FROM steps WHERE step = 0)");
    for (int i = 1; i <= 5; i++) {
      sql.append(
          ", s%1$d AS (SELECT p, q, r FROM steps WHERE step = %1$d AND (p, q, r) NOT IN (SELECT p, q, r FROM s%2$d))"
              .formatted(i, i - 1));
    }
    assertCount(sql + " SELECT count(*) AS n FROM s5", 0);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "(y.id, y.dy) NOT IN (SELECT id, dy FROM ex) AND x.id = y.code::BIGINT",
        "(y.id, y.dy, y.id + 1) NOT IN (SELECT id, dy, id + 1 FROM ex) AND x.id = y.code::BIGINT",
        "y.id % 2 < 2 AND y.id % 3 < 3 AND y.id % 4 < 4 AND y.id % 5 < 5 AND x.id % 2 < 2 AND x.id = y.id::DOUBLE",
        "(x.dy = 1 AND x.id = y.id::DOUBLE) OR (x.dy > y.dy - 1 AND x.id = y.id::DOUBLE)"
      })
  void aCastIsAKeyHoweverFewRowsAreExpected(String condition) {
    String sql = "SELECT count(*) AS n FROM g x, g y WHERE " + condition;
    Reference.Options options =
        Reference.Options.defaults().withOnStage(JoinsAfterSubqueriesTest::assertKeyed);
    String output = dir.resolve("pairs" + condition.hashCode() + ".csv").toString();
    Reference.run(sql, TABLES, output, ObjectStores.fromEnvironment(), options);
  }

  private static void assertKeyed(Stage stage) {
    assertThat(Nodes.find(stage.program().root(), Node.Join.class))
        .withFailMessage("An inner join tries every pair")
        .noneMatch(join -> join.kind() == JoinKind.INNER && join.keys().isEmpty());
  }

  private static void assertCount(String sql, int count) throws IOException {
    Path output = write(sql, "csv", SMALL, new ArrayList<>());
    assertThat(Files.readAllLines(output)).containsExactly("n", Integer.toString(count));
  }
}
