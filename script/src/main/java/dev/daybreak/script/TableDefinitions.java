package dev.daybreak.script;

import com.google.common.collect.ImmutableMap;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.NameCase;
import dev.daybreak.plan.Type;
import dev.daybreak.plan.table.DeclaredFormat;
import dev.daybreak.plan.table.TableEdit;
import dev.daybreak.sql.bind.BuiltIns;
import dev.daybreak.sql.syntax.CatalogStatement;
import dev.daybreak.sql.syntax.CatalogStatement.Edit;
import dev.daybreak.sql.syntax.Expression;
import dev.daybreak.sql.syntax.Expression.Name;
import dev.daybreak.sql.syntax.TypeName;
import dev.daybreak.storage.iceberg.TableInfo;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Binds what CREATE TABLE and ALTER say of columns, partitions and properties, to edits. */
record TableDefinitions(Binding binding) {
  /** Spark does not store these when ALTER sets them: the first, for one, rolls the table back. */
  private static final Set<String> COMMANDS =
      Set.of("current-snapshot-id", "cherry-pick-snapshot-id", "sort-order", "identifier-fields");

  /** Takes the format of any table that it replaces. */
  List<TableEdit> definitionOf(CatalogStatement.CreateTable create, DeclaredFormat old) {
    List<TableInfo.Column> columns = new ArrayList<>();
    List<TableInfo.PartitionField> partitioning = new ArrayList<>();
    Map<String, List<TableEdit.Part>> parts = new HashMap<>();
    var formats = new TableFormats(binding);
    List<String> guessed = new ArrayList<>();
    DeclaredFormat format;
    if (create.like() instanceof Name like
        && !CatalogNames.isTemporary(like, binding)
        && CatalogNames.forReading(binding.resources()).table(binding.tableName(like)).orElse(null)
            instanceof TableInfo model) {
      columns.addAll(model.columnsAsWritten());
      guessed.addAll(model.guessed());
      format = formats.of(create, model.declared());
      partitioning.addAll(create.partitioning().isEmpty() ? model.partitioning() : List.of());
    } else if (create.like() instanceof Name like) {
      format =
          formats.withCopiedLimits(
              formats.of(create, DeclaredFormat.ICEBERG), CatalogNames.allOf(like, binding));
      guessed.addAll(binding.guessed(CatalogNames.allOf(like, binding)));
      CatalogNames.columnsOf(like, binding)
          .forEach(
              field -> columns.add(new TableInfo.Column(field.name(), field.type(), false, null)));
    } else {
      format = formats.of(create, DeclaredFormat.ICEBERG);
    }
    for (CatalogStatement.ColumnDefinition column : create.columns()) {
      if (!column.name().isSimple()) {
        throw binding.text().unsupported(column.name(), "A dot in a column's name");
      }
      columns.add(
          new TableInfo.Column(
              column.name().last(),
              typeOf(column.name(), column.type()),
              column.required(),
              column.comment(),
              defaultOf(column)));
      parts.put(column.name().last(), column.parts());
    }

    TableFormats.partitioningOf(create, format)
        .forEach(
            field ->
                partitioning.add(
                    new TableInfo.PartitionField(field.column().last(), field.transform())));
    List<TableEdit> edits = new ArrayList<>();
    List<String> partitions = partitioning.stream().map(TableInfo.PartitionField::column).toList();
    for (TableInfo.Column column :
        TableFormats.ordered(columns, TableInfo.Column::name, partitions, format)) {
      List<String> path = List.of(column.name());
      edits.add(
          new TableEdit.AddColumn(
              path,
              known(column.type(), create),
              column.required(),
              false,
              column.otherwise(),
              parts.getOrDefault(column.name(), List.of()).stream()
                  .filter(part -> !(part.required() && format.liesInFolders()))
                  .toList()));
      if (column.comment() != null) {
        edits.add(new TableEdit.CommentColumn(path, column.comment()));
      }
    }
    partitioning.forEach(
        field ->
            edits.add(
                new TableEdit.AddPartitionField(
                    field.column(), known(field.transform(), create), null)));
    if (!guessed.isEmpty()) {
      edits.add(new TableEdit.NoteGuesses(guessed));
    }
    edits.add(new TableEdit.SetProperties(propertiesOf(create, format, old)));
    return edits;
  }

  static Map<String, String> propertiesOf(
      CatalogStatement.CreateTable create, DeclaredFormat format, DeclaredFormat old) {
    return ImmutableMap.<String, String>builder()
        .putAll(allowed(create.properties()))
        .putAll(format.propertiesAfter(old))
        .buildOrThrow();
  }

  private <T> T known(@Nullable T part, CatalogStatement statement) {
    if (part == null) {
      throw binding.text().unsupported(statement, "A type or a partition transform of that table");
    }
    return part;
  }

  private Type typeOf(Name column, TypeName type) {
    return binding.text().at(column, () -> BuiltIns.dialectOf(binding.origin()).type(type));
  }

  /** Refuses a property that would undo Daybreak's own records, or that it could not honour. */
  static Map<String, String> allowed(Map<String, String> properties) {
    requireAllowed(properties.keySet());
    return properties;
  }

  private static void requireAllowed(Collection<String> keys) {
    for (String key : keys) {
      if (TableInfo.isOwn(key)
          || key.equals("version.history.num-entries")
          || key.matches("(?s)encryption\\..*|delta\\.(appendOnly|constraints\\..*)")) {
        throw new JobException(
            ErrorCode.NOT_SUPPORTED, "The property %s cannot be set or unset.".formatted(key));
      }
    }
  }

  TableEdit editOf(Edit written, Name table) {
    TableEdit edit =
        switch (written) {
          case Edit.Plain(var plain) -> plain;
          case Edit.AddColumn(var column, var ifAbsent) ->
              new TableEdit.AddColumn(
                  column.name().parts(),
                  typeOf(column.name(), column.type()),
                  column.required(),
                  ifAbsent,
                  defaultOf(column),
                  column.parts());
          case Edit.SetDefault(var column, var value) ->
              new TableEdit.SetDefault(
                  column.last(), defaultOf(column, value, typeIn(table, column)));
          case Edit.ChangeType(var column, var type) ->
              new TableEdit.ChangeType(column.parts(), typeOf(column, type));
        };
    requireAllowed(
        switch (edit) {
          case TableEdit.SetProperties(var values) -> values.keySet();
          case TableEdit.UnsetProperties(var keys) -> keys;
          default -> List.of();
        });
    if (edit instanceof TableEdit.SetProperties(var values)) {
      for (String key : values.keySet()) {
        if (COMMANDS.contains(NameCase.fold(key))) {
          throw new JobException(
              ErrorCode.NOT_SUPPORTED, "The property %s cannot be set.".formatted(key));
        }
      }
    }
    return edit;
  }

  private Type typeIn(Name table, Name column) {
    List<TableInfo.Column> columns =
        CatalogNames.forWriting(binding.resources())
            .table(binding.tableName(table))
            .orElseThrow(() -> CatalogNames.missing("table", binding.tableName(table)))
            .columns();
    return columns.stream()
        .filter(each -> NameCase.same(each.name(), column.parts().getFirst()))
        .flatMap(each -> Stream.ofNullable(each.type()))
        .findFirst()
        .orElseThrow(
            () ->
                binding
                    .text()
                    .unknown(
                        column,
                        "column",
                        column.toString(),
                        columns.stream().map(TableInfo.Column::name).toList()));
  }

  private @Nullable Literal defaultOf(CatalogStatement.ColumnDefinition column) {
    return column.otherwise() instanceof Expression value
        ? defaultOf(column.name(), value, typeOf(column.name(), column.type()))
        : null;
  }

  /** Iceberg keeps a value, and no expression. So the clock must play no part in it. */
  private Literal defaultOf(Name column, Expression value, Type type) {
    if (value instanceof Expression.Null && column.isSimple()) {
      return new Literal.Null(type);
    }
    if (!column.isSimple() || type.nested() || type.equals(Type.BINARY)) {
      throw binding
          .text()
          .unsupported(value, "A DEFAULT of a nested or binary column, or of a field,");
    }
    Binding strict = binding.in(binding.session().withSetting("spark.sql.ansi.enabled", "true"));
    TypeName name = Spelling.of(binding).nameOf(type);
    Optional<Literal> constant = strict.constant(value, name);
    return constant
        .filter(_ -> constant.equals(strict.at(Instant.EPOCH).constant(value, name)))
        .orElseThrow(() -> binding.text().unsupported(value, "A DEFAULT that is no constant"));
  }
}
