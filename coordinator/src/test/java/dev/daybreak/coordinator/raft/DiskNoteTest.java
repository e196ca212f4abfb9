package dev.daybreak.coordinator.raft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.coordinator.witness.Member;
import dev.daybreak.wire.NodeCredentials;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DiskNoteTest {
  private static final Path SAMPLE = Path.of("src/test/resources/stored-v2/disk-note");

  @Test
  void aSavedNoteStillMeansTheSameAndADamagedOneIsNone(@TempDir Path dir) throws IOException {
    var note =
        new DiskNote("c", List.of(new Member("c", "host", 1, 2, 3)), new UUID(4, 5), 6, null);
    Path file = dir.resolve("raft/daybreak-note/note");
    try (var disk = new RaftDisk(dir, NodeCredentials.generate())) {
      disk.write(note);
      assertThat(disk.note()).contains(note);
      byte[] saved = Files.readAllBytes(SAMPLE);
      Files.write(file, saved);
      assertThat(disk.note()).contains(note);
      Files.write(file, Arrays.copyOf(saved, saved.length - 1));
      assertThat(disk.note()).isEmpty();
    }
  }
}
