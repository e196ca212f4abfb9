package dev.daybreak.storage.parquet;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.Type;
import dev.daybreak.plan.table.FieldIds;
import dev.daybreak.plan.table.PinnedFile;
import dev.daybreak.plan.table.SnapshotEntry;
import dev.daybreak.storage.parquet.page.FileColumn;
import dev.daybreak.storage.parquet.page.Storage;
import dev.daybreak.storage.source.MalformedException;
import dev.daybreak.storage.source.ScanRequest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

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
    List<FileColumn> renamed = new ArrayList<>();
    for (FileColumn column : footer.columns()) {
      Integer id = hasIds ? column.fieldId() : ids.mapping().get(column.name());
      String name = id == null ? null : ids.columns().get(id);
      if (name != null && isBareUuid(column, name, request)) {
        throw new MalformedException(
                ErrorCode.NOT_SUPPORTED,
                "column \"%s\" holds UUIDs without Parquet's type for them".formatted(name))
            .at(url);
      }
      // A dropped column must not be taken for a later one of the same name.
      renamed.add(column.withName(name == null ? "\0" + renamed.size() : name));
    }
    Footer result = footer.withColumns(renamed);
    if (!hasIds
        && request.columns().stream()
            .anyMatch(
                used -> result.positionOf(used.name()) < 0 || result.isAmbiguous(used.name()))) {
      requireOneNameForEachId(footer, ids, url);
    }
    if (!hasIds) {
      requireNoMovedName(footer, result, request, ids, file);
    }
    return result;
  }

  /** A file that lacks a renamed column, and has its old name, may be from before the rename. */
  private static void requireNoMovedName(
      Footer footer, Footer renamed, ScanRequest request, FieldIds ids, PinnedFile file) {
    Map<String, Literal> absent =
        file.entry() instanceof SnapshotEntry entry ? entry.partition() : Map.of();
    for (FileColumn column : footer.columns()) {
      for (String former : ids.renamedFrom(column.name())) {
        String latest = ids.columns().get(ids.mapping().get(column.name()));
        if (renamed.positionOf(former) < 0
            && !(absent.get(former) instanceof Literal.Null)
            && request.columns().stream()
                .anyMatch(used -> used.name().equals(former) || used.name().equals(latest))) {
          throw new MalformedException(
                  """
                  it has no field ids, and its "%s" may be the column that has been renamed "%s", \
                  though its table's schema.name-mapping.default gives that name to another. \
                  Write its rows to the table again under the right names, in place of the file"""
                      .formatted(column.name(), former))
              .at(file.url());
        }
      }
    }
  }

  /** A name that a rename gave to another column has left its first column without one. */
  private static void requireOneNameForEachId(Footer footer, FieldIds ids, String url) {
    Map<Integer, String> names = new HashMap<>();
    for (FileColumn column : footer.columns()) {
      Integer id = ids.mapping().get(column.name());
      if (id != null && names.putIfAbsent(id, column.name()) instanceof String other) {
        throw new MalformedException(
                """
                it has no field ids, and its table's schema.name-mapping.default takes "%s" and "%s" \
                for one column, as after a rename to another's old name. Correct that property"""
                    .formatted(other, column.name()))
            .at(url);
      }
    }
  }

  /** No string of an Iceberg table has a fixed width. */
  private static boolean isBareUuid(FileColumn column, String name, ScanRequest request) {
    return column.storage() == Storage.STRING
        && column.width() != FileColumn.VARIABLE
        && request.columns().stream()
            .anyMatch(used -> used.name().equals(name) && used.type().equals(Type.VARCHAR));
  }
}
