package dev.daybreak.scheduler.sharing;

import dev.daybreak.scheduler.Tuning;
import dev.daybreak.scheduler.lineage.Job;
import dev.daybreak.scheduler.membership.Pool;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Weighted fair queuing: jobs run one after another, in the order in which they would end if every
 * moment were shared by weight. None then ends later than it would have, and most end far sooner.
 * That slack is what a job may use to go out of turn.
 */
final class FairOrder {
  private FairOrder() {}

  static boolean isNearlyDone(Job job) {
    return job.estimate.remainingMicros <= Tuning.MINOR * job.sizeMicros();
  }

  /**
   * Sets each job's {@link Standing#fairEnd} and {@link Standing#owed}. A team's own jobs go
   * smallest first.
   *
   * @param usedMicros the slot time of the night so far
   */
  static void set(List<Job> smallestFirst, double usedMicros, Pool pool) {
    Map<Team, Double> work = new HashMap<>();
    Map<Team, Job> lastJobs = new HashMap<>();
    List<Job> order = new ArrayList<>();
    double weights = 0;
    double lags = 0;
    for (Job job : smallestFirst) {
      Team team = job.team;
      double upTo = work.getOrDefault(team, 0.0) + job.estimate.remainingMicros;
      work.put(team, upTo);
      job.standing.fairEnd = (upTo - team.lagMicros) / team.weight;
      job.standing.owed = false;
      if (job.shared == null && !team.hogs) {
        order.add(job);
        if (lastJobs.put(team, job) == null) {
          weights += team.weight;
          lags += team.lagMicros;
        }
      }
    }
    order.sort(Comparator.comparingDouble(job -> job.standing.fairEnd));
    double allWeights = weights;

    int owed = 0;
    // The tasks that workers already have go first, whoever's they are.
    double inTurnMicros = pool.usable.stream().mapToDouble(worker -> worker.activeMicros).sum();
    double ofEndedTeams = 0;
    for (int i = 0; i < order.size(); i++) {
      Job job = order.get(i);
      inTurnMicros += job.estimate.remainingMicros;
      double sharedMicros = ofEndedTeams + weights * job.standing.fairEnd + lags;
      if (inTurnMicros > sharedMicros + Tuning.SHARE_GRACE * (usedMicros + sharedMicros)) {
        // It has no slack left, and the jobs before it use the same time.
        owed = i + 1;
      }
      if (lastJobs.get(job.team) == job) {
        ofEndedTeams += work.getOrDefault(job.team, 0.0);
        weights -= job.team.weight;
        lags -= job.team.lagMicros;
      }
    }
    order.subList(0, owed).forEach(job -> job.standing.owed = true);

    // To end on time, a team's last job starts sooner by the time in which it cannot fill the pool.
    for (Job job : lastJobs.values()) {
      double unfilled =
          Math.max(0, job.estimate.spanMicros * pool.slots() - job.estimate.remainingMicros);
      double others = Math.max(job.team.weight, allWeights - job.team.weight);
      job.standing.fairEnd -= Math.min(unfilled, Tuning.SHARE_GRACE * usedMicros) / others;
    }
    // Passing a job that is all but done gains nothing, and keeps all its runs at risk.
    for (Job job : order) {
      if (isNearlyDone(job)) {
        job.standing.owed = true;
        job.standing.fairEnd = -Double.MAX_VALUE;
      }
    }
  }
}
