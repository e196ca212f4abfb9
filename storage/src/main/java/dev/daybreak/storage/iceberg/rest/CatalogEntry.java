package dev.daybreak.storage.iceberg.rest;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.Nodes;
import dev.daybreak.storage.iceberg.Attempt;
import dev.daybreak.storage.iceberg.Directory;
import dev.daybreak.storage.iceberg.DropNote;
import dev.daybreak.storage.iceberg.Races;
import dev.daybreak.storage.iceberg.TableHome;
import dev.daybreak.storage.iceberg.commit.JobTrace;
import dev.daybreak.storage.iceberg.metadata.StoreIo;
import dev.daybreak.storage.store.HeapBudget;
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
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.UpdateRequirement;
import org.apache.iceberg.UpdateRequirements;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.rest.requests.CreateTableRequest;
import org.apache.iceberg.rest.requests.UpdateTableRequest;
import org.apache.iceberg.rest.responses.GetNamespaceResponse;
import org.apache.iceberg.rest.responses.ListTablesResponse;
import org.apache.iceberg.rest.responses.LoadTableResponse;
import org.apache.iceberg.types.Types;
import org.jspecify.annotations.Nullable;

/** A name in a REST catalog, and the table that it has or may get. */
public final class CatalogEntry implements TableHome {
  private final Supplier<CatalogClient> client;
  private final TableIdentifier name;
  private @Nullable NewEntry created;
  private @Nullable String preparedUuid;
  private boolean seenGone;
  private boolean fenced;
  private final List<TableMetadata> aroundExpiries = new ArrayList<>();
  private Optional<LoadedTable> seen = Optional.empty();

  public CatalogEntry(Supplier<CatalogClient> client, String name) {
    this(client, TableIdentifier.parse(name));
  }

  private CatalogEntry(Supplier<CatalogClient> client, TableIdentifier name) {
    this.client = client;
    this.name = name;
  }

  @Override
  public long nowMillis() {
    return client.get().nowMillis();
  }

  @Override
  public Optional<Version> current() {
    seen = loaded();
    return seen.map(table -> new Version(table.metadata(), 0, true));
  }

  @Override
  public void requireAccess(StoreIo io) {
    seen.ifPresent(table -> table.requireOwnAccess(name.toString(), io));
  }

  public Optional<LoadedTable> loaded() {
    return client.get().load(name);
  }

  private Optional<TableMetadata> load(TableIdentifier table) {
    return client.get().load(table).map(LoadedTable::metadata);
  }

  /** The table, for a job that reads its files. It fails if the catalog does not allow that. */
  public Optional<LoadedTable> forReading() {
    Optional<LoadedTable> table = loaded();
    if (table.isPresent()
        && table.get().restriction(client.get().config()) instanceof String rule) {
      throw new JobException(
          ErrorCode.NOT_SUPPORTED,
          "Cannot read %s: the catalog sets %s for it, which Daybreak cannot apply. Read a copy that an engine which can has made."
              .formatted(name, rule));
    }
    return table;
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
      throw Directory.noSchema(name.toString());
    }
  }

  /** The folder that the catalog would give the table. Nothing is created. */
  String newLocation() {

    try {
      return client.get().stageEmpty(name, null);
    } catch (StoreException e) {
      if (e.kind() != StoreException.Kind.CONDITION_FAILED) {
        throw e;
      }
      return current().orElseThrow(() -> e).metadata().location();
    }
  }

  @Override
  public void prepare(@Nullable Version base, Next next, JobTrace job, UUID key, Attempt attempt) {
    if (base == null) {
      NewEntry table = newEntry(job);
      preparedUuid = table.create(ownName -> create(ownName, next), key, attempt).orElse(null);
      created = preparedUuid == null ? null : table;
    } else if (base.metadata().formatVersion() == 1 && attempt.mayHaveActed()) {
      stopEarlierTries(base);
    }
  }

  /**
   * An expiry moves no branch. And format 1 has no sequence numbers, so after a rollback and an
   * expiry any commit could land again. These also require the last column's id, which never goes
   * back.
   */
  @Override
  public void stopEarlierTries(Version current) {
    if (fenced) {
      return;
    }
    TableMetadata table = current.metadata();
    var unused =
        Types.NestedField.optional(
            table.lastColumnId() + 1, "daybreak_unused", Types.BooleanType.get());
    List<MetadataUpdate> changes =
        List.of(
            new MetadataUpdate.AddSchema(
                new Schema(Nodes.concat(table.schema().columns(), List.of(unused)))));
    var request =
        new UpdateTableRequest(UpdateRequirements.forUpdateTable(table, changes), changes);
    StoreException refusal = Races.refusalOf(() -> client.get().commit(name, request));
    fenced = refusal == null || refusal.kind() == StoreException.Kind.REFUSED;
    if (refusal == null || !fenced) {
      throw new StoreException(
          StoreException.Kind.CONDITION_FAILED, "%s has changed.".formatted(name));
    }
  }

  @Override
  public Optional<String> prepared() {
    return Optional.ofNullable(preparedUuid);
  }

  @Override
  public boolean hasKeptBack(JobTrace job, String uuid) {
    return newEntry(job).isKeptBack(uuid);
  }

  private NewEntry newEntry(JobTrace job) {
    return new NewEntry(new RestNames(client.get(), RestNames.Kind.TABLE), name, job);
  }

  /** One request makes the table and its first snapshot. */
  private RestNames.Entry create(TableIdentifier ownName, TableHome.Next next) {
    TableMetadata first = next.metadata();
    TableMetadata staged =
        client
            .get()
            .stage(
                ownName,
                CreateTableRequest.builder()
                    .withSchema(first.schema())
                    .withPartitionSpec(first.spec())
                    .withLocation(first.location()));
    List<MetadataUpdate> updates = new ArrayList<>();
    updates.add(new MetadataUpdate.AssignUUID(staged.uuid()));
    updates.add(new MetadataUpdate.UpgradeFormatVersion(first.formatVersion()));
    updates.add(new MetadataUpdate.SetProperties(staged.properties()));
    updates.addAll(next.changes());
    var request = new UpdateTableRequest(UpdateRequirements.forCreateTable(updates), updates);
    return RestNames.Entry.of(
        client
            .get()
            .post(paths -> paths.table(ownName), request, LoadTableResponse.class)
            .tableMetadata());
  }

  /** For a new table that has left the job's own name, and has not been found under another. */
  private RuntimeException gone() {
    String message = "The job has created the table %s, which is gone.".formatted(name);
    if (seenGone) {
      return new JobException(ErrorCode.OUTPUT_EXISTS, message);
    }
    // An earlier rename may have landed since the last look, so there must be another.
    seenGone = true;
    return new StoreException(StoreException.Kind.CONDITION_FAILED, message);
  }

  @Override
  public boolean commit(@Nullable Version base, Next next) {
    if (base == null) {
      if (created == null) {
        throw gone();
      }
      try {
        created.publish();
      } finally {
        client.get().forgetOffer(name);
      }
      return false;
    }
    if (expires(next)) {
      aroundExpiries.add(base.metadata());
    }
    TableMetadata reply = client.get().commit(name, update(base.metadata(), next));
    if (expires(next)) {
      aroundExpiries.add(reply);
    }
    if (next.changes().stream()
        .anyMatch(
            change ->
                change instanceof MetadataUpdate.AddSnapshot sent
                    && reply.snapshot(sent.snapshot().snapshotId()) == null)) {
      throw new StoreException(
          StoreException.Kind.DOUBTFUL,
          "The catalog's reply to a commit to %s lacks the new snapshot. Check what stands before it."
              .formatted(name));
    }
    return true;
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
    boolean expires = expires(next);
    if (base.formatVersion() == 1 || expires) {
      requirements.add(new UpdateRequirement.AssertLastAssignedFieldId(base.lastColumnId()));
    }
    if (expires) {
      // A rollback may have made one of them current.
      base.refs()
          .forEach(
              (ref, at) ->
                  requirements.add(
                      new UpdateRequirement.AssertRefSnapshotID(ref, at.snapshotId())));
    }
    return new UpdateTableRequest(requirements, next.changes());
  }

  private static boolean expires(Next next) {
    return next.changes().stream().anyMatch(MetadataUpdate.RemoveSnapshots.class::isInstance);
  }

  /** The versions that its expiries were built on, and those that the catalog answered with. */
  public List<TableMetadata> aroundExpiries() {
    return aroundExpiries;
  }

  @Override
  public boolean showsCreationBy(JobTrace job) {
    return newEntry(job).mayHaveBeenPublished();
  }

  @Override
  public void withdraw(JobTrace job) {
    newEntry(job).withdraw();
  }

  @Override
  public void deleteStraysOf(JobTrace job) {
    newEntry(job).drop();
  }

  @Override
  public Optional<DropNote> dropNote(JobTrace job, String uuid) {
    return DropNote.at(job.io(), DropNote.urlInCatalog(job.root(), uuid));
  }

  @Override
  public Optional<TableMetadata> findRenamed(Predicate<TableMetadata> test) {
    return new Search().find(test).map(Found::table);
  }

  /** The name that this table has now. It searches as {@link #findRenamed} does. */
  public Optional<CatalogEntry> movedTo(String uuid) {
    Optional<CatalogEntry> moved =
        new Search()
            .find(table -> uuid.equals(table.uuid()))
            .map(found -> new CatalogEntry(client, found.name));
    moved.ifPresent(entry -> entry.aroundExpiries.addAll(aroundExpiries));
    return moved;
  }

  private record Found(TableIdentifier name, TableMetadata table) {}

  /** Reads every table that the pool may see, those of the same namespace first. */
  private final class Search {
    private static final int TRIES = 4;

    /** What the catalog failed to answer for, which may be what is sought. */
    private @Nullable String unknown;

    Optional<Found> find(Predicate<TableMetadata> test) {
      Deque<Namespace> unread = new ArrayDeque<>(List.of(name.namespace(), Namespace.empty()));
      Set<Namespace> known = new HashSet<>(unread);
      while (unread.poll() instanceof Namespace namespace) {
        for (TableIdentifier table :
            namespace.isEmpty() ? List.<TableIdentifier>of() : tablesIn(namespace)) {
          Optional<TableMetadata> found =
              ifReadable("the table " + table, () -> load(table).filter(test));
          if (found.isPresent()) {
            return Optional.of(new Found(table, found.get()));
          }
        }
        ifReadable("a list of its namespaces", () -> client.get().namespaces(namespace))
            .orElse(List.of())
            .stream()
            .filter(known::add)
            .forEach(unread::add);
      }
      if (unknown != null) {
        throw new JobException(
            ErrorCode.STORE_UNAVAILABLE,
            "The catalog does not give %s, where %s may be under a new name. Mend that in the catalog."
                .formatted(unknown, name));
      }
      return Optional.empty();
    }

    private List<TableIdentifier> tablesIn(Namespace namespace) {
      String what = "the list of the tables in " + namespace;
      Optional<List<ListTablesResponse>> tables =
          ifReadable(
              what,
              () ->
                  client
                      .get()
                      .pages(
                          paths -> paths.tables(namespace),
                          Map.of(),
                          ListTablesResponse.class,
                          ListTablesResponse::nextPageToken));
      if (tables.isEmpty() && namespace.equals(name.namespace())) {
        requireNamespace();
        unknown = what;
      }
      return tables.orElse(List.of()).stream()
          .flatMap(page -> page.identifiers().stream())
          .filter(table -> !NewEntry.isUnpublished(table))
          .toList();
    }

    /**
     * Another table's trouble must not hold this one up. An outage fails the look at this one too.
     */
    private <T> Optional<T> ifReadable(String what, Supplier<Optional<T>> look) {
      for (int tries = 1; ; tries++) {
        try {
          return HeapBudget.OF_PROCESS.briefly(name.toString(), look);
        } catch (StoreException | JobException e) {
          var _ = HeapBudget.OF_PROCESS.briefly(name.toString(), CatalogEntry.this::current);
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
