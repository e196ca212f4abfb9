package dev.daybreak.api;

import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The whole pool.
 *
 * @param now by the leader's clock
 * @param term grows with each new leader
 * @param slotsInUse of the workers that are up
 * @param slotS since the cluster began; the difference of two readings describes a night
 * @param movedBytes of runs, between workers since then, copies included
 * @param account of all jobs since then. Its CPU is that of the workers' whole processes
 * @param forecast when the jobs that have not ended are expected to; null if any has no forecast
 * @param events the most recent, oldest first
 */
public record PoolStatus(
    Instant now,
    String leader,
    long term,
    int workers,
    int slots,
    int slotsInUse,
    int tasksRunning,
    int jobsUnfinished,
    SlotSeconds slotS,
    long movedBytes,
    Account account,
    Rates rates,
    @Nullable Instant forecast,
    WorkersNeeded needed,
    List<TeamShare> teams,
    List<PoolEvent> events) {

  /** As a team's token sees it. */
  public PoolStatus forTeams() {
    List<PoolEvent> shown = events.stream().map(PoolEvent::forTeams).toList();
    return new PoolStatus(
        now,
        leader,
        term,
        workers,
        slots,
        slotsInUse,
        tasksRunning,
        jobsUnfinished,
        slotS,
        movedBytes,
        account,
        rates,
        forecast,
        needed,
        teams,
        shown);
  }

  /**
   * One team's use of the pool.
   *
   * @param slotS used since the cluster began, running tasks included
   */
  public record TeamShare(
      String team, double weight, int jobsUnfinished, int tasksRunning, double slotS) {}
}
