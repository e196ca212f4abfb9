package dev.daybreak.scheduler.reporting;

import dev.daybreak.scheduler.Command;
import dev.daybreak.scheduler.lineage.Job;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Adds up what the loss of one worker costs each job. */
public final class LossCosts {
  private final Map<String, Command.Notice.Cost> byJob = new LinkedHashMap<>();

  public void add(Job job, int tasks, long micros) {
    Accounts.divide(
        job,
        micros,
        (payer, part) ->
            byJob.merge(
                payer.id,
                new Command.Notice.Cost(payer.id, tasks, part),
                (sum, _) ->
                    new Command.Notice.Cost(payer.id, sum.tasks() + tasks, sum.micros() + part)));
  }

  /** The job is touched, at a cost that is not known. */
  public void name(String job) {
    byJob.putIfAbsent(job, new Command.Notice.Cost(job, 0, 0));
  }

  public List<Command.Notice.Cost> byJob() {
    return List.copyOf(byJob.values());
  }
}
