package dev.daybreak.reference;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import dev.daybreak.plan.Query;
import dev.daybreak.plan.table.IcebergUrl;
import dev.daybreak.plan.table.PinnedTable;
import dev.daybreak.plan.table.TableSpec;
import dev.daybreak.script.Resources;
import dev.daybreak.storage.iceberg.Catalog;
import dev.daybreak.storage.store.ObjectStore;
import dev.daybreak.storage.store.ObjectStores;
import dev.daybreak.storage.table.KeptFiles;
import dev.daybreak.storage.table.Tables;
import java.util.Collection;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;

/** All that this process's user can reach, with no budget. */
public record LocalResources(ObjectStore store, Catalog catalog, Map<String, TableSpec> tables)
    implements Resources {
  @Override
  public Set<String> tableNames() {
    return tables.keySet();
  }

  @Override
  public TableSpec table(String name) {
    return requireNonNull(tables.get(name));
  }

  @Override
  public Map<String, PinnedTable> pin(Map<String, TableSpec> wanted) {
    return new TreeMap<>(Maps.transformValues(wanted, new Tables(store, catalog)::pin));
  }

  @Override
  public PinnedTable reread(String name, PinnedTable pinned, TableSpec spec) {
    return new Tables(store, catalog).pin(spec, pinned, _ -> true, _ -> {}, () -> {});
  }

  @Override
  public PinnedTable pinFiles(String name, TableSpec spec) {
    return new Tables(store, catalog).pin(spec);
  }

  @Override
  public void checkRead(String url) {}

  @Override
  public void checkWrite(String url) {}

  @Override
  public boolean needsNoGrants() {
    return true;
  }

  @Override
  public String writable(String url) {
    return IcebergUrl.moved(url, ObjectStores::absolute);
  }

  @Override
  public <T> T withinBudget(Collection<PinnedTable> pinned, Supplier<T> work) {
    return work.get();
  }

  @Override
  public Query pinKeptFiles(Query query) {
    return KeptFiles.pin(query, store, _ -> {});
  }
}
