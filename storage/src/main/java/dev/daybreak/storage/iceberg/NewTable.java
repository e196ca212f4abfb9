package dev.daybreak.storage.iceberg;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.daybreak.plan.JobException;
import dev.daybreak.storage.store.Condition;
import dev.daybreak.storage.store.ObjectInfo;
import dev.daybreak.storage.store.StoreException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.regex.Pattern;
import org.apache.iceberg.MetadataUpdate;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.UpdateRequirements;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.rest.RESTUtil;
import org.apache.iceberg.rest.requests.CreateTableRequest;
import org.apache.iceberg.rest.requests.UpdateTableRequest;

/**
 * A table that a job creates in a catalog. It is made under a name of the job's own, that is noted
 * in its folder, and a rename publishes it.
 *
 * <p>Invariant: only the noted table is renamed, and the rename consumes it. A plain creation could
 * be repeated, since a table that has been dropped looks like one that was never made.
 */
final class NewTable {
  private static final String PREFIX = "daybreak_new_";
  private static final String CREATED = ".created";

  /** Follows the name of a note whose table the job has itself dropped, having lost the race. */
  private static final String WITHDRAWN = ".withdrawn";

  private static final Pattern UNPUBLISHED = Pattern.compile(PREFIX + "\\p{XDigit}{32}");

  private final CatalogClient client;
  private final TableIdentifier name;
  private final TableIdentifier ownName;
  private final JobTrace job;

  NewTable(CatalogClient client, TableIdentifier name, JobTrace job) {
    this.client = client;
    this.name = name;
    this.job = job;
    String digits = NextVersion.uuidOf(job.job()).toString().replace("-", "");
    ownName = TableIdentifier.of(name.namespace(), PREFIX + digits);
  }

  static boolean isUnpublished(TableIdentifier table) {
    return UNPUBLISHED.matcher(table.name()).matches();
  }

  /**
   * Makes the table under the job's own name, unless that has been noted under this key.
   *
   * @return its UUID; empty if it was made before, and no longer has that name
   */
  Optional<String> create(TableHome.Next first, UUID key) {
    StoreIo io = job.io();
    String note =
        io.urlOf(
            NextVersion.manifestPrefix(job.root(), job.job())
                + NextVersion.IN_CATALOG
                + key
                + CREATED);
    Optional<String> noted = uuidIn(note);
    Optional<String> found = ownUuid();
    if (noted.isPresent()) {
      return found.filter(noted.get()::equals);
    }
    String uuid = found.isPresent() ? found.get() : client.commit(ownName, creation(first)).uuid();
    io.files().put(note, uuid.getBytes(UTF_8), Condition.IF_ABSENT);
    return Optional.of(uuid);
  }

  /** One request makes the table and its first snapshot. */
  private UpdateTableRequest creation(TableHome.Next next) {
    TableMetadata first = next.metadata();
    TableMetadata staged =
        client.stage(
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
    return new UpdateTableRequest(UpdateRequirements.forCreateTable(updates), updates);
  }

  /** Gives the table its name. It fails as a commit does. */
  void publish() {
    Map<String, String> key = RESTUtil.idempotencyHeaders();
    try {
      client.rename(ownName, name, key);
    } catch (StoreException e) {
      if (e.kind() == StoreException.Kind.DOUBTFUL && hasLeft() && catalogRemembersRename(key)) {
        return;
      }
      if (e.kind() != StoreException.Kind.REFUSED
          && e.kind() != StoreException.Kind.CONDITION_FAILED) {
        throw e;
      }
      if (client.load(ownName).isEmpty()) {
        // This may have answered a proxy's second copy of a rename that worked.
        throw new StoreException(StoreException.Kind.GIVEN_UP, String.valueOf(e.getMessage()), e);
      }
      if (client.load(name).isPresent()) {
        withdraw();
      }
      throw e;
    }
    if (!hasLeft()) {
      throw new StoreException(
          StoreException.Kind.DOUBTFUL,
          "A rename to %s was answered, but cannot be seen. Check what stands before the catalog."
              .formatted(name));
    }
  }

  /**
   * Whether a look shows that a rename has consumed the table. The reply cannot: it has no body, so
   * a gateway may have sent it in the catalog's place.
   */
  private boolean hasLeft() {
    try {
      return client.load(ownName).isEmpty() && mayHaveBeenPublished();
    } catch (StoreException | JobException _) {
      return false;
    }
  }

  /**
   * Asks for a lost reply again, which is the only proof left if the table has been dropped since.
   * With its source gone the request changes nothing, so only a catalog that keeps keys accepts it.
   */
  private boolean catalogRemembersRename(Map<String, String> key) {
    try {
      client.rename(ownName, name, key);
      return true;
    } catch (StoreException _) {
      return false;
    }
  }

  /** Whether a noted table has left the job's own name, other than by the job's own drop. */
  boolean mayHaveBeenPublished() {
    // Read first: another leader that withdraws the table notes that before it drops it.
    Optional<String> own = ownUuid();
    return openNotes().stream()
        .map(this::uuidIn)
        .anyMatch(noted -> !noted.equals(own) && !noted.equals(ownUuid()));
  }

  /** Whether the table of this UUID still has the job's own name, or was dropped under it. */
  boolean isKeptBack(String uuid) {
    Optional<String> table = Optional.of(uuid);
    // In this order, for the same reason.
    return ownUuid().equals(table)
        || notes(true).stream().map(this::uuidIn).anyMatch(table::equals);
  }

  private void withdraw() {
    Optional<String> own = ownUuid();
    openNotes().stream()
        .filter(note -> uuidIn(note).equals(own))
        .forEach(note -> job.io().files().put(note + WITHDRAWN, new byte[0], Condition.ALWAYS));
    drop();
  }

  /** Under any key, since a restore may have forgotten one. */
  private List<String> openNotes() {
    return notes(false);
  }

  private List<String> notes(boolean withdrawn) {
    List<String> files =
        job.io().metadataFiles(job.root()).stream()
            .map(ObjectInfo::url)
            .filter(job::isManifest)
            .toList();
    return files.stream()
        .filter(url -> url.endsWith(CREATED) && files.contains(url + WITHDRAWN) == withdrawn)
        .toList();
  }

  private Optional<String> uuidIn(String note) {
    return job.io().files().get(note).map(file -> new String(file.bytes(), UTF_8));
  }

  private Optional<String> ownUuid() {
    return client.load(ownName).map(table -> table.metadata().uuid());
  }

  /** Drops the table if it still has the job's own name. Its files stay. */
  void drop() {
    try {
      if (client.load(ownName).isPresent()) {
        client.drop(ownName);
        if (client.load(ownName).isPresent()) {
          throw new StoreException(
              StoreException.Kind.TRY_AGAIN,
              "A drop of %s was answered, but the table is still there.".formatted(ownName));
        }
      }
    } catch (StoreException e) {
      // A pool that may only append need not be allowed to ask for other names.
      if (e.kind() != StoreException.Kind.REFUSED) {
        throw e;
      }
    }
  }
}
