package dev.daybreak.coordinator.raft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.wire.NodeCredentials;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RaftDiskTest {
  @Test
  void theProbeOfADiskIsWrittenAndThenSyncedOnce(@TempDir Path folder) throws IOException {
    var credentials = NodeCredentials.create(folder.resolve("credentials"), List.of());
    Path events = folder.resolve("events.jfr");
    try (var disk = new RaftDisk(folder, credentials);
        var recording = new Recording()) {
      recording.enable("jdk.FileForce").withoutThreshold();
      recording.start();
      disk.requireWritable();
      recording.dump(events);
    }
    assertThat(RecordingFile.readAllEvents(events))
        .filteredOn(event -> event.getEventType().getName().equals("jdk.FileForce"))
        .filteredOn(event -> String.valueOf(event.getString("path")).endsWith("/probe"))
        .hasSize(1);
  }
}
