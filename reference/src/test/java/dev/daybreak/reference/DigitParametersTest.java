package dev.daybreak.reference;

import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.plan.table.TableSpec;
import dev.daybreak.sql.Environment;
import dev.daybreak.storage.store.ObjectStores;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.Map;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DigitParametersTest {
  @TempDir Path folder;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "month = $m | 9",
        "month = $padded | 9",
        "month >= $m | 9 10",
        "$m >= month | 8 9",
        "month <> $m | 8 10",
        "month BETWEEN $m AND $last | 9 10",
        "month NOT IN ($m, '08') | 10",
        "(2026, month) >= (2026, $m) | 9 10",
        "CASE month WHEN $m THEN true END | 9",
        "month = '9' OR concat(month, $m) = '089' | 8"
      })
  void aNumberFindsItsFolders(String condition, String months) throws IOException {
    for (int month = 8; month <= 10; month++) {
      Path place = Files.createDirectories(folder.resolve("t/month=%02d".formatted(month)));
      Files.writeString(place.resolve("a.csv"), "n\n" + month + "\n");
    }
    var parameters = Map.of("m", "9", "padded", "09", "last", "10");
    Path output = folder.resolve("out.csv");
    Reference.run(
        "SELECT n FROM t WHERE " + condition,
        Map.of("t", TableSpec.of(folder + "/t")),
        output.toString(),
        ObjectStores.fromEnvironment(),
        TestTable.options()
            .withEnvironment(new Environment(Instant.EPOCH, ZoneOffset.UTC, parameters)));
    assertThat(String.join(" ", Files.readAllLines(output))).isEqualTo("n " + months);
  }
}
