package dev.daybreak.cli.command;

import com.google.common.base.Ascii;
import dev.daybreak.api.Account;
import dev.daybreak.api.Api;
import dev.daybreak.api.JobDetail;
import dev.daybreak.api.JobProfile;
import dev.daybreak.api.JobStatus;
import dev.daybreak.api.Outlook;
import dev.daybreak.api.PoolEvent;
import dev.daybreak.api.StageProfile;
import dev.daybreak.api.StatementStatus;
import dev.daybreak.api.Submission;
import dev.daybreak.api.WorkersNeeded;
import dev.daybreak.api.client.Client;
import dev.daybreak.api.client.RefusedException;
import dev.daybreak.cli.io.AccountTable;
import dev.daybreak.cli.io.Terminal;
import dev.daybreak.cli.io.Words;
import dev.daybreak.plan.ErrorCode;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.node.ObjectNode;

@Command(
    name = "status",
    description =
        "Show a job's state, stages, their accounts and hot keys. With no ID, say whether every job will be done in time.")
public final class StatusCommand implements Runnable {
  private static final int MAX_SHOWN_SQL = 60;

  @Parameters(paramLabel = "ID", arity = "0..1")
  @Nullable String id;

  @Option(
      names = "--since",
      paramLabel = "TIME",
      description =
          "With no ID: leave out jobs that ended before this, as in 2026-01-31T18:00:00Z.")
  @Nullable Instant since;

  @Mixin ClusterOption cluster;
  @Mixin JsonOption json;

  @Override
  public void run() {
    Client client = cluster.connect();
    if (id == null) {
      Outlook outlook = client.outlook(since);
      json.print(outlook, () -> print(outlook));
      return;
    }
    JobDetail job;
    try {
      job = client.detail(id);
    } catch (RefusedException e) {
      if (!e.code().equals(ErrorCode.ACCESS_DENIED.name())) {
        throw e;
      }
      JobStatus status = client.status(id);
      json.print(status, () -> printFacts(status, List.of()));
      Terminal.note("Only team %s and operators can see more of it.".formatted(status.team()));
      return;
    }
    ObjectNode result = Api.JSON.valueToTree(job.status());
    result.set("stages", Api.JSON.valueToTree(job.profile().stages()));
    result.set("redone", Api.JSON.valueToTree(job.profile().redone()));
    result.set("after", Api.JSON.valueToTree(job.after()));
    result.set("time", Api.JSON.valueToTree(job.time()));
    result.set("findings", Api.JSON.valueToTree(job.findings()));
    result.set("statements", Api.JSON.valueToTree(job.statements()));
    json.print(result, () -> print(job));
  }

  private static void print(Outlook outlook) {
    Terminal.print(outlook.summary());
    if (outlook.forecast() != null) {
      Terminal.print("Expected end: " + Words.time(outlook.forecast()));
    }
    if (outlook.needed() instanceof WorkersNeeded(int workers, int beyondHelp) && workers > 0) {
      Terminal.print("Workers needed: " + workers);
      if (beyondHelp > 0) {
        Terminal.print("Late jobs that more workers would not help: " + beyondHelp);
      }
    }
    for (PoolEvent loss : outlook.losses()) {
      Terminal.print("\n" + Words.time(loss.at()) + "  " + loss.text());
      for (PoolEvent.Cost cost : loss.jobs()) {
        String lost =
            cost.tasks() == 0 && cost.slotS() == 0
                ? "had work there"
                : "lost %d tasks, and %s of slot time"
                    .formatted(cost.tasks(), Words.seconds(cost.slotS()));
        Terminal.print("  " + label(cost.job(), cost.name()) + " " + lost);
      }
    }
    if (!outlook.attention().isEmpty()) {
      Terminal.print("");
      JobsCommand.print(outlook.attention());
    }
  }

  private static String label(String id, @Nullable String name) {
    return id + (name == null ? "" : " (" + name + ")");
  }

  private static void printFacts(JobStatus job, List<List<String>> more) {
    boolean ended = job.state().ended();
    String standing = job.deadlineState() == null ? "" : ", " + Words.deadlineState(job);
    Stream<List<String>> rows =
        Stream.of(
            List.of("job", label(job.id(), job.name())),
            List.of("team", job.team()),
            List.of("state", Words.state(job)),
            List.of("progress", ended ? "" : Words.percent(job.progress())),
            List.of("output", job.output()),
            List.of("submitted", Words.time(job.submittedAt())),
            List.of(ended ? "took" : "so far", Words.age(job)),
            List.of("slot time", Words.seconds(job.slotS().used())),
            List.of("deadline", Words.time(job.deadline()) + standing),
            List.of(
                "forecast",
                ended || job.forecast() != null ? Words.time(job.forecast()) : "none yet"));
    Terminal.printTable(
        Stream.concat(rows, more.stream()).filter(row -> !row.getLast().isEmpty()).toList());
  }

  private static List<List<String>> inputsOf(JobDetail job) {
    JobDetail.Time time = job.time();
    List<List<String>> rows = new ArrayList<>();
    rows.add(
        List.of(
            "time",
            "%s for other jobs, %s queued and planned, %s waiting for slots, %s running"
                .formatted(
                    Words.seconds(time.upstreamS()),
                    Words.seconds(time.queuedS()),
                    Words.seconds(time.slotWaitS()),
                    Words.seconds(time.runningS()))));
    job.findings().forEach(finding -> rows.add(List.of("why", finding)));
    for (JobStatus other : job.after()) {
      rows.add(List.of("after", label(other.id(), other.name()) + ": " + other.state()));
    }
    Submission asked = job.submission();
    asked.tables().forEach((name, table) -> rows.add(List.of("table", name + "=" + table.path())));
    asked.parameters().forEach((name, value) -> rows.add(List.of("parameter", name + "=" + value)));
    return rows;
  }

  private static void print(JobDetail job) {
    JobProfile profile = job.profile();
    printFacts(job.status(), inputsOf(job));
    if (!job.statements().isEmpty()) {
      Terminal.print("");
      printStatements(job.statements());
    }
    if (!profile.stages().isEmpty()) {
      Terminal.print("");
      printStages(profile.stages());
      printAccounts(profile.stages());
    }
    for (StageProfile stage : profile.stages()) {
      for (StageProfile.HotKey hot : stage.hotKeys()) {
        Terminal.print(
            "Stage %d has a hot key: %s, with %d rows."
                .formatted(stage.id(), hot.key(), hot.rows()));
      }
    }
    for (JobProfile.Redo redo : profile.redone()) {
      Terminal.print(redo.text());
    }
  }

  private static void printStatements(List<StatementStatus> statements) {
    Terminal.printTable(
        List.of("STATEMENT", "LINE", "STATE", "TOOK", "JOB", "SQL"),
        statements,
        statement ->
            List.of(
                Integer.toString(statement.number()),
                Integer.toString(statement.line()),
                statement.state() == null ? "not run" : Words.lowerCase(statement.state()),
                Words.between(statement.startedAt(), statement.finishedAt()),
                statement.jobs().isEmpty() ? "" : statement.jobs().getLast().id(),
                Ascii.truncate(statement.sql().replaceAll("\\s+", " "), MAX_SHOWN_SQL, "...")));
  }

  static void printStages(List<StageProfile> stages) {
    Terminal.printTable(
        List.of(
            "STAGE",
            "STATE",
            "SPLITS",
            "REDONE",
            "ROWS",
            "BYTES",
            "SLOT TIME",
            "MEDIAN",
            "MAX",
            "WORK"),
        stages,
        stage ->
            List.of(
                Integer.toString(stage.id()),
                stage.state() == null ? "" : Words.lowerCase(stage.state()),
                stage.state() == StageProfile.State.SKIPPED
                    ? "not needed"
                    : stage.splitsDone() + "/" + stage.splits(),
                Integer.toString(stage.splitsRedone()),
                storedNothing(stage) ? "" : String.valueOf(stage.rows()),
                storedNothing(stage) ? "" : Words.bytes(Objects.requireNonNull(stage.bytes())),
                Words.seconds(stage.slotS()),
                Words.seconds(stage.medianTaskS()),
                Words.seconds(stage.maxTaskS()),
                stage.label()
                    + (stage.waitingFor() == null ? "" : " (" + stage.waitingFor() + ")")));
  }

  private static void printAccounts(List<StageProfile> stages) {
    List<AccountTable.Row> rows = new ArrayList<>();
    for (StageProfile stage : stages) {
      if (stage.account() instanceof Account account) {
        String name = stage.id() + (stage.shared() == null ? "" : " (shared)");
        rows.add(
            new AccountTable.Row(
                name,
                account,
                stage.floor(),
                Words.between(stage.startedAt(), stage.finishedAt())));
      }
    }
    AccountTable.print("STAGE", rows);
  }

  /** The counts are of a stage's runs, so "0 rows" would be untrue of one that uploads. */
  private static boolean storedNothing(StageProfile stage) {
    return stage.bytes() == null || stage.bytes() == 0;
  }
}
