package dev.daybreak.storage.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.daybreak.engine.spark.CsvRows;
import dev.daybreak.engine.spark.CsvTypes;
import dev.daybreak.engine.spark.DocumentOptions;
import dev.daybreak.engine.spark.JsonColumns;
import dev.daybreak.engine.spark.JsonSkeletons;
import dev.daybreak.engine.text.TextWriter;
import dev.daybreak.plan.Type;
import dev.daybreak.plan.table.PinnedFile;
import dev.daybreak.plan.table.SparkReader;
import dev.daybreak.plan.table.TableFormat;
import dev.daybreak.plan.table.TextOptions;
import dev.daybreak.storage.source.FileKind;
import dev.daybreak.storage.store.ObjectStore;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;

/** What the lines of one file of CSV or JSON tell Spark's reader of a table's columns. */
public record SparkFile(ObjectStore store, PinnedFile pinned, SparkReader reader) {
  private static final int MAX_REMEMBERED_SKELETONS = 2_000;
  private static final int MAX_REMEMBERED_SKELETON_BYTES = 2_000;

  /**
   * @param record of JSON, as {@link JsonColumns} has it
   * @param marks of each column of CSV, as {@link CsvTypes} has them
   * @param bytes how much text was read
   */
  public record Types(Type record, List<Long> marks, long bytes) {
    public int retainedBytes() {
      return 512 + 200 * JsonColumns.keysIn(record) + 24 * marks.size();
    }
  }

  private interface Line {
    void take(byte[] bytes, int from, int to);
  }

  /** The fields of the first record of CSV; none if there is none. */
  public List<String> firstFields() {
    var splitter = CsvRows.splitter(reader.options());
    List<String> fields = new ArrayList<>();
    var _ =
        read(
            TableFormat.CSV,
            0,
            (bytes, from, to) ->
                fields.addAll(splitter.apply(new String(bytes, from, to - from, UTF_8))));
    return fields;
  }

  /**
   * Of the records of CSV that begin within so many bytes. Spark passes over each line that is the
   * table's header, so another file's header counts as values. With multiLine it passes over each
   * file's first.
   */
  public Types ofCsv(List<String> header, int bytes) {
    var splitter = CsvRows.splitter(reader.options());
    var options = new DocumentOptions(reader.options(), new HashMap<>());
    boolean byText = reader.flag("header") && !reader.flag("multiline");
    var skips = new AtomicBoolean(reader.flag("header") && !byText);
    long[] marks = new long[header.size()];
    long read =
        read(
            TableFormat.CSV,
            bytes,
            (text, from, to) -> {
              List<String> fields = splitter.apply(new String(text, from, to - from, UTF_8));
              if (!skips.getAndSet(false) && !(byText && fields.equals(header))) {
                for (int i = 0; i < Math.min(marks.length, fields.size()); i++) {
                  marks[i] = CsvTypes.with(marks[i], fields.get(i), options);
                }
              }
            });
    return new Types(Type.UNTYPED, Arrays.stream(marks).boxed().toList(), read);
  }

  /** Of the lines of JSON that begin within so many bytes. */
  public Types ofJson(int bytes) {
    var skeletons = new JsonSkeletons(new DocumentOptions(reader.options(), new HashMap<>()));
    var columns = new JsonColumns(reader);
    var skeleton = new TextWriter();
    Set<String> seen = new HashSet<>();
    long read =
        read(
            TableFormat.JSONL,
            bytes,
            (text, from, to) -> {
              skeleton.clear();
              skeletons.write(text, from, to, skeleton);
              String next = skeleton.toString();
              if (!seen.contains(next)) {
                columns.add(next);
                if (seen.size() < MAX_REMEMBERED_SKELETONS
                    && next.length() < MAX_REMEMBERED_SKELETON_BYTES) {
                  seen.add(next);
                }
              }
            });
    return new Types(columns.record(), List.of(), read);
  }

  /** Gives the first line, and any others that begin within so many bytes. */
  private long read(TableFormat format, int bytes, Line lines) {
    var unheaded =
        new TextOptions(
            null, null, null, null, List.of(), null, null, null, null, null, null, reader);
    var file =
        new TextFile(
            store,
            pinned,
            FileKind.of(pinned.url(), format),
            new TextDeclaration(unheaded, List.of(), 1),
            Runnable::run,
            null);
    try (TextWindow text = file.open(0, bytes, TextFile.USUAL_BLOCK_BYTES)) {
      var all = new Lines(file, 0, Long.MAX_VALUE, text, false);
      var cells = new Cells(1, 1);
      int rows;
      do {
        rows = all.read(cells);
        for (int row = 0; row < (bytes == 0 ? Math.min(rows, 1) : rows); row++) {
          int start = cells.starts.getFirst()[row];
          lines.take(cells.bytes, start, start + cells.lengths.getFirst()[row]);
        }
      } while (rows > 0 && text.offset() < bytes);
      return text.offset();
    }
  }
}
