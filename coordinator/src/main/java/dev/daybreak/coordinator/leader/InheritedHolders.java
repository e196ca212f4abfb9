package dev.daybreak.coordinator.leader;

import static java.util.Objects.requireNonNullElse;

import dev.daybreak.coordinator.log.Entry;
import dev.daybreak.coordinator.log.JobLog;
import dev.daybreak.coordinator.log.LoggedJob;
import dev.daybreak.scheduler.Command;
import dev.daybreak.scheduler.PoolView;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The jobs that each worker had under the last leader, until it has reported or been given up. */
final class InheritedHolders {
  /** By worker and then by job, the incarnation that had it. */
  private final Map<String, Map<String, Long>> awaited = new HashMap<>();

  InheritedHolders(JobLog log) {
    for (LoggedJob job : log.jobs().values()) {
      log.ledger()
          .holdersOf(job.id())
          .forEach(
              (worker, incarnation) ->
                  awaited
                      .computeIfAbsent(worker, _ -> new LinkedHashMap<>())
                      .put(job.id(), incarnation));
    }
    log.ledger().workers().stream()
        .filter(worker -> worker.goneAt() != null)
        .map(Entry.Worker::name)
        .forEach(awaited::remove);
  }

  /** They stay in the log, since this leader may not last until it knows of them. */
  Map<String, Long> awaitedOf(String job) {
    Map<String, Long> workers = new HashMap<>();
    awaited.forEach(
        (worker, jobs) -> {
          if (jobs.get(job) instanceof Long incarnation) {
            workers.put(worker, incarnation);
          }
        });
    return workers;
  }

  /**
   * Takes note of the workers that have reported, and gives the losses of those that are new
   * processes.
   */
  List<Command.Notice> restartedAmong(List<PoolView.WorkerView> reported) {
    List<Command.Notice> losses = new ArrayList<>();
    for (PoolView.WorkerView worker : reported) {
      String name = worker.peer().name();
      if (awaited.remove(name) instanceof Map<String, Long> jobs) {
        jobs.values().removeIf(incarnation -> incarnation == worker.incarnation());
        if (!jobs.isEmpty()) {
          losses.add(loss(name, "was restarted as the leader changed", jobs));
        }
      }
    }
    return losses;
  }

  Command.Notice neverCame(String worker) {
    Map<String, Long> jobs = requireNonNullElse(awaited.remove(worker), Map.of());
    return loss(worker, "has not reported to the new leader", jobs);
  }

  /** What it cost each job is not known. */
  private static Command.Notice loss(String worker, String text, Map<String, Long> jobs) {
    return new Command.Notice(
        Command.Notice.Kind.LOST,
        worker,
        text,
        jobs.keySet().stream().map(job -> new Command.Notice.Cost(job, 0, 0)).toList());
  }
}
