package dev.daybreak.cli.command;

import dev.daybreak.api.Explanation;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "reference", description = "Run a job in this one process, with no cluster.")
public final class ReferenceCommand implements Runnable {
  @Mixin JobOptions job;
  @Mixin QueryOptions query;

  @Override
  public void run() {
    var request = new Explanation.Request(job.sql(), query.tables(), query.parameters(), null);
    InProcess.run(request, job.output());
  }
}
