package dev.daybreak.script;

import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Joiner;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.Field;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.NameCase;
import dev.daybreak.plan.table.IcebergUrl;
import dev.daybreak.sql.syntax.CatalogStatement;
import dev.daybreak.sql.syntax.Expression.Name;
import dev.daybreak.sql.syntax.Query;
import dev.daybreak.sql.syntax.Source;
import dev.daybreak.storage.iceberg.CatalogLookup;
import dev.daybreak.storage.iceberg.StoredSql;
import dev.daybreak.storage.iceberg.TableInfo;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Answers DESCRIBE, with the columns that each dialect's own engine gives. */
final class Descriptions {
  /** What is shown of a table, a view or a query. */
  record Subject(
      List<TableInfo.Column> columns,
      List<TableInfo.PartitionField> partitioning,
      Map<String, String> properties,
      List<Map.Entry<String, String>> details) {
    static Subject of(List<Field> fields) {
      return new Subject(
          fields.stream()
              .map(field -> new TableInfo.Column(field.name(), field.type(), false, null))
              .toList(),
          List.of(),
          Map.of(),
          List.of());
    }
  }

  private static final String COMMENT = "comment";

  private final Binding binding;
  private final CatalogLookup lookup;
  private final Spelling spelling;

  Descriptions(Binding binding) {
    this.binding = binding;
    lookup = CatalogNames.forShowing(binding.resources());
    spelling = Spelling.of(binding);
  }

  Bound describe(Query query) {
    return rowsOf(Subject.of(binding.check(binding.scriptOf(query)).fields()), false).done();
  }

  Bound describe(CatalogStatement.Describe describe) {
    Name name = describe.name();
    return (switch (describe.kind()) {
          case SCHEMA -> schema(name, describe.extended());
          case FUNCTION -> function(name);
          case TABLE, VIEW ->
              describe.column() instanceof Name column
                  ? column(subject(name), column)
                  : rowsOf(subject(name), describe.extended());
        })
        .done();
  }

  Subject subject(Name name) {
    if (CatalogNames.isTemporary(name, binding)) {
      return Subject.of(CatalogNames.columnsOf(name, binding));
    }
    if (Source.Files.named(name.at(), name) instanceof Source.Files files) {
      return Subject.of(
          binding.check(binding.scriptOf(StoredDefinitions.select(List.of(), files))).fields());
    }
    String wanted = binding.tableName(name);
    if (lookup.table(wanted).orElse(null) instanceof TableInfo table) {
      Map<String, String> properties = new TreeMap<>(table.properties());
      properties.put("current-snapshot-id", Objects.toString(table.currentSnapshot(), "none"));
      properties.put("format-version", String.valueOf(table.formatVersion()));
      return new Subject(
          table.columns(),
          table.partitioning(),
          properties,
          List.of(
              Map.entry("Name", table.name()),
              Map.entry("Type", "MANAGED"),
              Map.entry("Location", table.folder()),
              Map.entry("Provider", "iceberg")));
    }
    CatalogLookup.Stored view =
        lookup
            .stored(StoredSql.Kind.VIEW, wanted)
            .orElseThrow(() -> CatalogNames.missing("table or view", wanted));
    var details =
        new ArrayList<>(List.of(Map.entry("Name", view.name()), Map.entry("Type", "VIEW")));
    if (!mayRead(view, binding)) {
      return new Subject(columnsOf(view, binding), List.of(), Map.of(), details);
    }
    details.add(Map.entry("View Text", readable(view, binding).sql().sql()));
    return new Subject(view.sql().columns(), List.of(), view.sql().properties(), details);
  }

  /** A column with no alias is named by its expression, which is part of the view's text. */
  static List<TableInfo.Column> columnsOf(CatalogLookup.Stored view, Binding binding) {
    List<TableInfo.Column> columns = view.sql().columns();
    return mayRead(view, binding)
        ? columns
        : IntStream.range(0, columns.size())
            .mapToObj(
                i ->
                    isName(columns.get(i).name(), view.sql().sql())
                        ? columns.get(i)
                        : new TableInfo.Column("_c" + i, columns.get(i).type(), false, null))
            .toList();
  }

  /** False for what may be an expression, or the value of a constant. */
  private static boolean isName(String column, String query) {
    return column.matches("(?U)[\\p{L}_]\\w*")
        && Stream.of("'", "\"", "$").noneMatch(quote -> query.contains(quote + column + quote));
  }

  private static boolean mayRead(CatalogLookup.Stored view, Binding binding) {
    try {
      binding.resources().checkRead(IcebergUrl.place(IcebergUrl.of(view.folder())) + "/metadata");
      return true;
    } catch (JobException e) {
      if (e.code() != ErrorCode.ACCESS_DENIED) {
        throw e;
      }
      return false;
    }
  }

  /** A view's text can hold data, as in VALUES, so the right to write it does not show it. */
  static CatalogLookup.Stored readable(CatalogLookup.Stored view, Binding binding) {
    return CatalogNames.forReading(binding.resources())
        .stored(StoredSql.Kind.VIEW, view.name())
        .orElseThrow(() -> CatalogNames.missing("view", view.name()));
  }

  private TextRows rowsOf(Subject subject, boolean extended) {
    if (!spelling.spark()) {
      TextRows rows = TextRows.of("column_name", "column_type", "null", "key", "default", "extra");
      subject
          .columns()
          .forEach(
              column ->
                  rows.add(
                      column.name(),
                      spelling.type(column.type()),
                      column.required() ? "NO" : "YES",
                      null,
                      null,
                      null));
      return rows;
    }
    TextRows rows = TextRows.of("col_name", "data_type", COMMENT);
    subject
        .columns()
        .forEach(column -> rows.add(column.name(), spelling.type(column.type()), column.comment()));
    if (!subject.partitioning().isEmpty()) {
      // Spark has another heading for transforms, at which PyHive does not stop reading columns.
      rows.add("# Partition Information", "", "").add("# col_name", "data_type", COMMENT);
      for (TableInfo.PartitionField field : subject.partitioning()) {
        TableInfo.Column column =
            find(subject, field.column()).orElse(new TableInfo.Column("", null, false, null));
        rows.add(
            Spelling.partition(field.transform(), field.column()),
            spelling.type(column.type()),
            column.comment());
      }
    }
    if (extended && !subject.details().isEmpty()) {
      rows.add("", "", "").add("# Detailed Table Information", "", "");
      subject.details().forEach(detail -> rows.add(detail.getKey(), detail.getValue(), ""));
      Map<String, String> properties = new TreeMap<>(subject.properties());
      if (properties.remove(COMMENT) instanceof String comment) {
        rows.add("Comment", comment, "");
      }
      rows.add(
          "Table Properties",
          "[" + Joiner.on(',').withKeyValueSeparator('=').join(properties) + "]",
          "");
    }
    return rows;
  }

  private static Optional<TableInfo.Column> find(Subject subject, String name) {
    return subject.columns().stream()
        .filter(column -> NameCase.same(column.name(), name))
        .findFirst();
  }

  private TextRows column(Subject subject, Name name) {
    TableInfo.Column column =
        find(subject, name.toString())
            .orElseThrow(
                () ->
                    binding
                        .text()
                        .unknown(
                            name,
                            "column",
                            name.toString(),
                            subject.columns().stream().map(TableInfo.Column::name).toList()));
    return TextRows.of("info_name", "info_value")
        .add("col_name", column.name())
        .add("data_type", spelling.type(column.type()))
        .add(COMMENT, requireNonNullElse(column.comment(), "NULL"));
  }

  private TextRows schema(Name name, boolean extended) {
    CatalogLookup.Schema schema = CatalogNames.schema(name, binding);
    TextRows rows = TextRows.of("info_name", "info_value").add("Namespace Name", schema.name());
    if (schema.folder() instanceof String folder) {
      CatalogNames.checkEither(binding.resources(), IcebergUrl.place(IcebergUrl.of(folder)));
      rows.add("Location", folder);
    } else if (!binding.resources().needsNoGrants()
        && lookup.contents(schema.name(), true).isEmpty()) {
      // No grant covers the schema itself, so only a right to something in it shows more.
      return rows;
    }
    Map<String, String> properties = new TreeMap<>(schema.properties());
    properties.remove("location");
    if (properties.remove(COMMENT) instanceof String comment) {
      rows.add("Comment", comment);
    }
    return extended
        ? rows.add("Properties", Joiner.on(',').withKeyValueSeparator('=').join(properties))
        : rows;
  }

  private TextRows function(Name name) {
    TextRows rows = TextRows.of("function_desc");
    if (binding.session().find(SessionState.Kind.FUNCTION, name.toString()).orElse(null)
        instanceof SessionState.Definition own) {
      return rows.add("Function: " + own.name()).add(own.source().sql());
    }
    String wanted = binding.tableName(name);
    CatalogLookup.Stored stored =
        CatalogNames.forReading(binding.resources())
            .stored(StoredSql.Kind.FUNCTION, wanted)
            .orElseThrow(() -> CatalogNames.missing("stored function", wanted));
    return rows.add("Function: " + stored.name())
        .add("CREATE FUNCTION " + stored.name() + stored.sql().sql());
  }
}
