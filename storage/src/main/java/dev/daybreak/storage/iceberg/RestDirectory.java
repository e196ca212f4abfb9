package dev.daybreak.storage.iceberg;

import static java.util.Objects.requireNonNull;

import dev.daybreak.plan.table.IcebergUrl;
import dev.daybreak.storage.store.StoreException;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.rest.ResourcePaths;
import org.apache.iceberg.rest.responses.ListTablesResponse;
import org.apache.iceberg.view.ViewMetadata;
import org.jspecify.annotations.Nullable;

/** The names of a REST catalog. A function is a view whose name has a prefix. */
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
    return entry(table)
        .current()
        .or(() -> finishRenamesOf(table) ? entry(table).current() : Optional.empty())
        .map(found -> urlAt(table, found.metadata().location()));
  }

  @Override
  public boolean finishRenamesOf(String name) {
    List<Transit> transits = Transit.of(client.get(), TableIdentifier.parse(name));
    for (Transit transit : transits) {
      if (transit.isOccupied()) {
        var _ = transit.close();
      }
    }
    return !transits.isEmpty();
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
      return client.get().loadView(TableIdentifier.parse(name)).isPresent();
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
        .filter(table -> !NewEntry.isUnpublished(table))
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
    return client
        .get()
        .namespaces(parent == null ? Namespace.empty() : namespaceOf(parent))
        .orElse(List.of())
        .stream()
        .filter(namespace -> !Transit.is(namespace))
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
    return new RestView(client.get(), viewOf(kind, name), io);
  }

  private static TableIdentifier viewOf(StoredSql.Kind kind, String name) {
    String prefix = kind == StoredSql.Kind.FUNCTION ? FUNCTION_PREFIX : "";
    return TableIdentifier.of(
        namespaceOf(Directory.schemaOf(name)), prefix + Directory.lastOf(name));
  }

  @Override
  public void drop(String url, String uuid, StoreIo io, Attempt attempt) {
    String name = requireNonNull(IcebergUrl.catalogName(url));
    drop(
        RestNames.Kind.TABLE,
        TableIdentifier.parse(name),
        uuid,
        attempt,
        () -> entry(name).hasRenamed(table -> uuid.equals(table.uuid())));
  }

  @Override
  public void drop(
      StoredSql.Kind kind,
      String name,
      String uuid,
      @Nullable String receipt,
      StoreIo io,
      Attempt attempt) {
    drop(
        RestNames.Kind.VIEW,
        viewOf(kind, name),
        uuid,
        attempt,
        () -> hasViewBelow(Namespace.empty(), uuid));
  }

  /** If an earlier try may have dropped it, it is enough that no other name has it. */
  private void drop(
      RestNames.Kind kind,
      TableIdentifier name,
      String uuid,
      Attempt attempt,
      BooleanSupplier isRenamed) {
    if (!new NameChange(kind, name, null, uuid, attempt.job()).run(client.get(), attempt)
        && (!attempt.mayHaveActed() || isRenamed.getAsBoolean())) {
      throw Attempt.conflict(name.toString());
    }
  }

  /** As far as the pool may look. */
  private boolean hasViewBelow(Namespace namespace, String uuid) {
    var views = new RestNames(client.get(), RestNames.Kind.VIEW);
    try {
      return (!namespace.isEmpty()
              && identifiers(paths -> paths.views(namespace))
                  .anyMatch(view -> views.has(view, uuid)))
          || client.get().namespaces(namespace).orElse(List.of()).stream()
              .anyMatch(child -> child.length() > namespace.length() && hasViewBelow(child, uuid));
    } catch (StoreException e) {
      if (e.kind() != StoreException.Kind.REFUSED) {
        throw e;
      }
      return false;
    }
  }

  @Override
  public void rename(
      RestNames.Kind kind, String from, String to, String uuid, StoreIo io, Attempt attempt) {
    TableIdentifier wanted = TableIdentifier.parse(to);
    new NameChange(kind, TableIdentifier.parse(from), wanted, uuid, attempt.job())
        .run(client.get(), attempt);
    if (!attempt.mayHaveActed() || !new RestNames(client.get(), kind).has(wanted, uuid)) {
      throw attempt.overtaken(from);
    }
  }
}
