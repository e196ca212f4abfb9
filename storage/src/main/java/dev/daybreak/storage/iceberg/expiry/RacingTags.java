package dev.daybreak.storage.iceberg.expiry;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.storage.iceberg.TableHome;
import dev.daybreak.storage.iceberg.commit.NextVersion;
import dev.daybreak.storage.iceberg.commit.Receipts;
import dev.daybreak.storage.iceberg.metadata.StoreIo;
import dev.daybreak.storage.iceberg.metadata.UrlLists;
import dev.daybreak.storage.iceberg.rest.RestNames;
import dev.daybreak.storage.store.HeapBudget;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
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
 *
 * <p>Invariant: a snapshot's list of manifests is noted in {@code metadata/expiring-DIGITS-DIGITS}
 * before the commit that removes the snapshot, and for as long as that list exists. So every expiry
 * knows what the others have removed, and deletes no file of a tag that has yet to be put back.
 */
final class RacingTags {
  private record Lost(SnapshotRef ref, Snapshot snapshot) {}

  private final StoreIo io;
  private final String root;
  private final TableMetadata table;

  /** The metadata folder, as listed after the look at the table. */
  private final Set<String> files;

  private final Map<String, Lost> lost = new TreeMap<>();

  /**
   * The snapshots of the earlier versions. A tag that was put back once may have been dropped
   * since.
   */
  private final Set<Long> earlier = new HashSet<>();

  RacingTags(StoreIo io, String root, TableMetadata table) {
    this.io = io;
    this.root = root;
    this.table = table;
    files = io.metadataUrls(root);
  }

  /** A table that was dropped or renamed may have had the same folder. */
  private static UrlLists notes(StoreIo io, String root, TableMetadata table) {
    return new UrlLists(
        io,
        "%s/metadata/expiring-%s-"
            .formatted(root, RestNames.digitsOf(String.valueOf(table.uuid()))));
  }

  static void noteRemoval(StoreIo io, String root, TableMetadata table, List<Snapshot> snapshots) {
    notes(io, root, table).add(DeadFiles.listsOf(snapshots));
  }

  void deleteSpentNotes() {
    UrlLists notes = notes(io, root, table);
    Set<String> left = io.metadataUrls(root);
    notes.among(files).stream()
        .filter(note -> Collections.disjoint(left, notes.read(note)))
        .forEach(io::deleteFile);
  }

  /** Those whose deletion has not begun, which it would only after a search. */
  List<Snapshot> whole(Stream<Snapshot> removed) {
    var dead = new DeadFiles(io, root, table);
    return removed.filter(each -> dead.isWhole(each, files)).toList();
  }

  /** A snapshot's list of manifests is the last of its files to be deleted. */
  boolean hasFiles(Snapshot snapshot) {
    return DeadFiles.listsOf(List.of(snapshot)).stream()
        .allMatch(list -> files.contains(list) || !list.startsWith(root + "/metadata/"));
  }

  /**
   * Reads back to the last versions that had these snapshots, and those that other expiries have
   * removed.
   *
   * @param known earlier versions, which need not be read
   * @return the lists of manifests of those that are out of reach, and so may have had a tag
   */
  Set<String> search(Collection<Snapshot> gone, List<TableMetadata> known) {
    UrlLists notes = notes(io, root, table);
    Set<String> sought = DeadFiles.listsOf(gone);
    notes.among(files).stream()
        .flatMap(note -> notes.read(note).stream())
        .filter(files::contains)
        .forEach(sought::add);
    TableMetadata newer = table;
    var log = table.previousFiles().reversed().iterator();
    while (true) {
      sought.removeAll(DeadFiles.listsOf(newer.snapshots()));
      if (sought.isEmpty()
          || !log.hasNext()
          || !(read(log.next().file(), known) instanceof TableMetadata older)) {
        return sought;
      }
      // Another engine leaves the receipts as they are, and may mean to remove an old tag.
      if (!Receipts.of(older).equals(Receipts.of(newer))) {
        noteLosses(older, newer);
      }
      older.snapshots().forEach(snapshot -> earlier.add(snapshot.snapshotId()));
      newer = older;
    }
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
              Snapshot snapshot = older.snapshot(ref.snapshotId());
              if (newer.snapshot(ref.snapshotId()) == null && hasFiles(snapshot)) {
                lost.putIfAbsent(name, new Lost(ref, snapshot));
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
