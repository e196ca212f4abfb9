package dev.daybreak.cli.night;

import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.api.Api;
import dev.daybreak.cli.io.UserFiles;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

class NightReportTest {
  @Test
  void everyFieldOfTheSavedSampleIsStillWritten() {
    Path sample = Path.of("src/test/resources/samples/report-v1.json");
    NightReport report = UserFiles.readJson(sample, NightReport.class);
    JsonNode written = Api.JSON.readTree(UserFiles.json(report));

    assertThat(report.version()).isEqualTo(NightReport.VERSION);
    assertThat(written.properties()).containsAll(Api.JSON.readTree(sample).properties());
  }
}
