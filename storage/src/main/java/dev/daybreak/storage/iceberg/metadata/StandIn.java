package dev.daybreak.storage.iceberg.metadata;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.daybreak.storage.iceberg.TableHome;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.LongStream;
import org.apache.iceberg.HistoryEntry;
import org.apache.iceberg.MetadataUpdate;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.util.JsonUtil;

/**
 * Lets the library build on a version that it would refuse. It stamps a snapshot by this machine's
 * clock, and fails if the table's history is ahead of that. And it would write manifests with a
 * codec that it lacks. So it is given the version without those, and they are put back after.
 */
public final class StandIn {
  /** The library allows a minute, some of which passes while it builds. */
  private static final long MAX_SKEW_MILLIS = 30_000;

  private static final Set<String> CODECS = Set.of("gzip", "zstd", "uncompressed");
  private static final String SNAPSHOT_LOG = "snapshot-log";
  private static final String METADATA_LOG = "metadata-log";
  private static final String PROPERTIES = "properties";
  private static final String TIME = "timestamp-ms";

  private final TableMetadata real;
  private final long stampMillis;
  private final boolean isNew;
  private final boolean needed;

  /** Takes the time by the clock that will judge the next version. */
  public StandIn(TableMetadata real, boolean isNew, long nowMillis) {
    this.real = real;
    this.isNew = isNew;
    stampMillis = isNew ? nowMillis : Math.max(nowMillis, lastMillis(real));
    String codec =
        real.property(
            TableProperties.MANIFEST_COMPRESSION, TableProperties.MANIFEST_COMPRESSION_DEFAULT);
    needed =
        Math.abs(stampMillis - System.currentTimeMillis()) > MAX_SKEW_MILLIS
            || !CODECS.contains(codec.toLowerCase(Locale.ROOT));
  }

  private static long lastMillis(TableMetadata table) {
    return LongStream.concat(
            table.snapshotLog().stream().mapToLong(HistoryEntry::timestampMillis),
            table.previousFiles().stream()
                .mapToLong(TableMetadata.MetadataLogEntry::timestampMillis))
        .reduce(table.lastUpdatedMillis(), Math::max);
  }

  /** What the library is to build on. */
  public TableMetadata base() {
    if (!needed || isNew) {
      return real;
    }
    ObjectNode json = treeOf(real);
    json.remove(List.of(SNAPSHOT_LOG, METADATA_LOG));
    json.withObjectProperty(PROPERTIES)
        .remove(
            List.of(
                TableProperties.MANIFEST_COMPRESSION, TableProperties.MANIFEST_COMPRESSION_LEVEL));
    return TableMetadataParser.fromJson(json);
  }

  /** The real version's successor, from what the library has built. */
  public TableHome.Next successor(TableMetadata built) {
    if (!needed) {
      return new TableHome.Next(built, built.changes());
    }
    long id = built.currentSnapshot().snapshotId();
    ObjectNode before = treeOf(real);
    ObjectNode json = treeOf(built).put("last-updated-ms", stampMillis);
    for (JsonNode snapshot : json.withArrayProperty("snapshots")) {
      if (snapshot.path("snapshot-id").asLong() == id) {
        ((ObjectNode) snapshot).put(TIME, stampMillis);
      }
    }
    json.set(
        PROPERTIES,
        before.withObjectProperty(PROPERTIES).setAll(json.withObjectProperty(PROPERTIES)));
    ArrayNode snapshots = before.withArrayProperty(SNAPSHOT_LOG);
    snapshots.addObject().put(TIME, stampMillis).put("snapshot-id", id);
    json.set(SNAPSHOT_LOG, snapshots);
    json.set(METADATA_LOG, withRealVersion(before.withArrayProperty(METADATA_LOG)));
    TableMetadata next = TableMetadataParser.fromJson(json);
    return new TableHome.Next(
        next,
        built.changes().stream()
            .map(
                change ->
                    change instanceof MetadataUpdate.AddSnapshot
                        ? new MetadataUpdate.AddSnapshot(next.snapshot(id))
                        : change)
            .toList());
  }

  private ArrayNode withRealVersion(ArrayNode log) {
    if (real.metadataFileLocation() != null) {
      log.addObject()
          .put(TIME, real.lastUpdatedMillis())
          .put("metadata-file", real.metadataFileLocation());
    }
    int most =
        real.propertyAsInt(
            TableProperties.METADATA_PREVIOUS_VERSIONS_MAX,
            TableProperties.METADATA_PREVIOUS_VERSIONS_MAX_DEFAULT);
    while (log.size() > Math.max(1, most)) {
      log.remove(0);
    }
    return log;
  }

  public static ObjectNode treeOf(TableMetadata table) {
    return JsonUtil.parse(TableMetadataParser.toJson(table), ObjectNode.class::cast);
  }
}
