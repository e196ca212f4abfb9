package dev.daybreak.storage.iceberg.commit;

import dev.daybreak.plan.table.IcebergUrl;
import dev.daybreak.plan.table.TableWrite;
import dev.daybreak.plan.table.TargetTable;
import dev.daybreak.storage.iceberg.Catalog;
import dev.daybreak.storage.store.ObjectStore;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.apache.iceberg.PartitionSpec;
import org.jspecify.annotations.Nullable;

/**
 * A table that a statement changes, and all its properties, from one look.
 *
 * @param repartitioned whether it has ever had another partitioning
 */
public record DescribedTarget(
    TargetTable table, Map<String, String> properties, boolean repartitioned, int formatVersion) {
  /** As {@link Targets#look}. */
  public static @Nullable DescribedTarget look(
      ObjectStore store, Catalog catalog, String url, Consumer<String> check) {
    String root = IcebergUrl.place(url);
    return Targets.look(
        store,
        catalog,
        url,
        check,
        (found, io) -> {
          Map<String, String> properties = found.metadata().properties();
          FilePlaces.requireUsual(properties, root);
          return new DescribedTarget(
              Targets.describe(found, root, TableWrite.Mode.APPEND, io),
              properties,
              found.metadata().specs().size() > 1,
              found.metadata().formatVersion());
        });
  }

  /** The URLs of the data files that each lie in one of today's partitions. Null if all do. */
  public static @Nullable Set<String> filesWithinPartitions(
      ObjectStore store, Catalog catalog, String url, Consumer<String> check) {
    return Targets.look(
                store,
                catalog,
                url,
                check,
                (found, io) -> {
                  var rows = ReplacedRows.all(io, found.metadata());
                  Predicate<PartitionSpec> exact =
                      spec -> WrittenPartitions.isExactFor(found.metadata().spec(), spec);
                  return rows.dataFiles(exact.negate()).isEmpty()
                      ? Optional.<Set<String>>empty()
                      : Optional.of(rows.dataFiles(exact));
                })
            instanceof Optional<Set<String>> urls
        ? urls.orElse(null)
        : null;
  }
}
