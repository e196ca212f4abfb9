package dev.daybreak.coordinator.leader;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.daybreak.api.Grants;
import dev.daybreak.api.StageProfile;
import dev.daybreak.api.Submission;
import dev.daybreak.api.TableDefinition;
import dev.daybreak.coordinator.log.Action;
import dev.daybreak.coordinator.log.Blob;
import dev.daybreak.coordinator.log.Change;
import dev.daybreak.coordinator.log.InputDigest;
import dev.daybreak.coordinator.log.Turn;
import dev.daybreak.coordinator.log.Upload;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.Query;
import dev.daybreak.plan.stage.PoolShape;
import dev.daybreak.plan.stage.Remainder;
import dev.daybreak.plan.stage.SharedExchange;
import dev.daybreak.plan.stage.StageSummary;
import dev.daybreak.plan.stage.Step;
import dev.daybreak.plan.table.FolderOutput;
import dev.daybreak.plan.table.PinnedFile;
import dev.daybreak.plan.table.PinnedTable;
import dev.daybreak.script.Inserts;
import dev.daybreak.storage.iceberg.commit.WrittenFiles;
import dev.daybreak.wire.Transport;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Work for one job that blocks or takes long, so the leader's loop does not do it. */
public sealed interface BlockingCall {
  String job();

  /**
   * Pins a job's input and plans its query, within the grants if it has any.
   *
   * @param earlier the query that another version made, whose input it keeps
   */
  record Pin(
      String job,
      Submission submission,
      Instant at,
      @Nullable Grants grants,
      @Nullable Blob earlier)
      implements BlockingCall {}

  /**
   * Fails unless the grants let a job read every file that it has pinned.
   *
   * @param places whose disks must be there meanwhile
   */
  record JudgeInputs(String job, List<PinnedTable> tables, List<String> places, Grants grants)
      implements BlockingCall {}

  /** Reads a job's logged plan. */
  record Load(String job, Blob query, List<Blob> steps) implements BlockingCall {}

  /**
   * Asks the stager for the next step.
   *
   * @param offered if not null, the query starts over with these on offer, and the remainder is
   *     given up
   * @param finished the figures of the complete stages, to be logged with the step
   * @param plan the query's operators as text, if they are to be logged with it too
   */
  record Advance(
      String job,
      String team,
      Query query,
      @Nullable Remainder remainder,
      @Nullable List<SharedExchange> offered,
      Map<Integer, StageSummary> complete,
      PoolShape pool,
      List<StageProfile> finished,
      @Nullable String plan)
      implements BlockingCall {}

  /**
   * Looks whether the disks of a job's inputs are mounted.
   *
   * @param unseen a file that no worker found, if it is to be looked for too
   * @param stage that has failed for want of a file
   */
  record SeeDisks(
      String job, List<String> places, @Nullable PinnedFile unseen, int stage, Failed cause)
      implements BlockingCall {}

  /**
   * Opens an upload.
   *
   * @param replacing whether its object will replace one, whose protection it must keep
   */
  record Open(String job, String url, boolean replacing) implements BlockingCall {}

  /**
   * Keeps the list of the files that workers wrote to a table, which may be long, in the state
   * store. A job that may create its table also begins its list of sent commits.
   *
   * @param request its team, key and fingerprint, if a second job of them would count rows twice
   */
  record ListFiles(
      String job, String url, int attempt, WrittenFiles files, @Nullable String request)
      implements BlockingCall {}

  /**
   * Works out what the files that workers wrote will replace in a folder, and keeps both lists in
   * the state store.
   *
   * @param splits each one's paths, a line each
   */
  record ListFolder(String job, String url, int attempt, FolderOutput output, List<String> splits)
      implements BlockingCall {}

  /** What the calls that have been made to complete an upload may have done, the least first. */
  enum Doubt {
    NONE,
    /** A table has declined one, but has yet to show that no other copy of it landed. */
    DECLINED,
    /** A table's folder has taken one, but has yet to show that it became current. */
    ANSWERED,
    /** One may have published it, but none is under way. */
    PAST,
    /** One may have published it, or may yet. */
    LIVE
  }

  /**
   * Completes the upload. If that fails in any way, it goes on as {@link Inquire}.
   *
   * @param rival a job of this pool that is known to have made the table's first commit
   */
  record Publish(String job, String url, Upload upload, Doubt doubt, @Nullable String rival)
      implements BlockingCall {}

  /**
   * Asks the store what has become of an upload, and changes nothing that could tell.
   *
   * @param cause why it was not seen to be completed
   */
  record Inquire(String job, String url, Upload upload, Failed cause, Doubt doubt)
      implements BlockingCall {}

  /**
   * Asks a table whether it has the job's commit, for which the state store has lost the list of
   * files.
   *
   * @param rival as for {@link Publish}
   */
  record Recall(String job, String url, Blob query, @Nullable String rival)
      implements BlockingCall {}

  /**
   * Aborts an upload that is known not to have been published, then looks at the key.
   *
   * @param blocker if a call to complete it may be under way, what kept that from taking effect
   */
  record Abort(String job, String url, String uploadId, Failed cause, @Nullable Blocker blocker)
      implements BlockingCall {}

  /** What a key held, if anything, when it did not meet the upload's condition. */
  record Blocker(@Nullable String etag) {}

  /**
   * Aborts an ended job's open uploads, and removes its plans from the state store.
   *
   * @param published the upload that it completed, if any
   * @param mayHaveStrays whether it may have opened an upload whose id was never logged
   * @param spared the upload of a later job to the same key
   * @param onlyLeftover if not null, the job has left only the stored plan of this digest
   */
  record Clean(
      String job,
      String url,
      List<String> uploadIds,
      @Nullable String published,
      boolean mayHaveStrays,
      @Nullable String spared,
      boolean hasStoredPlans,
      @Nullable String onlyLeftover)
      implements BlockingCall {
    Clean(
        String job,
        String url,
        List<String> uploadIds,
        @Nullable String published,
        boolean mayHaveStrays,
        @Nullable String spared,
        boolean hasStoredPlans) {
      this(job, url, uploadIds, published, mayHaveStrays, spared, hasStoredPlans, null);
    }

    /**
     * Aborts one upload that nothing will use. A table's is the same for every leader, and stays.
     */
    public static Clean of(Open open, String uploadId) {
      List<String> unused = Action.of(open.url()).listsFiles() ? List.of() : List.of(uploadId);
      return new Clean(open.job(), open.url(), unused, null, false, null, false);
    }

    Clean sparing(@Nullable String other) {
      return new Clean(
          job, url, uploadIds, published, mayHaveStrays, other, hasStoredPlans, onlyLeftover);
    }
  }

  /**
   * Measures what a waiting job, or the rest of a script, will read. See {@link Lookahead}.
   *
   * @param tables the team's named ones
   * @param statement the first to measure, which finds this session
   * @param lastRead by statement, the tables of its last run
   * @param awaitedOutputs of the unfinished jobs that it comes after
   */
  record Size(
      Change.Submitted submitted,
      Map<String, TableDefinition> tables,
      @Nullable Grants grants,
      @Nullable Blob session,
      int statement,
      Map<Integer, Set<String>> lastRead,
      List<String> awaitedOutputs,
      Instant now)
      implements BlockingCall {
    @Override
    public String job() {
      return submitted.job();
    }
  }

  /**
   * Binds a script's statements from this one on, up to the first that needs more than its session.
   *
   * @param tables the team's named ones
   * @param attempt from 1: how often this statement has been bound, with this time
   * @param assigned the turn before, if its job has left the value of a variable
   * @param begun null unless some of the statement's inserts have committed
   */
  record Bind(
      Change.Submitted script,
      Map<String, TableDefinition> tables,
      @Nullable Grants grants,
      @Nullable Blob session,
      int statement,
      int attempt,
      @Nullable Turn assigned,
      @Nullable Inserts begun,
      Instant now,
      boolean folderOutputs)
      implements BlockingCall {
    @Override
    public String job() {
      return script.job();
    }
  }

  /**
   * Makes the change of the catalog that a script's turn holds.
   *
   * @param again whether an earlier call, of any leader, may have made it
   */
  record ChangeCatalog(String job, String team, Blob intent, boolean again, LoggedPlans others)
      implements BlockingCall {}

  /** Clears what these changes of a script that has ended may have left in the catalog. */
  record SweepCatalog(String job, String team, List<Blob> intents, LoggedPlans others)
      implements BlockingCall {}

  /** What came of a call. */
  sealed interface Result {}

  /** What came of one of a script's calls. */
  sealed interface OfScript extends Result {}

  /**
   * The statement to which a script has come, and what it does.
   *
   * @param session null if it has not changed
   * @param jobs the submissions and plans of its jobs
   */
  record Bound(
      int statement,
      @Nullable Blob session,
      List<Change> jobs,
      @Nullable Blob assignment,
      @Nullable Blob intent,
      @Nullable Blob inserts,
      List<String> tables)
      implements OfScript {}

  /** The statements before this one have only changed the session, and this one cannot be run. */
  record Unbound(int statement, Failed cause, @Nullable Blob session) implements OfScript {
    /** With the session as it was logged last. */
    Unbound(int statement, Failed cause) {
      this(statement, cause, null);
    }
  }

  /** Of a change or a sweep, which may have left work for a later sweep. */
  record CatalogChanged(boolean needsSweep) implements OfScript {}

  /** Other writers kept coming first, and the change has surely not been made. */
  record Outraced(Failed cause) implements OfScript {}

  record Pinned(Blob query, InputDigest input) implements Result {}

  /** By statement, of which a query has one. */
  record Sized(Map<Integer, InputSize> inputs) implements Result {}

  record Loaded(Query query, InputSize input, String plan, List<PlannedStep> steps)
      implements Result {}

  /** The next step, or null if no stage can start yet. */
  record Advanced(@Nullable PlannedStep step) implements Result {}

  record InputsGranted(Grants grants) implements Result {}

  record DisksSeen() implements Result {}

  /** The file is there as it was pinned, so the workers lack its disk. */
  record InputSeen(String url) implements Result {}

  record Opened(String uploadId) implements Result {}

  /** The list is in the state store under this digest, which the log holds as the only ETag. */
  record FilesListed(int attempt, String digest) implements Result {}

  /**
   * The upload has been completed, whatever the key holds by now.
   *
   * @param onlyLeftover the digest of a table's list of files, if this call has left nothing else
   *     to sweep
   */
  record Published(@Nullable String onlyLeftover) implements Result {
    Published() {
      this(null);
    }
  }

  /**
   * The upload was not completed, and no call that has been made will complete it.
   *
   * @param etag of what the key holds, if anything
   * @param cause why the upload was not completed
   * @param leftOpen whether it has yet to be aborted
   */
  record Unpublished(@Nullable String etag, Failed cause, boolean leftOpen) implements Result {}

  /**
   * The output may be in place, or may yet appear.
   *
   * @param call what its own request to complete the upload may have done
   * @param storeAnswers whether the key could be looked at, so that only the upload is in trouble
   */
  record Unsettled(Failed cause, Doubt call, boolean storeAnswers) implements Result {}

  /** A folder may have been changed in part, and the rest cannot be done now. */
  record Stuck(String whatIsVisible) implements Result {}

  /** The table shows that the job has not committed. */
  record NoneRecalled() implements Result {}

  /**
   * The table shows no commit of the job, which proves that there was none only if this other job
   * began the table, and did not rebuild it.
   */
  record BegunBy(String firstWriter) implements Result {}

  /** The state store has lost the job's plan, or the list of files that it was committing. */
  record Lost(String message) implements Result {}

  /** The upload has ended, and the store keeps no trace of how. */
  record Vanished() implements Result {}

  /** The upload was not published, and must be aborted before it is dropped. */
  record MustAbort(Abort abort, Doubt call) implements Result {}

  record Cleaned() implements Result {}

  record Failed(ErrorCode code, String message) implements Result {
    static Failed of(JobException failure) {
      return new Failed(failure.codeAtLeader(), failure.getMessage());
    }
  }

  /**
   * A step, with what the log and people see of it.
   *
   * @param outlines in the order of its stages
   */
  record PlannedStep(LoggedStep logged, Blob blob, List<Outline> outlines) {}

  /**
   * What the log holds of a step. Its figures let a profile outlive the leader that saw them.
   *
   * @param engine that of the runs which it counted; null if 0.1.0 or 0.2.0 logged it
   * @param plan of a first step: the query as text, which would be half of a new leader's loading
   */
  @JsonInclude(JsonInclude.Include.NON_NULL)
  record LoggedStep(
      Step step, List<StageProfile> finished, @Nullable Integer engine, @Nullable String plan) {
    /** Workers of one protocol and zone rules make the same runs, and keep no others. */
    static final int ENGINE = Transport.ENGINE;

    LoggedStep(Step step, List<StageProfile> finished) {
      this(step, finished, ENGINE, null);
    }

    boolean outdated() {
      return engine == null || engine != ENGINE;
    }
  }

  /**
   * A stage without its splits.
   *
   * @param sharedAs if it is shared, a digest of all that it does with its input
   */
  record Outline(
      int id,
      String label,
      String plan,
      List<Integer> inputs,
      int splits,
      @Nullable String sharedAs) {}
}
