package dev.daybreak.storage.iceberg.warehouse;

import static java.util.Objects.requireNonNull;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.table.IcebergUrl;
import dev.daybreak.storage.iceberg.Attempt;
import dev.daybreak.storage.iceberg.DropNote;
import dev.daybreak.storage.iceberg.Races;
import dev.daybreak.storage.iceberg.TableHome;
import dev.daybreak.storage.iceberg.commit.JobTrace;
import dev.daybreak.storage.iceberg.commit.NextVersion;
import dev.daybreak.storage.iceberg.commit.Receipts;
import dev.daybreak.storage.iceberg.metadata.SideBySide;
import dev.daybreak.storage.iceberg.metadata.StoreIo;
import dev.daybreak.storage.store.Condition;
import dev.daybreak.storage.store.HeapBudget;
import dev.daybreak.storage.store.ObjectInfo;
import dev.daybreak.storage.store.ObjectStores;
import dev.daybreak.storage.store.StoreException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.inmemory.InMemoryOutputFile;
import org.jspecify.annotations.Nullable;

/**
 * A table with no catalog. Its versions are {@code metadata/v1.metadata.json} and so on, and the
 * highest is current.
 *
 * <p>A catalog's are named {@code 00001-UUID.metadata.json}. It writes one before it commits, so
 * the highest of those may never have been current, and is read only if something names it.
 *
 * <p>Invariant: a job's version is hinted only after a look has found it current. One that the hint
 * has not reached may be a <em>stray</em>, which landed after its table was dropped. A stray is
 * deleted only on condition, or if a drop has used its number up, since a late delete could take a
 * real version of its number. One that stays is replaced, on condition, once the table gets there.
 */
public final class TableFolder implements TableHome {
  private static final String ENDING = "(?:\\.gz)?\\.metadata\\.json(?:\\.gz)?";
  private static final String UUID = "\\p{XDigit}{8}(?:-\\p{XDigit}{4}){3}-\\p{XDigit}{12}";
  private static final Pattern NUMBERED = Pattern.compile("v(\\d{1,9})" + ENDING);
  private static final Pattern OF_CATALOG = Pattern.compile("(\\d{1,9})-" + UUID + ENDING);
  private static final Pattern OF_HADOOP = Pattern.compile(UUID + ENDING);
  private static final Pattern CREATING = Pattern.compile("creating-(\\d{1,9})");
  private static final Pattern METADATA_FILE = Pattern.compile(".*" + ENDING);

  /** How long a bucket is assumed to take, at most, to finish a copy that it has begun. */
  private static final Duration COPY_TIME = Duration.ofSeconds(5);

  private record Name(int number, ObjectInfo file) {}

  /**
   * Its job is the one that made its snapshot, and its receipt the newest. A tombstone has neither.
   */
  private record Stray(Name name, String uuid, @Nullable String job, @Nullable String receipt) {
    Stray(Name name, TableMetadata table) {
      this(
          name,
          String.valueOf(table.uuid()),
          table.currentSnapshot() == null || DropMarks.isTombstone(table)
              ? null
              : NextVersion.jobOf(table.currentSnapshot()),
          DropMarks.isTombstone(table) ? null : Receipts.of(table).newest());
    }
  }

  private final StoreIo io;
  private final String root;
  private final String folder;
  private final VersionHint hint;
  private final @Nullable Warehouse warehouse;

  // What the last look found.
  private List<ObjectInfo> files = List.of();
  private final List<Stray> strays = new ArrayList<>();
  private DropMarks marks = DropMarks.among(List.of());
  private @Nullable Version tombstone;
  private Optional<Version> numbered = Optional.empty();

  // The last version that was sent.
  private String sentUrl = "";
  private long sentBytes;

  public TableFolder(StoreIo io, String root) {
    this(io, root, null);
  }

  /** Takes the pool's warehouse, in which the folder may lie. */
  public TableFolder(StoreIo io, String root, @Nullable Warehouse warehouse) {
    this.warehouse = warehouse;
    this.io = io;
    this.root = root;
    folder = root + "/metadata/";
    hint = new VersionHint(io, folder);
  }

  @Override
  public long nowMillis() {
    return System.currentTimeMillis();
  }

  @Override
  public Optional<Version> current() {
    if (METADATA_FILE.matcher(root).matches()) {
      return io.store().head(io.urlOf(root)).map(_ -> new Version(read(root), 0, false));
    }
    look();
    String ofCatalog =
        named(OF_CATALOG).stream().findFirst().map(name -> name.file.url()).orElse(null);
    if (ofCatalog == null) {
      return numbered;
    }
    TableMetadata latest = read(ofCatalog);
    if (numbered.isPresent()
        && numbered.get().metadata().lastUpdatedMillis() >= latest.lastUpdatedMillis()) {
      return numbered;
    }
    if (hint.names(ofCatalog)) {
      return Optional.of(new Version(latest, 0, false));
    }
    throw new JobException(
        ErrorCode.NOT_SUPPORTED,
        """
        The Iceberg table at %s belongs to a catalog, and only that knows which version was \
        committed. Name it as NAMESPACE.TABLE, or by the metadata file that the catalog gives, \
        such as %s."""
            .formatted(root, IcebergUrl.of(ofCatalog)));
  }

  /**
   * A listing is not of one moment, and the reads come after it. Beside a drop it may show only old
   * versions, and beside an expiry a real one looks like a stray. So a look counts only if it has
   * got as far as the hint and has found no stray, or if the next one is the same.
   */
  private void look() {
    var hinted = new AtomicInteger(Integer.MAX_VALUE);
    var last = new AtomicReference<List<Object>>(List.of());
    Races.until(
        root,
        () -> {
          files = io.metadataFiles(root);
          hint.read(files);
          marks = DropMarks.among(files);
          numbered = highestNumbered();
          int reached = Math.max(floor(), numbered.map(Version::number).orElse(0));
          boolean whole =
              hint.number() == 0
                  ? numbered.isEmpty()
                  : reached >= hinted.accumulateAndGet(hint.number(), Math::min);
          List<Object> seen = List.of(named(NUMBERED), marks, List.copyOf(strays));
          return (whole && strays.stream().map(Stray::uuid).allMatch(marks.uuids()::contains))
              || seen.equals(last.getAndSet(seen));
        });
  }

  private Optional<Version> highestNumbered() {
    strays.clear();
    tombstone = null;
    List<Name> names = named(NUMBERED);
    for (int i = 0; i < names.size(); i++) {
      Name name = names.get(i);
      List<Name> lower = names.subList(i + 1, names.size());
      if (!lower.isEmpty() && lower.getFirst().number == name.number) {
        throw new JobException(
            ErrorCode.BAD_DATA,
            """
            The Iceberg table at %s has two versions of one number, from writers that did not see \
            each other: %s and %s. Delete one, and make its change again."""
                .formatted(root, name.file.url(), lower.getFirst().file.url()));
      }
      var version = new Version(read(name.file.url()), name.number, true);
      boolean ruledOut = marks.rulesOut(version);
      if (!DropMarks.isTombstone(version.metadata())) {
        if (!ruledOut && !(isUnconfirmed(version) && isStray(version, lower))) {
          return Optional.of(version);
        }
      } else if (tombstone == null && (ruledOut || lower.isEmpty() || !isStray(version, lower))) {
        tombstone = version;
        if (!ruledOut || !mayHaveTable(lower)) {
          return Optional.empty();
        }
      }
      strays.add(new Stray(name, version.metadata()));
    }
    return Optional.empty();
  }

  /**
   * Whether another engine may have begun a table among these versions, below a tombstone that came
   * late. It would have the lowest, or the hinted one. The others may be too many to read.
   */
  private boolean mayHaveTable(List<Name> lower) {
    return lower.stream()
        .filter(name -> name.number == hint.number() || name.equals(lower.getLast()))
        .flatMap(name -> unlessDeleted(name).stream())
        .anyMatch(version -> !marks.rulesOut(version));
  }

  private Optional<Version> unlessDeleted(Name name) {
    try {
      return Optional.of(new Version(read(name.file.url()), name.number, true));
    } catch (JobException e) {
      if (e.code() != ErrorCode.INPUT_CHANGED) {
        throw e;
      }
      return Optional.empty();
    }
  }

  /** Whether there is a table. It reads no version unless one has been dropped here. */
  boolean hasTable() {
    files = io.metadataFiles(root);
    if (DropMarks.among(files).uuids().isEmpty()) {
      return !named(NUMBERED).isEmpty();
    }
    return current().isPresent();
  }

  /** Why the last look has found no table, if it has passed over a dropped one's versions. */
  public JobException absent(String table, JobException otherwise) {
    return marks.uuids().stream().anyMatch(this::hasStrayOf)
        ? new JobException(
            ErrorCode.TABLE_NOT_FOUND,
            "The table %s has been dropped. If you have copied it back, delete metadata/dropped-* in its folder."
                .formatted(table))
        : otherwise;
  }

  @Override
  public Set<String> dropped() {
    Set<String> uuids = new HashSet<>(marks.uuids());
    if (tombstone != null) {
      uuids.add(String.valueOf(tombstone.metadata().uuid()));
    }
    return uuids;
  }

  @Override
  public Optional<DropNote> dropNote(JobTrace job, String uuid) {
    return marks.numbers().get(uuid) instanceof Integer number
        ? DropNote.at(io, folder + DropMarks.nameFor(number, uuid))
        : tombstoneOf(uuid).map(TableFolder::noteOf);
  }

  private static DropNote noteOf(Version last) {
    return new DropNote(
        last.metadata().property(DropMarks.TOMBSTONE_KEY, ""), Receipts.of(last.metadata()));
  }

  /** The last version of this table, if the last look has listed it, even below a newer table's. */
  Optional<Version> tombstoneOf(String uuid) {
    return Stream.concat(
            Stream.ofNullable(tombstone),
            named(NUMBERED).stream()
                .filter(name -> name.number == marks.numbers().getOrDefault(uuid, -1))
                .flatMap(name -> unlessDeleted(name).stream()))
        .filter(
            last ->
                DropMarks.isTombstone(last.metadata())
                    && uuid.equals(String.valueOf(last.metadata().uuid())))
        .findFirst();
  }

  /** The last version of a table whose drop the last look has found unfinished. */
  @Nullable Version tombstone() {
    return tombstone;
  }

  /** A second tombstone of a table has come late, and must not take the first one's credit. */
  void mark(Version last) {
    String uuid = String.valueOf(last.metadata().uuid());
    if (!marks.uuids().contains(uuid)) {
      noteOf(last).write(io, folder + DropMarks.nameFor(last.number(), uuid));
    }
  }

  /** Deletes the versions that the last look has found dropped, and the hint of one. */
  void deleteVersions(Version last, boolean itself) {
    boolean othersLive = numbered.filter(live -> live.number() <= last.number()).isPresent();
    Stream<Name> dead = othersLive ? strays.stream().map(Stray::name) : named(NUMBERED).stream();
    var _ =
        SideBySide.map(
            dead.filter(name -> itself ? name.number == last.number() : name.number < last.number())
                .toList(),
            name -> {
              io.deleteIfStill(name.file.url(), name.file.etag());
              return name;
            });
    if (numbered.isEmpty() && !itself) {
      hint.delete();
    }
    if (itself) {
      deleteCreationsUpTo(last.number());
    }
  }

  /** A writer's hint may have come after a drop, and would keep other engines from the name. */
  void deleteStaleHint() {
    look();
    if (numbered.isEmpty() && hint.number() <= floor()) {
      hint.delete();
    }
  }

  private boolean isUnconfirmed(Version version) {
    TableMetadata table = version.metadata();
    return hint.number() < version.number()
        && (Receipts.of(table).newest() != null
            || (table.currentSnapshot() instanceof Snapshot snapshot
                && NextVersion.jobOf(snapshot) != null));
  }

  private boolean isStray(Version version, List<Name> lower) {
    TableMetadata table = version.metadata();
    if (lower.isEmpty()) {
      return table.currentSnapshot() != null
          && io.store().head(io.urlOf(table.currentSnapshot().manifestListLocation())).isEmpty();
    }
    // The version just below may be a stray of the same table.
    Name witness =
        lower.stream().filter(name -> name.number == hint.number()).findFirst().orElse(null);
    TableMetadata other;
    try {
      other = read((witness == null ? lower.getFirst() : witness).file.url());
    } catch (JobException cleanedUpOrDamaged) {
      return false;
    }
    // With no hint, the lower one may be the late one: a first version that took a freed number.
    return other.uuid() != null
        && !marks.uuids().contains(other.uuid())
        && (witness != null || version.number() != marks.floor() + 1)
        && !other.uuid().equals(table.uuid())
        && (witness != null || other.lastUpdatedMillis() > table.lastUpdatedMillis());
  }

  /**
   * Hadoop's catalog writes a version under a temporary name, sees that its number is free, and
   * renames it over whatever has come since. Without that file the rename fails, and it commits
   * again. Each look lists before it reads, so one that finds no such file reads what will stay.
   *
   * <p>In a bucket the rename is a copy and then a delete, and no delete stops a copy that has
   * begun. So the writer first gets time to finish, and so does its copy after the file is deleted.
   * Then the version is repeated under the next number, which hides a copy that is slower still. A
   * file that is written before the delete leaves that duty to the next leader too.
   */
  @Override
  public Optional<Version> settled() {
    boolean renamesAtOnce = ObjectStores.isLocal(root);
    Set<String> seen = new HashSet<>();
    while (true) {
      Optional<Version> current = current();

      if (current.isEmpty() || !isUnconfirmed(current.get())) {
        return current;
      }
      Version version = current.get();
      String contest = folder + "contested-" + version.number();
      List<String> rivals = rivalsOf(version);
      if (rivals.isEmpty()) {
        if (files.stream().map(ObjectInfo::url).noneMatch(contest::equals)) {
          return current;
        }
        put(version.number() + 1, version, version.metadata());
        io.deleteFile(contest);
        continue;
      }
      for (String rival : rivals) {
        if (renamesAtOnce) {
          io.deleteFile(rival);
        } else if (!seen.add(rival)) {
          io.files().put(io.urlOf(contest), new byte[0], Condition.ALWAYS);
          io.deleteFile(rival);
        }
      }
      if (!renamesAtOnce) {
        awaitCopy();
      }
    }
  }

  private void awaitCopy() {
    try {
      Thread.sleep(COPY_TIME);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new StoreException(
          StoreException.Kind.TRY_AGAIN,
          "The wait for another writer of %s was interrupted.".formatted(root),
          e);
    }
  }

  private List<String> rivalsOf(Version version) {
    return files.stream()
        .map(ObjectInfo::url)
        .filter(url -> OF_HADOOP.matcher(nameOf(url)).matches())
        .filter(url -> mayBecome(url, version.number()))
        .toList();
  }

  private boolean mayBecome(String temporary, int number) {
    List<TableMetadata.MetadataLogEntry> log;
    try {
      log = HeapBudget.OF_PROCESS.briefly(root, () -> read(temporary).previousFiles());
    } catch (JobException e) {
      if (e.code() == ErrorCode.LIMIT_EXCEEDED) {
        throw e;
      }
      // If it is gone, it may just have been renamed. If it is half written, its writer has yet to
      // look whether the number is free.
      return e.code() == ErrorCode.INPUT_CHANGED;
    }
    if (log.isEmpty()) {
      return number == 1;
    }
    Matcher base = NUMBERED.matcher(log.getLast().file().replaceFirst(".*/", ""));
    return base.matches() && numberIn(base) + 1 == number;
  }

  /** A hint that may not be written must refuse the job, before it hides the job's rows. */
  @Override
  public void prepare(@Nullable Version base, Next next, JobTrace job, UUID key, Attempt attempt) {
    if (base != null) {
      hint.requireWritable(base.number());
      return;
    }
    if (tombstone != null) {
      mark(tombstone);
    }
    if (floor() > 0) {
      FolderView.makeWayForTable(io, root);
    }
    if (warehouse != null && warehouse.schemaAround(root) instanceof FolderSchema schema) {
      io.files().put(io.urlOf(folder + "creating-" + (floor() + 1)), new byte[0], Condition.ALWAYS);
      schema.admit(root, io, attempt);
    }
  }

  /** Stops the creations that {@link FolderSchema} has admitted. False if one may have landed. */
  boolean stopCreations(String job) {
    return !io.briefly(root, this::hasTable)
        && (named(CREATING).stream().noneMatch(name -> name.number > floor())
            || FolderDrop.useUpNumber(io, root, job));
  }

  /** No creation can take a number that has been used. */
  private void deleteCreationsUpTo(int number) {
    named(CREATING).stream()
        .filter(name -> name.number <= number)
        .forEach(
            name -> {
              var _ = Races.refusalOf(() -> io.deleteFile(name.file.url()));
            });
  }

  /** A new table starts above this number. */
  private int floor() {
    return Math.max(marks.floor(), tombstone == null ? 0 : tombstone.number());
  }

  /** That the name was free proves nothing: a clean-up may have freed it, or a drop. */
  @Override
  public boolean commit(@Nullable Version base, Next next) {
    put((base == null ? floor() : base.number()) + 1, base, next.metadata());
    return false;
  }

  /** Rivals must race for one key, so its ending follows from the base, and not from the change. */
  private void put(int number, @Nullable Version base, TableMetadata metadata) {
    Map<String, String> properties = base == null ? Map.of() : base.metadata().properties();
    ObjectInfo stray = strayAt(number);
    String url =
        stray != null
            ? stray.url()
            : folder
                + "v"
                + number
                + TableMetadataParser.getFileExtension(
                    properties.getOrDefault(
                        TableProperties.METADATA_COMPRESSION,
                        TableProperties.METADATA_COMPRESSION_DEFAULT));
    // The parser closes its stream after a failure too, which must not commit half a file.
    var whole = new InMemoryOutputFile(url);
    TableMetadataParser.write(metadata, whole);
    byte[] bytes = whole.toByteArray();
    sentUrl = io.urlOf(url);
    sentBytes = bytes.length;
    Condition free = stray == null ? Condition.IF_ABSENT : new Condition.IfMatch(stray.etag());
    if (base == null) {
      // Only reading it back shows that this pool may read the new table.
      io.files().put(sentUrl, bytes, free);
    } else {
      io.write(sentUrl, bytes, free);
    }
  }

  /** This needs no read of that version, which may be damaged or too large. */
  @Override
  public boolean hasLostToAnother() {
    return io.store().head(sentUrl).filter(file -> file.size() != sentBytes).isPresent();
  }

  private @Nullable ObjectInfo strayAt(int number) {
    return strays.stream()
        .map(Stray::name)
        .filter(name -> name.number == number)
        .map(Name::file)
        .findFirst()
        .orElse(null);
  }

  @Override
  public void announce(Version committed) {
    if (!committed.writable()) {
      return;
    }
    try {
      hint.raiseTo(coverStrays(committed));
      if (!hint.exists()) {
        // No drop can have spoilt this write's condition.
        deleteStaleHint();
      }
    } catch (StoreException e) {
      // With no hint, readers list the folder or fail. None is led to an old version.
      if (!e.refusesTheCall() || hint.exists()) {
        throw e;
      }
    }
    deleteCreationsUpTo(committed.number());
    // A write that failed, or whose writer died, may have left a name that is not yet durable.
    io.store().syncFolder(io.urlOf(root + "/metadata"));
  }

  @Override
  public void hideStrays(Version current) {
    try {
      announce(current);
    } catch (StoreException e) {
      if (!e.refusesTheCall()) {
        throw e;
      }
    }
  }

  /**
   * Other engines would go on to a stray that comes next, so that becomes a copy of the version.
   *
   * @return the last number that has the version
   */
  private int coverStrays(Version version) {
    int number = version.number();
    for (; strayAt(number + 1) != null; number++) {
      put(number + 1, version, version.metadata());
    }
    return number;
  }

  @Override
  public void deleteStraysOf(JobTrace trace) {
    var _ = current();
    deleteSeenStraysOf(trace);
  }

  @Override
  public void deleteSeenStraysOf(JobTrace trace) {
    String job = trace.job();
    for (Stray stray : strays) {
      if ((job.equals(stray.job) || job.equals(stray.receipt))
          && (isUsedUp(stray)
              || io.files().deletesOnCondition(NextVersion.manifestPrefix(root, job) + "trial"))) {
        io.deleteIfStill(stray.name.file.url(), stray.name.file.etag());
      }
    }
  }

  /** Whether the last look has passed over a version of this table. */
  public boolean hasStrayOf(String uuid) {
    return strays.stream().map(Stray::uuid).anyMatch(uuid::equals);
  }

  private boolean isUsedUp(Stray stray) {
    return stray.name.number <= marks.floor()
        && numbered.filter(live -> live.number() <= marks.floor()).isEmpty();
  }

  @Override
  public Optional<String> strayOf(String job) {
    return strays.stream().filter(stray -> job.equals(stray.job)).map(Stray::uuid).findFirst();
  }

  /** The highest first. */
  private List<Name> named(Pattern pattern) {
    List<Name> names = new ArrayList<>();
    for (ObjectInfo file : files) {
      Matcher name = pattern.matcher(nameOf(file.url()));
      if (name.matches()) {
        names.add(new Name(numberIn(name), file));
      }
    }
    names.sort(Comparator.comparingInt(Name::number).reversed());
    return names;
  }

  private String nameOf(String url) {
    return url.substring(folder.length());
  }

  private static int numberIn(Matcher name) {
    return Integer.parseInt(requireNonNull(name.group(1)));
  }

  private TableMetadata read(String url) {
    return StoreIo.about(root, () -> io.readVersion(url));
  }
}
