package dev.daybreak.scheduler;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.protocol.ToLeader;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Decides whose fault a failure is.
 *
 * <p>Invariant: only a split that fails by itself can fail its job. A bad machine or store is never
 * charged to a job, and a crash is charged only to a split that had the worker to itself.
 */
final class Blame {
  private static final int FAILURES_ALONE = 3;
  private static final int UNANSWERED_AT_CRASH = 2;
  private static final int FAILURES_BEFORE_BENCH = 3;
  private static final long FIRST_PAUSE_MICROS = 25 * Micros.MILLI;
  private static final int MAX_PAUSE_DOUBLINGS = 7;

  /** How long a lost worker has to come back and show that it had not crashed. */
  private static final long VERDICT_MICROS = 5 * Micros.SECOND;

  /** A lost worker and the tasks that it may have been running. */
  private record Loss(Worker worker, List<Attempt> present, long verdictMicros) {}

  private final State state;
  private final Bench bench;
  private final DiskPressure diskPressure;

  /** The latest of each worker that has not come back, and may yet show that it had not crashed. */
  private final Map<Member, Loss> losses = new HashMap<>();

  private final List<Loss> unjudged = new ArrayList<>();

  Blame(State state, Bench bench, DiskPressure diskPressure) {
    this.state = state;
    this.bench = bench;
    this.diskPressure = diskPressure;
  }

  void succeeded(Attempt attempt) {
    attempt.stage.suspects.succeeded(attempt.range);
    attempt.worker.failuresInRow = 0;
    attempt.job().failuresInRow = 0;
  }

  void failed(Attempt attempt, ToLeader.TaskFailed failure) {
    if (attempt.cancelled) {
      return;
    }
    ErrorCode code = failure.code();
    switch (code.fault()) {
      case USER -> fail(attempt.stage, code, failure.message());
      case ENVIRONMENT -> blameEnvironment(attempt, failure);
      case INTERNAL -> {
        attempt.stage.suspects.presentAtCrash(attempt.range);
        if (attempt.alone) {
          failedAlone(attempt, code, failure.message());
        }
      }
    }
  }

  private void blameEnvironment(Attempt attempt, ToLeader.TaskFailed failure) {
    Worker worker = attempt.worker;
    Job job = attempt.job();
    if (failure.code() == ErrorCode.DISK_FULL) {
      if (!diskPressure.relieve(worker, job)) {
        fail(
            attempt.stage,
            ErrorCode.DISK_FULL,
            "The job does not fit on the workers' disks, even alone. Add workers or disk space.");
      }
      return;
    }
    if (failure.code() == ErrorCode.DISK_FAILED
        || ++worker.failuresInRow >= FAILURES_BEFORE_BENCH) {
      bench.bench(worker, failure.message());
    }
    int doublings = Math.min(MAX_PAUSE_DOUBLINGS, job.failuresInRow++);
    job.pausedUntil = Math.max(job.pausedUntil, state.now + (FIRST_PAUSE_MICROS << doublings));
  }

  /**
   * Call when a worker's link has closed, before its attempts are removed. A process that crashes
   * closes its sockets at once. One that was silent first was paused or cut off, or lost its
   * machine, and no split can do that.
   */
  void linkClosed(Worker worker) {
    if (state.ping - worker.lastPingAnswered > UNANSWERED_AT_CRASH) {
      return;
    }
    // A task can bring its worker down before the news that it has started gets out.
    List<Attempt> present =
        worker.attempts.stream()
            .filter(
                attempt -> attempt.started || (!attempt.blocked && worker.running < worker.slots))
            .toList();
    Loss loss = new Loss(worker, present, state.now + VERDICT_MICROS);
    for (Attempt attempt : present) {
      attempt.stage.suspects.presentAtCrash(attempt.range);
      if (ranAlone(loss, attempt)) {
        attempt.job().pausedUntil = loss.verdictMicros;
      }
    }
    losses.put(worker.member, loss);
    unjudged.add(loss);
  }

  void registered(Worker worker) {
    Loss loss = losses.remove(worker.member);
    if (loss == null) {
      return;
    }
    boolean judged = !unjudged.remove(loss);
    if (loss.worker.incarnation != worker.incarnation) {
      if (!judged) {
        convict(loss);
      }
      return;
    }
    for (Attempt attempt : loss.present) {
      attempt.stage.suspects.absolve(attempt.range);
      if (judged && ranAlone(loss, attempt)) {
        attempt.stage.suspects.retractFailure(attempt.range.start(), worker.name());
      }
    }
  }

  void judgeDue() {
    while (!unjudged.isEmpty() && unjudged.getFirst().verdictMicros <= state.now) {
      convict(unjudged.removeFirst());
    }
    losses
        .values()
        .removeIf(
            loss ->
                loss.verdictMicros <= state.now
                    && loss.present.stream().allMatch(attempt -> attempt.job().ended));
  }

  private void convict(Loss loss) {
    for (Attempt attempt : loss.present) {
      if (ranAlone(loss, attempt) && attempt.stage.suspects.anyIsolated(attempt.range)) {
        failedAlone(attempt, ErrorCode.INTERNAL_ERROR, "its worker crashed");
      }
    }
  }

  private static boolean ranAlone(Loss loss, Attempt attempt) {
    return attempt.alone && loss.present.stream().allMatch(o -> o == attempt || !o.started);
  }

  private void failedAlone(Attempt attempt, ErrorCode code, String cause) {
    StageState stage = attempt.stage;
    int split = attempt.range.start();
    if (stage.suspects.failedAlone(split, attempt.worker.name()) >= FAILURES_ALONE) {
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
      state.outbox.add(new Command.StageFailed(stage.job.id, stage.plan.id(), code, message));
    }
  }
}
