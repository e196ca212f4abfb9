package dev.daybreak.storage.iceberg;

import static java.util.Objects.requireNonNullElse;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.NameCase;
import dev.daybreak.plan.table.IcebergUrl;
import dev.daybreak.storage.iceberg.metadata.SideBySide;
import dev.daybreak.storage.iceberg.metadata.StoreIo;
import dev.daybreak.storage.iceberg.read.ListedFile;
import dev.daybreak.storage.iceberg.rest.RestDirectory;
import dev.daybreak.storage.iceberg.rest.Transit;
import dev.daybreak.storage.iceberg.warehouse.Warehouse;
import dev.daybreak.storage.store.ObjectStore;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.view.ViewMetadata;
import org.jspecify.annotations.Nullable;

/**
 * Looks names up in the catalog, in any letter case that it may have them in. It changes nothing.
 */
public final class CatalogLookup {
  /**
   * A view or a function.
   *
   * @param name as the catalog spells it
   * @param folder whose grants cover it
   * @param receipt the newest that it has
   */
  public record Stored(
      String name, String folder, String uuid, @Nullable String receipt, StoredSql sql) {}

  /** A schema, as the catalog spells it. Its folder is null if the catalog does not say. */
  public record Schema(
      String name,
      @Nullable String folder,
      @Nullable String receipt,
      Map<String, String> properties) {}

  /**
   * What a schema holds, in the order of the names.
   *
   * @param damaged the names of the tables whose metadata cannot be read, and so on
   */
  public record Contents(
      List<TableInfo> tables,
      List<Stored> views,
      List<Stored> functions,
      Set<String> damaged,
      Set<String> damagedViews,
      Set<String> damagedFunctions) {
    public static final Contents NONE =
        new Contents(List.of(), List.of(), List.of(), Set.of(), Set.of(), Set.of());

    public Stream<String> viewNames() {
      return Stream.concat(views.stream().map(Stored::name), damagedViews.stream()).sorted();
    }

    public Stream<String> functionNames() {
      return Stream.concat(functions.stream().map(Stored::name), damagedFunctions.stream())
          .sorted();
    }

    public boolean isEmpty() {
      return equals(NONE);
    }
  }

  private final Catalog catalog;
  private final ObjectStore store;
  private final Consumer<String> check;
  private final String right;

  /**
   * Takes a check that throws for a place to which the caller lacks the right: "read" or "write".
   */
  public CatalogLookup(Catalog catalog, ObjectStore store, Consumer<String> check, String right) {
    this.catalog = catalog;
    this.store = store;
    this.check = check;
    this.right = right;
  }

  public Optional<TableInfo> table(String name) {
    return catalog
        .directory(name)
        .spellings(name)
        .flatMap(spelt -> tableSpelt(spelt).stream())
        .findFirst();
  }

  /** A view answers to its name in every letter case, and so would hide such a table. */
  public boolean hasTableInAnyCase(String name) {
    String schema = Directory.schemaOf(catalog.spelt(name));
    return catalog.directory(name).names(schema).stream()
            .filter(NameCase.sameAs(Directory.lastOf(name)))
            .anyMatch(last -> tableSpelt(schema + "." + last).isPresent())
        || tableSpelt(name).isPresent();
  }

  /** Its own name is tried as it is and in lower case, and its schema's in any. */
  public Optional<Stored> stored(StoredSql.Kind kind, String name) {
    String last = NameCase.fold("." + Directory.lastOf(name));
    return Stream.concat(
            Stream.of(name, Directory.schemaOf(name) + last, NameCase.fold(name)),
            Stream.of(name)
                .filter(IcebergUrl::isName)
                .flatMap(_ -> Directory.ifAllowed(() -> List.of(catalog.speltForStored(name)))))
        .distinct()
        .filter(IcebergUrl::isName)
        .flatMap(spelt -> storedSpelt(kind, spelt).stream())
        .findFirst();
  }

  private Optional<TableInfo> tableSpelt(String name) {
    var io = new StoreIo(store, check);
    return Races.steady(
        name,
        () ->
            io.briefly(
                name,
                () ->
                    catalog
                        .directory(name)
                        .urlOf(name)
                        .flatMap(
                            url -> {
                              requireRight(name, IcebergUrl.place(url));
                              return catalog
                                  .homeOf(url, io)
                                  .current()
                                  .map(found -> TableInfo.of(name, url, found.metadata()));
                            })));
  }

  private Optional<Stored> storedSpelt(StoredSql.Kind kind, String name) {
    if (kind == StoredSql.Kind.VIEW && right.equals("write")) {
      var _ = catalog.directory(name).finishRenamesOf(name);
    }
    Slot.Content<ViewMetadata> found =
        catalog.directory(name).stored(kind, name, new StoreIo(store, check)).look();
    return found
        .value()
        .map(
            view -> {
              requireRight(name, StoreIo.plain(view.location()));
              return new Stored(
                  name,
                  view.location(),
                  view.uuid(),
                  found.receipts().newest(),
                  StoredSql.of(view, name));
            });
  }

  private void requireRight(String name, String folder) {
    var _ =
        Catalog.checkFolder(
            IcebergUrl.inCatalog(name),
            right,
            () -> {
              check.accept(folder + "/metadata");
              return folder;
            });
  }

  /**
   * For a rename out of a transit. A look at either name of a half-done rename would finish that.
   */
  public void requireNoRenameBetween(String held, String name) {
    if (catalog.directory(name) instanceof RestDirectory(var client) && isInTransit(held)) {
      for (Transit transit : Transit.of(client.get(), TableIdentifier.parse(name))) {
        if (transit.change().to() instanceof TableIdentifier to) {
          throw new JobException(
              ErrorCode.INVALID_ARGUMENT,
              "The rename of %1$s to %2$s is half done. Rename or change %2$s, which first finishes that."
                  .formatted(transit.change().from(), to));
        }
      }
    }
  }

  public static boolean isInTransit(String name) {
    return Stream.of(name.split("\\.", -1)).anyMatch(Transit::isName);
  }

  /** Whether a schema is still the one that had this receipt. */
  public boolean schemaHasReceipt(String name, String receipt) {
    String spelt = schema(name).map(Schema::name).orElse(name);
    return catalog
        .directory(name + ".any")
        .schema(spelt, new StoreIo(store, _ -> {}))
        .look()
        .receipts()
        .has(receipt);
  }

  /** The live files that a table has now. */
  public List<ListedFile> files(TableInfo table) {
    var io = new StoreIo(store, check);
    return io.briefly(
        table.name(),
        () -> {
          requireRight(table.name(), IcebergUrl.place(table.url()));
          TableHome.Version now =
              catalog
                  .homeOf(table.url(), io)
                  .current()
                  .orElseThrow(() -> Catalog.noTable(table.name()));
          return ListedFile.allOf(now.metadata(), io);
        });
  }

  /** It needs no grant, so only a caller that has one may show its properties. */
  public Optional<Schema> schema(String name) {
    Directory directory = catalog.directory(name + ".any");
    if (directory.speltSchema(name).orElse(null) instanceof String spelt) {
      var found = directory.schema(spelt, new StoreIo(store, _ -> {})).look();
      if (found.value().isPresent()) {
        Map<String, String> properties = new TreeMap<>(found.value().get());
        properties.keySet().removeIf(TableInfo::isOwn);
        return Optional.of(
            new Schema(spelt, directory.folderOf(spelt), found.receipts().newest(), properties));
      }
    }
    return Optional.empty();
  }

  public List<String> schemas(@Nullable String parent) {
    return catalog
        .directory(requireNonNullElse(parent, "default") + ".any")
        .schemas(parent)
        .stream()
        .sorted()
        .toList();
  }

  /**
   * All that a schema holds. It fails if any of it cannot be read, and so never gives a part.
   *
   * @param hide whether to leave out what the caller has no right to, and only to name what is
   *     damaged, instead of failing
   */
  public Contents contents(String schema, boolean hide) {
    return contents(schema, hide, _ -> true);
  }

  /** The same for some last names. The others cost no request. */
  public Contents contents(String schema, boolean hide, Predicate<String> wanted) {
    List<String> names =
        catalog.directory(schema + ".any").names(schema).stream()
            .filter(wanted)
            .sorted()
            .map(last -> schema + "." + last)
            .toList();
    Set<String> damaged = new ConcurrentSkipListSet<>();
    Set<String> views = new ConcurrentSkipListSet<>();
    Set<String> functions = new ConcurrentSkipListSet<>();
    return new Contents(
        each(names, hide, this::tableSpelt, damaged),
        each(names, hide, name -> storedSpelt(StoredSql.Kind.VIEW, name), views),
        each(names, hide, name -> storedSpelt(StoredSql.Kind.FUNCTION, name), functions),
        damaged,
        views,
        functions);
  }

  private <T> Optional<T> unlessDamaged(
      String name, Function<String, Optional<T>> look, Set<String> damaged) {
    try {
      return look.apply(name);
    } catch (JobException e) {
      // Only a warehouse knows the folder, and so the grants, of what cannot be read.
      if (e.code() != ErrorCode.BAD_DATA
          || !(catalog.directory(name) instanceof Warehouse warehouse)) {
        throw e;
      }
      requireRight(name, StoreIo.plain(warehouse.folderOf(name)));
      damaged.add(name);
      return Optional.empty();
    }
  }

  /** The last names of other engines' tables that the caller may see, and no statement can use. */
  public List<String> unusableTables(String schema) {
    Map<String, String> folders = catalog.directory(schema + ".any").unusableTables(schema);
    return each(
        folders.keySet().stream().sorted().toList(),
        true,
        last -> {
          check.accept(folders.get(last) + "/metadata");
          return Optional.of(last);
        });
  }

  private <T> List<T> each(
      List<String> names, boolean hide, Function<String, Optional<T>> look, Set<String> damaged) {
    return each(names, hide, hide ? name -> unlessDamaged(name, look, damaged) : look);
  }

  private static <T> List<T> each(
      List<String> names, boolean hide, Function<String, Optional<T>> look) {
    return SideBySide.map(
            names,
            name -> {
              try {
                return look.apply(name);
              } catch (JobException e) {
                if (!hide || e.code() != ErrorCode.ACCESS_DENIED) {
                  throw e;
                }
                return Optional.<T>empty();
              }
            })
        .stream()
        .flatMap(Optional::stream)
        .toList();
  }
}
