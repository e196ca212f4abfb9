package dev.daybreak.reference;

import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.plan.table.TableSpec;
import dev.daybreak.storage.store.ObjectStores;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** In Turkish, sinir is a nerve and sınır a border. */
class DotlessNamesTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "FROM t | 7,1,2",
        "SELECT sınır, SINIR FROM t WHERE sınır = 2 | 2,1",
        "SELECT (SELECT sınır FROM (SELECT 5 AS sinir)) FROM t | 2",
        "SELECT sınır.* FROM (SELECT 1 AS a) sinir, (SELECT 2 AS b) sınır | 2",
        "FROM (SELECT 7 AS x, 1 AS sinir) NATURAL JOIN (SELECT 7 AS x, 2 AS sınır) | 7,1,2"
      })
  void twoNamesThatDifferInADotAreNeverTakenForEachOther(String sql, String row, @TempDir Path top)
      throws IOException {
    Files.writeString(
        Files.createDirectories(top.resolve("t/sinir=1/sınır=2")).resolve("a.csv"), "x\n7\n");
    Path answer = top.resolve("answer.csv");
    try (var store = ObjectStores.fromEnvironment()) {
      var tables = Map.of("t", TableSpec.of(top.resolve("t").toString()));
      Reference.run(sql, tables, answer.toString(), store, TestTable.options());
    }
    assertThat(Files.readAllLines(answer).stream().skip(1)).containsExactly(row);
  }
}
