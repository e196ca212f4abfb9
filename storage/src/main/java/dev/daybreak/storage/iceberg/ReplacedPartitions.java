package dev.daybreak.storage.iceberg;

import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.StreamSupport;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotChanges;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.util.PartitionSet;
import org.apache.iceberg.util.SnapshotUtil;
import org.jspecify.annotations.Nullable;

/**
 * The partitions that a job replaces. The library's own checks read the table's history, which says
 * nothing once the table has been emptied, and which some writers keep in another way.
 */
final class ReplacedPartitions {
  private final StoreIo io;
  private final TableMetadata table;
  private final PartitionSet partitions;

  ReplacedPartitions(StoreIo io, TableMetadata table, List<DataFile> written) {
    this.io = io;
    this.table = table;
    partitions = PartitionSet.create(table.specsById());
    written.forEach(file -> partitions.add(file.specId(), file.partition()));
  }

  /** Whether they surely have the files that they had in this snapshot, or in an empty table. */
  boolean areAsIn(@Nullable Long base) {
    if (base == null || table.snapshot(base) != null) {
      return haveFilesOf(base == null ? null : table.snapshot(base));
    }
    // The base has expired. Its successor still tells what it changed.
    return table.currentSnapshot() != null
        && SnapshotUtil.ancestorIds(table.currentSnapshot(), table::snapshot).stream()
            .map(table::snapshot)
            .filter(snapshot -> Objects.equals(snapshot.parentId(), base))
            .anyMatch(next -> !removesFiles(next) && haveFilesOf(next));
  }

  private boolean removesFiles(Snapshot snapshot) {
    SnapshotChanges changes =
        SnapshotChanges.builderFor(new Draft(io, table, "").table())
            .snapshot(snapshot)
            .executeWith(io.visit().threads)
            .build();
    return StreamSupport.stream(changes.removedDataFiles().spliterator(), false)
        .anyMatch(this::hold);
  }

  private boolean haveFilesOf(@Nullable Snapshot earlier) {
    List<ManifestFile> before = Manifests.of(table, earlier, io);
    List<ManifestFile> now = Manifests.of(table, table.currentSnapshot(), io);
    return filesOf(before, now).equals(filesOf(now, before));
  }

  private Set<String> filesOf(List<ManifestFile> manifests, List<ManifestFile> except) {
    Set<String> shared = except.stream().map(ManifestFile::path).collect(Collectors.toSet());
    Set<String> files = new HashSet<>();
    manifests.stream()
        .filter(manifest -> !shared.contains(manifest.path()))
        .forEach(manifest -> files.addAll(Manifests.liveFiles(manifest, table, io, this::hold)));
    return files;
  }

  /** A file that is partitioned in another way may have rows of any of them. */
  private boolean hold(ContentFile<?> file) {
    return file.specId() != table.defaultSpecId()
        || partitions.contains(file.specId(), file.partition());
  }
}
