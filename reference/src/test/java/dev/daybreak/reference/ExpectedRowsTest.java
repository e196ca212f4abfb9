package dev.daybreak.reference;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.io.TempDir;

/**
 * Runs the files under {@code expected/}, whose rows are written out because DuckDB is no judge of
 * many. Each query may read the table {@code t}.
 */
class ExpectedRowsTest {
  private static final String TABLE =
      """
      WITH t(id, k, x, s) AS (
        VALUES (1, 1, 10, 'Ab'), (2, 1, 25, 'ab'), (3, 2, 7, 'c'), (4, 2, 3, 'd'))
      """;
  private static Warehouse warehouse;

  @BeforeAll
  static void open(@TempDir Path empty) throws IOException {
    warehouse = new Warehouse(empty, empty, 1);
  }

  @AfterAll
  static void close() {
    warehouse.close();
  }

  @TestFactory
  Iterable<DynamicTest> keysAndNamesMeanWhatTheQueryWrote() throws IOException {
    return cases("keys");
  }

  @TestFactory
  Iterable<DynamicTest> clausesAreHonouredOrRefused() throws IOException {
    return cases("clauses");
  }

  @TestFactory
  Iterable<DynamicTest> rewrittenTokensKeepTheirMeaning() throws IOException {
    return cases("tokens");
  }

  @TestFactory
  Iterable<DynamicTest> textIsReadByItsOwnDialect() throws IOException {
    return cases("texts");
  }

  @TestFactory
  Iterable<DynamicTest> edgeValuesAreRight() throws IOException {
    return cases("values");
  }

  @Test
  void aColumnOfTextKeepsItsFractionBesideASum() throws IOException {
    ExpectedRows.check(warehouse, TABLE, "sum(x) = max('45.' || id) FROM t => false");
  }

  @Test
  void aLongSIsALetterInAnyCase() throws IOException {
    ExpectedRows.check(warehouse, TABLE, "regexp_matches(chr(383), '(?i)\\w') => true");
  }

  private static Iterable<DynamicTest> cases(String file) throws IOException {
    return ExpectedRows.lines("expected/" + file + ".txt")
        .map(
            line -> DynamicTest.dynamicTest(line, () -> ExpectedRows.check(warehouse, TABLE, line)))
        .toList();
  }
}
