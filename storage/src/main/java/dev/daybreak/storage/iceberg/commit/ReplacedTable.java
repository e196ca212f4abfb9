package dev.daybreak.storage.iceberg.commit;

import static java.util.Objects.requireNonNull;

import dev.daybreak.plan.JobException;
import dev.daybreak.plan.Nodes;
import dev.daybreak.plan.table.IcebergUrl;
import dev.daybreak.plan.table.TableOutput;
import dev.daybreak.plan.table.TableWrite;
import dev.daybreak.plan.table.TargetTable;
import dev.daybreak.storage.iceberg.Catalog;
import dev.daybreak.storage.iceberg.metadata.IcebergTypes;
import dev.daybreak.storage.iceberg.metadata.StoreIo;
import dev.daybreak.storage.store.ObjectStore;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SortOrder;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.TypeUtil;
import org.apache.iceberg.types.Types;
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

  /**
   * The table to build a replacement on. The library keeps a column's id by its name, and earlier
   * partitionings stay, so they must still parse. A transform's source gets a new id unless its
   * type is the same or wider, since {@code days(ts)} takes no string. But a column that has the
   * name of a field must be that field's source, even if it was dropped in between.
   */
  public static TableMetadata baseFor(TableMetadata table, Schema wanted) {
    Schema old = table.schema();
    Set<Integer> retyped = new HashSet<>();
    Map<Integer, Types.NestedField> named = new TreeMap<>();
    for (PartitionField field :
        table.specs().stream().flatMap(spec -> spec.fields().stream()).toList()) {
      int id = field.sourceId();
      if (field.transform().isIdentity()
          && wanted.findType(field.name()) instanceof Type type
          && type.isPrimitiveType()) {
        named.put(id, Types.NestedField.optional(id, field.name(), type));
      } else if (old.findColumnName(id) instanceof String name
          && wanted.findType(name) instanceof Type type
          && !(type.isPrimitiveType()
              && TypeUtil.isPromotionAllowed(old.findType(id), type.asPrimitiveType()))) {
        retyped.add(id);
      }
    }
    retyped.removeAll(named.keySet());
    named
        .values()
        .removeIf(
            each -> old.findField(each.fieldId()) != null || old.findField(each.name()) != null);
    if (retyped.isEmpty() && named.isEmpty()) {
      return table;
    }
    Schema kept = TypeUtil.selectNot(new Schema(old.columns()), retyped);
    return TableMetadata.buildFrom(
            table.buildReplacement(
                kept,
                PartitionSpec.unpartitioned(),
                SortOrder.unsorted(),
                table.location(),
                Map.of()))
        .setCurrentSchema(
            new Schema(Nodes.concat(kept.columns(), List.copyOf(named.values()))),
            table.lastColumnId())
        .build();
  }

  /** Takes the output of a job that would create a table. See {@link #baseFor} for ids. */
  public TableOutput replacedBy(TableOutput created) {
    FilePlaces.requireUsual(table.properties(), StoreIo.folderOf(table));
    Schema wanted = NextVersion.schemaOf(created);
    Schema schema =
        TypeUtil.assignFreshIds(
            wanted,
            baseFor(table, wanted).schema(),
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
        FilePlaces.hashesNames(table),
        created.retyped(),
        created.guessed());
  }
}
