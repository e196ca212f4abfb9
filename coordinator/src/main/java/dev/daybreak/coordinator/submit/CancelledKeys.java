package dev.daybreak.coordinator.submit;

import dev.daybreak.coordinator.host.Leadership;
import dev.daybreak.coordinator.leader.Precondition;
import dev.daybreak.coordinator.log.Change;
import dev.daybreak.coordinator.log.Receipt;
import dev.daybreak.coordinator.log.Stored;
import dev.daybreak.coordinator.log.Verdict;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import org.jspecify.annotations.Nullable;

/** A cancellation may overtake its submission, so it leaves a receipt that refuses the key. */
public final class CancelledKeys {
  private static final Verdict.Refused REFUSAL =
      new Verdict.Refused(ErrorCode.CANCELLED, "Its key was cancelled before it had a job.");

  private CancelledKeys() {}

  /** Once this returns, the key gets no job that it does not have already. */
  public static void add(Leadership leader, Caller caller, String team, String key) {
    Requests.require(key != null && !key.isEmpty(), "The request needs 'key'.");
    var receipt = new Change.Requested(new Receipt(nameOf(team, key), team, REFUSAL, null), null);
    if (leader.propose(caller.token(), receipt) instanceof Verdict.Refused refusal
        && refusal.code() != ErrorCode.CANCELLED) {
      throw new JobException(refusal.code(), refusal.message());
    }
  }

  static Precondition lack(String team, @Nullable String key) {
    return (log, _) ->
        key != null && log.receipts().find(nameOf(team, key)) != null ? REFUSAL : null;
  }

  private static String nameOf(String team, String key) {
    return Stored.digest("cancelled " + Stored.digest(key) + " " + team);
  }
}
