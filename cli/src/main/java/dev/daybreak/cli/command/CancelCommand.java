package dev.daybreak.cli.command;

import dev.daybreak.api.JobState;
import dev.daybreak.api.JobStatus;
import dev.daybreak.cli.io.Terminal;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "cancel", description = "Cancel a job, unless it is too late.")
public final class CancelCommand implements Runnable {
  @Parameters(paramLabel = "ID")
  String id;

  @Mixin ClusterOption cluster;
  @Mixin JsonOption json;

  @Override
  public void run() {
    JobStatus job = cluster.connect().cancelAndWait(id);
    if (job.state() != JobState.CANCELLED) {
      Terminal.note("It was too late to cancel %s.".formatted(id));
    }
    json.print(job, () -> Terminal.print(job.state().toString()));
  }
}
