package dev.daybreak.storage.iceberg.commit;

import dev.daybreak.plan.Expr;
import dev.daybreak.plan.table.TableOutput;
import dev.daybreak.storage.iceberg.metadata.Draft;
import dev.daybreak.storage.iceberg.metadata.Manifests;
import dev.daybreak.storage.iceberg.metadata.StoreIo;
import dev.daybreak.storage.iceberg.read.FieldHistory;
import dev.daybreak.storage.iceberg.read.FileBounds;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataOperations;
import org.apache.iceberg.ManifestContent;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotChanges;
import org.apache.iceberg.SnapshotSummary;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.util.ManifestFileUtil;
import org.apache.iceberg.util.Pair;
import org.apache.iceberg.util.SnapshotUtil;
import org.jspecify.annotations.Nullable;

/**
 * The rows that a job replaces. The library's own checks take a compaction for a change, and trust
 * a history that says nothing once the table has been emptied, and that some writers keep wrongly.
 *
 * @param hold whether a file, of data or of deletes, may concern those rows
 * @param mayList whether a manifest may have such a file
 */
record ReplacedRows(
    StoreIo io,
    TableMetadata table,
    Predicate<ContentFile<?>> hold,
    Predicate<ManifestFile> mayList) {
  static ReplacedRows all(StoreIo io, TableMetadata table) {
    return new ReplacedRows(io, table, _ -> true, _ -> true);
  }

  /** Those that a statement depends on. The table has the columns that it was planned with. */
  static ReplacedRows meeting(Expr condition, TableOutput output, StoreIo io, TableMetadata table) {
    var bounds = new FileBounds(table, new FieldHistory(table).hasImports());
    Map<String, Integer> ids =
        output.columns().stream()
            .collect(Collectors.toMap(TableOutput.Column::name, TableOutput.Column::id));
    return new ReplacedRows(io, table, file -> bounds.mayConcern(file, condition, ids), _ -> true);
  }

  /** Takes files of the table's current partitioning. */
  static ReplacedRows inPartitionsOf(List<DataFile> written, StoreIo io, TableMetadata table) {
    if (table.spec().isUnpartitioned()) {
      // In format 1 it may have void fields, for which the library gives a new file no values.
      return all(io, table);
    }
    var partitions = new WrittenPartitions(written, table);
    List<Pair<Integer, StructLike>> values =
        written.stream().map(file -> Pair.of(file.specId(), file.partition())).toList();
    // Only the bounds that a job wrote are trusted.
    Predicate<ManifestFile> mayList =
        manifest ->
            manifest.partitionSpecId() != table.defaultSpecId()
                || !(manifest.snapshotId() instanceof Long id
                    && table.snapshot(id) instanceof Snapshot writer
                    && NextVersion.jobOf(writer) != null)
                || ManifestFileUtil.canContainAny(manifest, values, table.specsById());
    return new ReplacedRows(io, table, partitions, mayList);
  }

  /** The URLs of the live data files that may hold some, among those of these partitionings. */
  Set<String> dataFiles(Predicate<PartitionSpec> partitioning) {
    List<ManifestFile> manifests =
        Manifests.of(table, table.currentSnapshot(), io).stream()
            .filter(
                each ->
                    each.content() == ManifestContent.DATA
                        && partitioning.test(table.spec(each.partitionSpecId())))
            .toList();
    return filesOf(manifests, List.of()).stream().map(StoreIo::plain).collect(Collectors.toSet());
  }

  /**
   * Whether they are surely those of this snapshot, or of an empty table. The job may have read any
   * version since, so a change counts even if a later snapshot has undone it.
   */
  boolean areAsIn(@Nullable Long base) {
    Snapshot current = table.currentSnapshot();
    Snapshot kept = base == null ? null : table.snapshot(base);
    if (current == null) {
      return base == null || (kept != null && haveSameFiles(kept, null));
    }
    if (Objects.equals(current.snapshotId(), base)) {
      return true;
    }
    List<Snapshot> line = listOf(SnapshotUtil.ancestorsOf(current.snapshotId(), table::snapshot));
    // After a rollback or an expiry, no line of snapshots need lead back to the base.
    boolean compared =
        (base == null || kept != null)
            && line.stream().noneMatch(each -> Objects.equals(each.parentId(), base));
    if (!compared && (base == null || kept != null) && leaveEachChangeInSight(line, base)) {
      return haveSameFiles(kept, current);
    }
    for (Snapshot each : line) {
      if (compared && haveSameFiles(kept, each)) {
        return true;
      }
      if (!areKeptBy(each)) {
        return false;
      }
      if (Objects.equals(each.parentId(), base)) {
        return true;
      }
    }
    return false;
  }

  /**
   * A job that appends, or replaces partitions, leaves a new file in each that it changes. So a
   * backfill's commits can be judged together, instead of each by all that follow it.
   */
  private static boolean leaveEachChangeInSight(List<Snapshot> line, @Nullable Long base) {
    return line.stream()
        .takeWhile(each -> !Objects.equals(each.snapshotId(), base))
        .allMatch(
            each ->
                NextVersion.jobOf(each) != null
                    && (DataOperations.APPEND.equals(each.operation())
                        || each.summary().containsKey(SnapshotSummary.REPLACE_PARTITIONS_PROP)));
  }

  /** Whether no other snapshot has changed them since this one, or since the table was empty. */
  boolean changedOnlyBy(Predicate<Snapshot> own, @Nullable Long base) {
    if (table.currentSnapshot() == null) {
      return false;
    }
    for (Snapshot each :
        SnapshotUtil.ancestorsOf(table.currentSnapshot().snapshotId(), table::snapshot)) {
      if (!own.test(each) && !areKeptBy(each)) {
        return false;
      }
      if (Objects.equals(each.parentId(), base)) {
        return true;
      }
    }
    return false;
  }

  /** Whether they lie in the same files as in this snapshot. It reads none of those between. */
  boolean endAsIn(@Nullable Long base) {
    Snapshot kept = base == null ? null : table.snapshot(base);
    return (base == null || kept != null) && haveSameFiles(kept, table.currentSnapshot());
  }

  private boolean areKeptBy(Snapshot snapshot) {
    // pyiceberg forgets a parent that expires, so this may be a compaction of unknown rows.
    if (snapshot.parentId() == null) {
      return haveSameFiles(null, snapshot);
    }
    // By the specification it keeps the rows. One that only rewrites manifests can be checked.
    if (DataOperations.REPLACE.equals(snapshot.operation())
        && (Manifests.stated(snapshot, SnapshotSummary.DELETED_FILES_PROP) > 0
            || Manifests.stated(snapshot, SnapshotSummary.REMOVED_DELETE_FILES_PROP) > 0)) {
      return true;
    }
    return table.snapshot(snapshot.parentId()) instanceof Snapshot parent
        ? haveSameFiles(parent, snapshot)
        : !mayBeChangedBy(snapshot);
  }

  /** With no parent to compare, its own entries must tell, and show every removal it counts. */
  private boolean mayBeChangedBy(Snapshot snapshot) {
    SnapshotChanges changes =
        SnapshotChanges.builderFor(new Draft(io, table).table())
            .snapshot(snapshot)
            .executeWith(io.visit().threads)
            .build();
    List<DataFile> removed = listOf(changes.removedDataFiles());
    return removed.size() < Manifests.stated(snapshot, SnapshotSummary.DELETED_FILES_PROP)
        || Stream.<List<? extends ContentFile<?>>>of(
                removed,
                listOf(changes.addedDataFiles()),
                listOf(changes.addedDeleteFiles()),
                listOf(changes.removedDeleteFiles()))
            .anyMatch(files -> files.stream().anyMatch(hold));
  }

  private boolean haveSameFiles(@Nullable Snapshot one, @Nullable Snapshot other) {
    List<ManifestFile> before = Manifests.of(table, one, io);
    List<ManifestFile> after = Manifests.of(table, other, io);
    return filesOf(before, after).equals(filesOf(after, before));
  }

  private Set<String> filesOf(List<ManifestFile> manifests, List<ManifestFile> except) {
    Set<String> shared = except.stream().map(ManifestFile::path).collect(Collectors.toSet());
    Set<String> files = new HashSet<>();
    manifests.stream()
        .filter(manifest -> !shared.contains(manifest.path()) && mayList.test(manifest))
        .forEach(manifest -> files.addAll(Manifests.liveFiles(manifest, table, io, hold)));
    return files;
  }

  private static <T> List<T> listOf(Iterable<T> items) {
    return StreamSupport.stream(items.spliterator(), false).toList();
  }
}
