package dev.daybreak.storage.iceberg;

import dev.daybreak.plan.table.IcebergUrl;
import dev.daybreak.storage.iceberg.commit.JobTrace;
import dev.daybreak.storage.iceberg.commit.TableSweep;
import dev.daybreak.storage.iceberg.metadata.StoreIo;
import dev.daybreak.storage.iceberg.rest.CatalogEntry;
import dev.daybreak.storage.iceberg.rest.NameChange;
import dev.daybreak.storage.iceberg.rest.NewEntry;
import dev.daybreak.storage.iceberg.rest.RestDirectory;
import dev.daybreak.storage.iceberg.rest.RestDrop;
import dev.daybreak.storage.iceberg.rest.RestNames;
import dev.daybreak.storage.iceberg.rest.SchemaSpelling;
import dev.daybreak.storage.iceberg.warehouse.FolderDrop;
import dev.daybreak.storage.store.ObjectStore;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.apache.iceberg.catalog.TableIdentifier;
import org.jspecify.annotations.Nullable;

/**
 * Clears what a statement that has ended may have left half done in the catalog. It begins nothing,
 * and may be repeated at any time. A null kind stands for a table.
 *
 * @param check throws for a place that may not be written
 */
public record CatalogSweep(Catalog catalog, ObjectStore store, Consumer<String> check, String job) {
  /** Drops whatever it made and did not publish. */
  public void afterCreation(StoredSql.@Nullable Kind kind, String name, String url) {
    if (catalog.directory(name) instanceof RestDirectory(var client)) {
      new NewEntry(
              new RestNames(client.get(), kindOf(kind)),
              nameOf(kind, name),
              new JobTrace(new StoreIo(store, check), folderOf(url), job))
          .drop();
    } else if (kind == null) {
      afterCommit(url);
    }
  }

  /** Drops its claim of a spelling. */
  public void afterSchemaCreation(String name) {
    if (catalog.directory(name + ".any") instanceof RestDirectory(var client)) {
      new SchemaSpelling(client.get(), name).release(job);
    }
  }

  /** Deletes a version that has come late, after its table was dropped. */
  public void afterCommit(String url) {
    if (!IcebergUrl.isInCatalog(url)) {
      new TableSweep(store, catalog, url, job, check).dropStrays();
    }
  }

  /** Drops what has already left its name. Returns whether files are left that a job needs. */
  public boolean afterDrop(
      StoredSql.@Nullable Kind kind,
      String name,
      String url,
      String uuid,
      boolean purge,
      Supplier<TableNeeds> use) {
    if (catalog.directory(name) instanceof RestDirectory(var client)) {
      String root = folderOf(url);
      StoreIo io = purge ? StoreIo.below(root, store, check) : new StoreIo(store, check);
      var drop =
          new RestDrop(new RestNames(client.get(), kindOf(kind)), io, root, uuid, job, purge);
      new NameChange(kindOf(kind), nameOf(kind, name), null, uuid, job).finish(client.get(), drop);
      return drop.purge(new CatalogEntry(client, name), use);
    } else if (kind == null) {
      String root = folderOf(url);
      return new FolderDrop(StoreIo.below(root, store, check), root, uuid, use).sweep();
    }
    return false;
  }

  /** Gives a name to what has neither. */
  public void afterRename(StoredSql.@Nullable Kind kind, String from, String to, String uuid) {
    if (catalog.directory(from) instanceof RestDirectory(var client)) {
      new NameChange(kindOf(kind), nameOf(kind, from), nameOf(kind, to), uuid, job)
          .finish(client.get(), null);
    }
  }

  private static String folderOf(String url) {
    return StoreIo.plain(IcebergUrl.place(url));
  }

  private static RestNames.Kind kindOf(StoredSql.@Nullable Kind kind) {
    return kind == null ? RestNames.Kind.TABLE : RestNames.Kind.VIEW;
  }

  private static TableIdentifier nameOf(StoredSql.@Nullable Kind kind, String name) {
    return kind == null ? TableIdentifier.parse(name) : RestDirectory.viewOf(kind, name);
  }
}
