package dev.daybreak.scheduler.sharing;

import dev.daybreak.scheduler.LeaderHandoff;
import dev.daybreak.scheduler.Tuning;
import dev.daybreak.scheduler.lineage.Jobs;

/**
 * Keeps each team's account against its weighted share of the night's slot time.
 *
 * <p>The time that was used is shared out among the teams that had jobs, so share that nobody
 * wanted is lent without debt. The night starts afresh whenever the pool has no jobs.
 */
public final class Shares {

  private final Jobs jobs;
  private double usedMicros;

  /** What the teams that have jobs are behind their shares by, if all are taken together. */
  private double owedMicros;

  Shares(Jobs jobs) {
    this.jobs = jobs;
  }

  /** What the next leader goes on from. */
  public LeaderHandoff.Night night() {
    return new LeaderHandoff.Night(
        usedMicros,
        jobs.teams().stream()
            .filter(team -> team.lagMicros != 0 || team.shortMicros != 0)
            .map(team -> new LeaderHandoff.Standing(team.name, team.lagMicros, team.shortMicros))
            .toList());
  }

  public void inherit(LeaderHandoff.Night night) {
    usedMicros = night.usedMicros();
    for (LeaderHandoff.Standing standing : night.teams()) {
      Team team = jobs.team(standing.team());
      team.lagMicros = standing.lagMicros();
      team.shortMicros = standing.shortMicros();
    }
  }

  /** Call once the jobs have their latest estimates. */
  void update() {
    jobs.teams().forEach(team -> team.remainingMicros = 0);
    jobs.all().forEach(job -> job.team.remainingMicros += job.estimate.remainingMicros);
    double used = 0;
    double weights = 0;
    for (Team team : jobs.teams()) {
      used += team.unbilledMicros;
      weights += competing(team) ? team.weight : 0;
    }
    usedMicros = jobs.all().isEmpty() ? 0 : usedMicros + used;
    for (Team team : jobs.teams()) {
      double share = competing(team) ? used * team.weight / weights : 0;
      team.lagMicros = jobs.all().isEmpty() ? 0 : team.lagMicros + share - team.unbilledMicros;
      team.shortMicros = jobs.all().isEmpty() ? 0 : team.shortMicros;
      team.unbilledMicros = 0;
      if (team.jobs == 0) {
        // Share cannot be saved up for later, but a debt stands.
        team.lagMicros = Math.min(0, team.lagMicros);
      }
    }
    owedMicros =
        jobs.teams().stream()
            .filter(team -> team.jobs > 0)
            .mapToDouble(team -> team.lagMicros)
            .sum();
  }

  private static boolean competing(Team team) {
    return team.jobs > 0 || team.unbilledMicros > 0;
  }

  /** The slot time of the night so far. */
  double usedMicros() {
    return usedMicros;
  }

  /**
   * The other limits rest on estimates of the work that is left, which can be several times off.
   */
  boolean floods(Team team) {
    return team.jobs >= Tuning.FLOOD_JOBS
        && borrowedMicros(team) > Tuning.NEGLIGIBLE * usedMicros + 1;
  }

  /** What it took from teams that have finished since can harm nobody any more. */
  private double borrowedMicros(Team team) {
    return Math.min(-team.lagMicros, owedMicros - team.lagMicros);
  }

  /** A team that is ahead because of one long job keeps its credit; one that floods does not. */
  boolean hasCreditForShortJobs(Team team, double backlogMicros) {
    double borrowed = Math.min(-team.lagMicros, (double) team.shortMicros);
    return team.shortMicros <= Tuning.SHORT_ALLOWANCE * (usedMicros + backlogMicros)
        || borrowed <= Tuning.SHORT_CREDIT * (backlogMicros - team.remainingMicros) + 1;
  }

  /** A deadline may borrow for as long as the others' work that is left can repay them. */
  boolean hasCreditForDeadlines(Team team, double backlogMicros) {
    return borrowedMicros(team)
        <= Tuning.DEADLINE_CREDIT * (backlogMicros - team.remainingMicros) + 1;
  }
}
