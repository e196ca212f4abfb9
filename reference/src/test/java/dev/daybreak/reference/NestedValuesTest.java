package dev.daybreak.reference;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Arrays, maps and structs, against DuckDB. */
class NestedValuesTest {
  private static final String TABLE =
      """
      WITH t(id, n, l, w, m, s, items) AS (VALUES
        (1, 2, [1, 2, 3], ['b', 'a'], MAP {'a': 1, 'b': NULL}, {p: 1, q: 'x'}, [{qty: 2, tags: ['u', 'v']}, {qty: 5, tags: NULL}]),
        (2, 0, [], [], MAP {}, {p: NULL, q: ''}, []),
        (3, NULL, NULL, NULL, NULL, NULL, NULL),
        (4, 3, [3, NULL, 1, 3], ['7', NULL, ''], MAP {'c': 3}, {p: 1, q: NULL}, [NULL, {qty: NULL, tags: [NULL]}]),
        (5, -1, [1, 2, 3], [NULL], MAP {'b': 2, 'a': 0}, {p: 1, q: 'x'}, [{qty: 1, tags: []}]),
        (6, 1, [1, NULL], ['a'], MAP {'c': 3}, {p: -4, q: 'y'}, [{qty: 9, tags: ['w']}]))
      """;
  private static Warehouse warehouse;

  @BeforeAll
  static void open(@TempDir Path tables, @TempDir Path scratch) throws IOException {
    Warehouse.writeSampleTables(tables, 1);
    warehouse = new Warehouse(tables, scratch, 1);
  }

  @AfterAll
  static void close() {
    warehouse.close();
  }

  @TestFactory
  Stream<DynamicTest> haveDuckDbsTypesAndText() throws IOException {
    return ExpectedRows.lines("nested.txt")
        .map(line -> DynamicTest.dynamicTest(line, () -> check(line)));
  }

  private static void check(String line) throws IOException {
    String query = TABLE + "SELECT " + line;
    List<String> names =
        IntStream.range(0, warehouse.db.columns(query).size()).mapToObj(i -> "c" + i).toList();
    String texts =
        names.stream()
            .map(name -> "typeof(%1$s), %1$s::VARCHAR".formatted(name))
            .collect(Collectors.joining(", "));
    String sql = "SELECT %s FROM (%s) q(%s)".formatted(texts, query, String.join(", ", names));
    // DuckDB quotes some names, and keeps the type of [] open.
    List<String> expected =
        warehouse.db.rows(sql).stream()
            .map(
                row ->
                    row.toString()
                        .replace("\"NULL\"", "INTEGER")
                        .replaceAll("\"([a-z ]+)\" ", "$1 "))
            .sorted()
            .toList();
    assertThat(
            warehouse.run(sql, Warehouse.PLAIN).answer().rows().stream()
                .map(List::toString)
                .sorted()
                .toList())
        .as("%s", line)
        .isEqualTo(expected);
  }

  /** The small pools shuffle and spill. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT k::VARCHAR, count(*), list(id ORDER BY id)::VARCHAR FROM wide GROUP BY k",
        "SELECT a.id, b.v::VARCHAR FROM wide a JOIN wide b USING (v)",
        "SELECT id, row_number() OVER (PARTITION BY k ORDER BY v), lag(v) OVER (ORDER BY id)::VARCHAR FROM wide",
        "SELECT x.n, sum(x.id), max(x)::VARCHAR FROM wide, unnest(v) u(x) GROUP BY 1"
      })
  void groupJoinSortAndSpill(String query) throws IOException {
    warehouse.check(
        "WITH wide AS (SELECT id, {a: i % 7, b: [dt]} AS k, [{id: id, n: n, pad: repeat('x', 40)} FOR n IN range(1 + id % 60)] AS v FROM big) "
            + query,
        Warehouse.SHAPES);
  }

  @Test
  void anArrayOfAMillionElementsIsComputedInLinearTime() throws IOException {
    assertThat(
            warehouse.csv(
                """
    WITH made AS (SELECT list(n) AS l FROM range(1000000) r(n))
    SELECT count(*), sum(x) FROM made, unnest(list_distinct(list_transform(l, lambda x, i: l[i] + len(l)))) u(x)"""))
        .last()
        .isEqualTo("1000000,1499999500000");
  }

  @Test
  void aHotKeyMeetsTheLimitOfAGroup() {
    assertThatThrownBy(
            () -> warehouse.csv("SELECT list(repeat('x', 999) || n)[2] FROM range(20000) r(n)"))
        .hasMessageContaining("16 MiB");
  }
}
