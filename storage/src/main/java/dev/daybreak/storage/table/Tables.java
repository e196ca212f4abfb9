package dev.daybreak.storage.table;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.Field;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.Type;
import dev.daybreak.plan.table.IcebergUrl;
import dev.daybreak.plan.table.PinnedFile;
import dev.daybreak.plan.table.PinnedTable;
import dev.daybreak.plan.table.SparkReader;
import dev.daybreak.plan.table.TableFormat;
import dev.daybreak.plan.table.TableSpec;
import dev.daybreak.storage.delta.DeltaFolder;
import dev.daybreak.storage.delta.DeltaSnapshot;
import dev.daybreak.storage.iceberg.Catalog;
import dev.daybreak.storage.iceberg.read.LiveFiles;
import dev.daybreak.storage.parquet.Footer;
import dev.daybreak.storage.parquet.Footers;
import dev.daybreak.storage.records.RecordSource;
import dev.daybreak.storage.source.BackgroundReads;
import dev.daybreak.storage.source.FileKind;
import dev.daybreak.storage.source.FileMemo;
import dev.daybreak.storage.source.Partitions;
import dev.daybreak.storage.store.ObjectStore;
import dev.daybreak.storage.store.ObjectStores;
import dev.daybreak.storage.store.StoreException;
import dev.daybreak.storage.store.Versions;
import dev.daybreak.storage.text.TextDeclaration;
import dev.daybreak.storage.text.TextSample;
import java.io.File;
import java.time.Duration;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Pins tables. Thread-safe.
 *
 * <p>Invariant: every pin lists the table afresh, so a job sees each file that was there when it
 * was pinned. Only what was read from a file is remembered, under its ETag.
 */
public final class Tables {
  public static final int SHORT_LISTING_FILES = 50_000;

  /** Of a larger table, this many files are examined, evenly spaced from its first to its last. */
  private static final int MAX_EXAMINED = 2_048;

  /** The text that types are inferred from is shared among the examined files. */
  private static final int SAMPLED_TEXT_BYTES = 16 << 20;

  private static final int MAX_SAMPLE_BYTES = 4 << 20;

  /** So much text is read to its end for a declared column that its samples lack. */
  private static final int MAX_SEARCHED_TEXT_BYTES = 128 << 20;

  private static final int USUAL_COMPRESSION = 8;

  /** A pin keeps so much of footers, and reads so much ahead. Many are under way at once. */
  private static final long LITTLE_BYTES = Runtime.getRuntime().maxMemory() / 256;

  private static final long CACHE_BYTES = 64 << 20;

  /** Most files are pinned again the next night. A leader's heap holds about 30,000 footers. */
  private static final long FOOTER_CACHE_BYTES = Runtime.getRuntime().maxMemory() / 16;

  /** Jobs that find the very same files within this time share one look at them and above them. */
  private static final Duration BURST = Duration.ofSeconds(10);

  private record SampleKey(PinnedFile file, FileKind kind, TextDeclaration declared, int bytes) {}

  private record Listed(TableSpec spec, Listing listing) {}

  /** What one file shows, and the memory that it takes. */
  private record Finding(Consumer<Survey> addTo, int bytes, @Nullable Footer footer) {}

  private final FileMemo<Listed, PinnedTable> recent =
      new FileMemo<>(CACHE_BYTES, table -> 512 * table.files().size(), BURST);

  /** Tables that are pinned at once have most of their folders in common. No answer is kept. */
  private final FileMemo<String, TableLogs.Presence> looks =
      new FileMemo<>(0, _ -> 1, Duration.ZERO);

  private final ObjectStore store;
  private final Catalog catalog;
  private final Footers footers;
  private final SnapshotSurvey snapshots = new SnapshotSurvey(FOOTER_CACHE_BYTES);
  private final SparkColumns sparkColumns;
  private final FooterFetcher fetcher;
  private final long littleBytes;
  private final FileMemo<SampleKey, TextSample> samples =
      new FileMemo<>(CACHE_BYTES, TextSample::retainedBytes);

  private final FileMemo<SampleKey, RecordSource.Summary> summaries =
      new FileMemo<>(CACHE_BYTES / 4, Tables::bytesOf);

  public Tables(ObjectStore store) {
    this(store, Catalog.NONE);
  }

  public Tables(ObjectStore store, Catalog catalog) {
    this(store, catalog, FooterFetcher.NONE);
  }

  public Tables(ObjectStore store, Catalog catalog, FooterFetcher fetcher) {
    this(store, catalog, fetcher, FOOTER_CACHE_BYTES, LITTLE_BYTES);
  }

  Tables(
      ObjectStore store,
      Catalog catalog,
      FooterFetcher fetcher,
      long footerCacheBytes,
      long littleBytes) {
    this.fetcher = fetcher;
    this.catalog = catalog;
    this.store = store;
    this.sparkColumns = new SparkColumns(store, CACHE_BYTES / 4);
    this.footers = Footers.summing(store, footerCacheBytes);
    this.littleBytes = littleBytes;
  }

  /** Lists the table's files and reads its columns, which blocks on the store. */
  public PinnedTable pin(TableSpec spec) {
    return pin(spec, _ -> true);
  }

  /** As {@link #pin(TableSpec)}, but reads nothing unless every URL is allowed. */
  public PinnedTable pin(TableSpec spec, Predicate<String> allowed) {
    return pin(spec, null, allowed, _ -> {}, () -> {});
  }

  /**
   * The same. Before it holds over {@link #SHORT_LISTING_FILES} names, it runs a wait for room.
   *
   * @param earlier another version's pin of the table, whose files are kept
   */
  public PinnedTable pin(
      TableSpec spec,
      @Nullable PinnedTable earlier,
      Predicate<String> allowed,
      Consumer<PinnedFile> beforeReading,
      Runnable beforeLongListing) {
    if (IcebergUrl.is(spec.url())) {
      PinnedTable now =
          snapshots.pin(
              store, catalog, spec, url -> Listing.check(allowed, url), beforeLongListing);
      // A pin that names its snapshot has all its files, and its columns are not inferred.
      return earlier != null
              && earlier.read() != null
              && !(earlier.read().equals(now.read()) && earlier.hasColumnsOf(now))
          ? earlier
          : now;
    }
    var hasTurn = new AtomicBoolean();
    Runnable awaitTurn =
        () -> {
          if (!hasTurn.getAndSet(true)) {
            beforeLongListing.run();
          }
        };
    if (spec.format() == TableFormat.DELTA) {
      return earlier != null ? earlier : pinDelta(spec, allowed, beforeReading, awaitTurn);
    }
    Listing found;
    try {
      found =
          Listing.of(
              store, new TableLogs(store, looks, spec.format() != null), spec, allowed, awaitTurn);
    } catch (StoreException e) {
      throw e.asJobException();
    }
    Listing listing = earlier == null ? found : found.with(earlier.files());
    listing.files().forEach(Tables::requireSpellable);
    listing.files().forEach(beforeReading);
    Versions.awaitSettled(listing.files());
    if ((listing.missing() && !Boolean.TRUE.equals(spec.options().mayBeEmpty()))
        || (listing.files().isEmpty() && spec.columns().isEmpty())) {
      throw notFound(spec.url());
    }
    return BackgroundReads.await(
        recent.get(new Listed(spec, listing), () -> describe(spec, listing)), null);
  }

  private PinnedTable pinDelta(
      TableSpec spec,
      Predicate<String> allowed,
      Consumer<PinnedFile> beforeReading,
      Runnable beforeLongListing) {
    String root =
        (ObjectStores.isLocal(spec.url()) ? Listing.absolute(spec.url()) : spec.url())
            .replaceFirst("/?$", "/");
    Listing.check(allowed, root);
    try {
      var folder =
          new DeltaFolder(
              store,
              root,
              Listing.list(store, root, beforeLongListing),
              url -> Listing.check(allowed, url),
              beforeReading);
      LiveFiles live = DeltaSnapshot.read(folder, spec);
      Versions.awaitSettled(
          live.files().stream().flatMap(entry -> entry.file().withDeleteFiles()).toList());
      return SnapshotSurvey.pin(live);
    } catch (StoreException e) {
      throw e.asJobException();
    }
  }

  static JobException notFound(String url) {
    return new JobException(
        ErrorCode.TABLE_NOT_FOUND,
        """
        There is no file with data at %s. Check the path; or, if the table may be empty, \
        declare its columns and the option may_be_empty=true.%s"""
            .formatted(url, catalogHint(url)));
  }

  /** Bytes of a local name that are not UTF-8 are listed as U+FFFD, which opens no file. */
  private static void requireSpellable(PinnedFile file) {
    String url = file.url();
    if (url.contains("\uFFFD") && ObjectStores.isLocal(url) && !new File(url).exists()) {
      throw new JobException(
          ErrorCode.BAD_DATA,
          "Cannot read %s: its name, or a folder's, is not UTF-8. Rename it.".formatted(url));
    }
  }

  /** A client takes a bare NAMESPACE.TABLE for a path, and puts its working folder before it. */
  private static String catalogHint(String url) {
    String table = IcebergUrl.ofOutput(url.substring(url.lastIndexOf('/') + 1));
    return IcebergUrl.isInCatalog(table)
        ? " If it is a table of the catalog, write %s.".formatted(table)
        : "";
  }

  /** None if the usual survey finds them. */
  private List<Field> columnsOfLines(TableSpec spec, Listing listing) {
    if (spec.format() == TableFormat.TEXT) {
      return List.of(new Field("value", Type.VARCHAR));
    }
    return spec.options().reader() instanceof SparkReader reader
            && spec.format() instanceof TableFormat format
            && format.isText()
        ? sparkColumns.of(spec.url(), listing.files(), format, reader)
        : List.of();
  }

  private PinnedTable describe(TableSpec given, Listing listing) {
    List<Field> found = given.columns().isEmpty() ? columnsOfLines(given, listing) : List.of();
    List<String> names = found.stream().map(Field::name).toList();
    TableSpec spec = found.isEmpty() ? given : given.withColumns(found);
    Runnable refuseLogged =
        listing.lookForLogsAbove(new TableLogs(store, looks, spec.format() != null));
    try (var fetched = new FetchedFooters(footers, fetcher, littleBytes)) {
      PartitionColumns partitions = new PartitionColumns(listing, spec);
      var examiner = new Examiner(i -> fetched.of(listing.files().get(i)), littleBytes);
      return BackgroundReads.asSeries(
          () -> {
            TextDeclaration declared =
                names.isEmpty()
                    ? TextDeclaration.of(spec, partitions.keys(), listing.files().size())
                    : new TextDeclaration(spec.options(), names, 1);
            Survey survey = examine(listing.files(), partitions, spec, declared, examiner, fetched);
            return survey.pin(SchemaBuilder.build(spec, survey, partitions), examiner);
          });
    } finally {
      // A log explains whatever else is odd about the files.
      refuseLogged.run();
      if (spec.format() == null) {
        TableLogs.refuseByNames(listing.files());
      }
    }
  }

  private Survey examine(
      List<PinnedFile> files,
      PartitionColumns partitions,
      TableSpec spec,
      TextDeclaration declared,
      Examiner examiner,
      FetchedFooters fetched) {
    List<FileKind> kinds =
        files.stream().map(file -> FileKind.of(file.url(), examinedAs(spec))).toList();
    Survey survey = new Survey(files, spec, partitions.keys());

    int count = Math.min(files.size(), MAX_EXAMINED);
    int sampleBytes = Math.min(MAX_SAMPLE_BYTES, SAMPLED_TEXT_BYTES / Math.max(1, count));
    BitSet chosen = lackingAFolder(files, partitions.keys());
    for (int i = 0; i < count; i++) {
      chosen.set((int) ((long) i * (files.size() - 1) / Math.max(1, count - 1)));
    }
    chosen.or(oneOfEachOtherName(files, chosen));
    chosen.or(oneOfEachOtherFolder(files, chosen, partitions.keys()));
    fetched.expect(
        chosen.stream()
            .filter(i -> kinds.get(i).format() == TableFormat.PARQUET)
            .mapToObj(files::get)
            .toList());
    examiner.each(
        chosen.stream().toArray(),
        i -> examine(i, files.get(i), kinds.get(i), declared, sampleBytes, fetched),
        Finding::bytes,
        (found, i) -> {
          found.addTo().accept(survey);
          if (found.footer() instanceof Footer footer) {
            examiner.offer(i, footer);
          }
        });
    // A declared column may be in few files or records, and is refused if it is in none.
    Predicate<Survey> lacksOne = known -> !declared.columns().stream().allMatch(known::has);
    if (spec.options().reader() == null && lacksOne.test(survey) && !survey.sawEveryColumn()) {
      boolean whole = textBytes(files, kinds) <= MAX_SEARCHED_TEXT_BYTES;
      int bytes = whole ? MAX_SEARCHED_TEXT_BYTES : sampleBytes;
      int[] rest =
          IntStream.range(0, files.size())
              .filter(i -> !survey.sawColumnsOf(i) && (whole || !chosen.get(i)))
              .toArray();
      int step = Examiner.READS_IN_FLIGHT;
      for (int from = 0; from < rest.length && lacksOne.test(survey); from += step) {
        Survey more = new Survey(files, spec, partitions.keys());
        examiner.each(
            Arrays.copyOfRange(rest, from, Math.min(rest.length, from + step)),
            i -> examine(i, files.get(i), kinds.get(i), declared, bytes, fetched),
            Finding::bytes,
            (found, _) -> found.addTo().accept(more));
        survey.addNamesOf(more);
      }
    }
    return survey;
  }

  /** Where a statement has declared the columns of text, only its lines are counted. */
  private static @Nullable TableFormat examinedAs(TableSpec spec) {
    boolean text = spec.format() == TableFormat.CSV || spec.format() == TableFormat.JSONL;
    return text && spec.options().reader() != null && !spec.columns().isEmpty()
        ? TableFormat.TEXT
        : spec.format();
  }

  private static int bytesOf(RecordSource.Summary summary) {
    return 512 + 4 * summary.columns().toString().length();
  }

  /** An estimate, for compressed files. */
  static long textBytes(List<PinnedFile> files, List<FileKind> kinds) {
    return IntStream.range(0, files.size())
        .filter(i -> kinds.get(i).format().isText())
        .mapToLong(i -> files.get(i).size() * (kinds.get(i).compressed() ? USUAL_COMPRESSION : 1))
        .sum();
  }

  /** Such a file may hold the partition column itself, which no scan would notice. */
  private static BitSet lackingAFolder(List<PinnedFile> files, Set<String> keys) {
    Map<String, Boolean> complete = new HashMap<>();
    BitSet lacking = new BitSet();
    for (int i = 0; i < files.size(); i++) {
      String folder = Partitions.folderOf(files.get(i).url());
      lacking.set(
          i, !complete.computeIfAbsent(folder, _ -> Partitions.keysIn(folder).containsAll(keys)));
    }
    return lacking;
  }

  /**
   * A file that is named unlike the examined ones, as a manifest is, may be no part of the table.
   */
  private static BitSet oneOfEachOtherName(List<PinnedFile> files, BitSet chosen) {
    BitSet more = new BitSet();
    Set<String> styles = new HashSet<>();
    chosen.stream().forEach(i -> styles.add(styleOfName(files.get(i).url())));
    for (int i = 0; i < files.size() && styles.size() <= MAX_EXAMINED; i++) {
      more.set(i, styles.add(styleOfName(files.get(i).url())));
    }
    return more;
  }

  /** A name's first letter, if it begins with one, and its extension. */
  private static String styleOfName(String url) {
    String name = url.substring(url.lastIndexOf('/') + 1);
    int dot = name.lastIndexOf('.');
    return (!name.isEmpty() && Character.isLetter(name.charAt(0)) ? name.substring(0, 1) : "")
        + (dot < 0 ? "" : name.substring(dot));
  }

  /** A partition that was filled later, or by another writer, may be unlike the rest. */
  private static BitSet oneOfEachOtherFolder(
      List<PinnedFile> files, BitSet chosen, Set<String> keys) {
    BitSet more = new BitSet();
    if (!keys.isEmpty()) {
      Set<String> folders = new HashSet<>();
      chosen.stream().forEach(i -> folders.add(Partitions.folderOf(files.get(i).url())));
      for (int i = 0; i < files.size(); i++) {
        more.set(i, folders.add(Partitions.folderOf(files.get(i).url())));
      }
    }
    return more.cardinality() <= MAX_EXAMINED ? more : new BitSet();
  }

  private CompletableFuture<Finding> examine(
      int position,
      PinnedFile file,
      FileKind kind,
      TextDeclaration declared,
      int sampleBytes,
      FetchedFooters fetched) {
    if (kind.format() == TableFormat.PARQUET) {
      return fetched
          .of(file)
          .thenApply(
              footer ->
                  new Finding(
                      survey -> survey.add(position, footer), footer.retainedBytes(), footer));
    }
    if (!kind.format().isText()) {
      return summaries
          .get(
              new SampleKey(file, kind, declared, 0),
              () ->
                  RecordSource.summaryOf(
                      store, file, kind.format(), declared.options().readBySpark()))
          .thenApply(
              summary ->
                  new Finding(survey -> survey.add(position, summary), bytesOf(summary), null));
    }
    return samples
        .get(
            new SampleKey(file, kind, declared, sampleBytes),
            () -> TextSample.take(store, file, kind, declared, sampleBytes))
        .thenApply(
            sample ->
                new Finding(survey -> survey.add(position, sample), sample.retainedBytes(), null));
  }
}
