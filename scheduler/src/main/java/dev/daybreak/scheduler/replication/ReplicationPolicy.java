package dev.daybreak.scheduler.replication;

import dev.daybreak.plan.stage.PoolShape;
import dev.daybreak.scheduler.Tuning;
import dev.daybreak.scheduler.core.Pacer;
import dev.daybreak.scheduler.core.State;
import dev.daybreak.scheduler.lineage.Job;
import dev.daybreak.scheduler.lineage.Run;
import dev.daybreak.scheduler.lineage.Runs;
import dev.daybreak.scheduler.lineage.SharedStage;
import dev.daybreak.scheduler.lineage.StageState;
import dev.daybreak.scheduler.membership.Worker;
import dev.daybreak.scheduler.sharing.Ranking;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Chooses the runs that get a second copy: any whose loss is expected to cost more than a copy, and
 * all those of a {@link Checkpoint}, which bounds what an unexpected loss can cost.
 */
public final class ReplicationPolicy {

  private final State state;
  private final Ranking ranking;
  private final Replicator replicator;
  private final LossRates rates;
  private final Rebalancing rebalancing;
  private final RunCollector collector;
  private final Pacer secondLooks = new Pacer();
  private boolean riskHasRisen;

  public ReplicationPolicy(State state, Ranking ranking, Runs runs, Replicator replicator) {
    this.state = state;
    this.ranking = ranking;
    this.replicator = replicator;
    rates = new LossRates(state);
    rebalancing = new Rebalancing(state, replicator);
    collector = new RunCollector(state, runs, replicator, rates);
  }

  /** Call before the worker's runs are lost. */
  public void sessionEnded(Worker worker) {
    replicator.forget(worker);
    // A worker that holds nothing stops on notice without waiting for the leader to hear of it.
    riskHasRisen |= !worker.member.draining && !worker.runs.isEmpty() && rates.tryCount(worker);
  }

  /**
   * Call now and then. After a loss, runs that were not worth a copy may have become so. Returns
   * the jobs that have begun or ceased to wait for copies.
   */
  public List<Job> review() {
    List<Job> changed = collector.review();
    rebalancing.review();
    if (riskHasRisen && secondLooks.isDue(state.now)) {
      riskHasRisen = false;
      for (Job job : state.jobs.all()) {
        for (StageState stage : job.stages.values()) {
          secondLooks.charge(state.now, stage.runs.size() * Tuning.LOOK_MICROS);
          stage.copies.timesOwnWork = 0;
          stage.runs.values().forEach(this::consider);
        }
      }
    }
    return changed;
  }

  /** The process of this session is back with all that it held, so it was no loss. */
  public void returned(Worker worker) {
    rates.returned(worker);
  }

  /** Call when a run is made, and when it loses a holder. */
  public void consider(Run run) {
    StageState stage = run.stage;
    if (stage.copies.timesOwnWork == 0 && !run.holders.isEmpty()) {
      weigh(stage);
      if (stage.copies.checkpoint == null && mayBeCheckpoint(stage) && startsCheckpoint(run)) {
        stage.copies.makeCheckpoint(stage.job);
      }
    }
    if (StageCopies.lacksCopy(run)
        || (run.holders.size() == 1 && run.needed() && isWorthCopying(run))) {
      replicator.enqueue(run);
    }
  }

  private boolean mayBeCheckpoint(StageState stage) {
    return stage.job.shared == null
        && !stage.plan.makesOutput()
        && stage.splits.anyRequired()
        && state.tuning.lossesPerWorkerHour() > 0
        && crewWidth(stage.job) > 1;
  }

  /** The stall that a loss would cause is a rough guess, so it can justify only a cheap copy. */
  private boolean isWorthCopying(Run run) {
    double cost = PoolShape.MICROS_PER_PEER + state.tuning.moveMicros((double) run.bytes);
    double chance = chanceOfLoss(run);
    // Slots that are slower than the planner thinks, as on shared cores, also move bytes slower.
    double slowness = Math.max(1, state.jobs.pace.rate(1, Tuning.GUESS_MICROS));
    return chance * redoMicros(run) > Tuning.MARGIN * slowness * cost
        || (isNearlyFree(run) && chance * lossMicros(run) > cost);
  }

  /** Its own slot time, and its part of the stages behind it that its holder would take along. */
  private static double redoMicros(Run run) {
    StageState stage = run.stage;
    return stage.copies.timesOwnWork * stage.micros(stage.splits.cost(run.range));
  }

  /**
   * What has been deleted, or may soon be for lack of room, is made again whole, for the loss of
   * any one worker. A shared stage is weighed for itself, and not again for each of its readers.
   * Waits for the store count as work.
   */
  private void weigh(StageState last) {
    last.copies.summedUpMicros = last.totalMicros();
    Set<StageState> seen = new HashSet<>();
    Deque<StageState> open = new ArrayDeque<>(last.inputs);
    double micros = last.totalMicros() * (storeStretch(last) - 1);
    while (open.poll() instanceof StageState stage) {
      if (seen.add(stage)
          && (stage.job == last.job || last.job.shared != null)
          && stage.copies.checkpoint == null
          && 2 * stage.copiedRuns <= stage.runs.size()) {
        double deleted =
            state.jobs.lookahead.isOverBudget(last.job)
                ? 1
                : 1 - (double) stage.splits.coveredCount() / stage.splits.count();
        micros +=
            stage.totalMicros() * storeStretch(stage) * Math.max(1, deleted * crewWidth(last.job));
        last.copies.summedUpMicros += stage.totalMicros();
        open.addAll(stage.inputs);
      }
    }
    last.copies.timesOwnWork = 1 + micros / Math.max(1, last.totalMicros());
  }

  /**
   * Judges a stage by its first run, so that the rest are copied while they are still in memory. A
   * checkpoint is due after a minute of the crew's work. A stage that sums up a tenth of that, as
   * the totals of a large scan do, is one if it costs next to nothing. So is any stage of which
   * every run would be worth copying, or whose repair could well be cut short by the next loss,
   * again and again.
   */
  private boolean startsCheckpoint(Run first) {
    StageState stage = first.stage;
    Job job = stage.job;
    double bytes =
        (double) first.bytes
            * (double) stage.splits.totalCost()
            / (double) stage.splits.cost(first.range);
    double earlierBytes = 0;
    double earlierMicros = 0;
    for (StageState exposed : StageCopies.exposed(stage)) {
      if (exposed != stage) {
        earlierBytes += (double) exposed.madeBytes;
        earlierMicros += exposed.totalMicros();
      }
    }
    double micros = earlierMicros + stage.totalMicros();
    double between =
        (double) Tuning.CHECKPOINT_MICROS * crewWidth(job) * state.pool.slotsPerWorker();
    boolean due =
        micros >= between
            && (double) job.laterCostMicros * job.estimate.rate() >= between / Tuning.FAR
            && (isNearlyFree(first)
                || bytes <= Tuning.CHECKPOINT_OF_BYTES * (earlierBytes + bytes));
    boolean sumsUp =
        earlierMicros >= Tuning.MINOR * between
            // A chain of equal stages would otherwise be copied twice as often.
            && bytes <= Tuning.CHECKPOINT_OF_BYTES / 2 * earlierBytes
            && state.tuning.moveMicros(bytes) + PoolShape.MICROS_PER_PEER * stage.splits.count()
                <= Tuning.NEGLIGIBLE * micros;
    boolean isSafestClass =
        !first.holders.getFirst().peer.spot() || state.pool.spotWorkers == state.pool.live.size();
    double lossesWhileRemade =
        rates.perMicro(first.holders.getFirst())
            * (stage.copies.timesOwnWork - 1)
            * stage.totalMicros()
            / state.pool.slots();
    return due
        || sumsUp
        || lossesWhileRemade >= Tuning.SIGNIFICANT
        || (isSafestClass && isWorthCopying(first));
  }

  private static double storeStretch(StageState stage) {
    return stage.stats.storeStretch(stage.totalMicros());
  }

  private int crewWidth(Job job) {
    return Math.min(job.crew.width(), state.pool.usable.size());
  }

  private boolean isNearlyFree(Run run) {
    return state.tuning.moveMicros((double) run.bytes)
        <= Tuning.NEGLIGIBLE * run.stage.micros(run.stage.splits.cost(run.range));
  }

  private double chanceOfLoss(Run run) {
    return Math.min(1, rates.perMicro(run.holders.getFirst()) * neededMicros(run.stage));
  }

  /**
   * A job's own run is taken to be needed for half of the time that the job has left, or until as
   * much work as it sums up has been done again, when a later stage would be copied in its place. A
   * gathered exchange is needed until its last reader ends.
   */
  private double neededMicros(StageState stage) {
    if (stage.job.shared instanceof SharedStage shared && !stage.inputs.isEmpty()) {
      return Rebalancing.microsNeeded(shared, state.now);
    }

    return Math.max(0, stage.job.estimate.forecastMicros - state.now)
        * storeStretch(stage)
        * Math.min(
            0.5, stage.copies.summedUpMicros / Math.max(1, stage.job.estimate.remainingMicros));
  }

  /**
   * The slot time that losing the run would cost: making it and its lost inputs again, and its part
   * of the crew's wait for that, as far as no other job would use those slots.
   */
  private double lossMicros(Run run) {
    StageState stage = run.stage;
    Job job = stage.job;
    double redo = stage.micros(stage.splits.cost(run.range));
    double crewSlots = job.crew.width() * state.pool.slotsPerWorker();
    double splitsPerWorker = Math.max(1, (double) stage.splits.count() / job.crew.width());
    double unfilled = job.estimate.remainingMicros / Math.max(1, ranking.backlogMicros());
    return stage.depth * redo * (1 + unfilled * unfilled * crewSlots / splitsPerWorker);
  }
}
