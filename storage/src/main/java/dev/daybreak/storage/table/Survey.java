package dev.daybreak.storage.table;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.Field;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.Type;
import dev.daybreak.plan.table.ColumnStats;
import dev.daybreak.plan.table.FolderCheck;
import dev.daybreak.plan.table.PinnedFile;
import dev.daybreak.plan.table.PinnedTable;
import dev.daybreak.plan.table.TableSchema;
import dev.daybreak.plan.table.TableSpec;
import dev.daybreak.plan.table.TextOptions;
import dev.daybreak.plan.table.TextSchema;
import dev.daybreak.plan.table.Unusable;
import dev.daybreak.plan.table.WrittenForm;
import dev.daybreak.storage.parquet.Footer;
import dev.daybreak.storage.parquet.RangeIndex;
import dev.daybreak.storage.parquet.page.FileColumn;
import dev.daybreak.storage.records.RecordSource;
import dev.daybreak.storage.source.Bounds;
import dev.daybreak.storage.source.ColumnUnits;
import dev.daybreak.storage.source.Inferred;
import dev.daybreak.storage.source.Partitions;
import dev.daybreak.storage.source.Pruning;
import dev.daybreak.storage.source.ScanRequest;
import dev.daybreak.storage.text.FirstLines;
import dev.daybreak.storage.text.TextSample;
import dev.daybreak.storage.text.TextSchemas;
import dev.daybreak.storage.text.TextValues;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Puts together what the examined files of a table say: its columns, size and row groups. */
final class Survey {
  /** Beyond these the layout stops growing, and workers do the rest of the pruning. */
  private static final int MAX_GROUPS = 50_000;

  private static final int MAX_BOUNDS = 200_000;

  /** Files whose keys are data, such as ids, have new ones without end. */
  private static final int MAX_SEEN_COLUMNS = 2 * ScanRequest.MAX_COLUMNS;

  private final List<PinnedFile> files;
  private final TableSpec spec;

  /** The keys of the declared and the partition columns, which are always taken note of. */
  private final Set<String> wanted;

  private final Map<String, ColumnEvidence> seen = new LinkedHashMap<>();

  /** By column, a file that holds it and lies below no partition folder of that name. */
  private final Map<String, String> onlyInside = new HashMap<>();

  private final BitSet parquetFiles = new BitSet();

  /** The files whose row groups the layout has, and how many those are. */
  private final BitSet laidOut = new BitSet();

  private int groupCount;
  private double examinedRows;
  private long examinedBytes;
  private final BitSet wholeSchemas = new BitSet();
  private int wholeFiles;
  private boolean onlyJson = true;
  private final FirstLines firstLines = new FirstLines();
  private final SchemaGroups kinship = new SchemaGroups();
  private final FolderConflicts conflicts = new FolderConflicts();
  private TextOptions textOptions;
  private String escapeFrom = "";

  Survey(List<PinnedFile> files, TableSpec spec, Set<String> partitionKeys) {
    this.spec = spec;
    textOptions = spec.options();
    this.files = files;
    wanted = new HashSet<>(partitionKeys);
    spec.columns().forEach(column -> wanted.add(ScanRequest.keyOf(column.name())));
  }

  /** Takes files in order, and keeps no footer. */
  void add(int file, Footer footer) {
    parquetFiles.set(file);
    List<Footer.Group> groups = footer.groups();
    if (!footer.isLarge() && groupCount + groups.size() <= MAX_GROUPS && ascend(groups)) {
      groupCount += groups.size();
      laidOut.set(file);
    }
    wholeSchemas.set(file);
    wholeFiles++;
    examinedBytes += files.get(file).size();
    examinedRows += footer.groups().stream().mapToLong(Footer.Group::rows).sum();
    Set<String> folders = folderColumns(file);
    for (int i = 0; i < footer.columns().size(); i++) {
      String name = footer.columns().get(i).name();
      seen(name, file, folders).add(footer, i, files.get(file).url());
      if (folders.contains(ScanRequest.keyOf(name))) {
        conflicts.add(footer, i, files.get(file).url());
      }
    }
    List<String> names = new ArrayList<>(footer.columns().stream().map(FileColumn::name).toList());
    if (footer.index() instanceof RangeIndex index) {
      seen(index.name(), file, folders).addIndex(!groups.isEmpty(), files.get(file).url());
      names.add(index.name());
    }
    if (!groups.isEmpty()) {
      addKin(file, SchemaGroups.Form.PARQUET, names);
    }
  }

  void add(int file, TextSample sample) {
    wholeSchemas.set(file, sample.hasAllColumns());
    addEscape(sample.options(), files.get(file).url());
    if (sample.firstLine() != null) {
      firstLines.add(sample.firstLine());
    }
    onlyJson &= !sample.csv();
    wholeFiles += sample.whole() ? 1 : 0;
    examinedBytes += files.get(file).size();
    examinedRows += sample.estimatedRows();
    Set<String> folders = folderColumns(file);
    sample
        .columns()
        .forEach(
            (name, values) -> {
              seen(name, file, folders).add(values, file, files.get(file).url());
              if (folders.contains(ScanRequest.keyOf(name))) {
                conflicts.add(name, sample, files.get(file).url());
              }
            });
    if (sample.estimatedRows() > 0) {
      addKin(file, SchemaGroups.Form.of(sample), sample.columns().keySet());
    }
  }

  void add(int file, RecordSource.Summary summary) {
    wholeSchemas.set(file);
    wholeFiles++;
    onlyJson = false;
    examinedBytes += files.get(file).size();
    examinedRows += summary.rows();
    Set<String> folders = folderColumns(file);
    summary
        .columns()
        .forEach(
            column -> seen(column.name(), file, folders).add(column.type(), files.get(file).url()));
  }

  /** The whole table is read with the escape that some file shows. */
  private void addEscape(TextOptions shown, String url) {
    if (shown.escape() == null || shown.equals(textOptions)) {
      return;
    }
    if (textOptions.escape() != null) {
      throw new JobException(
          ErrorCode.BAD_DATA,
          "Only one of %s and %s escapes with backslashes. Read them as two tables, or declare the option escape."
              .formatted(escapeFrom, url));
    }
    textOptions = shown;
    escapeFrom = url;
  }

  private void addKin(int file, SchemaGroups.Form form, Collection<String> columns) {
    List<String> keys = columns.stream().map(ScanRequest::keyOf).toList();
    if (!keys.isEmpty() && seen.keySet().containsAll(keys)) {
      kinship.add(files.get(file).url(), form, keys);
    }
  }

  /** Whether the column is worth taking note of. It fails if the table would have too many. */
  private boolean admits(String key) {
    if (seen.size() < MAX_SEEN_COLUMNS || seen.containsKey(key) || wanted.contains(key)) {
      return true;
    }
    if (spec.columns().isEmpty()) {
      throw SchemaBuilder.tooManyColumns(spec.url());
    }
    return false;
  }

  private Set<String> folderColumns(int file) {
    return Partitions.keysIn(Partitions.folderOf(files.get(file).url()));
  }

  private ColumnEvidence seen(String name, int file, Set<String> folderColumns) {
    String key = ScanRequest.keyOf(name);
    if (!admits(key)) {
      return new ColumnEvidence(name, false);
    }
    if (!folderColumns.contains(key)) {
      onlyInside.put(key, files.get(file).url());
    }
    return seen.computeIfAbsent(key, _ -> new ColumnEvidence(name, spec.options().readBySpark()));
  }

  /** A partition column is never read from a file, so values that only a file has would be lost. */
  void requireOnlyInFolders(String partitionColumn) {
    String url = onlyInside.get(ScanRequest.keyOf(partitionColumn));
    if (url != null) {
      throw new JobException(
          ErrorCode.BAD_DATA,
          "\"%1$s\" is a partition column, but %2$s holds it and is in no %1$s=VALUE folder. Move the file, or read it as another table."
              .formatted(partitionColumn, url));
    }
  }

  /** A file whose own values of a partition column are not those of its folder. */
  @Nullable String contradicting(String partitionColumn) {
    return conflicts.fileOf(partitionColumn);
  }

  @Nullable FolderCheck folderCheck(String partitionColumn) {
    return conflicts.checkOf(partitionColumn, sawEveryColumn());
  }

  /** Takes from a survey of other files only which columns they have. */
  void addNamesOf(Survey other) {
    other.seen.forEach(
        (key, column) -> {
          if (admits(key)) {
            seen.putIfAbsent(key, column);
          }
        });
    wholeSchemas.or(other.wholeSchemas);
    conflicts.doubt(other.conflicts);
  }

  /** The type that Parquet files agree on for a column, if they do. */
  @Nullable Type storedType(String column) {
    ColumnEvidence evidence = seen.get(ScanRequest.keyOf(column));
    return evidence == null ? null : evidence.storedType();
  }

  boolean sawEveryColumn() {
    return wholeSchemas.cardinality() == files.size();
  }

  boolean sawColumnsOf(int file) {
    return wholeSchemas.get(file);
  }

  /** The columns of the files, in order of first appearance. Spark orders those of JSON by name. */
  Map<String, Inferred> columns() {
    Map<String, Inferred> columns =
        spec.options().readBySpark() && onlyJson && parquetFiles.isEmpty()
            ? new TreeMap<>()
            : new LinkedHashMap<>();
    for (ColumnEvidence column : seen.values()) {
      if (spec.options().reader() != null
          && column.text() instanceof TextValues text
          && text.hasObjectsAsText()) {
        column.refuse(
            ErrorCode.NOT_SUPPORTED,
            "In the sample of %s, \"%s\" is or holds an object with no keys, with hundreds, or with two that differ only in case. Leave it out of the query, or declare the columns."
                .formatted(spec.url(), column.name()));
      }
      columns.put(column.name(), column.inferred());
    }
    return columns;
  }

  /** Why a column cannot be read as it is declared, if that is known. */
  @Nullable Unusable objectionTo(Field declared) {
    ColumnEvidence evidence = seen.get(ScanRequest.keyOf(declared.name()));
    return evidence != null && evidence.text() != null && declared.type().equals(Type.BINARY)
        ? evidence.binaryInText().why()
        : null;
  }

  ColumnUnits unitsOf(String column) {
    ColumnEvidence evidence = seen.get(ScanRequest.keyOf(column));
    return evidence == null ? new ColumnUnits(column) : evidence.units();
  }

  boolean isText(String column) {
    return Objects.requireNonNull(seen.get(ScanRequest.keyOf(column))).text() != null;
  }

  /** How to read the text files of a table with these columns. */
  TextSchema text(List<Field> columns) {
    firstLines.requireAgreement();
    if (spec.options().reader() == null) {
      kinship.requireNoStranger(
          spec.columns().stream().map(column -> ScanRequest.keyOf(column.name())).toList());
    }
    Map<Field, TextValues> values = new HashMap<>();
    Map<String, WrittenForm> written = new TreeMap<>();
    for (Field column : columns) {
      ColumnEvidence evidence = seen.get(ScanRequest.keyOf(column.name()));
      values.compute(column, (_, _) -> evidence == null ? null : evidence.text());
      if (evidence != null && spec.columns().isEmpty()) {
        written.compute(column.name(), (_, _) -> evidence.written());
      }
    }
    boolean severalCsv = !onlyJson && files.size() > 1;
    return TextSchemas.of(
        spec,
        textOptions,
        values,
        written,
        firstLines,
        sawEveryRow(),
        severalCsv ? files.size() : 0);
  }

  /** Whether no file, and no part of one, was left out. */
  boolean sawEveryRow() {
    return wholeFiles == files.size();
  }

  boolean hasFiles() {
    return !files.isEmpty();
  }

  boolean sawAnyColumn() {
    return !seen.isEmpty();
  }

  boolean has(String column) {
    return seen.containsKey(ScanRequest.keyOf(column));
  }

  /** Bounds are in the table's types, which only the last file settles, so it looks again. */
  PinnedTable pin(TableSchema schema, Examiner examiner) {
    long bytes = files.stream().mapToLong(PinnedFile::size).sum();
    long rows = Math.round(examinedRows * ((double) bytes / Math.max(1, examinedBytes)));
    List<Field> stored =
        schema.columns().subList(0, schema.columns().size() - schema.partitionColumnCount());
    Map<String, ColumnSurvey> surveys = new LinkedHashMap<>();
    schema.columns().forEach(column -> surveys.put(column.name(), new ColumnSurvey(column.type())));

    List<Field> bounded = stored.stream().limit(MAX_BOUNDS / Math.max(1, groupCount)).toList();
    var layout = new Layout.Packer(stored, bounded);
    boolean inferred = schema.origin() != TableSchema.Origin.DECLARED;
    examiner.eachFooter(
        parquetFiles.stream().toArray(),
        (footer, file) -> {
          List<Layout.Group> groups = groupsOf(footer, stored, bounded.size(), surveys, inferred);
          if (laidOut.get(file)) {
            layout.add(file, groups);
          }
        });
    boolean ofEveryFile = parquetFiles.cardinality() == files.size();
    Map<String, ColumnStats> stats = new LinkedHashMap<>();
    surveys.forEach((name, survey) -> stats.put(name, survey.stats(rows, ofEveryFile)));
    return new PinnedTable(schema, files, rows, stats, layout.packed());
  }

  /** The surveys hear of all the columns, and the groups have the bounds of the first few. */
  private static List<Layout.Group> groupsOf(
      Footer footer,
      List<Field> columns,
      int bounded,
      Map<String, ColumnSurvey> surveys,
      boolean inferred) {
    List<Layout.Group> groups = new ArrayList<>();
    for (Footer.Group group : footer.groups()) {
      Map<String, Bounds> bounds = new HashMap<>();
      for (Field column : columns) {
        int position = footer.positionOf(column.name());
        Bounds known = Bounds.ALL_NULL;
        if (footer.isAmbiguous(column.name())) {
          known = Bounds.UNKNOWN;
        } else if (footer.isIndex(column.name())) {
          known = Bounds.UNKNOWN;
          Objects.requireNonNull(surveys.get(column.name())).addUnknown();
        } else if (position >= 0) {
          Footer.Chunk chunk = group.chunks().get(position);
          known =
              Pruning.scanned(
                  chunk.bounds(), footer.columns().get(position).type(), column.type(), inferred);
          Objects.requireNonNull(surveys.get(column.name())).add(chunk, known, group.rows());
        }
        if (bounds.size() < bounded) {
          bounds.put(column.name(), known);
        }
      }
      groups.add(new Layout.Group(group.offset(), group.rows(), bounds));
    }
    return groups;
  }

  /** A file whose groups are in any other order is cut by bytes instead. */
  private static boolean ascend(List<Footer.Group> groups) {
    for (int i = 1; i < groups.size(); i++) {
      if (groups.get(i).offset() <= groups.get(i - 1).offset()) {
        return false;
      }
    }
    return true;
  }
}
