package dev.daybreak.storage.iceberg.rest;

import static java.util.Objects.requireNonNull;

import dev.daybreak.plan.table.IcebergUrl;
import dev.daybreak.storage.iceberg.Attempt;
import dev.daybreak.storage.iceberg.Directory;
import dev.daybreak.storage.iceberg.Slot;
import dev.daybreak.storage.iceberg.StoredSql;
import dev.daybreak.storage.iceberg.TableNeeds;
import dev.daybreak.storage.iceberg.commit.Receipts;
import dev.daybreak.storage.iceberg.metadata.StoreIo;
import dev.daybreak.storage.store.StoreException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.view.ViewMetadata;
import org.jspecify.annotations.Nullable;

/** The names of a REST catalog. A function is a view whose name has a prefix. */
public record RestDirectory(Supplier<CatalogClient> client) implements Directory {
  private static final String FUNCTION_PREFIX = "daybreak_function_";

  private CatalogEntry entry(String name) {
    return new CatalogEntry(client, name);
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
        var _ = transit.close(null);
      }
    }
    return !transits.isEmpty();
  }

  @Override
  public String newUrl(String table, @Nullable String location) {
    requireSchemaOf(table);
    if (Stream.of(table, Directory.viewOf(table)).distinct().anyMatch(this::isView)) {
      throw Directory.isView(table);
    }
    return urlAt(
        table,
        location == null
            ? client.get().firstOffer(TableIdentifier.parse(table), entry(table).newLocation())
            : location);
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
    return RestNames.allOf(client.get()).stream()
        .flatMap(names -> names.in(namespaceOf(schema)))
        .filter(table -> !NewEntry.isUnpublished(table))
        .map(table -> asUsersName(table).name())
        .filter(IcebergUrl::isNamePart)
        .distinct()
        .toList();
  }

  @Override
  public Map<String, String> unusableTables(String schema) {
    Map<String, String> folders = new TreeMap<>();
    new RestNames(client.get(), RestNames.Kind.TABLE)
        .in(namespaceOf(schema))
        .filter(table -> !IcebergUrl.isNamePart(table.name()))
        .forEach(
            table ->
                Directory.ifAllowed(
                        () ->
                            client
                                .get()
                                .load(table)
                                .map(found -> StoreIo.folderOf(found.metadata()))
                                .stream()
                                .toList())
                    .forEach(folder -> folders.put(table.name(), folder)));
    return folders;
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

  /** A function's has no prefix. */
  static TableIdentifier asUsersName(TableIdentifier name) {
    return TableIdentifier.of(
        name.namespace(), name.name().replaceFirst("^" + FUNCTION_PREFIX, ""));
  }

  private static Namespace namespaceOf(String schema) {
    return Namespace.of(schema.split("\\.", -1));
  }

  @Override
  public Slot<Map<String, String>> schema(String name, StoreIo io) {
    return new RestSchema(client.get(), namespaceOf(name), io);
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

  public static TableIdentifier viewOf(StoredSql.Kind kind, String name) {
    String prefix = kind == StoredSql.Kind.FUNCTION ? FUNCTION_PREFIX : "";
    return TableIdentifier.of(
        namespaceOf(Directory.schemaOf(name)), prefix + Directory.lastOf(name));
  }

  @Override
  public void drop(
      String url,
      String uuid,
      boolean purge,
      Supplier<TableNeeds> use,
      StoreIo io,
      Attempt attempt) {
    var name = TableIdentifier.parse(requireNonNull(IcebergUrl.catalogName(url)));
    RestDrop drop =
        drop(RestNames.Kind.TABLE, name, IcebergUrl.place(url), uuid, purge, io, attempt);
    if (drop.purge(entry(name.toString()), use)) {
      attempt.askForSweep();
    }
  }

  @Override
  public void drop(
      StoredSql.Kind kind,
      String name,
      String folder,
      String uuid,
      @Nullable String receipt,
      StoreIo io,
      Attempt attempt) {
    var _ =
        drop(
            RestNames.Kind.VIEW,
            viewOf(kind, name),
            StoreIo.plain(folder),
            uuid,
            false,
            io,
            attempt);
  }

  private RestDrop drop(
      RestNames.Kind kind,
      TableIdentifier name,
      String folder,
      String uuid,
      boolean purge,
      StoreIo io,
      Attempt attempt) {
    var drop =
        new RestDrop(new RestNames(client.get(), kind), io, folder, uuid, attempt.job(), purge);
    new NameChange(kind, name, null, uuid, attempt.job())
        .run(client.get(), attempt, _ -> true, drop);
    if (drop.dropper().filter(attempt.job()::equals).isPresent()) {
      return drop;
    }
    throw attempt.mayHaveActed()
            && find(kind, uuid, Namespace.empty()).isEmpty()
            && drop.dropper().isEmpty()
        ? Attempt.unknown(name.toString())
        : Attempt.conflict(name.toString());
  }

  /** Under any name below a namespace, as far as the pool may look. */
  private Optional<RestNames.Entry> find(RestNames.Kind kind, String uuid, Namespace namespace) {
    try {
      Stream<TableIdentifier> here =
          namespace.isEmpty() ? Stream.empty() : new RestNames(client.get(), kind).in(namespace);
      return among(here, kind, uuid)
          .or(
              () ->
                  client.get().namespaces(namespace).orElse(List.of()).stream()
                      .filter(child -> child.length() > namespace.length())
                      .flatMap(child -> find(kind, uuid, child).stream())
                      .findFirst());
    } catch (StoreException e) {
      if (e.kind() != StoreException.Kind.REFUSED) {
        throw e;
      }
      return Optional.empty();
    }
  }

  private Optional<RestNames.Entry> among(
      Stream<TableIdentifier> places, RestNames.Kind kind, String uuid) {
    var names = new RestNames(client.get(), kind);
    return places
        .flatMap(name -> names.load(name).stream())
        .filter(entry -> entry.uuid().equals(uuid))
        .findFirst();
  }

  /** A table that has been renamed back has its old name and UUID, but also the job's receipt. */
  @Override
  public void rename(
      RestNames.Kind kind,
      String from,
      String to,
      String uuid,
      @Nullable String receipt,
      Attempt attempt) {
    TableIdentifier old = TableIdentifier.parse(from);
    TableIdentifier wanted = TableIdentifier.parse(to);
    Predicate<Receipts> isDue =
        receipts -> !receipts.has(attempt.job()) && receipts.goBackTo(receipt);
    new NameChange(kind, old, wanted, uuid, attempt.job()).run(client.get(), attempt, isDue, null);

    Receipts receipts =
        among(Stream.of(wanted, old), kind, uuid)
            .or(
                () ->
                    attempt.mayHaveActed() ? find(kind, uuid, Namespace.empty()) : Optional.empty())
            .orElseThrow(() -> attempt.overtaken(from))
            .receipts();
    if (!receipts.has(attempt.job())) {
      throw isDue.test(receipts) ? Attempt.conflict(from) : attempt.overtaken(from);
    }
  }
}
