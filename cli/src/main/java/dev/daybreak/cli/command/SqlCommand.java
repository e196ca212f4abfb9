package dev.daybreak.cli.command;

import dev.daybreak.api.Cancellation;
import dev.daybreak.api.JobState;
import dev.daybreak.api.JobStatus;
import dev.daybreak.api.Rows;
import dev.daybreak.api.Submission;
import dev.daybreak.api.client.Client;
import dev.daybreak.api.client.NewKey;
import dev.daybreak.api.client.RefusedException;
import dev.daybreak.api.client.UnreachableException;
import dev.daybreak.cli.Exit;
import dev.daybreak.cli.io.ClusterFile;
import dev.daybreak.cli.io.Terminal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "sql",
    description =
        "Run statements, and print the last one's rows: a table on a terminal, otherwise CSV.")
public final class SqlCommand implements Callable<Integer> {
  private static final int MAX_SHOWN = 1000;

  @Parameters(paramLabel = "TEXT", description = "A query or a script.")
  String sql;

  @Mixin QueryOptions query;

  @Option(names = "--team", description = "By default the token's, or \"default\".")
  @Nullable String team;

  @Mixin ClusterOption cluster;
  @Mixin JsonOption json;

  @Override
  public Integer call() {
    Client client = cluster.connect();

    var submission =
        new Submission(
            sql,
            query.tables(),
            query.parameters(),
            Rows.OUTPUT,
            false,
            team,
            "sql",
            null,
            null,
            List.of(),
            null,
            query.dialect());
    JobStatus job = run(client, submission, new NewKey());
    if (job.state() != JobState.SUCCEEDED) {
      return Exit.of(job.state());
    }
    if (!returnsRows(client, job)) {
      json.print(new Rows(List.of(), List.of(), null), () -> {});
    } else if (json.isSet()) {
      Terminal.printJson(first(Integer.MAX_VALUE, client, job.id()));
    } else if (Terminal.showsResults()) {
      printTable(first(MAX_SHOWN + 1, client, job.id()));
    } else {
      printCsv(client, job.id());
    }
    return Exit.SUCCESS;
  }

  /** A script keeps the output that it was given, and a query gets its result's place. */
  private static boolean returnsRows(Client client, JobStatus job) {
    return !job.output().equals(Rows.OUTPUT)
        || client.outcome(job.id(), Duration.ZERO).rows() != null;
  }

  /** Nobody is left to read the rows of a command that is interrupted, so that cancels its job. */
  private JobStatus run(Client client, Submission submission, NewKey key) {
    Thread cancel = Thread.ofPlatform().unstarted(() -> cancel(key.text()));
    Runtime.getRuntime().addShutdownHook(cancel);
    try {
      return WaitCommand.follow(client, client.submit(submission, key).id());
    } finally {
      try {
        Runtime.getRuntime().removeShutdownHook(cancel);
      } catch (IllegalStateException _) {
        // The hook is running.
      }
    }
  }

  private void cancel(String key) {
    try {
      var _ =
          ClusterFile.connect(cluster.file(), Duration.ZERO).cancel(new Cancellation(key, team));
    } catch (UnreachableException | RefusedException e) {
      Terminal.note("The job with the key %s was not cancelled. %s".formatted(key, e.getMessage()));
    }
  }

  /** At least so many rows, if it has them. */
  private static Rows first(int count, Client client, String id) {
    Rows page = client.rows(id, 0);
    List<List<@Nullable String>> rows = new ArrayList<>(page.rows());
    while (rows.size() < count && page.next() instanceof Long from) {
      page = client.rows(id, from);
      rows.addAll(page.rows());
    }
    return new Rows(page.columns(), rows, page.next());
  }

  private static void printTable(Rows result) {
    Terminal.printTable(
        result.columns().stream().map(Rows.Column::name).toList(),
        result.rows().subList(0, Math.min(MAX_SHOWN, result.rows().size())),
        row -> row.stream().map(value -> Objects.toString(value, "NULL")).toList());
    if (result.rows().size() > MAX_SHOWN) {
      Terminal.note(
          "These are the first %d rows. Send the output to a file or a pipe for all."
              .formatted(MAX_SHOWN));
    }
  }

  private static void printCsv(Client client, String id) {
    for (Long from = 0L; from != null && !Terminal.hasLostOutput(); ) {
      Rows.Piece piece = client.file(id, from);
      System.out.writeBytes(Base64.getDecoder().decode(piece.data()));
      from = piece.next();
    }
  }
}
