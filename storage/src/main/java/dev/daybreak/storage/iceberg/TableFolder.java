package dev.daybreak.storage.iceberg;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.table.IcebergUrl;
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
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Predicate;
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
 * deleted only on condition, since a late delete could take a real version of its number. One that
 * stays is replaced, on condition, once the table gets there.
 */
final class TableFolder implements TableHome {
  private static final String ENDING = "(?:\\.gz)?\\.metadata\\.json(?:\\.gz)?";
  private static final String UUID = "\\p{XDigit}{8}(?:-\\p{XDigit}{4}){3}-\\p{XDigit}{12}";
  private static final Pattern NUMBERED = Pattern.compile("v(\\d{1,9})" + ENDING);
  private static final Pattern OF_CATALOG = Pattern.compile("(\\d{1,9})-" + UUID + ENDING);
  private static final Pattern OF_HADOOP = Pattern.compile(UUID + ENDING);
  private static final Pattern METADATA_FILE = Pattern.compile(".*" + ENDING);

  /** How long a bucket is assumed to take, at most, to finish a copy that it has begun. */
  private static final Duration COPY_TIME = Duration.ofSeconds(5);

  private record Name(int number, ObjectInfo file) {}

  private record Stray(Name name, TableMetadata metadata) {}

  private final StoreIo io;
  private final String root;
  private final String folder;
  private final VersionHint hint;

  // What the last look found.
  private List<ObjectInfo> files = List.of();
  private final List<Stray> strays = new ArrayList<>();
  private DropMarks marks = DropMarks.among(List.of());
  private @Nullable Version tombstone;

  // The last version that was sent.
  private String sentUrl = "";
  private long sentBytes;

  TableFolder(StoreIo io, String root) {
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
    files = io.metadataFiles(root);
    hint.read(files);
    marks = DropMarks.among(files);
    Optional<Version> numbered = highestNumbered();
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
      if (tombstone == null && DropMarks.isTombstone(version.metadata())) {
        tombstone = version;
        if (!marks.rulesOut(version)) {
          return Optional.empty();
        }
      }
      if (!marks.rulesOut(version) && !(isUnconfirmed(version) && isStray(version, lower))) {
        return Optional.of(version);
      }
      strays.add(new Stray(name, version.metadata()));
    }
    return Optional.empty();
  }

  /** Whether there is a table. It reads no version unless one has been dropped here. */
  boolean hasTable() {
    files = io.metadataFiles(root);
    if (DropMarks.among(files).uuids().isEmpty()) {
      return !named(NUMBERED).isEmpty();
    }
    return Races.steady(root, this::current).isPresent();
  }

  @Override
  public boolean hasDropped(String uuid) {
    return marks.uuids().contains(uuid)
        || (tombstone != null && uuid.equals(tombstone.metadata().uuid()));
  }

  /** The last version of a table whose drop the last look has found unfinished. */
  @Nullable Version tombstone() {
    return tombstone;
  }

  void mark(Version last) {
    io.files()
        .put(
            io.urlOf(folder + DropMarks.nameFor(last)),
            last.metadata().property(DropMarks.TOMBSTONE_KEY, "").getBytes(UTF_8),
            Condition.ALWAYS);
  }

  /** Whether this table's mark names another job. */
  boolean isDroppedByAnother(String uuid, String job) {
    return io.metadataFiles(root).stream()
        .filter(file -> file.size() > 0 && DropMarks.among(List.of(file)).uuids().contains(uuid))
        .flatMap(file -> io.store().get(io.urlOf(file.url())).stream())
        .anyMatch(mark -> !job.equals(new String(mark.bytes(), UTF_8)));
  }

  /** Deletes the versions that the last look has found dropped, and the hint of one. */
  void deleteVersions(Version last, boolean itself) {
    boolean othersLive = strays.size() < named(NUMBERED).size() && marks.rulesOut(last);
    Stream<Name> dead = othersLive ? strays.stream().map(Stray::name) : named(NUMBERED).stream();
    var _ =
        SideBySide.map(
            dead.filter(name -> itself ? name.number == last.number() : name.number < last.number())
                .toList(),
            name -> {
              io.deleteIfStill(name.file.url(), name.file.etag());
              return name;
            });
    if (!othersLive && !itself) {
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
   */
  @Override
  public Optional<Version> settled() {
    boolean renamesAtOnce = ObjectStores.isLocal(root);
    Set<String> seen = new HashSet<>();
    while (true) {
      Optional<Version> current = current();
      List<String> rivals =
          current.filter(this::isUnconfirmed).map(this::rivalsOf).orElse(List.of());
      if (rivals.isEmpty()) {
        return current;
      }
      for (String rival : rivals) {
        if (renamesAtOnce || !seen.add(rival)) {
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
      new FolderView(io, root).makeWayForTable();
    }
  }

  /** A new table starts above this number. */
  private int floor() {
    return Math.max(marks.floor(), tombstone == null ? 0 : tombstone.number());
  }

  /** That the name was free proves nothing: a clean-up may have freed it, or a drop. */
  @Override
  public boolean commit(@Nullable Version base, Next next) {
    put((base == null ? floor() : base.number()) + 1, next.metadata());
    return false;
  }

  private void put(int number, TableMetadata metadata) {
    ObjectInfo stray = strayAt(number);
    String url =
        stray != null
            ? stray.url()
            : folder
                + "v"
                + number
                + TableMetadataParser.getFileExtension(
                    metadata.property(
                        TableProperties.METADATA_COMPRESSION,
                        TableProperties.METADATA_COMPRESSION_DEFAULT));
    // The parser closes its stream after a failure too, which must not commit half a file.
    var whole = new InMemoryOutputFile(url);
    TableMetadataParser.write(metadata, whole);
    byte[] bytes = whole.toByteArray();
    sentUrl = io.urlOf(url);
    sentBytes = bytes.length;
    // It is not remembered, since success must rest on reading it back.
    io.files()
        .put(
            sentUrl,
            bytes,
            stray == null ? Condition.IF_ABSENT : new Condition.IfMatch(stray.etag()));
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
    } catch (StoreException e) {
      // With no hint, readers list the folder or fail. None is led to an old version.
      if (!e.refusesTheCall() || hint.exists()) {
        throw e;
      }
    }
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
      put(number + 1, version.metadata());
    }
    return number;
  }

  @Override
  public void deleteStraysOf(JobTrace trace) {
    var _ = current();
    String job = trace.job();
    for (Stray stray : strays) {
      if (stray.metadata.currentSnapshot() instanceof Snapshot snapshot
          && job.equals(NextVersion.jobOf(snapshot))
          && !DropMarks.isTombstone(stray.metadata)
          && io.files().deletesOnCondition(NextVersion.manifestPrefix(root, job) + "trial")) {
        io.files().delete(stray.name.file.url(), stray.name.file.etag());
      }
    }
  }

  @Override
  public boolean hasStray(Predicate<TableMetadata> test) {
    return strays.stream().map(Stray::metadata).anyMatch(test);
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
