package dev.daybreak.cli.command;

import dev.daybreak.cli.io.UserFiles;
import dev.daybreak.plan.table.TableWrite;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that say what becomes of an output that exists, and how a table is partitioned. */
final class WriteOptions {
  @Option(names = "--overwrite", description = "Replace the output, or all of a table's rows.")
  boolean overwrite;

  @Option(names = "--append", description = "Add the rows to the table.")
  private boolean append;

  @Option(
      names = "--overwrite-partitions",
      description = "Replace the table's partitions that the job has rows for.")
  private boolean overwritePartitions;

  @Option(
      names = "--partition-by",
      paramLabel = "COLUMN",
      split = ",(?![^(]*\\))",
      splitSynopsisLabel = ",",
      description =
          "What a new table is partitioned by: columns, or such as day(ts) and bucket(16, id).")
  private List<String> partitionBy = new ArrayList<>();

  /** Null if nothing is said of a table. */
  @Nullable TableWrite table() {
    if (append && overwritePartitions) {
      throw UserFiles.invalid("Give only one of --append and --overwrite-partitions.");
    }
    TableWrite.Mode mode =
        append
            ? TableWrite.Mode.APPEND
            : overwritePartitions ? TableWrite.Mode.OVERWRITE_PARTITIONS : null;
    return mode == null && partitionBy.isEmpty() ? null : new TableWrite(mode, partitionBy);
  }

  /** A script's statements say how they write. */
  void requireNone() {
    if (overwrite || table() != null) {
      throw UserFiles.invalid(
          "--overwrite, --append and the options for partitions need an --output.");
    }
  }
}
