package dev.daybreak.scheduler.blame;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.protocol.ToLeader;
import dev.daybreak.scheduler.Command;
import dev.daybreak.scheduler.LeaderHandoff;
import dev.daybreak.scheduler.Tuning;
import dev.daybreak.scheduler.core.Micros;
import dev.daybreak.scheduler.core.State;
import dev.daybreak.scheduler.disks.DiskPressure;
import dev.daybreak.scheduler.lineage.Attempt;
import dev.daybreak.scheduler.lineage.Job;
import dev.daybreak.scheduler.lineage.StageState;
import dev.daybreak.scheduler.membership.Worker;

/**
 * Decides whose fault a failure is.
 *
 * <p>Invariant: only a split that fails by itself can fail its job. A bad machine or store is never
 * charged to a job, and {@link Crashes} charges only a split that had the worker to itself.
 */
public final class Blame {

  private final State state;
  private final Quarantine quarantine;
  private final DiskPressure diskPressure;
  private final StoreBlame storeBlame;

  public Blame(
      State state, Quarantine quarantine, DiskPressure diskPressure, StoreBlame storeBlame) {
    this.storeBlame = storeBlame;
    this.state = state;
    this.quarantine = quarantine;
    this.diskPressure = diskPressure;
  }

  public void succeeded(Attempt attempt) {
    attempt.stage.suspects.succeeded(attempt.range);
    attempt.worker.failuresInRow = 0;
    storeBlame.succeeded(attempt);
    attempt.job().disk.finishedOn(attempt.worker, state.now);
    if (attempt.stage.satisfied()) {
      attempt.job().disk.widen();
    }
    // A repair that works says nothing of the stage that keeps failing.
    if (!attempt.stage.isRepair()) {
      attempt.job().failuresInRow = 0;
    }
  }

  public void failed(Attempt attempt, ToLeader.TaskFailed failure) {
    if (attempt.cancelled) {
      return;
    }
    ErrorCode code = failure.code();
    if (code == ErrorCode.ACCESS_DENIED
        || (code == ErrorCode.INPUT_CHANGED && isUnseen(failure.message()))) {
      storeBlame.failed(attempt, true, failure.message());
      return;
    }
    switch (code.fault()) {
      case USER -> fail(attempt.stage, code, failure.message());
      case ENVIRONMENT -> blameEnvironment(attempt, failure);
      case INTERNAL -> {
        attempt.stage.suspects.presentAtCrash(attempt.range);
        if (attempt.alone) {
          failedAlone(
              attempt.stage,
              attempt.range.start(),
              attempt.worker.name(),
              Tuning.STRIKES,
              code,
              failure.message());
        }
      }
    }
  }

  public void summaryUnsent(StageState stage, Worker holder, String cause) {
    fail(
        stage,
        ErrorCode.LIMIT_EXCEEDED,
        "%s cannot send the leader its summary of a stage: %s. Write fewer files or columns, or add workers or memory."
            .formatted(holder.name(), cause));
  }

  public void review() {
    diskPressure.review();
    for (StoreAccess.Fault denial : storeBlame.review()) {
      if (isUnseen(denial.message())) {
        fail(denial.attempt().stage, ErrorCode.INPUT_CHANGED, denial.message());
      } else {
        fail(
            denial.attempt().stage,
            ErrorCode.ACCESS_DENIED,
            "Every worker was denied. " + denial.message());
      }
    }
  }

  /** Forgets that no worker could read a stage's input. */
  public void forgive(Job job, int number) {
    if (job.stages.get(number) instanceof StageState stage) {
      stage.failed = false;
      job.store.faults.clear();
      job.store.clear();
      state.jobs.touchLineage(job);
    }
  }

  /** A worker that lacks a mount is tried against the others, as one with old keys is. */
  private static boolean isUnseen(String message) {
    return message.endsWith(JobException.UNSEEN_HERE);
  }

  private void blameEnvironment(Attempt attempt, ToLeader.TaskFailed failure) {
    Worker worker = attempt.worker;
    Job job = attempt.job();
    if (failure.code() != ErrorCode.STORE_UNAVAILABLE) {
      storeBlame.failedOtherwise(attempt);
    }
    if (failure.code() == ErrorCode.DISK_FULL) {
      if (!diskPressure.tryRelieve(attempt)) {
        fail(
            attempt.stage,
            ErrorCode.DISK_FULL,
            "The job does not fit on the workers' disks, even alone. %s Add workers or disk space, or check its joins' conditions."
                .formatted(failure.message()));
      }
      return;
    }
    if (failure.code() == ErrorCode.STORE_UNAVAILABLE) {
      storeBlame.failed(attempt, false, failure.message());
    } else if (failure.code() == ErrorCode.DISK_FAILED
        || ++worker.failuresInRow >= Tuning.STRIKES) {
      quarantine.impose(worker, failure.message());
    }
    if (job.failuresInRow == 0) {
      job.failingSinceMicros = state.now;
    } else if (failure.code() == ErrorCode.STORE_UNAVAILABLE
        && attempt.stage.plan.uploads()
        && job.failuresInRow >= Tuning.UPLOAD_TRIES
        && state.now - job.failingSinceMicros >= Tuning.PATIENCE_MICROS) {
      // An upload that has taken no part for so long may be damaged.
      job.failingSinceMicros = state.now;
      // Another upload would only need more room.
      boolean full = failure.message().endsWith(JobException.NO_ROOM);
      fail(attempt.stage, full ? ErrorCode.DISK_FULL : ErrorCode.UPLOAD_GONE, failure.message());
    }
    job.pause(
        state.now
            + Micros.backOff(
                Tuning.FIRST_RETRY_MICROS,
                job.failuresInRow++,
                Tuning.SILENT_PINGS * Tuning.PING_MICROS));
  }

  /**
   * @param lastWorkerLeft whether another try would put the pool's last worker at risk
   */
  void crashedAlone(StageState stage, LeaderHandoff.Crash crash, boolean lastWorkerLeft) {
    int limit = lastWorkerLeft ? Tuning.STRIKES - 1 : Tuning.STRIKES;
    String cause = "its worker crashed: " + crash.cause();
    failedAlone(
        stage,
        crash.task().range().start(),
        crash.worker(),
        limit,
        ErrorCode.INTERNAL_ERROR,
        cause);
  }

  private void failedAlone(
      StageState stage, int split, String worker, int limit, ErrorCode code, String cause) {
    if (stage.suspects.failedAlone(split, worker) >= limit) {
      String workers = String.join(", ", stage.suspects.failedAloneOn(split));
      fail(
          stage,
          code,
          "Split %d of stage %d failed each time that it ran alone (on %s): %s"
              .formatted(split, stage.plan.id(), workers, cause));
    }
  }

  private void fail(StageState stage, ErrorCode code, String message) {
    if (!stage.failed && !stage.job.ended) {
      stage.failed = true;
      stage.wanted = false;
      state.jobs.touchLineage(stage.job);
      state.shared.announce(
          stage, new Command.StageFailed(stage.job.id, stage.plan.id(), code, message));
    }
  }
}
