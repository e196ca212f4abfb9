package dev.daybreak.coordinator.log;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.google.common.collect.Streams;
import dev.daybreak.api.JobState;
import dev.daybreak.plan.ErrorCode;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * How far a script has got.
 *
 * <p>Invariant: a statement acts only once its turn is witnessed, and the next turn is logged only
 * once its outcome is known. So at most one statement's outcome is ever open, and the log names it.
 *
 * @param session as the last turn's statement found it; null if it is still the one that was
 *     submitted
 * @param turns none for the statements that only change the session, and several for one that is
 *     run again
 * @param cancelled why no further statement may begin
 * @param resumption where a new attempt would begin; null if that is where this one did
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record Cursor(
    @Nullable Blob session,
    List<Turn> turns,
    @Nullable String cancelled,
    @Nullable Resumption resumption) {
  /**
   * The point after the last statement that has changed stored data.
   *
   * @param session null if it is still the one that was submitted
   */
  public record Resumption(int statement, @Nullable Blob session) {}

  static final Cursor START = new Cursor(null, List.of(), null, null);

  public @Nullable Turn turn() {
    return turns.isEmpty() ? null : turns.getLast();
  }

  /** How many statements have succeeded, as far as the log says. */
  public int done() {
    return turns.isEmpty() ? 0 : turns.getLast().statement();
  }

  public Stream<String> jobs() {
    return turns.stream().flatMap(turn -> turn.jobs().stream());
  }

  /** Null if the change has come too late. */
  @Nullable Cursor after(Change.Turned change) {
    if (change.number() != turns.size() || (cancelled != null && change.turn().acts())) {
      return null;
    }
    Stream<Turn> past =
        Streams.mapWithIndex(
            turns.stream(),
            (turn, n) ->
                new Turn(
                    turn.statement(),
                    turn.jobs(),
                    turn.assignment(),
                    n < turns.size() - 1 || change.unswept() ? turn.intent() : null,
                    turn.at(),
                    null,
                    turn.cascades(),
                    turn.tables()));
    return new Cursor(
        change.session() == null ? session : change.session(),
        Stream.concat(past, Stream.of(change.turn())).toList(),
        cancelled,
        change.afterEffect() ? new Resumption(done() + 1, session) : resumption);
  }

  Cursor cancelledFor(String reason) {
    return new Cursor(session, turns, reason, resumption);
  }

  boolean mayEnd(Ending how, int statements) {
    if (how.state() == JobState.SUCCEEDED) {
      return turn() != null && done() == statements;
    }
    return !(turn() instanceof Turn turn && turn.acts()) || how.code() == ErrorCode.OUTCOME_UNKNOWN;
  }
}
