package dev.daybreak.storage.table;

import dev.daybreak.engine.spark.CsvTypes;
import dev.daybreak.engine.spark.JsonColumns;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.Field;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.NameCase;
import dev.daybreak.plan.table.PinnedFile;
import dev.daybreak.plan.table.SparkReader;
import dev.daybreak.plan.table.TableFormat;
import dev.daybreak.storage.source.BackgroundReads;
import dev.daybreak.storage.source.FileKind;
import dev.daybreak.storage.source.FileMemo;
import dev.daybreak.storage.store.ObjectStore;
import dev.daybreak.storage.text.SparkFile;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The columns that Spark's reader finds in CSV or JSON. Thread-safe.
 *
 * <p>Invariant: beside a lenient mode, types come from every line. By a sample's, a later 2.5 would
 * be set aside. Without one it fails the job, so a large table can do with a sample.
 */
final class SparkColumns {
  private static final int WHOLE_BYTES = 64 << 20;
  private static final int WHOLE_FILES = 2_048;
  private static final int LENIENT_BYTES = 1 << 30;
  private static final int LENIENT_FILES = 20_000;
  private static final int SAMPLED_BYTES = 16 << 20;
  private static final int SAMPLED_FILES = 64;

  /** Spark cuts files into pieces of at most this size, and reads the largest piece first. */
  private static final long PIECE_BYTES = 128 << 20;

  /** Each read keeps one of the threads that all pins share. */
  private static final int FILES_AT_ONCE = 8;

  private record Key(
      PinnedFile file, TableFormat format, SparkReader reader, List<String> header, int bytes) {}

  private final ObjectStore store;
  private final FileMemo<Key, SparkFile.Types> known;

  SparkColumns(ObjectStore store, long cacheBytes) {
    this.store = store;
    known = new FileMemo<>(cacheBytes, SparkFile.Types::retainedBytes);
  }

  /** None if JSON is so large that it is sampled, or has no key. */
  List<Field> of(String url, List<PinnedFile> files, TableFormat format, SparkReader reader) {
    long bytes =
        Tables.textBytes(
            files, files.stream().map(file -> FileKind.of(file.url(), format)).toList());
    boolean whole = (reader.byLines() && format == TableFormat.JSONL) || reader.isLenient();
    boolean small = bytes <= WHOLE_BYTES && files.size() <= WHOLE_FILES;
    if (format == TableFormat.JSONL) {
      var columns = new JsonColumns(reader);
      if (whole || small) {
        readWhole(files, bytes, format, reader, List.of(), each -> columns.add(each.record()));
      }
      List<Field> found = columns.columns(url);
      if (whole && found.isEmpty()) {
        throw new JobException(
            ErrorCode.BAD_DATA,
            "The files of %s have no keys. Declare the columns.".formatted(url));
      }
      return found;
    }
    List<String> header = headerOf(files, reader);
    long[] marks = new long[header.size()];
    Consumer<SparkFile.Types> add =
        each -> IntStream.range(0, marks.length).forEach(i -> marks[i] |= each.marks().get(i));
    if (reader.flag("inferschema") && (whole || small)) {
      readWhole(files, bytes, format, reader, header, add);
    } else if (reader.flag("inferschema")) {
      int count = Math.min(files.size(), SAMPLED_FILES);
      read(
          IntStream.range(0, count)
              .mapToObj(i -> files.get((int) ((long) i * files.size() / count)))
              .map(file -> new Key(file, format, reader, header, SAMPLED_BYTES / count))
              .toList(),
          add);
    }
    List<String> names = named(header, reader);
    return IntStream.range(0, marks.length)
        .mapToObj(i -> new Field(names.get(i), CsvTypes.typeOf(marks[i])))
        .toList();
  }

  /** The first record that Spark reads gives the number of columns, and any names. */
  private List<String> headerOf(List<PinnedFile> files, SparkReader reader) {
    Comparator<PinnedFile> asSparkReads =
        Comparator.comparingLong(
            file -> reader.flag("multiline") ? 0 : -Math.min(file.size(), PIECE_BYTES));
    for (PinnedFile file : files.stream().sorted(asSparkReads).toList()) {
      List<String> fields = new SparkFile(store, file, reader).firstFields();
      if (!fields.isEmpty()) {
        return fields;
      }
    }
    return List.of();
  }

  /** A name that is missing or repeated gets its position. */
  private static List<String> named(List<String> fields, SparkReader reader) {
    Map<String, Long> uses =
        fields.stream().collect(Collectors.groupingBy(NameCase::fold, Collectors.counting()));
    List<String> names = new ArrayList<>();
    for (String field : fields) {
      boolean missing =
          !reader.flag("header") || field.isEmpty() || field.equals(reader.option("nullvalue"));
      names.add(
          missing
              ? "_c" + names.size()
              : uses.getOrDefault(NameCase.fold(field), 0L) > 1 ? field + names.size() : field);
    }
    return names;
  }

  private void readWhole(
      List<PinnedFile> files,
      long estimatedBytes,
      TableFormat format,
      SparkReader reader,
      List<String> header,
      Consumer<SparkFile.Types> add) {
    requireRoom(estimatedBytes <= LENIENT_BYTES && files.size() <= LENIENT_FILES);
    var bytes = new AtomicLong();
    read(
        files.stream()
            .map(file -> new Key(file, format, reader, header, LENIENT_BYTES + 1))
            .toList(),
        each -> {
          requireRoom(bytes.addAndGet(each.bytes()) <= LENIENT_BYTES);
          add.accept(each);
        });
  }

  private void read(List<Key> keys, Consumer<SparkFile.Types> add) {
    ArrayDeque<CompletableFuture<SparkFile.Types>> ahead = new ArrayDeque<>();
    for (int done = 0; done < keys.size(); done++) {
      while (ahead.size() < Math.min(FILES_AT_ONCE, keys.size() - done)) {
        Key key = keys.get(done + ahead.size());
        ahead.add(known.get(key, () -> read(key)));
      }
      add.accept(BackgroundReads.await(ahead.remove(), null));
    }
  }

  private SparkFile.Types read(Key key) {
    var file = new SparkFile(store, key.file, key.reader);
    return key.format == TableFormat.CSV
        ? file.ofCsv(key.header, key.bytes)
        : file.ofJson(key.bytes);
  }

  private static void requireRoom(boolean has) {
    if (!has) {
      throw new JobException(
          ErrorCode.LIMIT_EXCEEDED,
          "With an option such as mode, SQL infers types from all the text, of which there may be %d GiB in %,d files. Declare the columns."
              .formatted(LENIENT_BYTES >> 30, LENIENT_FILES));
    }
  }
}
