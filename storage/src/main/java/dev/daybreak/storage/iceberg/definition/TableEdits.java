package dev.daybreak.storage.iceberg.definition;

import static java.util.Objects.requireNonNull;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.Field;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.NameCase;
import dev.daybreak.plan.Nodes;
import dev.daybreak.plan.Type;
import dev.daybreak.plan.table.TableEdit;
import dev.daybreak.plan.table.Transform;
import dev.daybreak.storage.iceberg.commit.ReplacedTable;
import dev.daybreak.storage.iceberg.metadata.Draft;
import dev.daybreak.storage.iceberg.metadata.IcebergTypes;
import dev.daybreak.storage.iceberg.metadata.StoreIo;
import dev.daybreak.storage.iceberg.read.SnapshotSchema;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.Supplier;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.NullOrder;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.ReplaceSortOrder;
import org.apache.iceberg.Schema;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableOperations;
import org.apache.iceberg.UpdatePartitionSpec;
import org.apache.iceberg.UpdateSchema;
import org.apache.iceberg.exceptions.ValidationException;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.expressions.Term;
import org.apache.iceberg.types.TypeUtil;
import org.apache.iceberg.types.Types;
import org.jspecify.annotations.Nullable;

/** Makes a table's next definition. The library judges what Iceberg allows. */
public final class TableEdits {
  private static final int FORMAT_WITH_DEFAULTS = 3;

  private final SchemaDraft draft;
  private final boolean isNew;

  /** Each field that has been given a type, by its path. */
  private final List<Field> typed = new ArrayList<>();

  private final List<String> guessed = new ArrayList<>();

  private TableEdits(Draft draft, boolean isNew) {
    this.draft = new SchemaDraft(draft);
    this.isNew = isNew;
  }

  public static TableMetadata apply(List<TableEdit> edits, TableMetadata base, StoreIo io) {
    return new TableEdits(new Draft(io, base), false).apply(edits);
  }

  /** The table that these edits make of one with no columns, or of the one that it replaces. */
  public static TableMetadata define(
      List<TableEdit> edits, @Nullable TableMetadata replaced, String location, StoreIo io) {
    Map<String, String> properties = new HashMap<>();
    for (TableEdit edit : edits) {
      if (edit instanceof TableEdit.SetProperties(var values)) {
        properties.putAll(values);
      }
    }
    TableMetadata empty =
        TableMetadata.newTableMetadata(
            new Schema(), PartitionSpec.unpartitioned(), location, Map.of());
    var editor = new TableEdits(new Draft(io, empty), true);
    TableMetadata made =
        editor.apply(
            edits.stream().filter(edit -> !(edit instanceof TableEdit.SetProperties)).toList());
    TableMetadata table =
        judged(
            () ->
                replaced == null
                    ? TableMetadata.newTableMetadata(
                        made.schema(), made.spec(), location, properties)
                    : ReplacedTable.baseFor(replaced, made.schema())
                        .buildReplacement(
                            made.schema(),
                            made.spec(),
                            made.sortOrder(),
                            replaced.location(),
                            properties));
    return GuessedFields.defined(IntegerFields.defined(table, editor.typed), editor.guessed);
  }

  private TableMetadata apply(List<TableEdit> edits) {
    TableMetadata made =
        judged(
            () -> {
              edits.forEach(this::apply);
              return draft.current();
            });
    var _ = SnapshotSchema.of(made, "The table");
    if (made.schema().columns().isEmpty()) {
      throw invalid("A table needs at least one column.");
    }
    return IntegerFields.altered(made, typed);
  }

  private static <T> T judged(Supplier<T> work) {
    try {
      return work.get();
    } catch (IllegalArgumentException | ValidationException | UnsupportedOperationException e) {
      throw invalid(e.getMessage() + ".");
    }
  }

  private void apply(TableEdit edit) {
    switch (edit) {
      case TableEdit.AddColumn add -> addColumn(add);
      case TableEdit.NoteGuesses(var columns) -> guessed.addAll(columns);
      case TableEdit.DropColumn(var path, var ifExists) -> {
        Schema schema = draft.schemaFor(path);
        if (!ifExists || find(path, schema) != null) {
          draft.update().deleteColumn(nameOf(path, schema));
        }
      }
      case TableEdit.RenameColumn(var path, var name) -> {
        BaseTable table = draft.table();
        table.updateSchema().renameColumn(nameOf(path, table.schema()), name).commit();
      }
      case TableEdit.ChangeType(var path, var type) -> {
        Schema schema = draft.schemaFor(path);
        String column = nameOf(path, schema);
        typed.add(new Field(column, type));
        var wanted = typeOf(type, new AtomicInteger());
        if (wanted.isPrimitiveType()) {
          draft.update().updateColumn(column, wanted.asPrimitiveType());
        } else if (!type.equals(IcebergTypes.sqlType(schema.findField(column)))) {
          throw invalid("Change the fields of %s one at a time.".formatted(column));
        }
      }
      case TableEdit.SetDefault(var name, var value) -> {
        Schema schema = draft.schemaFor(List.of(name));
        String column = nameOf(List.of(name), schema);
        if (!value.type().equals(IcebergTypes.sqlType(schema.findField(column)))) {
          throw invalid("Change the type of %s and its default one at a time.".formatted(column));
        }
        draft.update().updateColumnDefault(column, defaultOf(value));
      }
      case TableEdit.AllowNulls(var path) -> {
        String column = nameOf(path, draft.schemaFor(path));
        draft.update().makeColumnOptional(column);
      }
      case TableEdit.CommentColumn(var path, var comment) -> {
        String column = newOrOld(path);
        draft.update().updateColumnDoc(column, comment);
      }
      case TableEdit.MoveColumn move -> moveColumn(move);
      case TableEdit.AddPartitionField(var column, var transform, var name) -> {
        BaseTable table = draft.table();
        table
            .updateSpec()
            .addField(name, termOf(nameOf(List.of(column), table.schema()), transform))
            .commit();
      }
      case TableEdit.DropPartitionField(var column, var transform) -> {
        BaseTable table = draft.table();
        UpdatePartitionSpec spec = table.updateSpec();
        (find(List.of(column), table.schema()) == null
                ? spec.removeField(column)
                : spec.removeField(termOf(nameOf(List.of(column), table.schema()), transform)))
            .commit();
      }
      case TableEdit.SetProperties(var values) -> {
        var update = draft.table().updateProperties();
        values.forEach(update::set);
        update.commit();
      }
      case TableEdit.UnsetProperties(var keys) -> {
        var update = draft.table().updateProperties();
        keys.forEach(update::remove);
        update.commit();
      }
      case TableEdit.SetTag tag -> editRefs(refs -> refs.setTag(tag));
      case TableEdit.DropTag tag -> editRefs(refs -> refs.dropTag(tag));
      case TableEdit.RollBack(var snapshot) -> editRefs(refs -> refs.rollBack(snapshot));
      case TableEdit.RollBackToTime(var millis) -> editRefs(refs -> refs.rollBackToTime(millis));
      case TableEdit.SetCurrent(var snapshot, var ref) ->
          editRefs(refs -> refs.setCurrent(snapshot, ref));
      case TableEdit.OrderWrites(var keys) -> {
        ReplaceSortOrder order = draft.table().replaceSortOrder().caseSensitive(false);
        for (TableEdit.Key key : keys) {
          NullOrder nulls = key.nullsFirst() ? NullOrder.NULLS_FIRST : NullOrder.NULLS_LAST;
          var _ =
              key.descending() ? order.desc(key.column(), nulls) : order.asc(key.column(), nulls);
        }
        order.commit();
      }
    }
  }

  private void editRefs(Function<RefEdits, TableMetadata> edit) {
    TableOperations table = draft.table().operations();
    table.commit(table.current(), edit.apply(new RefEdits(table.current())));
  }

  private String newOrOld(List<String> path) {
    return draft.addedName(path) instanceof String added
        ? added
        : nameOf(path, draft.schemaFor(path));
  }

  private void moveColumn(TableEdit.MoveColumn move) {
    String column = newOrOld(move.path());
    if (move.after() instanceof String after) {
      String other = newOrOld(Nodes.concat(parentOf(move.path()), List.of(after)));
      draft.update().moveAfter(column, other);
      // The look at the other may have begun a new update.
      draft.noteEdited(move.path());
    } else {
      draft.update().moveFirst(column);
    }
  }

  private void addColumn(TableEdit.AddColumn add) {
    List<String> path = add.path();
    Schema schema = draft.schemaFor(path);
    if (find(path, schema) != null) {
      if (add.ifAbsent()) {
        return;
      }
      throw invalid("There already is a column \"%s\".".formatted(String.join(".", path)));
    }
    var otherwise = defaultOf(add.otherwise());
    if (otherwise != null && !isNew && draft.formatVersion() < FORMAT_WITH_DEFAULTS) {
      throw invalid(
          "Only a table with 'format-version' = '3' can give a default to the rows that it has. Set that property, or add the column and then SET DEFAULT for new rows.");
    }
    if (add.required() && !isNew && otherwise == null) {
      throw invalid("A new column is null in the rows that the table has. Leave NOT NULL out.");
    }
    String parent = path.size() == 1 ? null : nameOf(parentOf(path), schema);
    var type = withParts(typeOf(add.type(), new AtomicInteger()), List.of(), add.parts());
    typed.add(
        new Field(parent == null ? path.getLast() : parent + "." + path.getLast(), add.type()));
    UpdateSchema update = draft.update();
    var ofOldRows = isNew ? null : otherwise;
    if (add.required()) {
      update
          .allowIncompatibleChanges()
          .addRequiredColumn(parent, path.getLast(), type, null, ofOldRows);
    } else {
      update.addColumn(parent, path.getLast(), type, null, ofOldRows);
    }
    if (parent == null) {
      draft.noteAdded(path.getLast());
    }
    if (isNew && otherwise != null) {
      update.updateColumnDefault(path.getLast(), otherwise);
    }
  }

  private static org.apache.iceberg.types.Type withParts(
      org.apache.iceberg.types.Type type, List<String> path, List<TableEdit.Part> parts) {
    if (!type.isNestedType() || parts.isEmpty()) {
      return type;
    }
    List<Types.NestedField> fields = new ArrayList<>();
    for (Types.NestedField field : type.asNestedType().fields()) {
      List<String> own = Nodes.concat(path, List.of(field.name()));
      var next = Types.NestedField.from(field).ofType(withParts(field.type(), own, parts));
      parts.stream()
          .filter(part -> part.path().equals(own))
          .forEach(part -> next.isOptional(!part.required()).withDoc(part.comment()));
      fields.add(next.build());
    }
    Types.NestedField first = fields.getFirst();
    Types.NestedField last = fields.getLast();
    return switch (type.typeId()) {
      case LIST -> Types.ListType.ofOptional(first.fieldId(), first.type());
      case MAP ->
          Types.MapType.ofOptional(first.fieldId(), last.fieldId(), first.type(), last.type());
      default -> Types.StructType.of(fields);
    };
  }

  private static org.apache.iceberg.expressions.@Nullable Literal<?> defaultOf(
      @Nullable Literal value) {
    return switch (value) {
      case null -> null;
      case Literal.Null _ -> null;
      case Literal.Real real -> Expressions.lit(real.value());
      default -> Expressions.lit(requireNonNull(IcebergTypes.value(value)));
    };
  }

  private static List<String> parentOf(List<String> path) {
    return path.subList(0, path.size() - 1);
  }

  private static Types.@Nullable NestedField find(List<String> path, Schema schema) {
    Types.NestedField found = schema.caseInsensitiveFindField(String.join(".", path));
    if (found == null) {
      return null;
    }
    // The library's index joins names with dots, so `a.b` would also find the field b of a.
    Map<Integer, Integer> parents = TypeUtil.indexParents(schema.asStruct());
    int left = path.size();
    for (Integer id = found.fieldId(); id != null && left > 0; id = parents.get(id)) {
      if (NameCase.same(schema.findField(id).name(), path.get(left - 1))) {
        left--;
      }
    }
    return left == 0 ? found : null;
  }

  /** As the table spells it. */
  private static String nameOf(List<String> path, Schema schema) {
    if (find(path, schema) instanceof Types.NestedField column) {
      return schema.findColumnName(column.fieldId());
    }
    throw new JobException(
        ErrorCode.UNKNOWN_NAME,
        "The table has no column \"%s\".".formatted(String.join(".", path)));
  }

  private static Term termOf(String column, Transform transform) {
    return switch (transform.kind()) {
      case IDENTITY -> Expressions.ref(column);
      case YEAR -> Expressions.year(column);
      case MONTH -> Expressions.month(column);
      case DAY -> Expressions.day(column);
      case HOUR -> Expressions.hour(column);
      case BUCKET -> Expressions.bucket(column, transform.width());
      case TRUNCATE -> Expressions.truncate(column, transform.width());
      case VOID -> throw invalid("A table cannot be partitioned by void.");
    };
  }

  /** The type in which a table keeps such values. Its parts get the next ids. */
  public static org.apache.iceberg.types.Type typeOf(Type type, AtomicInteger ids) {
    List<Types.NestedField> parts =
        type.children().stream()
            .map(
                part ->
                    Types.NestedField.optional(
                        ids.incrementAndGet(), part.name(), typeOf(part.type(), ids)))
            .toList();
    return switch (type.kind()) {
      case TINYINT, SMALLINT -> Types.IntegerType.get();
      case HUGEINT -> Types.DecimalType.of(Type.MAX_PRECISION, 0);
      default -> {
        if (type.kind() == Type.Kind.INTERVAL || type.nanos()) {
          throw new JobException(
              ErrorCode.NOT_SUPPORTED, "No table or view can hold the type %s.".formatted(type));
        }
        yield IcebergTypes.icebergType(type, parts);
      }
    };
  }

  private static JobException invalid(String message) {
    return new JobException(ErrorCode.INVALID_ARGUMENT, message);
  }
}
