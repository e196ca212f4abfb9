package dev.daybreak.storage.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.table.FilePiece;
import dev.daybreak.plan.table.PinnedFile;
import dev.daybreak.plan.table.TableFormat;
import dev.daybreak.plan.table.TextOptions;
import dev.daybreak.storage.source.FileKind;
import dev.daybreak.storage.source.MalformedException;
import dev.daybreak.storage.source.Partitions;
import dev.daybreak.storage.source.ReadBudget;
import dev.daybreak.storage.source.ScanRequest;
import dev.daybreak.storage.source.Utf8;
import dev.daybreak.storage.store.ObjectStore;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * What the start of a text file shows of it.
 *
 * @param columns in order of first appearance
 * @param unlikeFolders the partition columns of which it holds other values than its folders give
 * @param hasAllColumns false if later records may have other keys
 * @param whole whether every record was examined
 * @param options as declared, and with the escape that the file shows, if it shows one
 * @param csv whether it is a CSV file
 * @param firstLine of a CSV file with a header, unless something was declared that settles it
 */
public record TextSample(
    Map<String, TextValues> columns,
    Set<String> unlikeFolders,
    boolean hasAllColumns,
    boolean whole,
    long estimatedRows,
    TextOptions options,
    boolean csv,
    FirstLines.@Nullable Line firstLine) {
  /** A name that is also the value of one row in so many is likely a value itself. */
  private static final int ROWS_PER_ECHO = 100;

  private static final int MAX_BLOCK_BYTES = 8 << 20;

  /** A larger window is for a long record, which may turn out to be as long as any can be. */
  private static final int USUAL_WINDOW_BYTES = 1 << 20;

  /** The longest record, in its window, in the parser, and as a value. */
  private static final long LONGEST_RECORD_HEAP_BYTES = 160 << 20;

  private static final ReadBudget LONG_RECORDS =
      new ReadBudget(Runtime.getRuntime().maxMemory() / 8, 0);

  /** Examines the records in about the first {@code bytes} of the file's text. */
  public static TextSample take(
      ObjectStore store, PinnedFile pinned, FileKind kind, TextDeclaration declared, int bytes) {
    // This runs in the background already, where it must not wait for other background work.
    Function<TextDeclaration, TextSample> reading =
        told -> take(new TextFile(store, pinned, kind, told, Runnable::run, null), bytes);
    try {
      return reading.apply(declared);
    } catch (JobException plain) {
      if (kind.format() != TableFormat.CSV
          || declared.options().escape() != null
          || declared.options().quote() != null
          || !(plain.getCause() instanceof MalformedException)) {
        throw plain;
      }
      // Spark writes a backslash before a quote, unless it is told otherwise.
      try {
        return reading.apply(
            new TextDeclaration(
                declared.options().withEscape("\\"), declared.columns(), declared.files()));
      } catch (JobException _) {
        throw plain;
      }
    }
  }

  private static TextSample take(TextFile file, int bytes) {
    try (ReadBudget.Share share = LONG_RECORDS.newShare();
        TextWindow text =
            file.open(
                0, bytes, Math.min(2 * bytes, MAX_BLOCK_BYTES) + TextFile.USUAL_BLOCK_BYTES)) {
      text.beforeGrowing(
          size -> share.take(size > USUAL_WINDOW_BYTES ? LONGEST_RECORD_HEAP_BYTES : 0));
      return take(file, text, bytes);
    }
  }

  private static TextSample take(TextFile file, TextWindow text, int bytes) {
    PinnedFile pinned = file.file();
    Sampled sampled = new Sampled(file, bytes);
    Records records = Records.open(file, new FilePiece(pinned, 0, pinned.size()), text, sampled);
    long rows = 0;
    int count;
    do {
      count = records.read(sampled.cells);
      sampled.takeIn(rows, count);
      rows += count;
    } while (count > 0 && text.offset() < bytes);
    sampled.requireFewEchoes(rows);
    boolean whole = text.exhausted();
    if (whole && records instanceof CsvRecords csv) {
      csv.requireNoTotal();
    }
    if (sampled.showsDecimalCommas()) {
      sampled.columns.forEach(column -> column.values.addDecimalCommas());
    }
    sampled.columns.forEach(column -> column.values.addOtherCommas(column.commas.outweighed()));
    double share = whole ? 1 : text.offset() / (pinned.size() * text.expansion());
    Map<String, TextValues> columns = new LinkedHashMap<>();
    sampled.columns.forEach(column -> columns.put(column.name, column.values));
    return new TextSample(
        columns,
        sampled.unlikeFolders,
        whole || file.kind().format() != TableFormat.JSONL,
        whole,
        Math.round(rows / share),
        sampled.plainQuoting ? file.options().withEscape("\"") : file.options(),
        sampled.csv,
        sampled.firstLine);
  }

  /** About what it takes on the heap. */
  public int retainedBytes() {
    return 1024 * (1 + columns.size())
        + 1024 * columns.values().stream().mapToInt(values -> values.nested.places()).sum();
  }

  private static final class SampledColumn {
    final String name;
    final byte[] nameBytes;
    final boolean versions;
    final TextValues values = new TextValues();
    final Commas commas = new Commas();

    /** The rows of this batch that hold JSON strings. */
    final BitSet strings = new BitSet();

    /** How many values equal the name. */
    long echoes;

    SampledColumn(String name) {
      this.name = name;
      nameBytes = name.getBytes(UTF_8);
      versions = VersionTwins.isNamed(name);
    }
  }

  private static final class Sampled implements Records.Columns {
    final Cells cells = new Cells(0, ScanRequest.MAX_COLUMNS);
    final List<SampledColumn> columns = new ArrayList<>();
    FirstLines.@Nullable Line firstLine;
    boolean plainQuoting;
    private final TextFile file;
    private final String url;
    final boolean csv;
    private final boolean seeksTotal;
    final Set<String> unlikeFolders = new HashSet<>();
    private final Set<String> folderKeys;
    private final TextOptions options;
    private final Spelling spelling;
    private final Map<String, Integer> columnByKey = new HashMap<>();

    Sampled(TextFile file, int bytes) {
      this.file = file;
      url = file.file().url();
      folderKeys = Partitions.keysIn(Partitions.folderOf(url));
      csv = file.kind().format() == TableFormat.CSV;
      seeksTotal = file.file().size() <= bytes;
      options = file.options();
      spelling = new Spelling(options.nullText());
    }

    @Override
    public int columnOf(String name) {
      Integer known = columnByKey.putIfAbsent(ScanRequest.keyOf(name), columns.size());
      if (known != null) {
        if (csv) {
          // Its twin may have values, so a scan must be made, which refuses both.
          columns.get(known).values.addBlank();
        }
        return known;
      }
      if (columns.size() == ScanRequest.MAX_COLUMNS) {
        throw new JobException(
            ErrorCode.LIMIT_EXCEEDED,
            "%s has more than %,d columns, which is the limit.".formatted(url, columns.size()));
      }
      columns.add(new SampledColumn(name));
      cells.widen(columns.size());
      return columns.size() - 1;
    }

    @Override
    public void sawString(int column, int row) {
      columns.get(column).strings.set(row);
    }

    @Override
    public void sawHeader(CsvHeader header) {
      boolean assumed = header.basis().isAssumed();
      if (assumed || header.basis() == CsvHeader.Basis.EVIDENT) {
        boolean guessed = header.basis() == CsvHeader.Basis.GUESSED;
        firstLine = new FirstLines.Line(url, header.names(), assumed, guessed);
      }
    }

    @Override
    public boolean sampling() {
      return true;
    }

    @Override
    public boolean seeksTotal() {
      return seeksTotal;
    }

    boolean showsDecimalCommas() {
      return cells.semicolons || columns.stream().anyMatch(column -> column.commas.areDecimal());
    }

    void takeIn(long first, int rows) {
      for (int i = 0; i < columns.size(); i++) {
        SampledColumn column = columns.get(i);
        for (int row = 0; row < rows; row++) {
          int length = cells.lengths.get(i)[row];
          int start = cells.starts.get(i)[row];
          if (length != Cells.NULL) {
            column.values.nested.late = first + row >= JsonShape.RECORDS_THAT_DUCKDB_SAMPLES;
            takeIn(column, start, length, column.strings.get(row));
          }
        }
        column.strings.clear();
        if (folderKeys.contains(ScanRequest.keyOf(column.name))
            && new TextFolderCheck(file, column.name).firstOther(cells, i, rows) >= 0) {
          unlikeFolders.add(column.name);
        }
      }
    }

    private void takeIn(SampledColumn column, int start, int length, boolean string) {
      byte[] bytes = cells.bytes;
      if (csv || string || length == 0 || (bytes[start] != '[' && bytes[start] != '{')) {
        if (csv || length > 0 || !options.readBySpark()) {
          column.values.nested.addScalar(string || length == 0);
        }
      } else {
        column.values.nested.add(bytes, start, length, options.readBySpark(), this::takeInLeaf);
      }
      column.values.sawNonString |= !csv && !string && length > 0;
      byte[] name = column.nameBytes;
      column.echoes += Arrays.equals(name, 0, name.length, bytes, start, start + length) ? 1 : 0;
      if (csv) {
        column.commas.add(bytes, start, length);
      }
      if (csv && options.nullText().isEmpty() && Spelling.isDumpedNull(bytes, start, length)) {
        column.values.addDumpedNull(url);
      } else if (!csv && Spelling.isBlank(bytes, start, length)) {
        column.values.addBlankString();
      } else if (spelling.isNoValue(bytes, start, length)) {
        column.values.addBlank();
      } else if (!column.values.settled()) {
        String value = new String(bytes, start, length, UTF_8);
        String mark = csv ? options.decimalMark() : null;
        if (!csv && !string) {
          column.values.addJsonNumber();
        }
        column.values.add(value, string, mark, options, url);
        if (mark == null && value.indexOf('.') >= 0) {
          column.values.addPoint(value, csv, url);
        }
        if (csv && column.versions && !",".equals(mark) && VersionTwins.endsInZero(value)) {
          column.values.addVersion(value, url);
        }
      }
    }

    private void takeInLeaf(TextValues values, String value, boolean string) {
      byte[] bytes = value.getBytes(UTF_8);
      if (Spelling.isBlank(bytes, 0, bytes.length)) {
        values.addBlankString();
      } else if (spelling.isNoValue(bytes, 0, bytes.length)) {
        values.addBlank();
      } else if (!values.settled()) {
        values.add(value, string, null, options, url);
      }
    }

    @Override
    public void sawPlainQuoting() {
      plainQuoting = true;
    }

    /** A single letter is too common a name, and too common a value, to show anything. */
    void requireFewEchoes(long rows) {
      for (SampledColumn column : columns) {
        if (firstLine != null
            && firstLine.assumed()
            && column.name.length() > 1
            && column.echoes * ROWS_PER_ECHO > rows) {
          String problem =
              "%s is also a value below it, so this may be a record and not a header. %s"
                  .formatted(Utf8.show(column.name), CsvHeader.DECLARE);
          throw file.located(new MalformedException(problem), 0, "");
        }
      }
    }
  }
}
