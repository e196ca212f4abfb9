package dev.daybreak.testkit;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A table whose rows a TPC generator gives as text.
 *
 * @param columns each made by {@link #column}
 * @param lines gives the rows of a part, counted from 1, with a bar after every value
 */
public record GeneratedTable(
    String name, List<String> columns, int parts, IntFunction<Stream<String>> lines) {
  public static String column(String name, String sqlType) {
    return name + ": " + DuckDb.quote(sqlType);
  }

  /** Writes each table as a folder with a Parquet file for each part that has rows. */
  public static void writeAll(List<GeneratedTable> tables, Path folder) {
    List<Runnable> files = new ArrayList<>();
    for (GeneratedTable table : tables) {
      IntStream.rangeClosed(1, table.parts)
          .forEach(part -> files.add(() -> table.writePart(part, folder.resolve(table.name))));
    }
    files.parallelStream().forEach(Runnable::run);
  }

  private void writePart(int part, Path folder) {
    Path text = folder.resolve("data_" + part + ".tbl");
    try (DuckDb db = DuckDb.open(1)) {
      Files.createDirectories(folder);
      MoreFiles.asCharSink(text, StandardCharsets.UTF_8).writeLines(lines.apply(part));
      if (Files.size(text) > 0) {
        db.execute(
            """
            COPY (SELECT * EXCLUDE (line_end) FROM read_csv(%s, delim = '|', quote = '',
                  auto_detect = false, columns = {%s, line_end: 'VARCHAR'}))
            TO %s (FORMAT parquet, COMPRESSION snappy, ROW_GROUP_SIZE 500000)"""
                .formatted(
                    DuckDb.quote(text),
                    String.join(", ", columns),
                    DuckDb.quote(folder.resolve("data_" + part + ".parquet"))));
      }
      Files.delete(text);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
