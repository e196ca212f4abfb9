package dev.daybreak.storage.iceberg;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.storage.store.Room;
import dev.daybreak.storage.store.StoreException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.apache.iceberg.MetadataUpdate;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.UpdateRequirement;
import org.apache.iceberg.UpdateRequirements;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.rest.RESTUtil;
import org.apache.iceberg.rest.ResourcePaths;
import org.apache.iceberg.rest.requests.CreateTableRequest;
import org.apache.iceberg.rest.requests.UpdateTableRequest;
import org.apache.iceberg.rest.responses.GetNamespaceResponse;
import org.apache.iceberg.rest.responses.ListNamespacesResponse;
import org.apache.iceberg.rest.responses.ListTablesResponse;
import org.apache.iceberg.rest.responses.LoadTableResponse;
import org.apache.iceberg.rest.responses.LoadViewResponse;
import org.apache.iceberg.types.Types;
import org.jspecify.annotations.Nullable;

/** A name in a REST catalog, and the table that it has or may get. */
final class CatalogEntry implements TableHome {
  private final Supplier<CatalogClient> client;
  private final TableIdentifier name;

  CatalogEntry(Supplier<CatalogClient> client, String name) {
    this.client = client;
    this.name = TableIdentifier.parse(name);
  }

  @Override
  public long nowMillis() {
    return client.get().nowMillis();
  }

  @Override
  public Optional<Version> current() {
    return load(name).map(table -> new Version(table, 0, true));
  }

  private Optional<TableMetadata> load(TableIdentifier table) {
    return client
        .get()
        .get(paths -> paths.table(table), Map.of("snapshots", "all"), LoadTableResponse.class)
        .map(LoadTableResponse::tableMetadata);
  }

  @Override
  public Optional<Version> settled() {
    return current();
  }

  private void requireNamespace() {
    if (client
        .get()
        .get(paths -> paths.namespace(name.namespace()), Map.of(), GetNamespaceResponse.class)
        .isEmpty()) {
      throw new JobException(
          ErrorCode.TABLE_NOT_FOUND,
          "Cannot create the table %s: the catalog has no namespace %s. Create it, or correct the name."
              .formatted(name, name.namespace()));
    }
  }

  /** The folder that the catalog would give the table. Nothing is created. */
  String newLocation() {
    requireNamespace();
    if (isView()) {
      throw new JobException(
          ErrorCode.OUTPUT_EXISTS,
          "Cannot create the table %s: the catalog has a view of that name.".formatted(name));
    }
    var anyColumns = new Schema(Types.NestedField.optional(1, "id", Types.LongType.get()));
    try {
      return stage(CreateTableRequest.builder().withSchema(anyColumns)).location();
    } catch (StoreException e) {
      if (e.kind() != StoreException.Kind.CONDITION_FAILED) {
        throw e;
      }
      return current().orElseThrow(() -> e).metadata().location();
    }
  }

  /** A catalog need not have views. If it hides one, the commit meets it. */
  private boolean isView() {
    try {
      return client
          .get()
          .get(paths -> paths.view(name), Map.of(), LoadViewResponse.class)
          .isPresent();
    } catch (StoreException _) {
      return false;
    }
  }

  @Override
  public boolean commit(@Nullable Version base, Next next, UUID key) {
    UpdateTableRequest request = base == null ? creation(next) : update(base.metadata(), next);
    Snapshot own = next.metadata().currentSnapshot();
    Map<String, String> headers =
        base == null ? Map.of(RESTUtil.IDEMPOTENCY_KEY_HEADER, creationKey(key)) : Map.of();
    TableMetadata reply =
        client.get().commit(paths -> paths.table(name), request, headers).tableMetadata();
    if (reply.snapshot(own.snapshotId()) == null) {
      throw new StoreException(
          StoreException.Kind.DOUBTFUL,
          "The catalog's reply to a commit to %s lacks the new snapshot. Check what stands before it."
              .formatted(name));
    }
    return true;
  }

  /**
   * A table that has been dropped looks like one that was never made. A catalog that keeps this key
   * answers a second creation as it did the first, and makes nothing. It wants a UUID of version 7.
   */
  private static String creationKey(UUID id) {
    return new UUID(id.getMostSignificantBits() & ~0xf000L | 0x7000L, id.getLeastSignificantBits())
        .toString();
  }

  /**
   * The library would require only the same snapshot. A change of columns or partitioning can rule
   * a job out too, and a request that is under way must then fail.
   */
  private static UpdateTableRequest update(TableMetadata base, Next next) {
    List<UpdateRequirement> requirements =
        new ArrayList<>(UpdateRequirements.forUpdateTable(base, next.changes()));
    requirements.add(new UpdateRequirement.AssertCurrentSchemaID(base.currentSchemaId()));
    requirements.add(new UpdateRequirement.AssertDefaultSpecID(base.defaultSpecId()));
    return new UpdateTableRequest(requirements, next.changes());
  }

  /** One request makes the table and its first snapshot, so a job that fails leaves no table. */
  private UpdateTableRequest creation(Next next) {
    TableMetadata first = next.metadata();
    TableMetadata staged =
        stage(
            CreateTableRequest.builder()
                .withSchema(first.schema())
                .withPartitionSpec(first.spec())
                .withLocation(first.location()));
    List<MetadataUpdate> updates = new ArrayList<>();
    updates.add(new MetadataUpdate.AssignUUID(staged.uuid()));
    updates.add(new MetadataUpdate.UpgradeFormatVersion(first.formatVersion()));
    updates.add(new MetadataUpdate.SetProperties(staged.properties()));
    updates.addAll(next.changes());
    return new UpdateTableRequest(UpdateRequirements.forCreateTable(updates), updates);
  }

  private TableMetadata stage(CreateTableRequest.Builder table) {
    CreateTableRequest request = table.withName(name.name()).stageCreate().build();
    return client.get().stage(paths -> paths.tables(name.namespace()), request).tableMetadata();
  }

  @Override
  public boolean hasRenamed(Predicate<TableMetadata> test) {
    return new Search().finds(test);
  }

  /** Reads every table that the pool may see, those of the same namespace first. */
  private final class Search {
    private static final int TRIES = 4;

    /** What the catalog failed to answer for, which may be what is sought. */
    private @Nullable String unknown;

    boolean finds(Predicate<TableMetadata> test) {
      Deque<Namespace> unread = new ArrayDeque<>(List.of(name.namespace(), Namespace.empty()));
      Set<Namespace> known = new HashSet<>(unread);
      while (unread.poll() instanceof Namespace namespace) {
        if (!namespace.isEmpty()
            && tablesIn(namespace).stream()
                .anyMatch(
                    table ->
                        ifReadable(
                                "the table " + table,
                                () -> load(table).filter(test).map(_ -> table))
                            .isPresent())) {
          return true;
        }
        Map<String, String> parent =
            namespace.isEmpty()
                ? Map.of()
                : Map.of("parent", RESTUtil.namespaceToQueryParam(namespace));
        ifReadable(
                "a list of its namespaces",
                () ->
                    client
                        .get()
                        .get(ResourcePaths::namespaces, parent, ListNamespacesResponse.class))
            .ifPresent(
                below -> below.namespaces().stream().filter(known::add).forEach(unread::add));
      }
      if (unknown != null) {
        throw new JobException(
            ErrorCode.STORE_UNAVAILABLE,
            "The catalog does not give %s, where %s may be under a new name. Mend that in the catalog."
                .formatted(unknown, name));
      }
      return false;
    }

    private List<TableIdentifier> tablesIn(Namespace namespace) {
      String what = "the list of the tables in " + namespace;
      Optional<ListTablesResponse> tables =
          ifReadable(
              what,
              () ->
                  client
                      .get()
                      .get(paths -> paths.tables(namespace), Map.of(), ListTablesResponse.class));
      if (tables.isEmpty() && namespace.equals(name.namespace())) {
        requireNamespace();
        unknown = what;
      }
      return tables.map(ListTablesResponse::identifiers).orElse(List.of());
    }

    /**
     * Another table's trouble must not hold this one up. An outage fails the look at this one too.
     */
    private <T> Optional<T> ifReadable(String what, Supplier<Optional<T>> look) {
      for (int tries = 1; ; tries++) {
        try {
          return Room.OF_PROCESS.briefly(name.toString(), look);
        } catch (StoreException | JobException e) {
          var _ = Room.OF_PROCESS.briefly(name.toString(), CatalogEntry.this::current);
          boolean unanswered =
              e instanceof StoreException failure && failure.kind() != StoreException.Kind.REFUSED;
          if (tries >= (unanswered ? TRIES : 2)) {
            unknown = unanswered ? what : unknown;
            return Optional.empty();
          }
        }
      }
    }
  }
}
