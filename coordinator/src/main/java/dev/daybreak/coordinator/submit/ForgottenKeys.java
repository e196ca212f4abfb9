package dev.daybreak.coordinator.submit;

import dev.daybreak.api.Restore;
import dev.daybreak.coordinator.leader.Precondition;
import dev.daybreak.coordinator.log.Verdict;
import dev.daybreak.plan.ErrorCode;
import org.jspecify.annotations.Nullable;

/**
 * After a restore, a key that the log does not know may have had a job, which must not run twice.
 */
public final class ForgottenKeys {
  private ForgottenKeys() {}

  /**
   * That a key which has no job in the log never had one.
   *
   * @param incarnation the one in which the client has made the key up, if it says so
   */
  public static Precondition lack(String team, @Nullable String key, @Nullable String incarnation) {
    return (log, _) ->
        key != null
                && log.settings().restore() instanceof Restore restore
                && !restore.incarnation().equals(incarnation)
                && !restore.hasReopened(team)
            ? new Verdict.Refused(
                ErrorCode.KEY_IN_DOUBT,
                "The pool was restored from a backup at %s, and may have forgotten a job with this key. Check what team %s had run since the backup. An operator can then run 'daybreak team reopen %s'."
                    .formatted(restore.at(), team, team))
            : null;
  }
}
