package dev.daybreak.task;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.storage.store.ObjectStores;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DataFolderTest {
  @Test
  void aWorkerThatDoesNotSeeTheLeadersFolderWritesNothing(@TempDir Path mountPoint)
      throws IOException {
    Path made = mountPoint.resolve("table/data/job");
    try (var store = ObjectStores.fromEnvironment()) {
      var folder = new DataFolder(store, made.toString());
      assertThatThrownBy(() -> folder.keep("0.parquet", List.of(ByteBuffer.wrap(new byte[1])), 1))
          .isInstanceOfSatisfying(
              JobException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.STORE_UNAVAILABLE));
      assertThat(mountPoint).isEmptyDirectory();
      Files.createDirectories(made);
      assertThat(folder.keep("0.parquet", List.of(ByteBuffer.wrap(new byte[1])), 1)).isTrue();
    }
  }
}
