package dev.daybreak.script;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.NameCase;
import dev.daybreak.plan.table.DeclaredFormat;
import dev.daybreak.plan.table.IcebergUrl;
import dev.daybreak.plan.table.TableEdit;
import dev.daybreak.plan.table.TableWrite;
import dev.daybreak.sql.syntax.CatalogStatement;
import dev.daybreak.sql.syntax.CatalogStatement.IfTaken;
import dev.daybreak.sql.syntax.CatalogStatement.Kind;
import dev.daybreak.sql.syntax.Expression.Name;
import dev.daybreak.sql.syntax.Statement;
import dev.daybreak.sql.syntax.TableNames;
import dev.daybreak.storage.iceberg.Catalog;
import dev.daybreak.storage.iceberg.CatalogLookup;
import dev.daybreak.storage.iceberg.StoredSql;
import dev.daybreak.storage.iceberg.TableInfo;
import dev.daybreak.storage.iceberg.commit.FilePlaces;
import dev.daybreak.storage.iceberg.commit.Targets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Binds the statements that change the catalog to what they intend, under their grants. */
final class CatalogStatements {
  private final Binding binding;
  private final Resources resources;
  private final CatalogLookup lookup;

  private CatalogStatements(Binding binding) {
    this.binding = binding;
    resources = binding.resources();
    lookup = CatalogNames.forWriting(resources);
  }

  static Bound bind(CatalogStatement statement, Binding binding) {
    var statements = new CatalogStatements(binding);
    return switch (statement) {
      case CatalogStatement.CreateTable create -> statements.bound(statements.create(create));
      case CatalogStatement.CreateView create -> statements.bound(statements.create(create));
      case CatalogStatement.CreateFunction create -> statements.bound(statements.create(create));
      case CatalogStatement.CreateSchema create -> statements.bound(statements.create(create));
      case CatalogStatement.Drop drop -> statements.drop(drop);
      case CatalogStatement.Alter alter -> statements.bound(statements.alter(alter));
      case CatalogStatement.Rename rename -> statements.bound(statements.rename(rename));
      case CatalogStatement.Show show -> new Listings(binding).show(show);
      case CatalogStatement.Describe describe -> new Descriptions(binding).describe(describe);
      case CatalogStatement.DescribeQuery describe ->
          new Descriptions(binding).describe(describe.query());
      case CatalogStatement.Call call -> new Procedures(binding).bind(call);
    };
  }

  /**
   * A table's partitions are those of its rows, so there is nothing to do. But files that were put
   * in its folder for it to take in would be left out.
   */
  static Bound bind(Statement.Repair repair, Binding binding) {
    boolean temporary = CatalogNames.isTemporary(repair.table(), binding);
    Optional<ExternalTable> external =
        temporary ? Optional.empty() : ExternalTable.named(repair.table(), binding);
    for (Statement.Repair.Placed partition : repair.placed()) {
      if (external.filter(table -> table.hasInPlace(partition)).isEmpty()) {
        throw binding
            .text()
            .unsupported(
                repair,
                "A partition's LOCATION, other than its own NAME=VALUE folder of an external table (name its files by a view, and INSERT their rows),");
      }
    }
    // An external table's folders are listed at each use.
    if (!temporary && external.isEmpty()) {
      Resources resources = binding.resources();
      String name = binding.tableName(repair.table());
      TableInfo table =
          CatalogNames.forShowing(resources)
              .table(name)
              .orElseThrow(() -> CatalogNames.missing("table", name));
      if (resources.store().folders(IcebergUrl.place(table.url())).stream()
          .anyMatch(folder -> folder.contains("="))) {
        throw binding
            .text()
            .unsupported(
                repair,
                "Taking in the partition folders that lie in a table's folder (move them out, name them with --table, and INSERT their rows)");
      }
    }
    return new Bound.SessionChange(CachedViews.refreshed(repair.table(), binding));
  }

  private Bound bound(@Nullable CatalogIntent intent) {
    // A REST catalog writes the metadata there, with its own rights.
    if (FilePlaces.ofMetadata(propertiesSetBy(intent)) instanceof String folder) {
      resources.checkWrite(folder);
    }
    return intent == null
        ? new Bound.SessionChange(binding.session())
        : new Bound.CatalogChange(intent);
  }

  private static Map<String, String> propertiesSetBy(@Nullable CatalogIntent intent) {
    return switch (intent) {
      case CatalogIntent.CreateTable create -> propertiesSetBy(create.definition());
      case CatalogIntent.AlterTable alter -> propertiesSetBy(alter.edits());
      case CatalogIntent.AlterView alter -> propertiesSetBy(alter.edits());
      case CatalogIntent.CreateStored create -> create.sql().properties();
      case CatalogIntent.ReplaceStored replace -> replace.sql().properties();
      case null, default -> Map.of();
    };
  }

  private static Map<String, String> propertiesSetBy(List<TableEdit> edits) {
    return CatalogChanges.edited(
        Map.of(), edits.stream().filter(TableEdit.SetProperties.class::isInstance).toList());
  }

  private @Nullable CatalogIntent create(CatalogStatement.CreateTable create) {
    String name = binding.tableName(create.name());
    TableInfo old = lookup.table(name).orElse(null);
    if (old == null) {
      if (create.mustExist()) {
        throw CatalogNames.missing("table", name);
      }
      String url = newTable(name, create.location());
      return new CatalogIntent.CreateTable(
          name,
          url,
          create.ifTaken(),
          new TableDefinitions(binding).definitionOf(create, DeclaredFormat.ICEBERG));
    }
    return switch (create.ifTaken()) {
      case FAIL, APPEND -> throw CatalogChanges.taken("table", old.name());
      case KEEP -> null;
      case REPLACE -> {
        if (create.location() != null && !Catalog.isSameFolder(old.folder(), create.location())) {
          throw binding.text().unsupported(create, "A new LOCATION for a table that exists");
        }
        yield new CatalogIntent.AlterTable(
            old.name(),
            resources.writable(old.url()),
            old.uuid(),
            old.receipt(),
            true,
            new TableDefinitions(binding).definitionOf(create, old.declared()),
            create.like() == null ? null : old.definitionDigest());
      }
    };
  }

  private String newTable(String name, @Nullable String location) {
    String located = binding.locate(IcebergUrl.inCatalog(name), location);
    var _ =
        Targets.look(
            resources.store(),
            resources.catalog(),
            located,
            new TableWrite(TableWrite.Mode.APPEND, List.of()),
            resources::checkWrite);
    return located;
  }

  private void requireWritable(String url) {
    var _ = Catalog.checkFolder(url, "write", () -> resources.writable(url));
  }

  private @Nullable CatalogIntent create(CatalogStatement.CreateView create) {
    String name = binding.tableName(create.name());
    CatalogLookup.Stored old = lookup.stored(StoredSql.Kind.VIEW, name).orElse(null);
    if (lookup.hasTableInAnyCase(name)) {
      if (create.ifTaken() == IfTaken.KEEP) {
        return null;
      }
      throw CatalogChanges.taken("table", name);
    }
    if (create.alters() && old == null) {
      throw CatalogNames.missing("view", name);
    }
    Map<String, String> properties =
        create.alters() && old != null
            ? old.sql().properties()
            : TableDefinitions.allowed(create.properties());
    return store(
        StoredSql.Kind.VIEW,
        name,
        old,
        create.ifTaken(),
        () -> StoredDefinitions.view(create, properties, binding));
  }

  private @Nullable CatalogIntent create(CatalogStatement.CreateFunction create) {
    String name = binding.tableName(create.name());
    CatalogLookup.Stored old = lookup.stored(StoredSql.Kind.FUNCTION, name).orElse(null);
    return store(
        StoredSql.Kind.FUNCTION,
        name,
        old,
        create.ifTaken(),
        () -> StoredDefinitions.function(create, binding));
  }

  private @Nullable CatalogIntent store(
      StoredSql.Kind kind,
      String name,
      CatalogLookup.@Nullable Stored old,
      IfTaken ifTaken,
      Supplier<StoredSql> sql) {
    if (old == null) {
      String spelt = resources.catalog().speltForStored(name);
      String folder = resources.catalog().folderFor(spelt);
      requireWritable(IcebergUrl.inCatalog(spelt, folder));
      return new CatalogIntent.CreateStored(kind, spelt, folder, ifTaken, sql.get());
    }
    return switch (ifTaken) {
      case FAIL, APPEND -> throw CatalogChanges.taken(kind.word(), old.name());
      case KEEP -> null;
      case REPLACE ->
          new CatalogIntent.ReplaceStored(
              kind, old.name(), old.uuid(), old.receipt(), sql.get(), null);
    };
  }

  private @Nullable CatalogIntent create(CatalogStatement.CreateSchema create) {
    String name = TableNames.schema(create.name());
    if (lookup.schema(name).orElse(null) instanceof CatalogLookup.Schema old) {
      if (create.ifTaken() == IfTaken.KEEP) {
        return null;
      }
      throw CatalogChanges.taken("schema", old.name());
    }
    requireSchemaWritable(
        name, resources.catalog().newSchemaFolder(name, create.properties().get("location")));
    return new CatalogIntent.CreateSchema(
        name, create.ifTaken(), TableDefinitions.allowed(create.properties()));
  }

  private void requireSchemaWritable(String name, @Nullable String folder) {
    if (folder != null) {
      requireWritable(IcebergUrl.of(folder));
    } else if (!resources.needsNoGrants()) {
      throw new JobException(
          ErrorCode.ACCESS_DENIED,
          "Only an operator may create or change the schema %s: the catalog gives it no folder that a grant could cover."
              .formatted(name));
    }
  }

  private Bound drop(CatalogStatement.Drop drop) {
    if (drop.ifExists()
        && !resources.catalog().exists()
        && !CatalogNames.isTemporary(drop.name(), binding)) {
      return bound(null);
    }
    String name =
        drop.kind() == Kind.SCHEMA
            ? TableNames.schema(drop.name())
            : drop.kind() == Kind.FUNCTION
                ? binding.tableName(drop.name())
                : inCatalog(drop.name());
    Optional<CatalogIntent> intent =
        switch (drop.kind()) {
          case SCHEMA -> lookup.schema(name).map(schema -> dropOf(schema, drop.cascade()));
          case TABLE ->
              lookup
                  .table(name)
                  .map(table -> dropOf(table, drop.purge()))
                  .or(
                      () ->
                          StoredDefinitions.external(name, lookup)
                              .map(table -> dropOf(StoredSql.Kind.VIEW, table)));
          case VIEW ->
              lookup
                  .stored(StoredSql.Kind.VIEW, name)
                  .map(view -> dropOf(StoredSql.Kind.VIEW, view));
          case FUNCTION ->
              lookup
                  .stored(StoredSql.Kind.FUNCTION, name)
                  .map(function -> dropOf(StoredSql.Kind.FUNCTION, function));
        };
    if (intent.isEmpty() && !drop.ifExists()) {
      throw missing(drop.kind(), name);
    }
    return bound(intent.orElse(null));
  }

  /** A query would read the other table of this name, so the statement must not act on this one. */
  private String inCatalog(Name name) {
    if (CatalogNames.isTemporary(name, binding)) {
      throw binding
          .text()
          .unsupported(name, "A change of a temporary view, or of a table outside the catalog,");
    }
    return binding.tableName(name);
  }

  private JobException missing(Kind kind, String name) {
    boolean other =
        (kind == Kind.TABLE && lookup.stored(StoredSql.Kind.VIEW, name).isPresent())
            || (kind == Kind.VIEW && lookup.table(name).isPresent());
    return other
        ? new JobException(
            ErrorCode.INVALID_ARGUMENT,
            "%s is a %s."
                .formatted(name, kind == Kind.TABLE ? "view. Write VIEW" : "table. Write TABLE"))
        : CatalogNames.missing(NameCase.fold(kind.name()), name);
  }

  private CatalogIntent dropOf(TableInfo table, boolean purge) {
    if (purge && !Boolean.parseBoolean(table.properties().getOrDefault("gc.enabled", "true"))) {
      throw new JobException(
          ErrorCode.INVALID_ARGUMENT,
          "Cannot purge %s: its gc.enabled is false, so other tables may have its files. Leave PURGE out."
              .formatted(table.name()));
    }
    if (!purge
        && resources.catalog().isWarehouse()
        && Boolean.parseBoolean(table.properties().get(CatalogStatement.CreateTable.EXTERNAL))) {
      throw new JobException(
          ErrorCode.NOT_SUPPORTED,
          "%s is EXTERNAL, but a warehouse cannot drop an Iceberg table and keep its files. Write DROP TABLE with PURGE to delete them."
              .formatted(table.name()));
    }
    return new CatalogIntent.DropTable(
        table.name(), resources.writable(table.url()), table.uuid(), purge);
  }

  private static CatalogIntent dropOf(StoredSql.Kind kind, CatalogLookup.Stored stored) {
    return new CatalogIntent.DropStored(
        kind, stored.name(), stored.folder(), stored.uuid(), stored.receipt());
  }

  private CatalogIntent dropOf(CatalogLookup.Schema schema, boolean cascade) {
    if (schema.name().equals(SessionState.INITIAL.namespace())) {
      throw new JobException(ErrorCode.INVALID_ARGUMENT, "The schema default cannot be dropped.");
    }
    requireSchemaWritable(schema.name(), schema.folder());
    CatalogLookup.Contents held = lookup.contents(schema.name(), false);
    if (!cascade && !held.isEmpty()) {
      throw new JobException(
          ErrorCode.INVALID_ARGUMENT,
          "The schema %s is not empty. Add CASCADE to drop all that it holds."
              .formatted(schema.name()));
    }
    List<CatalogIntent> drops = new ArrayList<>();
    held.views().forEach(view -> drops.add(dropOf(StoredSql.Kind.VIEW, view)));
    held.functions().forEach(function -> drops.add(dropOf(StoredSql.Kind.FUNCTION, function)));
    held.tables().forEach(table -> drops.add(dropOf(table, false)));
    return new CatalogIntent.DropSchema(schema.name(), schema.receipt(), drops);
  }

  private CatalogIntent alter(CatalogStatement.Alter alter) {
    Function<CatalogStatement.Edit, TableEdit> bind =
        edit -> new TableDefinitions(binding).editOf(edit, alter.name());
    List<TableEdit> edits = alter.edits().stream().map(bind).toList();
    if (alter.kind() == Kind.SCHEMA) {
      CatalogLookup.Schema schema = CatalogNames.schema(alter.name(), binding);
      requireSchemaWritable(schema.name(), schema.folder());
      Map<String, String> next = CatalogChanges.edited(schema.properties(), edits);
      if (!Objects.equals(next.get("location"), schema.properties().get("location"))) {
        throw binding.text().unsupported(alter, "A change of a schema's place");
      }
      return new CatalogIntent.AlterSchema(schema.name(), schema.receipt(), edits);
    }
    String name = inCatalog(alter.name());
    if (alter.kind() == Kind.TABLE && lookup.table(name).orElse(null) instanceof TableInfo table) {
      return new CatalogIntent.AlterTable(
          table.name(),
          resources.writable(table.url()),
          table.uuid(),
          table.receipt(),
          false,
          new TableFormats(binding).altered(table, alter.edits(), bind),
          null);
    }
    CatalogLookup.Stored view =
        lookup.stored(StoredSql.Kind.VIEW, name).orElseThrow(() -> missing(alter.kind(), name));
    if (StoredDefinitions.isExternal(view.sql())) {
      return new ExternalChanges(ExternalTable.of(view, binding), view).altered(alter, edits);
    }
    var _ = CatalogChanges.edited(view.sql().properties(), edits);
    return new CatalogIntent.AlterView(view.name(), view.uuid(), view.receipt(), edits);
  }

  private CatalogIntent rename(CatalogStatement.Rename rename) {
    String name = inCatalog(rename.name());
    if (rename.kind() == Kind.TABLE && lookup.table(name).orElse(null) instanceof TableInfo table) {
      return new CatalogIntent.RenameTable(
          table.name(),
          table.uuid(),
          table.receipt(),
          freeName(resources.catalog().spelt(destinationOf(rename, table.name()))));
    }
    if (lookup.stored(StoredSql.Kind.VIEW, name).orElse(null) instanceof CatalogLookup.Stored view
        && (rename.kind() == Kind.VIEW || StoredDefinitions.isExternal(view.sql()))) {
      String to = resources.catalog().speltForStored(destinationOf(rename, view.name()));
      if (lookup.hasTableInAnyCase(to)) {
        throw CatalogChanges.taken("table", to);
      }
      return new CatalogIntent.RenameView(view.name(), view.uuid(), view.receipt(), freeName(to));
    }
    throw missing(rename.kind(), name);
  }

  private String destinationOf(CatalogStatement.Rename rename, String from) {
    String to =
        rename.to().isSimple()
            ? from.substring(0, from.lastIndexOf('.') + 1) + rename.to()
            : binding.tableName(rename.to());
    lookup.requireNoRenameBetween(from, to);
    return to;
  }

  private String freeName(String name) {
    if (lookup.table(name).isPresent()) {
      throw CatalogChanges.taken("table", name);
    }
    requireWritable(resources.catalog().locate(IcebergUrl.inCatalog(name)));
    return name;
  }
}
