package dev.daybreak.storage.iceberg;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.storage.store.HeapBudget;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.apache.iceberg.DataOperations;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotParser;
import org.apache.iceberg.SnapshotRef;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.util.JsonUtil;
import org.jspecify.annotations.Nullable;

/**
 * The tags and branches that an expiry has removed along with their snapshots. A REST catalog does
 * that to any that is made after the expiry's look, and takes no condition against it. Only the
 * table's earlier metadata files show them.
 */
final class RacingTags {
  private record Lost(SnapshotRef ref, Snapshot snapshot) {}

  private final StoreIo io;
  private final TableMetadata table;
  private final Map<String, Lost> lost = new TreeMap<>();

  /**
   * The snapshots of the earlier versions. A tag that was put back once may have been dropped
   * since.
   */
  private final Set<Long> earlier = new HashSet<>();

  RacingTags(StoreIo io, TableMetadata table) {
    this.io = io;
    this.table = table;
  }

  /**
   * Reads back to the last version that had all these snapshots. False if that is out of reach, so
   * that a tag may have been missed.
   *
   * @param known earlier versions, which need not be read
   */
  boolean search(Collection<Snapshot> gone, List<TableMetadata> known) {
    TableMetadata newer = table;
    var log = table.previousFiles().reversed().iterator();
    while (!hasAll(newer, gone)) {
      if (!log.hasNext() || !(read(log.next().file(), known) instanceof TableMetadata older)) {
        return false;
      }
      // Another engine leaves the receipts as they are, and may mean to remove an old tag.
      if (!Receipts.of(older).equals(Receipts.of(newer))) {
        noteLosses(older, newer);
      }
      older.snapshots().forEach(snapshot -> earlier.add(snapshot.snapshotId()));
      newer = older;
    }
    return true;
  }

  private static boolean hasAll(TableMetadata version, Collection<Snapshot> snapshots) {
    return snapshots.stream().allMatch(each -> version.snapshot(each.snapshotId()) != null);
  }

  private @Nullable TableMetadata read(String url, List<TableMetadata> known) {
    for (TableMetadata version : known) {
      if (url.equals(version.metadataFileLocation())) {
        return version;
      }
    }
    try {
      return HeapBudget.OF_PROCESS.briefly(
          url, () -> StoreIo.about(url, () -> io.readVersion(url)));
    } catch (JobException e) {
      if (e.code().fault() != ErrorCode.Fault.USER) {
        throw e;
      }
      return null;
    }
  }

  private void noteLosses(TableMetadata older, TableMetadata newer) {
    older
        .refs()
        .forEach(
            (name, ref) -> {
              if (newer.snapshot(ref.snapshotId()) == null) {
                lost.putIfAbsent(name, new Lost(ref, older.snapshot(ref.snapshotId())));
              }
            });
  }

  /** The table with those that were found. Null if they are back, or their names are taken. */
  TableHome.@Nullable Next restored(long nowMillis) {
    TableMetadata.Builder next = TableMetadata.buildFrom(table);
    Set<Long> added = new HashSet<>();
    lost.forEach(
        (name, each) -> {
          // Every expiry that finds the loss comes to this id, so only one makes it good.
          long id =
              NextVersion.uuidOf("after " + each.ref.snapshotId()).getLeastSignificantBits()
                  & Long.MAX_VALUE;
          if (table.ref(name) == null && table.snapshot(id) == null && !earlier.contains(id)) {
            if (added.add(id)) {
              next.addSnapshot(successor(each.snapshot, id, added.size(), nowMillis));
            }
            next.setRef(name, SnapshotRef.builderFrom(each.ref, id).build());
          }
        });
    TableMetadata whole = next.build();
    return added.isEmpty() ? null : new TableHome.Next(whole, whole.changes());
  }

  /** A catalog takes no snapshot with an old sequence number. So a child has the same manifests. */
  private Snapshot successor(Snapshot gone, long id, int place, long nowMillis) {
    ObjectNode json =
        JsonUtil.parse(SnapshotParser.toJson(gone), ObjectNode.class::cast)
            .put("snapshot-id", id)
            .put("parent-snapshot-id", gone.snapshotId())
            .put("timestamp-ms", Math.max(nowMillis, table.lastUpdatedMillis()));
    json.putObject("summary").put("operation", DataOperations.REPLACE);
    if (table.formatVersion() > 1) {
      json.put("sequence-number", table.lastSequenceNumber() + place);
    }
    if (table.formatVersion() > 2) {
      json.put("first-row-id", table.nextRowId()).put("added-rows", 0);
    }
    return SnapshotParser.fromJson(json.toString());
  }
}
