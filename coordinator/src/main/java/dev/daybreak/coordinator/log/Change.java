package dev.daybreak.coordinator.log;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.Nulls;
import dev.daybreak.api.Grants;
import dev.daybreak.api.JobLimits;
import dev.daybreak.api.Rows;
import dev.daybreak.api.Submission;
import dev.daybreak.api.TableDefinition;
import dev.daybreak.api.TeamSettings;
import dev.daybreak.api.Token;
import dev.daybreak.sql.syntax.Language;
import dev.daybreak.sql.syntax.LenientText;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One record of the log. Whether it takes effect is decided when it is applied. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
public sealed interface Change {
  /** Whether it gives or takes away a token or a grant. */
  static boolean changesRights(@Nullable Change change) {
    return change instanceof Requested requested
        ? changesRights(requested.change())
        : change instanceof TokenIssued
            || change instanceof TokenRevoked
            || change instanceof Granted
            || change instanceof GrantsRevoked
            || change instanceof OperatorSet;
  }

  /** A change to a job that has been submitted. */
  sealed interface OfJob extends Change {
    String job();
  }

  /** A change to the settings. */
  sealed interface OfSettings extends Change {}

  /**
   * A new job.
   *
   * @param submission with its team, and with the named tables that it uses written out
   * @param fingerprint a digest of the request, which tells a retry from a reused key
   * @param replaces the ETag of the object that the output may overwrite
   * @param confined whether a team's token sent it, so that it reaches only what the team is
   *     granted
   * @param result the columns of its result, if it returns one
   * @param script null unless it is one
   * @param part null unless it is one of a script's statements
   * @param longComments whether a comment of its SQL may take in the next line. None did up to
   *     0.4.0
   */
  record Submitted(
      String job,
      Submission submission,
      String fingerprint,
      @Nullable String replaces,
      Instant at,
      @JsonSetter(nulls = Nulls.AS_EMPTY) boolean confined,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<Rows.Column> result,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Script script,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Part part,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) @JsonSetter(nulls = Nulls.AS_EMPTY)
          boolean longComments)
      implements Change {
    /** Migrates an older job's SQL, which would otherwise lose a line when it is planned. */
    public Submitted {
      if (!longComments && LenientText.mayContinueComment(submission.sql(), submission.dialect())) {
        submission =
            submission.withSql(
                LenientText.withShortComments(submission.sql(), Language.SPARK),
                LenientText.withShortComments(submission.parameters()));
      }
    }

    /**
     * What a script starts with.
     *
     * @param session null if it is a new one
     * @param from its first statement, from 0. Those before it ran in an earlier attempt
     * @param used the names of the tables and views that those have looked up
     */
    public record Script(
        int statements,
        @Nullable Blob session,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) @JsonSetter(nulls = Nulls.AS_EMPTY) int from,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
            List<String> used) {
      public Script(int statements, @Nullable Blob session) {
        this(statements, session, 0, List.of());
      }
    }

    /**
     * Whose statement a job is.
     *
     * @param request the same for this statement of any script that has the same team, key and text
     */
    public record Part(String script, @Nullable String request) {}

    /** For SQL that this release has read. */
    public Submitted(
        String job,
        Submission submission,
        String fingerprint,
        @Nullable String replaces,
        Instant at,
        boolean confined,
        @Nullable List<Rows.Column> result,
        @Nullable Script script,
        @Nullable Part part) {
      this(
          job,
          submission,
          fingerprint,
          replaces,
          at,
          confined,
          result,
          script,
          part,
          LenientText.mayContinueComment(submission.sql(), submission.dialect()));
    }

    /** For a query that is a job of its own. */
    public Submitted(
        String job,
        Submission submission,
        String fingerprint,
        @Nullable String replaces,
        Instant at,
        boolean confined,
        @Nullable List<Rows.Column> result) {
      this(job, submission, fingerprint, replaces, at, confined, result, null, null);
    }

    /** For a job that is pinned as it is submitted, or that writes no table. */
    public Submitted(
        String job,
        Submission submission,
        String fingerprint,
        @Nullable String replaces,
        Instant at,
        boolean confined) {
      this(job, submission, fingerprint, replaces, at, confined, null);
    }

    /** An operator's job. */
    public static Submitted of(
        String job, Submission submission, @Nullable String replaces, Instant at) {
      return new Submitted(job, submission, "", replaces, at, false);
    }
  }

  /**
   * The job's {@link dev.daybreak.plan.Query}, and so its input. If it is the one that the state
   * store had lost, the job starts over.
   *
   * @param input null if a release before 0.4.0 pinned it
   */
  record Pinned(String job, Blob query, @Nullable InputDigest input) implements OfJob {}

  /**
   * A script's next turn, counting from 0. The jobs that it names are submitted right after it.
   *
   * @param session null if it has not changed
   * @param unswept whether the change of the catalog in the turn before needs sweeping
   * @param afterEffect whether the turn before has changed stored data, and succeeded
   */
  record Turned(
      String job,
      int number,
      @Nullable Blob session,
      Turn turn,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) @JsonSetter(nulls = Nulls.AS_EMPTY)
          boolean unswept,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) @JsonSetter(nulls = Nulls.AS_EMPTY)
          boolean afterEffect)
      implements OfJob {
    public Turned(String job, int number, @Nullable Blob session, Turn turn) {
      this(job, number, session, turn, false, false);
    }
  }

  /** A script is to begin no further statement. It ends once the current one has. */
  record Stopped(String job, String reason) implements OfJob {}

  /** The job's next step, counting from 0. */
  record Stepped(String job, int number, Blob step, Instant at) implements OfJob {}

  /**
   * An upload is open.
   *
   * @param afterDoubt whether another call, of this leader or an earlier one, may open one too
   */
  record UploadOpened(
      String job,
      int attempt,
      String uploadId,
      @JsonSetter(nulls = Nulls.AS_EMPTY) boolean afterDoubt)
      implements OfJob {}

  /** Only releases up to 0.5.0 wrote it. It still takes a version, and changes nothing. */
  record Exposed(String job) implements Change {}

  /** The decision to publish these parts. It wins over any later cancellation. */
  record CommitDecided(String job, int attempt, List<String> etags) implements OfJob {}

  /**
   * The upload was not published, and never will be.
   *
   * @param keyAbsent whether the output's key was then free
   * @param leftOpen whether it has yet to be aborted
   */
  record UploadDropped(
      String job,
      int attempt,
      boolean keyAbsent,
      @JsonSetter(nulls = Nulls.AS_EMPTY) boolean leftOpen)
      implements OfJob {}

  /**
   * A job's end.
   *
   * @param fromStore whether the output was found in place with no decision to commit. Only
   *     releases up to 0.5.0 logged that
   */
  record Ended(String job, Ending ending, @JsonSetter(nulls = Nulls.AS_EMPTY) boolean fromStore)
      implements OfJob {
    public Ended(String job, Ending ending) {
      this(job, ending, false);
    }
  }

  /** Nothing of the ended job is left in the store but its output. */
  record Cleaned(String job) implements OfJob {}

  /**
   * Drops the history of the jobs up to this number, each as soon as it is cleaned. Only versions
   * up to 0.2.0 wrote it.
   */
  record Forgotten(long upToNumber) implements Change {}

  /** Drops the bulk of these ended jobs, and keeps their ids, keys and endings. */
  record Stripped(List<String> jobs) implements Change {}

  /**
   * Drops these jobs from the history, as far as {@link JobLog#mayRemove} allows. The last one must
   * have been witnessed, since a {@link Snapshot} tells of one only.
   */
  record Removed(List<String> jobs) implements Change {}

  /**
   * What a request comes to, unless a copy of it has come before. The verdict on a later copy is
   * the first one's refusal, or else that it is too late.
   *
   * @param change null if it is refused
   */
  record Requested(Receipt receipt, @Nullable OfSettings change) implements Change {}

  record WeightSet(String team, double weight) implements OfSettings {}

  /** Sets those of a team's settings that are not null. */
  record TeamSet(String team, TeamSettings settings) implements OfSettings {}

  record Granted(String team, Grants grants) implements OfSettings {}

  record GrantsRevoked(String team, Grants grants) implements OfSettings {}

  /**
   * The token with this digest is the operator's, and no other is.
   *
   * @param pool the id of the credentials under which that holds; 0.2.0 logged none
   */
  record OperatorSet(String digest, @Nullable String pool) implements OfSettings {}

  record TokenIssued(String digest, Token token) implements OfSettings {}

  record TokenRevoked(String id) implements OfSettings {}

  /** Defines a team's named table, or drops it if there is no definition. */
  record TableSet(String team, String name, @Nullable TableDefinition table)
      implements OfSettings {}

  /** The leader is about to do some costly planning, alone. */
  record PlanningBegun(String subject) implements OfSettings {}

  /** The leader has outlived it. */
  record PlanningEnded(String subject) implements OfSettings {}

  /** A kept session has changed in the state. It alters no setting, but raises the pool's mark. */
  record SessionKept() implements OfSettings {}

  record LimitsSet(String team, JobLimits limits) implements OfSettings {}

  /** Sets the limits that are not null, and leaves the others. */
  record LimitsAmended(String team, JobLimits limits) implements OfSettings {}

  /** The team's keys that the last restore may have forgotten are taken again. */
  record TeamReopened(String team) implements OfSettings {}

  record DrainSet(String worker, boolean draining) implements OfSettings {}

  /** The pool's record so far, which the next leader adds to. */
  record Tallied(Tally tally) implements Change {}

  /** Entries for the {@link Ledger}. */
  record Entered(List<Entry> entries) implements Change {}

  /** Changes nothing. Logging it proves that the leader's view was current. */
  record Barrier() implements Change {}
}
