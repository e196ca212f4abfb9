package dev.daybreak.coordinator.submit;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.daybreak.api.JobState;
import dev.daybreak.api.Submission;
import dev.daybreak.coordinator.log.Action;
import dev.daybreak.coordinator.log.Blob;
import dev.daybreak.coordinator.log.Change;
import dev.daybreak.coordinator.log.Cursor;
import dev.daybreak.coordinator.log.Ending;
import dev.daybreak.coordinator.log.JobLog;
import dev.daybreak.coordinator.log.LoggedJob;
import dev.daybreak.coordinator.log.Turn;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.sql.Environment;
import dev.daybreak.sql.syntax.Language;
import dev.daybreak.sql.syntax.StatementText;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Where a new attempt at a failed job begins.
 *
 * <p>Invariant: no statement from that one on has changed stored data. Those that only read, or set
 * up the session, after the last one that did are run again, so that checks see the mended input.
 *
 * @param statement from 0
 * @param used the names of the tables and views that the statements before have looked up
 * @param session in which that is bound; null for a new one
 */
record Resuming(LoggedJob earlier, int statement, List<String> used, @Nullable Blob session) {
  /** Refuses a job that may have acted further than the log says. It is quick. */
  static Resuming of(JobLog log, String team, String id) {
    if (!(log.find(id) instanceof LoggedJob job) || !job.team().equals(team)) {
      throw new JobException(
          ErrorCode.JOB_NOT_FOUND, "Team %s has no job %s to resume.".formatted(team, id));
    }
    if (job.parent() != null) {
      throw refusal(id, "it is one statement of a script. Resume the script");
    }
    if (!(job.ending() instanceof Ending end) || end.state() == JobState.SUCCEEDED) {
      throw refusal(id, "it has not failed");
    }
    if (end.code() == ErrorCode.OUTCOME_UNKNOWN) {
      throw refusal(id, "its outcome is unknown. Look at what it writes, and submit what is left");
    }
    if (!(job.submitted().script() instanceof Change.Submitted.Script start)) {
      return new Resuming(job, 0, List.of(), null);
    }
    if (job.stripped()) {
      throw refusal(id, "the history no longer has its statements");
    }
    Cursor cursor = requireNonNull(job.cursor());
    Cursor.Resumption point =
        requireNonNullElse(cursor.resumption(), new Cursor.Resumption(start.from(), null));
    for (Turn turn : cursor.turns()) {
      if (turn.statement() >= point.statement() && hasActed(turn, cursor, log)) {
        throw refusal(
            id,
            "its statement %d has acted, at least in part. Submit what is left"
                .formatted(turn.statement() + 1));
      }
    }
    return new Resuming(
        job,
        point.statement(),
        job.tablesUsedBefore(point.statement()),
        point.session() == null ? start.session() : point.session());
  }

  /** As an insert into several tables that is half done has, or any turn that 0.5.0 logged. */
  private static boolean hasActed(Turn turn, Cursor cursor, JobLog log) {
    if (turn.jobs().isEmpty()) {
      return turn.statement() < cursor.done();
    }
    return log.find(turn.jobs().getFirst()) instanceof LoggedJob first
        ? first.state() == JobState.SUCCEEDED && !(first.action() instanceof Action.ReturnRows)
        : turn.jobs().size() > 1;
  }

  /** Refuses a request in which anything has changed that the statements before that one used. */
  void requireSameStart(Submission request) {
    if (statement == 0) {
      return;
    }
    Submission old = earlier.submission();
    String id = earlier.id();
    if (!request.output().equals(old.output())
        || Language.named(request.dialect()) != Language.named(old.dialect())) {
      throw refusal(
          id, "it is a script that has acted, and the new attempt has another dialect or output");
    }
    List<StatementText> before = statementsOf(old);
    List<StatementText> now = statementsOf(request);
    for (int n = 0; n < statement; n++) {
      String sql = before.get(n).sql();
      if (n >= now.size() || !now.get(n).sql().equals(sql)) {
        throw refusal(
            id,
            "its statement %d has run, and has been changed. Only those from %d on may change"
                .formatted(n + 1, statement + 1));
      }
      if (request.changedSince(old, sql, List.of()).orElse(null) instanceof String name) {
        throw refusal(
            id, "its statement %d has run with another value of %s".formatted(n + 1, name));
      }
    }
    if (request.changedSince(old, Environment.SEED, used).orElse(null) instanceof String name) {
      throw refusal(
          id,
          "its first %d statements have run with another value of %s".formatted(statement, name));
    }
  }

  private static List<StatementText> statementsOf(Submission script) {
    return StatementText.split(script.sql(), Language.named(script.dialect()));
  }

  private static JobException refusal(String id, String why) {
    return new JobException(
        ErrorCode.INVALID_ARGUMENT, "Cannot resume job %s: %s.".formatted(id, why));
  }
}
