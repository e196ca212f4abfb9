package dev.daybreak.coordinator.disks;

import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.coordinator.log.Stored;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import org.junit.jupiter.api.Test;

class SightingTest {
  @Test
  void savedMarksStillMeanTheSame() throws IOException {
    byte[] saved = Files.readAllBytes(Path.of("src/test/resources/stored-v2/disks-marks"));
    var marks = new Sighting.Marks(3, 4, Instant.ofEpochSecond(5, 6), true);
    assertThat(Stored.decode(saved, KnownDisks.Sightings.class).all())
        .containsExactly(new Sighting("/mnt", 2, 1, Instant.ofEpochSecond(7), marks));
  }
}
