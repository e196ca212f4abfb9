package dev.daybreak.cli.command;

import static java.util.Objects.requireNonNullElse;

import dev.daybreak.api.JobStatus;
import dev.daybreak.api.Submission;
import dev.daybreak.api.client.Client;
import dev.daybreak.cli.Exit;
import dev.daybreak.cli.io.Terminal;
import dev.daybreak.cli.io.UserFiles;
import java.time.Instant;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.time.format.DateTimeParseException;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "submit",
    description = "Submit a query or a script, and print its id once it is durable.")
public final class SubmitCommand implements Callable<Integer> {
  @Mixin JobOptions job;
  @Mixin QueryOptions query;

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

  @Mixin WriteOptions write;

  @Option(names = "--wait", description = "Show progress until the job ends.")
  boolean wait;

  @Mixin ClusterOption cluster;
  @Mixin JsonOption json;

  @Override
  public Integer call() {
    Submission submission =
        new Submission(
            job.sql(),
            query.tables(),
            query.parameters(),
            requireNonNullElse(job.output(), Submission.NO_OUTPUT),
            write.overwrite,
            team,
            name == null ? job.fileStem() : name,
            key,
            deadline == null ? null : deadline(deadline, ZonedDateTime.now(ZoneId.systemDefault())),
            after,
            write.table(),
            query.dialect());
    Client client = cluster.connect();
    Instant sent = Instant.now().truncatedTo(ChronoUnit.MILLIS);
    JobStatus status = client.submit(submission);
    // Either test alone could be met by a new job: it may fail at once, and clocks differ.
    if (key != null && status.state().ended() && status.submittedAt().isBefore(sent)) {
      Terminal.note(
          "Nothing was run: this key belongs to %s, which was submitted at %s. Use another --key to run it again."
              .formatted(status.id(), status.submittedAt().truncatedTo(ChronoUnit.SECONDS)));
    }
    json.print(status, () -> Terminal.print(status.id()));
    if (Terminal.hasLostOutput()) {
      Terminal.note("The job was submitted, as %s.".formatted(status.id()));
    }
    return wait ? Exit.of(WaitCommand.follow(client, status.id()).state()) : Exit.SUCCESS;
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
