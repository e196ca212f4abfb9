package dev.daybreak.storage.iceberg.rest;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.table.IcebergUrl;
import dev.daybreak.storage.iceberg.Catalog;
import dev.daybreak.storage.iceberg.Directory;
import dev.daybreak.storage.iceberg.metadata.SideBySide;
import dev.daybreak.storage.iceberg.metadata.StoreIo;
import dev.daybreak.storage.store.HeapBudget;
import dev.daybreak.storage.store.ObjectInfo;
import dev.daybreak.storage.store.ObjectStore;
import dev.daybreak.storage.store.StoreException;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a new table's LOCATION off another table's folder. A catalog leaves the files of what it
 * drops, so only the catalog can tell whether files are still a table's.
 */
public record ChosenFolders(Catalog catalog, ObjectStore store) {
  /** Takes a located table, which may exist. */
  public void requireOwn(String url) {
    String folder = IcebergUrl.place(url);
    if (IcebergUrl.catalogName(url) instanceof String name
        && mayBeInUse(folder)
        && !liesAt(name, folder)
        && anyLiesAt(catalog.directory(name), null, folder)) {
      throw new JobException(
          ErrorCode.OUTPUT_EXISTS,
          "Cannot create a table at %s: another table lies there. Choose an empty folder."
              .formatted(folder));
    }
  }

  /** This spares the search for a table that is dropped and made again every night. */
  private boolean mayBeInUse(String folder) {
    List<String> files =
        new StoreIo(store, _ -> {}).metadataFiles(folder).stream().map(ObjectInfo::url).toList();
    long made =
        Math.max(count(files, "\\.created"), count(files, "/00000-[^/]*\\.metadata\\.json"));
    return !files.isEmpty() && count(files, "\\.dropped") < Math.max(made, 1);
  }

  private static long count(List<String> files, String ending) {
    return files.stream().filter(file -> file.matches(".*" + ending)).count();
  }

  private boolean anyLiesAt(Directory directory, @Nullable String schema, String folder) {
    return isSeenThat(
        () ->
            (schema != null
                    && SideBySide.map(
                            directory.names(schema), last -> liesAt(schema + "." + last, folder))
                        .contains(true))
                || directory.schemas(schema).stream()
                    .filter(child -> schema == null || child.startsWith(schema + "."))
                    .anyMatch(child -> anyLiesAt(directory, child, folder)));
  }

  private boolean liesAt(String name, String folder) {
    return isSeenThat(
        () ->
            HeapBudget.OF_PROCESS
                .briefly(name, () -> catalog.directory(name).urlOf(name))
                .filter(url -> Catalog.isSameFolder(IcebergUrl.place(url), folder))
                .isPresent());
  }

  /** False for what the pool may not see, or cannot read. */
  private static boolean isSeenThat(BooleanSupplier look) {
    try {
      return look.getAsBoolean();
    } catch (StoreException | JobException e) {
      JobException failure =
          e instanceof StoreException ofStore ? ofStore.asJobException() : (JobException) e;
      if (failure.code().fault() == ErrorCode.Fault.ENVIRONMENT) {
        throw e;
      }
      return false;
    }
  }
}
