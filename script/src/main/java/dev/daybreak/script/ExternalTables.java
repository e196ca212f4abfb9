package dev.daybreak.script;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import dev.daybreak.plan.Field;
import dev.daybreak.plan.NameCase;
import dev.daybreak.plan.Nodes;
import dev.daybreak.plan.table.GuessedTypes;
import dev.daybreak.plan.table.SparkReader;
import dev.daybreak.plan.table.TableOutput;
import dev.daybreak.plan.table.TableSpec;
import dev.daybreak.plan.table.TargetTable;
import dev.daybreak.plan.table.Transform;
import dev.daybreak.sql.syntax.CatalogStatement;
import dev.daybreak.sql.syntax.Change;
import dev.daybreak.sql.syntax.Query;
import dev.daybreak.sql.syntax.RowChange;
import dev.daybreak.sql.syntax.Source;
import dev.daybreak.sql.syntax.SparkSettings;
import dev.daybreak.sql.syntax.Statement;
import dev.daybreak.sql.syntax.WriteSettings;
import dev.daybreak.storage.iceberg.CatalogLookup;
import dev.daybreak.storage.iceberg.StoredSql;
import dev.daybreak.storage.store.ObjectStores;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Collectors;

/** Binds the statements that write an external table's files, as {@link Exports} to its folder. */
record ExternalTables(Binding binding) {
  /** Its files come first, and then its name. */
  Bound create(Statement.Export export, CatalogStatement.CreateView bare) {
    var spelling = Spelling.of(binding);
    String sql =
        binding.check(binding.scriptOf(export.query())).fields().stream()
                .map(field -> spelling.name(field.name()) + " " + spelling.type(field.type()))
                .collect(Collectors.joining(", ", "(", ") "))
            + bare.sql();
    CatalogStatement.CreateView full =
        ExternalTable.parse(sql, binding.environment().language(), binding).definition();
    var table =
        new CatalogStatement.CreateView(
            bare.at(),
            bare.name(),
            bare.ifTaken(),
            false,
            full.columns(),
            bare.properties(),
            full.query(),
            sql,
            full.external());
    Bound naming = CatalogStatements.bind(table, binding);
    if (!(naming instanceof Bound.CatalogChange(CatalogIntent intent))) {
      return naming;
    }
    Map<String, String> options = optionsOf(table);
    options.put("partitionOverwriteMode", "static");
    if (table.ifTaken() != CatalogStatement.IfTaken.REPLACE) {
      options.put(Exports.IF_EXISTS, "error");
    }
    var files =
        (Bound.Export)
            exportsOf(export, table, options, requireNonNull(table.external()).partitionBy(), "")
                .bind(export.query());
    return new Bound.Export(files.url(), files.replaces(), files.query(), intent);
  }

  Bound change(RowChange statement, CatalogLookup.Stored stored) {
    ExternalTable table = ExternalTable.of(stored, binding);
    if (table.files().format().equals("delta")) {
      throw binding.text().unsupported(statement, CatalogStatement.WRITING_DELTA);
    }
    return switch (statement.changes().size() > 1 ? null : statement.changes().getFirst()) {
      case Change.Insert insert when insert.replaced() == null ->
          insert(statement, insert, table.withColumns(stored.sql(), insert.table()), stored.sql());
      case Change.Delete drop when !drop.partitions().isEmpty() && !hasFilesIn(drop, table) ->
          new Bound.SessionChange(binding.session());
      case null, default ->
          throw binding
              .text()
              .unsupported(
                  statement,
                  "For an external table, any change but one INSERT or INSERT OVERWRITE (to empty a partition, overwrite it with no rows)");
    };
  }

  /** Spark would hide them, and keep them. */
  private boolean hasFilesIn(Change.Delete drop, ExternalTable table) {
    List<String> scopes =
        drop.partitions().stream()
            .map(values -> table.meaningOf(table.scopeOf(values)) + "/")
            .toList();
    return scopes.contains("/")
        || table
            .partitions(drop.table())
            .map(folder -> table.meaningOf(folder) + "/")
            .anyMatch(folder -> scopes.stream().anyMatch(folder::startsWith));
  }

  private Bound insert(
      RowChange statement, Change.Insert insert, ExternalTable external, StoredSql stored) {
    CatalogStatement.CreateView table = external.definition();
    TableSpec spec = external.spec();

    Map<String, String> options = optionsOf(table);
    if (!insert.overwrite()) {
      options.put(Exports.APPEND, UUID.randomUUID().toString());
    }
    String zone = StoredDefinitions.zoneOf(stored);
    if (!ZoneId.of(zone)
        .normalized()
        .equals(
            binding.origin().spark() instanceof SparkSettings spark
                ? spark.zone().normalized()
                : ZoneOffset.UTC)) {
      options.putIfAbsent("timeZone", zone);
    }
    var adding =
        new Change.Insert(
            insert.table(),
            false,
            insert.partition(),
            insert.columns(),
            insert.byName(),
            null,
            insert.rows());
    var how =
        new WriteSettings(
            false,
            WriteSettings.of(binding::setting).lenient(),
            new TableFormats(binding).of(external.files()),
            GuessedTypes.NONE);
    return exportsOf(
            statement,
            table,
            options,
            spec.partitionColumns().stream().map(Field::name).toList(),
            external.scopeOf(insert.partition()))
        .bind(statement.queryOf(new Query.Changed(adding, targetOf(spec), how, false)));
  }

  private static Map<String, String> optionsOf(CatalogStatement.CreateView table) {
    Source.Files files = requireNonNull(table.external());
    Map<String, String> options = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    String codec = files.format() + (files.format().equals("orc") ? ".compress" : ".compression");
    options.putAll(Maps.filterKeys(table.properties(), NameCase.sameAs(codec)::test));
    if (files.options().containsKey(SparkReader.ANY_CASE)) {
      // As Hive's SerDe writes JSON.
      options.putAll(
          Map.of("ignoreNullFields", "false", "timestampFormat", "yyyy-MM-dd HH:mm:ss.SSSSSS"));
    }
    options.putAll(files.options());
    return options;
  }

  private Exports exportsOf(
      Statement statement,
      CatalogStatement.CreateView table,
      Map<String, String> options,
      List<String> partitions,
      String scope) {
    Source.Files files = requireNonNull(table.external());
    String path = files.paths().getFirst();
    if (files.format().equals("delta")) {
      throw binding
          .text()
          .unsupported(statement, "Writing Delta (leave LOCATION out, for an Iceberg table)");
    }
    if (table.properties().containsKey(CatalogStatement.CreateView.BUCKETS)) {
      throw binding
          .text()
          .unsupported(
              statement,
              "Writing an external table that is CLUSTERED BY (create it without that clause)");
    }
    if (!files.format().matches("parquet|orc|csv|json|text")) {
      throw binding
          .text()
          .unsupported(
              statement,
              "Writing %s files (write parquet, or an Iceberg table)".formatted(files.format()));
    }
    if (ObjectStores.WILDCARD.matcher(path).find()) {
      throw binding.text().unsupported(statement, "Writing to a table whose LOCATION is a glob");
    }
    return new Exports(
        new ExportSettings(binding, statement, files.format(), options), path, partitions, scope);
  }

  /** What the binder of an insert needs to know of a table. */
  private static TargetTable targetOf(TableSpec spec) {
    List<TargetTable.Column> columns =
        TableOutput.numbered(Nodes.concat(spec.columns(), spec.partitionColumns())).stream()
            .map(
                each ->
                    new TargetTable.Column(
                        each.id(), each.name(), each.type(), false, true, each.children(), null))
            .toList();
    return new TargetTable(
        new TargetTable.Version("", null, 0, null, null),
        columns,
        columns.stream()
            .skip(spec.columns().size())
            .map(each -> new TargetTable.PartitionField(each.id(), Transform.IDENTITY))
            .toList(),
        false);
  }
}
