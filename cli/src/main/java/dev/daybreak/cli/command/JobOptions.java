package dev.daybreak.cli.command;

import dev.daybreak.cli.io.UserFiles;
import dev.daybreak.plan.table.IcebergUrl;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** A job's SQL and its output. */
final class JobOptions {
  @Parameters(
      paramLabel = "Q.sql",
      description = "A file with one SELECT or a script, or - for the input.")
  private Path sqlFile;

  @Option(
      names = "--output",
      paramLabel = "URL",
      description =
          "The .parquet or .csv object to write, or a table: iceberg:FOLDER, or NAMESPACE.TABLE in the catalog. A script has none.")
  private @Nullable String output;

  String sql() {
    return UserFiles.readText(sqlFile);
  }

  String fileStem() {
    return String.valueOf(sqlFile.getFileName()).replaceFirst("\\.sql$", "");
  }

  /** Null for a script. */
  @Nullable String output() {
    return output == null ? null : UserFiles.absolute(IcebergUrl.ofOutput(output));
  }
}
