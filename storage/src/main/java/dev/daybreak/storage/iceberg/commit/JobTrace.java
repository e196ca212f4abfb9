package dev.daybreak.storage.iceberg.commit;

import dev.daybreak.plan.table.TableOutput;
import dev.daybreak.plan.table.TargetTable;
import dev.daybreak.storage.iceberg.metadata.Manifests;
import dev.daybreak.storage.iceberg.metadata.StoreIo;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotSummary;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.util.PropertyUtil;
import org.apache.iceberg.util.SnapshotUtil;
import org.jspecify.annotations.Nullable;

/** What a version of a table shows of one job's commit. */
public record JobTrace(StoreIo io, String root, String job) {
  /** One that has been rolled back counts too. */
  List<Snapshot> snapshotsIn(TableMetadata table) {
    return table.snapshots().stream()
        .filter(snapshot -> job.equals(NextVersion.jobOf(snapshot)))
        .toList();
  }

  boolean hasSnapshotIn(TableMetadata table) {
    return !snapshotsIn(table).isEmpty();
  }

  /** Whether the table has the job's snapshot or its receipt, or was created by it. */
  public boolean isNamedIn(TableMetadata table) {
    return hasSnapshotIn(table)
        || Receipts.of(table).has(job)
        || job.equals(table.properties().get(NextVersion.CREATOR_KEY));
  }

  /** A manifest outlives its snapshot, until it is merged with others. */
  boolean hasManifestIn(TableMetadata table) {
    return Manifests.of(table, table.currentSnapshot(), io).stream()
        .anyMatch(manifest -> isManifest(StoreIo.plain(manifest.path())));
  }

  /**
   * Reads every manifest of the current snapshot, and of each that may have taken files over from
   * one that has expired.
   */
  boolean hasLiveFileIn(TableMetadata table) {
    String folder = TableOutput.dataFolder(root, job) + "/";
    Set<String> read = new HashSet<>();
    return table.snapshots().stream()
        .filter(each -> each.equals(table.currentSnapshot()) || followsExpired(each, table))
        .flatMap(each -> Manifests.of(table, each, io).stream())
        .filter(manifest -> read.add(manifest.path()))
        .anyMatch(
            manifest ->
                !Manifests.liveFiles(
                        manifest,
                        table,
                        io,
                        file -> StoreIo.plain(file.location()).startsWith(folder))
                    .isEmpty());
  }

  /** A snapshot that was cherry-picked has the files of its source, as well as its parent's. */
  private static boolean followsExpired(Snapshot snapshot, TableMetadata table) {
    Long source =
        snapshot.summary() == null
            ? null
            : PropertyUtil.propertyAsNullableLong(
                snapshot.summary(), SnapshotSummary.SOURCE_SNAPSHOT_ID_PROP);
    return Stream.of(snapshot.parentId(), source)
        .anyMatch(id -> id != null && table.snapshot(id) == null);
  }

  /**
   * The job that made the first snapshot of a table that has some. Null if another engine did, or
   * that may have expired.
   */
  static @Nullable String firstWriterOf(TableMetadata table) {
    if (!hasSnapshotsSince(null, table)) {
      return null;
    }
    return NextVersion.jobOf(
        Collections.min(
            table.snapshots(),
            Comparator.comparingLong(Snapshot::sequenceNumber)
                .thenComparing(snapshot -> snapshot.parentId() != null)));
  }

  /** Whether the table, of whatever name, lies in the folder that the job writes to. */
  boolean sharesFolderWith(TableMetadata table) {
    return StoreIo.folderOf(table).equals(root);
  }

  /**
   * A file here keeps all the job's files: it has failed, but a table that nobody found may have
   * them.
   */
  String keepUrl() {
    return NextVersion.manifestPrefix(root, job) + "keep";
  }

  /** Whether the URL is of a manifest, or a list of them, that the job wrote. */
  public boolean isManifest(String url) {
    return url.startsWith(NextVersion.manifestPrefix(root, job));
  }

  /** Whether the table still has every receipt, or every snapshot, that came after the base. */
  static boolean isWholeSince(TargetTable.@Nullable Version base, TableMetadata table) {
    if (base != null && table.lastSequenceNumber() < base.sequence()) {
      // A replica may give a version from before the base.
      return false;
    }
    String first = base == null ? table.properties().get(NextVersion.CREATOR_KEY) : base.receipt();
    return Receipts.of(table).has(first) || hasSnapshotsSince(base, table);
  }

  private static boolean hasSnapshotsSince(
      TargetTable.@Nullable Version base, TableMetadata table) {
    long since = base == null ? 0 : base.sequence();
    long kept = table.snapshots().stream().filter(each -> each.sequenceNumber() > since).count();
    // Version 1 of the format numbers no snapshot, and a table may leave it at any time.
    return kept >= table.lastSequenceNumber() - since
        && (since > 0 || leadsBack(table, base == null ? null : base.snapshot()));
  }

  private static boolean leadsBack(TableMetadata table, @Nullable Long base) {
    Set<@Nullable Long> earlier = new HashSet<>();
    earlier.add(base);
    if (base != null && table.snapshot(base) != null) {
      earlier.addAll(SnapshotUtil.ancestorIds(table.snapshot(base), table::snapshot));
    }
    Long id = table.currentSnapshot() == null ? null : table.currentSnapshot().snapshotId();
    for (int left = table.snapshots().size(); !earlier.contains(id); left--) {
      if (id == null || left == 0 || table.snapshot(id) == null) {
        return false;
      }
      id = table.snapshot(id).parentId();
    }
    return true;
  }
}
