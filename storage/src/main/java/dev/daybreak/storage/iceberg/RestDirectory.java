package dev.daybreak.storage.iceberg;

import static java.util.Objects.requireNonNull;

import dev.daybreak.plan.table.IcebergUrl;
import dev.daybreak.storage.store.StoreException;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.rest.RESTUtil;
import org.apache.iceberg.rest.ResourcePaths;
import org.apache.iceberg.rest.responses.ListNamespacesResponse;
import org.apache.iceberg.rest.responses.ListTablesResponse;
import org.apache.iceberg.view.ViewMetadata;
import org.jspecify.annotations.Nullable;

/**
 * The names of a REST catalog. A function is a view whose name has a prefix.
 *
 * <p>Its drops and renames take no condition. So each is sent only just after a look has found the
 * table's UUID, and none purges: one that comes late may take a newer table's name, but not its
 * files.
 */
record RestDirectory(Supplier<CatalogClient> client) implements Directory {
  private static final String FUNCTION_PREFIX = "daybreak_function_";

  private CatalogEntry entry(String name) {
    return new CatalogEntry(client, name);
  }

  @Override
  public Stream<String> spellings(String name) {
    return Stream.of(name, name.toLowerCase(Locale.ROOT)).distinct();
  }

  @Override
  public Optional<String> urlOf(String table) {
    return entry(table).current().map(found -> urlAt(table, found.metadata().location()));
  }

  @Override
  public int dropsOf(String table) {
    return 0;
  }

  @Override
  public String newUrl(String table, @Nullable String location) {
    requireSchemaOf(table);
    if (isView(table)) {
      throw Directory.isView(table);
    }
    return urlAt(table, location == null ? entry(table).newLocation() : location);
  }

  /** If the catalog hides one, the commit meets it. */
  private boolean isView(String name) {
    try {
      return view("", name).get().isPresent();
    } catch (StoreException _) {
      return false;
    }
  }

  @Override
  public String newFolder(String name) {
    requireSchemaOf(name);
    return StoreIo.withoutFileScheme(entry(name).newLocation());
  }

  private void requireSchemaOf(String name) {
    if (!hasSchema(Directory.schemaOf(name))) {
      throw Directory.noSchema(name);
    }
  }

  @Override
  public boolean hasSchema(String name) {
    return new RestSchema(client.get(), namespaceOf(name)).get().isPresent();
  }

  private static String urlAt(String table, String location) {
    return IcebergUrl.inCatalog(table, StoreIo.withoutFileScheme(location));
  }

  @Override
  public List<String> names(String schema) {
    Namespace namespace = namespaceOf(schema);
    Stream<TableIdentifier> views =
        client.get().mayHaveViews() ? identifiers(paths -> paths.views(namespace)) : Stream.empty();
    return Stream.concat(identifiers(paths -> paths.tables(namespace)), views)
        .filter(table -> !NewTable.isUnpublished(table))
        .map(table -> table.name().replaceFirst("^" + FUNCTION_PREFIX, ""))
        .filter(IcebergUrl::isNamePart)
        .distinct()
        .toList();
  }

  private Stream<TableIdentifier> identifiers(Function<ResourcePaths, String> path) {
    return client
        .get()
        .pages(path, Map.of(), ListTablesResponse.class, ListTablesResponse::nextPageToken)
        .orElse(List.of())
        .stream()
        .flatMap(page -> page.identifiers().stream());
  }

  @Override
  public List<String> schemas(@Nullable String parent) {
    Map<String, String> query =
        parent == null
            ? Map.of()
            : Map.of("parent", RESTUtil.namespaceToQueryParam(namespaceOf(parent)));
    return client
        .get()
        .pages(
            ResourcePaths::namespaces,
            query,
            ListNamespacesResponse.class,
            ListNamespacesResponse::nextPageToken)
        .orElse(List.of())
        .stream()
        .flatMap(page -> page.namespaces().stream())
        .map(Namespace::toString)
        .toList();
  }

  private static Namespace namespaceOf(String schema) {
    return Namespace.of(schema.split("\\.", -1));
  }

  @Override
  public Slot<Map<String, String>> schema(String name, StoreIo io) {
    return new RestSchema(client.get(), namespaceOf(name));
  }

  @Override
  public @Nullable String newSchemaFolder(String schema, @Nullable String location) {
    return null;
  }

  @Override
  public @Nullable String folderOf(String schema) {
    return new RestSchema(client.get(), namespaceOf(schema))
        .get()
        .map(properties -> properties.get("location"))
        .map(StoreIo::withoutFileScheme)
        .orElse(null);
  }

  @Override
  public Slot<ViewMetadata> stored(StoredSql.Kind kind, String name, StoreIo io) {
    return view(kind == StoredSql.Kind.FUNCTION ? FUNCTION_PREFIX : "", name);
  }

  private RestView view(String prefix, String name) {
    return new RestView(
        client.get(),
        TableIdentifier.of(namespaceOf(Directory.schemaOf(name)), prefix + Directory.lastOf(name)));
  }

  private boolean has(String name, String uuid) {
    return entry(name)
        .current()
        .filter(found -> uuid.equals(String.valueOf(found.metadata().uuid())))
        .isPresent();
  }

  @Override
  public void drop(String url, String uuid, StoreIo io, Attempt attempt) {
    String name = requireNonNull(IcebergUrl.catalogName(url));
    if (has(name, uuid)) {
      client
          .get()
          .delete(
              paths -> paths.table(TableIdentifier.parse(name)), Map.of("purgeRequested", "false"));
      attempt.accepted();
      if (has(name, uuid)) {
        throw unheeded(name);
      }
    }
  }

  @Override
  public void rename(String from, String to, String uuid, Attempt attempt) {
    if (!has(from, uuid)) {
      if (has(to, uuid)) {
        return;
      }
      throw attempt.overtaken(from);
    }
    try {
      client.get().rename(TableIdentifier.parse(from), TableIdentifier.parse(to), Map.of());
    } catch (StoreException e) {
      // It may answer a proxy's second copy of a rename that worked.
      if (has(from, uuid)) {
        throw e.kind() == StoreException.Kind.CONDITION_FAILED ? e.asJobException() : e;
      }
    }
    attempt.accepted();
    if (!has(to, uuid)) {
      throw unheeded(from);
    }
  }

  private static StoreException unheeded(String name) {
    return new StoreException(
        StoreException.Kind.DOUBTFUL,
        "The catalog does not show the change that it has accepted to %s.".formatted(name));
  }
}
