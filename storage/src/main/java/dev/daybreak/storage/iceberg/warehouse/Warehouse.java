package dev.daybreak.storage.iceberg.warehouse;

import com.fasterxml.jackson.databind.JsonNode;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.NameCase;
import dev.daybreak.plan.table.IcebergUrl;
import dev.daybreak.storage.iceberg.Attempt;
import dev.daybreak.storage.iceberg.Catalog;
import dev.daybreak.storage.iceberg.Directory;
import dev.daybreak.storage.iceberg.Slot;
import dev.daybreak.storage.iceberg.StoredSql;
import dev.daybreak.storage.iceberg.TableNeeds;
import dev.daybreak.storage.iceberg.metadata.SideBySide;
import dev.daybreak.storage.iceberg.metadata.StoreIo;
import dev.daybreak.storage.iceberg.rest.RestNames;
import dev.daybreak.storage.store.ObjectStore;
import dev.daybreak.storage.store.ObjectStores;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.util.JsonUtil;
import org.apache.iceberg.view.ViewMetadata;
import org.jspecify.annotations.Nullable;

/**
 * Names that are folders, as in Hadoop's catalog: {@code NAMESPACE.TABLE} is the table at {@code
 * URL/NAMESPACE/TABLE}. A view or a function is a {@link SlotFile} in the metadata folder of its
 * name.
 */
public record Warehouse(ObjectStore store, String url) implements Directory {
  private static final String DEFAULT = "default";
  private static final String SCHEMA_FILE = "/_schema.json";

  /** Only for finding out whether something exists, which no grant hides, and for fences. */
  StoreIo unchecked() {
    return new StoreIo(store, _ -> {});
  }

  @Override
  public String folderOf(String name) {
    return url + "/" + name.replace('.', '/');
  }

  @Override
  public Optional<String> urlOf(String table) {
    String folder = folderOf(table);
    return new TableFolder(unchecked(), StoreIo.plain(folder)).hasTable()
        ? Optional.of(IcebergUrl.of(folder))
        : Optional.empty();
  }

  /** For a reader that has not found this table. */
  public JobException absent(String table) {
    var home = new TableFolder(unchecked(), StoreIo.plain(folderOf(table)));
    return home.hasTable() ? Catalog.noTable(table) : home.absent(table, Catalog.noTable(table));
  }

  @Override
  public String newUrl(String table, @Nullable String location) {
    String folder = newFolder(table);
    if (stored(StoredSql.Kind.VIEW, Directory.viewOf(table), unchecked()).get().isPresent()) {
      throw Directory.isView(table);
    }
    requireAt(table, location);
    return IcebergUrl.of(folder);
  }

  private void requireAt(String name, @Nullable String location) {
    if (location != null && !Catalog.isSameFolder(folderOf(name), location)) {
      throw new JobException(
          ErrorCode.NOT_SUPPORTED,
          "In a warehouse, %s can only lie at %s. Leave LOCATION out."
              .formatted(name, folderOf(name)));
    }
  }

  @Override
  public String newSchemaFolder(String schema, @Nullable String location) {
    if (schema.contains(".")) {
      throw new JobException(
          ErrorCode.NOT_SUPPORTED, "In a warehouse, a schema's name has no dot.");
    }
    requireAt(schema, location);
    return folderOf(schema);
  }

  @Override
  public String newFolder(String name) {
    if (!hasSchema(Directory.schemaOf(name))) {
      throw Directory.noSchema(name);
    }
    return folderOf(name);
  }

  @Override
  public boolean hasSchema(String name) {
    return schema(name, unchecked()).get().isPresent();
  }

  @Override
  public List<String> names(String schema) {
    return namesIn(folderOf(schema));
  }

  @Override
  public Map<String, String> unusableTables(String schema) {
    String folder = StoreIo.plain(folderOf(schema));
    return store.folders(folder).stream()
        .filter(
            last ->
                !IcebergUrl.isNamePart(last)
                    && new TableFolder(unchecked(), folder + "/" + last).hasTable())
        .collect(Collectors.toMap(last -> last, last -> folder + "/" + last));
  }

  private List<String> namesIn(String folder) {
    return store.folders(StoreIo.plain(folder)).stream().filter(IcebergUrl::isNamePart).toList();
  }

  @Override
  public List<String> schemas(@Nullable String parent) {
    if (parent != null) {
      return List.of();
    }
    List<String> names =
        Stream.concat(Stream.of(DEFAULT), namesIn(url).stream()).distinct().toList();
    return SideBySide.map(names, name -> Optional.of(name).filter(this::mayBeSchema)).stream()
        .flatMap(Optional::stream)
        .toList();
  }

  /** One team's damaged file fails no list of the others. */
  private boolean mayBeSchema(String name) {
    try {
      return hasSchema(name);
    } catch (JobException e) {
      if (e.code() != ErrorCode.BAD_DATA) {
        throw e;
      }
      return true;
    }
  }

  /** A folder that another engine has made is a schema too. */
  @Override
  public FolderSchema schema(String name, StoreIo io) {
    return new FolderSchema(
        this,
        name,
        io,
        new SlotFile<>(
            io,
            folderOf(name) + SCHEMA_FILE,
            Warehouse::properties,
            properties -> JsonUtil.mapper().valueToTree(properties).toString(),
            () ->
                name.equals(DEFAULT)
                        || (!name.contains(".") && store.hasFolder(StoreIo.plain(folderOf(name))))
                    ? Optional.of(Map.of())
                    : Optional.empty()));
  }

  /** The letter case in which a schema of this name was last about to be created. */
  SlotFile<String> spellingOf(String schema) {
    return new SlotFile<>(
        unchecked(),
        "%s/_spelling-%s.json".formatted(url, NameCase.fold(schema)),
        JsonNode::asText,
        name -> JsonUtil.mapper().valueToTree(name).toString(),
        Optional::empty);
  }

  /** Null unless a name has this folder. No grant is needed to keep a schema from being dropped. */
  @Nullable FolderSchema schemaAround(String folder) {
    String parent = folder.substring(0, folder.lastIndexOf('/'));
    String schema = parent.substring(parent.lastIndexOf('/') + 1);
    String name = schema + "." + folder.substring(parent.length() + 1);
    return IcebergUrl.isName(name)
            && ObjectStores.real(StoreIo.plain(folderOf(name))).equals(ObjectStores.real(folder))
        ? schema(schema, unchecked())
        : null;
  }

  private static Map<String, String> properties(JsonNode json) {
    return json.propertyStream()
        .collect(Collectors.toMap(Map.Entry::getKey, entry -> entry.getValue().asText()));
  }

  @Override
  public Slot<ViewMetadata> stored(StoredSql.Kind kind, String name, StoreIo io) {
    return new FolderView(kind, schema(Directory.schemaOf(name), unchecked()), io, folderOf(name));
  }

  @Override
  public void drop(
      String url,
      String uuid,
      boolean purge,
      Supplier<TableNeeds> use,
      StoreIo io,
      Attempt attempt) {
    new FolderDrop(io, IcebergUrl.place(url), uuid, use).run(attempt);
    if (!attempt.mayHaveActed()) {
      throw attempt.overtaken(IcebergUrl.place(url));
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
    stored(kind, name, io)
        .change(
            name,
            attempt,
            receipt,
            view -> {
              if (view.filter(each -> each.uuid().equals(uuid)).isEmpty()) {
                throw attempt.overtaken(name);
              }
              return Optional.empty();
            });
  }

  @Override
  public boolean finishRenamesOf(String name) {
    return false;
  }

  @Override
  public void rename(
      RestNames.Kind kind,
      String from,
      String to,
      String uuid,
      @Nullable String receipt,
      Attempt attempt) {
    throw new JobException(
        ErrorCode.NOT_SUPPORTED,
        "A warehouse's table cannot be renamed, since its name is its folder. Write CREATE TABLE %s AS SELECT * FROM %s, and drop that."
            .formatted(to, from));
  }
}
