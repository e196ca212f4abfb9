package dev.daybreak.storage.iceberg;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.NameCase;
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
import org.jspecify.annotations.Nullable;

/**
 * A table or a view that a job creates in a catalog. Each try makes it under a new name of its own,
 * one of those is noted in its folder, and a rename publishes that.
 *
 * <p>Invariant: only the noted one is renamed, and a rename consumes it: either the one that
 * publishes it, or the one that withdraws it. A plain creation could be repeated, since one that
 * has been dropped looks like one that was never made.
 *
 * <p>A try's table stays until another has been noted, where the catalog allows that. Its note may
 * land late, and a noted table that is gone looks as if it had been published.
 */
final class NewEntry {
  private static final String PREFIX = "daybreak_new_";

  private static final String CREATED = ".created";

  /** Follows the name of a note whose table has been seen where nothing can publish it. */
  private static final String WITHDRAWN = ".withdrawn";

  /**
   * It has 10 digits for the wanted name, 11 for the job, 10 for the try, and then 1 if it is
   * withdrawn.
   */
  private static final Pattern UNPUBLISHED = Pattern.compile(PREFIX + "\\p{XDigit}{32}");

  /** The file at this URL has the UUID, a space and the name. */
  private record Note(String url, String uuid, TableIdentifier name) {}

  private final RestNames names;
  private final TableIdentifier name;
  private final String ownPrefix;
  private final JobTrace job;
  private @Nullable Note created;

  NewEntry(RestNames names, TableIdentifier name, JobTrace job) {
    this.names = names;
    this.name = name;
    this.job = job;
    ownPrefix = prefixFor(name) + RestNames.digitsOf(job.job()).substring(0, 11);
  }

  private static String prefixFor(TableIdentifier name) {
    return PREFIX + RestNames.digitsOf(name.name()).substring(0, 10);
  }

  /** Stops every job that is about to publish something under a name which is taken. */
  static void withdrawAll(CatalogClient client, TableIdentifier name) {
    for (RestNames names : RestNames.allOf(client)) {
      for (TableIdentifier waiting : names.in(name.namespace()).toList()) {
        if (waiting.name().startsWith(prefixFor(name)) && !waiting.equals(withdrawn(waiting))) {
          setAside(names, waiting);
        }
      }
    }
  }

  private static void setAside(RestNames names, TableIdentifier waiting) {
    StoreException refusal = Races.refusalOf(() -> names.rename(waiting, withdrawn(waiting)));
    if (names.load(waiting).isPresent()) {
      throw requireNonNullElse(refusal, stillThere(waiting));
    }
  }

  static boolean isUnpublished(TableIdentifier table) {
    return UNPUBLISHED.matcher(table.name()).matches();
  }

  private static TableIdentifier withdrawn(TableIdentifier own) {
    return TableIdentifier.of(own.namespace(), own.name().replaceFirst(".$", "1"));
  }

  /**
   * Makes it under a name of the job's own, unless one has been noted under this key.
   *
   * @return its UUID; empty if it was made before, and no longer has that name
   * @throws JobException as {@code OUTPUT_EXISTS} if the job has withdrawn it, so no try can
   *     publish it
   */
  Optional<String> create(
      Function<TableIdentifier, RestNames.Entry> creation, UUID key, Attempt attempt) {
    Optional<String> uuid = findOrMake(creation, key, attempt);
    if (uuid.isPresent() && attempt.mayHaveActed()) {
      var _ = dropUnnoted(attempt);
    }
    // A table in a transit may need its name back. One that is opened later withdraws this entry.
    for (Transit transit : Transit.of(names.client(), name)) {
      var _ = transit.close(null);
    }
    return uuid;
  }

  private Optional<String> findOrMake(
      Function<TableIdentifier, RestNames.Entry> creation, UUID key, Attempt attempt) {
    StoreIo io = job.io();
    String url =
        io.urlOf(
            NextVersion.manifestPrefix(job.root(), job.job())
                + NextVersion.IN_CATALOG
                + key
                + CREATED);
    if (noteAt(url).orElse(null) instanceof Note note) {
      created = note;
      if (names.has(note.name, note.uuid)) {
        return Optional.of(note.uuid);
      }
      if (isKeptBack(note)) {
        withdraw();
        throw new JobException(
            hasTwin() ? ErrorCode.WRITE_CONFLICT : ErrorCode.OUTPUT_EXISTS,
            "Cannot create %s: another writer's table or view took the name first."
                .formatted(name));
      }
      return Optional.empty();
    }
    TableIdentifier own =
        TableIdentifier.of(
            name.namespace(),
            ownPrefix + RestNames.digitsOf(UUID.randomUUID().toString()).substring(0, 10) + "0");
    String uuid;
    try {
      uuid = creation.apply(own).uuid();
    } catch (StoreException e) {
      throw Races.isDeclined(e) ? declined(own, e, attempt) : e;
    }
    names
        .client()
        .awaitSight(() -> names.load(own).or(() -> names.load(withdrawn(own))).isPresent());
    try {
      attempt.confirm();
      io.files().put(url, (uuid + " " + own.name()).getBytes(UTF_8), Condition.IF_ABSENT);
    } catch (StoreException e) {
      if (e.kind() != StoreException.Kind.DOUBTFUL
          && e.kind() != StoreException.Kind.GIVEN_UP
          && noteAt(url).filter(note -> note.name.equals(own)).isEmpty()) {
        tidy(own);
      }
      throw e;
    }
    created = new Note(url, uuid, own);
    return Optional.of(uuid);
  }

  /** Clears the way for the next try, and gives the cause to report. */
  private RuntimeException declined(TableIdentifier own, StoreException refusal, Attempt attempt) {
    if (refusal.kind() == StoreException.Kind.CONDITION_FAILED) {
      // This may have answered a proxy's second copy of a creation that worked.
      tidy(own);
      releaseFolder();
    } else if (new RestSchema(names.client(), name.namespace()).get().isEmpty()) {
      return Directory.noSchema(name.toString());
    }
    // A catalog may allow only one table in a folder.
    return attempt.mayHaveActed() && dropUnnoted(attempt)
        ? new StoreException(
            StoreException.Kind.CONDITION_FAILED, String.valueOf(refusal.getMessage()), refusal)
        : refusal;
  }

  /**
   * The folder was learnt by staging a table of the wanted name. A catalog may keep it for that
   * table, until the name is staged elsewhere.
   */
  private void releaseFolder() {
    var _ =
        Races.refusalOf(
            () ->
                names.client().stageEmpty(RestDirectory.asUsersName(name), job.root() + "-unused"));
  }

  /** What the catalog will not drop stays under a name that no list shows, and holds up nothing. */
  private void tidy(TableIdentifier own) {
    var _ = Races.refusalOf(() -> names.drop(own));
  }

  /** Those of earlier tries that failed before their note. Returns whether there were any. */
  private boolean dropUnnoted(Attempt attempt) {
    boolean any = false;
    for (TableIdentifier own : ownNames()) {
      if (notes().noneMatch(note -> own.equals(note.name) || own.equals(withdrawn(note.name)))) {
        attempt.confirm();
        any |= Races.refusalOf(() -> names.drop(own)) == null;
      }
    }
    return any;
  }

  /**
   * Asks for what {@link #create} has made to get its name, and fails as a commit does. Only a look
   * that finds it under another name proves success: someone may have dropped it under its first.
   */
  void publish() {
    names.client().newEntries.creating(name.toString(), this::rename);
  }

  /** Whether a table or a view has the name in another letter case. */
  private boolean hasTwin() {
    return RestNames.allOf(names.client()).stream()
        .flatMap(
            kind ->
                Directory.ifAllowed(
                    () -> kind.in(name.namespace()).map(TableIdentifier::name).toList()))
        .anyMatch(other -> NameCase.same(other, name.name()) && !other.equals(name.name()));
  }

  private void rename() {
    Note note = requireNonNull(created);
    if (hasTwin()) {
      withdraw();
      throw new StoreException(
          StoreException.Kind.CONDITION_FAILED, "Another writer has taken %s.".formatted(name));
    }
    try {
      names.rename(note.name, name);
    } catch (StoreException e) {
      if (!Races.isDeclined(e)) {
        throw e;
      }
      if (!isKeptBack(note)) {
        // This may have answered a proxy's second copy of a rename that worked.
        throw new StoreException(StoreException.Kind.GIVEN_UP, String.valueOf(e.getMessage()), e);
      }
      if (names.has(note.name, note.uuid)
          && RestNames.allOf(names.client()).stream().allMatch(kind -> kind.load(name).isEmpty())) {
        throw e;
      }
      withdraw();
      throw new StoreException(
          StoreException.Kind.CONDITION_FAILED, String.valueOf(e.getMessage()), e);
    }
    if (!hasLeft(note)) {
      throw new StoreException(
          StoreException.Kind.DOUBTFUL,
          "A rename to %s was answered, but cannot be seen. Check what stands before the catalog."
              .formatted(name));
    }
  }

  /** Whether a look shows that no rename can still be under way. */
  private boolean hasLeft(Note note) {
    try {
      return names.load(note.name).isEmpty();
    } catch (StoreException | JobException _) {
      return false;
    }
  }

  /** Whether a noted table has left the job's own name, other than by its withdrawal. */
  boolean mayHaveBeenPublished() {
    return !notes().allMatch(this::isKeptBack);
  }

  /** Whether the table of this UUID still has the job's own name, or has been withdrawn. */
  boolean isKeptBack(String uuid) {
    return notes().anyMatch(note -> note.uuid.equals(uuid) && isKeptBack(note));
  }

  /** It looks in the order in which another leader would move the table. */
  private boolean isKeptBack(Note note) {
    return names.has(note.name, note.uuid)
        || names.has(withdrawn(note.name), note.uuid)
        || job.io().files().get(note.url + WITHDRAWN).isPresent();
  }

  /**
   * For a job that has lost the name to another. A plain drop would race with a late rename that
   * publishes the table, and no look could tell which had won.
   */
  void withdraw() {
    for (Note note : notes().toList()) {
      TableIdentifier aside = withdrawn(note.name);
      if (names.has(note.name, note.uuid)) {
        setAside(names, note.name);
      }
      if (names.has(aside, note.uuid)) {
        job.io().files().put(note.url + WITHDRAWN, new byte[0], Condition.ALWAYS);
        tidy(aside);
      }
    }
  }

  /** Under any key, since a restore may have forgotten one. */
  private Stream<Note> notes() {
    return job.io().metadataFiles(job.root()).stream()
        .map(ObjectInfo::url)
        .filter(url -> job.isManifest(url) && url.endsWith(CREATED))
        .flatMap(url -> noteAt(url).stream());
  }

  private Optional<Note> noteAt(String url) {
    return job.io()
        .files()
        .get(url)
        .map(file -> new String(file.bytes(), UTF_8).split(" ", 2))
        // Whoever may write the folder must not get the pool to rename another's table.
        .filter(words -> words.length == 2 && words[1].startsWith(ownPrefix))
        .map(words -> new Note(url, words[0], TableIdentifier.of(name.namespace(), words[1])));
  }

  private List<TableIdentifier> ownNames() {
    try {
      return names.in(name.namespace()).filter(each -> each.name().startsWith(ownPrefix)).toList();
    } catch (StoreException e) {
      // A pool that may only append need not be allowed to ask for other names.
      if (e.kind() != StoreException.Kind.REFUSED) {
        throw e;
      }
      return List.of();
    }
  }

  /** For a job that has ended: drops whatever still has a name of its own. The files stay. */
  void drop() {
    for (TableIdentifier own : ownNames()) {
      if (Races.refusalOf(() -> names.drop(own)) == null && names.load(own).isPresent()) {
        throw stillThere(own);
      }
    }
  }

  private static StoreException stillThere(TableIdentifier own) {
    return new StoreException(
        StoreException.Kind.TRY_AGAIN,
        "A removal of %s was answered, but it is still there.".formatted(own));
  }
}
