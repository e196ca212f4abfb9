package dev.daybreak.coordinator.submit;

import static java.util.Objects.requireNonNull;

import dev.daybreak.api.Grants;
import dev.daybreak.api.TableDefinition;
import dev.daybreak.coordinator.leader.Planning;
import dev.daybreak.coordinator.log.Stored;
import dev.daybreak.coordinator.log.TableDigest;
import dev.daybreak.coordinator.results.KeptSessions;
import dev.daybreak.plan.Query;
import dev.daybreak.plan.table.AsOf;
import dev.daybreak.plan.table.PinnedTable;
import dev.daybreak.plan.table.TableSpec;
import dev.daybreak.script.Resources;
import dev.daybreak.sql.SqlCompiler;
import dev.daybreak.storage.iceberg.Catalog;
import dev.daybreak.storage.iceberg.CatalogLookup;
import dev.daybreak.storage.iceberg.StoredSql;
import dev.daybreak.storage.store.ObjectStore;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What a statement reaches on a pool: what its team is granted, within its budgets.
 *
 * @param subject the same whenever any leader plans this same statement
 * @param listed gains each table that is pinned, by its name
 * @param named gains each name that is looked up where one of {@code tables} could have it
 */
record TeamResources(
    ObjectStore store,
    KeptSessions sessions,
    Planning planning,
    Places places,
    String team,
    @Nullable Grants grants,
    Map<String, TableDefinition> tables,
    String subject,
    Map<String, TableDigest> listed,
    Set<String> named,
    boolean writesFolders)
    implements Resources {
  @Override
  public Catalog catalog() {
    return planning.catalog();
  }

  @Override
  public Set<String> tableNames() {
    return tables.keySet();
  }

  @Override
  public Optional<String> tableNamed(String name) {
    named.add(name);
    return Resources.super.tableNamed(name);
  }

  @Override
  public TableSpec table(String name) {
    named.add(name);
    return requireNonNull(tables.get(name)).toSpec(SqlCompiler::declaredType);
  }

  @Override
  public Map<String, PinnedTable> pin(Map<String, TableSpec> specs) {
    named.addAll(specs.keySet());
    Map<String, TableDefinition> wanted = new TreeMap<>();
    specs.forEach(
        (name, spec) ->
            wanted.put(
                name,
                tables.get(name) instanceof TableDefinition given && given.path().equals(spec.url())
                    ? given
                    : TableDefinition.of(spec.url()).confinedTo(ownGrantsOf(AsOf.without(name)))));
    wanted.values().forEach(table -> places.check(table, grants));
    List<String> paths = wanted.values().stream().map(TableDefinition::path).toList();
    Map<String, PinnedTable> pinned =
        places.disks().reading(paths, grants, () -> planning.pin(team, wanted, grants));
    places.disks().requireMounted(wanted, pinned);
    pinned.forEach(
        (name, table) ->
            listed.put(name, TableDigest.of(name, requireNonNull(wanted.get(name)), table)));
    return pinned;
  }

  @Override
  public PinnedTable reread(String name, PinnedTable pinned, TableSpec spec) {
    return planning.pin(team, spec, pinned, requireNonNull(tables.get(name)).grantsIn(grants));
  }

  @Override
  public PinnedTable pinFiles(String name, TableSpec spec) {
    for (String path : spec.paths()) {
      places.check(TableDefinition.of(path), grants);
      if (!spec.columns().isEmpty()) {
        places.disks().requireMarkedIfMountPoint(path);
      }
    }
    // With no partition wanted, no disk is read.
    List<String> read = List.of().equals(spec.wanted()) ? List.of() : spec.paths();
    PinnedTable table =
        places.disks().reading(read, grants, () -> planning.pin(team, spec, null, grants));
    listed.put(name, TableDigest.of(name, spec, table));
    return table;
  }

  @Override
  public PinnedTable pinFilesOnce(String name, TableSpec spec, String key) {
    if (sessions.file(team, key).orElse(null) instanceof byte[] kept) {
      return granted(name, spec, Stored.decode(kept, PinnedTable.class));
    }
    PinnedTable table = pinFiles(name, spec);
    // Paths that name single files leave no list to keep, and Spark reads what those now hold.
    return table.files().size() == spec.paths().size()
            && table.files().stream().allMatch(file -> spec.paths().contains(file.url()))
        ? table
        : granted(
            name,
            spec,
            Stored.decode(sessions.keepFile(team, key, Stored.encode(table)), PinnedTable.class));
  }

  @Override
  public PinnedTable pinUploads(List<String> keys) {
    return sessions.pinUploads(team, keys);
  }

  private PinnedTable granted(String name, TableSpec spec, PinnedTable kept) {
    spec.paths().forEach(path -> places.check(TableDefinition.of(path), grants));
    if (grants != null) {
      planning.requireReadable(List.of(kept), grants);
    }
    listed.put(name, TableDigest.of(name, spec, kept));
    return kept;
  }

  private @Nullable Grants ownGrantsOf(String name) {
    return tables.get(name) instanceof TableDefinition table ? table.grants() : null;
  }

  @Override
  public Resources forWriting(String name, String url) {
    if (ownGrantsOf(name) != null) {
      listed.put("WRITE " + name, new TableDigest(name, url, "", TableDigest.Right.WRITE));
    }
    return new TeamResources(
        store,
        sessions,
        planning,
        places,
        team,
        requireNonNull(tables.get(name)).grantsIn(grants),
        tables,
        subject,
        listed,
        named,
        writesFolders);
  }

  @Override
  public void used(StoredSql.Kind kind, CatalogLookup.Stored definition) {
    named.add(definition.name());
    listed.put(kind + " " + definition.name(), TableDigest.of(kind, definition));
  }

  @Override
  public void checkRead(String url) {
    var _ = places.readable(url, grants);
  }

  @Override
  public void checkWrite(String url) {
    var _ = places.writable(url, grants);
  }

  @Override
  public FolderOutputs folderOutputs() {
    return writesFolders ? FolderOutputs.ALWAYS : FolderOutputs.NEVER;
  }

  @Override
  public boolean needsNoGrants() {
    return grants == null;
  }

  @Override
  public String writable(String url) {
    String name = places.writable(url, grants);
    places.disks().requireMounted(name);
    return name;
  }

  @Override
  public <T> T withinBudget(Collection<PinnedTable> pinned, Supplier<T> work) {
    return planning.withinBudget(
        team,
        subject,
        pinned,
        () -> {
          T result = work.get();
          if (result instanceof Query query) {
            var _ = SqlPlanning.checked(query);
          }
          return result;
        });
  }

  @Override
  public Query pinKeptFiles(Query query) {
    return planning.finish(query, grants);
  }
}
