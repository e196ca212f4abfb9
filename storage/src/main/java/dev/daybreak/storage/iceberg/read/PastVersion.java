package dev.daybreak.storage.iceberg.read;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.table.AsOf;
import dev.daybreak.storage.iceberg.metadata.Draft;
import dev.daybreak.storage.iceberg.metadata.StoreIo;
import java.time.Instant;
import java.util.HashSet;
import java.util.Set;
import org.apache.iceberg.MetadataUpdate;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.SnapshotRef;
import org.apache.iceberg.SortOrder;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.util.SnapshotUtil;
import org.jspecify.annotations.Nullable;

/**
 * Makes a table's metadata as a query of an earlier snapshot must see it. It is never committed.
 */
final class PastVersion {
  private PastVersion() {}

  /** As in Spark, a branch has the table's present columns, and any other snapshot its own. */
  static TableMetadata of(TableMetadata table, @Nullable AsOf asOf, String url, StoreIo io) {
    if (asOf == null) {
      return table;
    }
    if (asOf instanceof AsOf.Rows rows && rows.snapshot() == null) {
      return TableMetadata.buildFrom(table).removeRef(SnapshotRef.MAIN_BRANCH).build();
    }
    Long id =
        switch (asOf) {
          case AsOf.Id(long snapshot) -> snapshot;
          case AsOf.Rows rows -> rows.snapshot();
          case AsOf.Time(long millis) ->
              SnapshotUtil.nullableSnapshotIdAsOfTime(new Draft(io, table).table(), millis);
          case AsOf.Ref(String name) ->
              table.ref(name) == null ? null : table.ref(name).snapshotId();
        };
    if (id == null || table.snapshot(id) == null) {
      throw new JobException(
          ErrorCode.TABLE_NOT_FOUND,
          "%s has no snapshot %s. It may have expired: NAMESPACE.TABLE.snapshots lists those that are left."
              .formatted(url, words(asOf)));
    }
    TableMetadata.Builder past =
        TableMetadata.buildFrom(table).setBranchSnapshot(id, SnapshotRef.MAIN_BRANCH);
    boolean ofBranch = asOf instanceof AsOf.Ref(String name) && table.ref(name).isBranch();
    if (!ofBranch
        && !(asOf instanceof AsOf.Rows)
        && table.snapshot(id).schemaId() instanceof Integer schema
        && schema != table.currentSchemaId()) {
      TableMetadata plain =
          past.setDefaultPartitionSpec(PartitionSpec.unpartitioned())
              .setDefaultSortOrder(SortOrder.unsorted())
              .build();
      // A later partitioning may not fit those columns.
      Set<Integer> unused = new HashSet<>(table.specsById().keySet());
      unused.remove(plain.defaultSpecId());
      table.snapshot(id).allManifests(io).forEach(each -> unused.remove(each.partitionSpecId()));
      past = TableMetadata.buildFrom(plain);
      new MetadataUpdate.RemovePartitionSpecs(unused).applyTo(past);
      past.setCurrentSchema(schema);
    }
    return past.build();
  }

  private static String words(AsOf asOf) {
    return switch (asOf) {
      case AsOf.Id(long snapshot) -> String.valueOf(snapshot);
      case AsOf.Rows rows -> String.valueOf(rows.snapshot());
      case AsOf.Time(long millis) -> "as of " + Instant.ofEpochMilli(millis);
      case AsOf.Ref(String name) -> "named " + name;
    };
  }
}
