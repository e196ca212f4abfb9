package dev.daybreak.scheduler.sharing;

import dev.daybreak.scheduler.Tuning;
import dev.daybreak.scheduler.core.State;
import dev.daybreak.scheduler.forecast.Lateness;
import dev.daybreak.scheduler.lineage.Attempt;
import dev.daybreak.scheduler.lineage.Attempts;
import dev.daybreak.scheduler.membership.Worker;
import dev.daybreak.scheduler.placement.TaskSize;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Finds the teams that hold more than their share of the slots with tasks that do not end. Ranking
 * alone cannot help the others then, since it only says who gets the next slot that comes free.
 *
 * <p>Invariant: such a team's share of those tasks goes on, so a team that is taken for one by
 * mistake is soon no longer.
 */
public final class Hogging {

  private final State state;
  private final Attempts attempts;
  private final Ranking ranking;

  /** The endless tasks that are their hogging teams' due. */
  private final Set<Attempt> withinShare = new LinkedHashSet<>();

  public Hogging(State state, Attempts attempts, Ranking ranking) {
    this.state = state;
    this.attempts = attempts;
    this.ranking = ranking;
  }

  /** Call now and then, as it looks at every task. */
  public void review() {
    withinShare.forEach(task -> countHogged(task.worker, -1));
    withinShare.clear();
    Map<Team, List<Attempt>> endless = new LinkedHashMap<>();
    for (Attempt attempt : attempts.all()) {
      if (seemsEndless(attempt)) {
        endless.computeIfAbsent(attempt.job().team, _ -> new ArrayList<>()).add(attempt);
      }
    }
    double weights =
        state.jobs.teams().stream()
            .filter(team -> team.jobs > 0)
            .mapToDouble(team -> team.weight)
            .sum();
    int slots = state.pool.slots();
    for (Team team : state.jobs.teams()) {
      List<Attempt> oldestFirst = endless.getOrDefault(team, List.of());
      int share = Math.min(slots - 1, Math.max(1, (int) (slots * team.weight / weights)));
      team.hogs = weights > team.weight && oldestFirst.size() > share;
      if (team.hogs) {
        withinShare.addAll(oldestFirst.subList(0, share));
      }
    }
    withinShare.forEach(task -> countHogged(task.worker, 1));
  }

  boolean isWithinShare(Attempt attempt) {
    return withinShare.contains(attempt);
  }

  private void countHogged(Worker worker, int change) {
    worker.queue.hogged += change;
    state.vacancies.update(worker);
  }

  /**
   * A wide task is long by design. In a stage whose other tasks end, one is merely late. One that
   * waits for the store has lent its slot, and if it were cancelled would ask for its bytes again.
   */
  private boolean seemsEndless(Attempt attempt) {
    if (!attempt.started || attempt.cancelled || attempt.isWide() || attempt.job().shared != null) {
      return false;
    }
    long ran = attempt.ranMicros(state.now) - attempt.stats.ranAtStallMicros;
    long lastEnd = attempt.stage.stats.lastTaskEndMicros;
    if (lastEnd != Long.MIN_VALUE) {
      return Math.min(ran, state.now - lastEnd) > Tuning.FAR * Lateness.allowedMicros(attempt);
    }
    return ran
        > Tuning.FAR
            * (isForeseen(attempt) ? Tuning.GRACE_MICROS : Lateness.allowedMicros(attempt));
  }

  /**
   * Whether its estimate alone shows that others cannot wait for it. A range is as long as {@link
   * TaskSize} chose, so only a single split can be that long.
   */
  private boolean isForeseen(Attempt attempt) {
    if (attempt.range.size() > 1 || attempt.expectedMicros <= Tuning.MAX_TASK_MICROS) {
      return false;
    }
    double othersMicros = ranking.nightMicrosWithout(attempt.job().team) / state.pool.slots();
    return attempt.expectedMicros
        > Math.min(Tuning.MINOR * othersMicros, Tuning.MAX_TASK_MICROS / Tuning.MINOR);
  }
}
