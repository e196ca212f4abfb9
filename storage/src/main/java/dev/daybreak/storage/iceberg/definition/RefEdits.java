package dev.daybreak.storage.iceberg.definition;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.table.TableEdit;
import dev.daybreak.plan.table.TableEdit.IfTagged;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotRef;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.util.SnapshotUtil;
import org.jspecify.annotations.Nullable;

/**
 * Makes a table's next version with other tags, or another current snapshot. Each is judged on the
 * version that its commit requires, so a racing change comes wholly before it or after it.
 */
record RefEdits(TableMetadata table) {
  TableMetadata setTag(TableEdit.SetTag tag) {
    boolean exists = isTag(tag.name());
    if (exists && tag.ifTagged() == IfTagged.KEEP) {
      return table;
    }
    if (exists && tag.ifTagged() == IfTagged.FAIL) {
      throw new JobException(
          ErrorCode.OUTPUT_EXISTS,
          "The table already has a tag %s. Write CREATE OR REPLACE TAG.".formatted(tag.name()));
    }
    if (!exists && tag.ifTagged() == IfTagged.ONLY_REPLACE) {
      throw noTag(tag.name());
    }
    if (tag.snapshot() == null && table.currentSnapshot() == null) {
      throw invalid("The table has no snapshot to tag. Write rows to it first.");
    }
    long id =
        tag.snapshot() == null ? table.currentSnapshot().snapshotId() : existing(tag.snapshot());
    Long retained =
        tag.retainMillis() == null && exists
            ? table.ref(tag.name()).maxRefAgeMs()
            : tag.retainMillis();
    return TableMetadata.buildFrom(table)
        .setRef(tag.name(), SnapshotRef.tagBuilder(id).maxRefAgeMs(retained).build())
        .build();
  }

  TableMetadata dropTag(TableEdit.DropTag tag) {
    if (!isTag(tag.name()) && !tag.ifExists()) {
      throw noTag(tag.name());
    }
    return TableMetadata.buildFrom(table).removeRef(tag.name()).build();
  }

  TableMetadata rollBack(long snapshot) {
    long id = existing(snapshot);
    if (ancestors().noneMatch(each -> each.snapshotId() == id)) {
      throw invalid(
          "Snapshot %d is no ancestor of the current one. To go to it anyway, call system.set_current_snapshot."
              .formatted(id));
    }
    return withCurrent(id);
  }

  TableMetadata rollBackToTime(long millis) {
    return withCurrent(
        ancestors()
            .filter(each -> each.timestampMillis() < millis)
            .max(Comparator.comparingLong(Snapshot::timestampMillis))
            .orElseThrow(
                () -> invalid("The current snapshot has no ancestor from before that time."))
            .snapshotId());
  }

  TableMetadata setCurrent(@Nullable Long snapshot, @Nullable String ref) {
    if (snapshot != null) {
      return withCurrent(existing(snapshot));
    }
    if (table.ref(ref) == null) {
      throw noTag(ref);
    }
    return withCurrent(table.ref(ref).snapshotId());
  }

  private TableMetadata withCurrent(long id) {
    return TableMetadata.buildFrom(table).setBranchSnapshot(id, SnapshotRef.MAIN_BRANCH).build();
  }

  /** The current snapshot first. */
  private Stream<Snapshot> ancestors() {
    List<Long> ids =
        table.currentSnapshot() == null
            ? List.of()
            : SnapshotUtil.ancestorIds(table.currentSnapshot(), table::snapshot);
    return ids.stream().map(table::snapshot);
  }

  /** Refuses the name of a branch. */
  private boolean isTag(String name) {
    SnapshotRef ref = table.ref(name);
    if (name.equals(SnapshotRef.MAIN_BRANCH) || (ref != null && ref.isBranch())) {
      throw invalid("%s is a branch, and no tag.".formatted(name));
    }
    return ref != null;
  }

  private long existing(long id) {
    if (table.snapshot(id) == null) {
      throw invalid(
          "The table has no snapshot %d. It may have expired: NAMESPACE.TABLE.snapshots lists those that are left."
              .formatted(id));
    }
    return id;
  }

  private static JobException noTag(@Nullable String name) {
    return new JobException(ErrorCode.UNKNOWN_NAME, "The table has no tag %s.".formatted(name));
  }

  private static JobException invalid(String message) {
    return new JobException(ErrorCode.INVALID_ARGUMENT, message);
  }
}
