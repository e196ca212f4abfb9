package dev.daybreak.script;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.google.common.collect.Streams;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.Field;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.NameCase;
import dev.daybreak.plan.Type;
import dev.daybreak.plan.table.DeclaredFormat;
import dev.daybreak.plan.table.DeleteFormat;
import dev.daybreak.plan.table.GuessedTypes;
import dev.daybreak.plan.table.IcebergUrl;
import dev.daybreak.plan.table.PinnedFile;
import dev.daybreak.plan.table.PinnedTable;
import dev.daybreak.plan.table.RowEdit;
import dev.daybreak.plan.table.TableOutput;
import dev.daybreak.plan.table.TableRead;
import dev.daybreak.plan.table.TableWrite;
import dev.daybreak.plan.table.TargetTable;
import dev.daybreak.plan.table.Transform;
import dev.daybreak.planner.TableCreation;
import dev.daybreak.planner.TableStatement;
import dev.daybreak.sql.bind.DeclaredValues;
import dev.daybreak.sql.syntax.CatalogStatement;
import dev.daybreak.sql.syntax.Change;
import dev.daybreak.sql.syntax.Expression.Name;
import dev.daybreak.sql.syntax.Language;
import dev.daybreak.sql.syntax.Query;
import dev.daybreak.sql.syntax.RowChange;
import dev.daybreak.sql.syntax.Script;
import dev.daybreak.sql.syntax.WriteSettings;
import dev.daybreak.storage.iceberg.Catalog;
import dev.daybreak.storage.iceberg.CatalogLookup;
import dev.daybreak.storage.iceberg.TableInfo;
import dev.daybreak.storage.iceberg.commit.DescribedTarget;
import dev.daybreak.storage.iceberg.commit.FilePlaces;
import dev.daybreak.storage.iceberg.commit.ReplacedTable;
import dev.daybreak.storage.iceberg.commit.WidenedTable;
import dev.daybreak.storage.table.EditedFiles;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Binds the statements that write rows. Each target is looked at before any input is pinned, so its
 * commit notices every change that the statement has not read.
 */
record RowChanges(Binding binding) {
  /** Files of fewer rows on average are rewritten about as fast as they are marked. */
  private static final long ROWS_WORTH_MARKING = 1 << 15;

  /**
   * A table that exists.
   *
   * @param name by which it is pinned
   * @param url by which it is written
   */
  private record Target(
      String name,
      String url,
      TargetTable table,
      Map<String, String> properties,
      boolean repartitioned,
      int formatVersion) {}

  Bound bind(RowChange statement) {
    List<Target> targets;
    try {
      targets = lookAtAll(statement.changes());
    } catch (JobException e) {
      // Only a name that is no table's costs a look for an external one.
      CatalogLookup.Stored external =
          e.code() == ErrorCode.OUTPUT_EXISTS ? externalAmong(statement.changes()) : null;
      if (external == null) {
        throw e;
      }
      return new ExternalTables(binding).change(statement, external);
    }
    return writes(
        statement, targets, targets.size() == 1 ? null : Inserts.of(queriesOf(statement), binding));
  }

  private CatalogLookup.@Nullable Stored externalAmong(List<Change> changes) {
    CatalogLookup lookup = CatalogNames.forReading(binding.resources());
    return changes.stream()
        .filter(change -> !CatalogNames.isTemporary(change.table(), binding))
        .flatMap(
            change ->
                StoredDefinitions.external(binding.tableName(change.table()), lookup).stream())
        .findFirst()
        .orElse(null);
  }

  /** The inserts that are left, for their targets as those are now. */
  Bound bindRest(RowChange statement, Inserts begun) {
    List<Change> all = statement.changes();
    List<Target> targets = lookAtAll(all.subList(begun.done(), all.size()));
    return writes(statement, targets, begun.recorded(queriesOf(statement), binding));
  }

  private List<Script> queriesOf(RowChange inserts) {
    binding.readsWholeTables = true;
    return inserts.changes().stream()
        .map(change -> binding.scriptOf(inserts.queryOf(((Change.Insert) change).rows())))
        .toList();
  }

  private Bound writes(RowChange statement, List<Target> targets, @Nullable Inserts inserts) {
    return new Bound.Writes(
        Streams.zip(
                statement.changes().stream().skip(inserts == null ? 0 : inserts.done()),
                targets.stream(),
                (change, target) -> write(statement, change, target, inserts))
            .toList(),
        inserts);
  }

  private List<Target> lookAtAll(List<Change> changes) {
    return changes.stream()
        .map(change -> binding.text().at(change.table(), () -> look(change.table())))
        .toList();
  }

  private Target look(Name name) {
    Resources resources = binding.resources();
    if (binding.session().find(SessionState.Kind.VIEW, name.toString()).isPresent()) {
      throw new JobException(
          ErrorCode.NOT_SUPPORTED, "This is a view. Change the table that it reads.");
    }
    String given = resources.tableNamed(name.toString()).orElse(null);
    String url = given == null ? binding.locate(name) : locate(resources.table(given).url());
    Resources rights = given == null ? resources : resources.forWriting(given, url);
    var _ = Catalog.checkFolder(url, "write", () -> rights.writable(url));
    DescribedTarget found =
        DescribedTarget.look(resources.store(), resources.catalog(), url, rights::checkWrite);

    if (found == null) {
      throw new JobException(
          ErrorCode.TABLE_NOT_FOUND,
          "There is no table %s. Correct the name, or create the table first."
              .formatted(given == null ? binding.tableName(name) : "at " + url));
    }
    return new Target(
        given == null ? binding.tableName(name) : given,
        url,
        found.table(),
        found.properties(),
        found.repartitioned(),
        found.formatVersion());
  }

  private String locate(String given) {
    if (!IcebergUrl.is(given)) {
      throw new JobException(
          ErrorCode.NOT_SUPPORTED,
          "Only an Iceberg table can be changed, and this is plain files. Copy them with CREATE TABLE AS.");
    }
    return binding.locate(given, null);
  }

  private Bound.Write write(
      RowChange statement, Change change, Target target, @Nullable Inserts inserts) {
    List<Field> assigned =
        change instanceof Change.Merge merge && merge.evolves()
            ? columnsAssignedBy(statement, merge, target.table)
            : List.of();
    List<Field> added = assigned.stream().filter(field -> evolves(target, field)).toList();
    Resources resources = binding.resources();
    WidenedTable wider =
        added.isEmpty()
            ? null
            : WidenedTable.look(
                resources.store(), resources.catalog(), target.url, added, resources::checkWrite);
    TargetTable table = wider == null ? target.table : wider.target();
    requireUnrounded(assigned, table, change.table());
    var changed =
        new Query.Changed(matched(change, target), table, settingsFor(change, target), false);
    PinnedTable older =
        changed.mode() == TableWrite.Mode.OVERWRITE_PARTITIONS ? olderFiles(target) : null;
    changed = older == null ? changed : changed.withOlderFiles();
    Script script = binding.scriptOf(statement.queryOf(changed));
    Map<String, PinnedTable> edited = Map.of();
    if (changed.readsRows()) {
      PinnedTable rows = older == null ? rowsOf(target) : older;
      target.table.requireSameColumns(rows);
      edited = Map.of(RowEdit.ROWS, EditedFiles.numbered(wider == null ? rows : wider.over(rows)));
    }
    Map<String, PinnedTable> tables = binding.pin(script, edited);
    String folder = IcebergUrl.place(target.url) + "/";
    if (inserts != null && inserts.done() > 0) {
      tables.replaceAll((name, now) -> inserts.asRead(name, now, resources));
    }
    Set<String> own =
        Set.copyOf(
            Maps.filterEntries(
                    tables,
                    each ->
                        NameCase.same(each.getKey(), target.name)
                            || isTarget(each.getValue(), table, folder))
                .keySet());
    tables.putAll(edited);
    if (!changed.readsRows()
        && tables.get(target.name) instanceof PinnedTable input
        && input.read() instanceof TableRead read
        && read.uuid().equals(table.version().uuid())) {
      target.table.requireSameColumns(input);
    }
    var query =
        binding.plan(
            script,
            tables,
            new TableStatement(
                    table,
                    changed.mode(),
                    own,
                    added,
                    deletesOf(change, target, tables.get(RowEdit.ROWS)))
                ::queryOf);
    if (inserts == null) {
      return new Bound.Write(target.url, query);
    }
    TableOutput output = requireNonNull(query.output());
    return new Bound.Write(
        target.url,
        new dev.daybreak.plan.Query(
            query.select(),
            query.tables(),
            query.format(),
            output.with(requireNonNull(output.edit()).partOf(inserts.id()))));
  }

  /** Null if the files that lose rows must be rewritten, as they are by an overwrite. */
  private static @Nullable DeleteFormat deletesOf(
      Change change, Target target, @Nullable PinnedTable rows) {
    String mode =
        switch (change) {
          case Change.Insert _ -> null;
          case Change.Delete _ -> DeleteFormat.DELETE_MODE;
          case Change.Update _ -> DeleteFormat.UPDATE_MODE;
          case Change.Merge _ -> DeleteFormat.MERGE_MODE;
        };
    if (mode == null || rows == null) {
      return null;
    }
    boolean marks =
        target.properties.containsKey(mode)
            ? DeleteFormat.isAskedBy(mode, target.properties)
            : target.properties.containsKey(DeleteFormat.BY_DEFAULT)
                && rows.rows() >= ROWS_WORTH_MARKING * rows.files().size();
    return marks ? DeleteFormat.ofVersion(target.formatVersion) : null;
  }

  private PinnedTable rowsOf(Target target) {
    return requireNonNull(binding.pin(Set.of(target.name)).get(target.name));
  }

  /**
   * The files that may have rows of several of today's partitions. Null if there are none, or if
   * they cannot be rewritten. The commit then refuses only a statement that needs that.
   */
  private @Nullable PinnedTable olderFiles(Target target) {
    Resources resources = binding.resources();
    if (!target.repartitioned
        || target.table.columns().stream().anyMatch(column -> column.type() == null)) {
      return null;
    }
    try {
      Set<String> exact =
          DescribedTarget.filesWithinPartitions(
              resources.store(), resources.catalog(), target.url, resources::checkWrite);
      if (exact == null) {
        return null;
      }
      PinnedTable rows = rowsOf(target);
      return EditedFiles.only(
          rows,
          Sets.difference(Set.copyOf(rows.files().stream().map(PinnedFile::url).toList()), exact));
    } catch (JobException e) {
      if (e.code() != ErrorCode.NOT_SUPPORTED && e.code() != ErrorCode.ACCESS_DENIED) {
        throw e;
      }
      return null;
    }
  }

  /**
   * As in Spark, the source's columns that a star assigns, or that are assigned to their own names.
   */
  private List<Field> columnsAssignedBy(
      RowChange statement, Change.Merge merge, TargetTable table) {
    List<Change.Rule> writing = merge.rules().stream().filter(rule -> !rule.deletes()).toList();
    boolean all = writing.stream().anyMatch(rule -> rule.assignments().isEmpty());
    List<String> copied =
        writing.stream()
            .flatMap(rule -> rule.assignments().stream())
            .flatMap(
                each ->
                    each.column() instanceof Name column
                            && each.value() instanceof Name value
                            && NameCase.same(column.last(), value.last())
                            && (column.isSimple()
                                || lacks(table, column.parts().get(column.parts().size() - 2)))
                        ? Stream.of(column.last())
                        : Stream.empty())
            .toList();
    return binding
        .check(
            binding.scriptOf(
                statement.queryOf(StoredDefinitions.select(List.of(), merge.source()))))
        .fields()
        .stream()
        .filter(field -> all || copied.stream().anyMatch(NameCase.sameAs(field.name())))
        .toList();
  }

  private void requireUnrounded(List<Field> assigned, TargetTable table, Name name) {
    for (Field field : assigned) {
      for (TargetTable.Column column : table.columns()) {
        if (NameCase.same(column.name(), field.name())
            && column.type() instanceof Type type
            && DeclaredValues.rounds(field.type(), type)) {
          throw binding
              .text()
              .unsupported(
                  name,
                  "The evolution of column \"%s\" from %s to %s (cast the source's, or make the table again)"
                      .formatted(column.name(), type, field.type()));
        }
      }
    }
  }

  /** The values of partitions are pinned and stored in their columns' types, so those stay. */
  private static boolean evolves(Target target, Field assigned) {
    return target.table.columns().stream()
        .filter(column -> NameCase.same(column.name(), assigned.name()))
        .allMatch(
            column ->
                column.type() instanceof Type type
                    && (type.nested()
                        || (!target.repartitioned
                            && target.table.partition().stream()
                                .noneMatch(field -> field.source() == column.id())))
                    && !WidenedTable.editsFor(List.of(column.name()), type, assigned.type())
                        .isEmpty());
  }

  private static boolean lacks(TargetTable table, String column) {
    return table.columns().stream()
        .map(TargetTable.Column::name)
        .noneMatch(NameCase.sameAs(column));
  }

  /** DuckDB's dialect has no setting for a dynamic overwrite, but a column with no value. */
  private WriteSettings settingsFor(Change change, Target target) {
    var format = DeclaredFormat.of(target.properties);
    var guessed = GuessedTypes.of(target.properties);
    List<Change.PartitionValue> partition =
        change instanceof Change.Insert insert ? insert.partition() : List.of();
    long given = partition.stream().filter(each -> each.value() != null).count();
    // A folder that is named in full is emptied, even if it gets no rows.
    boolean named = format.liesInFolders() && given == target.table.partition().size();
    boolean declared = format.overwriteMode().equals("dynamic");
    if (binding.environment().language() != Language.SPARK) {
      return new WriteSettings(
          given < partition.size() || (declared && !named), false, format, guessed);
    }
    WriteSettings session = WriteSettings.of(binding::setting);
    boolean dynamic = format.overwriteMode().isEmpty() ? session.dynamic() : declared;
    return new WriteSettings(dynamic && !named, session.lenient(), format, guessed);
  }

  /** Spark matches an INSERT's columns by name if the table has this property. */
  private Change matched(Change change, Target target) {
    return change instanceof Change.Insert insert
            && insert.columns().isEmpty()
            && !(insert.rows() instanceof Query.Values)
            && binding.environment().language() == Language.SPARK
            && Boolean.parseBoolean(target.properties.get("write.spark.accept-any-schema"))
        ? new Change.Insert(
            insert.table(),
            insert.overwrite(),
            insert.partition(),
            List.of(),
            true,
            insert.replaced(),
            insert.rows())
        : change;
  }

  /** A table may have several names. */
  private static boolean isTarget(PinnedTable table, TargetTable target, String folder) {
    return (table.read() instanceof TableRead read && read.uuid().equals(target.version().uuid()))
        || table.files().stream().anyMatch(file -> file.url().startsWith(folder));
  }

  Bound bind(CatalogStatement.CreateTable create, Query query) {
    if (!create.columns().isEmpty() || create.like() != null) {
      throw binding
          .text()
          .error(
              ErrorCode.SYNTAX_ERROR,
              create,
              "The query gives this table its columns. List none, and no types in PARTITIONED BY.");
    }

    Resources resources = binding.resources();
    String url =
        binding
            .text()
            .at(
                create.name(),
                () ->
                    binding.locate(
                        IcebergUrl.inCatalog(binding.tableName(create.name())), create.location()));
    ReplacedTable existing =
        ReplacedTable.look(resources.store(), resources.catalog(), url, resources::checkWrite);
    if (existing == null && create.mustExist()) {
      throw CatalogNames.missing("table", binding.tableName(create.name()));
    }
    if (existing != null && create.ifTaken() == CatalogStatement.IfTaken.APPEND) {
      return appending(create, query);
    }
    if (existing != null && create.ifTaken() == CatalogStatement.IfTaken.KEEP) {
      return new Bound.SessionChange(binding.session());
    }
    if (existing != null && create.ifTaken() == CatalogStatement.IfTaken.FAIL) {
      throw binding
          .text()
          .error(
              ErrorCode.OUTPUT_EXISTS,
              create.name(),
              "The table %s already exists. Write CREATE OR REPLACE, or IF NOT EXISTS."
                  .formatted(binding.tableName(create.name())));
    }
    FilePlaces.requireUsual(create.properties(), IcebergUrl.place(url));
    DeclaredFormat format = new TableFormats(binding).of(create, DeclaredFormat.ICEBERG);
    DeclaredFormat old =
        existing == null
            ? DeclaredFormat.ICEBERG
            : CatalogNames.forWriting(resources)
                .table(binding.tableName(create.name()))
                .map(TableInfo::declared)
                .orElse(DeclaredFormat.ICEBERG);
    List<String> partitions =
        TableFormats.partitioningOf(create, format).stream().map(RowChanges::spelled).toList();
    Script script = binding.scriptOf(query);
    DeclaredFormat limited = new TableFormats(binding).withCopiedLimits(format, script);
    return Bound.Writes.of(
        url,
        binding.plan(
            script,
            binding.pin(script),
            (rows, tables) ->
                new TableCreation(
                        partitions,
                        TableDefinitions.propertiesOf(
                            create, TableFormats.withTypes(limited, rows.fields()), old),
                        existing)
                    .queryOf(TableFormats.stored(rows, partitions, format), tables)));
  }

  /** As in Spark, only an append in Iceberg's own format may leave columns out. */
  private Bound appending(CatalogStatement.CreateTable create, Query query) {
    var insert = new Change.Insert(create.name(), false, List.of(), List.of(), true, null, query);
    var statement = new RowChange(create.at(), false, List.of(), List.of(insert));
    List<Target> targets = lookAtAll(statement.changes());
    if (create.format().name() instanceof String format && !format.matches("(?i)iceberg|delta")) {
      int wanted = targets.getFirst().table.columns().size();
      int given = binding.check(binding.scriptOf(query)).fields().size();
      if (given != wanted) {
        throw new JobException(
            ErrorCode.TYPE_MISMATCH,
            "The table %s has %d columns, and the query %d."
                .formatted(binding.tableName(create.name()), wanted, given));
      }
    }
    return writes(statement, targets, null);
  }

  private static String spelled(CatalogStatement.PartitionField field) {
    Transform transform = field.transform();
    return transform.equals(Transform.IDENTITY)
        ? field.column().toString()
        : "%s(%s%s)"
            .formatted(
                transform.kind(),
                transform.width() == 0 ? "" : transform.width() + ",",
                field.column());
  }
}
