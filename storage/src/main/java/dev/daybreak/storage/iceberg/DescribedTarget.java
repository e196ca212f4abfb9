package dev.daybreak.storage.iceberg;

import dev.daybreak.plan.table.IcebergUrl;
import dev.daybreak.plan.table.TableWrite;
import dev.daybreak.plan.table.TargetTable;
import dev.daybreak.storage.store.ObjectStore;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A table that a statement changes, and all its properties, from one look. */
public record DescribedTarget(TargetTable table, Map<String, String> properties) {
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
              Targets.describe(found, root, TableWrite.Mode.APPEND, io), properties);
        });
  }
}
