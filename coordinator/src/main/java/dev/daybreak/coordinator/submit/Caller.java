package dev.daybreak.coordinator.submit;

import static java.util.Objects.requireNonNullElse;

import dev.daybreak.coordinator.host.Leadership;
import dev.daybreak.coordinator.leader.Precondition;
import dev.daybreak.coordinator.log.Change;
import dev.daybreak.coordinator.log.Receipt;
import dev.daybreak.coordinator.log.Verdict;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import org.jspecify.annotations.Nullable;

/**
 * Who has sent a request. Equal for all its copies.
 *
 * @param team null for an operator
 * @param token that the token is still good
 * @param request a digest of all that the copies share; null if the caller has not named it
 * @param incarnation that of the pool in which it has made its key up, if it says so
 */
public record Caller(
    @Nullable String team,
    Precondition token,
    @Nullable String request,
    @Nullable String incarnation) {
  private static final int MAX_KEPT_MESSAGE = 500;

  /** The caller as it acts for a team, with what it may reach now. */
  public Sender actingFor(String owner, Leadership leader) {
    return new Sender(
        owner,
        team == null ? null : leader.ask(reports -> reports.log().settings().grantsOf(owner)));
  }

  /** The record that makes the change, unless a copy of the request has come before. */
  public Change once(Change.OfSettings change, @Nullable String seed) {
    return request == null ? change : new Change.Requested(receipt(request, null, seed), change);
  }

  /**
   * Gives the refusal once it is sure to stand: this leader's view was current, and no late copy of
   * the request will fare better. If it does not stand, gives the verdict that does.
   */
  public Verdict refuse(Leadership leader, Precondition precondition, Verdict.Refused refusal) {
    String message = refusal.message();
    var kept =
        new Verdict.Refused(
            refusal.code(),
            message.length() <= MAX_KEPT_MESSAGE
                ? message
                : message.substring(0, MAX_KEPT_MESSAGE) + "...");
    Verdict verdict =
        leader.propose(
            precondition,
            request == null
                ? new Change.Barrier()
                : new Change.Requested(receipt(request, kept, null), null));
    return verdict instanceof Verdict.Accepted ? refusal : verdict;
  }

  /** That no copy of the request has been refused. */
  Precondition notRefused() {
    return (log, _) ->
        request != null && log.receipts().find(request) instanceof Receipt first
            ? first.refusal()
            : null;
  }

  private Receipt receipt(String of, Verdict.@Nullable Refused refusal, @Nullable String seed) {
    return new Receipt(of, requireNonNullElse(team, ""), refusal, seed);
  }

  /** A failure as a refusal. One that only says to try again is thrown. */
  public static Verdict.Refused refusalOf(JobException failure) {
    if (failure.code().fault() == ErrorCode.Fault.ENVIRONMENT) {
      throw failure;
    }
    return new Verdict.Refused(failure.code(), String.valueOf(failure.getMessage()));
  }
}
