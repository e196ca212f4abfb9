package dev.daybreak.reference;

import java.io.IOException;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The forms that only Spark or Trino has give that engine's value, or are refused. */
class ForeignFormsTest {
  private static Warehouse warehouse;

  @BeforeAll
  static void open(@TempDir Path empty) throws IOException {
    warehouse = new Warehouse(empty, empty, 1);
  }

  @AfterAll
  static void close() {
    warehouse.close();
  }

  static Stream<String> cases() throws IOException {
    return ExpectedRows.lines("foreign.txt");
  }

  @ParameterizedTest
  @MethodSource("cases")
  void givesThatEnginesValue(String line) throws IOException {
    ExpectedRows.check(warehouse, "", line);
  }
}
