package dev.daybreak.coordinator.disks;

import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.coordinator.log.Stored;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;

class SightingTest {
  @Test
  void savedMarksStillMeanTheSame() throws IOException {
    byte[] saved = Files.readAllBytes(Path.of("src/test/resources/stored-v2/disks-marks"));
    var marks = new Sighting.Marks(3, 4, Instant.ofEpochSecond(5, 6), true, null, null);
    assertThat(Stored.decode(saved, KnownDisks.Sightings.class).all())
        .containsExactly(new Sighting("/mnt", 2, 1, Instant.ofEpochSecond(7), marks));
  }

  @Test
  void soDoTheOtherScopes() throws IOException {
    byte[] saved = Files.readAllBytes(Path.of("src/test/resources/stored-v2/disks-scopes"));
    assertThat(Stored.decode(saved, KnownDisks.Sightings.class).all())
        .extracting(sighting -> sighting.marks().scope())
        .containsExactly(MountPoints.Scope.MACHINE, MountPoints.Scope.UNKNOWN);
  }

  @Test
  void soDoTheDisksThatAreAway() throws IOException {
    var marks =
        new Sighting.Marks(
            3, 4, null, false, Instant.ofEpochSecond(5, 6), MountPoints.Scope.NETWORK);
    var notes =
        new KnownDisks.Sightings(
            List.of(), List.of(new Sighting("/mnt/a", 2, 2, Instant.ofEpochSecond(7), marks)));
    Path sample = Path.of("src/test/resources/stored-v2/disks-away");
    assertThat(Stored.decode(Files.readAllBytes(sample), KnownDisks.Sightings.class))
        .isEqualTo(notes);
  }
}
