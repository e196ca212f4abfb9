package dev.daybreak.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.api.Submission;
import dev.daybreak.plan.stage.Sink;
import dev.daybreak.plan.table.IcebergUrl;
import dev.daybreak.plan.table.TableOutput;
import dev.daybreak.storage.iceberg.Catalog;
import dev.daybreak.storage.iceberg.commit.TableCommit;
import dev.daybreak.storage.iceberg.commit.WrittenFiles;
import dev.daybreak.storage.parquet.FileReport;
import dev.daybreak.storage.store.ObjectStores;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MissingDataFileTest {
  @Test
  void aTableIsNotCommittedUnlessEveryFileIsThere(@TempDir Path folder) {
    String url = IcebergUrl.of(folder.resolve("table").toString());
    try (var store = ObjectStores.fromEnvironment()) {
      String there = FakeTable.write(store, new Sink.Target(url, "job"));
      byte[] content =
          store.get(TableOutput.dataFolder(url, "job") + "/0.parquet").orElseThrow().bytes();
      String astray =
          FileReport.pack(List.of(FileReport.of("1.parquet", content.length, content, List.of())));
      var files =
          new WrittenFiles(
              FakeTable.outputOf(Submission.of("SELECT 1", Map.of(), url)), List.of(there, astray));
      assertThat(
              new TableCommit(store, Catalog.NONE, url, "job", _ -> {})
                  .publish(() -> files, TableCommit.Doubt.NONE))
          .isInstanceOf(TableCommit.Rejected.class);
      assertThat(FakeTable.jobsIn(store, url)).isEmpty();
    }
  }
}
