package dev.daybreak.script;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.NameCase;
import dev.daybreak.plan.Query;
import dev.daybreak.plan.table.PinnedTable;
import dev.daybreak.plan.table.TableSpec;
import dev.daybreak.storage.iceberg.Catalog;
import dev.daybreak.storage.iceberg.CatalogLookup;
import dev.daybreak.storage.iceberg.StoredSql;
import dev.daybreak.storage.store.ObjectStore;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;

/**
 * What a statement may reach, and on whose terms. On a pool those are its team's grants and
 * budgets.
 */
public interface Resources {
  ObjectStore store();

  Catalog catalog();

  /**
   * The tables that have names outside the catalog: those that the job was given, and its team's.
   */
  Set<String> tableNames();

  /** The one of {@link #tableNames} that a name means, in any letter case. */
  default Optional<String> tableNamed(String name) {
    return tableNames().stream().filter(NameCase.sameAs(name)).sorted().findFirst();
  }

  /** Hears of each stored view and function that a statement uses. */
  default void used(StoredSql.Kind kind, CatalogLookup.Stored definition) {}

  /** These resources, with only the rights of whoever has named that table. */
  default Resources forWriting(String name, String url) {
    return this;
  }

  /** One of {@link #tableNames}. */
  TableSpec table(String name);

  /** Lists the tables, and refuses any that may not be read. */
  Map<String, PinnedTable> pin(Map<String, TableSpec> tables);

  /** The files of one of {@link #tableNames} that have been pinned, read in another way. */
  PinnedTable reread(String name, PinnedTable pinned, TableSpec spec);

  /** As {@link #pin}, for files that a statement names by their paths. */
  PinnedTable pinFiles(String name, TableSpec spec);

  /** The same, but each pin under this key gives the first one's files and columns. */
  default PinnedTable pinFilesOnce(String name, TableSpec spec, String key) {
    throw new JobException(ErrorCode.NOT_SUPPORTED, "Only a pool keeps a list of files.");
  }

  /** Parquet files that a kept session has uploaded. A key is its id, a slash and a name. */
  default PinnedTable pinUploads(List<String> keys) {
    throw new JobException(ErrorCode.NOT_SUPPORTED, "Only a pool keeps uploaded rows.");
  }

  /** Throws for a place in the store that may not be read. */
  void checkRead(String url);

  /** Throws for a place in the store that may not be written. */
  void checkWrite(String url);

  /** The one name of a table that may be written, whichever links lead there. */
  String writable(String url);

  /** When a statement writes a folder of many files, which readers do not get in one step. */
  enum FolderOutputs {
    NEVER,
    UNLESS_ONE_OBJECT_WILL_DO,
    ALWAYS
  }

  default FolderOutputs folderOutputs() {
    return FolderOutputs.UNLESS_ONE_OBJECT_WILL_DO;
  }

  /** Whether it is an operator's, who may also change what has no folder to check. */
  boolean needsNoGrants();

  /** Runs work that only computes, and whose time and memory depend on the user's SQL. */
  <T> T withinBudget(Collection<PinnedTable> tables, Supplier<T> work);

  /** Pins the files that a query's filters keep. */
  Query pinKeptFiles(Query query);
}
