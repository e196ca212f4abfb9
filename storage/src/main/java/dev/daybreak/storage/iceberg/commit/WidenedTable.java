package dev.daybreak.storage.iceberg.commit;

import static java.util.Objects.requireNonNull;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.Field;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.table.IcebergUrl;
import dev.daybreak.plan.table.PinnedTable;
import dev.daybreak.plan.table.TableEdit;
import dev.daybreak.plan.table.TableSchema;
import dev.daybreak.plan.table.TableWrite;
import dev.daybreak.plan.table.TargetTable;
import dev.daybreak.storage.iceberg.Catalog;
import dev.daybreak.storage.iceberg.TableHome;
import dev.daybreak.storage.iceberg.definition.TableEdits;
import dev.daybreak.storage.iceberg.metadata.StoreIo;
import dev.daybreak.storage.iceberg.read.SnapshotSchema;
import dev.daybreak.storage.store.ObjectStore;
import java.util.List;
import java.util.function.Consumer;
import org.apache.iceberg.TableMetadata;
import org.jspecify.annotations.Nullable;

/**
 * A table as it will be once a statement has added columns, in the commit that changes its rows.
 *
 * @param schema for scans of its files, in which those columns are null
 */
public record WidenedTable(TargetTable target, TableSchema schema) {
  /** As {@link Targets#look}. */
  public static @Nullable WidenedTable look(
      ObjectStore store, Catalog catalog, String url, List<Field> added, Consumer<String> check) {
    return Targets.look(
        store,
        catalog,
        url,
        check,
        (found, io) -> {
          TableMetadata wider = widen(found.metadata(), added, io);
          var version = new TableHome.Version(wider, found.number(), found.writable());
          return new WidenedTable(
              Targets.describe(version, IcebergUrl.place(url), TableWrite.Mode.APPEND, io),
              SnapshotSchema.of(wider, url));
        });
  }

  /** A column that another writer has added meanwhile stays as it is. */
  static TableMetadata widen(TableMetadata table, List<Field> added, StoreIo io) {
    return added.isEmpty()
        ? table
        : TableEdits.apply(
            added.stream()
                .<TableEdit>map(
                    column ->
                        new TableEdit.AddColumn(
                            List.of(column.name()), column.type(), false, true, null))
                .toList(),
            table,
            io);
  }

  /** The same files with the new columns. It fails if they were pinned with other old ones. */
  public PinnedTable over(PinnedTable files) {
    List<Field> old = files.schema().columns();
    if (!old.equals(schema.columns().stream().limit(old.size()).toList())
        || !requireNonNull(schema.fieldIds())
            .columns()
            .entrySet()
            .containsAll(requireNonNull(files.schema().fieldIds()).columns().entrySet())) {
      throw new JobException(
          ErrorCode.WRITE_CONFLICT, "Another writer has just changed the table's columns.");
    }
    return files.with(schema);
  }
}
