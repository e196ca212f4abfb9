package dev.daybreak.cli.command;

import dev.daybreak.api.Explanation;
import dev.daybreak.cli.io.UserFiles;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "reference", description = "Run a job in this one process, with no cluster.")
public final class ReferenceCommand implements Runnable {
  @Parameters(paramLabel = "Q.sql", description = "A file with one SELECT, or - for the input.")
  Path sqlFile;

  @Mixin QueryOptions query;

  @Option(
      names = "--output",
      required = true,
      paramLabel = "URL",
      description = "The .parquet or .csv object to write.")
  String output;

  @Override
  public void run() {
    String sql = UserFiles.readText(sqlFile);
    var request = new Explanation.Request(sql, query.tables(), query.parameters(), null);
    InProcess.run(request, UserFiles.absolute(output));
  }
}
