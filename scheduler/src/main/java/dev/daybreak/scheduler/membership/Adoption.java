package dev.daybreak.scheduler.membership;

import dev.daybreak.protocol.RunId;
import dev.daybreak.protocol.StageId;
import dev.daybreak.protocol.ToLeader;
import dev.daybreak.protocol.ToWorker;
import dev.daybreak.scheduler.Event;
import dev.daybreak.scheduler.Tuning;
import dev.daybreak.scheduler.core.State;
import dev.daybreak.scheduler.lineage.Attempts;
import dev.daybreak.scheduler.lineage.Job;
import dev.daybreak.scheduler.lineage.Runs;
import dev.daybreak.scheduler.lineage.SharedStages;
import dev.daybreak.scheduler.lineage.StageState;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Takes over what a registering worker holds.
 *
 * <p>Invariant: a new leader redoes nothing until it has heard from the workers. Progress is not
 * logged, so until then every split of an inherited job looks missing.
 */
public final class Adoption {

  private final State state;
  private final Runs runs;
  private final Attempts attempts;

  /**
   * What a worker holds of a job that may yet be added, and what it has since said of those tasks.
   */
  private record Kept(
      List<ToLeader.HeldRuns> runs, Map<Long, ToLeader.HeldTask> tasks, List<Runnable> reports) {}

  /** By job, then by the worker's session. */
  private final Map<String, Map<Worker, Kept>> kept = new LinkedHashMap<>();

  private final Set<String> heard = new HashSet<>();
  private Set<String> loading = Set.of();
  private boolean open = true;
  private boolean inheritedAny;
  private int expectedWorkers;
  private long lastRegistration;
  private long pingAtLastRegistration;

  public Adoption(State state, Runs runs, Attempts attempts) {
    this.state = state;
    this.runs = runs;
    this.attempts = attempts;
  }

  public void added(Event.JobAdded job) {
    inheritedAny |= job.inherited();
  }

  public void expect(Set<String> jobs) {
    loading = jobs;
  }

  /** Any plan that has not been read may borrow any shared stage. */
  private boolean mayCome(String job) {
    return loading.contains(job) || (!loading.isEmpty() && SharedStages.isOwner(job));
  }

  /**
   * Takes over what was kept for the jobs that have come, and drops that of those that will not.
   */
  public void claimKept() {
    List<Runnable> reports = new ArrayList<>();
    for (String id : List.copyOf(kept.keySet())) {
      if (state.jobs.find(id) != null || !mayCome(id)) {
        Objects.requireNonNull(kept.remove(id))
            .forEach(
                (worker, held) -> {
                  if (worker.live) {
                    adoptJob(worker, id);
                    held.runs.forEach(stage -> adoptRuns(worker, stage));
                    held.tasks.values().forEach(task -> adoptTask(worker, task));
                    reports.addAll(held.reports);
                  }
                });
      }
    }
    // A report may be about another worker's runs.
    reports.forEach(Runnable::run);
  }

  /** Puts off a report on a task whose job may yet be added. One on any other task is dropped. */
  public void defer(Worker worker, long task, Runnable report) {
    for (Map<Worker, Kept> holders : kept.values()) {
      if (holders.get(worker) instanceof Kept held && held.tasks.containsKey(task)) {
        held.reports.add(report);
      }
    }
  }

  /** A plan may stay unread for long, and its runs must not keep other jobs off a full disk. */
  public void dropKept(Worker worker) {
    kept.forEach(
        (id, holders) -> {
          if (state.jobs.find(id) == null && holders.remove(worker) != null) {
            state.outbox.send(worker, new ToWorker.DropJob(id));
          }
        });
  }

  /** The jobs that may need the worker's runs, though none of those is yet known to be needed. */
  List<String> undecidedOn(Worker worker) {
    Stream<String> unread =
        kept.entrySet().stream()
            .filter(
                job ->
                    job.getValue().get(worker) instanceof Kept held
                        && !(held.runs.isEmpty() && held.tasks.isEmpty()))
            .map(Map.Entry::getKey);
    Stream<String> held =
        worker.jobs.stream()
            .filter(job -> holdsBack(job) || mayCome(job.id))
            .filter(job -> worker.runs.stream().anyMatch(run -> run.stage.job == job))
            .map(job -> job.id);
    return Stream.concat(unread, held).toList();
  }

  public boolean waiting() {
    return open && inheritedAny;
  }

  public boolean holdsBack(Job job) {
    return open && job.inherited;
  }

  /** The size of the pool under the last leader, for as long as its workers may yet come. */
  public int expectedWorkers() {
    return open ? expectedWorkers : 0;
  }

  public void adopt(Worker worker, ToLeader.Register inventory) {
    expectedWorkers = Math.max(expectedWorkers, inventory.poolSize());
    // One that keeps registering must not keep the jobs waiting.
    if (open && heard.add(worker.name())) {
      lastRegistration = state.now;
      pingAtLastRegistration = state.ping;
    }
    inventory.jobs().forEach(id -> adoptJob(worker, id));
    inventory.runs().forEach(held -> adoptRuns(worker, held));
    for (StageId program : inventory.programs()) {
      if (state.jobs.find(program) instanceof StageState stage) {
        stage.definedOn(worker);
      }
    }
    inventory.tasks().forEach(task -> adoptTask(worker, task));
  }

  private void adoptTask(Worker worker, ToLeader.HeldTask task) {
    String job = task.run().stage().job();
    StageState stage = state.jobs.find(task.run().stage());
    if (stage != null && stage.fits(task.run().range())) {
      attempts.adopt(worker, stage, task);
    } else if (state.jobs.find(job) == null && mayCome(job)) {
      keptOf(job, worker).tasks.put(task.task(), task);
    } else {
      state.outbox.send(worker, new ToWorker.CancelTask(task.task()));
    }
  }

  private void adoptJob(Worker worker, String id) {
    if (state.jobs.find(id) instanceof Job job) {
      job.keptOn(worker);
      state.jobs.touchLineage(job);
    } else if (mayCome(id)) {
      var _ = keptOf(id, worker);
    } else {
      state.outbox.send(worker, new ToWorker.DropJob(id));
    }
  }

  private Kept keptOf(String job, Worker worker) {
    return kept.computeIfAbsent(job, _ -> new LinkedHashMap<>())
        .computeIfAbsent(
            worker, _ -> new Kept(new ArrayList<>(), new LinkedHashMap<>(), new ArrayList<>()));
  }

  private void adoptRuns(Worker worker, ToLeader.HeldRuns held) {
    String job = held.stage().job();
    if (state.jobs.find(job) == null && mayCome(job)) {
      keptOf(job, worker).runs.add(held);
      return;
    }
    StageState stage = state.jobs.find(held.stage());
    List<RunId> foreign = new ArrayList<>();
    for (ToLeader.HeldRun run : held.runs()) {
      if (stage != null && stage.fits(run.range())) {
        runs.add(worker, stage, run.range(), run.bytes());
      } else {
        foreign.add(new RunId(held.stage(), run.range()));
      }
    }
    if (!foreign.isEmpty() && state.jobs.find(held.stage().job()) != null) {
      state.outbox.send(worker, new ToWorker.DropRuns(foreign));
    }
  }

  /** Pings show that the leader has read its links meanwhile, and was not merely busy. */
  private boolean noMoreAreComing() {
    return state.now - lastRegistration >= Tuning.STUCK_MICROS
        && state.ping - pingAtLastRegistration >= Tuning.PINGS_IN_FLIGHT;
  }

  /** Lets the inherited jobs go on once all the workers are back, or no more are coming. */
  public void closeIfHeard() {
    int registered = state.pool.live.size();
    if (open
        && registered > 0
        && ((expectedWorkers > 0 && registered >= expectedWorkers) || noMoreAreComing())) {
      open = false;
      state.jobs.all().forEach(state.jobs::touchLineage);
    }
  }
}
