package dev.daybreak.storage.iceberg;

import java.util.ArrayList;
import java.util.List;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.TableMetadata;

/**
 * A live file, as its manifest has it.
 *
 * @param content 0 for data, 1 for deleted positions and 2 for deleted keys
 * @param partition such as {@code day=2026-01-31/hub=Oslo}
 * @param current whether it is partitioned as the table now is
 */
public record ListedFile(
    int content,
    String location,
    String format,
    int spec,
    boolean current,
    String partition,
    long rows,
    long bytes) {
  static List<ListedFile> allOf(TableMetadata table, StoreIo io) {
    List<ListedFile> files = new ArrayList<>();
    for (ManifestFile manifest : Manifests.of(table, table.currentSnapshot(), io)) {
      var _ = Manifests.liveFiles(manifest, table, io, file -> files.add(of(file, table)));
    }
    return files;
  }

  private static ListedFile of(ContentFile<?> file, TableMetadata table) {
    return new ListedFile(
        file.content().id(),
        file.location(),
        file.format().name(),
        file.specId(),
        file.specId() == table.defaultSpecId(),
        table.spec(file.specId()).partitionToPath(file.partition()),
        file.recordCount(),
        file.fileSizeInBytes());
  }

  public boolean isData() {
    return content == 0;
  }

  /** As a job pins it. */
  public String url() {
    return StoreIo.plain(location);
  }
}
