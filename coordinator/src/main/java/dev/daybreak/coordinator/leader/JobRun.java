package dev.daybreak.coordinator.leader;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.daybreak.api.Grants;
import dev.daybreak.api.JobLimits;
import dev.daybreak.api.JobProfile;
import dev.daybreak.api.JobState;
import dev.daybreak.api.StageProfile;
import dev.daybreak.api.TableDefinition;
import dev.daybreak.coordinator.log.Blob;
import dev.daybreak.coordinator.log.Change;
import dev.daybreak.coordinator.log.Ending;
import dev.daybreak.coordinator.log.JobLog;
import dev.daybreak.coordinator.log.LoggedJob;
import dev.daybreak.coordinator.log.Upload;
import dev.daybreak.coordinator.log.Verdict;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.stage.PoolShape;
import dev.daybreak.plan.stage.StageSummary;
import dev.daybreak.plan.table.IcebergUrl;
import dev.daybreak.plan.table.TableOutput;
import dev.daybreak.scheduler.Event;
import dev.daybreak.scheduler.JobView;
import dev.daybreak.storage.iceberg.WrittenFiles;
import dev.daybreak.storage.store.ObjectStores;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Drives one job, from its submission until nothing of it is left to clean up. */
final class JobRun implements Commit.Context {
  /** What a job needs of its leader. */
  interface Context {
    JobLog log();

    Moment now();

    long witnessed();

    /** Has the job driven again once the witness holds all that is logged. */
    void awaitWitness(JobRun run);

    /** The pool, or null if it cannot be planned for yet; the job is driven again when it can. */
    @Nullable PoolShape poolFor(JobRun run);

    SharedExchanges exchanges();

    /** Has another job driven. */
    void drive(String job);

    /** Whether there is room for the job's plan. If not, it is driven again when there is. */
    boolean holdPlan(JobRun run, Blob query);

    @Nullable JobView view(JobRun run);

    void propose(Change change);

    void propose(Change change, Precondition precondition);

    void run(BlockingCall call, long pauseMicros);

    /** Does this on the leader's loop, after a pause. */
    void later(long pauseMicros, Runnable action);

    void schedule(Event event);

    JobProfile profile(JobRun run);

    Ending ending(JobRun run, JobState state, @Nullable ErrorCode code, @Nullable String reason);
  }

  private enum Phase {
    /** For other jobs, or for its turn. */
    WAITING,
    PINNING,
    LOADING,
    RUNNING,
    /** Its end is logged, and may not be witnessed yet. */
    ENDED,
    CLEANING
  }

  private static final long FIRST_RETRY_MICROS = 50_000;
  private static final long LAST_RETRY_MICROS = 5_000_000;

  /** A sweep is never given up, so those that keep failing must cost little. */
  private static final int EAGER_SWEEPS = 100;

  private static final long PATIENT_SWEEP_MICROS = 300_000_000;

  /** A cancellation waits so long for a look, and the job's outcome is then unknown. */
  private static final long LOOK_PATIENCE_MICROS = 20_000_000;

  /** These take about as long. */
  private static final int MAX_REFUSED_LOOKS = 11;

  private final String id;
  private final Context leader;
  private final Commit commit;
  private final Cleanup cleanup;
  private final JobFigures figures;
  private final Usage usage;
  private final boolean mayBeRestored;
  private final boolean inheritedLocalTable;
  private Phase phase;
  private boolean admitted;
  private @Nullable Staging staging;

  /** Whether the stager is at work, or its step is on the way to the log. */
  private boolean stepping;

  private BlockingCall.@Nullable PlannedStep proposedStep;
  private int callsOut;

  /** The log's version when this leader last changed the upload, or took the submission. */
  private long uploadVersion;

  /** The log's version when it was first decided to commit; the greatest until then. */
  private long committingVersion;

  private int failures;
  private @Nullable String trouble;
  private Deadlines.Earliest deadlines = Deadlines.Earliest.NONE;

  /** A failure that has to wait until it is known that the output was not published. */
  private BlockingCall.@Nullable Failed failure;

  /** Whether it may have published after a backup, and has yet to look for that output. */
  private boolean mustRecall;

  /** Whether it must look once more before it commits. */
  private boolean recallsAgain;

  private boolean recalling;
  private int refusedLooks;

  /** Each proposes a cancellation, once a call has shown whether the output is in place. */
  private final List<Runnable> heldCancels = new ArrayList<>();

  /** A decision to commit that must pass neither one of those nor the look. */
  private Change.@Nullable CommitDecided heldDecision;

  /** The stages that have run again for a file that was not found, since a disk was last missed. */
  private final Set<Integer> retried = new HashSet<>();

  private int waitsForWorkersDisks;

  /** The end that the job has come to by itself, unless the log has refused it. */
  private @Nullable Change proposedEnd;

  /** Whether its end has been witnessed. The log may change the job after that, by stripping it. */
  private boolean endStood;

  /** The outline of the stage whose failure is the job's, if one's is. */
  private int failedStage = -1;

  JobRun(LoggedJob job, boolean inherited, long restoredUpTo, Context leader) {
    this.mayBeRestored = job.number() <= restoredUpTo;
    this.inheritedLocalTable =
        job.upload().id() != null
            && IcebergUrl.is(job.output())
            && ObjectStores.isLocal(IcebergUrl.place(job.output()));
    this.id = job.id();
    this.leader = leader;
    this.phase = job.ending() == null ? Phase.WAITING : Phase.ENDED;
    this.usage = new Usage(leader.log().ledger().secondsRun(id));
    if (job.startedAt() != null) {
      usage.runsFrom(leader.now());
    }
    this.uploadVersion = job.version();
    this.committingVersion = job.upload().committing() ? job.version() : Long.MAX_VALUE;
    this.figures = new JobFigures(id, leader.log().ledger());
    this.cleanup = new Cleanup(job.upload(), inherited, mayBeRestored, leader.now().micros());
    this.commit = new Commit(job, mayBeRestored, this);
    this.mustRecall = mayBeRestored;
  }

  LoggedJob logged() {
    return leader.log().get(id);
  }

  void admit() {
    admitted = true;
  }

  /** Does whatever the log and the job's own state now call for. It is safe at any time. */
  void drive() {
    LoggedJob job = logged();
    if (job.ending() != null) {
      windUp(job);
      return;
    }
    if (lostGrantToWrite(job)) {
      fail(
          ErrorCode.ACCESS_DENIED,
          "The team's grant to write %s has been revoked.".formatted(job.output()));
    }
    if (awaitsLook()) {
      recall(job);
    }
    if (failure != null && !job.upload().publishable() && proposedEnd == null) {
      if (mustRecall) {
        return;
      }
      end(JobState.FAILED, failure.code(), failure.message());
    }
    if (!admitted || proposedEnd != null) {
      return;
    }
    Blob query = job.query();
    if (query == null) {
      if (phase == Phase.WAITING && !mustRecall) {
        phase = Phase.PINNING;
        run(new BlockingCall.Pin(id, job.submission(), job.submitted().at(), grantsOf(job)));
      }
      return;
    }
    if (!leader.holdPlan(this, query)) {
      return;
    }
    if (phase == Phase.WAITING || phase == Phase.PINNING) {
      phase = Phase.LOADING;
      run(new BlockingCall.Load(id, query, job.steps()));
    }
    boolean witnessed = uploadVersion <= leader.witnessed();
    if (staging != null) {
      stage(job, staging, witnessed);
    }
    if (witnessed) {
      commit.advance(job.upload());
    } else if (job.upload().id() == null
        || job.upload().publishable()
        || (staging != null && staging.everHadLayout())) {
      // Otherwise nothing needs the upload yet, and the witness catches up in its own time.
      leader.awaitWitness(this);
    }
  }

  private @Nullable Grants grantsOf(LoggedJob job) {
    return job.submitted().confined() ? leader.log().settings().grantsOf(job.team()) : null;
  }

  private boolean lostGrantToWrite(LoggedJob job) {
    return grantsOf(job) instanceof Grants grants
        && !job.upload().committing()
        && !Grants.anyHolds(grants.write(), IcebergUrl.place(job.output()));
  }

  private boolean awaitsLook() {
    return mustRecall && !logged().upload().publishable();
  }

  private void recall(LoggedJob job) {
    if (!recalling) {
      recalling = true;
      run(commit.recall(job));
    }
  }

  /** Has a cancellation proposed, at once or after the store's next answer. */
  void cancel(Runnable propose) {
    LoggedJob job = logged();
    boolean publishable = job.upload().publishable();
    if (job.ending() != null || !(publishable ? commit.isStuckWithoutDoubt() : mustRecall)) {
      propose.run();
      return;
    }
    heldCancels.add(propose);
    if (!publishable) {
      recall(job);
      leader.later(LOOK_PATIENCE_MICROS, () -> release(propose));
    }
  }

  private void release(Runnable cancel) {
    if (heldCancels.remove(cancel)) {
      cancel.run();
    }
    releaseDecision();
  }

  private void releaseDecision() {
    if (heldDecision instanceof Change decision) {
      heldDecision = null;
      log(decision);
    }
  }

  /** A cancellation, which loses to a decision to commit. If that is stuck, the job fails. */
  Change cancellation(String reason) {
    boolean loses = logged().upload().committing() && !commit.isStuck();
    if (awaitsLook() && !loses) {
      return new Change.Ended(
          id, leader.ending(this, JobState.FAILED, ErrorCode.OUTCOME_UNKNOWN, withoutLook(reason)));
    }
    if (!commit.isStuck()) {
      return new Change.Ended(
          id, leader.ending(this, JobState.CANCELLED, ErrorCode.CANCELLED, reason));
    }
    BlockingCall.Failed cause = commit.lastSetback();
    String why = "Its commit was given up. %s %s".formatted(reason, cause.message());
    return new Change.Ended(id, leader.ending(this, JobState.FAILED, cause.code(), why));
  }

  private void stage(LoggedJob job, Staging plan, boolean uploadIsWitnessed) {
    leader.exchanges().began(id, plan).forEach(leader::drive);

    if (uploadIsWitnessed) {
      plan.aimAt(job);
      if (plan.isSpoilt(job.upload())) {
        commit.gone(job.upload());
      }
    }
    Event.StagesAdded news = plan.news(job.upload());
    if (news != null) {
      leader.schedule(news);
    }
    // An output that another version has finished stands, unless its upload comes to be dropped.
    boolean advances = plan.canAdvance() && !stepping && !job.upload().publishable();
    PoolShape pool = advances ? leader.poolFor(this) : null;
    if (pool != null) {
      stepping = true;
      run(plan.advance(job.team(), pool, leader.exchanges()::open, leader.profile(this).stages()));
    }
  }

  private void windUp(LoggedJob job) {
    if (phase == Phase.CLEANING) {
      return;
    }
    phase = Phase.ENDED;
    if (job.version() > leader.witnessed()) {
      // Until the end is witnessed an old disk could undo it, and the job would need its plans.
      leader.awaitWitness(this);
    } else if (callsOut == 0) {
      // A call that is still out could open an upload, or store a plan, after the sweep.
      phase = Phase.CLEANING;
      cleanup.ended(job, leader.now().micros());
      runAfter(Cleanup.firstPauseMicros(job, staging), cleanup.call(job));
    }
  }

  /** One of this job's changes has been applied. */
  void applied(Change.OfJob change, boolean accepted) {
    if (change instanceof Change.Stepped && accepted) {
      // Invariant: the scheduler hears of a stage only from here, or from a loaded log.
      requireNonNull(staging).add(requireNonNull(proposedStep));
      proposedStep = null;
      stepping = false;
      usage.runsFrom(leader.now());
    } else if (change instanceof Change.Pinned && !accepted && phase == Phase.PINNING) {
      // A grant was revoked meanwhile, so it pins again under those that are left.
      phase = Phase.WAITING;
    } else if (change.equals(proposedEnd)) {
      proposedEnd = accepted ? change : null;
    } else if (accepted && !(change instanceof Change.Pinned || change instanceof Change.Cleaned)) {
      uploadVersion = logged().version();
      if (change instanceof Change.UploadOpened) {
        cleanup.openLogged();
      } else if (change instanceof Change.CommitDecided && committingVersion == Long.MAX_VALUE) {
        committingVersion = uploadVersion;
      }
    }
  }

  void callDone(BlockingCall call, BlockingCall.Result result) {
    take(call, result);
    boolean answers =
        call instanceof BlockingCall.Recall
            ? !(awaitsLook() && result instanceof BlockingCall.Failed)
            : Commit.settles(call) && !(result instanceof BlockingCall.MustAbort) && !awaitsLook();
    if (answers) {
      // They follow in the log whatever the result has led to.
      List.copyOf(heldCancels).forEach(this::release);
      releaseDecision();
    }
  }

  private void take(BlockingCall call, BlockingCall.Result result) {
    callsOut--;
    if (call instanceof BlockingCall.Open) {
      cleanup.openReturned(result, leader.now().micros());
    }
    LoggedJob job = logged();
    if (job.ending() != null && !(call instanceof BlockingCall.Clean)) {
      return;
    }
    Precondition granted =
        call instanceof BlockingCall.Pin pin
            ? Precondition.stillGranted(job.team(), pin.grants())
            : Precondition.NONE;
    if (granted.judge(leader.log(), leader.now().wall()) != null) {
      // A failure too may tell of what is no longer granted.
      phase = Phase.WAITING;
      return;
    }
    if (!(result instanceof BlockingCall.Failed || result instanceof BlockingCall.Unsettled)) {
      failures = 0;
      trouble = null;
    }
    switch (result) {
      case BlockingCall.Sized _ -> throw new IllegalArgumentException("Sizes go to the forecast");
      case BlockingCall.Pinned(Blob query, var input) ->
          leader.propose(new Change.Pinned(id, query, input), granted);
      case BlockingCall.Loaded loaded -> start(job, loaded);
      case BlockingCall.Advanced advanced -> {
        proposedStep = advanced.step();
        stepping = proposedStep != null;
        if (proposedStep != null) {
          log(new Change.Stepped(id, job.steps().size(), proposedStep.blob(), leader.now().wall()));
        }
      }
      case BlockingCall.Opened(String uploadId) ->
          commit.opened(job.upload(), uploadId, cleanup.inDoubt());
      case BlockingCall.DisksSeen() -> disksSeen((BlockingCall.SeeDisks) call);
      case BlockingCall.InputSeen(String url) -> inputSeen((BlockingCall.SeeDisks) call, url);
      case BlockingCall.FilesListed list -> commit.listed(list);
      case BlockingCall.Published() -> end(JobState.SUCCEEDED, null, null);
      case BlockingCall.NoneRecalled(boolean provisional) -> {
        mustRecall = false;
        recalling = false;
        recallsAgain = provisional && heldDecision == null;
      }
      case BlockingCall.Unpublished unpublished -> {
        trouble = unpublished.cause().message();
        // The object in its way may have replaced one that an upload which is forgotten published.
        boolean overtaken =
            unpublished.etag() != null && !unpublished.etag().equals(job.upload().replaces());
        mustRecall &= !job.upload().publishable() || overtaken;
        commit.unpublished(job.upload(), unpublished, !heldCancels.isEmpty());
      }
      case BlockingCall.Unsettled unsettled -> {
        trouble = unsettled.cause().message();
        runAfterFailures(commit.afterUnsettled(job.upload(), call, unsettled), ++failures);
      }
      case BlockingCall.MustAbort mustAbort -> commit.mustAbort(mustAbort);
      case BlockingCall.BegunBy(String other) when isRival(other, job) ->
          commit.lostRaceTo(other, job, call);
      case BlockingCall.Vanished _, BlockingCall.BegunBy _
          when call instanceof BlockingCall.Recall ->
          commit.giveUpInDoubt();
      case BlockingCall.Vanished _, BlockingCall.BegunBy _ -> commit.vanished(job.upload());
      case BlockingCall.Cleaned() when cleanup.sweptTooEarly() ->
          runAfter(cleanup.nextPauseMicros(leader.now().micros()), call);
      case BlockingCall.Cleaned() -> log(new Change.Cleaned(id));
      case BlockingCall.Failed failed -> callFailed(job, call, failed);
    }
  }

  /**
   * Whether the log shows that the other job pinned its input for the same table. One that a
   * restore has left unpinned may have read this job's rows, in the time that is forgotten.
   */
  private boolean isRival(String other, LoggedJob job) {
    return leader.log().find(other) instanceof LoggedJob rival
        && (rival.input() != null || rival.query() != null || rival.startedAt() != null)
        && IcebergUrl.identity(rival.output()).equals(IcebergUrl.identity(job.output()));
  }

  /** Fails the job if it has yet to pin a table there. Links are judged only when it pins. */
  void revoked(Grants some) {
    LoggedJob job = logged();
    if (job.submitted().confined() && job.query() == null) {
      job.submission().tables().values().stream()
          .map(TableDefinition::path)
          .filter(path -> IcebergUrl.catalogName(path) == null)
          .filter(path -> Grants.anyHolds(some.read(), IcebergUrl.place(path)))
          .findFirst()
          .ifPresent(
              path ->
                  fail(
                      ErrorCode.ACCESS_DENIED,
                      "The team's grant to read %s has been revoked.".formatted(path)));
    }
  }

  private void start(LoggedJob job, BlockingCall.Loaded loaded) {
    phase = Phase.RUNNING;
    staging = new Staging(id, requireNonNull(job.query()), loaded);
    if (inheritedLocalTable && loaded.steps().stream().allMatch(step -> step.logged().outdated())) {
      // Workers need a folder, which 0.2.0 did not make as it opened an upload.
      staging.spoilUpload();
    }
    leader.schedule(
        new Event.JobAdded(
            id, job.team(), dueMicros(), !loaded.steps().isEmpty(), staging.inherited().keySet()));
  }

  private void callFailed(LoggedJob job, BlockingCall call, BlockingCall.Failed failed) {
    if (call instanceof BlockingCall.Clean clean) {
      sweepFailed(clean, failed);
      return;
    }
    if (call instanceof BlockingCall.Recall
        && failed.code().fault() != ErrorCode.Fault.ENVIRONMENT) {
      lookRefused(call, failed);
      return;
    }
    if (call instanceof BlockingCall.SeeDisks) {
      retried.clear();
    }
    // After a failure to publish, the output may be in place or may yet appear.
    if (Commit.settles(call)
        || failed.code().fault() == ErrorCode.Fault.ENVIRONMENT
        || (job.state() == JobState.COMMITTING && commit.outlivesRefusal())) {
      trouble = failed.message();
      runAfterFailures(
          call instanceof BlockingCall.Publish
              ? commit.afterUnsettled(
                  job.upload(),
                  call,
                  new BlockingCall.Unsettled(failed, BlockingCall.Doubt.LIVE, false))
              : call,
          ++failures);
    } else {
      phase = call instanceof BlockingCall.Load ? Phase.RUNNING : phase;
      fail(failed.code(), failed.message());
    }
  }

  /** It may not look there, which is often why the job fails. */
  private void lookRefused(BlockingCall look, BlockingCall.Failed refusal) {
    boolean holdsJobUp =
        failure != null || heldDecision != null || (admitted && phase == Phase.WAITING);
    if (++refusedLooks >= MAX_REFUSED_LOOKS && holdsJobUp) {
      trouble = refusal.message();
      failInDoubt(withoutLook(failure == null ? "" : failure.message()));
    } else {
      trouble = refusal.message();
      runAfterFailures(look, refusedLooks);
    }
  }

  private String withoutLook(String cause) {
    return """
        The pool may have been restored from a backup, and could not look whether the job had \
        published at %s since. Find that out before you submit it again. %s %s"""
        .formatted(logged().output(), cause, requireNonNullElse(trouble, ""))
        .strip();
  }

  private void sweepFailed(BlockingCall.Clean clean, BlockingCall.Failed failed) {
    if (clean.uploadIds().isEmpty() && failed.code().fault() != ErrorCode.Fault.ENVIRONMENT) {
      // The job could never open an upload there, or has published the one that it opened.
      log(new Change.Cleaned(id));
    } else if (++failures < EAGER_SWEEPS) {
      runAfterFailures(clean, failures);
    } else {
      runAfter(PATIENT_SWEEP_MICROS, clean);
    }
  }

  void stageComplete(int stage, StageSummary summary) {
    Staging plan = requireNonNull(staging);
    plan.completed(stage, summary);
    Upload upload = logged().upload();
    if (plan.uploadsTo(stage, upload)) {
      usage.uploaded(summary.results().stream().mapToLong(StageSummary.Result::bytes).sum());
      var _ = enforceLimits();
    }
    if (plan.uploadsTo(stage, upload) && failure == null) {
      List<String> parts = summary.results().stream().map(StageSummary.Result::etag).toList();
      if (plan.table() instanceof TableOutput table) {
        commit.written(logged(), new WrittenFiles(table, parts));
      } else {
        commit.uploaded(upload, parts);
      }
    }
  }

  /** Fails the job if it has used more than its team may, and says whether it did. */
  boolean enforceLimits() {
    LoggedJob job = logged();
    JobLimits limits = leader.log().settings().limitsOf(job.team());
    if (limits.equals(JobLimits.NONE) || staging == null || job.state() != JobState.RUNNING) {
      return false;
    }
    Staging plan = staging;
    List<StageProfile> inherited =
        plan.inherited().values().stream().filter(stage -> !plan.isOutdated(stage.id())).toList();
    JobView view = leader.view(this);
    String excess =
        view == null
            ? null
            : usage.excess(
                limits,
                view,
                figures.slotS(staging, view, false, leader.now()),
                inherited,
                leader.now());
    if (excess != null) {
      fail(ErrorCode.LIMIT_EXCEEDED, excess);
    }
    return excess != null;
  }

  /** The job's end stands. Its sweep may take long, and needs no plan. */
  void dropPlan() {
    staging = null;
  }

  void stageFailed(int stage, ErrorCode code, String message) {
    Staging plan = requireNonNull(staging);
    Upload upload = logged().upload();
    if (plan.wasAbandoned(stage)) {
      return;
    }
    boolean uploadsAnew =
        code == ErrorCode.UPLOAD_GONE
            || (upload.committing() && message.endsWith(JobException.NO_ROOM));
    if (plan.isShared(stage)) {
      stopSharing();
    } else if (code == ErrorCode.INPUT_CHANGED && message.endsWith(JobException.UNSEEN_HERE)) {
      Stream<String> tables =
          logged().submission().tables().values().stream().map(TableDefinition::path);
      List<String> places = Stream.concat(tables, plan.someInputs()).toList();
      var cause = new BlockingCall.Failed(code, message);
      run(new BlockingCall.SeeDisks(id, places, plan.inputIn(message), stage, cause));
    } else if (!uploadsAnew || !plan.uploads(stage)) {
      failThrough(stage, code, message);
    } else if (plan.uploadsTo(stage, upload)) {
      commit.gone(upload);
    }
  }

  private void failThrough(int stage, ErrorCode code, String message) {
    failedStage = failure == null ? requireNonNull(staging).outlineOf(stage) : failedStage;
    fail(code, message);
  }

  /** A disk may have come back just before the look, so a file is missing only the second time. */
  private void disksSeen(BlockingCall.SeeDisks see) {
    if (retried.add(see.stage())) {
      leader.schedule(new Event.StageRetried(id, see.stage()));
      requireNonNull(staging).retell();
    } else {
      failThrough(see.stage(), see.cause().code(), see.cause().message());
    }
  }

  /** The stage runs again after a pause, as often as the leader sees what no worker does. */
  private void inputSeen(BlockingCall.SeeDisks see, String url) {
    trouble = "No worker finds %s, though the leader does. Check their mounts.".formatted(url);
    retried.remove(see.stage());
    var again = new BlockingCall.SeeDisks(id, see.places(), null, see.stage(), see.cause());
    runAfterFailures(again, ++waitsForWorkersDisks);
  }

  void stopSharing() {
    Staging plan = requireNonNull(staging);
    leader.exchanges().withdraw(plan);
    plan.goAlone();
  }

  void dueBy(Deadlines.Earliest earliest) {
    deadlines = earliest;
    if (staging != null) {
      leader.schedule(new Event.DeadlineSet(id, dueMicros()));
    }
  }

  @Nullable Long dueMicros() {
    return deadlines.ofAll() instanceof Instant due ? leader.now().microsAt(due) : null;
  }

  @Override
  public Moment now() {
    return leader.now();
  }

  @Override
  public void run(BlockingCall call) {
    runAfter(0, call);
  }

  @Override
  public void runAfterFailures(BlockingCall call, int count) {
    long pause = count == 0 ? 0 : FIRST_RETRY_MICROS << Math.min(count - 1, 10);
    runAfter(Math.min(pause, LAST_RETRY_MICROS), call);
  }

  @Override
  public void runAfter(long pauseMicros, BlockingCall call) {
    callsOut++;
    if (call instanceof BlockingCall.Clean) {
      cleanup.sweepsAt(leader.now().micros() + pauseMicros);
    }
    leader.run(call, pauseMicros);
  }

  @Override
  public void log(Change change) {
    mustRecall |= recallsAgain && change instanceof Change.CommitDecided;
    if (change instanceof Change.CommitDecided decision && (mustRecall || !heldCancels.isEmpty())) {
      heldDecision = decision;
    } else if (change instanceof Change.CommitDecided) {
      // A revocation may be ahead of it, on the way to the log.
      leader.propose(change, (_, _) -> lostGrantToWrite(logged()) ? Verdict.TOO_LATE : null);
    } else {
      leader.propose(change);
    }
  }

  @Override
  public void fail(ErrorCode code, String message) {
    failure = requireNonNullElse(failure, new BlockingCall.Failed(code, message));
  }

  @Override
  public void failInDoubt(String message) {
    end(JobState.FAILED, ErrorCode.OUTCOME_UNKNOWN, message);
  }

  private void end(JobState state, @Nullable ErrorCode code, @Nullable String reason) {
    // A pool that was restored may have forgotten its decision to publish what it has now found.
    boolean found = state == JobState.SUCCEEDED && !logged().upload().committing();
    proposedEnd = new Change.Ended(id, leader.ending(this, state, code, reason), found);
    log(proposedEnd);
  }

  /** Whether the job's end, if it has one, can be told to clients. */
  boolean endStands() {
    LoggedJob job = logged();
    // Even a success waits: its client may remove the output, and a leader that had forgotten the
    // success would then publish again.
    endStood |= job.ending() != null && job.version() <= leader.witnessed();
    return endStood;
  }

  /** Whether the decision to commit can be told to clients. An old disk could undo it before. */
  boolean commitStands() {
    return committingVersion <= leader.witnessed();
  }

  double secondsRun() {
    return usage.secondsRun(leader.now());
  }

  boolean isAdmitted() {
    return admitted;
  }

  String id() {
    return id;
  }

  @Nullable Instant deadline() {
    return deadlines.ofTeam();
  }

  @Nullable String trouble() {
    return commit.trouble() instanceof String lasting && failures == 0 ? lasting : trouble;
  }

  @Nullable Staging staging() {
    return staging;
  }

  boolean failedThrough(int outline) {
    return outline == failedStage;
  }

  JobFigures figures() {
    return figures;
  }
}
