package dev.daybreak.cli.command;

import static java.util.Objects.requireNonNullElse;

import dev.daybreak.api.Account;
import dev.daybreak.api.JobState;
import dev.daybreak.cli.Exit;
import dev.daybreak.cli.io.AccountTable;
import dev.daybreak.cli.io.Terminal;
import dev.daybreak.cli.io.UserFiles;
import dev.daybreak.cli.io.Words;
import dev.daybreak.cli.night.NightReport;
import dev.daybreak.cli.night.NightRun;
import dev.daybreak.plan.table.IcebergUrl;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "night", description = "Submit a night's jobs on time, and wait for them all.")
public final class NightCommand implements Callable<Integer> {
  enum Format {
    PARQUET,
    CSV,
    ICEBERG
  }

  @Parameters(paramLabel = "NIGHT.json")
  Path nightFile;

  @Option(names = "--data", required = true, paramLabel = "URL", description = "Holds the tables.")
  String data;

  @Option(
      names = "--output",
      required = true,
      paramLabel = "URL",
      description =
          "Each job writes <output>/<name>.<format>, or the table <output>/<name>. With catalog:NAMESPACE, it writes NAMESPACE.<name>.")
  String output;

  @Option(names = "--format", description = "parquet (the default), csv or iceberg.")
  @Nullable Format format;

  @Option(names = "--overwrite", description = "Replace outputs that exist.")
  boolean overwrite;

  @Option(names = "--report", paramLabel = "FILE", description = "Write the report here, as JSON.")
  @Nullable Path reportFile;

  @Option(
      names = "--key",
      description =
          "The same key again resumes the night: it waits for running jobs, and gives failed ones a new attempt.")
  @Nullable String key;

  @Option(
      names = "--param",
      paramLabel = "NAME=VALUE",
      description = "For every job, in place of its own of that name.")
  Map<String, String> parameters = new LinkedHashMap<>();

  @Mixin ClusterOption cluster;
  @Mixin JsonOption json;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (reportFile != null && !UserFiles.canWrite(reportFile)) {
      throw UserFiles.invalid(
          "--report must be a file that you can write, in a folder that exists.");
    }
    if ("".equals(key)) {
      throw UserFiles.invalid("--key cannot be empty.");
    }
    boolean tables = format == Format.ICEBERG || IcebergUrl.is(output);
    if (tables && format != null && format != Format.ICEBERG) {
      throw UserFiles.invalid(
          "--output names tables, and --format names objects. Leave out --format, or give a plain folder.");
    }
    var places =
        new NightRun.Places(
            nightFile,
            data,
            IcebergUrl.isInCatalog(output)
                ? output
                : UserFiles.absolute(IcebergUrl.location(output)),
            Words.lowerCase(tables ? Format.ICEBERG : requireNonNullElse(format, Format.PARQUET)),
            overwrite);
    NightRun night = new NightRun(cluster.connect(), places, key, parameters);
    NightReport report = night.run();
    if (reportFile != null) {
      Files.writeString(reportFile, UserFiles.json(report));
    }
    long succeeded = report.jobs().stream().filter(j -> j.state() == JobState.SUCCEEDED).count();
    json.print(report, () -> print(report, succeeded));
    if (succeeded == report.jobs().size()) {
      return Exit.SUCCESS;
    }
    return night.anyRefused() ? Exit.REFUSED : Exit.FAILED;
  }

  private static void print(NightReport report, long succeeded) {
    String took = Words.seconds(report.makespanS());
    Terminal.print(
        "%d of %d jobs succeeded in %s.".formatted(succeeded, report.jobs().size(), took));
    if (report.account() instanceof Account account) {
      AccountTable.print(
          "POOL", List.of(new AccountTable.Row("night", account, report.floor(), took)));
    }
  }
}
