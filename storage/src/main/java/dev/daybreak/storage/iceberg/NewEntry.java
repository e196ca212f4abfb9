package dev.daybreak.storage.iceberg;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.storage.store.Condition;
import dev.daybreak.storage.store.ObjectInfo;
import dev.daybreak.storage.store.StoreException;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.iceberg.catalog.TableIdentifier;

/**
 * A table or a view that a job creates in a catalog. It is made under a name of the job's own, that
 * is noted in its folder, and a rename publishes it.
 *
 * <p>Invariant: only the noted one is renamed, and the rename consumes it. A plain creation could
 * be repeated, since one that has been dropped looks like one that was never made.
 */
final class NewEntry {
  private static final String PREFIX = "daybreak_new_";
  private static final String CREATED = ".created";

  /** Follows the name of a note whose table the job has itself dropped, having lost the race. */
  private static final String WITHDRAWN = ".withdrawn";

  private static final Pattern UNPUBLISHED = Pattern.compile(PREFIX + "\\p{XDigit}{32}");

  private final RestNames names;
  private final TableIdentifier name;
  private final TableIdentifier ownName;
  private final JobTrace job;

  NewEntry(RestNames names, TableIdentifier name, JobTrace job) {
    this.names = names;
    this.name = name;
    this.job = job;
    ownName = TableIdentifier.of(name.namespace(), PREFIX + RestNames.digitsOf(job.job()));
  }

  static boolean isUnpublished(TableIdentifier table) {
    return UNPUBLISHED.matcher(table.name()).matches();
  }

  /**
   * Makes it under the job's own name, unless that has been noted under this key.
   *
   * @return its UUID; empty if it was made before, and no longer has that name
   * @throws JobException as {@code OUTPUT_EXISTS} if the job has withdrawn it, so no try can
   *     publish it
   */
  Optional<String> create(Function<TableIdentifier, RestNames.Entry> creation, UUID key) {
    StoreIo io = job.io();
    String note =
        io.urlOf(
            NextVersion.manifestPrefix(job.root(), job.job())
                + NextVersion.IN_CATALOG
                + key
                + CREATED);
    Optional<String> noted = textOf(note);
    Optional<RestNames.Entry> found = names.load(ownName);
    if (noted.isPresent()) {
      if (found.isEmpty()
          && textOf(note + WITHDRAWN).isPresent()
          && names.uuidAt(name).filter(noted.get()::startsWith).isEmpty()) {
        throw new JobException(
            ErrorCode.OUTPUT_EXISTS,
            "Cannot create %s: another writer's table or view took the name first."
                .formatted(name));
      }
      return found.filter(entry -> noteOf(entry).equals(noted.get())).map(RestNames.Entry::uuid);
    }
    RestNames.Entry entry = found.isPresent() ? found.get() : creation.apply(ownName);
    io.files().put(note, noteOf(entry).getBytes(UTF_8), Condition.IF_ABSENT);
    return Optional.of(entry.uuid());
  }

  /** A late copy of the creation makes a table of the same UUID, but with another file. */
  private static String noteOf(RestNames.Entry entry) {
    return entry.uuid() + " " + entry.file();
  }

  /**
   * Asks for it to get its name, and fails as a commit does. Only a look that finds it under
   * another name proves success: someone may have dropped it under its first.
   */
  void publish() {
    try {
      names.rename(ownName, name);
    } catch (StoreException e) {
      if (!Races.isDeclined(e)) {
        throw e;
      }
      if (ownUuid().isEmpty()) {
        // This may have answered a proxy's second copy of a rename that worked.
        throw new StoreException(StoreException.Kind.GIVEN_UP, String.valueOf(e.getMessage()), e);
      }
      if (Stream.of(RestNames.Kind.values())
          .anyMatch(kind -> new RestNames(names.client(), kind).load(name).isPresent())) {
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

  /** Whether a look shows that no rename can still be under way. */
  private boolean hasLeft() {
    try {
      return ownUuid().isEmpty();
    } catch (StoreException | JobException _) {
      return false;
    }
  }

  /** Whether a noted table has left the job's own name, other than by the job's own drop. */
  boolean mayHaveBeenPublished() {
    // Read first: another leader that withdraws the table notes that before it drops it.
    Optional<String> own = ownNote();
    return notes(false)
        .map(this::textOf)
        .anyMatch(noted -> !noted.equals(own) && !noted.equals(ownNote()));
  }

  /** Whether the table of this UUID still has the job's own name, or was dropped under it. */
  boolean isKeptBack(String uuid) {
    // In this order, for the same reason.
    Optional<String> own = ownNote();
    return Stream.concat(
            notes(false).map(this::textOf).filter(own::equals), notes(true).map(this::textOf))
        .flatMap(Optional::stream)
        .anyMatch(noted -> noted.startsWith(uuid));
  }

  /** For a job that has lost the name to another. */
  void withdraw() {
    Optional<String> own = ownNote();
    notes(false)
        .filter(note -> textOf(note).equals(own))
        .forEach(note -> job.io().files().put(note + WITHDRAWN, new byte[0], Condition.ALWAYS));
    drop();
  }

  /** Under any key, since a restore may have forgotten one. */
  private Stream<String> notes(boolean withdrawn) {
    List<String> files =
        job.io().metadataFiles(job.root()).stream()
            .map(ObjectInfo::url)
            .filter(job::isManifest)
            .toList();
    return files.stream()
        .filter(url -> url.endsWith(CREATED) && files.contains(url + WITHDRAWN) == withdrawn);
  }

  private Optional<String> textOf(String note) {
    return job.io().files().get(note).map(file -> new String(file.bytes(), UTF_8));
  }

  private Optional<String> ownNote() {
    return names.load(ownName).map(NewEntry::noteOf);
  }

  private Optional<String> ownUuid() {
    return names.uuidAt(ownName);
  }

  /** Drops the table if it still has the job's own name. Its files stay. */
  void drop() {
    try {
      if (ownUuid().isPresent()) {
        names.drop(ownName);
        if (ownUuid().isPresent()) {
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
