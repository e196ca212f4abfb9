package dev.daybreak.reference.kernels;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.Nodes;
import dev.daybreak.plan.Select;
import dev.daybreak.plan.Type;
import dev.daybreak.testkit.DuckDb;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Each expression must give DuckDB's value for every row, and fail on just the rows it fails on.
 */
class ScalarKernelsTest {
  private static DuckDb db;
  private static MemoryTable table;

  @BeforeAll
  static void makeTable() throws IOException {
    db = DuckDb.open(1);
    db.execute(MemoryTable.lines("scalar-table.sql").collect(Collectors.joining("\n")));
    table = MemoryTable.copyOf(db);
  }

  @AfterAll
  static void closeDatabase() {
    db.close();
  }

  static Stream<String> expressions() throws IOException {
    return MemoryTable.lines("scalars.txt").flatMap(line -> Stream.of(line.split(" ;; ", -1)));
  }

  @ParameterizedTest
  @MethodSource("expressions")
  void agreesWithDuckDb(String line) {
    boolean approximate = line.startsWith("~");
    String expr = approximate ? line.substring(1) : line;
    Select select = table.compile("SELECT " + expr + " FROM t");
    List<List<String>> oracle = oracle(expr, 0, table.rows().size());
    List<List<Literal>> passing = new ArrayList<>();
    List<List<String>> values = new ArrayList<>();
    List<String> ids = new ArrayList<>(List.of("-1"));
    for (int id = 0; id < oracle.size(); id++) {
      List<Literal> row = table.rows().get(id);
      String actual = null;
      try {
        actual = table.withRows(List.of(row)).run(select).getFirst().getFirst();
        passing.add(row);
        values.add(Collections.singletonList(actual));
        ids.add(String.valueOf(id));
      } catch (JobException e) {
        assertThat(e.code().fault()).isEqualTo(ErrorCode.Fault.USER);
      }
      String expected = canonical(oracle.get(id).getFirst());
      if (!(approximate && close(expected, actual))) {
        assertThat(actual).as("%s of %s", expr, oracle.get(id).getLast()).isEqualTo(expected);
      }
    }
    assertThat(passing).isNotEmpty();
    db.execute("CREATE OR REPLACE TABLE ok AS FROM t WHERE id IN (" + String.join(",", ids) + ")");
    assertThat(db.rows("SELECT " + expr + " FROM ok")).hasSameSizeAs(passing);

    // Whole batches take the vectorised paths, and several of them reuse their arrays.
    MemoryTable many = table.withRows(repeated(passing));
    assertThat(many.run(select)).as(expr).isEqualTo(repeated(values));
    assertThat(many.withDictionaries().run(select)).as(expr).isEqualTo(repeated(values));
    if (select.columns().getFirst().type().equals(Type.BOOLEAN)) {
      assertThat(many.run(table.compile("SELECT id FROM t WHERE " + expr)))
          .isEqualTo(
              repeated(db.rows("SELECT id FROM ok WHERE (" + expr + ") IS TRUE ORDER BY id")));
    }
  }

  /**
   * For a range of ids: DuckDB's value, or null where it fails, and the row as text. Failing rows
   * are found by halving, because DuckDB's own TRY can read out of bounds and crash the JVM.
   */
  private static List<List<String>> oracle(String expr, int from, int to) {
    String query = "SELECT %s, t::VARCHAR FROM t WHERE id >= %d AND id < %d ORDER BY id";
    try {
      return db.rows(query.formatted(expr, from, to));
    } catch (IllegalStateException _) {
      int middle = (from + to) / 2;
      return middle == from
          ? db.rows(query.formatted("NULL", from, to))
          : Nodes.concat(oracle(expr, from, middle), oracle(expr, middle, to));
    }
  }

  @Test
  void randomPatternsMeanWhatTheyDoInRe2() {
    String[] atoms = {
      "a",
      "B",
      "é",
      ".",
      "\\s",
      "\\S",
      "\\w",
      "\\W",
      "\\d",
      "[^\\s]",
      "[a&&b]",
      "[]a]",
      "[^]a]",
      "[a[]",
      "[[:upper:]]",
      "[^[:alpha:]1]",
      "[[:^digit:]]",
      "\\p{Latin}",
      "\\pL",
      "\\x{61}",
      "\\n",
      "\\v",
      "{",
      "\\Q.\\E",
      "(a|b1)",
      "(?P<n_1>b)",
      "(?i:b)",
      "(?s:.)",
      "(?m:a$)",
      "(?m:^a)"
    };
    String[] repeats = {"", "", "", "*", "+", "?", "+?", "{1,2}"};
    String[] joints = {"", "", "", "", "", "", "", "|", "^", "$", "\\b", "(?i)"};
    Random random = new Random(4);
    List<String> rows = new ArrayList<>();
    for (int id = 0; id < 4000; id++) {
      StringBuilder pattern = new StringBuilder();
      for (int i = random.nextInt(3); i >= 0; i--) {
        pattern
            .append(pick(random, joints))
            .append(pick(random, atoms))
            .append(pick(random, repeats));
      }
      pattern.append(pick(random, joints));
      String text =
          random
              .ints(random.nextInt(7), 0, 14)
              .mapToObj(i -> "aabB1éÉ \n\r\013&[{".substring(i, i + 1))
              .collect(Collectors.joining());
      rows.add("(%d, %s, %s)".formatted(id, DuckDb.quote(text), DuckDb.quote(pattern)));
    }
    try (DuckDb duck = DuckDb.open(1)) {
      duck.execute("CREATE TABLE t AS FROM (VALUES " + String.join(",", rows) + ") v(id, s, p)");
      MemoryTable patterns = MemoryTable.copyOf(duck);
      String sql =
          "SELECT s, p, regexp_matches(s, p), regexp_full_match(s, p), regexp_replace(s, p, '<\\0>', 'g') FROM t";
      List<List<String>> actual = new ArrayList<>(patterns.run(patterns.compile(sql)));
      actual.removeAll(duck.rows(sql));
      assertThat(actual).isEmpty();
    }
  }

  private static String pick(Random random, String[] choices) {
    return choices[random.nextInt(choices.length)];
  }

  @Test
  void errorsNameTheValue() {
    Select sum = table.compile("SELECT id + 9223372036854775807 FROM t");
    assertThatThrownBy(() -> table.run(sum))
        .hasMessageContaining("ADD(1, 9223372036854775807) overflows BIGINT");
    Select cast = table.compile("SELECT CAST('x' || id AS DATE) FROM t");
    assertThatThrownBy(() -> table.run(cast))
        .hasMessageContaining("Cannot cast the VARCHAR 'x0' to DATE");
    Select huge = table.compile("SELECT repeat('x', 2000000000 + id) FROM t");
    assertThatThrownBy(() -> table.run(huge)).hasMessageContaining("limit of 64 MiB");
  }

  private static <T> List<T> repeated(List<T> rows) {
    return Collections.nCopies(6, rows).stream().flatMap(List::stream).toList();
  }

  /** Daybreak has one zero and one NaN. */
  private static String canonical(String value) {
    return "-nan".equals(value) ? value.substring(1) : value;
  }

  /** StrictMath and the C library may round the last digit differently. */
  private static boolean close(String expected, String actual) {
    if (expected == null || actual == null || (expected + actual).contains("n")) {
      return false;
    }
    double wanted = Double.parseDouble(expected);
    return Math.abs(wanted - Double.parseDouble(actual)) <= 2 * Math.ulp(wanted);
  }
}
