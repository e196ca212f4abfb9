package dev.daybreak.cli.command;

import dev.daybreak.api.JobStatus;
import dev.daybreak.api.Submission;
import dev.daybreak.api.client.Client;
import dev.daybreak.cli.Exit;
import dev.daybreak.cli.io.Terminal;
import dev.daybreak.cli.io.UserFiles;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "submit", description = "Submit a job, and print its id once it is durable.")
public final class SubmitCommand implements Callable<Integer> {
  @Parameters(paramLabel = "Q.sql", description = "A file with one SELECT, or - for the input.")
  Path sqlFile;

  @Mixin QueryOptions query;

  @Option(
      names = "--output",
      required = true,
      paramLabel = "URL",
      description = "The .parquet or .csv object to write.")
  String output;

  @Option(names = "--team", description = "By default the token's, or \"default\".")
  @Nullable String team;

  @Option(names = "--name", description = "A label for people; by default the file's name.")
  @Nullable String name;

  @Option(
      names = "--deadline",
      description = "The next such local time, as 06:00, or an instant, as 2026-01-31T06:00Z.")
  @Nullable String deadline;

  @Option(names = "--key", description = "The same key again gives the same job.")
  @Nullable String key;

  @Option(names = "--after", paramLabel = "ID", description = "A job that must succeed first.")
  List<String> after = new ArrayList<>();

  @Option(names = "--overwrite", description = "Replace the output if it exists.")
  boolean overwrite;

  @Option(names = "--wait", description = "Show progress until the job ends.")
  boolean wait;

  @Mixin ClusterOption cluster;
  @Mixin JsonOption json;

  @Override
  public Integer call() {
    Submission submission =
        new Submission(
            UserFiles.readText(sqlFile),
            query.tables(),
            query.parameters(),
            UserFiles.absolute(output),
            overwrite,
            team,
            name == null ? String.valueOf(sqlFile.getFileName()).replaceFirst("\\.sql$", "") : name,
            key,
            deadline == null ? null : deadline(deadline, ZonedDateTime.now(ZoneId.systemDefault())),
            after);
    Client client = cluster.connect();
    JobStatus job = client.submit(submission);
    json.print(job, () -> Terminal.print(job.id()));
    return wait ? Exit.of(WaitCommand.follow(client, job.id()).state()) : Exit.SUCCESS;
  }

  static Instant deadline(String text, ZonedDateTime now) {
    try {
      if (text.contains("T")) {
        return OffsetDateTime.parse(text).toInstant();
      }
      LocalTime time = LocalTime.parse(text.indexOf(':') == 1 ? "0" + text : text);
      ZonedDateTime today = now.with(time);
      return (today.isAfter(now) ? today : now.plusDays(1).with(time)).toInstant();
    } catch (DateTimeParseException _) {
      throw UserFiles.invalid(
          "'%s' is not a deadline. Write 06:00 or 2026-01-31T06:00Z.".formatted(text));
    }
  }
}
