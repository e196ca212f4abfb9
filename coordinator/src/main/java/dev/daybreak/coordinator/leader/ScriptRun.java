package dev.daybreak.coordinator.leader;

import static java.util.Objects.requireNonNull;

import dev.daybreak.api.JobState;
import dev.daybreak.coordinator.log.Action;
import dev.daybreak.coordinator.log.Blob;
import dev.daybreak.coordinator.log.Change;
import dev.daybreak.coordinator.log.Cursor;
import dev.daybreak.coordinator.log.Ending;
import dev.daybreak.coordinator.log.InputDigest;
import dev.daybreak.coordinator.log.LoggedJob;
import dev.daybreak.coordinator.log.Trail;
import dev.daybreak.coordinator.log.Turn;
import dev.daybreak.coordinator.trails.Announcement;
import dev.daybreak.coordinator.trails.Trails;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.script.Failed;
import dev.daybreak.script.Inserts;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.interceptor.Context;

/**
 * Drives a script. Each move is chosen from its logged {@link Cursor} and the ends of its jobs, so
 * a new leader carries on from wherever the last one stopped.
 *
 * <pre>
 * bind -> log the turn -> its jobs end, or the catalog is changed -> bind the next ...
 * </pre>
 */
final class ScriptRun extends JobRun {
  /** A cancellation gives up a change of the catalog that has failed so often, over about 20 s. */
  private static final int TRIES_AFTER_CANCEL = 11;

  private final int statements;
  private final boolean mayBeRestored;
  private final RerunQueues.Place place;
  private final ScriptCleanup cleanup;

  /** Whether the script is known to have done nothing that the log has forgotten. */
  private boolean accountedFor;

  /** Whether its trail has yet to be read, before which it makes no move. */
  private boolean trailDue;

  /** Whether its trail is whole, and has nothing that the log lacks. */
  private boolean cleared;

  /** Why its trail forbids it to go on, if it does. */
  private BlockingCall.@Nullable Failed forgotten;

  /** Whether this leader has added the turn's change to the trail. */
  private boolean announced;

  /** How far the announcement of a turn that is no change has got. */
  private enum Progress {
    DUE,
    UNDER_WAY,
    OVER
  }

  private Progress progress;

  /** A statement that could not be bound. The script fails once that turn has been announced. */
  private BlockingCall.@Nullable Unbound unbound;

  /** What its trail has and the log lacks, until the next turn. */
  private List<Announcement> unknown = List.of();

  /** Whether a change is on its way to the log, before which the next move cannot be chosen. */
  private boolean proposing;

  /** The log's version when this leader logged the current turn. */
  private long turnVersion;

  /** Whether a call may have changed the catalog in this turn. */
  private boolean inDoubt;

  private int failedChanges;

  /** What has come of this turn's change of the catalog. */
  private BlockingCall.@Nullable Result changed;

  private boolean cancelPassedOn;

  /** Whether the call that is out only binds, so that a cancellation need not wait for it. */
  private boolean binding;

  ScriptRun(LoggedJob job, boolean inherited, long restoredUpTo, Context leader) {
    super(job, leader);
    statements = ((Action.RunScript) job.action()).statements();
    mayBeRestored = job.number() <= restoredUpTo;
    // A turn is logged only once the look has passed, so one since the cold start is its proof.
    accountedFor =
        !mayBeRestored
            || (requireNonNull(job.cursor()).turnedAt() instanceof Long last
                && last > restoredUpTo);
    trailDue = !accountedFor && job.submitted().trail() != null;
    inDoubt = inherited;
    progress = progressOf(job);
    place = leader.reruns().placeFor(id);
    cleanup = new ScriptCleanup(job, calls, leader);
  }

  private static Progress progressOf(LoggedJob script) {
    return script.submitted().trail() != null
            && script.cursor() instanceof Cursor cursor
            && cursor.turn() instanceof Turn turn
            && turn.intent() == null
        ? Progress.DUE
        : Progress.OVER;
  }

  /** A DROP TABLE IF EXISTS that found no table must not drop a newer one after a restore. */
  private void announceProgress(LoggedJob job) {
    if (progressOf(job) == Progress.OVER) {
      // The history has stripped it.
      progress = Progress.OVER;
    } else if (turnVersion > leader.witnessed()) {
      leader.awaitWitness(this);
    } else {
      progress = Progress.UNDER_WAY;
      Turn turn = requireNonNull(requireNonNull(job.cursor()).turn());
      calls.run(
          new BlockingCall.Announce(
              id, requireNonNull(job.submitted().trail()), Announcement.ofProgress(id, turn)));
    }
  }

  /** The script's next move waits for it. So does its end, since a client may then reuse names. */
  private void progressTried(BlockingCall call, BlockingCall.Result result) {
    boolean needless =
        logged().ending() != null
            || (cancelled() && requireNonNull(logged().cursor()).done() < statements);
    if (result instanceof BlockingCall.Failed cause && !needless && !givesUp(cause)) {
      calls.retry(call, cause);
    } else if (progress == Progress.UNDER_WAY) {
      progress = Progress.OVER;
      failedChanges = 0;
    }
  }

  @Override
  void drive() {
    LoggedJob job = logged();
    if (proposing) {
      return;
    }
    if (progress == Progress.DUE) {
      announceProgress(job);
    }
    if (job.ending() != null) {
      windUp();
      return;
    }
    Cursor cursor = requireNonNull(job.cursor());
    passOnCancel(cursor);
    if (progress != Progress.OVER || (!calls.areOver() && !(binding && cancelled()))) {
      return;
    }
    if (trailDue) {
      calls.run(new BlockingCall.ReadTrail(job.submitted()));
    } else if (unbound
        instanceof BlockingCall.Unbound(int statement, BlockingCall.Failed cause, var _)) {
      failAt(statement, cause.code(), cause.message());
    } else if (!(cursor.turn() instanceof Turn turn)) {
      goOn(0, 1, null);
    } else if (turn.intent() instanceof Blob intent) {
      followChange(turn, intent);
    } else if (turn.acts()) {
      followJobs(turn);
    } else {
      goOn(turn.statement(), 1, null);
    }
  }

  private void passOnCancel(Cursor cursor) {
    if (cursor.cancelled() instanceof String reason
        && cursor.turn() instanceof Turn turn
        && !cancelPassedOn
        && !turn.jobs().stream().allMatch(leader::endStands)) {
      cancelPassedOn = true;
      turn.jobs().forEach(job -> leader.cancel(job, reason));
    }
  }

  private void followChange(Turn turn, Blob intent) {
    if (changed instanceof BlockingCall.Failed cause
        && Failed.mayRunAgain(cause.code(), attemptsOf(turn))) {
      goOn(turn.statement(), attemptsOf(turn) + 1, null);
    } else if (changed instanceof BlockingCall.Failed cause) {
      failedIn(turn, cause.code(), cause.message());
    } else if (changed != null) {
      goOn(turn.statement() + 1, 1, null);
    } else if (forgotten instanceof BlockingCall.Failed doubt) {
      failAt(turn.statement(), doubt.code(), doubt.message());
    } else if (Announcement.lastStatementOf(unknown) > turn.statement() + 1) {
      // It has succeeded in a time that is forgotten, and its effect may have been undone since.
      goOn(turn.statement() + 1, 1, null);
    } else if (Announcement.lastStatementOf(unknown) > turn.statement()) {
      failAt(turn.statement(), ErrorCode.OUTCOME_UNKNOWN, ScriptCalls.goneOnTo(unknown).message());
    } else if (turnVersion > leader.witnessed()) {
      leader.awaitWitness(this);
    } else if (!announced && logged().submitted().trail() instanceof Trail trail) {
      calls.runAfterFailures(
          new BlockingCall.Announce(id, trail, Announcement.of(id, turn)), failedChanges);
    } else {
      calls.runAfterFailures(
          new BlockingCall.ChangeCatalog(
              id,
              logged().team(),
              intent,
              inDoubt,
              LoggedPlans.in(leader.log(), leader.now().wall())),
          failedChanges);
    }
  }

  private void followJobs(Turn turn) {
    if (leader.log().find(turn.jobs().getFirst()) == null) {
      // The log has refused the job: one unfinished job owns an object.
      failedIn(
          turn,
          ErrorCode.OUTPUT_EXISTS,
          "Another job is writing to this directory. Wait for that one.");
      return;
    }
    if (!turn.jobs().stream().allMatch(leader::endStands)) {
      return;
    }
    int succeeded = succeededIn(turn);
    if (succeeded == turn.jobs().size()) {
      goOn(turn.statement() + 1, 1, turn.assignment() == null ? null : turn);
      return;
    }
    Ending end = requireNonNull(leader.log().get(turn.jobs().get(succeeded)).ending());
    var cause = new JobException(requireNonNull(end.code()), String.valueOf(end.reason()));
    int attempts = attemptsOf(turn);
    boolean excused = place.excuses(turn.statement(), leader.log().get(turn.jobs().get(succeeded)));

    Inserts begun = begun();
    if (excused
        || Failed.mayRunAgain(cause.code(), attempts - (begun == null ? 0 : begun.done()))) {
      goOn(turn.statement(), attempts + 1, null);
    } else {
      failedIn(turn, cause.code(), cause.getMessage());
    }
  }

  /** Null unless the last turn has left an insert into several tables half done. */
  private @Nullable Inserts begun() {
    Turn turn = requireNonNull(logged().cursor()).turn();
    if (turn == null || succeededIn(turn) == turn.jobs().size()) {
      return null;
    }
    Inserts inserts =
        (turn.inserts() instanceof Blob known
                ? known.decode(Inserts.class)
                : Inserts.unrecorded(logged().submitted().at()))
            .after(succeededIn(turn));
    return inserts.done() == 0 ? null : inserts;
  }

  private int succeededIn(Turn turn) {
    return (int)
        turn.jobs().stream()
            .takeWhile(
                job ->
                    leader.log().find(job) instanceof LoggedJob found
                        && found.ending() instanceof Ending end
                        && end.state() == JobState.SUCCEEDED)
            .count();
  }

  private int attemptsOf(Turn turn) {
    return (int)
        requireNonNull(logged().cursor()).turns().stream()
            // A turn that only filled a cache for it was no attempt.
            .filter(
                each -> each.statement() == turn.statement() && (turn.assigns() || !each.assigns()))
            .count();
  }

  /** Every statement before this one has succeeded, and no other can still have an effect. */
  private void goOn(int statement, int attempt, @Nullable Turn assigned) {
    Cursor cursor = requireNonNull(logged().cursor());
    Failure stop =
        cursor.cancelled() instanceof String reason
            ? new Failure(ErrorCode.CANCELLED, reason, -1)
            : failure;
    if (statement == statements && assigned == null && statements > 0) {
      succeed(null);
    } else if (stop != null && accountedFor) {
      failAt(assigned == null ? statement : assigned.statement(), stop.code(), stop.message());
    } else if (stop == null && place.awaited(statement) instanceof String first) {
      calls.heldUpBy("Job %s goes first, since it writes the same table.".formatted(first));
    } else if (stop != null || isAdmitted()) {
      bindOrLook(statement, attempt, assigned);
    }
  }

  /** In a time that is forgotten the same statement may have succeeded, and others after it. */
  private void failedIn(Turn turn, ErrorCode code, @Nullable String cause) {
    if (accountedFor || code == ErrorCode.OUTCOME_UNKNOWN) {
      failAt(turn.statement(), code, cause);
    } else {
      bindOrLook(turn.statement(), 1, null);
    }
  }

  private void bindOrLook(int statement, int attempt, @Nullable Turn assigned) {
    if (forgotten instanceof BlockingCall.Failed doubt) {
      failAt(statement, doubt.code(), doubt.message());
      return;
    }
    LoggedJob job = logged();
    Cursor cursor = requireNonNull(job.cursor());
    binding = accountedFor;
    calls.run(
        new BlockingCall.Bind(
            job.submitted(),
            leader.log().settings().tablesOf(job.team()),
            grantsOf(job),
            cursor.session() == null
                ? requireNonNull(job.submitted().script()).session()
                : cursor.session(),
            statement,
            attempt,
            assigned,
            begun(),
            !mayHaveActedBefore(statement),
            !accountedFor,
            cleared,
            mayBeRestored,
            leader.now().wall()));
  }

  @Override
  void callDone(BlockingCall call, BlockingCall.Result result) {
    calls.returned(result);
    if (call instanceof BlockingCall.Announce note && note.commit().isProgress()) {
      progressTried(call, result);
      return;
    }
    if (call instanceof BlockingCall.SweepCatalog) {
      cleanup.swept(result);
    } else if (call instanceof BlockingCall.ChangeCatalog change) {
      cleanup.changed(change.intent(), result);
    }
    if (logged().ending() != null || proposing) {
      return;
    }
    if (call instanceof BlockingCall.Bind bind) {
      bound(bind, result);
      binding &= !calls.areOver();
    } else if (call instanceof BlockingCall.ReadTrail) {
      trailRead(call, result);
    } else if (result instanceof BlockingCall.Announced) {
      announced = true;
      failedChanges = 0;
    } else if (call instanceof BlockingCall.Announce) {
      failedWithNoEffect((BlockingCall.Failed) result);
    } else if (result instanceof BlockingCall.Outraced(var cause)) {
      failedWithNoEffect(cause);
    } else if (result instanceof BlockingCall.Failed failed
        && failed.code().fault() != ErrorCode.Fault.USER) {
      changeFailed(failed);
    } else {
      changed = result;
    }
  }

  private void trailRead(BlockingCall call, BlockingCall.Result result) {
    if (result instanceof BlockingCall.TrailRead(Trails.Reading reading)) {
      unknown = Announcement.forgotten(reading.announced(), logged(), leader.log());
      // Each of its jobs finds out for itself what became of its own commits.
      List<String> jobs = requireNonNull(logged().cursor()).jobs().toList();
      List<Announcement> others =
          unknown.stream()
              .filter(each -> !each.isProgress() && jobs.stream().noneMatch(each::isCommitOf))
              .toList();
      forgotten = others.isEmpty() ? null : ScriptCalls.goneOnTo(others);
      cleared = unknown.isEmpty() && reading.whole();
      unknown = unknown.stream().filter(each -> !reading.undone().contains(each)).toList();
      failedChanges = 0;
    } else if (result instanceof BlockingCall.Failed cause && givesUp(cause)) {
      forgotten =
          new BlockingCall.Failed(
              ErrorCode.OUTCOME_UNKNOWN,
              "The pool may have been restored from a backup, and could not read whether the script had gone on since. "
                  + cause.message());
    } else {
      calls.retry(call, (BlockingCall.Failed) result);
      return;
    }
    trailDue = false;
  }

  private void failedWithNoEffect(BlockingCall.Failed cause) {
    calls.heldUpBy(cause.message());
    if (!givesUp(cause)) {
      return;
    }
    if (inDoubt) {
      changed = givenUp(cause);
    } else {
      changed =
          requireNonNull(logged().cursor()).cancelled() instanceof String reason
              ? new BlockingCall.Failed(ErrorCode.CANCELLED, reason)
              : cause;
    }
  }

  /** Counts a failure. One that may pass is waited for, unless the script is cancelled. */
  private boolean givesUp(BlockingCall.Failed cause) {
    return ++failedChanges >= TRIES_AFTER_CANCEL
        && (cancelled() || cause.code().fault() != ErrorCode.Fault.ENVIRONMENT);
  }

  private static BlockingCall.Failed givenUp(BlockingCall.Failed cause) {
    return new BlockingCall.Failed(
        ErrorCode.OUTCOME_UNKNOWN,
        "Its change of the catalog was given up, and may have been made. " + cause.message());
  }

  private void changeFailed(BlockingCall.Failed failed) {
    inDoubt = true;
    calls.heldUpBy(failed.message());
    boolean mayGiveUp = cancelled() || failed.code().fault() == ErrorCode.Fault.INTERNAL;
    if (++failedChanges >= TRIES_AFTER_CANCEL && mayGiveUp) {
      changed = givenUp(failed);
    }
  }

  private void bound(BlockingCall.Bind bind, BlockingCall.Result result) {
    Precondition granted = Precondition.stillGranted(logged().team(), bind.grants());
    if (granted.judge(leader.log(), leader.now().wall()) != null) {
      // A failure too may tell of what is no longer granted. The statement is bound again.
      return;
    }
    switch (result) {
      case BlockingCall.NoneForgotten() -> accountedFor = true;
      case BlockingCall.Bound next when next.statement() == statements -> succeed(next.session());
      case BlockingCall.Bound next when place.givesWay(next.statement(), next.jobs()) -> {}
      case BlockingCall.Bound next when bind.begun() != null && !readsAsBefore(next) -> {
        JobException cause = Inserts.changed("A table");
        failAt(next.statement(), cause.code(), cause.getMessage());
      }
      case BlockingCall.Bound next -> {
        List<String> jobs =
            next.jobs().stream()
                .filter(Change.Submitted.class::isInstance)
                .map(job -> ((Change.Submitted) job).job())
                .toList();
        var turn =
            new Turn(
                next.statement(),
                jobs,
                next.assignment(),
                next.intent(),
                leader.now().wall(),
                next.inserts(),
                ScriptCalls.cascades(next.intent()));
        propose(turned(next.session(), turn), next.jobs(), granted);
      }
      case BlockingCall.Unbound(int statement, var _, var session)
          when !bind.look() && mustAnnounce(statement) -> {
        unbound = (BlockingCall.Unbound) result;
        comeTo(statement, session);
      }
      case BlockingCall.Unbound(int statement, BlockingCall.Failed cause, var session) ->
          failAt(statement, session, cause.code(), cause.message());
      case BlockingCall.Failed cause when cause.code().fault() != ErrorCode.Fault.ENVIRONMENT ->
          failAt(bind.statement(), cause.code(), cause.message());
      case BlockingCall.Failed cause when !cancelled() -> calls.retry(bind, cause);
      case BlockingCall.Failed _ when isVouchedFor() -> accountedFor = true;
      case BlockingCall.Failed cause when !accountedFor ->
          failAt(
              bind.statement(),
              ErrorCode.OUTCOME_UNKNOWN,
              "It was cancelled before the pool could look whether a restore has forgotten later statements. "
                  + cause.message());
      default -> {}
    }
  }

  /** Whether its trail alone shows that nothing was forgotten, whatever its outputs are. */
  private boolean isVouchedFor() {
    return cleared && requireNonNull(logged().submitted().trail()).unvouched().isEmpty();
  }

  /** Of the inserts that are left. The binder has seen to it, unless 0.4.0 logged the last turn. */
  private boolean readsAsBefore(BlockingCall.Bound next) {
    Turn turn = requireNonNull(requireNonNull(logged().cursor()).turn());
    return turn.inserts() != null
        || turn.jobs().stream()
            .skip(succeededIn(turn))
            .map(
                job ->
                    Optional.ofNullable(leader.log().get(job).input())
                        .map(InputDigest::withoutBulk))
            .toList()
            .equals(
                next.jobs().stream()
                    .filter(Change.Pinned.class::isInstance)
                    .map(
                        job ->
                            Optional.ofNullable(((Change.Pinned) job).input())
                                .map(InputDigest::withoutBulk))
                    .toList());
  }

  private boolean cancelled() {
    return requireNonNull(logged().cursor()).cancelled() != null;
  }

  private void failAt(int statement, ErrorCode code, @Nullable String cause) {
    failAt(statement, null, code, cause);
  }

  /** The session is the one that the statement found, or null if that is logged already. */
  private void failAt(
      int statement, @Nullable Blob session, ErrorCode code, @Nullable String cause) {
    JobState state = code == ErrorCode.CANCELLED ? JobState.CANCELLED : JobState.FAILED;
    int at = Math.min(statement, statements - 1);
    JobException told =
        Failed.afterInserts(insertsDoneOf(at), new JobException(code, String.valueOf(cause)));
    end(
        at,
        session,
        state,
        told.code(),
        isAdmitted()
            ? Failed.reason(at + 1, statements, mayHaveActedBefore(at), code, told.getMessage())
            : cause);
  }

  private int insertsDoneOf(int statement) {
    return requireNonNull(logged().cursor()).turns().stream()
        .filter(turn -> turn.statement() == statement && turn.jobs().size() > 1)
        .mapToInt(this::succeededIn)
        .sum();
  }

  private boolean mayHaveActedBefore(int statement) {
    return !accountedFor
        || requireNonNull(logged().cursor()).turns().stream()
            .anyMatch(turn -> turn.statement() < statement && !onlyReads(turn));
  }

  private boolean onlyReads(Turn turn) {
    return turn.jobs().stream()
        .anyMatch(
            job ->
                leader.log().find(job) instanceof LoggedJob found
                    && found.action() instanceof Action.ReturnRows);
  }

  private void succeed(@Nullable Blob session) {
    if (mustAnnounce(statements)) {
      comeTo(statements, session);
    } else {
      end(statements, session, JobState.SUCCEEDED, null, null);
    }
  }

  /** Whether it has a trail, and no turn of this statement yet to announce there. */
  private boolean mustAnnounce(int statement) {
    return logged().submitted().trail() != null
        && !(requireNonNull(logged().cursor()).turn() instanceof Turn turn
            && turn.statement() >= statement);
  }

  private void comeTo(int statement, @Nullable Blob session) {
    propose(
        turned(session, Turn.last(statement, leader.now().wall())), List.of(), Precondition.NONE);
  }

  private void end(
      int statement,
      @Nullable Blob session,
      JobState state,
      @Nullable ErrorCode code,
      @Nullable String reason) {
    var ended = new Change.Ended(id, leader.ending(this, state, code, reason));
    // A further turn would take a change that may be half done out of the log.
    boolean hasLastTurn =
        requireNonNull(logged().cursor()).turn() instanceof Turn turn
            && turn.statement() == statement
            && (turn.acts()
                ? turn.intent() != null && code == ErrorCode.OUTCOME_UNKNOWN
                : session == null);
    if (isAdmitted() && !hasLastTurn) {
      propose(
          turned(session, Turn.last(statement, leader.now().wall())),
          List.of(ended),
          Precondition.NONE);
    } else {
      propose(ended, List.of(), Precondition.NONE);
    }
  }

  private Change turned(@Nullable Blob session, Turn turn) {
    return new Change.Turned(
        id,
        requireNonNull(logged().cursor()).turns().size(),
        session,
        turn,
        cleanup.coversLastTurn(logged()));
  }

  private void propose(Change first, List<Change> more, Precondition precondition) {
    proposing = true;
    leader.propose(Stream.concat(Stream.of(first), more.stream()).toList(), precondition);
  }

  @Override
  void applied(Change.OfJob change, boolean accepted) {
    if (change instanceof Change.Stopped) {
      // A job that has refused one cancellation, since it was committing, may take the next.
      cancelPassedOn = false;
      return;
    }
    proposing = false;
    if (accepted && change instanceof Change.Turned) {
      turnVersion = logged().version();
      progress = progressOf(logged());
      unknown = List.of();
      announced = false;
      inDoubt = false;
      failedChanges = 0;
      changed = null;
    }
  }

  /** A script leaves nothing in the store. Its jobs sweep up after themselves. */
  private void windUp() {
    place.leave();
    if (!endStands()) {
      leader.awaitWitness(this);
    } else if (calls.areOver() && !cleanup.goOn(logged())) {
      propose(new Change.Cleaned(id), List.of(), Precondition.NONE);
    }
  }

  @Override
  void cancel(Runnable propose) {
    propose.run();
  }

  @Override
  Change cancellation(String reason) {
    return new Change.Stopped(id, reason);
  }

  @Override
  boolean commitStands() {
    return false;
  }

  @Override
  double secondsRun() {
    return logged().startedAt() instanceof Instant start
        ? Math.max(0, Duration.between(start, leader.now().wall()).toMillis() / 1e3)
        : 0;
  }

  @Override
  @Nullable String trouble() {
    return calls.trouble();
  }

  @Override
  @Nullable Staging staging() {
    return null;
  }
}
