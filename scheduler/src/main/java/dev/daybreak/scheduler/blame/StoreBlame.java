package dev.daybreak.scheduler.blame;

import dev.daybreak.plan.JobException;
import dev.daybreak.scheduler.Tuning;
import dev.daybreak.scheduler.blame.StoreAccess.Fault;
import dev.daybreak.scheduler.core.State;
import dev.daybreak.scheduler.lineage.Attempt;
import dev.daybreak.scheduler.lineage.Attempts;
import dev.daybreak.scheduler.lineage.Job;
import dev.daybreak.scheduler.lineage.StageState;
import dev.daybreak.scheduler.membership.Member;
import dev.daybreak.scheduler.membership.Worker;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Decides whether a failure at the store is the worker's or the job's, by trying elsewhere.
 *
 * <p>Invariant: a worker is quarantined only once another has done what it could not, and a job is
 * failed only once every worker has been denied. A job that the store does not serve waits.
 */
public final class StoreBlame {

  private final State state;
  private final Attempts attempts;
  private final Quarantine quarantine;
  private final long ledSince;

  public StoreBlame(State state, Attempts attempts, Quarantine quarantine) {
    this.state = state;
    this.attempts = attempts;
    this.quarantine = quarantine;
    this.ledSince = state.now;
  }

  void failed(Attempt attempt, boolean denied, String message) {
    Worker worker = attempt.worker;
    Job job = attempt.job();
    StoreAccess access = job.store;
    Fault fault = new Fault(attempt, denied, message, state.now);
    if (!access.isDenied(worker)) {
      access.faults.put(worker, fault);
    }
    access.failedOn.add(worker);
    access.unable.remove(worker);
    access.lastFault = fault;
    access.lastFailure = state.now;
    job.crew.remove(worker);
    worker.unstarted().stream().filter(other -> other.job() == job).forEach(attempts::recall);
    if (isThrottled(fault) && hasNothingToLose(attempt.stage)) {
      // Its other tasks would only sit out the same wait, in places that other jobs could use.
      List.copyOf(attempt.stage.attempts).forEach(attempts::cancel);
      access.mostTasks = 1;
    } else if (isSuspect(worker.member)
        && worker.member.suspectedOfDenials == denied
        && !isThrottled(fault)) {
      convict(worker, fault);
    } else if (!denied && access.failedOn.size() >= Math.min(2, state.pool.usable.size())) {
      narrow(job);
    }
    if (!denied) {
      access.unserved(worker, state.now);
      access.passedOver.add(worker);
      access.unservedSince = Objects.requireNonNullElse(access.unservedSince, state.now);
    }
    findWorker(job);
  }

  /** A worker with a bad disk, say, must not be the only one that a job is still waiting to try. */
  void failedOtherwise(Attempt attempt) {
    StoreAccess access = attempt.job().store;
    if (!access.faults.isEmpty()) {
      access.unable.putIfAbsent(attempt.worker, state.now);
      access.passedOver.add(attempt.worker);
      findWorker(attempt.job());
    }
  }

  /** No failed task is replaced until one is left. Each that succeeds is then replaced by two. */
  private void narrow(Job job) {
    if (job.store.mostTasks == Integer.MAX_VALUE) {
      job.stages.values().stream()
          .flatMap(stage -> stage.attempts.stream())
          .filter(other -> other.queued() && usesStore(other))
          .toList()
          .forEach(attempts::recall);
    }
    job.store.mostTasks = Math.max(1, job.active);
  }

  /** Call once the task's run has been recorded. */
  void succeeded(Attempt attempt) {
    Worker worker = attempt.worker;
    StoreAccess access = attempt.job().store;
    access.unable.remove(worker);
    if (access.mostTasks < Integer.MAX_VALUE) {
      boolean recovered = state.now - access.lastFailure > Tuning.STALE_MICROS;
      access.mostTasks = recovered ? Integer.MAX_VALUE : access.mostTasks + 1;
    }
    if (!usesStore(attempt)) {
      return;
    }
    access.served(worker);
    worker.member.badKeys = false;
    worker.member.storeSuspectUntil = Long.MIN_VALUE;
    access.lastFault = null;
    access.unservedSince = null;
    // If this worker had failed too, it is the store that has changed.
    boolean storeChanged = access.failedOn.contains(worker);
    if (storeChanged) {
      access.passedOver.clear();
    }
    for (Fault fault : List.copyOf(access.faults.values())) {
      Attempt failed = fault.attempt();
      if (failed.stage == attempt.stage && failed.range.overlaps(attempt.range) && isOver(fault)) {
        access.faults.remove(failed.worker);
        access.passedOver.remove(failed.worker);
        if (!storeChanged && !isThrottled(fault)) {
          accuse(fault, access.failedOn.size() == 1);
        }
      }
    }
    if (access.faults.isEmpty()) {
      access.clear();
    }
  }

  /** The store may have changed its answer meanwhile, so most cases take a second failure. */
  private void accuse(Fault fault, boolean onlyOne) {
    Worker worker = fault.attempt().worker;
    worker.member.storeSuspectUntil =
        Math.max(worker.member.storeSuspectUntil, state.now + Tuning.RETURN_MICROS);
    worker.member.suspectedOfDenials = fault.denied();
    if (fault.denied() && onlyOne) {
      convict(worker, fault);
    }
  }

  private void convict(Worker worker, Fault fault) {
    Member member = worker.member;
    member.badKeys |= fault.denied();
    String reason =
        fault.denied()
            ? "the store denies it, and not others. "
            : "the store serves others, and not it. ";
    // Keys are not mended sooner, and a restart ends the term.
    quarantine.impose(
        worker, reason + fault.message(), fault.denied() ? Tuning.PATIENCE_MICROS : 0);
    member.storeSuspectUntil = Math.max(state.now, member.quarantinedUntil) + Tuning.RETURN_MICROS;
  }

  /** Keeps every troubled job moving, and returns a denial of each that no worker may read. */
  List<Fault> review() {
    List<Fault> verdicts = new ArrayList<>();
    for (Job job : state.jobs.all()) {
      StoreAccess access = job.store;
      access.faults.values().removeIf(StoreBlame::isOver);
      lookPastHungTasks(job);
      if (job.disk.waitsForTurn) {
        access.unservedSince = null;
      } else if (access.isHeldUp()) {
        // A shared scan reads every folder, and its readers may not need the one that fails.
        var _ = state.shared.tryGiveWay(List.of(job));
      }
      if (access.faults.isEmpty()) {
        access.clear();
      } else if (isLeftToTheUnable(access) || !tryAnotherWorker(job)) {
        Optional<Fault> denial =
            access.faults.values().stream().filter(Fault::deniesTheJob).findFirst();
        if (denial.isPresent() && !mayLackWorkers(job)) {
          verdicts.add(denial.get());
        } else {
          access.faults.values().removeIf(f -> state.now - f.atMicros() > Tuning.RETRY_MICROS);
        }
      }
    }
    return verdicts;
  }

  /**
   * What holds a job back is lifted by its tries' results, and a task that hangs has none. So one
   * more try may go to any worker.
   */
  private void lookPastHungTasks(Job job) {
    StoreAccess access = job.store;
    if ((access.mostTasks == Integer.MAX_VALUE && access.passedOver.isEmpty())
        || state.now - access.lastFailure < Tuning.PATIENCE_MICROS) {
      return;
    }
    int writtenOff = job.stages.values().stream().mapToInt(stage -> stage.writtenOff).sum();
    if (writtenOff > 0) {
      access.mostTasks = Math.max(access.mostTasks, writtenOff + 1);
      access.passedOver.clear();
      access.lastFault = null;
    }
  }

  /** A new leader does not know of the workers that left just before it came. */
  private boolean mayLackWorkers(Job job) {
    return state.pool.isDepleted(state.now)
        || (job.inherited && state.now - ledSince < Tuning.RETURN_MICROS);
  }

  /** Makes sure that some worker may run the job, unless all that are worth a try are denied. */
  private void findWorker(Job job) {
    StoreAccess access = job.store;
    if (hasWorker(access)) {
      return;
    }
    // A worker with other faults is better than none that the store serves.
    state.pool.live.stream()
        .filter(worker -> access.admits(worker) && !worker.member.draining)
        .filter(worker -> !isSuspect(worker.member))
        .findFirst()
        .ifPresentOrElse(worker -> quarantine.release(worker.member), access.passedOver::clear);
  }

  private boolean hasWorker(StoreAccess access) {
    return state.pool.usable.stream().anyMatch(access::admits);
  }

  /**
   * Returns false if no worker is left to try. One that was quarantined for timing out has not been
   * denied, so it is waited for.
   */
  private boolean tryAnotherWorker(Job job) {
    findWorker(job);
    if (hasWorker(job.store)) {
      return true;
    }
    List<Worker> quarantined = undenied(job.store).toList();
    quarantined.forEach(worker -> job.store.unable.putIfAbsent(worker, state.now));
    return !quarantined.isEmpty();
  }

  private Stream<Worker> undenied(StoreAccess access) {
    return state.pool.live.stream()
        .filter(
            worker ->
                !access.isDenied(worker) && !worker.member.draining && !worker.member.badKeys);
  }

  private boolean isLeftToTheUnable(StoreAccess access) {
    return !access.unable.isEmpty()
        && undenied(access)
            .allMatch(
                worker ->
                    state.now - access.unable.getOrDefault(worker, state.now)
                        > Tuning.RETURN_MICROS);
  }

  private boolean isSuspect(Member member) {
    return member.badKeys || state.now < member.storeSuspectUntil;
  }

  /** The worker has reached the store, which serves whoever comes when it has room. */
  private static boolean isThrottled(Fault fault) {
    return fault.message().contains(JobException.THROTTLED);
  }

  /** Whether it is a plain scan that the store has served on no worker. */
  private static boolean hasNothingToLose(StageState stage) {
    return stage.inputs.isEmpty()
        && stage.stats.use.storeReadBytes() == 0
        && stage.splits.coveredCount() == 0;
  }

  private static boolean isOver(Fault fault) {
    return !fault.attempt().stage.splits.anyMissing(fault.attempt().range);
  }

  private static boolean usesStore(Attempt attempt) {
    return attempt.stage.plan.uploads()
        || !attempt.stage.plan.splits().get(attempt.range.start()).parts().isEmpty()
        || attempt.stage.inputs.isEmpty();
  }
}
