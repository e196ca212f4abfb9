package dev.daybreak.storage.text;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.daybreak.engine.spark.CsvRows;
import dev.daybreak.plan.NameCase;
import dev.daybreak.plan.table.PinnedFile;
import dev.daybreak.plan.table.SparkReader;
import dev.daybreak.plan.table.TableFormat;
import dev.daybreak.plan.table.TextOptions;
import dev.daybreak.storage.source.FileKind;
import dev.daybreak.storage.store.ObjectStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Names a CSV table's columns from its first line, as Spark does. */
public final class SparkHeader {
  private SparkHeader() {}

  public static List<String> namesOf(
      ObjectStore store, List<PinnedFile> files, TextOptions options) {
    SparkReader reader = requireNonNull(options.reader());
    var unheaded =
        new TextOptions(
            null, null, null, null, List.of(), null, null, null, null, null, null, reader);
    for (PinnedFile pinned : files) {
      var file =
          new TextFile(
              store,
              pinned,
              FileKind.of(pinned.url(), TableFormat.CSV),
              new TextDeclaration(unheaded, List.of(), 1),
              Runnable::run,
              null);
      try (TextWindow text = file.open(0, 0, TextFile.USUAL_BLOCK_BYTES)) {
        var first = new Cells(1, 1);
        if (new Lines(file, 0, Long.MAX_VALUE, text, false).read(first) > 0) {
          String line =
              new String(
                  first.bytes, first.starts.getFirst()[0], first.lengths.getFirst()[0], UTF_8);
          return named(CsvRows.fieldsOf(line, reader.options()), reader);
        }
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
}
