package dev.daybreak.coordinator.leader;

import dev.daybreak.api.Grants;
import dev.daybreak.coordinator.log.JobLog;
import dev.daybreak.coordinator.log.Verdict;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * What must hold of the log at the moment when some changes are added to it. It is judged on the
 * leader's loop, so it must be quick.
 */
@FunctionalInterface
public interface Precondition {
  Precondition NONE = (_, _) -> null;

  /** Null if it holds. Otherwise the changes are left out, and this is the verdict on them. */
  @Nullable Verdict judge(JobLog log, Instant now);

  default Precondition and(Precondition next) {
    return (log, now) -> judge(log, now) instanceof Verdict first ? first : next.judge(log, now);
  }

  /**
   * That the team has lost none of the grants under which some work was done. If it has, the work
   * is too late, and is to be done again under those that are left.
   *
   * @param used null for an operator's work
   */
  static Precondition stillGranted(String team, @Nullable Grants used) {
    return (log, _) -> {
      Grants current = log.settings().grantsOf(team);
      return used == null || used.equals(current) || used.minus(current).equals(Grants.NONE)
          ? null
          : Verdict.TOO_LATE;
    };
  }
}
