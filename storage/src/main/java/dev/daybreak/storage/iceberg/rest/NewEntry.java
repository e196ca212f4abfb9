package dev.daybreak.storage.iceberg.rest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.NameCase;
import dev.daybreak.plan.table.IcebergUrl;
import dev.daybreak.storage.iceberg.Attempt;
import dev.daybreak.storage.iceberg.Directory;
import dev.daybreak.storage.iceberg.Races;
import dev.daybreak.storage.iceberg.commit.JobTrace;
import dev.daybreak.storage.iceberg.commit.NextVersion;
import dev.daybreak.storage.iceberg.metadata.StoreIo;
import dev.daybreak.storage.store.Condition;
import dev.daybreak.storage.store.ObjectInfo;
import dev.daybreak.storage.store.StoreException;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.iceberg.catalog.Namespace;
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
 * <p>Invariant: none that has or may get a note is dropped before its withdrawal is recorded. A
 * noted table that is gone would look as if it had been published. After a withdrawal the job may
 * note another.
 *
 * <p>Invariant: a creator makes its table, withdraws those that wait for another spelling of its
 * name, looks for such a twin, and only then publishes. So of two, one stops or sees the other.
 */
public final class NewEntry {
  private static final String PREFIX = "daybreak_new_";

  private static final String CREATED = ".created";

  /**
   * Follows the name of a table that has been seen where nothing can publish it. In 0.4.0 it
   * followed its note's.
   */
  private static final String WITHDRAWN = ".withdrawn";

  /**
   * It has 5 digits for the wanted name in any case, 5 for its spelling, 11 for the job, 10 for the
   * try, and then 1 if it is withdrawn.
   */
  private static final Pattern UNPUBLISHED = Pattern.compile(PREFIX + "\\p{XDigit}{32}");

  /** The file at this URL has the UUID, a space and the name. */
  private record Note(String url, String uuid, TableIdentifier name) {}

  private final RestNames names;
  private final TableIdentifier name;
  private final String ownPrefix;
  private final JobTrace job;
  private @Nullable Note created;

  public NewEntry(RestNames names, TableIdentifier name, JobTrace job) {
    this.names = names;
    this.name = name;
    this.job = job;
    ownPrefix = prefixFor(name) + RestNames.digitsOf(job.job()).substring(0, 11);
  }

  private static String prefixFor(TableIdentifier name) {
    return prefixInAnyCase(name) + RestNames.digitsOf(name.name()).substring(5, 10);
  }

  private static String prefixInAnyCase(TableIdentifier name) {
    return PREFIX + RestNames.digitsOf(NameCase.fold(name.name())).substring(0, 5);
  }

  /** In 0.4.0 the first digits too were of the spelling. */
  private boolean isOwn(String table) {
    int start = prefixInAnyCase(name).length();
    return UNPUBLISHED.matcher(table).matches()
        && table.startsWith(ownPrefix.substring(start), start);
  }

  /** Stops every job that is about to publish something under a name which is taken. */
  static void withdrawAll(CatalogClient client, TableIdentifier name) {
    setAllAside(client, name, waiting -> waiting.startsWith(prefixFor(name)));
  }

  /** The same for the name's other spellings. Then gives those that have been published. */
  static List<TableIdentifier> stopTwins(CatalogClient client, TableIdentifier name) {
    setAllAside(
        client,
        name,
        waiting ->
            waiting.startsWith(prefixInAnyCase(name)) && !waiting.startsWith(prefixFor(name)));
    return twinsOf(client, name);
  }

  private static void setAllAside(
      CatalogClient client, TableIdentifier name, Predicate<String> test) {
    for (RestNames names : RestNames.allOf(client)) {
      for (TableIdentifier waiting : beside(names, name, test).toList()) {
        if (isUnpublished(waiting) && !waiting.equals(withdrawn(waiting))) {
          setAside(names, waiting);
        }
      }
    }
  }

  /**
   * Empties a schema that is to be dropped of what no list shows. A creator that is still at work
   * finds its table withdrawn, if its folder may be written.
   */
  static void dropAllIn(CatalogClient client, Namespace schema, StoreIo io, Attempt attempt) {
    for (RestNames names : RestNames.allOf(client)) {
      for (TableIdentifier stray : names.in(schema).filter(NewEntry::isUnpublished).toList()) {
        attempt.confirm();
        TableIdentifier aside = withdrawn(stray);
        if (!stray.equals(aside) && Races.refusalOf(() -> setAside(names, stray)) != null) {
          names.drop(stray);
        }
        if (names.load(aside).orElse(null) instanceof RestNames.Entry entry) {
          tellCreator(entry, aside, io);
          names.drop(aside);
        }
      }
    }
  }

  private static void tellCreator(RestNames.Entry entry, TableIdentifier aside, StoreIo io) {
    try {
      if (entry.receipts().newest() instanceof String creator) {
        String root = IcebergUrl.place(IcebergUrl.of(StoreIo.plain(entry.location())));
        var job = new JobTrace(StoreIo.below(root, io.store(), io::urlOf), root, creator);
        var _ = Races.refusalOf(() -> recordWithdrawal(job, aside));
      }
    } catch (JobException e) {
      if (e.code().fault() != ErrorCode.Fault.USER) {
        throw e;
      }
    }
  }

  private static void recordWithdrawal(JobTrace job, TableIdentifier aside) {
    job.io().files().put(fileNamed(job, aside.name() + WITHDRAWN), new byte[0], Condition.ALWAYS);
  }

  private static List<TableIdentifier> twinsOf(CatalogClient client, TableIdentifier name) {
    return RestNames.allOf(client).stream()
        .flatMap(names -> beside(names, name, NameCase.sameAs(name.name())))
        .filter(other -> !other.equals(name))
        .toList();
  }

  /** A pool that may only append need not be allowed to ask for other names. */
  private static Stream<TableIdentifier> beside(
      RestNames names, TableIdentifier name, Predicate<String> test) {
    return Directory.ifAllowed(() -> names.in(name.namespace()).map(TableIdentifier::name).toList())
        .filter(test)
        .map(last -> TableIdentifier.of(name.namespace(), last));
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
   * @throws JobException as {@code OUTPUT_EXISTS} if the name is taken and the job has withdrawn
   *     it, so no try can publish it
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
    String url = fileNamed(job, key + CREATED);
    for (int n = 1; noteAt(url).orElse(null) instanceof Note note; n++) {
      created = note;
      if (names.has(note.name, note.uuid)) {
        return Optional.of(note.uuid);
      }
      if (!isKeptBack(note)) {
        return Optional.empty();
      }
      withdraw(note);
      url = fileNamed(job, key + "-" + n + CREATED);
    }
    if (created != null) {
      boolean twin = !twinsOf(names.client(), name).isEmpty();
      if (twin || isTaken()) {
        withdraw();
        throw new JobException(
            twin ? ErrorCode.WRITE_CONFLICT : ErrorCode.OUTPUT_EXISTS,
            "Cannot create %s: another writer's table or view took the name first."
                .formatted(name));
      }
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

  private static String fileNamed(JobTrace job, String ending) {
    return job.io()
        .urlOf(NextVersion.manifestPrefix(job.root(), job.job()) + NextVersion.IN_CATALOG + ending);
  }

  private boolean isTaken() {
    return RestNames.allOf(names.client()).stream().anyMatch(kind -> kind.load(name).isPresent());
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
        if (!own.equals(withdrawn(own))) {
          setAside(names, own);
        }
        any |= names.load(withdrawn(own)).isPresent() && discard(withdrawn(own));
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

  private void rename() {
    Note note = requireNonNull(created);
    if (!stopTwins(names.client(), name).isEmpty()) {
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
      if (names.has(note.name, note.uuid) && !isTaken()) {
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
        || Stream.of(fileNamed(job, withdrawn(note.name).name() + WITHDRAWN), note.url + WITHDRAWN)
            .anyMatch(url -> job.io().files().get(url).isPresent());
  }

  /**
   * For a job that has lost the name to another. A plain drop would race with a late rename that
   * publishes the table, and no look could tell which had won.
   */
  void withdraw() {
    notes().toList().forEach(this::withdraw);
  }

  private void withdraw(Note note) {
    if (names.has(note.name, note.uuid)) {
      setAside(names, note.name);
    }
    if (names.has(withdrawn(note.name), note.uuid)) {
      var _ = discard(withdrawn(note.name));
    }
  }

  /**
   * Takes a table that was seen under its withdrawn name, and returns whether the catalog dropped
   * it.
   */
  private boolean discard(TableIdentifier aside) {
    recordWithdrawal(job, aside);
    return Races.refusalOf(() -> names.drop(aside)) == null;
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
        .filter(words -> words.length == 2 && isOwn(words[1]))
        .map(words -> new Note(url, words[0], TableIdentifier.of(name.namespace(), words[1])));
  }

  private List<TableIdentifier> ownNames() {
    return beside(names, name, this::isOwn).toList();
  }

  /** For a job that has ended: drops whatever still has a name of its own. The files stay. */
  public void drop() {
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
