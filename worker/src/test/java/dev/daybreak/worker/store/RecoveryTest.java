package dev.daybreak.worker.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.daybreak.protocol.Range;
import dev.daybreak.protocol.RunId;
import dev.daybreak.protocol.StageId;
import dev.daybreak.worker.control.Event;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RecoveryTest {
  @TempDir Path dir;

  @Test
  void aSavedRunIsOfferedAgainUnderItsName() throws IOException {
    Path runs = Files.createDirectory(dir.resolve("runs"));
    Files.copy(Path.of("src/test/resources/sample-v1.run"), runs.resolve("7.run"));

    try (FileStore store = new FileStore(dir, "cluster", 0)) {
      RunId run = new RunId(new StageId("job", 2, "digest"), new Range(4, 8));
      assertThat(store.recover()).containsExactly(new Event.Recovered(7, run, 3));
      assertThat(store.summary(7).bucketRows()).containsExactly(0, 3);
    }
  }

  @Test
  void savedMergedRunsAreOfferedAgainUnderTheirNamesAndNumbers() throws IOException {
    Path runs = Files.createDirectory(dir.resolve("runs"));
    Files.copy(Path.of("src/test/resources/sample-v1.runs"), runs.resolve("1.runs"));

    try (FileStore store = new FileStore(dir, "cluster", 0)) {
      StageId stage = new StageId("job", 2, "digest");
      assertThat(store.recover())
          .containsExactly(
              new Event.Recovered(9, new RunId(stage, new Range(0, 4)), 5),
              new Event.Recovered(7, new RunId(stage, new Range(4, 8)), 3));
      assertThat(store.summary(7).bucketRows()).containsExactly(0, 3);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"runs/1.run", "spill/spill-notes"})
  void aFolderThatNoWorkerHasUsedKeepsFilesThatAreNamedLikeAWorkers(String name)
      throws IOException {
    Path folder = Files.createDirectory(dir.resolve(name).getParent());
    Files.setPosixFilePermissions(folder, PosixFilePermissions.fromString("rwxr-xr-x"));
    Path strangers = Files.writeString(dir.resolve(name), "someone's results");
    for (int start = 0; start < 2; start++) {
      assertThatThrownBy(
              () -> {
                try (FileStore store = new FileStore(dir, "cluster", 0)) {
                  store.recover();
                }
              })
          .hasMessageContaining(name);
    }
    assertThat(strangers).hasContent("someone's results");
  }

  @Test
  void onlyTheWorkersOwnFilesAreDeleted() throws IOException {
    Path runs = Files.createDirectory(dir.resolve("runs"));
    Path spills = Files.createDirectory(dir.resolve("spill"));
    Files.createFile(runs.resolve("1.run"));
    Files.createFile(runs.resolve("2.fetched"));
    Files.createFile(spills.resolve("spill-" + new UUID(1, 2)));
    Files.createFile(runs.resolve("results.csv"));
    Files.createFile(spills.resolve("notes.txt"));

    try (FileStore store = new FileStore(dir, "cluster", 0)) {
      assertThat(store.recover()).isEmpty();
    }
    assertThat(runs.toFile().list()).containsExactly("results.csv");
    assertThat(spills.toFile().list()).containsExactly("notes.txt");
  }
}
