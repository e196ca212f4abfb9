package dev.daybreak.coordinator.leader;

import dev.daybreak.plan.ErrorCode;
import org.jspecify.annotations.Nullable;

/**
 * How far one leader has got with the change of the catalog in a script's current turn.
 *
 * <pre>
 * Due -> Sent -> Made, or Failed
 *  ^------+ after a failure that may pass
 * </pre>
 */
sealed interface CatalogTurn {
  /** A cancellation gives up a change that has failed so often, over about 20 s. */
  int TRIES_AFTER_CANCEL = 11;

  /**
   * It is to be sent, once the witness holds its turn.
   *
   * @param version the log's, when this leader logged the turn
   * @param inDoubt whether an earlier call, of any leader, may have made it
   */
  record Due(long version, boolean inDoubt, int failures) implements CatalogTurn {}

  /** A call is out. Even a cancellation waits for it. */
  record Sent(Due as) implements CatalogTurn {
    /** Takes the reason for which the script was cancelled, if it was. */
    CatalogTurn after(BlockingCall.Result result, @Nullable String cancelled) {
      return switch (result) {
        case BlockingCall.Outraced(var cause) -> afterRace(cause, cancelled);
        case BlockingCall.Failed cause when cause.code().fault() == ErrorCode.Fault.USER ->
            new Failed(cause);
        case BlockingCall.Failed cause ->
            isLastTry() && (cancelled != null || cause.code().fault() == ErrorCode.Fault.INTERNAL)
                ? givenUp(cause)
                : new Due(as.version, true, as.failures + 1);
        default -> new Made();
      };
    }

    /** This call has surely had no effect. */
    private CatalogTurn afterRace(BlockingCall.Failed cause, @Nullable String cancelled) {
      if (!isLastTry()
          || (cancelled == null && cause.code().fault() == ErrorCode.Fault.ENVIRONMENT)) {
        return new Due(as.version, as.inDoubt, as.failures + 1);
      }
      if (as.inDoubt) {
        return givenUp(cause);
      }
      return new Failed(
          cancelled == null ? cause : new BlockingCall.Failed(ErrorCode.CANCELLED, cancelled));
    }

    private boolean isLastTry() {
      return as.failures + 1 >= TRIES_AFTER_CANCEL;
    }

    private static Failed givenUp(BlockingCall.Failed cause) {
      return new Failed(
          new BlockingCall.Failed(
              ErrorCode.OUTCOME_UNKNOWN,
              "Its change of the catalog was given up, and may have been made. "
                  + cause.message()));
    }
  }

  record Made() implements CatalogTurn {}

  /** It has not been made, unless the cause is {@link ErrorCode#OUTCOME_UNKNOWN}. */
  record Failed(BlockingCall.Failed cause) implements CatalogTurn {}
}
