package dev.daybreak.reference;

import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.sql.Environment;
import dev.daybreak.storage.store.ObjectStores;
import dev.daybreak.testkit.KnownIssue;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TimeParametersTest {
  private static final String MOMENT = "2030-01-02 01:30:00+02:00";

  @TempDir Path folder;

  private String hourOf(String value, Map<String, String> parameters) throws IOException {
    Path output = folder.resolve("out.csv");
    Reference.run(
        "SELECT hour(%s)".formatted(value),
        Map.of(),
        output.toString(),
        ObjectStores.fromEnvironment(),
        TestTable.options()
            .withEnvironment(new Environment(Instant.EPOCH, ZoneOffset.UTC, parameters)));
    return Files.readAllLines(output).getLast();
  }

  @Test
  void aTypedLiteralKeepsTheInstantOfItsParameter() throws IOException {
    assertThat(hourOf("TIMESTAMP $p", Map.of("p", MOMENT, "daybreak.type.p", "TIMESTAMPTZ")))
        .isEqualTo("23");
  }

  @Test
  void aDatetimeFromTheOldClientKeepsItsInstant() throws IOException {
    String hour = hourOf("$p::TIMESTAMP", Map.of("p", MOMENT));
    KnownIssue.shows(
        "old-clients-datetime-loses-offset",
        "the hour",
        () -> assertThat(hour).as("the hour").isEqualTo("23"));
  }
}
