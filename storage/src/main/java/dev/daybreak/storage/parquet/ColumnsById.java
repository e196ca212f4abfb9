package dev.daybreak.storage.parquet;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.Field;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.NameCase;
import dev.daybreak.plan.Symbol;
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
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Gives a file's columns, and the fields within them, the names that its table now has for their
 * ids.
 */
final class ColumnsById {
  /** A column or a field, as the file has it. */
  private record Stored(String name, @Nullable Integer id) {}

  private final PinnedFile file;

  private ColumnsById(PinnedFile file) {
    this.file = file;
  }

  /** The footer as a scan must see it. It is unchanged if the table goes by names. */
  static Footer rename(Footer footer, ScanRequest request, PinnedFile file) {
    if (!(request.schema().fieldIds() instanceof FieldIds ids)) {
      return footer;
    }
    try {
      return new ColumnsById(file).renamed(footer, ids, request.columns());
    } catch (MalformedException e) {
      throw e.at(file.url());
    }
  }

  private Footer renamed(Footer footer, FieldIds ids, List<Symbol> columns) {
    List<Field> used =
        columns.stream().map(column -> new Field(column.name(), column.type())).toList();
    // Files are skipped by their partition's value, so scans must see that value too.
    Map<String, Literal> partition =
        file.entry() instanceof SnapshotEntry entry ? entry.partition() : Map.of();
    List<String> names =
        namesOf(
            footer.columns().stream()
                .map(column -> new Stored(column.name(), column.fieldId()))
                .toList(),
            ids,
            used,
            partition.keySet());
    List<FileColumn> renamed = new ArrayList<>();
    Map<Integer, FileField.Group> nested = new HashMap<>();
    for (int i = 0; i < names.size(); i++) {
      renamed.add(footer.columns().get(i).withName(names.get(i)));
      requireNoBareUuid(renamed.getLast(), names.get(i), used);
      if (footer.nestedAt(i) instanceof FileField.Group group) {
        nested.put(i, (FileField.Group) renamed(group, names.get(i), ids, used));
      }
    }
    Map<String, Literal> absent = new HashMap<>(ids.defaults());
    absent.putAll(partition);
    return footer.withColumns(renamed, nested, absent);
  }

  /** Takes the ids and the used fields of the level that holds this field. */
  private FileField renamed(FileField field, String name, FieldIds outer, List<Field> usedBeside) {
    if (field instanceof FileField.Leaf leaf) {
      requireNoBareUuid(leaf.column(), name, usedBeside);
    }
    List<Field> used =
        usedBeside.stream()
            .filter(each -> each.name().equals(name) && each.type().kind() == field.type().kind())
            .flatMap(each -> each.type().children().stream())
            .filter(child -> !child.type().equals(Type.UNTYPED))
            .toList();
    if (used.isEmpty()
        || !(field instanceof FileField.Group group
            && outer.within(name) instanceof FieldIds ids)) {
      return field.named(name);
    }
    List<FileField> children = group.children();
    List<String> names =
        group.type().kind() == Type.Kind.STRUCT
            ? namesOf(
                children.stream().map(child -> new Stored(child.name(), child.id())).toList(),
                ids,
                used,
                Set.of())
            : group.type().children().stream().map(Field::name).toList();
    return group
        .with(
            IntStream.range(0, names.size())
                .mapToObj(i -> renamed(children.get(i), names.get(i), ids, used))
                .toList())
        .named(name);
  }

  /** A field that is dropped, or is not to be read, gets a name that no other has. */
  private List<String> namesOf(
      List<Stored> fields, FieldIds ids, List<Field> used, Set<String> constants) {
    boolean byName = file.imported().equals(SnapshotEntry.Import.BY_NAME);
    ImportedNames imported =
        byName || fields.stream().anyMatch(field -> field.id != null)
            ? null
            : imported(fields, ids, used, constants);
    List<String> names = new ArrayList<>();
    for (Stored field : fields) {
      Integer id =
          byName
              ? ids.mapping().get(NameCase.fold(field.name))
              : imported == null ? field.id : imported.idOf(field.name);
      String name = id == null ? null : ids.columns().get(id);
      names.add(name == null || constants.contains(name) ? "\0" + names.size() : name);
    }
    return names;
  }

  private ImportedNames imported(
      List<Stored> fields, FieldIds ids, List<Field> used, Set<String> constants) {
    if (ids.mapping().isEmpty()) {
      throw new MalformedException(
          ErrorCode.NOT_SUPPORTED,
          "it has no field ids, and its table has no schema.name-mapping.default to find its columns by");
    }
    var names =
        new ImportedNames(
            fields.stream().map(Stored::name).toList(), ids, file.imported(), constants);
    ids.columns()
        .forEach(
            (id, name) -> {
              if (names.doubtAbout(id) instanceof String doubt
                  && !constants.contains(name)
                  && used.stream().anyMatch(field -> field.name().equals(name))) {
                throw new MalformedException(doubt);
              }
            });
    return names;
  }

  /** No string of an Iceberg table has a fixed width. */
  private static void requireNoBareUuid(FileColumn column, String name, List<Field> used) {
    if (column.storage() == Storage.STRING
        && column.width() != FileColumn.VARIABLE
        && used.contains(new Field(name, Type.VARCHAR))) {
      throw new MalformedException(
          ErrorCode.NOT_SUPPORTED,
          "column \"%s\" holds UUIDs without Parquet's type for them".formatted(name));
    }
  }
}
