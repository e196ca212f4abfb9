package dev.daybreak.storage.table;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.Field;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.Type;
import dev.daybreak.plan.table.ColumnStats;
import dev.daybreak.plan.table.PinnedFile;
import dev.daybreak.plan.table.PinnedTable;
import dev.daybreak.plan.table.TableSchema;
import dev.daybreak.storage.parquet.Footer;
import dev.daybreak.storage.parquet.page.FileColumn;
import dev.daybreak.storage.parquet.page.Storage;
import dev.daybreak.storage.source.Bounds;
import dev.daybreak.storage.source.Partitions;
import dev.daybreak.storage.source.Pruning;
import dev.daybreak.storage.source.ScanRequest;
import dev.daybreak.storage.source.Widening;
import dev.daybreak.storage.text.TextSample;
import dev.daybreak.storage.text.TypeGuess;
import java.util.ArrayList;
import java.util.HashMap;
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

  /** One column as far as it has been seen. The type is from Parquet, the guess from text. */
  private static final class Seen {
    final String name;
    @Nullable Type type;
    String typeFrom = "";
    @Nullable TypeGuess guess;
    @Nullable String conflict;

    /** A file that holds the column, and lies below no partition folder of that name. */
    @Nullable String onlyInside;

    Seen(String name) {
      this.name = name;
    }
  }

  private final List<PinnedFile> files;
  private final Map<String, Seen> seen = new LinkedHashMap<>();
  private final Map<Integer, Footer> footers = new TreeMap<>();
  private double examinedRows;
  private long examinedBytes;
  private int wholeSchemas;

  Survey(List<PinnedFile> files) {
    this.files = files;
  }

  void add(int file, Footer footer) {
    footers.put(file, footer);
    wholeSchemas++;
    examinedBytes += files.get(file).size();
    examinedRows += footer.groups().stream().mapToLong(Footer.Group::rows).sum();
    Set<String> folders = folderColumns(file);
    for (FileColumn column : footer.columns()) {
      Seen known = seen(column.name(), file, folders);
      if (column.storage() != Storage.NULL) {
        widen(known, column.type(), files.get(file).url());
      }
    }
  }

  void add(int file, TextSample sample) {
    wholeSchemas += sample.hasAllColumns() ? 1 : 0;
    examinedBytes += files.get(file).size();
    examinedRows += sample.estimatedRows();
    Set<String> folders = folderColumns(file);
    sample
        .columns()
        .forEach(
            (name, guess) -> {
              Seen known = seen(name, file, folders);
              known.guess = known.guess == null ? guess : known.guess.merge(guess);
            });
  }

  private Set<String> folderColumns(int file) {
    return Partitions.keysIn(Partitions.folderOf(files.get(file).url()));
  }

  private Seen seen(String name, int file, Set<String> folderColumns) {
    String key = ScanRequest.keyOf(name);
    Seen column = seen.computeIfAbsent(key, _ -> new Seen(name));
    if (!folderColumns.contains(key)) {
      column.onlyInside = files.get(file).url();
    }
    return column;
  }

  /** A partition column is never read from a file, so values that only a file has would be lost. */
  void requireOnlyInFolders(Field partitionColumn) {
    Seen column = seen.get(ScanRequest.keyOf(partitionColumn.name()));
    if (column != null && column.onlyInside != null) {
      throw new JobException(
          ErrorCode.BAD_DATA,
          "\"%1$s\" is a partition column, but %2$s holds it and is in no %1$s=VALUE folder. Move the file, or read it as another table."
              .formatted(partitionColumn.name(), column.onlyInside));
    }
  }

  private static void widen(Seen column, Type type, String url) {
    Type common = column.type == null ? type : Widening.common(column.type, type);
    if (common == null) {
      column.conflict =
          "Column \"%s\" is %s in %s, but %s in %s. Declare the table's columns."
              .formatted(column.name, column.type, column.typeFrom, type, url);
    } else if (!common.equals(column.type)) {
      column.type = common;
      column.typeFrom = url;
    }
  }

  boolean sawEveryColumn() {
    return wholeSchemas == files.size();
  }

  /** The columns of the files, in order of first appearance. */
  List<Field> columns() {
    List<Field> fields = new ArrayList<>();
    for (Seen column : seen.values()) {
      if (column.guess != null && (column.type == null || column.guess.sawValue())) {
        widen(column, column.guess.type(), "a text file");
      }
      if (column.conflict != null) {
        throw new JobException(ErrorCode.TYPE_MISMATCH, column.conflict);
      }
      fields.add(new Field(column.name, column.type == null ? Type.VARCHAR : column.type));
    }
    return fields;
  }

  boolean sawAnyColumn() {
    return !seen.isEmpty();
  }

  boolean has(String column) {
    return seen.containsKey(ScanRequest.keyOf(column));
  }

  PinnedTable pin(TableSchema schema) {
    long bytes = files.stream().mapToLong(PinnedFile::size).sum();
    long rows = Math.round(examinedRows * ((double) bytes / Math.max(1, examinedBytes)));
    List<Field> stored =
        schema.columns().subList(0, schema.columns().size() - schema.partitionColumnCount());
    Map<String, ColumnSurvey> surveys = new LinkedHashMap<>();
    schema.columns().forEach(column -> surveys.put(column.name(), new ColumnSurvey(column.type())));

    Map<Integer, List<Layout.Group>> layout = new TreeMap<>();
    int groupCount = 0;
    for (var entry : footers.entrySet()) {
      List<Layout.Group> groups = groupsOf(entry.getValue(), stored, surveys);
      if (groupCount + groups.size() <= MAX_GROUPS && ascend(groups)) {
        groupCount += groups.size();
        layout.put(entry.getKey(), groups);
      }
    }
    List<Field> bounded = stored.stream().limit(MAX_BOUNDS / Math.max(1, groupCount)).toList();
    Map<String, ColumnStats> stats = new LinkedHashMap<>();
    surveys.forEach(
        (name, survey) -> stats.put(name, survey.stats(rows, footers.size() == files.size())));
    return new PinnedTable(schema, files, rows, stats, Layout.pack(layout, stored, bounded));
  }

  private static List<Layout.Group> groupsOf(
      Footer footer, List<Field> columns, Map<String, ColumnSurvey> surveys) {
    List<Layout.Group> groups = new ArrayList<>();
    for (Footer.Group group : footer.groups()) {
      Map<String, Bounds> bounds = new HashMap<>();
      for (Field column : columns) {
        int position = footer.positionOf(column.name());
        Bounds known = Bounds.ALL_NULL;
        if (position >= 0) {
          Footer.Chunk chunk = group.chunks().get(position);
          known =
              Pruning.cast(chunk.bounds(), footer.columns().get(position).type(), column.type());
          Objects.requireNonNull(surveys.get(column.name())).add(chunk, known, group.rows());
        }
        bounds.put(column.name(), known);
      }
      groups.add(new Layout.Group(group.offset(), group.rows(), bounds));
    }
    return groups;
  }

  /** A file whose groups are in any other order is cut by bytes instead. */
  private static boolean ascend(List<Layout.Group> groups) {
    for (int i = 1; i < groups.size(); i++) {
      if (groups.get(i).offset() <= groups.get(i - 1).offset()) {
        return false;
      }
    }
    return true;
  }
}
