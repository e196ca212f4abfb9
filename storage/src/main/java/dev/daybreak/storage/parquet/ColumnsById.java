package dev.daybreak.storage.parquet;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.Type;
import dev.daybreak.plan.table.FieldIds;
import dev.daybreak.plan.table.PinnedFile;
import dev.daybreak.plan.table.SnapshotEntry;
import dev.daybreak.storage.parquet.page.FileColumn;
import dev.daybreak.storage.parquet.page.Storage;
import dev.daybreak.storage.source.MalformedException;
import dev.daybreak.storage.source.ScanRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** Gives a file's columns the names that its table now has for their field ids. */
final class ColumnsById {
  private ColumnsById() {}

  /** The footer as a scan must see it. It is unchanged if the table goes by names. */
  static Footer rename(Footer footer, ScanRequest request, PinnedFile file) {
    String url = file.url();
    FieldIds ids = request.schema().fieldIds();
    if (ids == null) {
      return footer;
    }
    boolean hasIds = footer.columns().stream().anyMatch(column -> column.fieldId() != null);
    if (!hasIds && ids.mapping().isEmpty()) {
      throw new MalformedException(
              ErrorCode.NOT_SUPPORTED,
              "it has no field ids, and its table has no schema.name-mapping.default to find its columns by")
          .at(url);
    }
    SnapshotEntry entry = file.entry();
    Set<String> constants = entry == null ? Set.of() : entry.partition().keySet();
    ImportedNames imported = hasIds ? null : importedNames(footer, request, ids, file, constants);
    List<FileColumn> renamed = new ArrayList<>();
    for (FileColumn column : footer.columns()) {
      Integer id = imported == null ? column.fieldId() : imported.idOf(column.name());
      String name = id == null ? null : ids.columns().get(id);
      // Files are skipped by their partition's value, so scans must see that value too.
      name = name == null || constants.contains(name) ? null : name;
      if (name != null && isBareUuid(column, name, request)) {
        throw new MalformedException(
                ErrorCode.NOT_SUPPORTED,
                "column \"%s\" holds UUIDs without Parquet's type for them".formatted(name))
            .at(url);
      }
      // A dropped column must not be taken for a later one of the same name.
      renamed.add(column.withName(name == null ? "\0" + renamed.size() : name));
    }
    return footer.withColumns(renamed);
  }

  private static ImportedNames importedNames(
      Footer footer, ScanRequest request, FieldIds ids, PinnedFile file, Set<String> constants) {
    var names =
        new ImportedNames(
            footer.columns().stream().map(FileColumn::name).toList(),
            ids,
            file.imported(),
            constants);
    ids.columns()
        .forEach(
            (id, name) -> {
              if (names.doubtAbout(id) instanceof String doubt
                  && !constants.contains(name)
                  && request.columns().stream().anyMatch(used -> used.name().equals(name))) {
                throw new MalformedException(doubt).at(file.url());
              }
            });
    return names;
  }

  /** No string of an Iceberg table has a fixed width. */
  private static boolean isBareUuid(FileColumn column, String name, ScanRequest request) {
    return column.storage() == Storage.STRING
        && column.width() != FileColumn.VARIABLE
        && request.columns().stream()
            .anyMatch(used -> used.name().equals(name) && used.type().equals(Type.VARCHAR));
  }
}
