package dev.daybreak.coordinator.leader;

import static java.util.Objects.requireNonNull;

import dev.daybreak.api.Grants;
import dev.daybreak.api.JobLimits;
import dev.daybreak.api.JobState;
import dev.daybreak.api.StageProfile;
import dev.daybreak.api.TableDefinition;
import dev.daybreak.coordinator.log.Action;
import dev.daybreak.coordinator.log.Blob;
import dev.daybreak.coordinator.log.Change;
import dev.daybreak.coordinator.log.InputDigest;
import dev.daybreak.coordinator.log.LoggedJob;
import dev.daybreak.coordinator.log.Upload;
import dev.daybreak.coordinator.log.Verdict;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.stage.StageSummary;
import dev.daybreak.plan.table.FolderOutput;
import dev.daybreak.plan.table.IcebergUrl;
import dev.daybreak.plan.table.TableOutput;
import dev.daybreak.scheduler.Event;
import dev.daybreak.scheduler.JobView;
import dev.daybreak.storage.iceberg.commit.WrittenFiles;
import dev.daybreak.storage.store.ObjectStores;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Drives a job that is one query, from its submission until nothing of it is left to clean up. */
final class QueryRun extends JobRun implements Commit.Context {

  private final ReadCheck readCheck;
  private final HeldCancels held = new HeldCancels(this::log);
  private final Commit commit;
  private final Cleanup cleanup;
  private final Usage usage;
  private final boolean inheritedLocalTable;

  private Phase phase;

  /** Why its plan could not be loaded, until that has been made again. */
  private @Nullable String planLoss;

  /** The end that the job has come to by itself, unless the log has refused it. */
  private @Nullable Change proposedEnd;

  QueryRun(LoggedJob job, boolean inherited, JobRun.Context leader) {
    super(job, leader);

    this.inheritedLocalTable =
        job.upload().id() != null
            && IcebergUrl.is(job.output())
            && ObjectStores.isLocal(IcebergUrl.place(job.output()));

    this.phase = job.ending() == null ? new Phase.Waiting() : new Phase.Ended(null);
    this.usage = new Usage(leader.log().ledger().secondsRun(id));
    if (job.startedAt() != null) {
      usage.runsFrom(leader.now());
    }
    this.cleanup = new Cleanup(job.upload(), inherited, calls, leader);
    this.commit = new Commit(job, calls, this);
    this.readCheck = new ReadCheck(calls);
  }

  @Override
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
    if (job.action() instanceof Action.WriteFolder
        && !job.upload().committing()
        && !leader.log().settings().writesFolders(job.team())) {
      fail(ErrorCode.ACCESS_DENIED, "The team may no longer write folders.");
    }
    if (failure != null && !job.upload().publishable() && proposedEnd == null) {
      end(JobState.FAILED, failure.code(), failure.message());
    } else if (isAdmitted() && proposedEnd == null) {
      work(job);
    }
  }

  private void work(LoggedJob job) {
    Blob query = job.query();
    // Invariant: no worker runs a query that another version made. Its constants, casts and types
    // have that version's meanings, and the kernels this one's.
    if (query == null || ((query.outdated() || planLoss != null) && !job.upload().publishable())) {
      pin(job);
      return;
    }
    if (!query.outdated() && !leader.holdPlan(this, query)) {
      return;
    }
    if (staging() instanceof Staging loaded
        && !readCheck.allows(job, loaded, leader.log().settings())) {
      return;
    }
    boolean witnessed = commit.uploadStands(leader.witnessed());
    switch (phase) {
      case Phase.Waiting _ when query.outdated() || planLoss != null -> {}
      case Phase.Waiting _, Phase.Pinning _ -> {
        phase = new Phase.Loading();
        calls.run(new BlockingCall.Load(id, query, job.steps()));
      }
      case Phase.Running(Execution execution) -> execution.drive(job, witnessed);
      case Phase.Loading _, Phase.Ended _, Phase.Cleaning _ -> {}
    }

    if (witnessed || commit.opensNothing(job.upload())) {
      commit.advance(job.upload());
    } else {
      leader.awaitWitness(this, commit.uploadVersion());
    }
  }

  private void pin(LoggedJob job) {
    if (!(phase instanceof Phase.Waiting)) {
      return;
    }
    if (job.query() != null && needsSession(job)) {
      // Its SQL means nothing without its session. A script has that, and binds it again.
      end(
          JobState.FAILED,
          ErrorCode.NODE_FAILED,
          "The pool was upgraded before this statement ended. It has had no effect, and can be run again.");
      return;
    }
    phase = new Phase.Pinning();
    calls.run(
        new BlockingCall.Pin(
            id,
            job.submission(),
            job.submitted().at(),
            grantsOf(job),
            planLoss == null ? job.query() : null));
  }

  private static boolean needsSession(LoggedJob job) {
    return job.parent() != null || job.submitted().result() != null;
  }

  private void planLost(LoggedJob job, String why) {
    if (needsSession(job)) {
      // A script then binds its statement again.
      fail(ErrorCode.NODE_FAILED, why);
    } else {
      planLoss = why;
      phase = new Phase.Waiting();
    }
  }

  /** Only a running job has steps and stages to hear of. */
  private Execution execution() {
    return ((Phase.Running) phase).execution();
  }

  private boolean lostGrantToWrite(LoggedJob job) {
    return job.writesAsTeam()
        && !(job.action() instanceof Action.ReturnRows)
        && !job.upload().committing()
        && !Grants.anyHolds(
            leader.log().settings().grantsOf(job.team()).write(), IcebergUrl.place(job.output()));
  }

  @Override
  void cancel(Runnable propose) {
    if (logged().upload().publishable() && commit.isStuckWithoutDoubt()) {
      held.hold(propose);
    } else {
      propose.run();
    }
  }

  /** A cancellation, which loses to a decision to commit. If that is stuck, the job fails. */
  @Override
  Change cancellation(String reason) {
    if (!commit.isStuck()) {
      return new Change.Ended(
          id, leader.ending(this, JobState.CANCELLED, ErrorCode.CANCELLED, reason));
    }
    BlockingCall.Failed cause = commit.lastSetback();
    String why = "Its commit was given up. %s %s".formatted(reason, cause.message());
    return new Change.Ended(id, leader.ending(this, JobState.FAILED, cause.code(), why));
  }

  private void windUp(LoggedJob job) {
    if (phase instanceof Phase.Cleaning) {
      return;
    }
    Staging plan = staging();
    phase = new Phase.Ended(plan);
    if (job.version() > leader.witnessed()) {
      // Until the end is witnessed an old disk could undo it, and the job would need its plans.
      // A script asks for that itself, if its next move will not.
      leader.awaitWitness(this, job.parent() == null ? job.version() : leader.witnessed());
    } else if (calls.areOver()) {
      // A call that is still out could open an upload, or store a plan, after the sweep.
      phase = new Phase.Cleaning();
      cleanup.begin(job, plan);
    }
  }

  @Override
  void applied(Change.OfJob change, boolean accepted) {
    if (!accepted) {
      if (change instanceof Change.Pinned && phase instanceof Phase.Pinning) {
        // A grant was revoked meanwhile, so it pins again under those that are left.
        phase = new Phase.Waiting();
      } else if (change.equals(proposedEnd)) {
        proposedEnd = null;
      }
      return;
    }
    switch (change) {
      case Change.Stepped _ -> {
        execution().stepLogged();
        usage.runsFrom(leader.now());
      }
      case Change.UploadOpened _ -> {
        commit.uploadChanged(logged());
        cleanup.openLogged();
      }
      case Change.CommitDecided _, Change.UploadDropped _ -> commit.uploadChanged(logged());
      case Change.Pinned _ when planLoss != null -> {
        planLoss = null;
        commit.uploadChanged(logged());
      }
      case Change.Pinned _,
          Change.Turned _,
          Change.Stopped _,
          Change.Ended _,
          Change.Cleaned _ -> {}
    }
  }

  @Override
  void callDone(BlockingCall call, BlockingCall.Result result) {
    calls.returned(result);
    if (call instanceof BlockingCall.Open) {
      cleanup.openReturned(result);
    } else if (call instanceof BlockingCall.Publish) {
      cleanup.publishReturned(result);
    }
    LoggedJob job = logged();
    if (call instanceof BlockingCall.Clean sweep) {
      cleanup.swept(sweep, result);
    } else if (job.ending() == null) {
      take(job, call, result);
    }
    boolean answers =
        call instanceof BlockingCall.Recall
            ? !(result instanceof BlockingCall.Failed)
            : Commit.settles(call) && !(result instanceof BlockingCall.MustAbort);
    if (answers) {
      // They follow in the log whatever the result has led to.
      held.releaseAll();
    }
  }

  private void take(LoggedJob job, BlockingCall call, BlockingCall.Result result) {
    Precondition granted =
        call instanceof BlockingCall.Pin pin
            ? Precondition.stillGranted(job.team(), pin.grants())
            : Precondition.NONE;
    if (granted.judge(leader.log(), leader.now().wall()) != null) {
      // A failure too may tell of what is no longer granted.
      phase = new Phase.Waiting();
      return;
    }
    switch (result) {
      case BlockingCall.Sized _ -> throw new IllegalArgumentException("Sizes go to the forecast");
      case BlockingCall.OfScript _ -> throw new IllegalArgumentException("This job is no script");
      case BlockingCall.Pinned(Blob query, _) when planLoss != null && !query.equals(job.query()) ->
          // Only the same bytes show that it reads, and replaces, what it was accepted with.
          fail(
              ErrorCode.INPUT_CHANGED,
              "Its tables have changed, so it cannot be planned again. " + planLoss);
      case BlockingCall.Pinned(Blob query, InputDigest input) ->
          leader.propose(new Change.Pinned(id, query, input), granted);
      case BlockingCall.Loaded loaded -> start(job, loaded);
      case BlockingCall.Advanced advanced -> execution().advanced(advanced.step());
      case BlockingCall.InputsGranted(Grants grants) -> readCheck.passed(grants);
      case BlockingCall.DisksSeen() -> execution().disksSeen((BlockingCall.SeeDisks) call);
      case BlockingCall.InputSeen(String url) ->
          execution().inputSeen((BlockingCall.SeeDisks) call, url);
      case BlockingCall.Opened(String uploadId) ->
          commit.opened(job.upload(), uploadId, cleanup.inDoubt());
      case BlockingCall.FilesListed list -> commit.listed(list);
      case BlockingCall.Published _ -> end(JobState.SUCCEEDED, null, null);
      case BlockingCall.Lost lost when call instanceof BlockingCall.Load ->
          planLost(job, lost.message());
      case BlockingCall.Lost _ -> commit.listLost(job);
      case BlockingCall.NoneRecalled() ->
          unpublished(
              job.upload(), new BlockingCall.Unpublished(null, TablePublisher.LIST_LOST, true));
      case BlockingCall.Unpublished unpublished -> unpublished(job.upload(), unpublished);
      case BlockingCall.Unsettled unsettled ->
          calls.retry(commit.afterUnsettled(job.upload(), call, unsettled), unsettled.cause());
      case BlockingCall.Stuck(String visible) -> commit.stuck(job.upload(), visible);
      case BlockingCall.MustAbort mustAbort -> commit.mustAbort(mustAbort);
      case BlockingCall.BegunBy(String other)
          when CreationRace.isLostTo(leader.log().find(other), job) ->
          commit.lostRaceTo(other, job, call);
      case BlockingCall.Vanished _, BlockingCall.BegunBy _
          when call instanceof BlockingCall.Recall ->
          commit.giveUpInDoubt();
      case BlockingCall.Vanished _, BlockingCall.BegunBy _ -> commit.vanished(job.upload());
      case BlockingCall.Failed failed -> callFailed(job, call, failed);
      case BlockingCall.Cleaned() -> throw new IllegalStateException("Only an ended job is swept.");
    }
  }

  private void unpublished(Upload upload, BlockingCall.Unpublished result) {
    calls.heldUpBy(result.cause().message());
    commit.unpublished(upload, result, held.hasCancel());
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
    var staging = new Staging(id, requireNonNull(job.query()), loaded);
    phase = new Phase.Running(new Execution(this, leader, calls, commit, staging));
    if (inheritedLocalTable && loaded.steps().stream().allMatch(step -> step.logged().outdated())) {
      // Workers need a folder, which 0.2.0 did not make as it opened an upload.
      staging.spoilUpload();
    }
    leader.schedule(
        new Event.JobAdded(
            id, job.team(), dueMicros(), !loaded.steps().isEmpty(), staging.inherited().keySet()));
  }

  private void callFailed(LoggedJob job, BlockingCall call, BlockingCall.Failed failed) {
    boolean passing = failed.code().fault() == ErrorCode.Fault.ENVIRONMENT;
    if (call instanceof BlockingCall.SeeDisks) {
      execution().diskMissed();
    }
    if (failed.equals(GivenUp.IN_DOUBT)) {
      failInDoubt(failed.message());
    } else if (call instanceof BlockingCall.Recall && !passing) {
      lookRefused(call, failed);
    } else if (call instanceof BlockingCall.Publish) {
      // The output may be in place, or may yet appear.
      var doubt = new BlockingCall.Unsettled(failed, BlockingCall.Doubt.LIVE, false);
      calls.retry(commit.afterUnsettled(job.upload(), call, doubt), failed);
    } else if (Commit.settles(call)
        || passing
        || (job.state() == JobState.COMMITTING && commit.outlivesRefusal())) {
      calls.retry(call, failed);
    } else if (!(call instanceof BlockingCall.Advance) || !execution().tryAlone()) {
      fail(failed.code(), failed.message());
    }
  }

  /**
   * Its table may not be read, so it cannot learn whether a commit whose list is lost has landed.
   */
  private void lookRefused(BlockingCall look, BlockingCall.Failed refusal) {
    if (commit.outlivesRefusal()) {
      calls.retry(look, refusal);
    } else {
      failInDoubt(
          "The rows may have been committed to %s, which cannot be read. Look for them before you submit the job again. %s"
              .formatted(logged().output(), refusal.message()));
    }
  }

  void stageComplete(int stage, StageSummary summary) {
    Staging plan = execution().plan();
    plan.completed(stage, summary);
    Upload upload = logged().upload();
    if (plan.uploadsTo(stage, upload)) {
      long bytes = summary.results().stream().mapToLong(StageSummary.Result::bytes).sum();
      usage.uploaded(bytes);
      var _ = failsWithResultOf(bytes);
      var _ = enforceLimits();
    }
    if (plan.uploadsTo(stage, upload) && failure == null) {
      List<String> parts = summary.results().stream().map(StageSummary.Result::etag).toList();
      if (plan.table() instanceof TableOutput table) {
        try {
          commit.written(logged(), plan.query(), WrittenFiles.by(table, summary));
        } catch (JobException e) {
          fail(e.code(), String.valueOf(e.getMessage()));
        }
      } else if (plan.query().folder() instanceof FolderOutput folder) {
        commit.written(upload, folder, parts);
      } else {
        commit.uploaded(upload, parts);
      }
    }
  }

  /** Fails the job if it has used more than its team may, and says whether it did. */
  boolean enforceLimits() {
    LoggedJob job = logged();
    JobLimits limits = leader.log().settings().limitsOf(job.team());
    if (limits.equals(JobLimits.NONE)
        || !(staging() instanceof Staging plan)
        || job.state() != JobState.RUNNING) {
      return false;
    }
    List<StageProfile> inherited =
        plan.inherited().values().stream().filter(stage -> !plan.isOutdated(stage.id())).toList();
    JobView view = leader.view(this);
    String excess =
        view == null
            ? null
            : usage.excess(
                limits,
                view,
                figures().slotS(plan, view, false, leader.now()),
                inherited,
                leader.now());
    if (excess != null) {
      fail(ErrorCode.LIMIT_EXCEEDED, excess);
    }
    return excess != null;
  }

  /** The job's end stands. Its sweep may take long, and needs no plan. */
  void dropPlan() {
    if (phase instanceof Phase.Ended) {
      phase = new Phase.Ended(null);
    }
  }

  void stageFailed(int stage, ErrorCode code, String message) {
    execution().stageFailed(stage, code, message);
  }

  void stopSharing() {
    execution().stopSharing();
  }

  @Override
  public Moment now() {
    return leader.now();
  }

  @Override
  public void log(Change change) {

    if (change instanceof Change.CommitDecided decision && held.hasCancel()) {
      held.hold(decision);
    } else if (change instanceof Change.CommitDecided) {
      // A revocation may be ahead of it, on the way to the log.
      leader.propose(change, (_, _) -> lostGrantToWrite(logged()) ? Verdict.TOO_LATE : null);
    } else {
      leader.propose(change);
    }
  }

  @Override
  public void failInDoubt(String message) {
    end(JobState.FAILED, ErrorCode.OUTCOME_UNKNOWN, message);
  }

  private void end(JobState state, @Nullable ErrorCode code, @Nullable String reason) {
    proposedEnd = new Change.Ended(id, leader.ending(this, state, code, reason));
    log(proposedEnd);
  }

  @Override
  boolean commitStands() {
    return commit.decisionStands(leader.witnessed());
  }

  @Override
  double secondsRun() {
    return usage.secondsRun(leader.now());
  }

  @Override
  @Nullable String trouble() {
    return commit.trouble() instanceof String lasting && !calls.areFailing()
        ? lasting
        : calls.trouble();
  }

  @Override
  @Nullable Staging staging() {
    return switch (phase) {
      case Phase.Running(Execution execution) -> execution.plan();
      case Phase.Ended ended -> ended.plan();
      case Phase.Waiting _, Phase.Pinning _, Phase.Loading _, Phase.Cleaning _ -> null;
    };
  }
}
