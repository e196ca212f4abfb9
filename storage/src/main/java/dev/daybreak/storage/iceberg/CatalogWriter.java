package dev.daybreak.storage.iceberg;

import dev.daybreak.plan.table.IcebergUrl;
import dev.daybreak.plan.table.TableEdit;
import dev.daybreak.storage.store.ObjectStore;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.apache.iceberg.view.ViewMetadata;
import org.jspecify.annotations.Nullable;

/**
 * Makes one statement's changes to the catalog. Each call returns once a look has shown its change,
 * and may be made again, by any leader and at any later time, with no further effect.
 *
 * @param check throws for a place that may not be written
 */
public record CatalogWriter(
    Catalog catalog, ObjectStore store, Consumer<String> check, Attempt attempt) {
  private StoreIo below(String url) {
    return StoreIo.below(IcebergUrl.place(url), store, check);
  }

  /** Returns false if another table has the name. */
  public boolean createTable(String url, List<TableEdit> definition) {
    return new DefinitionCommit(catalog, below(url), url, attempt).create(definition);
  }

  /**
   * Makes all the edits in one commit.
   *
   * @param receipt the table's newest when the statement was bound
   * @param replaces whether they define it anew, with no rows. It keeps its history and its
   *     properties, as in Spark
   */
  public void alterTable(
      String url, String uuid, @Nullable String receipt, boolean replaces, List<TableEdit> edits) {
    StoreIo io = below(url);
    new DefinitionCommit(catalog, io, url, attempt)
        .change(
            uuid,
            receipt,
            base ->
                replaces
                    ? TableEdits.define(edits, base, base.location(), io)
                    : TableEdits.apply(edits, base, io));
  }

  public void dropTable(String name, String url, String uuid) {
    catalog.directory(name).drop(url, uuid, below(url), attempt);
  }

  public void renameTable(String from, String to, String uuid) {
    catalog.directory(from).rename(from, to, uuid, attempt);
  }

  /** The edit is given what has the name, if anything does, and may give the same back. */
  public void store(
      StoredSql.Kind kind,
      String name,
      String folder,
      @Nullable String receipt,
      UnaryOperator<Optional<StoredSql>> edit) {
    slot(kind, name)
        .change(
            name,
            attempt,
            receipt,
            view -> {
              Optional<StoredSql> old = view.map(each -> StoredSql.of(each, name));
              Optional<StoredSql> next = edit.apply(old);
              if (next.equals(old)) {
                return view;
              }
              view.ifPresent(each -> check.accept(StoreIo.plain(each.location()) + "/metadata"));
              return next.map(sql -> sql.after(view.orElse(null), folder));
            });
  }

  public void dropStored(StoredSql.Kind kind, String name, String uuid, @Nullable String receipt) {
    slot(kind, name)
        .change(name, attempt, receipt, view -> view.filter(each -> !each.uuid().equals(uuid)));
  }

  private Slot<ViewMetadata> slot(StoredSql.Kind kind, String name) {
    return catalog.directory(name).stored(kind, name, new StoreIo(store, check));
  }

  /** The edit is given the schema's properties, if it exists. */
  public void changeSchema(
      String name, @Nullable String receipt, UnaryOperator<Optional<Map<String, String>>> edit) {
    catalog
        .directory(name + ".any")
        .schema(name, new StoreIo(store, check))
        .change(name, attempt, receipt, edit);
  }
}
