package dev.daybreak.cli.command;

import dev.daybreak.api.JobProfile;
import dev.daybreak.api.JobStatus;
import dev.daybreak.api.StageProfile;
import dev.daybreak.api.client.Client;
import dev.daybreak.api.client.RefusedException;
import dev.daybreak.api.client.UnreachableException;
import dev.daybreak.cli.Exit;
import dev.daybreak.cli.io.Progress;
import dev.daybreak.cli.io.Terminal;
import dev.daybreak.cli.io.Words;
import dev.daybreak.plan.ErrorCode;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "wait", description = "Show a job's progress until it ends.")
public final class WaitCommand implements Callable<Integer> {
  @Parameters(paramLabel = "ID")
  String id;

  @Mixin ClusterOption cluster;
  @Mixin JsonOption json;

  @Override
  public Integer call() {
    JobStatus job = follow(cluster.connect(), id);
    json.print(job, () -> Terminal.print(job.state().toString()));
    return Exit.of(job.state());
  }

  /** Waits for as long as it takes: an acknowledged job outlives any outage. */
  static JobStatus follow(Client client, String id) {
    try (Progress progress = new Progress()) {
      while (true) {
        try {
          JobStatus job = client.watch(List.of(id), Progress.REFRESH).getFirst();
          if (job.state().ended()) {
            progress.event("%s after %s %s".formatted(id, Words.age(job), Words.state(job)));
            return job;
          }
          progress.show(picture(job, progress.isLive() ? profileOf(client, id) : JobProfile.EMPTY));
        } catch (UnreachableException e) {
          progress.event(e.getMessage() + "\nStill waiting.");
        }
      }
    }
  }

  /** Only the job's team and operators may see its stages. */
  private static JobProfile profileOf(Client client, String id) {
    try {
      return client.detail(id).profile();
    } catch (RefusedException e) {
      if (!e.code().equals(ErrorCode.ACCESS_DENIED.name())) {
        throw e;
      }
      return JobProfile.EMPTY;
    }
  }

  private static List<String> picture(JobStatus job, JobProfile profile) {
    List<String> lines = new ArrayList<>();
    lines.add(
        "%8s  %s %s %s"
            .formatted(
                Words.age(job),
                Progress.bar(job.progress()),
                Words.percent(job.progress()),
                Words.state(job)));
    for (StageProfile stage : profile.stages()) {
      if (stage.state() == StageProfile.State.WAITING
          || stage.state() == StageProfile.State.RUNNING) {
        lines.add(
            "%8s  %s %d of %d splits, %d tasks running, %d splits redone: %s"
                .formatted(
                    "stage " + stage.id(),
                    Progress.bar(stage.splitsDone() / (double) Math.max(1, stage.splits())),
                    stage.splitsDone(),
                    stage.splits(),
                    stage.tasksRunning(),
                    stage.splitsRedone(),
                    stage.label()));
      }
    }
    return lines;
  }
}
