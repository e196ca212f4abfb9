package dev.daybreak.storage.source;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.table.TableFormat;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** How one file is read. */
public record FileKind(TableFormat format, boolean gzipped) {
  private static final String GZIP = ".gz";

  /** The declared format, or else the one that the file's extension gives. */
  public static FileKind of(String url, @Nullable TableFormat declared) {
    String name = url.substring(url.lastIndexOf('/') + 1).toLowerCase(Locale.ROOT);
    boolean gzipped = name.endsWith(GZIP);
    name = gzipped ? name.substring(0, name.length() - GZIP.length()) : name;
    int dot = name.lastIndexOf('.');
    // Hive and Trino give their Parquet files no extension.
    String extension = dot < 0 && !gzipped ? "parquet" : name.substring(dot + 1);
    TableFormat format =
        declared != null
            ? declared
            : switch (extension) {
              case "parquet", "parq" -> TableFormat.PARQUET;
              case "csv", "tsv" -> TableFormat.CSV;
              case "jsonl", "ndjson", "json" -> TableFormat.JSONL;
              default ->
                  throw new JobException(
                      ErrorCode.NOT_SUPPORTED,
                      """
                      Cannot tell the format of %s: its name does not end in .parquet, .csv or \
                      .jsonl. Leave it out with a glob such as *.parquet, or declare the format."""
                          .formatted(url));
            };
    // A name such as x.parquet.gz is given to files whose pages are gzipped.
    return new FileKind(format, gzipped && format != TableFormat.PARQUET);
  }
}
