package dev.daybreak.storage.table;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.Field;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.table.ColumnStats;
import dev.daybreak.plan.table.IcebergUrl;
import dev.daybreak.plan.table.PinnedFile;
import dev.daybreak.plan.table.PinnedTable;
import dev.daybreak.plan.table.TableSpec;
import dev.daybreak.storage.iceberg.Catalog;
import dev.daybreak.storage.iceberg.read.LiveFiles;
import dev.daybreak.storage.iceberg.read.SnapshotReader;
import dev.daybreak.storage.parquet.Footer;
import dev.daybreak.storage.source.Bounds;
import dev.daybreak.storage.store.ObjectStore;
import dev.daybreak.storage.store.ObjectStores;
import dev.daybreak.storage.store.StoreException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import org.apache.parquet.format.CompressionCodec;

/**
 * Puts together what the manifests of an Iceberg table say, as {@link Survey} does for footers.
 * Thread-safe.
 *
 * <p>Invariant: every pin reads the table's metadata afresh, and passes the check of every URL.
 * What is remembered of a large table's version has no ETags, which each query gets for its own
 * files.
 */
final class SnapshotSurvey {
  private static final int GUESSED_VALUE_BYTES = 16;

  private static final int BYTES_PER_URL = 512;

  private record Known(PinnedTable table, List<String> checked) {}

  private final Cache<String, Known> byVersion;

  SnapshotSurvey(long cacheBytes) {
    byVersion =
        Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumWeight(cacheBytes / BYTES_PER_URL)
            .weigher((String _, Known known) -> weightOf(known))
            .expireAfterAccess(Duration.ofHours(12))
            .build();
  }

  private static int weightOf(Known known) {
    long mentions = known.table.files().stream().flatMap(PinnedFile::withDeleteFiles).count();
    return Math.toIntExact(
        Math.max(mentions, known.checked.size()) + known.table.layout().length() / BYTES_PER_URL);
  }

  PinnedTable pin(
      ObjectStore store,
      Catalog catalog,
      TableSpec spec,
      Consumer<String> check,
      Runnable beforeLongListing) {
    if (!spec.equals(TableSpec.of(spec.url()))) {
      throw new JobException(
          ErrorCode.INVALID_ARGUMENT,
          "%s has its own columns, format and partitions. Declare none.".formatted(spec.url()));
    }
    try {
      String url = IcebergUrl.moved(catalog.forReading(spec.url()), ObjectStores::absolute);
      Queue<String> checked = new ConcurrentLinkedQueue<>();
      return SnapshotReader.read(
          store,
          catalog,
          url,
          check.andThen(checked::add),
          files -> {
            if (files > Tables.SHORT_LISTING_FILES) {
              beforeLongListing.run();
            }
          },
          version -> pin(version, check, checked));
    } catch (StoreException e) {
      throw e.asJobException();
    }
  }

  private PinnedTable pin(
      SnapshotReader.Found version, Consumer<String> check, Queue<String> checked) {
    if (byVersion.getIfPresent(version.identity()) instanceof Known known) {
      known.checked.forEach(check);
      return known.table;
    }
    checked.clear();
    PinnedTable table = pin(version.files().get());
    if (!table.files().isEmpty() && table.files().stream().noneMatch(PinnedFile::hasVersion)) {
      byVersion.put(version.identity(), new Known(table, List.copyOf(checked)));
    }
    return table;
  }

  /** In the layout, each file is one group. */
  static PinnedTable pin(LiveFiles live) {
    List<LiveFiles.Entry> files = live.files();
    long rows = files.stream().mapToLong(LiveFiles.Entry::rows).sum();
    Map<String, ColumnStats> stats = new LinkedHashMap<>();
    for (Field column : live.schema().columns()) {
      ColumnSurvey survey = new ColumnSurvey(column.type());
      boolean measured = live.measured().contains(column);
      for (int i = 0; measured && i < files.size(); i++) {
        LiveFiles.Entry file = files.get(i);
        Bounds bounds = requireNonNull(file.bounds().get(column.name()));
        long bytes = file.bytes().getOrDefault(column.name(), GUESSED_VALUE_BYTES * file.rows());
        survey.add(
            new Footer.Chunk(0, bytes, bytes, CompressionCodec.UNCOMPRESSED, bounds, 0),
            bounds,
            file.rows());
      }
      stats.put(column.name(), survey.stats(rows, measured));
    }
    Map<Integer, List<Layout.Group>> groups = new TreeMap<>();
    for (int i = 0; i < files.size(); i++) {
      groups.put(i, List.of(new Layout.Group(0, files.get(i).rows(), files.get(i).bounds())));
    }
    return new PinnedTable(
        live.schema(),
        files.stream().map(LiveFiles.Entry::file).toList(),
        rows,
        stats,
        Layout.packWithText(groups, live.schema().columns(), live.measured()),
        live.read());
  }
}
