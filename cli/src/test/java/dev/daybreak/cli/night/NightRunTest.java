package dev.daybreak.cli.night;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.daybreak.plan.JobException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NightRunTest {
  @TempDir Path folder;

  @ParameterizedTest
  @ValueSource(strings = {"{\"mode\": \"append\"}", "{\"partition_by\": [\"day\"]}"})
  void aNightOfObjectsDoesNotBeginIfAJobSaysHowToWriteATable(String write) throws IOException {
    Files.writeString(folder.resolve("q.sql"), "SELECT 1 AS day");
    Path night =
        Files.writeString(
            folder.resolve("night.json"),
            """
            {"jobs": [{"name": "plain", "sql": "q.sql"},
                      {"name": "ledger", "sql": "q.sql", "write": %s}]}"""
                .formatted(write));
    var places = new NightRun.Places(night, "s3://lake/in", "s3://lake/out", "csv", true);

    assertThatThrownBy(() -> new NightRun(null, places, null, Map.of()))
        .isInstanceOf(JobException.class)
        .hasMessageContaining("s3://lake/out/ledger.csv is one object");
  }
}
