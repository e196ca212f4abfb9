package dev.daybreak.storage.iceberg;

import static java.util.Objects.requireNonNull;

import dev.daybreak.plan.JobException;
import dev.daybreak.plan.table.IcebergUrl;
import dev.daybreak.plan.table.TableOutput;
import dev.daybreak.plan.table.TableWrite;
import dev.daybreak.plan.table.TargetTable;
import dev.daybreak.storage.store.ObjectStore;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.apache.iceberg.Schema;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.types.TypeUtil;
import org.jspecify.annotations.Nullable;

/** A table that CREATE OR REPLACE gives other columns, partitions and rows, in one commit. */
public final class ReplacedTable {
  private final TableMetadata table;

  private ReplacedTable(TableMetadata table) {
    this.table = table;
  }

  /** As {@link Targets#look}. */
  public static @Nullable ReplacedTable look(
      ObjectStore store, Catalog catalog, String url, Consumer<String> check) {
    return Targets.look(
        store,
        catalog,
        url,
        check,
        (found, _) -> {
          if (Targets.obstacle(found, IcebergUrl.place(url)) instanceof JobException obstacle) {
            throw obstacle;
          }

          return new ReplacedTable(found.metadata());
        });
  }

  /** Takes the output of a job that would create a table. Names that stay keep their ids. */
  public TableOutput replacedBy(TableOutput created) {
    FilePlaces.requireUsual(table.properties(), StoreIo.folderOf(table));
    Schema schema =
        TypeUtil.assignFreshIds(
            NextVersion.schemaOf(created),
            table.schema(),
            new AtomicInteger(table.lastColumnId())::incrementAndGet);
    List<TableOutput.Column> columns =
        schema.columns().stream()
            .map(column -> requireNonNull(IcebergTypes.written(column)))
            .toList();
    List<Integer> before = created.columns().stream().map(TableOutput.Column::id).toList();
    return new TableOutput(
        TableWrite.Mode.OVERWRITE,
        Targets.versionOf(table),
        columns,
        created.partition(),
        created.keys(),
        created.derived().stream()
            .map(
                field ->
                    new TargetTable.PartitionField(
                        columns.get(before.indexOf(field.source())).id(), field.transform()))
            .toList(),
        created.edit(),
        List.of(),
        FilePlaces.hashesNames(table));
  }
}
