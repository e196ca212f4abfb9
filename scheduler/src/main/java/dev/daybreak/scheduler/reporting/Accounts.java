package dev.daybreak.scheduler.reporting;

import dev.daybreak.plan.Use;
import dev.daybreak.protocol.ToLeader;
import dev.daybreak.scheduler.SlotTime;
import dev.daybreak.scheduler.Tuning;
import dev.daybreak.scheduler.core.Micros;
import dev.daybreak.scheduler.core.State;
import dev.daybreak.scheduler.lineage.Attempt;
import dev.daybreak.scheduler.lineage.Job;
import dev.daybreak.scheduler.lineage.SharedStage;
import dev.daybreak.scheduler.lineage.StageState;
import dev.daybreak.scheduler.membership.Pool;
import dev.daybreak.scheduler.membership.Worker;
import java.util.function.ObjLongConsumer;

/**
 * Books the slot time and the use of hardware that workers report to stages, jobs, teams and the
 * pool.
 */
public final class Accounts {

  private final State state;
  public final PoolTime poolTime;
  final Waits waits;
  private long starvedMicros;
  private Use charged = Use.NONE;
  private long processCpuMicros;

  public Accounts(State state) {
    this.state = state;
    poolTime = new PoolTime(state);
    waits = new Waits(state);
  }

  /** Books the time from the last step to this one, in which nothing was handed out. */
  public void elapse(long micros) {
    Pool pool = state.pool;
    poolTime.elapse(micros);
    waits.elapse(micros);
    if (!state.jobs.runnable.isEmpty() || !state.vacancies.backlogged.isEmpty()) {
      starvedMicros += micros * Math.max(0, pool.usableSlots - pool.running);
    }
  }

  /** Call before the task's run is recorded, while it can still be seen what was new in it. */
  public void finished(Attempt attempt, ToLeader.TaskFinished report) {
    StageState stage = attempt.stage;
    long cost = stage.splits.cost(attempt.range);
    long duplicateCost = 0;
    long redoneCost = 0;
    int newSplits = attempt.range.size();
    for (int split = attempt.range.start(); split < attempt.range.end(); split++) {
      if (stage.splits.covered(split)) {
        duplicateCost += stage.splits.cost(split);
        newSplits--;
      } else if (stage.splits.everDone(split) || stage.isRepair()) {
        redoneCost += stage.splits.cost(split);
        stage.stats.splitsRedone++;
      } else {
        stage.stats.splitsMade++;
      }
    }
    long busy = report.slotMicros() - report.waitMicros();
    long discarded = (long) ((double) busy * duplicateCost / cost);
    long recomputed = (long) ((double) busy * redoneCost / cost);
    book(
        attempt,
        new SlotTime(busy - discarded - recomputed, recomputed, discarded, report.waitMicros()));
    if (duplicateCost + redoneCost < cost) {
      stage.job.disk.progressed(state.now);
    }
    if (stage.job.standing.small) {
      stage.job.team.shortMicros += report.slotMicros();
    }
    // Until the next report, or this run would count twice.
    attempt.worker.stats.unsealedBytes.remove(stage.id.job());
    if (!stage.job.countedStages.contains(stage.id.stage())) {
      stage.job.stats.writtenBytes +=
          (long) ((double) report.bytes() * (cost - duplicateCost - redoneCost) / cost);
    }
    stage.stats.lastTaskEndMicros = state.now;
    stage.stats.tail.finished(attempt, report, newSplits, state.now);
    stage.stats.recordTask(report.slotMicros());
    learn(attempt, cost, report.slotMicros());
    long cpuMicros = cpuMicros(stage, report);
    if (cpuMicros > 0 && !attempt.isWide()) {
      stage.cpu.record(cost, cpuMicros, attempt.worker.speed);
    }
  }

  /** A task's CPU time is charged as it ends, so it comes with its last message. */
  private static long cpuMicros(StageState stage, ToLeader.TaskFinished report) {
    long micros = 0;
    for (ToLeader.Charge charge : report.charges()) {
      if (!charge.forReader()
          && charge.stage() == stage.id.stage()
          && charge.job().equals(stage.id.job())) {
        micros += charge.use().cpuMicros();
      }
    }
    return micros;
  }

  /** Notes with each of a worker's tasks how busy and how responsive the worker has been. */
  public void heard(Worker worker, long cpuMicros) {
    for (Attempt attempt : worker.attempts) {
      TaskStats stats = attempt.stats;
      long gap = state.now - Math.max(worker.stats.heartbeatMicros, stats.assignedMicros);
      stats.heartbeatGapMicros = Math.max(stats.heartbeatGapMicros, gap);
      stats.workerCpuMicros += cpuMicros;
    }
    worker.stats.heartbeatMicros = state.now;
  }

  /** Books what came with a message, even if the message itself is too late to count. */
  public void charge(String worker, ToLeader message) {
    if (message instanceof ToLeader.TaskFinished report) {
      report.charges().forEach(charge -> charge(worker, charge));
    } else if (message instanceof ToLeader.Heartbeat heartbeat) {
      heartbeat.charges().forEach(charge -> charge(worker, charge));
      processCpuMicros += heartbeat.cpuMicros();
    }
  }

  private void charge(String worker, ToLeader.Charge charge) {
    charged = charged.plus(charge.use());
    if (state.jobs.find(charge.job()) instanceof Job job
        && job.stages.get(charge.stage()) instanceof StageState stage) {
      StageStats payer = charge.forReader() ? stage.stats.reader : stage.stats;
      payer.use = payer.use.plus(charge.use());
      if (charge.use().storeReadBytes() > 0) {
        stage.stats.storeReadAt.put(worker, state.now);
      }
    }
  }

  /** Its CPU is that of the workers' processes, which no stage has all of. */
  Use poolUse() {
    return charged.plus(Use.cpu(Math.max(0, processCpuMicros - charged.cpuMicros())));
  }

  private void learn(Attempt attempt, long cost, long micros) {
    StageState stage = attempt.stage;
    double expected = stage.micros(cost);
    if (stage.pace.tasks() >= Tuning.SAMPLES && expected > 10 * Micros.MILLI) {
      attempt.worker.slowness.record(micros / expected);
    }
    stage.uploads.ended(attempt, state.now);
    stage.pace.record(cost, micros);
    stage.crowding.record(attempt.coreMicros(state.now), state.now - attempt.sinceMicros);
    stage.job.estimate.pace.record(cost, micros);
    state.jobs.pace.record(cost, micros);
    state.fetchCost.finished(attempt);
  }

  public void discarded(Attempt attempt, long micros) {
    StageStats stats = attempt.stage.stats;
    stats.maxTaskMicros = Math.max(stats.maxTaskMicros, micros / attempt.slots);
    book(attempt, new SlotTime(0, 0, micros, 0));
  }

  /** For a task that will never report, the leader's own clock has to do. */
  public void abandoned(Attempt attempt) {
    if (attempt.started) {
      discarded(attempt, attempt.heldMicros(state.now));
    }
  }

  /** An owner's folds count with the stage whose rows they combine. */
  public void folded(Worker worker, ToLeader.Folded report) {
    if (state.jobs.find(report.stage()) instanceof StageState stage) {
      var time = new SlotTime(report.slotMicros() - report.waitMicros(), 0, 0, report.waitMicros());
      book(worker, stage, time, time);
    }
  }

  private void book(Attempt attempt, SlotTime time) {
    SlotTime unseen = attempt.startedEarlier ? time.atMost(attempt.heldMicros(state.now)) : time;
    book(attempt.worker, attempt.stage, time, unseen);
  }

  /** {@code unseen} is the part of the time that no earlier session has counted. */
  private void book(Worker worker, StageState stage, SlotTime time, SlotTime unseen) {
    Job job = stage.job;
    stage.stats.slotTime = stage.stats.slotTime.plus(unseen);
    job.stats.slotTime = job.stats.slotTime.plus(unseen);
    divide(job, unseen.total(), (payer, micros) -> payer.team.usedMicros += micros);
    divide(job, time.total(), (payer, micros) -> payer.team.unbilledMicros += micros);
    poolTime.book(worker, time);
  }

  /** Gives an amount to a job or, if that runs a shared stage, in equal parts to its readers. */
  static void divide(Job job, long micros, ObjLongConsumer<Job> payer) {
    if (job.shared instanceof SharedStage shared) {
      shared.readers.forEach(reader -> divide(reader, micros / shared.readers.size(), payer));
    } else {
      payer.accept(job, micros);
    }
  }

  long starvedMicros() {
    return starvedMicros;
  }
}
