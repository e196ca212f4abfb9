package dev.daybreak.storage.iceberg;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.NameCase;
import dev.daybreak.storage.iceberg.metadata.StoreIo;
import dev.daybreak.storage.iceberg.rest.RestNames;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.iceberg.view.ViewMetadata;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the names of tables, views, functions and schemas. A name is {@code NAMESPACE.NAME}, and is
 * taken as it is spelt. Calls fail as a store's do.
 *
 * <p>Each {@code StoreIo} stands for the caller's grants.
 */
public interface Directory {
  /** The spellings that a name may have here, the best first. Only the later ones take listings. */
  default Stream<String> spellings(String name) {
    String schema = schemaOf(name);
    return Stream.concat(
            Stream.of(name, NameCase.fold(name)),
            Stream.of(schema)
                .flatMap(_ -> ifAllowed(() -> speltSchema(schema).stream().toList()))
                .flatMap(
                    spelt ->
                        ifAllowed(() -> names(spelt))
                            .filter(NameCase.sameAs(lastOf(name)))
                            .map(last -> spelt + "." + last)))
        .distinct();
  }

  /** The schema of this name in any letter case, as it is spelt here. */
  default Optional<String> speltSchema(String name) {
    Stream<String> listed =
        Stream.of(name)
            .flatMap(
                _ ->
                    ifAllowed(
                        () ->
                            name.contains(".")
                                ? speltSchema(schemaOf(name)).map(this::schemas).orElse(List.of())
                                : schemas(null)));
    return Stream.concat(Stream.of(name, NameCase.fold(name)), listed.filter(NameCase.sameAs(name)))
        .distinct()
        .filter(this::hasSchema)
        .findFirst();
  }

  /** A pool that may not list names finds only those that are written as they are spelt. */
  static Stream<String> ifAllowed(Supplier<List<String>> list) {
    List<String> names = new ArrayList<>();
    var _ = Races.refusalOf(() -> names.addAll(list.get()));
    return names.stream().sorted();
  }

  /** The URL by which jobs name a table, with its folder. Empty if there is none. */
  Optional<String> urlOf(String table);

  /** The same for a table that does not exist, in a schema that must. Nothing is created. */
  String newUrl(String table, @Nullable String location);

  /** The folder that a new name would get, in a schema that must exist. */
  String newFolder(String name);

  boolean hasSchema(String name);

  /** The names in a schema, without its own, that may be those of tables, views or functions. */
  List<String> names(String schema);

  /** The folders of a schema's tables whose names no statement can use, by those names. */
  Map<String, String> unusableTables(String schema);

  List<String> schemas(@Nullable String parent);

  /** A schema's properties. */
  Slot<Map<String, String>> schema(String name, StoreIo io);

  /** The folder whose grants cover a schema; null if only the catalog can choose one. */
  @Nullable String folderOf(String schema);

  /** The same for a schema that does not exist, and is asked to have this location. */
  @Nullable String newSchemaFolder(String schema, @Nullable String location);

  Slot<ViewMetadata> stored(StoredSql.Kind kind, String name, StoreIo io);

  /** Returns once the table of this UUID no longer has the name. */
  void drop(
      String url,
      String uuid,
      boolean purge,
      Supplier<TableNeeds> use,
      StoreIo io,
      Attempt attempt);

  /** The same for a view or a function. */
  void drop(
      StoredSql.Kind kind,
      String name,
      String folder,
      String uuid,
      @Nullable String receipt,
      StoreIo io,
      Attempt attempt);

  /** Returns once the table or view of this UUID has the new name. */
  void rename(
      RestNames.Kind kind,
      String from,
      String to,
      String uuid,
      @Nullable String receipt,
      Attempt attempt);

  /**
   * Finishes any rename from or to this name that is half done, so that no writer acts on the
   * moment in which a table has neither name.
   *
   * @return whether there may have been one
   */
  boolean finishRenamesOf(String name);

  static String schemaOf(String name) {
    return name.substring(0, name.lastIndexOf('.'));
  }

  static String lastOf(String name) {
    return name.substring(name.lastIndexOf('.') + 1);
  }

  /** The name that a view of this name has. */
  static String viewOf(String name) {
    return schemaOf(name) + "." + NameCase.fold(lastOf(name));
  }

  static JobException isView(String name) {
    return new JobException(
        ErrorCode.OUTPUT_EXISTS,
        "Cannot create the table %s: the catalog has a view of that name.".formatted(name));
  }

  static JobException noSchema(String name) {
    return new JobException(
        ErrorCode.TABLE_NOT_FOUND,
        "Cannot create %s: the catalog has no namespace %s. Create it, or correct the name."
            .formatted(name, schemaOf(name)));
  }
}
